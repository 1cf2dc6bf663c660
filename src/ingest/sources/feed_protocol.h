#pragma once

#include "base/level.h"
#include "partition/change_batch.h"

namespace th {

// The encoded body of POST /v1/tables/{name}/changes. It may be sent any number of times.
struct FeedRequest {
  AdvanceFeed advance;        // What the batches before this one have achieved.
  std::uint32_t columns = 0;  // That the table had when the follower read it.
  ChangeBatch batch;
  // In place of storing the batch, it fails with kOtherWriters if any partition may have rows of no source.
  Since<2, bool> asks_for_writers;
  Since<2, CopyStep> copy_step;  // Its end has no batch.
  // A partition that has such rows by the time that it is to be emptied fails likewise. The others are emptied.
  Since<2, bool> spares_other_rows;
  // A clear without it is from a follower that knows only level 1. The node then asks and spares on its behalf.
  Since<2, WatchStep> watch_step;
  Since<3, TransactionStep> transaction_step;

  // With no state to save and no change, it takes its ticket to every partition.
  bool only_fences() const { return advance.state.saves == 0 && batch.changes.empty(); }
};

// A reason of Code::conflict. The follower must read the table and its record again.
inline constexpr const char* kTableAltered = "table_altered";

}  // namespace th
