#pragma once

#include <functional>
#include <set>

#include "cli/follow/pg_labels.h"
#include "cli/follow/pg_table.h"

namespace th::follow {

// SQL for a place in the log that lies beyond every commit which the session sees. It leaves out the header of an empty
// page, which the stream of an idle server never passes.
inline constexpr std::string_view kWrittenLsn =
    "CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE (SELECT (to_hex(n >> 32) || '/' || to_hex(n & "
    "4294967295))::pg_lsn FROM (SELECT n - CASE WHEN n % "
    "pg_size_bytes(current_setting('wal_segment_size')) = 40 THEN 40 WHEN n % "
    "current_setting('wal_block_size')::int = 24 THEN 24 ELSE 0 END FROM int8(pg_current_wal_insert_lsn() - '0/0') n) "
    "ended(n)) END";

inline constexpr std::string_view kFlushedLsn =
    "CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END";

// To hold one lock and wait long for another could make a migration the victim of a deadlock.
inline constexpr std::string_view kYieldLocks = "SET LOCAL lock_timeout = '50ms'";

// For the ids of transactions, which wrap around.
inline bool precedes(std::uint32_t one, std::uint32_t other) { return static_cast<std::int32_t>(one - other) < 0; }

inline std::unexpected<Error> label_renamed(std::string_view column, const PgTable& table) {
  return broken_off("a label in the column {} of {} has been renamed", column, table.name);
}

inline std::unexpected<Error> truncated(const PgTable& table) {
  return broken_off("{} or its partitions have been truncated or written anew", table.name);
}

// Which transactions had ended at one moment.
struct PgSnapshot {
  static PgSnapshot parse(const std::string& text);
  bool sees(std::uint32_t transaction) const { return precedes(transaction, end) && !running.contains(transaction); }

  std::uint32_t horizon = 0;  // All before this,
  std::uint32_t end = 0;      // and none from this on.
  std::set<std::uint32_t> running;
};

// What PostgreSQL's catalog said of a table at one moment. DDL changes rows without a word in the log, and two
// fingerprints tell whether it may have. Its size does not depend on the number of partitions. See
// docs/formats/sources.md.
struct PgFingerprint {
  // Of a column's enum, the oldest first.
  struct Labels {
    std::uint32_t count = 0;
    std::uint32_t names_hash = 0;
    std::uint32_t versions_hash = 0;
    // Before this place in the log, all but the first `steady` may have had each other's names.
    Lsn doubted_to = 0;
    std::uint32_t steady = 0;
  };
  struct Column {
    std::uint32_t number = 0;   // Its attnum.
    std::uint32_t version = 0;  // The xmin of its row in pg_attribute.
    Labels labels;
    Lsn since = 0;  // Every change that is committed from here on has it.
    std::uint32_t spelling_hash = 0;
    std::uint32_t place = 0;          // No more columns stand before it,
    Lsn placed = 0;                   // in the changes that are committed from here on,
    std::uint32_t earlier_place = 0;  // and no more than this in those from `since` on.
    Lsn named = 0;                    // It has its name in the changes that are committed from here on.
  };
  // A column that had no values when it was added or the table was copied, and is not followed so far.
  struct Blank {
    std::uint32_t version = 0;
    Lsn filled = 0;  // The commit of its first value, once that has been read.
  };
  // The columns at a reading that the log has been read up to.
  struct Layout {
    Lsn since = 0;
    std::uint32_t last_column = 0;
    std::vector<std::uint32_t> last_names;  // Their hashes.

    bool has_name(std::string_view name) const;
  };
  // How many readings have seen DDL that may have removed or brought rows, since PgCensus last showed that none did.
  struct Doubts {
    std::uint32_t losses = 0;
    std::uint32_t gains = 0;

    bool any() const { return losses > 0 || gains > 0; }
    bool operator==(const Doubts&) const = default;
  };

