"""Runs statements/*.test in sessions. Their answers are those of PostgreSQL 15, unless a comment says otherwise.

A paragraph has a statement, a line of four dashes, and a line for each row, or the SQLSTATE. After the statement may
come `in ZONE`, `with` and the values of its parameters as untyped texts, and `types` or `described`. With `types` the
answer starts with those of the columns. With `described` the client asks first, and it starts with the parameters'.
"""

import re
import struct
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import psycopg
import pytest
from harness import Cluster
from pg_shop import session
from pg_wire import SYNC, Wire, bind, describe, execute, extended, parse

FILES = sorted((Path(__file__).parent / "statements").glob("*.test"))
COLUMNS = {"id": "int64", "ts": "timestamp", "qty": "int32", "cents": "int64", "yen": "decimal(12,0)"}
# New York's clocks go forward on 8 March, and back on 1 November.
TIMES = ["03-07T15:00", "03-07T16:30", "03-08T04:00", "03-08T13:00", "03-08T16:00", "11-01T05:30"]
ROWS = [(id, f"2026-{time}:00Z", id, 900_000_000, 99 + id) for id, time in enumerate(TIMES, 1)]


@pytest.fixture(scope="module")
def shop(cluster: Cluster) -> Cluster:
    columns = [{"name": name, "type": kind} for name, kind in COLUMNS.items()]
    cluster.create_table("t", {"columns": columns, "partition_by": "id", "order_by": "ts", "primary_key": ["id"]})
    cluster.insert("t", [dict(zip(COLUMNS, row, strict=True)) for row in ROWS])
    return cluster


def answer(wire: Wire, question: str) -> str:
    sql, *rest = question.splitlines()
    options = {word: more for word, _, more in (line.partition(" ") for line in rest)}
    values = options["with"].split(" | ") if "with" in options else []
    wire.outcome(f"set time zone '{options.get('in', 'UTC')}'")
    asked = parse(sql) + describe("S") + bind(*values) + execute() + SYNC
    lines = []
    for letter, *parts in wire.exchange(asked if "described" in options else extended(sql, *values)):
        if letter == "t":
            lines.append(" | ".join(f"${oid}" for [oid] in struct.iter_unpack("!i", parts[0][2:])))
        if letter == "T" and "types" in options:
            lines.append(" | ".join(f":{field[1]}" for field in parts))
        if letter == "D":
            lines.append(" | ".join("null" if cell is None else cell.decode() for cell in parts))
        if letter == "E":
            lines.append(parts[0])
    return "\n".join(line for line in lines if line)


@pytest.mark.parametrize("file", FILES, ids=lambda file: file.stem)
def test_statements_give_their_answers(shop: Cluster, file: Path) -> None:
    wrong = []
    with session(shop) as wire:
        for case in re.sub(r"(?m)^#.*\n", "", file.read_text()).strip().split("\n\n"):
            question, expected = case.split("\n----\n")
            wire.last_error = b""
            if (got := answer(wire, question)) != expected:
                wrong.append(f"{case}\n---- but it gives\n{got} {wire.last_error!r}")
    assert not wrong, "\n\n".join(wrong)


@pytest.mark.parametrize(
    "condition",
    [
        "id in ({})|{}::bigint",
        "id = any(array[{}])|{}",
        "id <> all(array[{}]::int[])|{}",
        "ts in ({})|'2026-03-07 15:00:00.{:06}+00'::timestamp with time zone",
        "ts::date in ({})|date '{:04}-03-07'",
        "id::text in ({})|'{}'::VARCHAR(20)",
    ],
)
def test_a_list_may_be_long_with_casts_and_in_either_brackets(shop: Cluster, condition: str) -> None:
    form, item = condition.split("|")
    numbers = [0, *range(3, 3000)] if "{:06}" in item else range(3, 3000)
    with session(shop) as wire:
        rows = wire.outcome(f"select min(id) from t where {form.format(', '.join(map(item.format, numbers)))}")
    assert rows == [(b"1" if form.startswith(("ts", "id <>")) else b"3",)], wire.last_error


def test_the_days_of_nested_choices_are_found_once(shop: Cluster) -> None:
    first = "s0 as (select id, ts, qty * interval '1 day 24 hours' as span from t)"
    step = "s{0} as (select id, ts, case when id > {0} then span else span end as span from s{1})"
    selects = ", ".join([first, *(step.format(number + 1, number) for number in range(32))])
    with session(shop) as wire:
        sql = f"with {selects} select ts + span from s32 where id = 1\nin America/New_York"
        assert answer(wire, sql) == "2026-03-09 10:00:00-04", wire.last_error


def test_an_array_of_any_type_is_sent_in_binary(shop: Cluster) -> None:
    sql = "select array_agg(yen * 0.5), array_agg(qty / 4), array_agg(ts), array_agg(ts::date) from t where id = 1"
    with psycopg.connect(shop.pg_url(), user="admin", password=shop.token) as connection:
        row = connection.execute(sql, binary=True).fetchone()
    assert row == ([Decimal("50.0")], [0.25], [datetime(2026, 3, 7, 15, tzinfo=UTC)], [date(2026, 3, 7)])


def test_the_functions_of_a_type_have_numbers(shop: Cluster) -> None:
    with session(shop) as wire:
        assert wire.outcome("select typname from pg_type where typname = 'int8' and typsend <> 0") == [(b"int8",)]
        readers = "select proname from pg_type t join pg_proc f on f.oid = typreceive where t.oid in (1016, 1700)"
        assert sorted(wire.outcome(readers)) == [(b"array_recv",), (b"numeric_recv",)]


@pytest.mark.xfail(strict=True, reason="an array keeps only the lengths of its intervals")
def test_an_array_keeps_the_hours_of_an_interval_apart_from_days(shop: Cluster) -> None:
    with session(shop) as wire:
        sql = "select ts + (array[interval '24 hours'])[id] from t where id = 1\nin America/New_York"
        assert answer(wire, sql) == "2026-03-08 11:00:00-04"


def test_a_column_keeps_the_hours_of_a_doubled_difference(shop: Cluster) -> None:
    spans = "select ts, (ts - timestamptz '2026-03-07 15:00Z') * 2 as span from t where id = 3 limit 5"
    with session(shop) as wire:
        assert answer(wire, f"select ts + span from ({spans}) s\nin America/New_York") == "2026-03-09 02:00:00-04"
