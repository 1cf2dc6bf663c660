#include "cluster/placement/load_meter.h"

#include "partition/partition.h"

namespace th {

LoadMeter::LoadMeter(Env& env, Replicas& replicas)
    : env_(env), replicas_(replicas), taken_at_(env.loop.now()), rested_(env.loop.rested()) {}

void LoadMeter::record(PartitionId partition, std::uint64_t rows, std::uint64_t run_us) {
  if (partition.value >= partitions_.size()) partitions_.resize(std::size_t{partition.value} + 1);
  cluster::PartitionSample& sample = partitions_[partition.value];
  ++sample.runs;
  sample.rows += rows;
  sample.run_us += run_us;
}

std::uint64_t LoadMeter::run_us(PartitionId partition) const {
  return (partition.value < partitions_.size() ? partitions_[partition.value].run_us : 0) +
         (partition.value < taken_run_us_.size() ? taken_run_us_[partition.value] : 0);
}

Duration LoadMeter::worked() {
  return (env_.loop.now().time_since_epoch() - env_.loop.rested() + scan_busy_()) / env_.executor.width(Pool::scan);
}

cluster::HostSample LoadMeter::take() {
  const auto since = [](auto& last, auto now) { return now - std::exchange(last, now); };
  const Duration span = since(taken_at_, env_.loop.now());
  cluster::HostSample sample{.span_us = span.count(),
                             .cores = env_.executor.width(Pool::scan),
                             .loop_us = std::max(span - since(rested_, env_.loop.rested()), 0us).count(),
                             .scan_us = std::max(since(scanned_, scan_busy_() - upkeep_()), 0us).count()};
  for (const GroupId group : replicas_.groups()) {
    if (kind_of(group) != GroupKind::partition || !replicas_.leads(group)) continue;
    const PartitionId id = partition_of(group);
    cluster::PartitionSample& led = sample.led[id];
    if (id.value < partitions_.size()) led = partitions_[id.value];
    if (const auto partition = std::dynamic_pointer_cast<Partition>(replicas_.machine(group))) {
      const auto version = partition->version();
      led.stored_rows = version->stored_rows();
      led.stored_bytes = version->stored_bytes();
    }
  }
  taken_run_us_.resize(std::max(taken_run_us_.size(), partitions_.size()));
  for (std::size_t id = 0; id < partitions_.size(); ++id) taken_run_us_[id] += partitions_[id].run_us;
  partitions_.clear();
  return sample;
}

}  // namespace th
