#pragma once

#include "rows/table/row_finder.h"
#include "rows/table/write_outcome.h"

namespace th::rows {

// The effect of a write, worked out before anything changes.
struct WritePlan {
  WriteOutcome outcome;
  std::vector<std::uint32_t> winners;  // The rows of the write to store: one for each key that it changes.
  std::vector<Place> replaced;
};

// Beside one slice of the rows it holds about 50 bytes a row, however wide they are. For the thread that appends to
// the table. The last two are as in Table::write().
Result<WritePlan> plan_write(const TableVersion& version, Locators& locators, const EncodedRows& rows,
                             OnConflict on_conflict, std::int64_t today_us, const RowSet& outdated);

}  // namespace th::rows
