#pragma once

#include "cli/follow/pg_columns.h"
#include "cli/follow/pg_encoding.h"
#include "cli/follow/pg_key_spellings.h"
#include "cli/follow/pg_messages.h"

namespace th::follow {

// Reads the tuples of a table of PostgreSQL as rows. One thread.
class PgRows {
 public:
  struct Row {
    pg::Tuple fields;                                             // By column here.
    std::map<std::size_t, std::optional<std::string>> converted;  // The fields that were not UTF-8.
    std::vector<Value> values;                                    // Its strings point into the tuples.
  };

  // The references outlive it. At first it expects the columns of the schema.
  PgRows(const Schema& schema, PgColumns columns, const ReadOptions& options, PgEncoding& encoding, PgKeyForms& keys);

  // For the tuples from now on. False if they lack a followed column.
  bool describe(std::span<const pg::Relation::Column> described);
  // The position of a column of the primary key whose old values the log of this table or partition lacks.
  std::optional<std::size_t> find_unidentified(std::span<const pg::Relation::Column> described) const;
  // Sets the row's fields. `before` may have what an update has left out. A null there says nothing: a partition with
  // a narrower identity than its table's sends nulls for what it has not logged.
  Result<> arrange(const pg::Tuple& tuple, const std::optional<pg::Tuple>& before, Row& row) const;
  // These give its fields their values: all, or only those of the primary key. None may have been left out.
  Result<> read(Row& row);
  Result<> read_key(Row& row);
  // Fails if the rows so far show that an option is missing, which makes none of them a bad record.
  Result<> check_options() const;

 private:
  std::optional<std::size_t> place_of(std::size_t position, std::span<const pg::Relation::Column> described) const;
  Result<> read_cell(std::size_t position, Row& row);
  Result<Value> read_text(std::size_t position, std::string_view text);

  const Schema& schema_;
  const PgColumns columns_;
  const ReadOptions& options_;
  PgEncoding& encoding_;
  PgKeyForms& keys_;
  CellReader cells_;
  std::vector<std::optional<std::size_t>> places_;  // In a tuple, by column here.
  std::size_t width_;
};

}  // namespace th::follow
