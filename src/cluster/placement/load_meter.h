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
  // The part of it that no call has caused. It stays with the replicas, whoever leads them, so samples leave it out.
  void watch_upkeep(Fn<Duration()> upkeep) { upkeep_ = std::move(upkeep); }
  // A function ran over the partition.
  void record(PartitionId partition, std::uint64_t rows, std::uint64_t run_us);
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
  Fn<Duration()> upkeep_ = [] { return Duration{}; };
  std::vector<cluster::PartitionSample> partitions_;  // By PartitionId.
  std::vector<std::uint64_t> taken_run_us_;           // By PartitionId.
  Instant taken_at_;
  Duration rested_;  // These two as of then.
  Duration scanned_{};
};

}  // namespace th
