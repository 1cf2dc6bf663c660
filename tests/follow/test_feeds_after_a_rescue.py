"""A partition that goes on from an older replica lacks changes that the feed's record counts as stored."""

from pathlib import Path

import pytest
from broker import Broker
from conftest import StartCluster
from feeds import MOVING, as_object, stored
from harness import eventually
from servers import following
from small_tables import create
from test_kafka_history import broker

__all__ = ["broker"]


def test_a_rescue_stops_a_follower_until_it_reads_anew(start_cluster: StartCluster, broker: Broker) -> None:
    cluster = start_cluster(nodes=5, partitions=10)
    tables = [create(cluster, MOVING) for _ in range(4)]
    url = broker.create("sales")
    rows = [(number, number, 1) for number in range(100)]

    def catch_up(count: int) -> None:
        (log,) = broker.topics["sales"]
        for row in rows[log.end : count]:
            log.add(as_object(row))
        for table in tables:
            follow(table, count)

    def follow(table: str, count: int) -> None:
        with following(cluster, table, url) as follower:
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
    for table in tables:
        cluster.cli("follow", table, url, "--end")
    catch_up(len(rows))


def test_a_feed_outlasts_the_restore_of_a_rescued_cluster(
    start_cluster: StartCluster, broker: Broker, tmp_path: Path
) -> None:
    cluster = start_cluster(nodes=3, partitions=1)
    table, url = create(cluster, MOVING), broker.create("restored")
    older = create(cluster, MOVING)

    def follow(number: int, table: str = table) -> None:
        broker.topics["restored"][0].add(as_object((number, number, 1)))
        with following(cluster, table, url) as follower:
            follower.until(lambda: len(stored(cluster, table)) == number)
            follower.stop()

    follow(1, older)
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
    follow(1)
    for number in (2, 3):
        cluster.cli("backup", backup := tmp_path / f"backup{number}")
        cluster = start_cluster(nodes=1, partitions=number - 1)
        cluster.cli("restore", backup)
        follow(number)
        with following(cluster, older, url) as follower:
            assert "declared lost" in follower.failure()


@pytest.mark.parametrize(
    ("name", "resends"), [("log.csv", True), ("log.csv", False), ("log.csv.1", True), ("log.csv.1", False)]
)
def test_a_rescue_stops_the_follower_of_a_folder_with_keys(
    start_cluster: StartCluster, tmp_path: Path, name: str, resends: bool
) -> None:
    cluster = start_cluster(nodes=3, partitions=1)
    table, folder = create(cluster, MOVING), tmp_path / "folder"
    folder.mkdir()
    (folder / "log.csv").write_text("id,account,step\n")

    def follow(file: str, number: int, first: int, *flags: str) -> None:
        with (folder / file).open("a") as log:
            log.write(f"{number},1,1\n")
        with following(cluster, table, folder, *flags) as follower:
            follower.until(lambda: stored(cluster, table) == [(n, 1, 1) for n in range(first, number + 1)])
            follower.stop()

    follow("log.csv", 1, 1)
    cluster.retrying("DELETE", f"/v1/tables/{table}/rows?key=1").ok()  # As if the rescue had lost it.
    cluster.kill(2, 3)
    eventually(lambda: cluster.cli("declare-lost", 2, 3, "--yes", check=False).returncode == 0)
    (folder / "log.csv").rename(folder / name)
    for _ in range(2):
        with following(cluster, table, folder) as follower:
            assert "declared lost" in follower.failure()
    if resends:
        cluster.cli("load", table, folder / name, "--resend", "--on-conflict=replace")
    follow(name, 2, first := 1 if resends else 2, *([] if resends else ["--some-gone"]))
    follow(name, 3, first)
