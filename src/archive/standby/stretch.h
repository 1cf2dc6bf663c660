#pragma once

#include "archive/standby/backlog.h"
#include "archive/standby/marks.h"
#include "archive/standby/route.h"

namespace th::archive {

// What one reading of an archive has found.
struct Stretch {
  // The last point that it came by, and the cursor there.
  struct End {
    Point point;
    StandbyCursor cursor;
  };

  std::optional<Span> new_base;  // If the standby must be filled from that. The rest is empty then.
  std::optional<End> end;
  StandbyCursor next;      // Where the next reading begins.
  Epoch written;           // Of the head.
  Epoch latest;            // Of the archive's last point.
  bool is_latest = false;  // It has read up to that.
  Marks marks;             // If they were asked for.
};

// Fails unless the archive is still the one with this id. Both block.
Result<Head> read_followed_head(ObjectStore& store, std::uint64_t label);
// Adds a bounded number of segments to the backlog, and passes over none. The backlog has those from `whole` to `next`.
// `level` is the standby's.
Result<Stretch> read_stretch(ObjectStore& store, std::uint64_t label, const StandbyCursor& whole, StandbyCursor next,
                             Backlog& backlog, Level level, bool wants_marks, std::size_t reads_at_once);

// Whether the same reading may succeed in a moment.
inline bool is_of_link(const Error& error) { return error.code == Code::io || error.code == Code::unavailable; }

Result<> check_level_of(const Catalog& primary, Level level);

}  // namespace th::archive
