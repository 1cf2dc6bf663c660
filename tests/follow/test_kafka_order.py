"""A table has one order: that of its versions, or that of the offsets of the topic which it mirrors."""

import re
from pathlib import Path
from typing import Any

import pytest
from broker import Broker
from exports import table_rows
from feeds import MOVING, NUMBERED, as_object, stored
from harness import Cluster, Response
from servers import catches_up, following, rejects_in
from small_tables import create
from test_debezium_events import KEY, noted, with_columns
from test_follow_kafka import FULL
from test_kafka_history import add_rows, broker

__all__ = ["broker"]

VERSIONS = {**MOVING, "version_by": "step"}
TRUNCATION = {"op": "t", "source": {}}


class Topic:
    """It has a new table of its own. The methods that take steps are about one row."""

    def __init__(self, cluster: Cluster, broker: Broker, schema: dict[str, Any], partitions: int = 1) -> None:
        self._cluster = cluster
        self.table = create(cluster, schema)
        self.url = broker.create(self.table, partitions)
        self.logs = broker.topics[self.table]
        self.log = self.logs[0]

    def send(self, *steps: int | None) -> None:
        """None is a tombstone, and a negative number a delete of that version."""
        for step in steps:
            self.log.add(step and {**KEY, "step": abs(step), "__deleted": step < 0}, KEY)

    def write_as_client(self, step: int) -> Response:
        path = f"/v1/tables/{self.table}/rows?on_conflict=replace"
        return self._cluster.retrying("POST", path, [as_object((1, 7, step))])

    def steps(self) -> list[int]:
        return [step for _, _, step in stored(self._cluster, self.table)]

    def read(self, *flags: object) -> list[int]:
        with following(self._cluster, self.table, self.url, FULL, *flags) as follower:
            follower.await_following()
            assert catches_up(self._cluster, self.table, follower), follower.said()
            follower.stop()
        return self.steps()

    def refusal(self, *flags: object) -> str:
        with following(self._cluster, self.table, self.url, FULL, "--rejects=/dev/null", *flags) as follower:
            return follower.failure()

    def end(self) -> None:
        self._cluster.cli("follow", self.table, self.url, "--end")


