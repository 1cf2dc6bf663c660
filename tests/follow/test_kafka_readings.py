"""A topic is read into a table that has rows already."""

import time
from datetime import datetime

import pytest
from broker import Broker
from conftest import StartCluster
from feeds import MOVING, as_object, stored
from harness import Cluster, eventually
from servers import catches_up, following
from small_tables import create
from test_debezium_events import KEY, noted, with_columns
from test_follow_kafka import UNCHANGED
from test_kafka_history import broker

__all__ = ["broker"]


class Topic:
    """It has the plain versions of one row, and a new table of its own."""

    def __init__(self, cluster: Cluster, broker: Broker) -> None:
        self._cluster = cluster
        self.table = create(cluster, {**MOVING, "version_by": "step"})
        self.url = broker.create(self.table)
        (self.log,) = broker.topics[self.table]

    def send(self, *steps: int | None) -> None:
        """None is a tombstone."""
        for step in steps:
            self.log.add(as_object((1, 7, step)) if step else None, {"id": 1, "account": 7})

    def write_as_client(self, step: int) -> None:
        path = f"/v1/tables/{self.table}/rows?on_conflict=replace"
        self._cluster.retrying("POST", path, [as_object((1, 7, step))]).ok()

    def versions(self) -> list[int]:
        return [step for _, _, step in stored(self._cluster, self.table)]

    def read(self, *flags: str) -> list[int]:
        with following(self._cluster, self.table, self.url, *flags) as follower:
            follower.await_following()
            started = time.time()

            def is_current() -> bool:
                sources = self._cluster.retrying("GET", f"/v1/tables/{self.table}/sources").ok()["sources"]
                ends = [one["followed"]["current_to"] for one in sources if one.get("followed")]
                return any(datetime.fromisoformat(end).timestamp() > started for end in ends)

            follower.until(is_current)
            follower.stop()
        return self.versions()

    def end(self, *flags: str) -> None:
        self._cluster.cli("follow", self.table, self.url, "--end", *flags)


@pytest.mark.parametrize(
    ("first", "ends", "second"),
    [("", True, ""), ("", False, "--source=b"), ("--source=a", True, "--source=b"), ("--source=a", False, "")],
)
@pytest.mark.parametrize("expired", [0, 1])
def test_a_new_reading_keeps_a_reborn_row_that_a_client_updated(
    cluster: Cluster, broker: Broker, first: str, ends: bool, second: str, expired: int
) -> None:
    topic = Topic(cluster, broker)
    topic.send(1, None, 2)
    assert topic.read(*first.split()) == [2]
    topic.write_as_client(3)
    topic.log.first = expired
    if ends:
        topic.end(*first.split())
    assert topic.read(*second.split()) == [3]


def test_a_reading_that_is_given_up_passes_on_what_was_read_before(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker)
    topic.log.add({"id": "bad"})
    topic.send(1, None, 2)
    topic.read("--rejects=/dev/null")
    topic.write_as_client(3)
    topic.end()
    with following(cluster, topic.table, topic.url) as follower:
        assert "offset 0" in follower.failure()
    topic.end()
    with following(cluster, topic.table, topic.url) as follower:
        assert "offset 0" in follower.failure()
    assert topic.read("--rejects=/dev/null") == [3]


@pytest.mark.parametrize("unread", [(None,), (None, 2), (None, 3)], ids=str)
def test_a_tombstone_that_no_reading_has_had_erases_a_clients_row(
    cluster: Cluster, broker: Broker, unread: tuple[int | None, ...]
) -> None:
    topic = Topic(cluster, broker)
    topic.send(1, None, 2)
    topic.read()
    topic.write_as_client(5)
    topic.send(*unread)
    topic.end()
    assert not topic.read()
    topic.write_as_client(5)
    assert not topic.versions()


def test_a_delete_outlasts_the_repeat_of_a_client_that_is_ahead_of_the_topic(cluster: Cluster, broker: Broker) -> None:
    """Up to the tombstone, all is as with a mirror that lags."""
    topic = Topic(cluster, broker)
    topic.write_as_client(2)
    with following(cluster, topic.table, topic.url) as follower:
        assert catches_up(cluster, topic.table, follower)
        topic.send(1, None, 1)
        assert catches_up(cluster, topic.table, follower)
    topic.write_as_client(2)
    assert not topic.versions()


