#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "rows/schema.h"

namespace th {

enum class NodeRole : std::uint8_t { data, gateway };  // A gateway holds results and coordinates, but has no rows.
enum class NodeState : std::uint8_t { active, absent, draining, removed };

// What a node says of itself.
struct NodeProfile {
  std::string address;  // For peers: "host:port".
  std::string url;      // For clients.
  std::string zone;
  NodeRole role = NodeRole::data;
  bool operator==(const NodeProfile&) const = default;
};

struct NodeInfo {
  Incarnation incarnation;
  NodeProfile profile;
  NodeState state = NodeState::active;
};

struct TableInfo {
  TableId id;
  std::uint64_t version = 0;
  Schema schema;
};

struct ServiceVersion {
  std::uint32_t number = 0;
  Digest artifact{};                // SHA-256 of the .wasm.
  Digest native{};                  // SHA-256 of what the cluster compiled from it.
  std::vector<std::string> tables;  // All that it may read.
  std::string deployed_by;
  std::int64_t deployed_us = 0;
};

struct ServiceInfo {
  std::vector<ServiceVersion> versions;  // The latest few, oldest first. The last is live.
};

// Names of services or tables; "*" stands for all.
struct Rights {
  bool admin = false;
  std::vector<std::string> call;
  std::vector<std::string> write;
  std::vector<std::string> read;  // Debug reads, and granting the table to a service.
  std::vector<std::string> deploy;
};

struct TokenInfo {
  Digest hash{};  // SHA-256 of the token.
  std::int64_t created_us = 0;
};

struct PrincipalInfo {
  PrincipalId id;  // Never reused.
  Rights rights;
  std::vector<TokenInfo> tokens;
};

// One version of the catalog. Every node keeps a copy, which may be a little behind.
struct Catalog {
  ClusterId cluster;  // None until the cluster is formed.
  std::uint64_t version = 0;
  std::uint32_t partitions = 0;
  std::uint32_t replicas = 0;
  std::map<NodeId, NodeInfo> nodes;
  std::vector<std::vector<NodeId>> placement;  // By GroupId: where its replicas should be, preferred leader first.
  std::map<std::string, TableInfo> tables;     // Only those that every partition knows.
  std::map<std::string, ServiceInfo> services;
  std::map<std::string, PrincipalInfo> principals;
};

}  // namespace th
