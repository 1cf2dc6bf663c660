"""Dated logs are written, linked, packed and removed at random, while their follower is killed and started again."""

import gzip
import random
import subprocess
from pathlib import Path

import pytest
from feeds import MOVING, NUMBERED, Row, stored
from folders import HEADER, append, await_a_look, link, put, text_of
from harness import Cluster
from relay import relay
from servers import Follower, following
from small_tables import create


class History:
    """Changes a folder, and knows the rows that its table should have."""

    def __init__(self, cluster: Cluster, folder: Path, seed: int, keyed: bool) -> None:
        self.table = create(cluster, MOVING if keyed else NUMBERED)
        self._cluster, self._folder, self._draw, self._keyed = cluster, folder, random.Random(seed), keyed
        self._rows: list[Row] = []
        self._logs: list[Path] = []
        self._steps = 0
        self._rotate()

    def expected(self) -> list[Row]:
        return sorted({row[:2]: row for row in self._rows}.values() if self._keyed else self._rows)

    def step(self, follower: Follower | None) -> None:
        self._write()
        luck = self._draw.random()
        if luck < 0.3:
            self._rotate()
        elif luck < 0.6:
            self._pack()
        elif luck < 0.8 and follower:
            await_a_look(self._cluster, self.table, follower)
            assert stored(self._cluster, self.table) == self.expected()
            (self._erase if luck < 0.7 else self._remove)()

    def _write(self) -> None:
        self._steps += 1
        self._rows.append((self._draw.randrange(4), self._draw.randrange(2), self._steps))
        line = text_of(self._rows[-1:], header="")
        for part in (line[:3], line[3:]):
            append(self._logs[-1], part)

    def _rotate(self) -> None:
        self._logs.append(put(self._folder / f"log-{self._steps:03}.csv", HEADER))
        link(self._folder / "live.csv", self._logs[-1])

    def _pack(self) -> None:
        if plain := [log for log in self._logs[:-1] if log.exists()]:
            subprocess.run(
                ["gzip", "--force", *self._draw.choice([[], ["--keep"]]), self._draw.choice(plain)], check=True
            )

    def _erase(self) -> None:
        """A row that is sent twice comes back."""
        self._cluster.retrying("DELETE", f"/v1/tables/{self.table}/rows?key=0").ok()
        self._rows = [row for row in self._rows if row[1] != 0]

    def _remove(self) -> None:
        if len(self._logs) > 1:
            for file in self._folder.glob(f"{self._logs.pop(0).name}*"):
                file.unlink()


@pytest.mark.parametrize("keyed", [True, False])
@pytest.mark.parametrize("seed", range(3))
def test_the_table_has_what_the_logs_have(cluster: Cluster, tmp_path: Path, seed: int, keyed: bool) -> None:
    history = History(cluster, tmp_path, seed, keyed)
    for _ in range(6):
        with following(cluster, history.table, tmp_path) as follower:
            for _ in range(8):
                history.step(follower)
            assert follower.process.poll() is None, follower.said()
        for _ in range(2):
            history.step(None)
    with following(cluster, history.table, tmp_path) as follower:
        await_a_look(cluster, history.table, follower)
    assert stored(cluster, history.table) == history.expected()


@pytest.mark.parametrize("keyed", [True, False])
@pytest.mark.parametrize("look_up", [1, 2])
def test_a_log_may_be_packed_while_it_is_loaded(cluster: Cluster, tmp_path: Path, keyed: bool, look_up: int) -> None:
    def pack_at_a_look_up(_method: str, path: str, body: bytes) -> bool:
        if path.endswith("/sources") and log.name.encode() in body and (seen.append(path) or len(seen) == look_up):
            subprocess.run(["gzip", log], check=True)
        return True

    table, seen = create(cluster, MOVING if keyed else NUMBERED), []
    log = put(tmp_path / "log-1.csv", text_of([(1, 1, 1), (2, 1, 1)]), 100)
    put(tmp_path / "log-2.csv", text_of([(1, 1, 2)]), 200)
    with (
        relay(cluster, pack_at_a_look_up) as url,
        following(cluster, table, tmp_path, "--url", url, "--token", cluster.token) as follower,
    ):
        await_a_look(cluster, table, follower)
    assert not log.exists() and stored(cluster, table) == [(1, 1, 1), (1, 1, 2), (2, 1, 1)][keyed:]


def test_a_log_that_is_truncated_before_its_reading_undoes_no_newer_row(cluster: Cluster, tmp_path: Path) -> None:
    def rotate_at_the_look_up(_method: str, path: str, body: bytes) -> bool:
        if path.endswith("/sources") and b"log.csv" in body and not old.exists():
            put(old, log.read_text(), modified_s=1)
            log.write_text(text_of([(1, 1, 2)]))
        return True

    table, log, old = create(cluster, MOVING), put(tmp_path / "log.csv", text_of([(1, 1, 1)])), tmp_path / "log.csv.1"
    with (
        relay(cluster, rotate_at_the_look_up) as url,
        following(cluster, table, tmp_path, "--url", url, "--token", cluster.token) as follower,
    ):
        assert "log.csv.1: it is older than" in follower.failure()
    assert stored(cluster, table) == [(1, 1, 2)]


@pytest.mark.parametrize("is_down", [False, True])
def test_a_link_into_another_folder_loses_no_last_rows(cluster: Cluster, tmp_path: Path, is_down: bool) -> None:
    def rotate() -> None:
        link(folder / "live.csv", put(tmp_path / "tuesday.csv", text_of([(3, 1, 1)])))
        if not is_down:
            await_a_look(cluster, table, follower)
        append(monday, "2,1,1\n")
        (tmp_path / ".part").write_bytes(gzip.compress(monday.read_bytes()))
        (tmp_path / ".part").rename(f"{monday}.gz")
        monday.unlink()

    table, folder = create(cluster, NUMBERED), tmp_path / "in"
    folder.mkdir()
    link(folder / "live.csv", monday := put(tmp_path / "monday.csv", text_of([(1, 1, 1)])))
    with following(cluster, table, folder) as follower:
        follower.until(lambda: stored(cluster, table))
        if is_down:
            follower.kill()
        rotate()
        if is_down:
            follower.start()
        await_a_look(cluster, table, follower)
    assert stored(cluster, table) == [(1, 1, 1), (2, 1, 1), (3, 1, 1)]
