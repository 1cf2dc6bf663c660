#pragma once

#include <deque>
#include <memory>

#include "deploy/artifacts.h"

namespace th {

struct Deployment {
  std::string service;
  Bytes wasm;
  std::string principal;
  std::vector<std::string> grantable_tables;  // What the principal may let the service read; "*" for all.
  // From a backup: it keeps its number, grants and history, and goes live with the rest of the restore.
  std::optional<RestoreVersion> restored;
  ChangeOrigin origin;
};

// Compiles once, checks the manifest against the tables, stores the artifact on a majority of the catalog's replicas,
// warms every reachable node, then switches the catalog. Nothing is stored or sent before the checks pass.
// Loop thread only.
class Deployer {
 public:
  Deployer(Env& env, Bus& bus, Cluster& cluster, Artifacts& artifacts);

  void deploy(Deployment deployment, Done<ServiceVersion> done);
  // Makes an earlier version live again, as a new version. The deployment has no wasm.
  void roll_back(Deployment deployment, std::uint32_t number, Done<ServiceVersion> done);

  Artifacts& artifacts() { return artifacts_; }
  deploy::Blobs& blobs() { return artifacts_.blobs(); }

 private:
  struct Job;
  using JobPtr = std::shared_ptr<Job>;

  JobPtr admit(Deployment deployment, Done<ServiceVersion> done);
  bool needs_rebuild(const std::string& name) const;
  Result<> check_guest(const Job& job) const;
  template <class T>
  Done<T> step(JobPtr job, Fn<void(const JobPtr&, T)> next);
  Done<> step(JobPtr job, Fn<void(const JobPtr&)> next);

  // The steps, in order.
  void begin(const JobPtr& job, Fn<void(const JobPtr&)> next);
  void find_version(const JobPtr& job, std::uint32_t number);
  void reuse_or_compile(const JobPtr& job);
  void reuse(const JobPtr& job, const Result<deploy::Blob>& native, Task otherwise);
  void compile(const JobPtr& job);
  void compile_next();
  void load(const JobPtr& job, deploy::Blob native, Done<> done);
  void store(const JobPtr& job);
  void warm(const JobPtr& job);
  void activate(const JobPtr& job);
  void switch_catalog(const JobPtr& job);
  void finish(const JobPtr& job, Result<ServiceVersion> outcome);

  Env& env_;
  Bus& bus_;
  Cluster& cluster_;
  Artifacts& artifacts_;
  std::size_t running_ = 0;
  std::deque<JobPtr> compiling_;  // One at a time: the first.
  // So that a deploy that was refused, say for a missing table, is not compiled again when it is repeated.
  std::pair<Digest, deploy::Blob> last_compiled_;
};

}  // namespace th
