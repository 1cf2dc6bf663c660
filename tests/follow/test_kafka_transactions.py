"""The offsets that transactions leave out of a compacted topic are not taken for losses."""

from pathlib import Path
from typing import Any

import pytest
from broker import IN_TRANSACTION, Broker, Log
from feeds import MOVING, as_object, stored
from harness import Cluster, eventually
from servers import following, report_of
from small_tables import create
from test_debezium_events import KEY, LAST, noted, with_columns
from test_follow_kafka import UNCHANGED
from test_kafka_history import VERSIONED, add_rows, broker, change

__all__ = ["broker"]
OTHER = (8, 8, 8)


def add_after_a_gap(log: Log, value: Any, key: Any) -> None:
    log.add(b"aborted", flags=IN_TRANSACTION)
    log.abort()
    log.add(value, key)


@pytest.mark.parametrize("steps", [(2, 3, 2), (3, 1, 2)])
@pytest.mark.parametrize("compacted", [0, 1])
def test_a_gap_lets_no_repeated_version_in(
    cluster: Cluster, broker: Broker, steps: tuple[int, ...], compacted: int
) -> None:
    table = create(cluster, {**with_columns(note="string"), "version_by": "step"})
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    for step in steps:
        log.end += compacted
        add_after_a_gap(log, change("u", step), KEY)
    add_rows(log, [9])
    with following(cluster, table, url) as follower:
        follower.until(lambda: LAST in stored(cluster, table))
    assert stored(cluster, table) == [(1, 7, 3), LAST]


def test_a_follower_stays_live_when_its_table_gets_a_column(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, MOVING)
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    add_rows(log, [1])
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table) and report_of(cluster, table).get("copying") is False)
        with broker.lock:
            cluster.retrying("PUT", f"/v1/tables/{table}", with_columns(note="string")).ok()
            add_after_a_gap(log, as_object(LAST), {"id": 9})
        follower.until(lambda: LAST in stored(cluster, table))


@pytest.mark.parametrize("is_first", [True, False])
def test_no_gap_stops_it_within_the_lag_of_compaction(
    cluster: Cluster, broker: Broker, tmp_path: Path, is_first: bool
) -> None:
    table = create(cluster, MOVING)
    settings, least_age = tmp_path / "settings", "min.compaction.lag.ms=86400000\n"
    arguments = [broker.create(table, policy="compact"), "--kafka-config", settings]
    (log,) = broker.topics[table]
    add_rows(log, [1])
    settings.write_text(least_age + "delete.retention.ms=86400000")
    if not is_first:
        with following(cluster, table, *arguments) as follower:
            follower.until(lambda: stored(cluster, table) and report_of(cluster, table).get("copying") is False)
        settings.write_text(least_age + "delete.retention.ms=1")
    add_after_a_gap(log, as_object(LAST), {"id": 9})
    with following(cluster, table, *arguments) as follower:
        follower.until(lambda: LAST in stored(cluster, table))


@pytest.mark.parametrize("compacted", [0, 1])
def test_a_repeat_after_a_stop_and_a_gap_is_stale(cluster: Cluster, broker: Broker, compacted: int) -> None:
    table = create(cluster, VERSIONED)
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    log.add(change("c", 3), KEY)
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table))
        follower.stop()
    log.end += compacted
    add_after_a_gap(log, change("u", 2), KEY)
    add_rows(log, [9])
    with following(cluster, table, url) as follower:
        follower.until(lambda: LAST in stored(cluster, table))
    assert stored(cluster, table) == [(1, 7, 3), LAST]


def add_transactions(log: Log) -> None:
    for step in range(30):
        log.add(as_object(OTHER), {"id": 8}, flags=IN_TRANSACTION)
        (log.commit if step % 7 else log.abort)()


def test_a_repeat_after_a_gap_is_stale_though_its_key_has_expired(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, VERSIONED)
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    log.add(change("c", 3), KEY)
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table))
        follower.stop()
    log.first = 1
    del log.messages[0]
    add_transactions(log)
    add_after_a_gap(log, change("u", 2), KEY)
    add_rows(log, [9])
    with following(cluster, table, url) as follower:
        follower.until(lambda: LAST in stored(cluster, table))
    assert stored(cluster, table) == [(1, 7, 3), OTHER, LAST]


@pytest.mark.parametrize("markers_first", [False, True])
def test_markers_hide_no_dropped_delete_beside_them(cluster: Cluster, broker: Broker, markers_first: bool) -> None:
    table = create(cluster, VERSIONED)
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    log.add(change("c", 3), KEY)
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table))
        follower.stop()
    add_transactions(log)
    for is_marker in (markers_first, not markers_first):
        if is_marker:
            log.add(b"aborted", flags=IN_TRANSACTION)
            log.abort()
        else:
            log.end += 1  # The delete.
    log.add(change("c", 2), KEY)
    del log.messages[0]
    add_rows(log, [9])
    with following(cluster, table, url) as follower:
        follower.until(lambda: LAST in stored(cluster, table))
    assert stored(cluster, table) == [(1, 7, 2), OTHER, LAST]


def test_a_raised_compaction_lag_hides_no_gap(cluster: Cluster, broker: Broker, tmp_path: Path) -> None:
    table = create(cluster, with_columns(note="string"))
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    log.add(noted(1, 1, "old"), KEY)
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table) and report_of(cluster, table).get("copying") is False)
        follower.stop()
    log.add(noted(1, 2, "new"), KEY)
    log.add(noted(1, 3, UNCHANGED), KEY)
    log.compact()
    (tmp_path / "settings").write_text("min.compaction.lag.ms=86400000\ndelete.retention.ms=86400000")
    with following(cluster, table, url, "--kafka-config", tmp_path / "settings") as follower:
        eventually(lambda: follower.process.poll() is not None or stored(cluster, table) == [(1, 7, 3)])
    assert stored(cluster, table) == [(1, 7, 1)]
