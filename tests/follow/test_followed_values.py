"""A follower of PostgreSQL reads values as `load` does, and a key always in one way."""

from typing import Any

import pytest
from harness import Cluster
from pairs import Pair
from pairs import server as postgres
from servers import Postgres, catches_up

__all__ = ["postgres"]


def schema_of(*key: str, **types: str) -> dict[str, Any]:
    columns = [{"name": name, "type": kind, "nullable": name not in key} for name, kind in types.items()]
    return {"columns": [{"name": "id", "type": "int64"}, *columns], "partition_by": "id", "primary_key": ["id", *key]}


def values(cluster: Cluster, table: str, key: int = 1) -> list[list[Any]]:
    rows = cluster.retrying("GET", f"/v1/tables/{table}/rows?key={key}").ok()["rows"]
    return [[value for name, value in row.items() if name != "id"] for row in rows]


def test_a_later_zone_moves_no_key(cluster: Cluster, postgres: Postgres) -> None:
    definition = "create table $ (id int, day date, seen text, primary key (id, day))"
    pair = Pair(cluster, postgres, schema_of("day", day="timestamp", seen="timestamp"), definition)
    pair.run("insert into $ values (1, '2026-03-01')")
    with pair.follow() as follower:
        follower.await_following()
    pair.run("update $ set seen = '2026-03-02 12:00'")
    seen = "2026-03-02T11:00:00Z"
    assert "--copy-again" in pair.refusal("--timezone=Europe/Paris")
    assert values(cluster, pair.name) == [["2026-03-01T00:00:00Z", None]]
    with pair.follow("--timezone=Europe/Paris", "--copy-again") as follower:
        follower.until(lambda: any(row[1] for row in values(cluster, pair.name)))
    assert values(cluster, pair.name) == [["2026-02-28T23:00:00Z", seen]]
    assert "with --timezone=Europe/Paris" in pair.refusal("--timezone=Europe/Rome")
    with pair.follow("--timezone=Europe/Rome", "--copy-again") as follower:
        assert catches_up(cluster, pair.name, follower)
    assert values(cluster, pair.name) == [["2026-02-28T23:00:00Z", seen]]
    pair.run("delete from $")
    with pair.follow() as follower:
        follower.until(lambda: not values(cluster, pair.name))


def test_the_text_for_null_applies_to_postgres(cluster: Cluster, postgres: Postgres) -> None:
    pair = Pair(cluster, postgres, schema_of(a="string"), "create table $ (id int primary key, a text)")
    pair.run("insert into $ values (1, 'n/a')")
    with pair.follow("--null=n/a") as follower:
        follower.await_following()
    assert values(cluster, pair.name) == [[None]]


def test_the_decimal_mark_applies_to_texts_of_postgres(cluster: Cluster, postgres: Postgres) -> None:
    schema = schema_of(a="decimal(18,3)", b="decimal(18,3)")
    pair = Pair(cluster, postgres, schema, "create table $ (id int primary key, a text, b numeric)")
    pair.run("insert into $ values (1, '1,859', 1.859)")
    with pair.follow("--decimal-mark=comma") as follower:
        follower.await_following()
        pair.run("insert into $ values (2, '2.500', 2.500)")
        follower.until(lambda: values(cluster, pair.name, 2))
    assert values(cluster, pair.name) + values(cluster, pair.name, 2) == [[1.859, 1.859], [2500, 2.5]]


def test_bits_are_no_decimal_digits(cluster: Cluster, postgres: Postgres) -> None:
    pair = Pair(cluster, postgres, schema_of(a="int32"), "create table $ (id int primary key, a varbit)")
    pair.run("insert into $ values (1, '101'), (2, '1')")
    with pair.follow("--rejects=/dev/null") as follower:
        follower.await_following()
    assert values(cluster, pair.name) + values(cluster, pair.name, 2) == [[1]]


def test_a_large_float_fills_an_integer(cluster: Cluster, postgres: Postgres) -> None:
    pair = Pair(cluster, postgres, schema_of(a="int64"), "create table $ (id int primary key, a float8)")
    pair.run("insert into $ values (1, 1e15)")
    with pair.follow() as follower:
        follower.until(lambda: values(cluster, pair.name) == [[10**15]])


def test_a_float_keeps_the_digits_that_its_text_lacks(cluster: Cluster, postgres: Postgres) -> None:
    schema = schema_of(a="int64", b="decimal(18,2)", c="decimal(18,2)", d="int64", e="float64")
    pair = Pair(
        cluster, postgres, schema, "create table $ (id int primary key, a real, b real, c real, d float8, e real)"
    )
    pair.run("insert into $ values (1, 123456792, 1048576.25, 0.1, 2 ^ 60, 2 ^ 31)")
    with pair.follow() as follower:
        follower.await_following()
    assert values(cluster, pair.name) == [[123456792, 1048576.25, 0.1, 2**60, 2**31]]


