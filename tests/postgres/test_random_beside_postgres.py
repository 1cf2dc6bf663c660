"""Random nested statements get PostgreSQL's answers, also in a time zone, with parameters, and under a small cap."""

import contextlib
import datetime as dt
import os
import random
import re
from collections import Counter
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import psycopg
import pytest
from conftest import StartCluster
from harness import Cluster
from nested_statements import Statements
from servers import Postgres

Connection = psycopg.Connection[Any]

# For a longer run, name other seeds, as in TALLYHOST_STATEMENT_SEEDS=1000-99999.
FIRST, LAST = map(int, os.environ.get("TALLYHOST_STATEMENT_SEEDS", "1-500").split("-"))
# Each column's type here and in PostgreSQL.
COLUMNS = {
    "k": ("int64", "bigint"),
    "id": ("int64", "bigint"),
    "ts": ("timestamp", "timestamptz"),
    "x": ("int32", "integer"),
    "y": ("int64", "bigint"),
    "d": ("decimal(10,2)", "numeric(10,2)"),
    "f": ("float64", "float8"),
    "s": ("string", "text"),
    "b": ("bool", "boolean"),
}
NEVER_NULL = ("k", "id", "ts")
REFUSALS = re.compile("is not supported|it is too long|a string may have 4096 bytes")
SMALL_CAP = "3KiB"
CAP_STATES = ("53", "54")


def draw_row(draw: random.Random, key: int, number: int) -> dict[str, Any]:
    """Few values, so that many are equal. The clocks of New York change on the 8th."""
    row = {
        "k": key,
        "id": number,
        "ts": f"2026-03-{draw.randrange(6, 11):02}T{draw.choice([0, 6, 7, 23]):02}:00:00Z",
        "x": draw.randrange(-2, 6),
        "y": draw.randrange(20),
        "d": f"{draw.randrange(-4, 12) / 2:.2f}",
        "f": draw.randrange(-4, 12) / 4,
        "s": draw.choice(["a", "b", "", "ab", "B", "c"]),
        "b": draw.random() < 0.5,
    }
    return {name: None if name not in NEVER_NULL and draw.random() < 0.2 else cell for name, cell in row.items()}


def create_tables(cluster: Cluster, theirs: Connection, size: int) -> list[str]:
    """One with a time, one with indexes, one with a row for each key, and an empty one."""
    draw = random.Random(size)
    tables: dict[str, tuple[int, dict[str, Any]]] = {
        "events": (size, {"primary_key": ["k", "id"], "order_by": "ts"}),
        "indexed": (2 * size // 3, {"primary_key": ["k", "id"], "indexes": ["s", "y"]}),
        "accounts": (size // 2, {"primary_key": ["k"], "order_by": "ts"}),
        "nothing_yet": (0, {"primary_key": ["k", "id"]}),
    }
    columns = [{"name": name, "type": kind, "nullable": name not in NEVER_NULL} for name, (kind, _) in COLUMNS.items()]
    for table, (count, schema) in tables.items():
        rows = [draw_row(draw, at if table == "accounts" else draw.randrange(size // 2), at) for at in range(count)]
        cluster.create_table(table, {"columns": columns, "partition_by": "k", **schema})
        if rows:
            cluster.insert(table, rows)
        theirs.execute(f"create temporary table {table} ({', '.join(f'{n} {t}' for n, (_, t) in COLUMNS.items())})")
        with theirs.cursor().copy(f"copy {table} from stdin") as copy:
            for row in rows:
                copy.write_row(list(row.values()))
        theirs.execute(f"analyze {table}")
    return [*list(tables)[:3] * 4, "nothing_yet"]


def comparable(cell: Any) -> str:
    """A quotient is a float here, and a numeric there."""
    if isinstance(cell, dt.datetime):
        return cell.isoformat()
    return f"{float(cell) + 0:.12g}" if type(cell) in (int, float, Decimal) else repr(cell)


def answer(connection: Connection, sql: str, parameters: list[Any], is_ordered: bool) -> list[list[str]]:
    rows = [list(map(comparable, row)) for row in psycopg.RawCursor(connection).execute(sql, parameters)]
    return rows if is_ordered else sorted(rows)


def draw_statement(seed: int, tables: list[str], has_parameters: bool) -> tuple[str, list[Any], bool]:
    """Only the parameters that it has come to use are kept."""
    statements = Statements(seed, tables, has_parameters)
    sql, is_ordered = statements.statement()
    used = sorted({int(number) for number in re.findall(r"\$(\d+)", sql)})
    sql = re.sub(r"\$(\d+)", lambda found: f"${used.index(int(found[1])) + 1}", sql)
    return sql, [statements.parameters[number - 1] for number in used], is_ordered


@pytest.fixture(scope="module")
def reference() -> Iterator[Postgres]:
    with contextlib.closing(Postgres()) as server:
        yield server


@pytest.mark.parametrize(
    ("zone", "has_parameters", "size", "call_bytes"),
    [("UTC", False, 14, "16MiB"), ("America/New_York", True, 14, "16MiB"), ("UTC", False, 80, SMALL_CAP)],
    ids=["plain", "in a zone with parameters", "planned again under a cap"],
)
def test_random_statements_get_the_answers_of_postgres(
    start_cluster: StartCluster, reference: Postgres, zone: str, has_parameters: bool, size: int, call_bytes: str
) -> None:
    cluster = start_cluster(nodes=1, replicas=1, partitions=3, limits={"default_budget.call_bytes": call_bytes})
    options = "-c datestyle=iso -c extra_float_digits=1 -c jit=off -c statement_timeout=2s"
    outcomes: Counter[str] = Counter()
    wrong = []
    with (
        psycopg.connect(reference.url, options=options, autocommit=True) as theirs,
        psycopg.connect(cluster.pg_url(), user="admin", password=cluster.token, autocommit=True) as ours,
    ):
        tables = create_tables(cluster, theirs, size)
        for connection in (theirs, ours):
            connection.execute(f"set time zone '{zone}'")
        for seed in range(FIRST, LAST + 1):
            statement = draw_statement(seed, tables, has_parameters)
            try:
                expected = answer(theirs, *statement)
            except psycopg.Error:
                outcomes["not valid, or too slow"] += 1
                continue
            try:
                got: object = answer(ours, *statement)
            except psycopg.Error as error:
                meets_cap = call_bytes == SMALL_CAP and (error.sqlstate or "").startswith(CAP_STATES)
                if meets_cap or REFUSALS.search(str(error)):
                    outcomes["refused"] += 1
                    continue
                got = f"{error.sqlstate} {error}"
            outcomes["rows" if expected else "empty"] += 1
            if got != expected:
                wrong.append(f"seed {seed}: {statement}\n  gives {str(got)[:300]}\n  and not {str(expected)[:300]}")
    assert not wrong, f"{len(wrong)} differ, of which the shortest are\n" + "\n".join(sorted(wrong, key=len)[:8])
    assert outcomes["rows"] > outcomes.total() / 3, outcomes
    assert outcomes["refused"] < outcomes.total() / 6, outcomes
