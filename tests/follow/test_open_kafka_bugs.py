"""Each of these shows an open bug."""

from pathlib import Path

import pytest
from broker import Broker
from feeds import stored
from harness import Cluster, eventually
from servers import following, report_of
from small_tables import create
from test_debezium_events import KEY, LAST, noted, with_columns
from test_follow_kafka import UNCHANGED
from test_followed_values import schema_of, values
from test_kafka_history import add_rows, broker, change
from test_kafka_transactions import add_after_a_gap

__all__ = ["broker"]

VERSIONED = {**with_columns(note="string"), "version_by": "step"}


@pytest.mark.xfail(reason="the gap may have had a delete", raises=AssertionError, strict=True)
def test_a_repeat_after_a_stop_and_a_gap_is_stale(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, VERSIONED)
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    log.add(change("c", 3), KEY)
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table))
        follower.stop()
    add_after_a_gap(log, change("u", 2), KEY)
    add_rows(log, [9])
    with following(cluster, table, url) as follower:
        follower.until(lambda: LAST in stored(cluster, table))
    assert stored(cluster, table) == [(1, 7, 3), LAST]


@pytest.mark.xfail(reason="the stored keys do not name their zone", raises=AssertionError, strict=True)
def test_a_zone_that_no_record_keeps_doubles_no_row(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, schema_of("day", day="timestamp"))
    url = broker.create(table)
    (log,) = broker.topics[table]
    log.add({"id": 1, "day": "2026-03-01"})
    with following(cluster, table, url, "--timezone=Europe/Berlin") as follower:
        follower.until(lambda: values(cluster, table))
    cluster.cli("follow", table, url, "--end")
    cluster.cli("source", "forget", table, f"ended:kafka:{table}")
    log.add({"id": 2, "day": "2026-03-01"})
    with following(cluster, table, url) as follower:
        follower.until(lambda: values(cluster, table, 2))
        follower.stop()
    assert len(values(cluster, table)) == 1


@pytest.mark.xfail(reason="the present setting is taken to have always held", raises=AssertionError, strict=True)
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
