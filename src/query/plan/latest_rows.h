#pragma once

#include "query/plan/block.h"

namespace th::query {

// Sorts a block with a LIMIT by the time of its first table, so that it gives the latest rows.
//
// Hosts cannot cut the rows before a join or a window, and with their times none would travel as one. So if the block
// `stands_alone`, without outer columns, a first round finds a bar: the time of the nth latest row. Earlier rows are
// left out, or travel without their time if a window needs them. The bar is lowered until enough rows reach it. If
// the joins drop too many for that, it is set among the rows that they keep.
Result<> take_latest_rows(Context& context, Block& block, bool stands_alone);

// Whether it is a column that is null below a bar.
bool is_barred_time(const Terms& terms, TermId id);

}  // namespace th::query