@pytest.mark.parametrize(
    ("kind", "plain", "other"),
    [
        ("int64", "7", "007"),
        ("int32", "-8", " -8"),
        ("decimal(9,2)", "-0.50", "-0.5"),
        ("timestamp", "2026-03-01T01:00:00Z", "2026-03-01T02:00:00+01:00"),
        ("bool", "yes", "Y"),
    ],
)
def test_two_texts_do_not_become_one_key(
    cluster: Cluster, postgres: Postgres, kind: str, plain: str, other: str
) -> None:
    pair = Pair(cluster, postgres, schema_of("a", a=kind), "create table $ (id int, a text, primary key (id, a))")
    pair.run(f"insert into $ values (1, '{plain}'), (1, '{other}')")
    with pair.follow("--rejects=/dev/null") as follower:
        follower.await_following()
        pair.run(f"delete from $ where a = '{other}'; insert into $ values (2, '{plain}')")
        follower.until(lambda: values(cluster, pair.name, 2))
    assert values(cluster, pair.name) == values(cluster, pair.name, 2)
    pair.run(f"insert into $ values (2, '{other}')")
    assert "could give the same key" in pair.refusal()


@pytest.mark.parametrize("held", ["01", "07"])
def test_a_later_zone_leaves_texts_of_times_their_rows(cluster: Cluster, postgres: Postgres, held: str) -> None:
    pair = Pair(
        cluster, postgres, schema_of("a", a="timestamp"), "create table $ (id int, a text, primary key (id, a))"
    )
    pair.run(f"insert into $ values (1, '2026-01-05T10:00:00+01:00'), (3, '2026-{held}-05T10:00:00+01:00')")
    with pair.follow() as follower:
        assert catches_up(cluster, pair.name, follower)
    pair.run("delete from $ where id = 1; insert into $ values (3, '2026-07-05T11:00:00+02:00')")
    with pair.follow("--timezone=Europe/Paris") as follower:
        if held == "07":  # The new key is its twin.
            assert "'2026-07-05T11:00:00+02:00' is not written like" in follower.failure()
            return
        assert catches_up(cluster, pair.name, follower), follower.said()
    assert not values(cluster, pair.name) and len(values(cluster, pair.name, 3)) == 2


@pytest.mark.parametrize(("ends", "day"), [(False, "2026-02-28T23:00:00Z"), (True, "2026-03-01T00:00:00Z")])
def test_a_new_copy_keeps_the_zone_until_the_end(cluster: Cluster, postgres: Postgres, ends: bool, day: str) -> None:
    pair = Pair(cluster, postgres, schema_of(day="timestamp"), "create table $ (id int primary key, day date)")
    pair.run("insert into $ values (1, '2026-03-01')")
    with pair.follow("--timezone=Europe/Berlin") as follower:
        follower.await_following()
    if ends:
        cluster.cli("follow", pair.name, postgres.url, "--end")
    with pair.follow("--copy-again") as follower:
        assert catches_up(cluster, pair.name, follower)
    assert values(cluster, pair.name) == [[day]]


def test_a_float_gains_no_digits(cluster: Cluster, postgres: Postgres) -> None:
    schema = schema_of(a="decimal(18,4)", b="float64", c="int64")
    pair = Pair(cluster, postgres, schema, "create table $ (id int primary key, a real, b real, c real)")
    pair.run("insert into $ values (1, 600000.1, 1e11, 1e11)")
    with pair.follow() as follower:
        follower.await_following()
    assert values(cluster, pair.name) == [[600000.1, 10**11, 10**11]]


@pytest.mark.parametrize("columns", ["a", "a, n"])
def test_a_new_unique_index_doubles_no_row(cluster: Cluster, postgres: Postgres, columns: str) -> None:
    definition = "create table $ (id int primary key, a text, n int); alter table $ replica identity full"
    pair = Pair(cluster, postgres, schema_of("a", a="int64", n="int64"), definition)
    pair.run("insert into $ values (1, '007', 5)")
    with pair.follow() as follower:
        follower.await_following()
    pair.run(f"create unique index on $ ({columns}); update $ set a = '123'")
    with pair.follow() as follower:
        follower.until(lambda: [123, 5] in values(cluster, pair.name))
    assert values(cluster, pair.name) == [[123, 5]]