def test_a_mirror_that_lags_keeps_rows_that_were_made_again(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    topic.write_as_client(2).ok()
    assert topic.read("--keep-rows") == [2]
    topic.send(1, None, 2)
    assert topic.read() == [2]


@pytest.mark.parametrize("messages", [(1, None, 2), (None, 2), (None,)], ids=str)
def test_an_unread_repeat_of_the_stored_version_revives_no_row(
    cluster: Cluster, broker: Broker, messages: tuple[int | None, ...]
) -> None:
    """Nothing says whether the client's row is from before the tombstone, so the user does."""
    topic = Topic(cluster, broker, VERSIONS)
    topic.write_as_client(2).ok()
    topic.send(*messages)
    for _ in range(2):
        assert f"offset {messages.index(None)} of partition 0: a message without a value" in topic.refusal()
    assert topic.steps() == [2]
    cluster.retrying("POST", f"/v1/tables/{topic.table}/deletions", [KEY]).ok()
    assert topic.read() == []


def test_a_skipped_tombstone_leaves_its_row(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, VERSIONS)
    topic.send(1, None)
    assert "--skip-lost" in topic.refusal()
    assert topic.read("--skip-lost") == [1]


def test_a_tombstone_of_an_absent_row_is_passed_over(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, VERSIONS)
    topic.send(None, 1, -1)
    add_rows(topic.log, [2])
    topic.send(None, None, 3)
    with following(cluster, topic.table, topic.url, FULL) as follower:
        follower.until(lambda: 3 in topic.steps())
    assert topic.read() == [3, 1]


@pytest.mark.parametrize("expired", [0, 1])
def test_a_new_reading_keeps_a_reborn_row_that_a_client_updated(cluster: Cluster, broker: Broker, expired: int) -> None:
    topic = Topic(cluster, broker, VERSIONS)
    topic.send(1, -1, None, 2)
    assert topic.read() == [2]
    topic.write_as_client(3).ok()
    topic.log.first = expired
    topic.end()
    assert topic.read() == [3]


def test_a_delete_outlasts_the_repeat_of_a_client_that_is_ahead_of_the_topic(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, VERSIONS)
    topic.write_as_client(2).ok()
    topic.send(1, -2, None, 1, 2)
    assert topic.read() == []
    topic.write_as_client(2).ok()
    assert topic.steps() == []


@pytest.mark.parametrize("schema", [MOVING, VERSIONS], ids=["offsets", "versions"])
def test_a_reject_removes_its_row_only_from_a_mirror(
    cluster: Cluster, broker: Broker, schema: dict[str, Any], tmp_path: Path
) -> None:
    topic, flags = Topic(cluster, broker, schema), ("--rejects", tmp_path / "rejects")
    topic.send(1)
    topic.log.add({**KEY, "step": "bad"}, KEY)
    assert topic.read(*flags) == ([] if schema is MOVING else [1])
    topic.send(3)
    topic.log.add({**KEY, "step": "bad"}, KEY)  # The connector repeats both.
    topic.send(3, 4)
    assert topic.read(*flags) == [4]
    assert len(rejects_in(tmp_path / "rejects")) == 2


def test_a_mirror_has_one_writer_until_its_end(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    topic.send(1)
    assert topic.read() == [1]
    assert topic.write_as_client(2).status == 409
    assert f"kafka:{topic.table}" in topic.refusal("--source=second", "--keep-rows")
    cluster.retrying("POST", f"/v1/tables/{topic.table}/deletions", [KEY]).ok()
    assert topic.read() == []
    topic.end()
    topic.write_as_client(2).ok()


def test_a_first_start_takes_no_rows_unasked(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    topic.write_as_client(5).ok()
    add_rows(topic.log, [2])
    said = topic.refusal()
    assert "--keep-rows" in said and "--copy-again" in said
    assert cluster.retrying("GET", f"/v1/tables/{topic.table}/sources").ok()["sources"] == []
    topic.write_as_client(6).ok()
    assert topic.read("--keep-rows") == [6, 1]
    assert topic.read("--copy-again") == [1]


def test_a_copy_that_fails_leaves_the_rows(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    topic.write_as_client(5).ok()
    add_rows(topic.log, [2])
    topic.log.add(b"bad")
    with following(cluster, topic.table, topic.url, "--copy-again") as follower:
        assert "--rejects" in follower.failure()
    topic.write_as_client(6).ok()
    assert topic.steps() == [6]


def test_a_truncation_empties_a_mirror(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    for step in (1, 2, 3):
        add_rows(topic.log, [step], step)
        topic.log.add(TRUNCATION)
    add_rows(topic.log, [4], 4)
    assert topic.read() == topic.read() == topic.read("--copy-again") == [4]
    assert topic.write_as_client(1).status == 409


def test_a_truncation_spares_kept_rows(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    topic.write_as_client(5).ok()
    topic.log.add(TRUNCATION)
    add_rows(topic.log, [2])
    assert "--copy-again" in topic.refusal("--keep-rows") and topic.steps() == [5]
    assert topic.read("--keep-rows", "--copy-again") == [1]
    topic.log.add(TRUNCATION)
    assert topic.read() == []


@pytest.mark.parametrize(("schema", "partitions"), [(VERSIONS, 1), (MOVING, 2)])
def test_a_truncation_without_an_order_stops_it(
    cluster: Cluster, broker: Broker, schema: dict[str, Any], partitions: int
) -> None:
    topic = Topic(cluster, broker, schema, partitions)
    topic.send(1)
    topic.log.add(TRUNCATION)
    assert "a truncation has no" in topic.refusal()
    assert topic.read("--skip-lost") == [1]


@pytest.mark.parametrize("schema", [MOVING, VERSIONS, NUMBERED], ids=["offsets", "versions", "no key"])
def test_only_a_mirror_stops_when_its_topic_gains_partitions(
    cluster: Cluster, broker: Broker, schema: dict[str, Any]
) -> None:
    topic = Topic(cluster, broker, schema)
    topic.send(1)
    with following(cluster, topic.table, topic.url) as follower:
        assert catches_up(cluster, topic.table, follower)
        with broker.lock:
            topic.logs.append(type(topic.log)())
            add_rows(topic.logs[0], [2], 2)
            add_rows(topic.logs[1], [3], 3)
        if schema is not MOVING:
            follower.until(lambda: topic.steps() == [1, 2, 3])
            return
        assert "has grown from 1 to 2 partitions" in follower.failure()
    assert topic.steps() == [1]
    assert topic.read("--skip-lost") == [1, 2, 3]


def test_only_a_bare_tombstone_beside_versions_takes_the_right_to_read(cluster: Cluster, broker: Broker) -> None:
    cluster.cli("principal", "put", "writer", "--write", "*")
    token = ("--token", cluster.cli("token", "create", "writer").stdout.strip())
    mirror, versions = Topic(cluster, broker, MOVING), Topic(cluster, broker, VERSIONS)
    mirror.log.add(TRUNCATION)
    for topic in (mirror, versions):
        topic.send(1, -1, None, 2)
        assert topic.read(*token) == [2]
    assert mirror.read(*token, "--copy-again") == [2]
    versions.send(None)
    assert "passes only if the table lacks its row" in versions.refusal(*token)


def test_a_table_that_others_replace_gets_its_topic_again(cluster: Cluster, broker: Broker, tmp_path: Path) -> None:
    topic = Topic(cluster, broker, VERSIONS)
    topic.send(2)
    (file := tmp_path / "rows.csv").write_text("id,account,step\n1,7,1\n2,7,5\n")
    with following(cluster, topic.table, topic.url) as follower:
        follower.until(topic.steps)
        cluster.cli("load", topic.table, "--replace", file)
        assert "dropped or replaced" in follower.failure()
    assert topic.steps() == [1, 5]
    assert topic.read() == [2, 5]


def test_a_change_with_the_stored_version_is_named(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, {**with_columns(note="string"), "version_by": "step"}, partitions=2)
    add_rows(topic.logs[0], range(10, 50))
    for step, note in [(1, "open"), (2, "paid"), (1, "open"), (2, "paid"), (2, "charged back")]:
        topic.logs[1].add(noted(1, step, note), KEY)
    with following(cluster, topic.table, topic.url) as follower:
        assert re.findall(r"offset \d+ of partition \d+", follower.failure()) == ["offset 4 of partition 1"]
    assert (1, 7, 2, "paid") in table_rows(cluster, topic.table)


def test_the_end_of_another_source_is_no_success(cluster: Cluster, broker: Broker) -> None:
    topic = Topic(cluster, broker, MOVING)
    topic.read()
    assert f"mirror of kafka:{topic.table}," in topic.refusal("--source=other", "--end")
    topic.end()
    assert "does not follow" in cluster.cli("follow", topic.table, topic.url, "--end").stdout
