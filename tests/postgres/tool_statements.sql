-- Statements of the kinds that Grafana, Metabase and Superset send to PostgreSQL. One ends at a blank line.
-- The test spells out the condition that a schema is on the search path.
-- Grafana: the check of a data source, and the editor's lists
SELECT current_setting('server_version_num')::int/100 as version

SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'

SELECT schema_name AS "name" FROM information_schema.schemata
WHERE schema_name NOT IN ('information_schema', 'pg_catalog', 'pg_toast') ORDER BY schema_name

SELECT CASE WHEN ON_PATH THEN quote_ident(table_name) ELSE quote_ident(table_schema) || '.' || quote_ident(table_name) END AS "table"
FROM information_schema.tables WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog')
ORDER BY CASE WHEN ON_PATH THEN 0 ELSE 1 END, 1

SELECT quote_ident(column_name) AS "column", data_type AS "type" FROM information_schema.columns
WHERE CASE WHEN array_length(parse_ident('payments'), 1) = 2
  THEN quote_ident(table_schema) = (parse_ident('payments'))[1] AND quote_ident(table_name) = (parse_ident('payments'))[2]
  ELSE quote_ident(table_name) = 'payments' AND ON_PATH END

-- Grafana: what its macros become
SELECT floor(extract(epoch from ts)/3600)*3600 AS "time", merchant AS metric, sum(amount) FROM payments
WHERE ts BETWEEN '2026-03-01T00:00:00.123Z' AND '2026-08-01T00:00:00Z' GROUP BY 1, 2 ORDER BY 1

SELECT floor(extract(epoch from ts)/0.5)*0.5 AS "time", count(*) FROM payments WHERE ts >= '2026-03-01T00:00:00Z' AND id < 9 GROUP BY 1 ORDER BY 1

SELECT floor((qty)/60)*60 AS "time", count(*) FROM payments WHERE qty >= 0 AND qty <= 1772323200 GROUP BY 1 ORDER BY 1

SELECT extract(epoch from ts) as "time", score FROM payments WHERE merchant IN ('kiosk','bakery') ORDER BY 1 LIMIT 50

SELECT DISTINCT merchant AS __text, merchant AS __value FROM payments WHERE merchant LIKE 'k%'

-- Metabase: connecting, and its sync
SELECT 1

show timezone;

SELECT nspname, typname FROM pg_type t JOIN pg_namespace n ON n.oid = t.typnamespace WHERE t.oid IN (SELECT DISTINCT enumtypid FROM pg_enum e)

SELECT "n"."nspname" AS "schema", "c"."relname" AS "name", CASE "c"."relkind" WHEN 'r' THEN 'TABLE' WHEN 'v' THEN 'VIEW' ELSE NULL END AS "type",
  "d"."description" AS "description", NULLIF("stat"."n_live_tup", 0) < 0 IS TRUE AS "estimated_row_count"
FROM "pg_catalog"."pg_class" AS "c" INNER JOIN "pg_catalog"."pg_namespace" AS "n" ON "c"."relnamespace" = "n"."oid"
LEFT JOIN "pg_catalog"."pg_description" AS "d" ON ("c"."oid" = "d"."objoid") AND ("d"."objsubid" = 0) AND ("d"."classoid" = 'pg_class'::regclass)
LEFT JOIN "pg_stat_user_tables" AS "stat" ON ("n"."nspname" = "stat"."schemaname") AND ("c"."relname" = "stat"."relname")
WHERE ("n"."nspname" !~ '^pg_') AND ("n"."nspname" <> 'information_schema') AND c.relkind in ('r', 'p', 'v', 'f', 'm') AND ("n"."nspname" IN ('public'))
ORDER BY "type" ASC, "schema" ASC, "name" ASC

WITH rights AS (
  SELECT NULL AS role, t.schemaname AS schema, t.objectname AS table,
    pg_catalog.has_any_column_privilege(current_user, '"' || replace(t.schemaname, '"', '""') || '"."' || t.objectname || '"', 'select') AS select,
    pg_catalog.has_table_privilege(current_user, '"' || t.schemaname || '"."' || t.objectname || '"', 'delete') IS NULL AS delete
  FROM (SELECT schemaname, tablename AS objectname FROM pg_catalog.pg_tables
    UNION SELECT schemaname, viewname AS objectname FROM pg_catalog.pg_views
    UNION SELECT schemaname, matviewname AS objectname FROM pg_catalog.pg_matviews) t
  WHERE t.schemaname !~ '^pg_' AND t.schemaname <> 'information_schema' AND pg_catalog.has_schema_privilege(current_user, t.schemaname, 'usage'))
SELECT t.* FROM rights t

SELECT TRUE AS "_" FROM "public"."payments" WHERE 1 <> 1 LIMIT 0