def test_a_topic_whose_record_a_rescue_has_lost_is_not_taken_for_new(
    start_cluster: StartCluster, broker: Broker
) -> None:
    cluster = start_cluster(nodes=3, partitions=1)
    table, empty = create(cluster, MOVING), create(cluster, MOVING)
    url, whole = broker.create("rescued", first=2), broker.create("whole")
    cluster.insert(table, [as_object((1, 1, 1))])  # What is left of the two expired messages once the record has gone.
    cluster.cli("table", "purge", table)  # It waits for every replica.
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
    for step in (1, 2):
        with following(cluster, table, url) as follower:
            assert not catches_up(cluster, table, follower)
            assert "declared lost" in follower.said()
        assert stored(cluster, table) == [(1, 1, 1)]
        broker.topics["rescued"][0].add(as_object((2, 2, step)))
    for number, (into, *arguments) in enumerate(
        [(table, url, "--skip-lost"), (table, url), (empty, url), (table, whole)]
    ):
        row = (3 + number, 3, 1)
        broker.topics[arguments[0].rpartition("/")[2]][0].add(as_object(row))
        with following(cluster, into, *arguments) as follower:
            follower.until(lambda into=into, row=row: row in stored(cluster, into))


def test_a_new_source_stops_after_a_rescue_if_compaction_has_dropped_a_message(
    start_cluster: StartCluster, broker: Broker
) -> None:
    cluster = start_cluster(nodes=3, partitions=1)
    table = create(cluster, MOVING)
    cluster.insert(table, [as_object((1, 1, 1))])
    cluster.cli("table", "purge", table)  # It waits for every replica.
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
    cut, whole = (broker.create(name, policy="compact") for name in ("cut", "whole"))
    for number in range(2, 8):
        broker.topics["cut" if number < 5 else "whole"][0].add(as_object((number, 7, 1)), {"id": number, "account": 7})
    del broker.topics["cut"][0].messages[0]
    with following(cluster, table, cut) as follower:
        assert not catches_up(cluster, table, follower)
        assert "declared lost" in follower.said()
    for last, *arguments in [(4, cut, "--skip-lost"), (7, whole)]:
        with following(cluster, table, *arguments) as follower:
            follower.until(lambda last=last: (last, 7, 1) in stored(cluster, table))


@pytest.mark.parametrize("made_again", [False, True])
def test_an_unread_tombstone_with_an_early_time_erases_a_clients_row(
    cluster: Cluster, broker: Broker, made_again: bool
) -> None:
    topic = Topic(cluster, broker)
    topic.send(2, 3)
    topic.read()
    topic.write_as_client(5)
    topic.end()
    if made_again:
        topic.log.messages.clear()
        topic.log.end = 0
    topic.log.add(None, {"id": 1, "account": 7}, ahead_ms=-3_600_000)
    topic.send(4)
    assert not topic.read()


@pytest.mark.parametrize("anew", [False, True])
def test_a_reject_that_is_read_twice_holds_up_no_later_update(cluster: Cluster, broker: Broker, anew: bool) -> None:
    table = create(cluster, {**with_columns(note="string"), "version_by": "step"})
    url = broker.create(table)

    def read(*messages: tuple) -> None:
        for step, note in messages:
            event = noted(1, step, note)
            if note == "bad":
                event["unknown"] = 1
            broker.topics[table][0].add(event, KEY)
        with following(cluster, table, url, "--rejects=/dev/null") as follower:
            assert catches_up(cluster, table, follower)

    read((1, "old"), (2, "bad"), (3, UNCHANGED))
    assert stored(cluster, table) == [(1, 7, 1)]
    read((4, "whole"))
    if anew:
        cluster.cli("follow", table, url, "--end")
    else:
        read((2, "bad"), (3, UNCHANGED), (4, "whole"))
    read((5, UNCHANGED))
    assert stored(cluster, table) == [(1, 7, 5)]
