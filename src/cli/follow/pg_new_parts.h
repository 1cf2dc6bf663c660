#pragma once

#include "cli/follow/pg_encoding.h"
#include "cli/follow/pg_look.h"
#include "cli/follow/pg_messages.h"

namespace th::follow {

// Counts the rows that attached partitions have brought, of which the log has no word. Those are the rows that the new
// partitions have in a copy, less what the log has put there. The log gives all changes as the table's, so the server
// is asked which of their keys lie within the new partitions' bounds. One thread.
class PgNewParts {
 public:
  // `copying` is within the copy's transaction. The look outlives the result. Each unique key of a partitioned table
  // has all the columns by which it is partitioned.
  static Result<PgNewParts> count(PgConnection& copying, const std::string& url, const PgLook& look,
                                  const PgLook::Key& key, std::span<const PgLook::Part> parts);

  // Takes the log from before the first change of a new partition up to the copy.
  Result<> take(const pg::Message& message);
  Result<std::int64_t> unlogged_rows();

 private:
  PgNewParts(PgConnection asking, const std::string& url, const PgLook& look)
      : asking_(std::move(asking)), encoding_(url, asking_), look_(look) {}

  void describe(const pg::Relation& relation);
  Result<> add(const pg::Change& change);
  Result<> ask();

  PgConnection asking_;
  PgEncoding encoding_;
  const PgLook& look_;
  std::set<std::uint32_t> parts_;
  std::vector<PgLook::Column> key_;
  std::string columns_;  // A SELECT of no rows, which gives the log's texts their types and collations.
  std::string within_;   // A condition on those.
  std::int64_t copied_rows_ = 0;

  bool have_changed_ = false;           // Until then, rows within their bounds may have been in a default partition.
  std::vector<std::size_t> positions_;  // Of the key's columns in a change. Past its end, if it lacks one.
  std::vector<std::string> unasked_;    // For each insert and delete, a SELECT of its sign and its key.
  std::int64_t logged_rows_ = 0;
};

}  // namespace th::follow
