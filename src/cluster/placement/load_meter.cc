#include "cluster/placement/load_meter.h"

#include "partition/partition.h"

namespace th {

LoadMeter::LoadMeter(Env& env, Replicas& replicas)
    : env_(env), replicas_(replicas), taken_at_(env.loop.now()), rested_(env.loop.rested()) {}

void LoadMeter::record(PartitionId partition, std::uint64_t rows, std::uint64_t run_us, bool is_steady) {
  if (partition.value >= partitions_.size()) {
    partitions_.resize(std::size_t{partition.value} + 1);
    run_us_.resize(partitions_.size());
  }
  run_us_[partition.value] += run_us;
  if (!is_steady) return;
  cluster::PartitionSample& sample = partitions_[partition.value];
  ++sample.runs;
  sample.rows += rows;
  sample.run_us += run_us;
}

std::uint64_t LoadMeter::run_us(PartitionId partition) const {
  return partition.value < run_us_.size() ? run_us_[partition.value] : 0;
}

Duration LoadMeter::worked() {
  return (env_.loop.now().time_since_epoch() - env_.loop.rested() + scan_busy_()) / env_.executor.width(Pool::scan);
}

cluster::HostSample LoadMeter::take() {
  const auto since = [](auto& last, auto now) { return now - std::exchange(last, now); };
  const Duration span = since(taken_at_, env_.loop.now());
  cluster::HostSample sample{.span_us = span.count(),
                             .cores = env_.executor.width(Pool::scan),
                             .loop_us = std::max(span - since(rested_, env_.loop.rested()), 0us).count()};
  for (const GroupId group : replicas_.groups()) {
    if (kind_of(group) != GroupKind::partition || !replicas_.leads(group)) continue;
    if (!replicas_.machine(group)) continue;  // It is still opening its files, and would seem empty.
    const PartitionId id = partition_of(group);
    cluster::PartitionSample& led = sample.led[id];
    if (id.value < partitions_.size()) led = partitions_[id.value];
    // A run that is shorter than the clock can tell still counts.
    sample.scan_us += static_cast<std::int64_t>(std::max<std::uint64_t>(led.run_us, led.runs));
    if (const auto partition = std::dynamic_pointer_cast<Partition>(replicas_.machine(group))) {
      const auto version = partition->version();
      led.stored_rows = version->stored_rows();
      led.stored_bytes = version->stored_bytes();
    }
  }
  std::ranges::fill(partitions_, cluster::PartitionSample());
  return sample;
}

}  // namespace th
