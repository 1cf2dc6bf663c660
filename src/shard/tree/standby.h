#pragma once

#include "deploy/artifacts.h"
#include "shard/tree/slicer.h"

namespace th::slices {

// Makes the slices of this node's habits before any order needs them: on its followers all the time, so that a failover
// finds them there, and in a hurry before it leads a partition, after a restart and before a deploy goes live.
// Habits are only hints, so no failure here matters. Loop thread only.
class Standby {
 public:
  // Blocks while it reads the habits of the last run.
  Standby(Env& env, Bus& bus, Replicas& replicas, Artifacts& artifacts, Slicer& slicer);

  // Call it again and again with the partitions that this node is about to lead. Returns whether to wait.
  bool prepare_to_lead(std::span<const PartitionId> partitions);
  // Carries the habits of one artifact over to the one that is to replace it. Calls `done`, perhaps at once.
  void prepare_successor(const Digest& live, const Digest& next, Task done);
  // Calls `done` once the habits so far are in no file.
  void forget(Done<> done);

 private:
  struct Preparation {
    Instant began;
    bool done = false;
  };

  std::vector<PartitionId> held_partitions() const;
  std::vector<Habit> habits() const;
  void build(std::span<const Habit> habits, std::span<const PartitionId> partitions, Builder::Pace pace, Task done);
  void ask_for_habits(PartitionId partition, Task done);
  void start_round();
  void continue_round(std::vector<Habit> habits, std::vector<PartitionId> partitions);
  void save(const std::vector<Habit>& habits);
  void write(Bytes bytes, Done<> done);

  Env& env_;
  Bus& bus_;
  Replicas& replicas_;
  Artifacts& artifacts_;
  Slicer& slicer_;
  std::vector<Habit> inherited_;  // From the last run or a peer, until the slicer has them.
  std::map<PartitionId, std::shared_ptr<Preparation>> coming_;
  const Instant started_;
  Bytes saved_;
  bool saving_ = false;
  std::vector<Done<>> forgetting_;  // They wait for that.
  Instant deaf_until_;
  bool round_forgotten_ = false;  // The habits of the round under way are.
  Timer next_round_;
  prometheus::Counter& rounds_;
};

}  // namespace th::slices
