#pragma once

#include "partition/change_batch.h"

namespace th {

// For each change, whether it is a leave that must be applied before any partition gets its share, or a row would be in
// two partitions at once. A row that stays in its partition for the rest of the batch moves within that one's entry.
std::vector<bool> early_leaves(const Schema& schema, std::uint32_t partitions, std::span<const RowChange> changes,
                               const EncodedRows& rows);

}  // namespace th
