"""A follower goes on in a restored cluster, from whatever moment was restored."""

import contextlib
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from feeds import MOVING, NUMBERED, KafkaFeed, stored
from harness import Cluster, eventually
from pairs import Pair, server
from relay import relay
from servers import Kafka, Postgres, following

__all__ = ["server"]


def test_no_read_sees_half_of_a_transaction_that_a_restore_has_cut(
    start_cluster: StartCluster, server: Postgres, tmp_path: Path
) -> None:
    pair = Pair(start_cluster(nodes=1, partitions=3), server)
    moments: list[str] = []
    batches: list[bytes] = []
    pair.cluster.cli("archive", "start", tmp_path / "archive")

    def admit(_method: str, _path: str, body: bytes) -> bool:
        if len(body) > 100_000:
            batches.append(body)
        if len(batches) == 2 and not moments:
            moments.append(datetime.now(UTC).isoformat())
            time.sleep(0.1)
            pair.cluster.cli("backup", tmp_path / "backup")
        return len(batches) < 2

    with relay(pair.cluster, admit) as url, pair.follow("--url", url, "--token", pair.cluster.token) as follower:
        follower.await_following()
        pair.run("insert into $ select n, n, 1 from generate_series(1, 150000) n")
        assert "cut short" in follower.failure()
    pair.cluster.cli("archive", "stop")

    for copy in ([tmp_path / "backup"], [tmp_path / "archive", "--to", moments[0]]):
        refused = start_cluster(nodes=1, partitions=2).cli("restore", *copy, check=False)
        assert "a part of a load or a batch" in refused.stderr
        pair.cluster = start_cluster(nodes=1, partitions=3)
        pair.cluster.cli("restore", *copy)
        read = pair.cluster.request("GET", f"/v1/tables/{pair.name}/rows?key=1")
        assert (read.status, read.json()["reason"]) == (503, "table_copying")
    with pair.follow() as follower:
        assert pair.catches_up(follower)
        assert "anew" not in follower.said()


@pytest.mark.parametrize(("schema", "partitions"), [(MOVING, 3), (NUMBERED, 2)], ids=["mirror", "keyless"])
def test_a_topic_goes_on_from_a_backup(
    start_cluster: StartCluster, tmp_path: Path, schema: dict[str, Any], partitions: int
) -> None:
    old, new = start_cluster(nodes=1, partitions=3), start_cluster(nodes=1, partitions=partitions)
    old.create_table("t", schema)
    with contextlib.closing(Kafka()) as broker:
        feed = KafkaFeed(broker, "t", 1, 300, schema, 4)
        feed.change(500)
        with following(old, "t", *feed.arguments) as follower:
            follower.until(lambda: stored(old, "t") == feed.expected())
            follower.stop()
        old.cli("backup", tmp_path / "backup")
        feed.change(500)
        new.cli("restore", tmp_path / "backup")
        with following(new, "t", *feed.arguments) as follower:
            follower.until(lambda: stored(new, "t") == feed.expected())


def restored(start_cluster: StartCluster, pair: Pair, folder: Path) -> Cluster:
    pair.cluster.cli("backup", folder)
    drill = start_cluster(nodes=1, partitions=2)
    drill.cli("restore", folder)
    return drill


def test_a_drill_leaves_a_running_original_its_slot(
    start_cluster: StartCluster, server: Postgres, tmp_path: Path
) -> None:
    pair = Pair(start_cluster(nodes=1, partitions=2), server)
    with pair.follow() as original:
        assert pair.catches_up(original)
        drill = restored(start_cluster, pair, tmp_path / "backup")
        for flags in [], ["--end"]:
            with following(drill, pair.name, server.url, *flags) as follower:
                assert "another cluster" in follower.failure()
        drill.cli("source", "forget", pair.name, f"postgres:shop/public.{pair.name}")
        with following(drill, pair.name, server.url, "--copy-again") as follower:
            follower.await_following()
            pair.run("insert into $ values (1, 1, 1)")
            follower.until(lambda: stored(drill, pair.name) == [(1, 1, 1)])
        assert pair.catches_up(original)
        assert "anew" not in original.said()


@pytest.mark.xfail(strict=True, reason="nothing tells a stopped original from a lost one")
def test_it_leaves_a_stopped_one_its_slot_too(start_cluster: StartCluster, server: Postgres, tmp_path: Path) -> None:
    pair = Pair(start_cluster(nodes=1, partitions=2), server)
    with pair.follow() as original:
        assert pair.catches_up(original)
        original.stop()
    eventually(lambda: server.run("select count(*) from pg_locks where locktype = 'advisory'") == "0")
    restored(start_cluster, pair, tmp_path / "backup").cli("follow", pair.name, server.url, "--end", check=False)
    assert pair.slots()
