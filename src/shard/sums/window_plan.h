#pragma once

#include <absl/container/inlined_vector.h>

#include "rows/scan/table_scan.h"
#include "shard/sums/cover.h"

namespace th::sums {

// How some rows count in a window.
enum class Role : std::uint8_t {
  live,        // Added, and known to be in the answer.
  counted,     // Added, though some may be dead or outside the window, and are then subtracted.
  subtracted,  // Dead rows, or those outside the window that a record has counted.
  restored,    // Added again, as a record of dead rows has subtracted them though they lie outside the window.
};

inline int sign_of(Role role) { return role == Role::subtracted ? -1 : 1; }

// See Edges::locate(). After a miss it gives no rows.
using Locate = absl::FunctionRef<Result<rows::Located>(const rows::Block& block, rows::Range window)>;

// All that one partition's window takes but its memory table: runs of members, and edges. It points into the cover.
struct WindowPlan {
  struct Span {
    const Part* part;
    const Series* series;
    rows::Run members;
    Role role;                   // `counted` or `subtracted`.
    rows::Run summed = members;  // Their sums are those of the record `end`, less those of the record `begin`.
    rows::Run sure = {};         // Of a block: the steps whose rows are all live and in the window.
    rows::Run inside = {};       // Above the blocks: the members that the window does not cut.
  };

  // The rows of a run whose orders are in a range.
  struct Edge {
    const rows::Block* block;
    rows::Run rows;
    rows::Range orders;
    Role role;
    const rows::RowSet* skipped = nullptr;
  };

  static Result<WindowPlan> with_sums(const Cover& cover, std::uint64_t family, rows::Range window, Locate locate);
  // Each span is of a block whose series has a TopExtract.
  static Result<WindowPlan> with_extracts(const Cover& cover, std::uint64_t family, rows::Range window, Locate locate);

  absl::InlinedVector<Span, 12> spans;
  absl::InlinedVector<Edge, 12> edges;
  std::uint64_t summed_rows = 0;
  std::uint64_t scanned_rows = 0;
  std::uint64_t unmade_rows = 0;  // Of the largest block that it scans because its series is yet to be made.
  bool is_large = false;          // Some span is of a large series.
};

// Null unless the block's can be read.
const Series* series_of_block(const Part& block, std::uint64_t family);

}  // namespace th::sums
