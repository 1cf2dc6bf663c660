#pragma once

#include <memory>

#include "cluster/cluster.h"
#include "sandbox/program.h"

namespace th {

// The compiled artifacts of this node, by ServiceVersion::native: stored, fetched from peers and kept loaded while
// the catalog has them live. Loop thread only. A Program stays usable for as long as it is held.
class Artifacts {
 public:
  Artifacts(Env& env, Bus& bus, Cluster& cluster);

  // Null unless it is loaded.
  std::shared_ptr<const Program> find(const Digest& native) const;
  // Loads it from disk, else from `source` or other peers. Concurrent loads share their work.
  void load(const Digest& native, NodeId source, Done<std::shared_ptr<const Program>> done);
};

struct Deployment {
  std::string service;
  Bytes wasm;
  std::string principal;
  std::vector<std::string> grantable_tables;  // What the principal may let the service read; "*" for all.
};

// Compiles once, checks the manifest against the tables, warms every reachable node, then switches the catalog.
class Deployer {
 public:
  Deployer(Env& env, Bus& bus, Cluster& cluster, Artifacts& artifacts);

  void deploy(Deployment deployment, Done<ServiceVersion> done);
  // Makes an earlier version live again, as a new version. Zero means the one before the live one.
  void roll_back(const std::string& service, std::uint32_t number, const std::string& principal,
                 Done<ServiceVersion> done);
};

}  // namespace th
