#pragma once

#include <map>

#include <set>

#include "cli/follow/feed_options.h"
#include "cli/follow/pg_encoding.h"
#include "cli/follow/pg_key_spellings.h"
#include "cli/follow/pg_messages.h"
#include "cli/follow/pg_types.h"
#include "ingest/formats/column_names.h"

namespace th::follow {

inline constexpr const char* kUnfitSource = "unfit_source";
inline constexpr const char* kSourceGap = "source_gap";

// A *break*: only a new copy can make the table equal to its source again.
template <class... Arguments>
std::unexpected<Error> broken_off(fmt::format_string<Arguments...> why, Arguments&&... arguments) {
  return fail(Code::conflict, kSourceGap,
              "{}, so changes may be missing. To delete the table's rows and copy them anew, give --copy-again once",
              fmt::format(why, std::forward<Arguments>(arguments)...));
}

// For each column of the schema, the place of its name. An exact name goes before a loose one.
template <class Named, class NameOf>
std::vector<std::optional<std::size_t>> match_columns(const Schema& schema, const Named& named, NameOf name_of) {
  const ColumnNames names(schema);
  std::vector<std::optional<std::size_t>> places(schema.columns.size());
  for (std::size_t at = 0; at < named.size(); ++at) {
    const std::string& name = std::invoke(name_of, named[at]);
    const std::optional<std::size_t> column = names.find(name);
    if (column && (!places[*column] || schema.columns[*column].name == name)) places[*column] = at;
  }
  return places;
}

// A table of PostgreSQL.
struct PgTable {
  // Only a new source can have a misspelled column. While it is followed, PgWatch and PgStream judge its keys.
  enum class Stage : std::uint8_t { new_source, resuming, following };
  // The ids of what keeps the primary key here unique there: constraints first, since those outlast any REINDEX.
  using Keys = std::vector<std::uint32_t>;

  // `name` is as in SQL, and may have a schema.
  static Result<PgTable> find(PgConnection& connection, const std::string& name);

  // Refuses a table whose log could not keep one of this schema equal to it, and names the fix. It changes nothing:
  // to publish a table without an identity would stop its updates.
  Result<Keys> check(PgConnection& connection, const Schema& schema, const ReadOptions& options, Stage stage) const;
  // Refuses a table whose updates any publication would stop.
  Result<> check_publishable(PgConnection& connection) const;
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
    pg::Tuple fields;                                             // By column here.
    std::map<std::size_t, std::optional<std::string>> converted;  // The fields that were not UTF-8.
    std::vector<Value> values;                                    // Its strings point into the tuples.
    std::vector<std::uint32_t> kept;                              // The columns that an update has left out.
    bool has_odd_key = false;                                     // It was only tolerated.
  };
  // What becomes of a key that is not spelled like the known ones.
  enum class OddKeys : std::uint8_t { refuse, learn, tolerate };

  // The arguments outlive it. At first it expects the columns of the schema.
  PgRows(const Schema& schema, const ReadOptions& options, PgEncoding& encoding, const PgTypes& types,
         PgKeySpellings& keys);

  const Schema& schema() const { return schema_; }
  // For the tuples from now on.
  void describe(std::span<const pg::Relation::Column> columns);
  void take_types_of(const PgRows& other) { spellings_ = other.spellings_; }
  void treat_odd_keys(OddKeys how) { odd_keys_ = how; }
  // Sets the row's fields. `before` may have what an update has left out.
  Result<> arrange(const pg::Tuple& tuple, const std::optional<pg::Tuple>& before, Row& row) const;
  // These give its fields their values: all, or only those of the primary key.
  Result<> read(Row& row);
  Result<> read_key(Row& row);
  // Whether the fields at these positions have good values.
  bool can_read(Row& row, const std::set<std::uint32_t>& positions);
  // Fails if the rows so far show that an option is missing, which makes none of them a bad record.
  Result<> check_options() const;

 private:
  Result<> read_cell(std::uint32_t position, const pg::Field& field, Row& row);
  Result<> admit_key(const Column& column, std::string_view text, std::int64_t value, Row& row);

  const Schema& schema_;
  PgEncoding& encoding_;
  const ReadOptions& options_;
  const PgTypes& types_;
  PgKeySpellings& keys_;
  OddKeys odd_keys_ = OddKeys::refuse;
  std::vector<PgSpelling> spellings_;  // By column.
  CellReader cells_;
  CellReader old_cells_{options_};  // For how an old release reads a key. Its marks do not count.
  const ZoneDoubt zone_doubt_{options_};
  Result<> keys_readable_;                          // Or why the options do not allow one that was met.
  std::vector<std::optional<std::size_t>> fields_;  // By column.
  std::size_t width_ = 0;
};

}  // namespace th::follow
