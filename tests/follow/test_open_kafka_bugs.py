"""Each of these shows an open bug."""

import pytest
from broker import Broker
from feeds import stored
from harness import Cluster, eventually
from servers import catches_up, following, report_of
from small_tables import create
from test_debezium_events import KEY, noted, with_columns
from test_follow_kafka import UNCHANGED
from test_kafka_history import VERSIONED, broker, change
from test_kafka_readings import Topic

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


@pytest.mark.xfail(reason="a row that was made again leaves the same log", raises=AssertionError, strict=True)
def test_a_repeat_after_a_compaction_of_unread_messages_is_stale(cluster: Cluster, broker: Broker) -> None:
    table = create(cluster, VERSIONED)
    url = broker.create(table, policy="compact")
    (log,) = broker.topics[table]
    log.add(change("c", 3), KEY)
    with following(cluster, table, url) as follower:
        follower.until(lambda: stored(cluster, table))
        follower.stop()
    for _ in range(2):
        log.add(change("u", 2), KEY)
    log.compact()
    with following(cluster, table, url) as follower:
        catches_up(cluster, table, follower)
    assert stored(cluster, table) == [(1, 7, 3)]


@pytest.mark.xfail(reason="that message seems to have given the stored row", raises=AssertionError, strict=True)
def test_an_unread_repeat_of_the_stored_version_revives_no_row(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker)
    topic.write_as_client(5)
    topic.send(None, 5)
    assert not topic.read()
