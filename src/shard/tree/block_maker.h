#pragma once

#include "shard/tree/work.h"

namespace th::slices {

// One family's wish for the slices of a part. All that it refers to outlives it.
struct Commission {
  Work& work;
  Family& family;
  const Wanted& wanted;
  SliceStore::Use use;  // Of the part's own slice, which is the next.
  Result<Shared> made = nullptr;
};

// Makes and keeps the slices of a block or of a group of blocks for several families, and sets each `made`. A family
// whose Grain is finer also gets those of the *pieces*: the block's leaves, or the group's blocks.
//
// A function gets each row once for each Chain of filters, band by band, and a slice is cut after each band.
void make_part(PartitionId partition, const rows::TableVersion& table, const Outline& outline,
               const Outline::Part& part, std::span<Commission> commissions);

}  // namespace th::slices