SELECT "c"."column_name" AS "name",
  CASE WHEN "c"."udt_schema" IN ('public', 'pg_catalog') THEN FORMAT('%s', "c"."udt_name") ELSE FORMAT('"%s"."%s"', "c"."udt_schema", "c"."udt_name") END AS "database-type",
  "c"."ordinal_position" - 1 AS "database-position", "c"."table_name" AS "table-name", "pk"."column_name" IS NOT NULL AS "pk?",
  COL_DESCRIPTION(CAST(CAST(FORMAT('%I.%I', CAST("c"."table_schema" AS TEXT), CAST("c"."table_name" AS TEXT)) AS REGCLASS) AS OID), "c"."ordinal_position") AS "field-comment",
  (("column_default" IS NULL) OR (LOWER("column_default") = 'null')) AND ("is_nullable" = 'NO')
    AND NOT ((("column_default" IS NOT NULL) AND ("column_default" LIKE '%nextval(%')) OR ("is_identity" <> 'NO')) AS "database-required",
  "column_default" AS "database-default", "is_generated" = 'ALWAYS' AS "database-is-generated"
FROM "information_schema"."columns" AS "c"
LEFT JOIN (SELECT "tc"."table_schema", "tc"."table_name", "kc"."column_name" FROM "information_schema"."table_constraints" AS "tc"
  INNER JOIN "information_schema"."key_column_usage" AS "kc"
  ON ("tc"."constraint_name" = "kc"."constraint_name") AND ("tc"."table_schema" = "kc"."table_schema") AND ("tc"."table_name" = "kc"."table_name")
  WHERE "tc"."constraint_type" = 'PRIMARY KEY') AS "pk"
ON ("c"."table_schema" = "pk"."table_schema") AND ("c"."table_name" = "pk"."table_name") AND ("c"."column_name" = "pk"."column_name")
WHERE c.table_schema !~ '^information_schema|catalog_history|pg_' AND ("c"."table_schema" IN ('public'))
UNION ALL
SELECT "pa"."attname", FORMAT('%s', "pt"."typname"), "pa"."attnum" - 1, "pc"."relname", FALSE, COL_DESCRIPTION("pc"."oid", "pa"."attnum"), FALSE, NULL, FALSE
FROM "pg_catalog"."pg_class" AS "pc" INNER JOIN "pg_catalog"."pg_attribute" AS "pa" ON "pa"."attrelid" = "pc"."oid"
INNER JOIN "pg_catalog"."pg_type" AS "pt" ON "pt"."oid" = "pa"."atttypid" WHERE ("pc"."relkind" = 'm') AND ("pa"."attnum" >= 1)
ORDER BY "table-name" ASC, "database-position" ASC

SELECT "fk_table"."relname" AS "fk-table-name", "fk_column"."attname" AS "fk-column-name" FROM "pg_constraint" AS "c"
INNER JOIN "pg_class" AS "fk_table" ON "c"."conrelid" = "fk_table"."oid" INNER JOIN "pg_namespace" AS "fk_ns" ON "c"."connamespace" = "fk_ns"."oid"
INNER JOIN "pg_attribute" AS "fk_column" ON "c"."conrelid" = "fk_column"."attrelid" INNER JOIN "pg_attribute" AS "pk_column" ON "c"."confrelid" = "pk_column"."attrelid"
WHERE ("c"."contype" = 'f'::char) AND ("fk_column"."attnum" = ANY(c.conkey)) AND ("pk_column"."attnum" = ANY(c.confkey)) ORDER BY "fk-table-name" ASC

-- Metabase: samples of fields, and its questions
-- Metabase:: userID: 1 queryType: MBQL
SELECT "source"."substring1" AS "substring1", "source"."amount" AS "amount"
FROM (SELECT "public"."payments"."amount" AS "amount", SUBSTRING("public"."payments"."merchant", 1, 1234) AS "substring1" FROM "public"."payments") AS "source" LIMIT 10000

SELECT "public"."payments"."merchant" AS "merchant" FROM "public"."payments" GROUP BY "public"."payments"."merchant" ORDER BY "public"."payments"."merchant" ASC LIMIT 1000

SELECT DATE_TRUNC('month', "public"."payments"."ts") AS "ts", COUNT(*) AS "count", COUNT(DISTINCT "public"."payments"."merchant") AS "count_2",
  SUM(CASE WHEN "public"."payments"."ok" = TRUE THEN "public"."payments"."amount" ELSE 0.0 END) AS "sum"
FROM "public"."payments"
WHERE ("public"."payments"."ts" >= DATE_TRUNC('month', (NOW() + INTERVAL '-1200 month'))) AND ("public"."payments"."ts" < timestamp with time zone '2027-01-01 00:00:00.000Z')
GROUP BY DATE_TRUNC('month', "public"."payments"."ts") ORDER BY DATE_TRUNC('month', "public"."payments"."ts") ASC

