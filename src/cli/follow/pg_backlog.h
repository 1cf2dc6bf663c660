#pragma once

#include "cli/follow/pg_copy.h"

namespace th::follow {

// The changes that a copy overtakes: those in the log of the table's mirror, from its position to the new snapshot.
struct PgBacklog {
  const PgMirror& mirror;
  Lsn position = 0;
  Lsn first_unstored = 0;  // The table may have had earlier commits, and a client may have deleted their rows since.
  Lsn snapshot = 0;
  bool may_truncate = false;
};

enum class PgChanged : std::uint8_t { some, all };
inline constexpr std::uint64_t kAfterBacklog = 1;  // FeedPosition::major of the copy's own rows.

// A row that a client has deleted here stays out until the source changes it. So the empty stage erases each key of the
// backlog, which makes it forget such a delete. A log that can no longer be read shows no change.
Result<PgChanged> let_in_changed_rows(Follower& stage, const PgSession& session, const PgBacklog& backlog,
                                      const PgColumns& columns);

}  // namespace th::follow
