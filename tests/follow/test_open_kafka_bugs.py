"""Each of these shows an open bug."""

import pytest
from broker import Broker
from conftest import StartCluster
from feeds import MOVING, as_object, stored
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


@pytest.mark.xfail(reason="that message seems to have given the stored row", raises=pytest.fail.Exception, strict=True)
def test_an_unread_repeat_of_the_stored_version_revives_no_row(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker)
    topic.write_as_client(5)
    topic.send(None, 5)
    if topic.read():  # Its own assertions, as that the follower runs, are not expected to fail.
        pytest.fail("the row is back")


@pytest.mark.xfail(reason="the table is like one that was never followed", raises=AssertionError, strict=False)
def test_a_rescue_that_loses_a_topics_record_and_all_rows_stops_it(start_cluster: StartCluster, broker: Broker) -> None:
    cluster = start_cluster(nodes=3, partitions=1)
    table = create(cluster, MOVING)
    url = broker.create(table)
    (log,) = broker.topics[table]
    cluster.cli("table", "purge", table)  # It waits for every replica.
    cluster.kill(3)
    for number in (1, 2):
        log.add(as_object((number, 7, 1)))
    with following(cluster, table, url) as follower:
        follower.until(lambda: len(stored(cluster, table)) == 2)
    log.first = 1
    cluster.kill(1, 2)
    cluster.start(3)
    for node in (1, 2):
        cluster.wipe(node)
        cluster.start(node)
    eventually(lambda: cluster.cli("declare-lost", 1, 2, "--yes", "--keep-tokens", check=False).returncode == 0)
    with following(cluster, table, url) as follower:
        assert not catches_up(cluster, table, follower), f"it is current with {stored(cluster, table)}"
