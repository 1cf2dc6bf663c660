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


@pytest.mark.xfail(reason="a topic without a record counts as new", raises=AssertionError, strict=True)
def test_a_topic_whose_record_a_rescue_has_lost_is_not_taken_for_new(
    start_cluster: StartCluster, broker: Broker
) -> None:
    cluster = start_cluster(nodes=3, partitions=1)
    table, url = create(cluster, MOVING), broker.create("rescued", first=2)
    cluster.insert(table, [as_object((1, 1, 1))])  # What is left of the two expired messages once the record has gone.
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
    broker.topics["rescued"][0].add(as_object((3, 3, 1)))
    with following(cluster, table, url) as follower:
        assert not catches_up(cluster, table, follower)


def read_steps(cluster: Cluster, broker: Broker, table: str, url: str, *steps: int | None) -> None:
    """Adds plain versions of one row, with None for a tombstone, and follows to the end."""
    for step in steps:
        broker.topics[table][0].add(as_object((1, 7, step)) if step else None, {"id": 1, "account": 7})
    with following(cluster, table, url) as follower:
        if not catches_up(cluster, table, follower):
            pytest.fail(follower.said())


@pytest.mark.xfail(reason="the old tombstone keeps the client's version", raises=AssertionError, strict=True)
def test_a_new_reading_keeps_a_reborn_row_that_a_client_updated(cluster: Cluster, broker: Broker) -> None:
    url = broker.create(table := create(cluster, {**MOVING, "version_by": "step"}))
    read_steps(cluster, broker, table, url, 1, None, 2)
    cluster.retrying("POST", f"/v1/tables/{table}/rows?on_conflict=replace", [as_object((1, 7, 3))]).ok()
    cluster.cli("follow", table, url, "--end")
    read_steps(cluster, broker, table, url)
    assert stored(cluster, table)


@pytest.mark.xfail(reason="that message seems to have given the stored row", raises=AssertionError, strict=True)
def test_an_unread_repeat_of_the_stored_version_revives_no_row(cluster: Cluster, broker: Broker) -> None:
    url = broker.create(table := create(cluster, {**MOVING, "version_by": "step"}))
    cluster.insert(table, [as_object((1, 7, 5))])
    read_steps(cluster, broker, table, url, None, 5)
    assert not stored(cluster, table)
