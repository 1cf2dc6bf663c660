#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "cli/follow/change_sink.h"
#include "cli/follow/pg_table.h"
#include "cli/follow/safe_position.h"

namespace th::follow {

// Applies PostgreSQL's log to the table, over one connection on which replication has started. One thread.
//
// Transactions come whole, in the order of their commits. The position of a change is the LSN at which its
// transaction's commit starts, and its number in there. Each takes two numbers, since it may both erase a row and put
// one.
//
// After a copy that was cut short, the log starts before the moment of the whole copy. That part only tells which rows
// of the earlier tries have gone. The position stays within the copy until they are erased, so a restart reads it anew.
class PgStream {
 public:
  // The first copy has all that was committed before `copied`. The arguments outlive it.
  PgStream(Follower& follower, PgConnection& connection, const PgTable& table, const ReadOptions& options,
           SafePosition& safe, Lsn copied);

  // It ends when `check` fails, which it calls every few seconds.
  Result<> run(absl::FunctionRef<Result<>()> check) { return sink_.finish(read(check)); }

 private:
  using Key = std::vector<std::variant<std::int64_t, std::string>>;

  Result<> read(absl::FunctionRef<Result<>()> check);
  Result<> report(bool at_once);
  Result<> take(const pg::Keepalive& keepalive);
  Result<> take(const pg::Begin& begin);
  Result<> take(const pg::Commit& commit);
  Result<> take(const pg::Relation& relation);
  Result<> take(const pg::Change& change);
  Result<> take(const pg::Truncate& truncate);
  static Result<> take(const pg::Remark& /*remark*/) { return {}; }
  // All that was committed before `lsn`, or before that time, has been read.
  Result<> pass(Lsn lsn, std::int64_t time_us);
  Result<> move_with_stored_values(FeedPosition first, FeedPosition second);
  Result<FeedPosition> next_position();
  bool is_within_copy() const { return !sink_.has_passed(0, {1, 0}); }
  Key key_of(const PgRows::Row& row) const;
  Result<> erase_gone_rows();

  Follower& follower_;
  PgConnection& connection_;
  const PgTable& table_;
  SafePosition& safe_;
  const Lsn copied_;
  ChangeSink sink_;
  PgRows rows_;
  PgRows::Row before_;
  PgRows::Row after_;
  std::optional<FeedPosition> position_;  // Of the last change, within a transaction.
  std::set<Key> gone_;                    // Within the copy, the keys whose last change has erased them.
  Lsn received_ = 0;
  Clock::time_point reported_;
};

}  // namespace th::follow
