"""A source that begins before `upgrade finish` may still be taken over by a follower of 0.7.0."""

import contextlib
from pathlib import Path
from typing import Any

import pytest
from broker import Broker
from conftest import StartCluster
from harness import eventually
from servers import Postgres, following
from test_old_feeds import OPTIONS
from test_old_keys import upgrade


class Table:
    """At level 1. All its columns are its key."""

    def __init__(self, start_cluster: StartCluster, tmp_path: Path, **types: str) -> None:
        self.cluster, self.token = upgrade(start_cluster, tmp_path, "old-feed")
        columns = [{"name": name, "type": kind} for name, kind in types.items()]
        schema = {"columns": columns, "partition_by": "id", "primary_key": list(types)}
        self.cluster.retrying("PUT", "/v1/tables/fresh", schema, token=self.token).ok()

    def rows(self, key: int) -> list[Any]:
        return list(self.cluster.retrying("GET", f"/v1/tables/fresh/rows?key={key}", token=self.token).ok()["rows"])

    def follow_until(self, key: int, *arguments: str) -> str:
        with following(self.cluster, "fresh", *arguments, "--token", self.token) as follower:
            eventually(lambda: follower.process.poll() or self.rows(key))
            return follower.said()

    def take_as_old_release(self, name: bytes, generation: int) -> None:
        """Sends the TakeFeed with which its follower begins."""
        take = bytes([4, 3, len(name), *name, 2, 7, generation, 0])
        headers = {"Content-Type": "application/octet-stream", "Idempotency-Key": f"take-{generation}"}
        self.cluster.retrying("POST", "/v1/tables/fresh/sources", take, headers=headers, token=self.token).ok()


def test_a_shifted_count_in_a_key_waits_for_the_finish(start_cluster: StartCluster, tmp_path: Path) -> None:
    table = Table(start_cluster, tmp_path, id="int64", at="timestamp")
    with contextlib.closing(Broker()) as broker:
        urls = [broker.create(topic) for topic in "ab"]
        for key, topic in enumerate("ab"):
            row = {"id": key, "at": 1_772_359_200_000}
            broker.topics[topic][0].add({"op": "c", "after": row}, row)
        assert "upgrade finish" in table.follow_until(0, urls[0], *OPTIONS) and not table.rows(0)
        table.follow_until(1, urls[1], "--epoch=ms", "--timezone=UTC")
        table.cluster.cli("upgrade", "finish", "--token", table.token)
        table.follow_until(0, urls[0], *OPTIONS)
    assert "T09:00" in str(table.rows(0)) and "T10:00" in str(table.rows(1))


def test_a_large_float_in_a_key_waits_for_the_finish(start_cluster: StartCluster, tmp_path: Path) -> None:
    table = Table(start_cluster, tmp_path, id="int64")
    with contextlib.closing(Postgres()) as server:
        server.run("create table fresh (id real primary key); insert into fresh values (2 ^ 40)")
        assert "upgrade finish" in table.follow_until(2**40, server.url)
        table.cluster.cli("upgrade", "finish", "--token", table.token)
        with following(table.cluster, "fresh", server.url, "--token", table.token) as follower:
            follower.await_following()
    assert len(table.rows(2**40)) == 1


@pytest.mark.parametrize("goes_back", [False, True])
def test_a_topic_without_a_key_is_read_anew_unless_the_old_release_has_had_it(
    start_cluster: StartCluster, tmp_path: Path, goes_back: bool
) -> None:
    table = Table(start_cluster, tmp_path, id="int64", _row="int64", _digest="int64")
    with contextlib.closing(Broker()) as broker:
        url = broker.create("fresh")

        def send_and_follow(key: int) -> str:
            broker.topics["fresh"][0].add({"id": key})
            return table.follow_until(key, url)

        table.take_as_old_release(b"kafka:fresh", 1)  # So the record's id is known.
        send_and_follow(1)
        if goes_back:
            table.take_as_old_release(b"kafka:fresh", 3)
        send_and_follow(2)
        table.cluster.cli("follow", "fresh", url, "--end", "--token", table.token)
        assert ("would be stored twice" in send_and_follow(3)) == goes_back
    assert [len(table.rows(key)) for key in (1, 2, 3)] == [1, 1, 0 if goes_back else 1]


def test_a_zone_that_is_added_over_date_keys_waits_for_the_finish(start_cluster: StartCluster, tmp_path: Path) -> None:
    table = Table(start_cluster, tmp_path, id="int64", day="timestamp")
    with contextlib.closing(Broker()) as broker:
        url = broker.create("fresh")
        broker.topics["fresh"][0].add({"id": 1, "day": "2026-03-01"})
        table.follow_until(1, url)
        broker.topics["fresh"][0].add({"id": 2, "day": "2026-03-01"})
        assert "upgrade finish" in table.follow_until(2, url, "--timezone=Europe/Berlin")
        table.follow_until(2, url)
        table.cluster.cli("upgrade", "finish", "--token", table.token)
        broker.topics["fresh"][0].add({"id": 3, "day": "2026-03-01"})
        table.follow_until(3, url, "--timezone=Europe/Berlin")
    assert all("03-01T00:00" in str(table.rows(key)) for key in (1, 2, 3))


def test_a_running_follower_learns_of_the_finish(start_cluster: StartCluster, tmp_path: Path) -> None:
    table = Table(start_cluster, tmp_path, id="int64")
    with contextlib.closing(Postgres()) as server:
        server.run("create table fresh (id real primary key)")
        with following(table.cluster, "fresh", server.url, "--token", table.token) as follower:
            follower.await_following()
            table.cluster.cli("upgrade", "finish", "--token", table.token)
            server.run("insert into fresh values (1), (2 ^ 40)")
            eventually(lambda: follower.process.poll() or (table.rows(1) and table.rows(2**40)))
            assert follower.process.poll() is None, follower.said()


@pytest.mark.xfail(strict=True, reason="journal/bugs/new-copy-empties-and-then-waits-for-the-finish.md")
def test_a_new_copy_that_waits_for_the_finish_leaves_the_rows(start_cluster: StartCluster, tmp_path: Path) -> None:
    table = Table(start_cluster, tmp_path, id="int64")
    with contextlib.closing(Postgres()) as server:
        server.run("create table fresh (id real primary key); insert into fresh values (1)")
        table.follow_until(1, server.url)
        server.run("update fresh set id = 2 ^ 40")
        assert "upgrade finish" in table.follow_until(2**40, server.url, "--copy-again")
        assert table.rows(1)
        table.cluster.cli("upgrade", "finish", "--token", table.token)
        with following(table.cluster, "fresh", server.url, "--copy-again", "--token", table.token) as follower:
            follower.await_following()
    assert table.rows(2**40) and not table.rows(1)
