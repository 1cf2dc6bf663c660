"""A follower reads values as `load` does, and a key always in one way."""

from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, eventually
from pairs import Pair
from pairs import server as postgres
from servers import Kafka, Postgres, catches_up, following
from small_tables import create
from test_follow_kafka import server as kafka

__all__ = ["kafka", "postgres"]


def schema_of(*key: str, **types: str) -> dict[str, Any]:
    columns = [{"name": name, "type": kind, "nullable": name not in key} for name, kind in types.items()]
    return {"columns": [{"name": "id", "type": "int64"}, *columns], "partition_by": "id", "primary_key": ["id", *key]}


def values(cluster: Cluster, table: str, key: int = 1) -> list[list[Any]]:
    rows = cluster.retrying("GET", f"/v1/tables/{table}/rows?key={key}").ok()["rows"]
    return [[value for name, value in row.items() if name != "id"] for row in rows]


def test_a_count_of_debezium_is_a_wall_clock_time(cluster: Cluster, kafka: Kafka) -> None:
    table = create(cluster, schema_of(paid="timestamp", due="timestamp"))
    url = kafka.create(table, 1)
    types = {"paid": "MicroTimestamp", "due": "Date"}
    fields = [{"field": name, "name": f"io.debezium.time.{kind}"} for name, kind in types.items()]
    day = 20_544  # 2026-04-01
    event = {"op": "c", "after": {"id": 1, "paid": (day * 24 - 2) * 3_600_000_000, "due": day}}
    kafka.send(table, 0, {"schema": {"fields": [{"field": "after", "fields": fields}]}, "payload": event}, {"id": 1})
    with following(cluster, table, url, "--rejects=/dev/null") as follower:
        assert "--timezone" in follower.failure()
    with following(cluster, table, url, "--timezone=America/New_York") as follower:
        follower.until(lambda: values(cluster, table))
    assert values(cluster, table) == [["2026-04-01T02:00:00Z", "2026-04-01T04:00:00Z"]]


def test_a_later_zone_moves_no_key(cluster: Cluster, postgres: Postgres) -> None:
    definition = "create table $ (id int, day date, seen text, primary key (id, day))"
    pair = Pair(cluster, postgres, schema_of("day", day="timestamp", seen="timestamp"), definition)
    pair.run("insert into $ values (1, '2026-03-01')")
    with pair.follow() as follower:
        follower.await_following()
    pair.run("update $ set seen = '2026-03-02 12:00'")
    seen = "2026-03-02T11:00:00Z"
    with pair.follow("--timezone=Europe/Paris") as follower:
        follower.until(lambda: any(row[1] for row in values(cluster, pair.name)))
    assert values(cluster, pair.name) == [["2026-03-01T00:00:00Z", seen]]
    assert "with --timezone=Europe/Paris" in pair.refusal("--timezone=Europe/Rome")
    with pair.follow("--timezone=Europe/Rome", "--copy-again") as follower:
        assert catches_up(cluster, pair.name, follower)
    assert values(cluster, pair.name) == [["2026-02-28T23:00:00Z", seen]]
    pair.run("delete from $")
    with pair.follow() as follower:
        follower.until(lambda: not values(cluster, pair.name))


def test_a_topic_with_decimal_commas_needs_the_option(cluster: Cluster, kafka: Kafka) -> None:
    table = create(cluster, schema_of("n", n="int64", amount="float64"))
    url = kafka.create(table, 1)
    for number, amount in enumerate(["12,50", "1.234"]):
        kafka.send(table, 0, {"id": 1, "n": number, "amount": amount})
    with following(cluster, table, url, "--rejects=/dev/null") as follower:
        assert "--decimal-mark=comma" in follower.failure()
    with following(cluster, table, url, "--decimal-mark=comma") as follower:
        follower.until(lambda: values(cluster, table) == [[0, 12.5], [1, 1234]])


def test_a_number_before_the_first_decimal_comma_is_not_misread(cluster: Cluster, kafka: Kafka) -> None:
    table = create(cluster, schema_of("n", n="int64", amount="float64"))
    url = kafka.create(table, 1)
    kafka.send(table, 0, {"id": 1, "n": 0, "amount": "1.234"})
    with following(cluster, table, url) as follower:
        eventually(lambda: values(cluster, table) or follower.process.poll() is not None)
        kafka.send(table, 0, {"id": 1, "n": 1, "amount": "12,50"})
        follower.failure()
    assert [0, 1.234] not in values(cluster, table)
    with following(cluster, table, url, "--decimal-mark=comma") as follower:
        follower.until(lambda: sorted(values(cluster, table)) == [[0, 1234], [1, 12.5]])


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


def test_stored_date_keys_outlast_their_record(cluster: Cluster, kafka: Kafka) -> None:
    table = create(cluster, schema_of("day", day="timestamp", n="int64"))
    url = kafka.create(table, 1)
    kafka.send(table, 0, {"id": 1, "day": "2026-03-01"})
    with following(cluster, table, url) as follower:
        follower.until(lambda: values(cluster, table))
    cluster.cli("follow", table, url, "--end")
    kafka.send(table, 0, {"id": 1, "day": "2026-03-01", "n": 2})
    with following(cluster, table, url, "--timezone=Europe/Paris") as follower:
        follower.until(lambda: any(row[1] for row in values(cluster, table)))
    assert values(cluster, table) == [["2026-03-01T00:00:00Z", 2]]


