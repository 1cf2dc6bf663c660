#include "cli/follow/pg_table.h"

#include "base/contains.h"
#include "ingest/write/partition_key.h"

namespace th::follow {
namespace {

// PostgreSQL keeps no more bytes of values within a row, unless it is told to.
constexpr int kLongestInlineBytes = 2000;

template <class... Arguments>
std::unexpected<Error> unfit(fmt::format_string<Arguments...> why, Arguments&&... arguments) {
  return fail(Code::conflict, kUnfitSource, why, std::forward<Arguments>(arguments)...);
}

// The table and all below it. Unlike pg_partition_tree, it takes no locks.
std::string with_tree_of(const PgTable& table) {
  return fmt::format(
      "WITH RECURSIVE tree(id) AS (SELECT {0}::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id)",
      table.id);
}

// The names for SQL of the followed columns that are in the primary key here, or of the others.
std::vector<std::string> quote_columns(const Schema& schema, const PgColumns& columns, bool in_key) {
  std::vector<std::string> names;
  for (std::size_t position = 0; const std::optional<PgLook::Column>& theirs : columns.theirs) {
    const bool is_key = contains(schema.primary_key, schema.columns[position++].id);
    if (theirs && is_key == in_key) names.push_back(theirs->quoted);
  }
  return names;
}

std::string list_key(const Schema& schema, const PgColumns& columns) {
  return fmt::to_string(fmt::join(quote_columns(schema, columns, /*in_key=*/true), ", "));
}

std::string give_full_identity(const PgConnection::Rows& tables) {
  std::string statements;
  for (const auto& row : tables) statements += fmt::format(" ALTER TABLE {} REPLICA IDENTITY FULL;", row.at(0));
  return statements;
}

Result<> check_log_has_values(const PgLook& look, const Schema& schema, const PgColumns& columns,
                              const ReadOptions& options) {
  if (look.table == 0) return fail(Code::unavailable, "postgres", "the table there has just been dropped or replaced");
  for (const PgLook::Part& part : look.parts) {
    if (part.unlogged.empty()) continue;
    return unfit(
        "the log of {} lacks the rows of {}, which {}. Only a logged table or logged partitions can be followed",
        look.name, part.name, part.unlogged);
  }
  for (std::size_t position = 0; const Column& column : schema.columns) {
    const std::optional<PgLook::Column>& theirs = columns.theirs[position++];
    if (!theirs && !column.nullable)
      return unfit("{} has no column {}, which needs a value here", look.name, column.name);
    if (theirs && theirs->is_generated)
      return unfit("the column {} of {} is generated, so its log lacks it", column.name, look.name);
    if (theirs && theirs->lacks_zone && column.type == ColumnType::timestamp && !options.timezone)
      return unfit("the column {} of {} has no time zone; give one, as in --timezone=UTC", column.name, look.name);
  }
  return {};
}

Result<> check_misspellings(const PgLook& look, const Schema& schema, const PgColumns& columns) {
  const auto unfed = std::ranges::find_if(schema.columns, [&](const Column& column) {
    return !column.is_hole() && !columns.theirs[&column - schema.columns.data()];
  });
  const auto unread = std::ranges::find_if(look.columns, [&](const auto& one) { return !columns.follows(one.number); });
  if (unfed == schema.columns.end() || unread == look.columns.end()) return {};
  return unfit(
      "{} has the column {} and lacks {}, which may be a misspelling. If it is not, give --unknown-columns=ignore",
      look.name, unread->quoted, unfed->name);
}

// The log has the old values of each partition's own identity.
Result<> check_identity(PgConnection& connection, const PgTable& table, const std::vector<std::string>& key) {
  std::vector<std::string> literals;
  literals.reserve(key.size());
  for (const std::string& name : key) literals.push_back(TH_TRY(connection.literal(name)));
  const auto blind = TH_TRY(connection.run(
      "{} SELECT oid::regclass FROM tree JOIN pg_class c ON oid = id AND relreplident <> 'f' AND NOT EXISTS (SELECT "
      "FROM pg_index WHERE indrelid = c.oid AND indimmediate AND (relreplident = 'd' AND indisprimary OR relreplident "
      "= 'i' AND indisreplident) AND ARRAY(SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = indrelid AND "
      "attnum = ANY((indkey::int2[])[0:indnkeyatts - 1])) @> ARRAY[{}])",
      with_tree_of(table), fmt::join(literals, ", ")));
  if (blind.empty()) return {};
  return unfit(
      "the replica identity of {} does not include ({}), so its log cannot say where a changed row was. Run:{}",
      table.name, fmt::to_string(fmt::join(key, ", ")), give_full_identity(blind));
}

// PostgreSQL moves the longest values out of a row until the rest is short enough. This reads the rows only if it has
// ever done so.
Result<> check_long_values(PgConnection& connection, const PgTable& table, const PgLook& look,
                           const std::vector<std::string>& columns) {
  const std::string narrow =
      with_tree_of(table) + " SELECT oid::regclass FROM tree JOIN pg_class ON oid = id AND relreplident <> 'f'";
  if (columns.empty() || !TH_TRY(connection.has_row("({} AND pg_relation_size(reltoastrelid) > 0) toasted", narrow)))
    return {};
  std::vector<std::string> all(look.columns.size());
  std::ranges::transform(look.columns, all.begin(), &PgLook::Column::quoted);
  if (!TH_TRY(connection.has_row("{} WHERE (SELECT sum(\"tallyhost size\") FROM unnest(ARRAY[pg_column_size({})]) "
                                 "\"tallyhost size\" WHERE \"tallyhost size\" <= greatest(pg_column_size({}))) > {}",
                                 table.name, fmt::join(all, "), pg_column_size("),
                                 fmt::join(columns, "), pg_column_size("), kLongestInlineBytes)))
    return {};
  return unfit("{} has long values, which its log lacks when an update leaves them alone. Run:{}", table.name,
               give_full_identity(TH_TRY(connection.run("{}", narrow))));
}

}  // namespace

Result<PgTable> PgTable::find(PgConnection& connection, const std::string& name, std::uint32_t known) {
  const auto found = TH_TRY(connection.run(
      "SELECT c.oid, format('%I.%I', nspname, relname), current_database() FROM pg_class c JOIN pg_namespace n ON "
      "n.oid = relnamespace WHERE c.oid IN (coalesce(to_regclass(quote_ident({0})), to_regclass({0})), {1}) AND "
      "relkind IN ('r', 'p') ORDER BY c.oid = {1} LIMIT 1",
      TH_TRY(connection.literal(name)), known));
  if (found.empty()) return unfit("PostgreSQL has no table {}; name it with --from", name);
  const auto& row = found.front();
  return PgTable{parse_id(row.at(0)), row.at(1), row.at(2)};
}

Result<> check_fit(const PgLook& look, const Schema& schema, const PgColumns& columns, const ReadOptions& options) {
  TH_TRY(check_log_has_values(look, schema, columns, options));
  if (columns.key) return {};
  return unfit(
      "no unique index of {0} lies within the primary key here, so two of its rows could become one. Run: "
      "CREATE UNIQUE INDEX ON {0} ({1})",
      look.name, list_key(schema, columns));
}

Result<> PgTable::check_start(PgConnection& connection, const PgLook& look, const Schema& schema,
                              const ReadOptions& options, const PgNumbers& bound) const {
  if (TH_TRY(connection.run("SHOW wal_level")).at(0).at(0) != "logical")
    return unfit("PostgreSQL keeps no log of changes. Run ALTER SYSTEM SET wal_level = logical, and restart it");
  const auto columns = PgColumns::match(schema, look, bound);
  TH_TRY(check_log_has_values(look, schema, columns, options));
  if (!options.ignore_unknown_columns) TH_TRY(check_misspellings(look, schema, columns));
  TH_TRY(check_fit(look, schema, columns, options));
  if (look.is_partitioned &&
      !TH_TRY(connection.has_row("pg_index WHERE indrelid = {} AND indisprimary AND indimmediate", id))) {
    return unfit(
        "{0} has no primary key, so once it is published, PostgreSQL would refuse to update a new partition. Run: "
        "ALTER TABLE {0} ADD PRIMARY KEY ({1})",
        name, list_key(schema, columns));
  }
  TH_TRY(check_identity(connection, *this, quote_columns(schema, columns, /*in_key=*/true)));
  return check_long_values(connection, *this, look, quote_columns(schema, columns, /*in_key=*/false));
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

}  // namespace th::follow
