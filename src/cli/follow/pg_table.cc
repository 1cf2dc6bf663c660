#include "cli/follow/pg_table.h"

#include <set>

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "ingest/write/partition_key.h"

namespace th::follow {
namespace {

template <class... Arguments>
std::unexpected<Error> unfit(fmt::format_string<Arguments...> why, Arguments&&... arguments) {
  return fail(Code::conflict, kUnfitSource, why, std::forward<Arguments>(arguments)...);
}

// The names of the columns of a row of pg_index.
constexpr std::string_view kIndexed =
    "ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = indrelid "
    "AND attnum = ANY((indkey::int2[])[0:indnkeyatts - 1]))";

// The table and all below it. Unlike pg_partition_tree, it takes no locks.
std::string with_tree_of(const PgTable& table) {
  return fmt::format(
      "WITH RECURSIVE tree(id) AS (SELECT {0}::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id)",
      table.id);
}

// `key` is an array of names. The log has the old values of each partition's own identity.
Result<PgTable::Keys> check_key(PgConnection& connection, const PgTable& table, const std::string& key,
                                const std::string& listed, PgTable::Stage stage) {
  const auto unique =
      TH_TRY(connection.run("SELECT coalesce(c.oid, indexrelid), indexrelid FROM pg_index LEFT JOIN pg_constraint c ON "
                            "conrelid = indrelid AND "
                            "conindid = indexrelid AND contype IN ('p', 'u') "
                            "WHERE indrelid = {} AND indisunique AND indisvalid AND indimmediate AND indpred IS NULL "
                            "AND indexprs IS NULL AND {} <@ {} ORDER BY c.oid, indexrelid",
                            table.id, kIndexed, key));
  PgTable::Keys keys;
  for (const auto& row : unique) keys.insert(keys.end(), {parse_id(row.at(0)), parse_id(row.at(1))});
  if (stage == PgTable::Stage::following) return keys;
  if (unique.empty()) {
    return unfit(
        "no unique index of {0} lies within the primary key here, so two of its rows could become one. Run: "
        "CREATE UNIQUE INDEX ON {0} ({1})",
        table.name, listed);
  }
  const auto blind = TH_TRY(connection.run(
      "{0} SELECT oid::regclass FROM tree JOIN pg_class c ON oid = id "
      "AND relreplident <> 'f' AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indimmediate AND "
      "(relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident) AND {1} @> {2})",
      with_tree_of(table), kIndexed, key));
  if (blind.empty()) return keys;
  std::string fix;
  for (const auto& row : blind) fix += fmt::format(" ALTER TABLE {} REPLICA IDENTITY FULL;", row.at(0));
  return unfit(
      "the replica identity of {} does not include ({}), so its log cannot say where a changed row was. Run:{}",
      table.name, listed, fix);
}

// Refuses a table of which SELECT can show rows that its log lacks.
Result<> check_logged(PgConnection& connection, const PgTable& table) {
  const auto unlogged = TH_TRY(connection.run(
      "{1} "
      "SELECT id::regclass, CASE WHEN relkind = 'f' THEN 'is a foreign table' WHEN relpersistence <> 'p' THEN "
      "'is unlogged' ELSE 'inherits from it' END FROM tree JOIN pg_class ON oid = id WHERE relkind = 'f' OR "
      "relkind = 'r' AND relpersistence <> 'p' OR id <> {0} AND NOT relispartition LIMIT 1",
      table.id, with_tree_of(table)));
  if (unlogged.empty()) return {};
  return unfit("the log of {} lacks the rows of {}, which {}. Only a logged table or logged partitions can be followed",
               table.name, unlogged[0].at(0), unlogged[0].at(1));
}

}  // namespace

Result<PgTable> PgTable::find(PgConnection& connection, const std::string& name) {
  const auto found =
      TH_TRY(connection.run("SELECT c.oid, format('%I.%I', nspname, relname), current_database(), relkind FROM "
                            "pg_class c JOIN pg_namespace n "
                            "ON n.oid = relnamespace WHERE c.oid = coalesce(to_regclass(quote_ident({0})), "
                            "to_regclass({0})) AND relkind IN ('r', 'p')",
                            TH_TRY(connection.literal(name))));
  if (found.empty()) return unfit("PostgreSQL has no table {}; name it with --from", name);
  const auto& row = found.front();
  return PgTable{parse_id(row.at(0)), row.at(1), row.at(2), row.at(3) == "p"};
}

Result<PgTable::Keys> PgTable::check(PgConnection& connection, const Schema& schema, const ReadOptions& options,
                                     Stage stage) const {
  if (TH_TRY(connection.run("SHOW wal_level")).at(0).at(0) != "logical")
    return unfit("PostgreSQL keeps no log of changes. Run ALTER SYSTEM SET wal_level = logical, and restart it");
  TH_TRY(check_logged(connection, *this));
  enum Field : std::uint8_t { kName, kSpelled, kLiteral, kGenerated, kLacksZone };
  const auto theirs = TH_TRY(connection.run(
      "SELECT attname, quote_ident(attname), quote_literal(attname), attgenerated <> '', atttypid = "
      "'timestamp'::regtype FROM pg_attribute WHERE attrelid = {} AND attnum > 0 AND NOT attisdropped ORDER BY attnum",
      id));
  const auto places =
      match_columns(schema, theirs, [](const auto& row) -> const std::string& { return row.at(kName); });
  std::vector<std::string> key;
  std::vector<std::string> key_literals;
  std::string unfed;
  for (std::size_t position = 0; const Column& column : schema.columns) {
    const std::optional<std::size_t> place = places[position++];
    if (!place && !column.nullable) return unfit("{} has no column {}, which needs a value here", name, column.name);
    if (!place) {
      if (stage == Stage::new_source) unfed = column.name;
      continue;
    }
    const auto& their = theirs[*place];
    if (their.at(kGenerated) == "t")
      return unfit("the column {} of {} is generated, so its log lacks it", column.name, name);
    if (their.at(kLacksZone) == "t" && column.type == ColumnType::timestamp && !options.timezone)
      return unfit("the column {} of {} has no time zone; give one, as in --timezone=UTC", column.name, name);
    if (!contains(schema.primary_key, column.id)) continue;
    key.push_back(their.at(kSpelled));
    key_literals.push_back(their.at(kLiteral));
  }
  for (std::size_t at = 0; at < theirs.size() && !unfed.empty() && !options.ignore_unknown_columns; ++at) {
    if (contains(places, at)) continue;
    return unfit(
        "{} has the column {} and lacks {}, which may be a misspelling. If it is not, give --unknown-columns=ignore",
        name, theirs[at].at(kSpelled), unfed);
  }
  return check_key(connection, *this, fmt::format("ARRAY[{}]", fmt::join(key_literals, ", ")),
                   fmt::to_string(fmt::join(key, ", ")), stage);
}

Result<> PgTable::check_publishable(PgConnection& connection) const {
  const auto found = TH_TRY(connection.run(
      "{} SELECT id::regclass, quote_ident(attname) FROM tree JOIN pg_class ON oid = id JOIN pg_attribute ON attrelid "
      "= id WHERE relreplident = 'f' AND attgenerated = 'v' AND NOT attisdropped LIMIT 1",
      with_tree_of(*this)));
  if (found.empty()) return {};
  return unfit(
      "{} has REPLICA IDENTITY FULL and the virtual column {}, so a publication would stop its updates. Make that "
      "column STORED, or use REPLICA IDENTITY USING INDEX",
      found[0].at(0), found[0].at(1));
}

// Servers before 15 have no filters of rows or columns, nor those fields.
Result<> PgTable::check_publication(PgConnection& connection, const std::string& publication) const {
  const auto whole = TH_TRY(connection.run(
      "SELECT FROM pg_publication p JOIN pg_publication_tables t USING (pubname) WHERE pubname = {} AND "
      "format('%I.%I', schemaname, tablename) = {} AND pubinsert AND pubupdate AND pubdelete AND pubtruncate AND "
      "to_jsonb(t)->>'rowfilter' IS NULL AND NOT EXISTS (SELECT FROM pg_publication_rel r WHERE prpubid = p.oid AND "
      "prrelid = {} AND to_jsonb(r)->>'prattrs' IS NOT NULL)",
      TH_TRY(connection.literal(publication)), TH_TRY(connection.literal(name)), id));
  if (!whole.empty()) return {};
  return unfit(
      "no publication {0} has every change of {1}. Its owner can run: CREATE PUBLICATION {0} FOR TABLE ONLY {1} "
      "WITH (publish_via_partition_root)",
      publication, name);
}

PgRows::PgRows(const Schema& schema, const ReadOptions& options, PgEncoding& encoding, const PgTypes& types,
               PgKeySpellings& keys)
    : schema_(schema),
      encoding_(encoding),
      options_(options),
      types_(types),
      keys_(keys),
      spellings_(types.by_column),
      cells_(options),
      width_(schema.columns.size()) {
  for (std::size_t at = 0; at < width_; ++at) fields_.emplace_back(at);
}

void PgRows::describe(std::span<const pg::Relation::Column> columns) {
  fields_ = match_columns(schema_, columns, &pg::Relation::Column::name);
  width_ = columns.size();
  spellings_.clear();
  for (const std::optional<std::size_t> at : fields_)
    spellings_.push_back(types_.spelling_of(at ? columns[*at].type : 0));
}

Result<> PgRows::check_options() const {
  TH_TRY(keys_readable_);
  return check_marks(cells_.marks(), schema_, options_);
}

Result<> PgRows::arrange(const pg::Tuple& tuple, const std::optional<pg::Tuple>& before, Row& row) const {
  using enum pg::Field::Kind;
  if (tuple.size() != width_ || (before && before->size() != width_))
    return fail(Code::failed, "postgres", "PostgreSQL has sent a row of {} columns, not {}", tuple.size(), width_);
  row.fields.clear();
  row.converted.clear();
  row.has_odd_key = false;
  for (const std::optional<std::size_t> at : fields_) {
    pg::Field& field = row.fields.emplace_back(at ? tuple[*at] : pg::Field{null});
    if (at && field.kind == unchanged && before && (*before)[*at].kind == text) field = (*before)[*at];
    if (!encoding_.changes(field.text)) continue;
    const auto& converted = row.converted[row.fields.size() - 1] = TH_TRY(encoding_.to_utf8(field.text));
    if (converted) field.text = *converted;
  }
  return {};
}

Result<> PgRows::read(Row& row) {
  row.values.assign(fields_.size(), Value());
  row.kept.clear();
  for (std::uint32_t position = 0; const pg::Field& field : row.fields) TH_TRY(read_cell(position++, field, row));
  return {};
}

Result<> PgRows::read_key(Row& row) {
  row.values.assign(fields_.size(), Value());
  for (const ColumnId id : schema_.primary_key) {
    const auto position = static_cast<std::uint32_t>(position_of(schema_, id));
    TH_TRY(read_cell(position, row.fields.at(position), row));
  }
  return {};
}

bool PgRows::can_read(Row& row, const std::set<std::uint32_t>& positions) {
  row.values.assign(fields_.size(), Value());
  return std::ranges::all_of(positions,
                             [&](std::uint32_t at) { return read_cell(at, row.fields.at(at), row).has_value(); });
}

Result<> PgRows::admit_key(const Column& column, std::string_view text, std::int64_t value, Row& row) {
  if (odd_keys_ != OddKeys::tolerate) return keys_.admit(column, text, value, options_, odd_keys_ == OddKeys::learn);
  PgKeySpellings trial = keys_;  // A key that has gone settles no form.
  if (!trial.admit(column, text, value, options_, /*may_be_stored=*/false)) row.has_odd_key = true;
  return {};
}

Result<> PgRows::read_cell(std::uint32_t position, const pg::Field& field, Row& row) {
  const Column& column = schema_.columns[position];
  if (const auto converted = row.converted.find(position); converted != row.converted.end() && !converted->second)
    return bad_value("column {}: its text has no form in UTF-8", column.name);
  const bool is_key = contains(schema_.primary_key, column.id);
  const bool means_null =
      !is_key && field.text == options_.null_text && (column.type != ColumnType::string || !field.text.empty());
  if (field.kind == pg::Field::Kind::unchanged && !is_key) {
    row.kept.push_back(position);
  } else if (field.kind == pg::Field::Kind::text && !means_null) {
    if (keys_readable_) keys_readable_ = zone_doubt_.check(schema_, column, field.text);
    // Old releases read every type alike, and the stored keys must still be found.
    const PgSpelling spelling = options_.old_feed && is_key ? PgSpelling::literal : spellings_.at(position);
    const Result<Value> value = read_value(cells_, column, field.text, spelling);
    if (!value) return bad_value("column {}: {}", column.name, value.error().detail);
    if (is_key && spelling == PgSpelling::text && types_.tells_rows_apart.at(position))
      TH_TRY(check_sole_spelling(column, field.text));
    if (types_.converts_key(schema_, position))
      TH_TRY(admit_key(column, field.text, std::get<std::int64_t>(*value), row));
    if (options_.may_go_back && is_key && spelling != PgSpelling::literal && column.type != ColumnType::string &&
        read_value(old_cells_, column, field.text, PgSpelling::literal).value_or(Value()) != *value)
      keys_readable_ = needs_finish(column);
    row.values[position] = *value;
  } else if (!column.nullable) {
    return bad_value("column {}: there is no value, and the column is not nullable", column.name);
  }
  return {};
}

}  // namespace th::follow
