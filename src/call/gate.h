#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "shard/run/protocol.h"

namespace th {

// Lets a plan's partials through only when every expected partition gave exactly one. A pure state machine.
//
// A host merges its partitions' partials, so a reply is taken whole or dropped whole. Say the plan needs partitions
// 1, 2 and 3, and a reply for {2} was taken. A late reply for {1, 2} would count 2's rows twice, so it is dropped,
// and 1 stays missing.
class Gate {
 public:
  enum class Verdict : std::uint8_t { taken, unasked, overlap, stale_epoch };

  // `expected` comes from the plan, never from who is alive.
  Gate(std::span<const PartitionId> expected, std::uint32_t partition_count);

  // `covered` must be a subsequence of `asked`, the partitions of the order that it answers.
  Verdict offer(std::span<const PartitionId> asked, std::span<const Covered> covered);
  // Empties the slots of a reply that was taken.
  void evict(std::span<const Covered> covered);

  bool complete() const;
  bool filled(PartitionId partition) const { return slots_[partition.value] == State::filled; }

 private:
  enum class State : std::uint8_t { unexpected, empty, filled };

  Verdict judge(std::span<const PartitionId> asked, std::span<const Covered> covered) const;

  std::vector<State> slots_;
  std::map<PartitionId, Term> evicted_epochs_;  // A slot never goes back to an epoch older than one that it has had.
  std::size_t missing_;
};

// Counts again, apart from any Gate, that the replies about to be merged cover each expected partition once.
Result<> check_coverage(std::span<const PartitionId> expected, std::span<const std::shared_ptr<const Report>> reports);

}  // namespace th
