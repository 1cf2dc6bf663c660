#pragma once

#include "ingest/read/condition.h"
#include "rows/version/table_version.h"

namespace th {

// Some rows, with each column encoded as a block stores it.
struct PackedRows {
  std::uint32_t rows = 0;
  std::vector<Bytes> columns;

  std::size_t size_bytes() const;
  // Safe on any bytes.
  Result<std::vector<rows::ColumnValues>> unpack(const Schema& schema) const;
};

Value value_at(const rows::ColumnValues& column, ColumnType type, std::size_t row);

// A place among the rows of one version of a table. Its memory table counts as the segment after the last.
struct PageCursor {
  std::uint32_t segment = 0;
  std::uint32_t row = 0;
};

struct PageQuestion {
  std::uint32_t columns = 0;  // The table's first ones. Holes count here, and are left out of the page.
  Condition condition;
  PageCursor from;
  Since<3, std::uint64_t> known_change;  // The last_change() of the asker's schema.
};

struct RowPage {
  std::vector<PackedRows> parts;
  std::optional<PageCursor> next;
  double progress = 0;  // The share of the version's rows that lie before `next`.
};

// The next rows that pass, in a few milliseconds of work; there may be none, though more follow. A block whose rows all
// pass is copied and not decoded. It puts no rows into the cache. Safe from any thread.
Result<RowPage> read_row_page(const rows::TableVersion& table, const PageQuestion& question);

}  // namespace th
