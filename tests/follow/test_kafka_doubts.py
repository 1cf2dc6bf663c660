"""A table equals its topic, or its follower says where it may not."""

import ctypes
import subprocess
from pathlib import Path
from typing import Any

import pytest
from broker import IN_TRANSACTION, Broker
from exports import table_rows
from feeds import MOVING, stored
from fees import rename
from harness import TALLYHOST, Cluster
from servers import catches_up, following, rejects_in, report_of
from small_tables import create_with, values
from test_debezium_events import KEY
from test_kafka_history import broker
from test_kafka_order import VERSIONS, Topic
from tills import erase

__all__ = ["broker"]


def event(step: int, lsn: int, operation: str = "u") -> dict[str, Any]:
    side = "before" if operation == "d" else "after"
    return {"op": operation, side: {**KEY, "step": step}, "source": {"lsn": lsn}}


def read(cluster: Cluster, broker: Broker, table: str, messages: list[Any], *flags: str) -> str:
    url = broker.create(table)
    for message in messages:
        broker.topics[table][0].add(message, {"k": 1, "id": 1})
    with following(cluster, table, url, *flags) as follower:
        assert catches_up(cluster, table, follower), follower.said()
    return url


def test_a_row_in_two_partitions_stops_every_first_reading(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING, partitions=2)
    for step, log in enumerate(topic.logs):
        log.add({**KEY, "step": step}, KEY)
    for _ in range(2):
        assert "in another partition" in topic.refusal()
    assert len(topic.read("--skip-lost")) == 1


