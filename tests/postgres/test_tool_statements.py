"""What Grafana, Metabase, Superset and analysts send must give PostgreSQL's rows, in UTC and in another zone."""

import contextlib
from decimal import Decimal
from pathlib import Path
from typing import Any

import psycopg
from conftest import StartCluster
from harness import Cluster
from pg_shop import create_payments, payments_as_sql
from servers import Postgres

PATH = "string_to_array(current_setting('search_path'), ',')"
ON_PATH = f"""quote_ident(table_schema) IN (
    SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
    FROM generate_series(array_lower({PATH}, 1), array_upper({PATH}, 1)) as i, {PATH} s)"""
FILES = [Path(__file__).with_name(name) for name in ("tool_statements.sql", "analyst_statements.sql")]
STATEMENTS = [sql for file in FILES for sql in file.read_text().replace("ON_PATH", ON_PATH).split("\n\n")]


def as_floats(value: Any) -> Any:
    if isinstance(value, list):
        return [as_floats(each) for each in value]
    return float(value) if type(value) in (int, Decimal) else value


def outcome(connection: psycopg.Connection, sql: str) -> Any:
    """Numbers are compared by their values, since a quotient is a float here."""
    try:
        cursor = connection.execute(sql)
    except psycopg.Error as refusal:
        return str(refusal)
    rows = [as_floats(list(row)) for row in cursor]
    return [column.name for column in cursor.description or []], sorted(rows, key=str)


def test_statements_of_tools_give_the_rows_that_postgres_gives(cluster: Cluster) -> None:
    create_payments(cluster)
    wrong = []
    with contextlib.closing(Postgres()) as server:
        server.run(payments_as_sql())
        for zone in ("UTC", "America/Los_Angeles"):
            options = {"autocommit": True, "options": f"-c timezone={zone} -c datestyle=ISO -c extra_float_digits=1"}
            with (
                psycopg.connect(server.url, **options) as theirs,
                psycopg.connect(cluster.pg_url(), user="admin", password=cluster.token, **options) as ours,
            ):
                for sql in STATEMENTS:
                    expected, answer = outcome(theirs, sql), outcome(ours, sql)
                    if answer != expected or isinstance(expected, str):
                        wrong.append(f"{sql}\n-- in {zone} gives {answer}\n-- and not {expected}")
    assert not wrong, "\n\n".join(wrong)


def test_the_columns_of_many_wide_tables_can_be_listed(start_cluster: StartCluster) -> None:
    """A tenth of the tables and of the memory that are usual."""
    cluster = start_cluster(nodes=1, replicas=1, partitions=1, limits={"default_budget.memory_bytes": "25MiB"})
    columns = [{"name": f"column_{number}", "type": "int64"} for number in range(200)]
    for number in range(100):
        cluster.create_table(
            f"t{number}", {"columns": columns, "partition_by": "column_0", "primary_key": ["column_0"]}
        )
    with psycopg.connect(cluster.pg_url(), user="admin", password=cluster.token, autocommit=True) as ours:
        for sql in (
            "select count(*) from pg_attribute where attrelid = 't7'::regclass and attnum > 0",
            "select count(*) from information_schema.columns where table_name = 't7'",
        ):
            assert ours.execute(sql).fetchall() == [(200,)]
