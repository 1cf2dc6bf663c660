#pragma once

#include "cli/follow/pg_connection.h"
#include "cli/follow/pg_messages.h"

namespace th::follow {

// How many rows the source has by its copy and its log. It has fewer only if some have gone without a word in the log.
struct PgRowCount {
  std::int64_t rows = 0;
  Lsn through = 0;  // It has the transactions whose commits start before this.
};

// Keeps a count current. It may be given any transaction again.
class PgRowCounter {
 public:
  // The count outlives it.
  PgRowCounter(std::uint32_t table, PgRowCount& count) : table_(table), count_(count) {}

  // Gives a position before which all commits are counted, or zero.
  Lsn take(const pg::Message& message);

 private:
  std::uint32_t table_;
  PgRowCount& count_;
  std::optional<Lsn> commit_;         // Of the open transaction.
  std::optional<std::int64_t> rows_;  // With that, if it has changed the table.
};

}  // namespace th::follow
