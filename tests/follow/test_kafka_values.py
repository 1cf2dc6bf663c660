"""The follower of a topic reads values as `load` does, and a key always in one way."""

from pathlib import Path

import pytest
from harness import Cluster, eventually
from servers import Kafka, catches_up, following
from small_tables import create
from test_follow_kafka import server as kafka
from test_followed_values import schema_of, values

__all__ = ["kafka"]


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


@pytest.mark.parametrize("flags", [[], ["--copy-again"]])
def test_a_topic_keeps_its_options(cluster: Cluster, kafka: Kafka, flags: list[str]) -> None:
    table = create(cluster, schema_of(amount="float64"))
    url = kafka.create(table, 1)
    with following(cluster, table, url, "--decimal-mark=comma") as follower:
        follower.await_following()
    kafka.send(table, 0, {"id": 1, "amount": "1.234"})
    with following(cluster, table, url, *flags) as follower:
        follower.until(lambda: values(cluster, table))
    assert values(cluster, table) == [[1234]]


def test_a_later_zone_doubles_no_row_with_a_date_in_its_key(cluster: Cluster, kafka: Kafka) -> None:
    table = create(cluster, schema_of("day", day="timestamp", n="int64"))
    url = kafka.create(table, 1)

    def follow(number: int, *flags: str) -> list[object]:
        kafka.send(table, 0, {"id": 1, "day": "2026-03-01", "n": number})
        with following(cluster, table, url, *flags) as follower:
            follower.until(lambda: any(row[1] == number for row in values(cluster, table)))
        return [row[0] for row in values(cluster, table)]

    assert follow(1) == ["2026-03-01T00:00:00Z"]
    assert "--keep-rows" in cluster.cli("follow", table, url, "--timezone=Europe/Paris", check=False).stderr
    cluster.cli("follow", table, url, "--end")
    assert follow(2, "--timezone=Europe/Paris", "--keep-rows") == ["2026-03-01T00:00:00Z"]
    assert "with --timezone=Europe/Paris" in cluster.cli("follow", table, url, "--timezone=UTC", check=False).stderr
    cluster.cli("follow", table, url, "--end")
    assert "--copy-again" in cluster.cli("follow", table, url, "--timezone=Europe/Paris", check=False).stderr
    assert follow(3, "--timezone=Europe/Paris", "--copy-again") == ["2026-02-28T23:00:00Z"]
