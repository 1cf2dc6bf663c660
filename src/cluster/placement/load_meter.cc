#include "cluster/placement/load_meter.h"

namespace th {

void LoadMeter::record(PartitionId partition, std::uint64_t run_us, bool is_steady, bool is_pooled) {
  if (partition.value >= partitions_.size()) partitions_.resize(std::size_t{partition.value} + 1);
  (is_pooled ? pooled_us_ : partitions_[partition.value].all_us) += run_us;
  // A run that is shorter than the clock can tell still counts.
  if (is_steady) partitions_[partition.value].steady_us += std::max<std::uint64_t>(run_us, 1);
}

std::uint64_t LoadMeter::run_us(PartitionId partition) const {
  return partition.value < partitions_.size() ? partitions_[partition.value].all_us : 0;
}

std::uint64_t LoadMeter::take_steady_us(PartitionId partition) {
  return partition.value < partitions_.size() ? std::exchange(partitions_[partition.value].steady_us, 0) : 0;
}

Duration LoadMeter::worked() { return (loop_busy() + workers_.busy()) / env_.executor.width(Pool::scan); }

LoadMeter::Times LoadMeter::times() {
  return {workers_.busy_with_calls() / env_.executor.width(Pool::scan), loop_busy()};
}

}  // namespace th
