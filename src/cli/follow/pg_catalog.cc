#include "cli/follow/pg_catalog.h"

#include <absl/strings/str_split.h>

#include "base/contains.h"
#include "ingest/write/partition_key.h"

namespace th::follow {
namespace {

// SQL for the function that turns the values of a type into text.
std::string spelling_of(std::string_view type) {
  return fmt::format(
      "(SELECT replace(prosrc, 'varcharout', 'textout') FROM pg_type t JOIN pg_proc p ON p.oid = typoutput WHERE t.oid "
      "= {})",
      type);
}

// An enum may lie within domains, arrays and ranges.
Result<> read_attributes(PgConnection& connection, PgCatalog& catalog) {
  const auto rows = TH_TRY(connection.run(
      "SELECT attname, quote_ident(attname), attnum, a.xmin, atthasmissing, (WITH RECURSIVE within(id) AS (SELECT "
      "atttypid UNION SELECT unnest(ARRAY[typbasetype, typelem, (SELECT rngsubtype FROM pg_range r WHERE typtype IN "
      "('r', 'm') AND id IN (rngtypid, (to_jsonb(r)->>'rngmultitypid')::oid))])"
      " FROM within JOIN pg_type ON oid = id) SELECT count(*) FROM within JOIN "
      "pg_enum e ON enumtypid = id), {}, row_number() OVER (ORDER BY attnum) - 1, attgenerated <> '', "
      "has_column_privilege(attrelid, attnum, 'SELECT'), atttypid FROM pg_attribute a WHERE attrelid = {} AND attnum > "
      "0 AND NOT "
      "attisdropped ORDER BY attnum",
      spelling_of("atttypid"), catalog.table.id));
  std::vector<PgCatalog::Attribute>& attributes = catalog.attributes;
  for (const auto& row : rows) {
    catalog.names.push_back(row.at(0));
    if (row.at(8) == "t") continue;
    attributes.push_back({row.at(0), row.at(1), parse_id(row.at(2)), parse_id(row.at(3)), row.at(4) == "t", row.at(6),
                          parse_id(row.at(7)), row.at(9) == "t", parse_id(row.at(10))});
    if (row.at(5) != "0") attributes.back().values = TH_TRY(PgLabels::read(connection, attributes.back().type));
  }
  return {};
}

// ATTACH PARTITION updates the rows of all columns but those of the system, with which CREATE TABLE has written them.
// A role that may read only the whole table reads a partition through that.
Result<> read_leaves(PgConnection& connection, PgCatalog& catalog) {
  const auto rows = TH_TRY(connection.run(
      "WITH RECURSIVE tree(id, links, attached) AS (SELECT {0}::oid, '', false UNION ALL SELECT inhrelid, links || ' ' "
      "|| i.xmin, attached OR NOT EXISTS (SELECT FROM pg_attribute a JOIN pg_attribute s USING (attrelid) WHERE "
      "attrelid = inhrelid AND a.attnum > 0 AND NOT a.attisdropped AND s.attnum = -1 AND a.xmin = s.xmin AND a.cmin = "
      "s.cmin) FROM tree JOIN pg_inherits i ON inhparent = id WHERE to_jsonb(i)->>'inhdetachpending' IS DISTINCT FROM "
      "'true') SELECT id, id::regclass, links, relfilenode, (SELECT xmin FROM pg_class WHERE oid = ANY(ARRAY[id, "
      "c.reltoastrelid] || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = id)) ORDER BY age(xmin) DESC LIMIT "
      "1), attached, has_table_privilege(id, 'SELECT') AND "
      "has_schema_privilege(relnamespace, 'USAGE'), reltoastrelid, has_table_privilege({0}, 'SELECT') FROM tree JOIN "
      "pg_class c ON oid = id WHERE relkind <> 'p' "
      "ORDER BY 1",
      catalog.table.id));
  for (const auto& row : rows) {
    const std::string from = row.at(6) == "t" ? row.at(1) : catalog.table.name;
    catalog.leaves.push_back({parse_id(row.at(0)), row.at(1), fmt::format("{} WHERE tableoid = {}", from, row.at(0)),
                              row.at(2), parse_id(row.at(3)), parse_id(row.at(4)), row.at(5) == "t",
                              parse_id(row.at(7)), row.at(6) == "t" || row.at(8) == "t"});
  }
  // Only the partitions that hold rows know of such a default.
  const auto filled = TH_TRY(connection.run(
      "SELECT DISTINCT attname FROM pg_attribute JOIN pg_partition_tree({}) ON attrelid = relid WHERE atthasmissing",
      catalog.table.id));
  for (PgCatalog::Attribute& attribute : catalog.attributes)
    attribute.fills_old_rows |= contains(filled, std::vector{attribute.name});
  return {};
}

// The rows of the catalog by which the publication has the table. One that is removed and made again has another id.
Result<std::string> read_publication(PgConnection& connection, const PgTable& table, const std::string& name,
                                     bool may_have_schemas) {
  const std::string by_schema =
      !may_have_schemas
          ? "NULL"
          : fmt::format(
                "(SELECT n.oid || ' ' || d.xmin FROM pg_publication_namespace n JOIN pg_depend d ON refobjid = pnnspid "
                "AND refclassid = 'pg_namespace'::regclass WHERE pnpubid = p.oid AND classid = 'pg_class'::regclass "
                "AND objid = {})",
                table.id);
  const auto rows = TH_TRY(connection.run(
      "SELECT concat_ws(' ', oid, xmin, coalesce((SELECT oid::text FROM pg_publication_rel WHERE prpubid = p.oid AND "
      "prrelid = {}), {})) FROM pg_publication p WHERE pubname = {}",
      table.id, by_schema, TH_TRY(connection.literal(name))));
  return rows.empty() ? "" : rows[0].at(0);
}

}  // namespace

// A domain that has been dropped is known by the name of its base. Nothing is known of any other dropped type.
Result<bool> PgCatalog::Attribute::is_spelled_otherwise(PgConnection& connection, const pg::Type& logged) const {
  if (logged.id == type) return false;
  const std::string base = fmt::format(
      "(SELECT b.oid FROM pg_type b JOIN pg_namespace n ON n.oid = b.typnamespace WHERE nspname = {} AND b.typname = "
      "{})",
      TH_TRY(connection.literal(logged.schema.empty() ? "pg_catalog" : logged.schema)),
      TH_TRY(connection.literal(logged.name)));
  const auto found =
      TH_TRY(connection.run("SELECT coalesce({}, {})", spelling_of(std::to_string(logged.id)), spelling_of(base)));
  return found.at(0).at(0) != spelling;
}

// The text has ids of 64 bits, and the log their lower halves.
PgSnapshot PgSnapshot::parse(const std::string& text) {
  std::vector<std::uint32_t> ids;
  for (const auto id : absl::StrSplit(text, absl::ByAnyChar(":,"), absl::SkipEmpty()))
    ids.push_back(static_cast<std::uint32_t>(std::stoull(std::string(id))));
  return {ids.at(0), ids.at(1), {ids.begin() + 2, ids.end()}};
}

Result<PgCatalog> PgCatalog::read(PgConnection& connection, const PgTable& table, const Schema& schema,
                                  const ReadOptions& options, const std::string& publication) {
  const auto rows = TH_TRY(connection.run(
      "{}; SELECT FROM ONLY {} LIMIT 0; "
      "SELECT {}, {}, "
      "(extract(epoch FROM now()) * 1e6)::int8, pg_current_snapshot(), relnatts, "
      "to_regclass('pg_catalog.pg_publication_namespace'), EXISTS (SELECT FROM "
      "pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE prrelid = c.oid AND pubname = {}) FROM "
      "pg_class c WHERE oid = {}",
      kYieldLocks, table.name, kFlushedLsn, kWrittenLsn, TH_TRY(connection.literal(publication)), table.id));
  if (rows.empty()) return fail(Code::unavailable, "postgres", "{} is another table now", table.name);
  const auto& row = rows.at(0);
  PgCatalog catalog{table,
                    parse_lsn(row.at(0)),
                    parse_lsn(row.at(1)),
                    std::stoll(row.at(2)),
                    PgSnapshot::parse(row.at(3)),
                    parse_id(row.at(4)),
                    row.at(6) == "t"};
  catalog.publication_versions = TH_TRY(read_publication(connection, table, publication, !row.at(5).empty()));
  catalog.keys = TH_TRY(table.check(connection, schema, options, PgTable::Stage::following));
  TH_TRY(read_attributes(connection, catalog));
  catalog.places = match_columns(schema, catalog.attributes, &Attribute::name);
  for (const ColumnId id : schema.primary_key)
    if (const auto place = catalog.places[position_of(schema, id)]) catalog.attributes[*place].is_key = true;
  TH_TRY(read_leaves(connection, catalog));
  return catalog;
}

// These functions see the present catalog, whatever the snapshot.
Result<> PgCatalog::lock_rows(PgConnection& connection) const {
  const auto now = TH_TRY(connection.run(
      "{1} LIMIT 0; SELECT id, pg_relation_filenode(id) FROM (SELECT relid::oid FROM pg_partition_tree({0}) UNION "
      "SELECT {0}::regclass::oid) tree(id) WHERE pg_relation_filenode(id) IS NOT NULL ORDER BY id",
      TH_TRY(connection.literal(table.name)), select()));
  const auto is_same = [](const auto& row, const Leaf& leaf) {
    return parse_id(row.at(0)) == leaf.id && parse_id(row.at(1)) == leaf.file;
  };
  if (std::ranges::equal(now, leaves, is_same)) return {};
  return fail(Code::unavailable, "postgres", "{} was altered just as it was to be read", table.name);
}

Result<std::int64_t> PgCatalog::count_rows(PgConnection& connection) const {
  TH_TRY(lock_rows(connection));
  return std::stoll(TH_TRY(connection.run("SELECT count(*) FROM ({}) followed", select())).at(0).at(0));
}

Result<> PgCatalog::scan(PgConnection& connection, const std::function<Result<>(std::string_view line)>& take,
                         std::string_view condition) const {
  std::ignore = TH_TRY(connection.run("{}; COPY ({} WHERE {}) TO STDOUT", PgEncoding::kRaw, select(), condition));
  while (const std::optional<std::string_view> line = TH_TRY(connection.next_line())) TH_TRY(take(*line));
  std::ignore = TH_TRY(connection.run("{}", PgEncoding::kConverted));
  return {};
}

std::string PgCatalog::spell_column(std::size_t position) const {
  const std::optional<std::size_t> place = places.at(position);
  return place ? attributes[*place].spelled : "NULL";
}

std::string PgCatalog::select() const {
  std::vector<std::string> columns(places.size());
  for (std::size_t position = 0; position < places.size(); ++position) columns[position] = spell_column(position);
  return fmt::format("SELECT {} FROM {}{}", fmt::join(columns, ", "), table.partitioned ? "" : "ONLY ", table.name);
}

}  // namespace th::follow
