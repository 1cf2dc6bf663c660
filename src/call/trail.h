#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "wire/bus.h"

namespace th {

inline constexpr const char* kNodesLost = "nodes_lost";

// When this node's connection for calls to each other node last broke, as it does when a process ends. Loop thread
// only.
class Breaks {
 public:
  Breaks(Loop& loop, Bus& bus);

  bool has_broken(NodeId node, Instant since) const;

 private:
  absl::flat_hash_map<NodeId, Instant> last_;
};

// The leaders of one group that a request was put to, and that have not answered it.
//
// Work that ends its node would end each successor in turn. From outside, one such death looks like any other, so the
// request goes on, as in every failover. After a second it does not.
class Trail {
 public:
  struct Stop {
    NodeId node;
    Instant asked;  // For the first time.
  };

  void add(NodeId node, Instant asked);
  void remove(NodeId node);
  std::span<const Stop> stops() const { return stops_; }
  // Whether it may be put to another node.
  Result<> check(const Breaks& breaks) const;

 private:
  absl::InlinedVector<Stop, 2> stops_;
};

}  // namespace th
