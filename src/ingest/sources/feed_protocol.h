#pragma once

#include "base/level.h"
#include "partition/change_batch.h"

namespace th {

// The encoded body of POST /v1/tables/{name}/changes. It may be sent any number of times.
struct FeedRequest {
  AdvanceFeed advance;        // What the batches before this one have achieved.
  std::uint32_t columns = 0;  // That the table had when the follower read it.
  ChangeBatch batch;
  Since<2, bool> asks_for_writers;   // Only release 0.8.0 sets it.
  Since<2, CopyStep> copy_step;      // Its end has no batch.
  Since<2, bool> spares_other_rows;  // Like the first,
  Since<2, WatchStep> watch_step;    // and so is this.
  Since<3, TransactionStep> transaction_step;
  Since<4, CutStep> cut_step;

  // With no state to save and no change, it takes its ticket to every partition.
  bool only_fences() const { return advance.state.saves == 0 && batch.changes.empty(); }
};

// A reason of Code::conflict. The follower must read the table and its record again.
inline constexpr const char* kTableAltered = "table_altered";

}  // namespace th
