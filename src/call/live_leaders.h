#pragma once

#include "call/protocol.h"
#include "call/trail.h"
#include "cluster/routing/router.h"

namespace th {

// Which leaders of result groups answer this node. A call that was sent to a dead one may have been published, for all
// that its door can tell, and so must stay with that group. Loop thread only.
class LiveLeaders {
 public:
  LiveLeaders(Env& env, Router& router, const Breaks& breaks) : env_(env), router_(router), breaks_(breaks) {}

  // The first such group from that number on. It asks the leaders that it passes over.
  std::optional<GroupId> find(std::uint64_t draw);
  void note_answer(NodeId id);
  // It owes an answer, which may only be that of a slow call.
  void note_silence(NodeId id);

 private:
  struct Node {
    std::optional<Instant> heard;
    std::optional<Instant> probed;
    std::optional<Instant> silent_since;
  };

  bool is_live(NodeId id);
  // Asks for a sign of life, which any node gives at once.
  void probe(GroupId group);

  Env& env_;
  Router& router_;
  const Breaks& breaks_;
  absl::flat_hash_map<NodeId, Node> nodes_;
};

}  // namespace th
