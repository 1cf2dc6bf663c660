#pragma once

#include <set>

#include "cli/follow/pg_connection.h"
#include "cli/follow/pg_types.h"

namespace th::follow {

// Which transactions had ended at one moment. Their ids wrap around.
struct PgSnapshot {
  bool sees(std::uint32_t transaction) const {
    return static_cast<std::int32_t>(transaction - end) < 0 && !running.contains(transaction);
  }
  // How many ids have been given out since this one, which it sees.
  std::uint32_t age_of(std::uint32_t transaction) const { return end - transaction; }

  std::uint32_t end = 0;  // None from this on had ended.
  std::set<std::uint32_t> running;
};

// What PostgreSQL's catalog said of one table at one moment. A *version* is the xmin of a row of the catalog: any
// change of the row gives it another, even one that is undone later, and no vacuum does.
struct PgLook {
  // Whether it has all DDL by which the log gives this transaction's changes.
  bool covers(std::uint32_t transaction) const { return !is_being_altered && snapshot.sees(transaction); }

  struct Column {
    std::string name;
    std::string quoted;  // For SQL.
    std::uint32_t number = 0;
    std::string versions;  // Its own, and those of the labels and fields within its type.
    PgSpelling spelling = PgSpelling::literal;
    bool is_generated = false;
    bool lacks_zone = false;
  };
  // The table itself, or a partition at any depth.
  struct Part {
    std::uint32_t id = 0;
    std::string name;
    std::uint32_t link = 0;     // The version of its tie to its parent.
    std::uint32_t file = 0;     // Zero if it is partitioned. The first file of a table has its id.
    bool was_attached = false;  // It may have been a table of its own.
    std::string unlogged;       // Why the table's log lacks its rows, if it does.
    bool has_full_identity = false;
  };
  // A valid unique index. One that belongs to a constraint has the id of that, which outlasts any REINDEX.
  struct Key {
    std::uint32_t id = 0;
    std::vector<std::uint32_t> columns;
  };

  std::string server_start;
  std::int64_t time_us = 0;
  Lsn flushed = 0;  // What was durably committed by `time_us` lies before this.
  PgSnapshot snapshot;
  std::uint32_t table = 0;  // Zero if it has been dropped, or another table has taken its name.
  std::string name;         // With its schema, and quoted for SQL.
  bool is_partitioned = false;
  std::string publication;  // The ids and versions of the rows by which that has the table.
  // A transaction that it does not see has changed a label or the publication. Neither locks writers out, and the log
  // has a commit before sessions see it: under a synchronous standby, for any length of time.
  bool is_being_altered = false;
  std::vector<Column> columns;
  std::vector<Part> parts;
  std::vector<Key> keys;  // The oldest first.
};

}  // namespace th::follow
