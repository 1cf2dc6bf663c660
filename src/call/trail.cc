#include "call/trail.h"

#include <algorithm>

#include "base/check.h"

namespace th {

Breaks::Breaks(Loop& loop, Bus& bus) {
  bus.on_peer_reset([this, &loop](NodeId peer, Lane lane) {
    if (lane == Lane::calls) last_[peer] = loop.now();
  });
}

bool Breaks::has_broken(NodeId node, Instant since) const {
  const auto found = last_.find(node);
  return found != last_.end() && found->second >= since;
}

void Trail::add(NodeId node, Instant asked) {
  if (std::ranges::count(stops_, node, &Stop::node) == 0) stops_.push_back({node, asked});
}

void Trail::remove(NodeId node) {
  const auto found = std::ranges::find(stops_, node, &Stop::node);
  if (found != stops_.end()) stops_.erase(found);
}

Result<> Trail::check(const Breaks& breaks) const {
  NodeId first;
  for (const auto& [node, asked] : stops_) {
    if (!breaks.has_broken(node, asked)) continue;
    if (!first) {
      first = node;
      continue;
    }
    TH_PROBE("call_outlasted_two_nodes");
    return fail(Code::unavailable, kNodesLost,
                "nodes {} and {} were lost in turn while they had this call, which may be the cause; see their logs "
                "before sending it again",
                first, node);
  }
  return {};
}

}  // namespace th