SELECT (DATE_TRUNC('week', CAST(("ts" + INTERVAL '1 day') AS timestamp)) + INTERVAL '-1 day') AS "week", CAST("ts" AS date) AS "day",
  CAST(extract(hour from "ts") AS integer) AS "hour", COALESCE(NULLIF(((CAST(extract(dow from "ts") AS integer) + 1 + 6) % 7), 0), 7) AS "weekday"
FROM "public"."payments" WHERE ("ts" >= CAST((NOW() + INTERVAL '-36500 day') AS date)) AND "id" < 9

SELECT FLOOR((("amount" - -2000.0) / 2000.0)) * 2000.0 + -2000.0 AS "amount", CAST(SUM("qty") AS DOUBLE PRECISION) / NULLIF(CAST(COUNT(*) AS float), 0.0) AS "ratio"
FROM "public"."payments" WHERE (LOWER("merchant") LIKE '%k%') AND (("merchant" <> '') OR ("merchant" IS NULL)) GROUP BY 1 ORDER BY 1 ASC

SELECT "source"."day", SUM(COUNT(*)) OVER (ORDER BY "source"."day" ASC ROWS UNBOUNDED PRECEDING) AS "count"
FROM (SELECT CAST("ts" AS date) AS "day" FROM "public"."payments") AS "source" GROUP BY "source"."day" ORDER BY "source"."day" ASC

SELECT PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY "qty") AS "median", STDDEV_POP("qty") = 0 AS "stddev" FROM "public"."payments" WHERE "id" < 3

-- Metabase: its indexes, and the expressions of its editor
SELECT "tmp"."table-name", TRIM(BOTH '"' FROM PG_CATALOG.PG_GET_INDEXDEF("tmp"."ci_oid", "tmp"."pos", FALSE)) AS "field-name"
FROM (SELECT "ct"."relname" AS "table-name", "ci"."oid" AS "ci_oid", (INFORMATION_SCHEMA._PG_EXPANDARRAY("i"."indkey"))."n" AS "pos"
  FROM "pg_catalog"."pg_class" AS "ct" INNER JOIN "pg_catalog"."pg_namespace" AS "n" ON "ct"."relnamespace" = "n"."oid"
  INNER JOIN "pg_catalog"."pg_index" AS "i" ON "ct"."oid" = "i"."indrelid" INNER JOIN "pg_catalog"."pg_class" AS "ci" ON "ci"."oid" = "i"."indexrelid"
  WHERE (PG_CATALOG.PG_GET_EXPR("i"."indpred", "i"."indrelid") IS NULL) AND n.nspname !~ '^information_schema|catalog_history|pg_') AS "tmp"
WHERE "tmp"."pos" = 1

SELECT substring("merchant" FROM 'k(i.)') AS "extracted", CASE WHEN 2 < 1 THEN '' ELSE SPLIT_PART("merchant", 'o', 2) END AS "part",
  TIMEZONE('Asia/Tokyo', "ts") AS "converted", TO_TIMESTAMP("qty") AS "moment", CAST("amount" AS TEXT) AS "text" FROM "public"."payments" WHERE "id" < 4

SELECT CAST(extract(year from AGE(DATE_TRUNC('day', TIMESTAMPTZ '2027-06-01'), DATE_TRUNC('day', "ts"))) AS integer) AS "years",
  CAST(TIMESTAMPTZ '2027-06-01' AS DATE) - CAST("ts" AS DATE) AS "days",
  CAST(TRUNC(extract(epoch from TIMESTAMPTZ '2027-06-01') - extract(epoch from "ts")) AS integer) AS "seconds" FROM "public"."payments" WHERE "id" < 4

SELECT TO_TIMESTAMP('20260301080910', 'YYYYMMDDHH24MISS') AS "coerced", CAST("ts" AS time) AS "time" FROM "public"."payments" WHERE "id" < 5

SELECT "merchant", "ok", GROUPING("merchant", "ok") AS "pivot-grouping", COUNT(*) AS "count" FROM "public"."payments"
GROUP BY GROUPING SETS (("merchant", "ok"), ("merchant"), ())

-- Superset: a chart of the top series over time
SELECT DATE_TRUNC('day', ts) AS ts, merchant AS merchant, sum(amount) AS "SUM(amount)"
FROM public.payments JOIN (SELECT merchant AS merchant__, sum(amount) AS mme_inner__ FROM public.payments
  WHERE ts >= TO_TIMESTAMP('2026-03-01 01:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY merchant ORDER BY mme_inner__ DESC LIMIT 5) AS series_limit
ON merchant = merchant__ WHERE ts >= TO_TIMESTAMP('2026-03-01 01:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND ts < TO_DATE('2026-07-02', 'YYYY-MM-DD')
GROUP BY DATE_TRUNC('day', ts), merchant ORDER BY "SUM(amount)" DESC LIMIT 10000
