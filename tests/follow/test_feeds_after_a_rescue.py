"""A partition that goes on from an older replica lacks changes that the feed's record counts as stored."""

from pathlib import Path

import pytest
from broker import Broker
from conftest import StartCluster
from feeds import MOVING, as_object, stored
from harness import eventually
from servers import catches_up, following
from small_tables import create
from test_kafka_history import broker

__all__ = ["broker"]


def test_a_rescue_stops_a_follower_until_it_reads_anew(start_cluster: StartCluster, broker: Broker) -> None:
    cluster = start_cluster(nodes=5, partitions=10)
    tables = [create(cluster, schema) for schema in [MOVING, {**MOVING, "version_by": "step"}] * 2]
    url = broker.create("sales")
    rows = [(number, number, 1) for number in range(100)]

    def catch_up(count: int) -> None:
        (log,) = broker.topics["sales"]
        for row in rows[log.end : count]:
            log.add(as_object(row))
        for table in tables:
            follow(table, count)

    def follow(table: str, count: int, *flags: str) -> None:
        with following(cluster, table, url, *flags) as follower:
            follower.await_following()
            follower.until(lambda: stored(cluster, table) == rows[:count])
            follower.stop()

    catch_up(1)
    status = eventually(lambda: (now := cluster.status()) and all(one["leader"] for one in now["partitions"]) and now)
    keepers = status["catalog"]["replicas"]
    group = next(one["replicas"] for one in status["partitions"] if set(one["replicas"]) != set(keepers))
    survivor, *lost = sorted(group, key=lambda node: node not in keepers)
    cluster.stop(survivor)
    catch_up(len(rows))
    with following(cluster, tables[0], url) as running:
        running.await_following()
        cluster.kill(*lost)
        cluster.start(survivor)
        eventually(lambda: cluster.cli("declare-lost", *lost, "--yes", check=False).returncode == 0)
        running.failure()
    for table in tables:
        with following(cluster, table, url) as follower:
            assert "declared lost" in follower.failure()
    with following(cluster, tables[0], url, "--skip-lost") as follower:
        follower.await_following()
    for mirror in tables[::2]:
        follow(mirror, len(rows), "--copy-again")
    for table in tables[1::2]:
        cluster.cli("follow", table, url, "--end")
        assert "declared lost" in cluster.cli("follow", table, url, check=False).stderr
        follow(table, len(rows), "--skip-lost")
    catch_up(len(rows))


def test_a_feed_outlasts_the_restore_of_a_rescued_cluster(
    start_cluster: StartCluster, broker: Broker, tmp_path: Path
) -> None:
    cluster = start_cluster(nodes=3, partitions=1)
    older, url = create(cluster, MOVING), broker.create("restored")

    def follow(number: int, table: str) -> None:
        broker.topics["restored"][0].add(as_object((number, number, 1)))
        with following(cluster, table, url) as follower:
            follower.until(lambda: len(stored(cluster, table)) == number)
            follower.stop()

    follow(1, older)
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
    table = create(cluster, MOVING)
    follow(1, table)
    for number in (2, 3):
        cluster.cli("backup", backup := tmp_path / f"backup{number}")
        cluster = start_cluster(nodes=1, partitions=number - 1)
        cluster.cli("restore", backup)
        follow(number, table)
        with following(cluster, older, url) as follower:
            assert "declared lost" in follower.failure()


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
    for _ in range(2):
        with following(cluster, table, url) as follower:
            assert "declared lost" in follower.failure()
    for flags in (["--skip-lost"], []):
        with following(cluster, table, url, *flags) as follower:
            assert catches_up(cluster, table, follower), follower.said()
    assert stored(cluster, table) == [(2, 7, 1)]


def test_the_word_for_one_topic_opens_the_table_to_no_other(start_cluster: StartCluster, broker: Broker) -> None:
    cluster = start_cluster(nodes=3, partitions=1)
    table = create(cluster, {**MOVING, "version_by": "step"})
    first, second, new = map(broker.create, ["first", "second", "new"])
    for url in (first, second):
        with following(cluster, table, url) as follower:
            follower.await_following()
    cluster.cli("table", "purge", table)  # It waits for every replica.
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
    with following(cluster, table, first, "--skip-lost") as follower:
        follower.await_following()
    for url in (second, new):
        assert "declared lost" in cluster.cli("follow", table, url, check=False).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a follower leaves bad rows out")
def test_a_file_with_a_rejected_row_can_be_adopted(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=3, partitions=1)
    table = create(cluster, MOVING)
    (folder := tmp_path / "in").mkdir()
    (folder / "till.csv").write_text("id,account,step\n1,1,1\n2,2,many\n")
    with following(cluster, table, folder, "--rejects", tmp_path / "rejects") as follower:
        follower.until(lambda: stored(cluster, table))
        follower.stop()
    cluster.cli("table", "purge", table)  # It waits for every replica.
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
    cluster.cli("source", "adopt", table, folder)
