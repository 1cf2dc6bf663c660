"""Each of these shows an open bug."""

import pytest
from broker import Broker
from feeds import stored
from harness import Cluster, eventually
from servers import following, report_of
from small_tables import create
from test_debezium_events import KEY, LAST, noted, with_columns
from test_follow_kafka import UNCHANGED
from test_kafka_history import VERSIONED, add_rows, broker, change
from test_kafka_transactions import add_after_a_gap

__all__ = ["broker"]


@pytest.mark.xfail(reason="the gap may have had a delete", raises=AssertionError, strict=True)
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
    add_after_a_gap(log, change("u", 2), KEY)
    add_rows(log, [9])
    with following(cluster, table, url) as follower:
        follower.until(lambda: LAST in stored(cluster, table))
    assert stored(cluster, table) == [(1, 7, 3), LAST]


@pytest.mark.xfail(reason="a gap within a short lag is taken for a transaction's", raises=AssertionError, strict=False)
def test_a_compaction_just_behind_a_live_follower_stops_it(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, with_columns(note="string"))
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    log.add(noted(1, 1, "old"), KEY)
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table) and report_of(cluster, table).get("copying") is False)
        with broker.lock:
            log.add(noted(1, 2, "new"), KEY)
            log.add(noted(1, 3, UNCHANGED), KEY)
            log.compact()
        eventually(lambda: follower.process.poll() is not None or stored(cluster, table) == [(1, 7, 3)])
    assert stored(cluster, table) == [(1, 7, 1)]
