#pragma once

#include "cli/follow/pg_copy.h"

namespace th::follow {

// Stops a copy that nobody has asked for, if rows have left a partition without a word in the log. A firm that prunes
// its database may keep its history here. It is for a copy of which may_be_pruned() holds, and its steps are in order.
class PgPruningCheck {
 public:
  // The table has the rows of `earlier`, up to `position`. The arguments outlive it.
  PgPruningCheck(const PgSession& session, const PgMirror& earlier, Lsn position, const PgLook& look)
      : session_(session), earlier_(earlier), position_(position), look_(look) {}

  Result<> check_log_is_kept() const;
  // Within the copy's transaction.
  Result<> count_attached_rows();
  // After that. The connection is of no more use then.
  Result<> compare(PgRowCount copied) const;

 private:
  std::unexpected<Error> in_doubt(std::string_view cause) const;

  const PgSession& session_;
  const PgMirror& earlier_;
  Lsn position_;
  const PgLook& look_;
  std::int64_t attached_rows_ = 0;
};

}  // namespace th::follow
