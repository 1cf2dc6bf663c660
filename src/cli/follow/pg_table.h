#pragma once

#include "cli/follow/pg_connection.h"
#include "cli/follow/pg_messages.h"
#include "ingest/formats/cells.h"

namespace th::follow {

// A table of PostgreSQL.
struct PgTable {
  // `name` is as in SQL, and may have a schema.
  static Result<PgTable> find(PgConnection& connection, const std::string& name);

  // Refuses a table whose log could not keep one of this schema equal to it, and names the fix. It gives the columns
  // to copy, as SQL spells them. It changes nothing: to publish a table without an identity would stop its updates.
  Result<std::vector<std::string>> check(PgConnection& connection, const Schema& schema,
                                         const ReadOptions& options) const;
  // Refuses one that leaves out any change of the table.
  Result<> check_publication(PgConnection& connection, const std::string& publication) const;

  std::uint32_t id = 0;
  std::string name;  // With its schema, and quoted for SQL.
  std::string database;
  bool partitioned = false;
};

// Reads the tuples of a table of PostgreSQL as rows. Columns are matched by their names. One thread.
class PgRows {
 public:
  struct Row {
    std::vector<Value> values;        // Its strings point into the tuples.
    std::vector<std::uint32_t> kept;  // The columns that an update has left out.
  };

  // The arguments outlive it.
  PgRows(const Schema& schema, const ReadOptions& options) : schema_(schema), cells_(options) {}

  // For the tuples from now on.
  void describe(std::span<const pg::Relation::Column> columns);
  // `before` may have what an update has left out.
  Result<> read(const pg::Tuple& tuple, const std::optional<pg::Tuple>& before, Row& row);
  // Only the primary key. It fails if the table's identity does not include that.
  Result<> read_key(const pg::Tuple& tuple, Row& row);
  Result<> check_identity() const;

 private:
  Result<> read_cell(std::uint32_t position, const pg::Field& field, Row& row);

  const Schema& schema_;
  CellReader cells_;
  std::vector<std::optional<std::size_t>> fields_;  // By column.
  std::size_t width_ = 0;
  std::string unidentified_;  // A column of the primary key, or empty.
};

}  // namespace th::follow
