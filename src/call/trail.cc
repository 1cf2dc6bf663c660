#include "call/trail.h"

#include <algorithm>

#include "base/check.h"

namespace th {
namespace {

constexpr Duration kUptimeTimeout = 500ms;

// From kPinningLevel on. The reply is in microseconds.
struct AskUptime {
  static constexpr MessageKind kKind{419, Lane::calls};
  using Reply = std::int64_t;
};

}  // namespace

Breaks::Breaks(Env& env, Bus& bus) : env_(env), bus_(bus) {
  bus.on_peer_reset([this](NodeId node, Lane lane) {
    if (lane != Lane::calls) return;
    Peer& peer = peers_[node];
    peer.broke_at = env_.loop.now();
    peer.is_known = false;
  });
}

void Breaks::serve(Loop& loop, Bus& bus) {
  bus.serve<AskUptime>([&loop, began = loop.now()](NodeId /*from*/, AskUptime /*request*/, Done<std::int64_t> done) {
    done((loop.now() - began).count());
  });
}

bool Breaks::has_broken(NodeId node, Instant since) const {
  const auto found = peers_.find(node);
  return found != peers_.end() && found->second.broke_at >= since;
}

std::optional<bool> Breaks::has_ended(NodeId node, Instant since) {
  Peer& peer = peers_.at(node);
  if (env_.level < kPinningLevel || peer.ended_by >= since) return true;
  if (peer.is_known) return false;
  if (std::exchange(peer.is_asked, true)) return std::nullopt;
  bus_.ask(node, AskUptime{}, kUptimeTimeout, [this, node](const Result<std::int64_t>& uptime_us) {
    Peer& asked = peers_.at(node);
    asked.ended_by = env_.loop.now() - Duration(uptime_us.value_or(0));
    asked.is_asked = false;
    asked.is_known = true;
  });
  return std::nullopt;
}

void Trail::add(NodeId node, Instant asked) {
  if (std::ranges::count(stops_, node, &Stop::node) == 0) stops_.push_back({node, asked});
}

void Trail::remove(NodeId node) {
  const auto found = std::ranges::find(stops_, node, &Stop::node);
  if (found != stops_.end()) stops_.erase(found);
}

Result<bool> Trail::may_go_on(Breaks& breaks) const {
  const auto has_broken = [&](const Stop& stop) { return breaks.has_broken(stop.node, stop.asked); };
  if (std::ranges::count_if(stops_, has_broken) < 2) return true;
  std::vector<NodeId> ended;
  bool is_known = true;
  for (const Stop& stop : stops_) {
    const std::optional<bool> has_ended = has_broken(stop) ? breaks.has_ended(stop.node, stop.asked) : false;
    if (has_ended == true) ended.push_back(stop.node);
    is_known = is_known && has_ended.has_value();
  }
  if (ended.size() < 2) return is_known;
  TH_PROBE("call_outlasted_two_nodes");
  return fail(Code::unavailable, kNodesLost,
              "nodes {} and {} were lost in turn while they had this call, which may be the cause; see their logs "
              "before sending it again",
              ended[0], ended[1]);
}

}  // namespace th
