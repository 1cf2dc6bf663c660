#pragma once

#include "partition/write_memory.h"

// A deletion by content holds its file's first row from reading the claim until every partition has answered. No claim
// is made or moved meanwhile, so no grown file counts on rows that are about to go.
//
// The holds on a row are kept like the outcome of a write without a key. So that of a node which has died ends by
// itself, once no share of its deletion can be under way. Errors are local faults.
namespace th {

Result<bool> is_source_held(WriteMemory& writes, TableId table, SourceKey key);
// Each change is harmless to repeat. `place` is as in WriteMemory::remember().
Result<> change_source_hold(WriteMemory& writes, TableId table, SourceKey key, const SourceHold& hold,
                            std::int64_t place);

}  // namespace th
