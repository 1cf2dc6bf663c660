#include "sim/scale.h"

#include <ranges>
#include <set>

#include "sim/requests.h"
#include "sim/stage.h"

namespace th::sim {
namespace {

constexpr Duration kWatched = 10s;

struct Traffic {
  double messages = 0;
  double bytes = 0;
  std::set<std::pair<NodeId, Lane>> connections;
};

void include(PerNode& figure, double value, std::uint32_t nodes) {
  figure.mean += value / nodes;
  figure.most = std::max(figure.most, value);
}

// Runs for a second.
double most_messages_of_a_host(Testbed& bed) {
  std::map<NodeId, double> sent;
  bed.net().intercept([&](const fake::Packet& packet) {
    if (packet.from.value > bed.shape().gateways) ++sent[packet.from];
    return fake::Verdict::deliver;
  });
  bed.world().run_for(1s);
  bed.net().intercept(nullptr);
  return std::ranges::max(sent | std::views::values);
}

bool all_groups_led(Testbed& bed) {
  std::uint32_t led = 0;
  for (const NodeId id : bed.nodes()) {
    if (bed.node(id) == nullptr) continue;
    const Replicas& replicas = bed.node(id)->replicas();
    led += std::ranges::count_if(replicas.groups(), [&](GroupId group) {
      return replicas.leads(group) && replicas.status(group).value_or(GroupStatus()).caught_up;
    });
  }
  return led >= bed.group_count();
}

}  // namespace

Result<ZoneLoss> measure_zone_loss(std::uint32_t hosts, bool power_loss) {
  constexpr std::uint32_t kGateways = 6;
  constexpr std::uint32_t kZones = 3;
  Stage stage(1, {.nodes = hosts + kGateways, .gateways = kGateways, .partitions = 4 * hosts, .zones = kZones});
  Testbed& bed = stage.bed;
  fake::World& world = bed.world();
  if (!stage.set_up() || !stage.insist(ask({})))
    return fail(Code::failed, "violation", "{}", bed.verdict().violation());
  bed.net().conditions = {.least_delay = 1ms, .most_delay = 4ms};
  for (const NodeId id : bed.nodes()) bed.host(id).pace.most_task = 3ms;
  world.run_for(3s);

  ZoneLoss loss;
  for (Duration delay{}; delay < 3s; delay += 10ms) {
    world.after(delay, [&] {
      bed.send(NodeId(1), ask({}), 5s, [&, start = world.elapsed()](const Reply& reply) {
        loss.slowest_call = std::max(loss.slowest_call, world.elapsed() - start);
        if (!reply || reply->status != 200) ++loss.failed_calls;
      });
    });
  }
  loss.messages_before = most_messages_of_a_host(bed);
  for (const NodeId id : bed.nodes()) {
    if (id.value <= kGateways || id.value % kZones != 0) continue;
    power_loss ? bed.host(id).power_loss() : bed.host(id).crash();
  }
  for (Duration delay{}; delay < 5s; delay += 10ms) {
    world.after(delay, [&, delay] {
      if (!all_groups_led(bed)) loss.until_led = delay + 10ms;
    });
  }
  loss.messages_after = most_messages_of_a_host(bed);
  world.run_for(7s);
  return loss;
}

Result<IdleCost> measure_idle(std::uint32_t nodes) {
  Stage stage(1, {.nodes = nodes, .partitions = 4 * nodes, .zones = 3});
  if (!stage.set_up() || !stage.insist(ask({}))) {
    return fail(Code::failed, "violation", "{}", stage.bed.verdict().violation());
  }
  stage.bed.world().run_for(3s);

  std::map<NodeId, Traffic> sent;
  stage.bed.net().intercept([&sent](const fake::Packet& packet) {
    if (packet.from != packet.to) {
      Traffic& traffic = sent[packet.from];
      ++traffic.messages;
      traffic.bytes += static_cast<double>(packet.bytes.size());
      traffic.connections.emplace(packet.to, packet.lane);
    }
    return fake::Verdict::deliver;
  });
  stage.bed.world().run_for(kWatched);
  stage.bed.net().intercept(nullptr);

  IdleCost cost;
  const double seconds = std::chrono::duration<double>(kWatched).count();
  for (const auto& [node, traffic] : sent) {
    include(cost.messages_per_s, traffic.messages / seconds, nodes);
    include(cost.bytes_per_s, traffic.bytes / seconds, nodes);
    include(cost.connections, static_cast<double>(traffic.connections.size()), nodes);
  }
  return cost;
}

}  // namespace th::sim
