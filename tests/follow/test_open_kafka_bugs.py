"""Each of these shows an open bug."""

import pytest
from broker import Broker
from feeds import stored
from harness import Cluster, eventually
from servers import following, report_of
from small_tables import create
from test_debezium_events import KEY, noted, with_columns
from test_follow_kafka import UNCHANGED
from test_kafka_history import broker

__all__ = ["broker"]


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
