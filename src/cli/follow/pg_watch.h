#pragma once

#include <deque>

#include "cli/follow/follower.h"
#include "cli/follow/pg_catalog.h"
#include "cli/follow/pg_note.h"

namespace th::follow {

// Looks at PostgreSQL's catalog again and again beside a copy or a stream, over a connection of its own. A look fails
// with its verdict, unless that is to go on. It then adds the new partitions to the mirror's hash. One thread.
class PgWatch {
 public:
  // An earlier look has passed all transactions up to the mirror's witness. To complete those, it is enough to know
  // the columns of that look. Such a watch leaves the mirror's hash alone, so the verdict stands.
  enum class Aim : std::uint8_t { follow, complete };

  // The arguments outlive it.
  static Result<PgWatch> open(const std::string& url, const PgTable& table, const Schema& schema, PgMirror& mirror,
                              Aim aim = Aim::follow);

  bool only_completes() const { return aim_ == Aim::complete; }

  // The last look that has passed.
  const PgLook& last() const { return last_; }
  bool is_due() const { return Clock::now() >= due_; }
  Result<> look();
  // Rows of this transaction are about to be stored.
  void expect(std::uint32_t transaction);
  // Looks until one look covers all those. The log has a commit a moment before other sessions see it.
  Result<> see_expected();
  // A bad record or an error of the server may come from DDL. If so, it gives the verdict on that in its place.
  Result<> explain(const Result<>& outcome);
  // Whether any statement waits for a lock that this connection holds.
  Result<bool> is_awaited(const PgConnection& holder);
  // The log has been read up to here. Gives the time of the latest look that this has caught up with, once.
  std::optional<std::int64_t> reach(Lsn lsn);

 private:
  struct Moment {
    Lsn flushed = 0;
    std::int64_t time_us = 0;
  };

  PgWatch(std::unique_ptr<PgConnection> connection, PgCatalog catalog, const Schema& schema, PgMirror& mirror, Aim aim)
      : connection_(std::move(connection)), catalog_(catalog), schema_(&schema), mirror_(&mirror), aim_(aim) {}
  Result<> check_catalog();

  std::unique_ptr<PgConnection> connection_;
  PgCatalog catalog_;
  const Schema* schema_;
  PgMirror* mirror_;
  Aim aim_;
  PgLook last_;
  std::vector<std::uint32_t> unseen_;
  std::deque<Moment> moments_;
  Clock::time_point due_;
};

}  // namespace th::follow
