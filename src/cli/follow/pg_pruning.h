#pragma once

#include "cli/follow/pg_copy.h"
#include "cli/follow/pg_new_parts.h"

namespace th::follow {

// Stops a copy that nobody has asked for, if rows have left a partition without a word in the log. A firm that prunes
// its database may keep its history here. It is for a copy of which may_be_pruned() holds, and its steps are in order.
class PgPruningCheck {
 public:
  // The table has the rows of `earlier`, up to `position`. The arguments outlive it.
  PgPruningCheck(const PgSession& session, const PgMirror& earlier, Lsn position, const PgLook& look,
                 std::vector<PgLook::Column> key)
      : session_(session), earlier_(earlier), position_(position), look_(look), key_(std::move(key)) {}

  Result<> check_log_is_kept() const;
  // Within the copy's transaction.
  Result<> count_new_parts(const std::string& url);
  // After that. The session's connection may then take only SQL.
  Result<> compare(const std::string& url, PgRowCount copied);

 private:
  std::unexpected<Error> in_doubt(std::string_view cause) const;
  // Unless a retry may help, an error becomes a doubt.
  template <class T>
  Result<T> or_doubt(Result<T> outcome) const;

  const PgSession& session_;
  const PgMirror& earlier_;
  Lsn position_;
  const PgLook& look_;
  std::vector<PgLook::Column> key_;
  const bool has_lost_partition_ = has_lost_partition(earlier_.catalog, look_);
  std::optional<PgNewParts> new_parts_;  // If one of them was attached.
};

}  // namespace th::follow
