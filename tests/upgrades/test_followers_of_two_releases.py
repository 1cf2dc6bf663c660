"""This release's follower goes on where that of 0.8.0 was stopped, and the latter is refused.

To make the fixture, run this file with TALLYHOST_BUILD set to the bundle of 0.8.0."""

import contextlib
import tarfile
import tempfile
from pathlib import Path

import pytest
from broker import Broker
from conftest import StartCluster
from feeds import MOVING, NUMBERED
from format_fixtures import FIXTURES, keep_data_folder, without_owner
from harness import Cluster
from servers import catches_up, following
from small_tables import create
from test_kafka_history import broker
from test_old_feeds import Upgraded

__all__ = ["broker"]

TABLES = {"mirror": MOVING, "versions": {**MOVING, "version_by": "step"}, "numbered": NUMBERED, "ended": MOVING}
FULL = "--replica-identity=full"


def send(broker: Broker, operation: str | None, number: int, step: object = 1) -> None:
    """A message has the same bytes in every run. A step is a text, in which 1.000 may be a thousand."""
    key = {"id": number, "account": 7}
    event = operation and {"op": operation, "before" if operation == "d" else "after": {**key, "step": str(step)}}
    broker.topics["sales"][number % 2].add(event, key, time_ms=1_772_359_200_000)


def make_topic(broker: Broker) -> str:
    """As 0.8.0 has read it. It ends between a delete and its tombstone, both of which are repeats."""
    url = broker.create("sales", partitions=2)
    for event in [("c", 1, 1), ("c", 2, 1), ("c", 3, 1), ("d", 3, 1), (None, 3), ("c", 3, 2), ("d", 3, 1)]:
        send(broker, *event)
    return url


def make_fixture(cluster: Cluster, broker: Broker, out: Path) -> None:
    cluster.up(nodes=1, partitions=3)
    url = make_topic(broker)
    for table, schema in TABLES.items():
        cluster.create_table(table, schema)
        with following(cluster, table, url, FULL, "--decimal-mark=comma", "--rejects=/dev/null") as follower:
            assert catches_up(cluster, table, follower)
            follower.stop()
    cluster.cli("follow", "ended", url, "--end")
    keep_data_folder(cluster, out)


def test_topics_of_0_8_0_go_on(start_cluster: StartCluster, broker: Broker, tmp_path: Path) -> None:
    old, url = Upgraded(start_cluster, tmp_path, "topics-0.8.0"), make_topic(broker)

    def follow(table: str, *flags: str) -> list[tuple[int, int]]:
        with old.follow(table, url, FULL, "--rejects=/dev/null", *flags) as follower:
            follower.await_following()
            follower.until(lambda: 1000 in [row["step"] for row in old.rows(table, 7)])
            follower.stop()
        return sorted((row["id"], row["step"]) for row in old.rows(table, 7))

    old.ask("POST", "mirror/deletions", [{"id": 2, "account": 7}])  # It would return if the topic were read anew.
    send(broker, None, 3)
    send(broker, "c", 5, "1.000")
    assert follow("versions") == [(1, 1), (2, 1), (3, 2), (5, 1000)]
    assert follow("numbered") == [(1, 1), (2, 1), (3, 1), (3, 2), (5, 1000)]
    assert "--keep-rows" in old.refusal("mirror", url)
    assert follow("mirror", "--keep-rows") == follow("mirror") == [(1, 1), (5, 1000)]
    assert "source forget ended ended:kafka:sales" in old.refusal("ended", url, "--keep-rows")
    assert follow("ended", "--copy-again", "--decimal-mark=comma") == [(1, 1), (2, 1), (5, 1000)]


def test_a_topic_that_was_made_again_during_the_upgrade_stops(
    start_cluster: StartCluster, broker: Broker, tmp_path: Path
) -> None:
    old, url = Upgraded(start_cluster, tmp_path, "topics-0.8.0"), broker.create("sales", partitions=2)
    for number in range(20):
        send(broker, "c", number, 9)
    old.finish()
    assert "no longer has the message" in old.refusal("versions", url)


@pytest.mark.parametrize("headers", [{}, {"Tallyhost-Rescues": "0"}], ids=["0.7.0", "0.8.0"])
def test_a_follower_of_an_earlier_release_is_refused(cluster: Cluster, headers: dict[str, str]) -> None:
    table = create(cluster, MOVING)
    table_id = cluster.retrying("GET", f"/v1/tables/{table}").headers["tallyhost-table-id"]
    take_feed = bytes([4, 3, 7, *b"kafka:t", 2, 7, 1, 0])
    headers = {"Tallyhost-Table-Id": table_id, "Idempotency-Key": table, **headers}
    answer = cluster.retrying("POST", f"/v1/tables/{table}/sources", take_feed, headers=headers)
    assert answer.status == 409 and b"with the new program" in answer.body
    assert cluster.retrying("GET", f"/v1/tables/{table}/sources").ok()["sources"] == []


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, contextlib.closing(Broker()) as running:
        (kept := Path(scratch) / "out").mkdir()
        with contextlib.closing(Cluster(Path(scratch) / "cluster")) as old_cluster:
            make_fixture(old_cluster, running, kept)
        with tarfile.open(FIXTURES / "logs" / "topics-0.8.0.tar.xz", "w:xz") as archive:
            archive.add(kept, ".", filter=without_owner)
