#include "cluster/routing/detour.h"
#include "cluster/routing/protocol.h"
#include "sim/nemesis.h"

namespace th::sim {

void Nemesis::spoil_network() {
  bed_.net().conditions = {.most_delay = random_.one_of<Duration>({500us, 10ms, 100ms}),
                           .loss = random_.one_of({0.0, 0.02, 0.2}),
                           .duplication = random_.one_of({0.0, 0.05, 0.3}),
                           .reordering = random_.one_of({0.0, 0.05, 0.3}),
                           .most_lateness = random_.one_of<Duration>({5ms, 300ms, 3s})};
  undo_after(2 * any_span(), [this] { bed_.net().conditions = {}; });
}

void Nemesis::cut_link() {
  const NodeId from = victim();
  const NodeId to = victim();
  bed_.net().cut_one_way(from, to);
  if (random_.chance(0.5)) bed_.net().cut_one_way(to, from);
  undo_after(2 * any_span(), [this, from, to] { bed_.net().heal(from, to); });
}

void Nemesis::isolate() {
  const NodeId node = victim();
  const bool deaf = random_.chance(0.75);
  const bool mute = !deaf || random_.chance(0.67);
  for (const NodeId other : bed_.nodes()) {
    if (deaf) bed_.net().cut_one_way(other, node);
    if (mute) bed_.net().cut_one_way(node, other);
  }
  undo_after(any_span(), [this, node, others = bed_.nodes()] {
    for (const NodeId other : others) bed_.net().heal(node, other);
  });
}

// Two sides, and sometimes a node that reaches both.
void Nemesis::split() {
  std::vector<NodeId> nodes = bed_.nodes();
  random_.shuffle(nodes);
  if (random_.chance(0.3)) nodes.pop_back();
  const std::size_t left = random_.between(1, nodes.size() - 1);
  for (std::size_t a = 0; a < left; ++a) {
    log::info("  node {} is on the left", nodes[a]);
    for (std::size_t b = left; b < nodes.size(); ++b) bed_.net().cut(nodes[a], nodes[b]);
  }
  undo_after(any_span(), [this] { bed_.net().heal(); });
}

void Nemesis::reset_connections() {
  const NodeId node = victim();
  for (const NodeId other : bed_.nodes()) {
    if (other != node && random_.chance(0.6)) bed_.net().reset(node, other);
  }
}

// One lane of one node backs up, and everything arrives late.
void Nemesis::hold_messages() {
  if (std::exchange(filtering_, true)) return;
  const NodeId node = victim();
  const Lane lane = random_.one_of({Lane::consensus, Lane::calls, Lane::calls, Lane::bulk});
  const auto end = random_.one_of({&fake::Packet::from, &fake::Packet::to});
  bed_.net().intercept([=](const fake::Packet& packet) {
    const bool held = packet.lane == lane && packet.*end == node && packet.from != packet.to;
    return held ? fake::Verdict::hold : fake::Verdict::deliver;
  });
  undo_after(any_span(), [this] {
    filtering_ = false;
    bed_.net().intercept(nullptr);
    bed_.net().release();
  });
}

// A leader loses consensus traffic and its sense of time, so it goes on believing that it leads, and calls reach it.
void Nemesis::strand_leader() {
  if (std::exchange(filtering_, true)) return;
  const NodeId node = victim();
  bed_.host(node).freeze_clock();
  bed_.net().intercept([node](const fake::Packet& packet) {
    const bool lost = packet.lane == Lane::consensus && (packet.from == node) != (packet.to == node);
    return lost ? fake::Verdict::drop : fake::Verdict::deliver;
  });
  undo_after(random_.between(500ms, 4s), [this, node] {
    filtering_ = false;
    bed_.net().intercept(nullptr);
    bed_.host(node).freeze_clock(false);
  });
}

// A coordinator is told of no change of the catalog, and may be unable to ask, but keeps its groups and takes calls.
void Nemesis::keep_in_the_dark() {
  if (std::exchange(filtering_, true)) return;
  const NodeId node = bed_.leader(result_group(static_cast<std::uint32_t>(random_.below(kResultGroups))));
  const bool may_ask = random_.chance(0.5);
  log::info("  on node {}, which {} ask", node, may_ask ? "may" : "cannot");
  bed_.net().intercept([=](const fake::Packet& packet) {
    const bool tells = packet.to == node && packet.kind() == cluster::Sweep::kKind.number;
    const bool asks = packet.from == node && (packet.kind() == cluster::FetchCatalog::kKind.number ||
                                              packet.kind() == detour::Asked<cluster::FetchCatalog>::kKind.number);
    const bool lost = packet.from != packet.to && (tells || (asks && !may_ask));
    return lost ? fake::Verdict::drop : fake::Verdict::deliver;
  });
  undo_after(long_span(), [this] {
    filtering_ = false;
    bed_.net().intercept(nullptr);
  });
}

}  // namespace th::sim
