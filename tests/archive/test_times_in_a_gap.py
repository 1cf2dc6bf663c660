"""A time for which the archive has no point of its own is restored exactly, however the epoch has jumped around it."""

import time
from collections.abc import Callable
from pathlib import Path

import pytest
from archives import PLAIN, fast_clock, now, rows_of
from conftest import StartCluster
from harness import Cluster, eventually


def restart(cluster: Cluster, node: int, folder: Path, ahead_s: int) -> None:
    cluster.stop(node)
    with pytest.MonkeyPatch.context() as machine:
        machine.setenv("LD_PRELOAD", fast_clock(folder, ahead_s))
        cluster.start(node)


class Timeline:
    """Writes numbered rows, and notes the time after each."""

    def __init__(self, start_cluster: StartCluster, folder: Path, nodes: int) -> None:
        self._start_cluster = start_cluster
        self._folder = folder / "archive"
        self._times: list[str] = []
        self.source = start_cluster(nodes=nodes, partitions=1)
        self.source.create_table("notes", PLAIN)
        self.source.cli("archive", "start", self._folder)

    def write(self) -> None:
        row = {"key": 1, "n": len(self._times), "version": 0, "cents": 0}
        self.source.retrying("POST", "/v1/tables/notes/rows?on_conflict=skip", [row]).ok()
        time.sleep(0.1)
        self._times.append(now())
        time.sleep(0.1)

    def without_the_folder(self, *steps: Callable[[], object]) -> None:
        aside = self._folder.rename(self._folder.with_name("aside"))
        for step in steps:
            step()
        aside.rename(self._folder)
        self.source.cli("archive", "start", self._folder)

    def check(self) -> None:
        self.source.cli("archive", "stop")
        self.source.down()
        counts = []
        for moment in self._times:
            target = self._start_cluster(nodes=1, partitions=1)
            target.cli("restore", self._folder, "--to", moment)
            counts.append(len(rows_of(target)))
            target.down()
        assert counts == list(range(1, len(self._times) + 1))


@pytest.mark.parametrize("ahead_s", [3, 400 * 86_400])
def test_one_clock_of_three_was_fast_for_a_while(start_cluster: StartCluster, tmp_path: Path, ahead_s: int) -> None:
    line = Timeline(start_cluster, tmp_path, nodes=3)
    leader = line.source.await_healthy()["partitions"][0]["leader"]
    line.without_the_folder(
        line.write,
        line.write,
        lambda: restart(line.source, leader, tmp_path, ahead_s),
        lambda: eventually(lambda: line.source.status()["partitions"][0]["leader"] == leader, "its lead"),
        line.write,
        lambda: restart(line.source, leader, tmp_path, 0),
        line.write,
    )
    line.check()


def test_the_cluster_was_stopped_after_its_clock_had_been_fast(start_cluster: StartCluster, tmp_path: Path) -> None:
    """An epoch that is ahead of the time of day stands still while no node runs."""
    line = Timeline(start_cluster, tmp_path, nodes=1)
    for ahead_s in (3600, 0):
        restart(line.source, 1, tmp_path, ahead_s)
        line.without_the_folder()
    line.without_the_folder(
        line.write,
        line.write,
        lambda: line.source.stop(1),
        lambda: time.sleep(2),
        lambda: line.source.start(1),
        line.write,
        line.write,
    )
    line.check()


def test_the_only_clock_was_slow_for_a_while(start_cluster: StartCluster, tmp_path: Path) -> None:
    line = Timeline(start_cluster, tmp_path, nodes=1)
    line.without_the_folder(line.write, line.write)
    restart(line.source, 1, tmp_path, -3600)
    line.without_the_folder(lambda: line.source.create_table("other", PLAIN))
    restart(line.source, 1, tmp_path, 0)
    line.write()
    line.check()
