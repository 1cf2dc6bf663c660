#pragma once

#include <vector>

#include "cluster/routing/protocol.h"
#include "replica/replicas.h"

namespace th {

// Counts the work that calls cause on this node, until the catalog's leader collects it. Loop thread only.
class LoadMeter {
 public:
  LoadMeter(Env& env, Replicas& replicas);

  // `busy` gives the time for which the scan workers have had work, summed over them.
  void watch(Fn<Duration()> busy) { scan_busy_ = std::move(busy); }
  // A function ran over the partition. Only work that `is_steady` goes into samples: where an expensive or failed call
  // spends its time says little of the next.
  void record(PartitionId partition, std::uint64_t rows, std::uint64_t run_us, bool is_steady);
  // All that was recorded for it.
  std::uint64_t run_us(PartitionId partition) const;

  // For how long the node has worked, by its loop and by its scans, divided by its cores.
  Duration worked();

  // What has happened since the last time, in the partitions that are led here now.
  cluster::HostSample take();

 private:
  Env& env_;
  Replicas& replicas_;
  Fn<Duration()> scan_busy_ = [] { return Duration{}; };
  std::vector<cluster::PartitionSample> partitions_;  // By PartitionId, as is the next.
  std::vector<std::uint64_t> run_us_;
  Instant taken_at_;
  Duration rested_;  // As of then.
};

}  // namespace th