  std::int64_t time_us = 0;
  std::uint32_t horizon = 0;  // Every earlier transaction had ended.
  std::uint64_t publication_hash = 0;
  std::uint32_t key = 0;                    // The first of PgTable::Keys.
  std::map<std::uint32_t, Column> columns;  // The followed ones, by their position here.
  std::map<std::uint32_t, Blank> blanks;    // By attnum.
  std::uint32_t last_column = 0;            // The greatest attnum.
  std::uint32_t last_leaf = 0;              // The greatest id of a partition that holds rows, or the table's own.
  std::uint64_t leaves_hash = 0;
  std::uint64_t files_hash = 0;
  std::uint64_t toasts_hash = 0;
  Layout layout;
  Doubts doubts;
  // Unless it is zero, one transaction before here gave all partitions new files. Its log must have a TRUNCATE.
  Lsn truncated_by = 0;
  std::uint32_t truncated_in = 0;
  bool trusts_labels = false;  // Rows have been stored with the names that labels had after this reading.
};

// One reading of the catalog. The connection stays in one REPEATABLE READ transaction for as long as it is used.
class PgCatalog {
 public:
  struct Attribute {
    std::string name;
    std::string spelled;  // For SQL.
    std::uint32_t number = 0;
    std::uint32_t version = 0;
    bool fills_old_rows = false;  // It was added with a default.
    std::string spelling;         // The function that turns its values into text.
    std::uint32_t place = 0;      // Among all columns but the dropped ones.
    bool is_readable = false;
    std::uint32_t type = 0;
    PgLabels values;
    bool is_key = false;  // Here.

    Result<bool> is_spelled_otherwise(PgConnection& connection, const pg::Type& logged) const;
  };
  struct Leaf {
    std::uint32_t id = 0;
    std::string name;
    std::string rows;   // What to select them from.
    std::string links;  // The versions of the rows of pg_inherits between it and the table.
    std::uint32_t file = 0;
    // The oldest xmin in pg_class of it and its indexes. What gives it a new file updates them all.
    std::uint32_t version = 0;
    bool was_attached = false;    // It had been a table of its own.
    std::uint32_t toast = 0;      // The id of the table of its long values, if it has one.
    bool shows_versions = false;  // The role may read the xmin of its rows.
  };

  // It fails if the table is unfit.
  static Result<PgCatalog> read(PgConnection& connection, const PgTable& table, const Schema& schema,
                                const ReadOptions& options, const std::string& publication);

  // Keeps DDL from the rows until the transaction ends. It fails for now if any has come since the snapshot: to that, a
  // table that has been written anew looks empty.
  Result<> lock_rows(PgConnection& connection) const;
  Result<std::int64_t> count_rows(PgConnection& connection) const;
  // Gives each row as a line of COPY, with the columns of the table here.
  Result<> scan(PgConnection& connection, const std::function<Result<>(std::string_view line)>& take,
                std::string_view condition = "true") const;
  // SQL for what fills this column here, and for all rows with all such columns.
  std::string spell_column(std::size_t position) const;
  std::string select() const;

  PgFingerprint::Layout layout() const;
  PgFingerprint fingerprint() const;
  // The same, if the log has all that happened to the followed values since `before`. Otherwise it fails with
  // kSourceGap. A column that was dropped stays in the fingerprint, for the caller to judge.
  Result<PgFingerprint> fingerprint_after(const PgFingerprint& before, PgConnection& connection) const;
  // It reads the whole table, if the role may read any column that is not followed. Call lock_rows() first.
  Result<std::map<std::uint32_t, PgFingerprint::Blank>> find_blanks(PgConnection& connection) const;

  PgTable table;
  Lsn flushed = 0;  // What was durably committed by `time_us` lies before this,
  Lsn written = 0;  // and all that this reading sees before this.
  std::int64_t time_us = 0;
  PgSnapshot snapshot;
  std::uint32_t last_column = 0;
  bool stays_logged = false;  // A publication that names a table keeps SET UNLOGGED from it.
  std::string publication_versions;
  PgTable::Keys keys;
  std::vector<std::string> names;                  // Of all columns but the dropped ones.
  std::vector<Attribute> attributes;               // By number, without the dropped and the generated ones.
  std::vector<std::optional<std::size_t>> places;  // In `attributes`, of each column here.
  std::vector<Leaf> leaves;                        // By id.

 private:
  std::vector<Leaf> leaves_known_to(const PgFingerprint& before) const;
  Result<> compare_columns(const PgFingerprint& before, PgFingerprint& after, PgConnection& connection) const;
  Result<> compare_partitions(const PgFingerprint& before, PgFingerprint& after, PgConnection& connection) const;
};

}  // namespace th::follow
