#pragma once

#include "partition/change_batch.h"

namespace th {

// For each change, whether it is a leave that must be applied before any partition gets its share, or a row would be in
// two partitions at once. A row that stays in its partition for the rest of the batch moves within that one's entry.
// The changes before `from` are passed over.
std::vector<bool> early_leaves(const Schema& schema, std::uint32_t partitions, std::span<const RowChange> changes,
                               const EncodedRows& rows, std::uint32_t from = 0);

struct ChangeRounds {
  std::uint32_t round = 0;             // It never falls from one change of a partition to its next.
  std::optional<std::uint32_t> early;  // For an early leave. That round has nothing but those.

  bool operator==(const ChangeRounds&) const = default;
};

// In which round each change goes to its partition, so that a row leaves one partition before it enters another.
//
// With `has_transactions`, the changes of one major position reach a partition in one round. Say that one moves a row
// from A to B, and the next moves it back. A gets the first in round 0, B both in round 1, and A the second in round 2.
// No such order exists if a transaction moves rows in a circle, or does not say where one goes. Its rows then leave
// early, and so do all that remain after kMostRounds.
std::vector<ChangeRounds> plan_rounds(const Schema& schema, std::uint32_t partitions,
                                      std::span<const RowChange> changes, const EncodedRows& rows,
                                      bool has_transactions);

}  // namespace th
