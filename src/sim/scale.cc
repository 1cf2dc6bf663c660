#include "sim/scale.h"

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

}  // namespace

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