def test_a_replayed_event_takes_no_row_back(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    first = [event(1, 10, "c"), event(1, 20, "d"), None]
    for message in [*first, event(2, 30, "c"), *first]:
        topic.log.add(message, KEY)
    assert topic.read() == [2]
    for message in event(3, 40), event(4, 5):  # The database has been restored.
        topic.log.add(message, KEY)
    assert topic.read() == [4]


def test_a_replay_loses_no_row_whose_last_change_was_logged_first(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    for message in 2 * [event(1, 600, "c"), event(1, 904, "d"), None, event(2, 832, "c")]:
        topic.log.add(message, KEY)
    assert topic.read() == [2]


def test_a_replay_brings_no_erased_row_back(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    for steps in [2], []:
        for message in event(1, 10, "c"), event(2, 20):
            topic.log.add(message, KEY)
        assert topic.read() == steps
        erase(cluster, topic.table, KEY["account"])


def test_nor_does_a_replayed_move(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    move = {**event(2, 20), "before": {**KEY, "account": 8, "step": 1}}
    for steps in [2], []:
        topic.log.add(move, KEY)
        assert topic.read() == steps
        erase(cluster, topic.table, KEY["account"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a start takes the earlier repeats for applied")
def test_nor_does_a_replay_with_a_restart_in_it(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    events = [event(1, 10, "c"), event(2, 20)]
    for message in events:
        topic.log.add(message, KEY)
    topic.read()
    erase(cluster, topic.table, KEY["account"])
    for message in events:
        topic.log.add(message, KEY)
        assert topic.read() == []


def test_a_replay_fills_a_truncated_table_again(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    for message in 2 * [{"op": "t", "source": {"lsn": 5}}, event(1, 10, "c")]:
        topic.log.add(message, KEY)
    assert topic.read() == [1]


@pytest.mark.parametrize("between", [10, 250_000])
def test_a_replay_is_known_after_a_restart(cluster: Cluster, broker: Broker, between: int) -> None:
    topic = Topic(cluster, broker, MOVING)
    topic.log.add(event(1, 10, "c"), KEY)
    for lsn in range(20, 20 + between):
        topic.log.add(event(2, lsn), KEY)
    assert topic.read() == [2]
    topic.log.add(event(1, 10, "c"), KEY)
    assert topic.read() == [2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells it from a restored database's event")
def test_a_replay_of_a_compacted_event_is_known(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    broker.create(topic.table, policy="compact")
    (topic.log,) = broker.topics[topic.table]
    for message in event(1, 10, "c"), event(2, 20):
        topic.log.add(message, KEY)
    topic.read()
    topic.log.compact()
    topic.log.add(event(1, 10, "c"), KEY)
    assert topic.read() == [2]


def test_a_stale_row_after_a_compaction_stops_it(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, VERSIONS)
    broker.create(topic.table, policy="compact")
    (topic.log,) = broker.topics[topic.table]
    topic.send(5)
    assert topic.read() == [5]
    topic.send(-5, None, 1)
    topic.log.compact()
    for _ in range(2):
        assert "min.compaction.lag.ms" in topic.refusal()
    assert topic.read("--skip-lost") == [5]


def test_not_so_after_the_marker_of_a_commit_at_the_end(cluster: Cluster, broker: Broker) -> None:
    def has_read_all() -> bool:
        (source,) = cluster.retrying("GET", f"/v1/tables/{topic.table}/sources").ok()["sources"]
        return bool(source["followed"]["offsets"][0] == log.end)

    topic = Topic(cluster, broker, VERSIONS, partitions=2)
    broker.create(topic.table, partitions=2, policy="compact")
    log, busy = broker.topics[topic.table]
    assert topic.read() == []
    busy.add({**KEY, "step": 1}, KEY, flags=IN_TRANSACTION)  # The table is not current while this is open.
    log.add({**KEY, "step": 5}, KEY, flags=IN_TRANSACTION)
    log.commit()
    with following(cluster, topic.table, topic.url) as follower:
        follower.until(has_read_all)
        log.add({**KEY, "step": 4}, KEY)
        follower.until(has_read_all)
        log.add({**KEY, "step": 6}, KEY)
        follower.until(lambda: topic.steps() == [6])


def test_a_tie_is_a_bad_record(cluster: Cluster, broker: Broker, tmp_path: Path) -> None:
    table = create_with(cluster, version="int64", v="string")
    cluster.create_table(table, {**cluster.retrying("GET", f"/v1/tables/{table}").ok(), "version_by": "version"})
    url = broker.create(table)
    for state in "pending", "settled":
        broker.topics[table][0].add({"k": 1, "id": 1, "version": 1, "v": state})
    for _ in range(2):
        with following(cluster, table, url) as follower:
            assert "offset 1 of partition 0" in follower.failure()
    with following(cluster, table, url, "--rejects", tmp_path / "rejects") as follower:
        follower.until(lambda: report_of(cluster, table).get("rejected") == 1)
    assert [reject["position"] for reject in rejects_in(tmp_path / "rejects")] == ["offset 1 of partition 0"]


def test_the_end_voids_a_first_copy(cluster: Cluster, broker: Broker) -> None:
    def is_staged() -> bool:
        return "tallyhost-stage" in map(str.lower, cluster.retrying("GET", f"/v1/tables/{topic.table}").headers)

    topic = Topic(cluster, broker, MOVING)
    topic.write_as_client(2).ok()
    topic.log.add({**KEY, "step": 1}, KEY, flags=IN_TRANSACTION)  # No copy ends before its commit.
    with following(cluster, topic.table, topic.url, "--copy-again") as follower:
        follower.until(is_staged)
        topic.end()
        topic.log.commit()
        follower.failure()
    assert topic.steps() == [2]


def test_a_column_is_not_taken_for_the_mark_of_a_delete(cluster: Cluster, broker: Broker) -> None:
    table = create_with(cluster, deleted="bool")
    rows = [{"k": 1, "id": 2, "deleted": True, "__deleted": "false"}, {"k": 1, "id": 1, "__deleted": "true"}]
    read(cluster, broker, table, [{"k": 1, "id": 1}, *rows])
    assert table_rows(cluster, table) == [(1, 2, True)]


def test_a_column_stays_bound_to_its_field(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    topic.log.add({**KEY, "_id": "x", "step": 1, "stage": 10}, KEY)
    topic.read("--unknown-columns=ignore")
    rename(cluster, topic.table, "step", "stage").ok()
    topic.log.add({**KEY, "stage": 20, "step": 2}, KEY)
    topic.read("--unknown-columns=ignore")
    assert stored(cluster, topic.table) == [(1, 7, 2)]


def test_iso_times_without_a_zone_are_local(cluster: Cluster, broker: Broker) -> None:
    table = create_with(cluster, at="timestamp", day="timestamp", zoned="timestamp")
    names = {"at": "IsoTimestamp", "zoned": "ZonedTimestamp"}
    fields = [{"field": field, "name": f"io.debezium.time.{name}"} for field, name in names.items()]
    row = {"k": 1, "id": 1, "at": "2026-01-15T22:00:00Z", "day": "2026-01-15Z", "zoned": "2026-01-15T22:00:00Z"}
    read(cluster, broker, table, [{"schema": {"fields": fields}, "payload": row}], "--timezone=America/New_York")
    hours = [values(cluster, table, column)[0][:13] for column in ("at", "day", "zoned")]
    assert hours == ["2026-01-16T03", "2026-01-15T05", "2026-01-15T22"]


def test_a_later_zone_moves_dates_or_is_refused(cluster: Cluster, broker: Broker) -> None:
    table, row = create_with(cluster, v="timestamp"), {"k": 1, "id": 1, "v": "2026-01-15"}
    url = read(cluster, broker, table, [row])
    with following(cluster, table, url, "--timezone=America/New_York") as follower:
        assert not catches_up(cluster, table, follower) or values(cluster, table)[0].startswith("2026-01-15T05")
    with following(cluster, table, url, "--timezone=America/New_York", "--copy-again") as follower:
        follower.until(lambda: values(cluster, table)[0].startswith("2026-01-15T05"))


def test_a_later_zone_counts_for_dates_if_none_is_stored(cluster: Cluster, broker: Broker) -> None:
    table, key = create_with(cluster, v="timestamp"), {"k": 1, "id": 1}
    url = read(cluster, broker, table, [{**key, "v": "2026-01-15T00:00:00Z"}])
    with following(cluster, table, url) as follower:
        follower.await_following()
    broker.topics[table][0].add({**key, "v": "2026-01-16"}, key)
    with following(cluster, table, url, "--timezone=America/New_York") as follower:
        follower.until(lambda: values(cluster, table)[0].startswith("2026-01-16"))
    assert values(cluster, table) == ["2026-01-16T05:00:00Z"]


@pytest.mark.xfail(strict=True, reason="Debian 12 has 2.0.2, which repeats the client's nonce")
def test_the_library_can_log_in_to_kafka_4_with_scram() -> None:
    linked = subprocess.check_output(["ldd", TALLYHOST.with_name("tallyhost-follow")], text=True).split()
    assert ctypes.CDLL(linked[linked.index("librdkafka.so.1") + 2]).rd_kafka_version() >= 0x02060100


def test_a_topic_that_is_read_anew_keeps_the_keys_of_its_dates(cluster: Cluster, broker: Broker) -> None:
    columns = [{"name": "id", "type": "timestamp"}, *MOVING["columns"][1:]]
    topic = Topic(cluster, broker, {**VERSIONS, "columns": columns})
    topic.log.add({"id": "2026-01-15", "account": 7, "step": 1})
    topic.read()
    topic.read("--timezone=Europe/Paris")
    for _ in range(2):
        topic.end()
        assert topic.read("--timezone=Europe/Paris") == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it takes the marker of a commit for compaction's gap")
def test_a_late_change_may_follow_the_marker_of_a_commit(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, VERSIONS)
    broker.create(topic.table, policy="compact")
    (log,) = broker.topics[topic.table]
    topic.read()
    for step in 5, 4:
        log.add({**KEY, "step": step}, KEY, flags=IN_TRANSACTION)
        log.commit()
    assert topic.read() == [5]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its row cannot be looked up, and others may have written"
)
def test_a_topic_with_versions_may_begin_with_a_short_tombstone(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, VERSIONS)
    topic.log.add(None, {"id": 2})
    topic.send(1)
    assert topic.read() == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a first reading watches the rows' partitions")
def test_a_row_in_two_partitions_stops_a_later_reading(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING, partitions=2)
    topic.read()
    for step, log in enumerate(topic.logs):
        log.add({**KEY, "step": step}, KEY)
    with following(cluster, topic.table, topic.url) as follower:
        assert not catches_up(cluster, topic.table, follower)
