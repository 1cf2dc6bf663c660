#pragma once

#include "shard/tree/work.h"

namespace th::slices {

// One family's wish for the slices of a block. All that it refers to outlives it.
struct Commission {
  Work& work;
  Family& family;
  const Wanted& wanted;
  SliceStore::Use use;  // Of the block's own slice, which is the next.
  Result<Shared> made = nullptr;
};

// Makes and keeps the slices of a block and its leaves for several families, and sets each `made`.
//
// The families of one function form *chains*, in which each selects all the rows of the one before, as those of
// `amount >= 800`, `amount >= 500` and no filter do. The function gets each row once for a chain: first those from 800,
// then those from 500 to 799, and then the rest. A slice is cut after each of these *bands*.
void make_block(PartitionId partition, const rows::TableVersion& table, const Outline& outline,
                const Outline::Part& block, std::span<Commission> commissions);

}  // namespace th::slices
