#pragma once

#include "cli/follow/change_sink.h"
#include "cli/follow/pg_rows.h"
#include "cli/follow/pg_watch.h"
#include "cli/follow/safe_position.h"

namespace th::follow {

// Applies PostgreSQL's log to the table, over one connection on which replication has started. One thread.
//
// Transactions come whole, in the order of their commits. The position of a change is the LSN at which its
// transaction's commit starts, and its number in there. Each takes two numbers, since it may both erase a row and put
// one.
//
// A batch is stored only after a look that sees its transactions has passed. So any DDL before them has been judged,
// and a stream that ends with a verdict leaves the table as its source once was.
class PgStream {
 public:
  // The arguments outlive it. The watch and the rows belong to the mirror, which `note` encodes.
  PgStream(Follower& follower, PgConnection& connection, PgMirror& mirror, PgWatch& watch, PgRows& rows,
           PgEncoding& encoding, SafePosition& safe, std::function<Bytes()> note);

  // It succeeds only once the follower is stopping, or once the table is whole if it is only to complete that.
  Result<> run();

 private:
  bool is_done();
  Result<> read();
  Result<> report(bool at_once);
  Result<> take(const pg::Keepalive& keepalive);
  Result<> take(const pg::Begin& begin);
  Result<> take(const pg::Commit& commit);
  Result<> take(pg::Relation relation);
  Result<> take(const pg::Change& change);
  Result<> take(const pg::Truncate& truncate);
  static Result<> take(const pg::Remark& /*remark*/) { return {}; }
  // All that was committed before `lsn` has been read.
  void pass(Lsn lsn);
  Result<> check_described(std::uint32_t changed);
  // The position of a column whose value the change should have, and has not.
  std::optional<std::size_t> find_lack(const pg::Change& change) const;
  Result<> apply(const pg::Change& change, FeedPosition first, FeedPosition second);

  Follower& follower_;
  PgConnection& connection_;
  PgMirror& mirror_;
  PgWatch& watch_;
  PgRows& rows_;
  PgEncoding& encoding_;
  SafePosition& safe_;
  const std::uint32_t table_;
  PgRowCounter counter_;
  ChangeSink sink_;
  std::optional<pg::Begin> transaction_;
  std::uint64_t numbers_ = 0;                          // That its changes have taken.
  std::vector<pg::Relation> described_;                // Since the last change: its table, and its partition.
  std::map<std::uint32_t, std::size_t> unidentified_;  // By table or partition, a key column that its identity lacks.
  PgRows::Row before_;
  PgRows::Row after_;
  Lsn received_ = 0;
  Clock::time_point reported_;
};

}  // namespace th::follow
