#include "fake/net.h"

#include "base/codec.h"
#include "fake/process.h"
#include "fake/world.h"

namespace th::fake {

std::uint16_t Packet::kind() const { return abi::Reader(bytes).get<std::uint16_t>(); }

std::string Net::address_of(NodeId node) { return fmt::format("node{}:7000", node); }

void Net::cut_one_way(NodeId from, NodeId to) { link(from, to).cut = from != to; }

void Net::cut(NodeId a, NodeId b) {
  cut_one_way(a, b);
  cut_one_way(b, a);
}

void Net::isolate(NodeId node) {
  for (const NodeId other : world_.nodes()) cut(node, other);
}

void Net::heal(NodeId a, NodeId b) { link(a, b).cut = link(b, a).cut = false; }

void Net::heal() {
  for (auto& [from, links] : links_) {
    for (auto& [to, link] : links) link.cut = false;
  }
}

void Net::reset(NodeId a, NodeId b) {
  for (const Lane lane : kLanes) {
    if (!link(a, b)[lane].open && !link(b, a)[lane].open) continue;
    for (const auto& [from, to] : {std::pair(a, b), std::pair(b, a)}) {
      Connection& connection = link(from, to)[lane];
      connection = {.resets = connection.resets + 1};
      tell_reset(from, to, lane);
    }
  }
}

void Net::release(Match match) {
  for (Packet& packet : std::exchange(held_, {})) {
    if (match && !match(packet)) {
      held_.push_back(std::move(packet));
    } else {
      world_.after(0us, [this, packet = std::move(packet)]() mutable { arrive(std::move(packet)); });
    }
  }
}

void Net::send(Packet packet) {
  const bool remote = packet.from != packet.to;
  Link& path = link(packet.from, packet.to);
  path[packet.lane].open = true;
  if (remote) {
    ++messages_sent_;
    bytes_sent_ += packet.bytes.size();
  }
  const Verdict verdict = filter_ ? filter_(packet) : Verdict::deliver;
  if (verdict == Verdict::hold) return held_.push_back(std::move(packet));
  if (verdict == Verdict::drop || path.cut || (remote && random_.chance(conditions.loss))) return;
  if (remote && random_.chance(conditions.duplication)) carry(packet, path);
  carry(std::move(packet), path);
}

void Net::carry(Packet packet, Link& link) {
  const bool remote = packet.from != packet.to;
  Connection& connection = link[packet.lane];
  Duration arrival = world_.elapsed() + packet.leaves_after + (remote ? delay() : 1us);
  if (remote && random_.chance(conditions.reordering)) {
    arrival += random_.between(0us, conditions.most_lateness);
  } else {
    arrival = connection.last_arrival = std::max(arrival, connection.last_arrival);
  }
  world_.scheduler().add(arrival, [this, &link, resets = connection.resets, packet = std::move(packet)]() mutable {
    if (!link.cut && link[packet.lane].resets == resets) arrive(std::move(packet));
  });
}

void Net::arrive(Packet packet) {
  Host& host = world_.host(packet.to);
  if (!host.powered()) return;
  Process* receiver = host.process();
  const Process* sender = world_.host(packet.from).process();
  if (receiver != nullptr && (sender == nullptr || receiver->lets_in(*sender))) {
    receiver->receive(std::move(packet));
  } else if (!link(packet.to, packet.from).cut) {
    tell_reset(packet.from, packet.to, packet.lane);
  }
}

void Net::identify(NodeId from, const std::string& address, Fn<void(NodeId)> done) {
  Process& asker = *world_.host(from).process();
  NodeId found;
  for (const NodeId node : world_.nodes()) {
    Process* process = world_.host(node).process();
    if (process == nullptr || address != address_of(node) || !process->lets_in(asker)) continue;
    if (link(from, node).cut || link(node, from).cut) continue;
    found = node;
    asker.set_address(node, address);
    process->set_address(from, address_of(from));
  }
  asker.after(found ? 2 * delay() : 10ms, [found, done = std::move(done)]() mutable { done(found); });
}

void Net::tell_reset(NodeId node, NodeId peer, Lane lane) {
  if (Process* process = world_.host(node).process()) process->report_reset(delay(), peer, lane);
}

void Net::close_connections(NodeId node) {
  for (const NodeId peer : world_.nodes()) {
    if (peer == node || !(links_[peer].contains(node) || links_[node].contains(peer))) continue;
    for (const Lane lane : kLanes) {
      const bool inbound = std::exchange(link(peer, node)[lane].open, false);
      const bool outbound = std::exchange(link(node, peer)[lane].open, false);
      if ((inbound || outbound) && !link(node, peer).cut) tell_reset(peer, node, lane);
    }
  }
}

}  // namespace th::fake
