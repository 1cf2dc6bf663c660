#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "wire/bus.h"

namespace th {

inline constexpr const char* kNodesLost = "nodes_lost";

// When this node's connection for calls to each other node last broke, and whether that node's process had ended. Loop
// thread only.
class Breaks {
 public:
  Breaks(Env& env, Bus& bus);
  // Every node calls it once, when it starts.
  static void serve(Loop& loop, Bus& bus);

  bool has_broken(NodeId node, Instant since) const;
  // For a node whose connection has broken since then. Nothing while it is being asked. One that gives no answer counts
  // as ended.
  std::optional<bool> has_ended(NodeId node, Instant since);

 private:
  struct Peer {
    Instant broke_at;
    Instant ended_by = Instant::min();  // No process of its has ended later, as of the last question.
    bool is_asked = false;
    bool is_known = false;  // That question came after the last break.
  };

  Env& env_;
  Bus& bus_;
  absl::flat_hash_map<NodeId, Peer> peers_;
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
  // Whether it may be put to a node now. It fails if it never may.
  Result<bool> may_go_on(Breaks& breaks) const;

 private:
  absl::InlinedVector<Stop, 2> stops_;
};

}  // namespace th
