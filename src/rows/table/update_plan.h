#pragma once

#include "rows/table/row_finder.h"
#include "rows/table/write_outcome.h"

namespace th::rows {

enum class Fill : std::uint8_t {
  no,
  from_any_version,  // As in the entries of release 0.9.0.
  unless_older,  // A row with a lower version than the stored one is stale, as a later one may have cleared a column.
};

// The effect of an update, worked out before anything changes.
struct UpdatePlan {
  Result<WriteOutcome> outcome;  // An error is a refusal that every replica gives.
  Bytes rows;                    // Whole rows to store, from a RowBatchBuilder: one for each key that changes.
  std::vector<Place> replaced;
};

// Lays each of `rows`, in turn, over the row that has its primary key so far. Say that (key 7, status "open", note "x")
// is stored, and the rows are (7, status "paid") and (7, note given as null). Then two rows count as updated, and
// (7, "paid", null) is stored.
//
// Every row has a primary key, and `given` fits the rows. A few bytes of an update can name many wide rows, so it is
// refused if the rows to store would take more than `most_bytes`. For the thread that appends to the table.
// `today_us` and `outdated` are as in Table::write().
//
// In a fill, a row sets only the columns that are null so far, and never the version. One that sets none counts as
// skipped if it has another value, and else as a duplicate.
Result<UpdatePlan> plan_update(const TableVersion& version, Locators& locators, const EncodedRows& rows,
                               const GivenColumns& given, std::uint64_t most_bytes, std::int64_t today_us,
                               const RowSet& outdated, Fill fill);

}  // namespace th::rows
