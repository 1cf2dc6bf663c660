"""Each of these shows an open bug."""

import pytest
from broker import Broker
from feeds import stored
from harness import Cluster
from servers import following
from small_tables import create
from test_debezium_events import KEY, LAST, with_columns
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
    add_after_a_gap(log, change("u", 2), KEY)
    add_rows(log, [9])
    with following(cluster, table, url) as follower:
        follower.until(lambda: LAST in stored(cluster, table))
    assert stored(cluster, table) == [(1, 7, 3), LAST]
