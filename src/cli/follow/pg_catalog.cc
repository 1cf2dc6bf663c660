#include "cli/follow/pg_catalog.h"

#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

namespace th::follow {

NLOHMANN_JSON_SERIALIZE_ENUM(PgSpelling, {{PgSpelling::literal, "literal"},
                                          {PgSpelling::text, "text"},
                                          {PgSpelling::bits, "bits"},
                                          {PgSpelling::float4, "float4"},
                                          {PgSpelling::float8, "float8"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PgLook::Column, name, quoted, number, versions, spelling, is_generated, lacks_zone)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PgLook::Part, id, name, link, file, was_attached, unlogged, has_full_identity)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PgLook::Key, id, columns)

namespace {

// In these queries, `t` is the table's row of pg_class. Fields that some servers lack are read through to_jsonb.

// The types just within those of `within`. Labels and fields may lie in domains, arrays, ranges and composites.
constexpr std::string_view kInnerTypes = R"(
  SELECT unnest((
    SELECT ARRAY[typbasetype, typelem] ||
      ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid) ||
      ARRAY(SELECT rngsubtype FROM pg_range r WHERE typtype IN ('r', 'm')
            AND id IN (rngtypid, (to_jsonb(r)->>'rngmultitypid')::oid))
    FROM pg_type WHERE oid = id)) FROM within)";

// No built-in type changes. A domain has the category and the output function of its base.
constexpr std::string_view kColumns = R"(
  SELECT attname AS name, quote_ident(attname) AS quoted, attnum AS number, attgenerated <> '' AS is_generated,
    atttypid = 'timestamp'::regtype AS lacks_zone,
    (SELECT CASE WHEN typcategory IN ('S', 'E') THEN 'text' WHEN typcategory = 'V' THEN 'bits'
       WHEN typoutput = 'float4out'::regproc THEN 'float4' WHEN typoutput = 'float8out'::regproc THEN 'float8'
       ELSE 'literal' END FROM pg_type WHERE oid = atttypid) AS spelling,
    concat_ws(' ', a.xmin, CASE WHEN atttypid >= 16384 THEN (
      WITH RECURSIVE within(id) AS (SELECT a.atttypid UNION {inner_types})
      SELECT string_agg(concat(
        ARRAY(SELECT e.oid || ':' || e.xmin FROM pg_enum e WHERE enumtypid = id ORDER BY e.oid),
        ARRAY(SELECT f.xmin FROM pg_attribute f WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = id)
              ORDER BY attnum)), ' ' ORDER BY id) FROM within) END) AS versions
  FROM pg_attribute a WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)";

// ATTACH PARTITION updates the rows of all columns but those of the system, with which CREATE TABLE has written them.
constexpr std::string_view kParts = R"(
  WITH RECURSIVE tree(id, link) AS (
    SELECT t.oid, '0'::xid UNION ALL SELECT child.* FROM tree, LATERAL (
      SELECT inhrelid, i.xmin FROM pg_inherits i WHERE inhparent = id
      AND to_jsonb(i)->>'inhdetachpending' IS DISTINCT FROM 'true' OFFSET 0) child)
  SELECT id::int8, id::regclass AS name, link::text::int8, part.* FROM tree, LATERAL (
    SELECT relfilenode::int8 AS file, relreplident = 'f' AS has_full_identity,
      CASE WHEN relkind = 'f' THEN 'is a foreign table' WHEN relkind = 'r' AND relpersistence <> 'p' THEN 'is unlogged'
        WHEN id <> t.oid AND NOT relispartition THEN 'inherits from it' ELSE '' END AS unlogged,
      (SELECT (xmin, cmin)::text FROM pg_attribute WHERE attrelid = id AND attnum = -1) IS DISTINCT FROM
        (SELECT (xmin, cmin)::text FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND NOT attisdropped
         ORDER BY attnum LIMIT 1) AS was_attached
    FROM pg_class WHERE oid = id OFFSET 0) part)";

constexpr std::string_view kKeys = R"(
  SELECT coalesce((SELECT oid FROM pg_constraint WHERE conrelid = indrelid AND conindid = indexrelid
                   AND contype IN ('p', 'u')), indexrelid)::int8 AS id,
    (indkey::int2[])[0:indnkeyatts - 1] AS columns
  FROM pg_index WHERE indrelid = t.oid AND indisunique AND indisvalid AND indimmediate AND indpred IS NULL
  AND indexprs IS NULL ORDER BY id)";