def test_a_tombstone_reads_its_time_as_the_envelope_did(cluster: Cluster, kafka: Kafka) -> None:
    table = create(cluster, schema_of("at", at="timestamp"))
    url = kafka.create(table, 1)
    fields = [{"field": "at", "name": "org.apache.kafka.connect.data.Timestamp"}]
    keys = [{"schema": {"fields": fields}, "payload": {"id": 1, "at": hour * 3_600_000}} for hour in (10, 11)]
    for key in keys:
        event = {"op": "c", "after": key["payload"]}
        kafka.send(table, 0, {"schema": {"fields": [{"field": "after", "fields": fields}]}, "payload": event}, key)
    with following(cluster, table, url, "--timezone=Europe/Berlin") as follower:
        follower.until(lambda: len(values(cluster, table)) == 2)
        kafka.send(table, 0, None, keys[0])
        follower.until(lambda: len(values(cluster, table)) == 1)
    assert values(cluster, table) == [["1970-01-01T10:00:00Z"]]


@pytest.mark.parametrize("ends", [False, True])
def test_a_topic_keeps_its_options_while_idle_or_ended(cluster: Cluster, kafka: Kafka, ends: bool) -> None:
    table = create(cluster, schema_of(amount="float64"))
    url = kafka.create(table, 1)
    with following(cluster, table, url, "--decimal-mark=comma") as follower:
        follower.await_following()
    if ends:
        cluster.cli("follow", table, url, "--end")
    kafka.send(table, 0, {"id": 1, "amount": "1.234"})
    with following(cluster, table, url) as follower:
        follower.until(lambda: values(cluster, table))
    assert values(cluster, table) == [[1234]]
    assert "ended:" not in cluster.cli("source", "list", table).stdout


@pytest.mark.parametrize("ends", [False, True])
def test_a_new_copy_keeps_the_zone(cluster: Cluster, postgres: Postgres, ends: bool) -> None:
    pair = Pair(cluster, postgres, schema_of(day="timestamp"), "create table $ (id int primary key, day date)")
    pair.run("insert into $ values (1, '2026-03-01')")
    with pair.follow("--timezone=Europe/Berlin") as follower:
        follower.await_following()
    if ends:
        cluster.cli("follow", pair.name, postgres.url, "--end")
    with pair.follow("--copy-again") as follower:
        assert catches_up(cluster, pair.name, follower)
    assert values(cluster, pair.name) == [["2026-02-28T23:00:00Z"]]


def test_a_count_in_an_envelope_without_a_schema_is_a_wall_clock_time(cluster: Cluster, kafka: Kafka) -> None:
    table = create(cluster, schema_of(at="timestamp"))
    url = kafka.create(table, 1)
    kafka.send(table, 0, {"op": "c", "after": {"id": 1, "at": (20_544 * 24 + 10) * 3600 * 10**9}}, {"id": 1})
    with following(cluster, table, url, "--epoch=ns", "--timezone=Europe/Berlin") as follower:
        follower.until(lambda: values(cluster, table))
        kafka.send(table, 0, {"op": "c", "after": {"id": 1, "at": 20_544_000}}, {"id": 1})
        assert "within three years of 1970" in follower.failure()
    assert values(cluster, table) == [["2026-04-01T08:00:00Z"]]


def test_a_count_that_the_schema_calls_a_plain_number_is_an_instant(cluster: Cluster, kafka: Kafka) -> None:
    table = create(cluster, schema_of(at="timestamp"))
    url = kafka.create(table, 1)
    schema = {"fields": [{"field": "after", "fields": [{"field": "at", "type": "int64"}]}]}
    event = {"op": "c", "after": {"id": 1, "at": (20_544 * 24 + 10) * 3_600_000}}
    kafka.send(table, 0, {"schema": schema, "payload": event}, {"id": 1})
    with following(cluster, table, url, "--epoch=ms", "--timezone=Europe/Berlin") as follower:
        follower.until(lambda: values(cluster, table))
    assert values(cluster, table) == [["2026-04-01T10:00:00Z"]]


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


def test_a_column_that_the_table_has_just_gained_rejects_nothing(
    cluster: Cluster, kafka: Kafka, tmp_path: Path
) -> None:
    table, rejects = create(cluster, schema_of()), tmp_path / "rejects"
    with following(cluster, table, kafka.create(table, 1), "--rejects", rejects) as follower:
        for count in range(1, 5):  # A report that falls due first tells it of the column in time.
            assert catches_up(cluster, table, follower)
            names = [f"c{number}" for number in range(count)]
            cluster.create_table(table, schema_of(**dict.fromkeys(names, "int64")))
            kafka.send(table, 0, {"id": 1, **dict.fromkeys(names, 7)})
            kafka.flush()
            assert catches_up(cluster, table, follower)
            assert values(cluster, table) == [[7] * count]
    assert not rejects.read_text()
