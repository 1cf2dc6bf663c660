#include "sim/shared_machines.h"

#include <algorithm>
#include <cmath>

#include "base/contains.h"
#include "fake/cpu.h"
#include "sandbox/meter.h"

namespace th::sim {
namespace {

constexpr Duration kSocketWrite = 280us;  // With the tunnel, the log and TCP's acknowledgements.
constexpr double kAwayPrice = 1.5;
// For each led partition, whenever one comes or goes. The next subrequests pay it in pieces.
constexpr Duration kPriceOfAChange = 40ms;
constexpr Duration kPieceOfAChange = 10ms;
constexpr Duration kPriceLasts = 20ms;

// By the share of the machines that are quicker.
double slowness_at(double rank) {
  constexpr std::pair<double, double> kPoints[] = {{0, 0.73}, {0.1, 0.85}, {0.5, 1}, {0.9, 1.3}, {1, 1.6}};
  const auto* const above = std::ranges::find_if(kPoints, [rank](auto point) { return point.first >= rank; });
  const auto* const below = above - 1;
  return std::lerp(below->second, above->second, (rank - below->first) / (above->first - below->first));
}

}  // namespace

SharedMachines::SharedMachines(Testbed& bed, const std::vector<NodeId>& hosts, Duration subrequest,
                               Duration cold_partition, std::uint64_t seed)
    : bed_(bed), subrequest_(subrequest), cold_partition_(cold_partition) {
  std::vector<NodeId> quickest_first = hosts;
  fake::Random(seed).shuffle(quickest_first);
  for (const NodeId host : quickest_first) {
    const double rank = (static_cast<double>(machines_.size()) + 0.5) / static_cast<double>(hosts.size());
    const double slowness = machines_[host].slowness = slowness_at(rank);
    fake::Pace& pace = bed.host(host).pace;
    pace.socket_write = kSocketWrite;
    for (Duration* time : {&pace.socket_write, &pace.loop_task, &pace.loop_kibibyte, &pace.background_task})
      *time = std::chrono::round<Duration>(*time * slowness);
  }
  current = this;
  partition_meter = [](NodeId host, std::size_t partitions) { current->charge(host, partitions); };
}

SharedMachines::~SharedMachines() {
  partition_meter = nullptr;
  current = nullptr;
}

void SharedMachines::update_price(NodeId host, Machine& machine) {
  machine.priced_at = bed_.world().elapsed();
  Node* const node = bed_.node(host);
  if (node == nullptr) return;
  std::vector<GroupId> led;
  double sum = 0;
  int taken = 0;
  for (const GroupId group : node->replicas().groups()) {
    if (kind_of(group) != GroupKind::partition || !node->replicas().leads(group)) continue;
    led.push_back(group);
    const bool is_home = node->cluster().catalog()->prefers(group, host);
    sum += is_home ? 1 : kAwayPrice;
    taken += !is_home && machine.led && !contains(*machine.led, group) ? 1 : 0;
  }
  if (sum > 0) machine.price = sum / static_cast<double>(led.size());
  if (machine.led && *machine.led != led) machine.owed = kPriceOfAChange * std::ssize(led) + cold_partition_ * taken;
  machine.led = std::move(led);
}

// A fifth of the usual cost is the same for any number of partitions.
void SharedMachines::charge(NodeId host, std::size_t partitions) {
  Machine& machine = machines_.at(host);
  if (bed_.world().elapsed() >= machine.priced_at + kPriceLasts) update_price(host, machine);
  const double fifths = 1 + machine.price * static_cast<double>(partitions);
  const Duration piece = std::min(machine.owed, kPieceOfAChange);
  machine.owed -= piece;
  fake::Cpu::spend(std::chrono::round<Duration>((subrequest_ * fifths / 5 + piece) * machine.slowness));
}

}  // namespace th::sim