// A table that leaves its schema and comes back has a new version of this dependency.
constexpr std::string_view kPublishedBySchema = R"(
  (SELECT n.oid || ' ' || d.xmin FROM pg_publication_namespace n JOIN pg_depend d ON refobjid = pnnspid
   AND refclassid = 'pg_namespace'::regclass WHERE pnpubid = p.oid AND classid = 'pg_class'::regclass
   AND objid = t.oid))";

// A visible row's xmax is the transaction or savepoint that replaces it. It stays there after a rollback.
constexpr std::string_view kBeingAltered = R"(
  WITH RECURSIVE within(id) AS (
    SELECT atttypid FROM pg_attribute WHERE attrelid = t.oid AND atttypid >= 16384 UNION {inner_types})
  SELECT FROM (
    SELECT e.xmax FROM within, LATERAL (SELECT xmax FROM pg_enum WHERE enumtypid = id OFFSET 0) e
    UNION ALL SELECT xmax FROM pg_publication WHERE pubname = {publication}
    UNION ALL SELECT r.xmax FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
      WHERE pubname = {publication} AND prrelid = t.oid) replaced(by),
    (SELECT pg_snapshot_xmin(pg_current_snapshot())::text::int8) oldest(running),
    LATERAL (SELECT (replaced.by::text::int8 - running) & 4294967295) since(ids)
  WHERE CASE WHEN replaced.by <> '0' AND ids < 2147483648
    THEN pg_xact_status((running + ids)::text::xid8) <> 'aborted' END)";

constexpr std::string_view kLook = R"(
  DEALLOCATE ALL; PREPARE look AS SELECT pg_postmaster_start_time(), (extract(epoch FROM now()) * 1e6)::int8,
    CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END,
    pg_current_snapshot(), t.oid,
    (SELECT format('%I.%I', nspname, relname) FROM pg_namespace WHERE oid = relnamespace), relkind,
    (SELECT concat_ws(' ', oid, xmin, coalesce(
       (SELECT oid::text FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = t.oid), {by_schema}))
     FROM pg_publication p WHERE pubname = {publication}),
    array_to_json(ARRAY(SELECT to_json(one) FROM ({columns}) one)),
    array_to_json(ARRAY(SELECT to_json(one) FROM ({parts}) one)),
    array_to_json(ARRAY(SELECT to_json(one) FROM ({keys}) one)),
    EXISTS ({being_altered})
  FROM (SELECT) always LEFT JOIN pg_class t ON oid = {id}
    AND NOT EXISTS (SELECT FROM pg_class WHERE oid = to_regclass({name}) AND oid <> {id} AND relkind IN ('r', 'p')))";

// The text has ids of 64 bits, and the log their lower halves.
PgSnapshot parse_snapshot(const std::string& text) {
  std::vector<std::uint32_t> ids;
  for (const auto id : absl::StrSplit(text, absl::ByAnyChar(":,"), absl::SkipEmpty()))
    ids.push_back(static_cast<std::uint32_t>(std::stoull(std::string(id))));
  return {ids.at(1), {ids.begin() + 2, ids.end()}};
}

}  // namespace

Result<PgCatalog> PgCatalog::open(PgConnection& connection, const PgTable& table, const std::string& publication) {
  const std::string_view by_schema = connection.server_version() >= 150'000 ? kPublishedBySchema : "NULL";
  const std::string published = TH_TRY(connection.literal(publication));
  const auto fill = [&](std::string_view query) {
    return fmt::format(fmt::runtime(query), fmt::arg("inner_types", kInnerTypes), fmt::arg("publication", published));
  };
  std::ignore = TH_TRY(connection.run(
      "{}", fmt::format(kLook, fmt::arg("id", table.id), fmt::arg("name", TH_TRY(connection.literal(table.name))),
                        fmt::arg("publication", published), fmt::arg("by_schema", by_schema),
                        fmt::arg("columns", fill(kColumns)), fmt::arg("parts", kParts), fmt::arg("keys", kKeys),
                        fmt::arg("being_altered", fill(kBeingAltered)))));
  return PgCatalog(connection);
}

Result<PgLook> PgCatalog::look() const {
  using Json = nlohmann::json;
  const auto row = TH_TRY(connection_->run("EXECUTE look")).at(0);
  return PgLook{.server_start = row.at(0),
                .time_us = std::stoll(row.at(1)),
                .flushed = parse_lsn(row.at(2)),
                .snapshot = parse_snapshot(row.at(3)),
                .table = parse_id(row.at(4)),
                .name = row.at(5),
                .is_partitioned = row.at(6) == "p",
                .publication = row.at(7),
                .is_being_altered = row.at(11) == "t",
                .columns = Json::parse(row.at(8)),
                .parts = Json::parse(row.at(9)),
                .keys = Json::parse(row.at(10))};
}

}  // namespace th::follow
