"""A log is written, rotated and packed at random, while its follower is killed and started again."""

import gzip
import itertools
import random
import shutil
import subprocess
from pathlib import Path

import pytest
from feeds import MOVING, NUMBERED, Row, stored
from folders import HEADER, ROTATING, append, await_a_look, put, text_of
from harness import Cluster
from relay import relay
from servers import following
from small_tables import create


def rotate(log: Path, number: int, draw: random.Random) -> None:
    old = Path(f"{log}.{number}")
    if draw.random() < 0.5:
        log.rename(old)
    else:
        Path(shutil.copy2(log, log.with_name(".copy"))).rename(old)
    log.write_text(HEADER)
    if draw.random() < 0.5:
        subprocess.run(["gzip", old], check=True)


@pytest.mark.parametrize("keyed", [True, False])
@pytest.mark.parametrize("seed", range(3))
def test_the_table_has_what_the_logs_have(cluster: Cluster, tmp_path: Path, seed: int, keyed: bool) -> None:
    draw, log = random.Random(seed), put(tmp_path / "log.csv", HEADER)
    table = create(cluster, MOVING if keyed else NUMBERED)
    rows: list[Row] = []
    for _ in range(6):
        with following(cluster, table, tmp_path, *ROTATING) as follower:
            for _ in range(8):
                rows.append((draw.randrange(5), 1, len(rows)))
                append(log, text_of(rows[-1:], header=""))
                if draw.random() < 0.2:
                    follower.until(lambda: rows[-1] in stored(cluster, table))
                if draw.random() < 0.3:
                    rotate(log, len(rows), draw)
            assert follower.process.poll() is None, follower.said()
            follower.process.kill()
    with following(cluster, table, tmp_path, *ROTATING) as follower:
        await_a_look(cluster, table, follower)
    assert stored(cluster, table) == sorted({row[0]: row for row in rows}.values() if keyed else rows)


def test_a_log_may_be_truncated_between_a_scan_and_its_reading(cluster: Cluster, tmp_path: Path) -> None:
    def rotate_at_the_look_up(_method: str, path: str, body: bytes) -> bool:
        if path.endswith("/sources") and b"log.csv" in body and not old.exists():
            put(old, log.read_text(), modified_s=1)
            log.write_text(text_of([(1, 1, 2)]))
        return True

    table, log, old = create(cluster, MOVING), put(tmp_path / "log.csv", text_of([(1, 1, 1)])), tmp_path / "log.csv.1"
    with (
        relay(cluster, rotate_at_the_look_up) as url,
        following(cluster, table, tmp_path, *ROTATING, "--url", url, "--token", cluster.token) as follower,
    ):
        await_a_look(cluster, table, follower)
    assert old.exists() and stored(cluster, table) == [(1, 1, 2)]


def test_a_packed_log_may_be_rotated_between_its_check_and_its_plan(cluster: Cluster, tmp_path: Path) -> None:
    def pack(some: list[Row]) -> None:
        (tmp_path / ".part").write_bytes(gzip.compress(text_of(some).encode()))
        (tmp_path / ".part").rename(log)

    def rotate_at_the_second_look_up(_method: str, path: str, body: bytes) -> bool:
        if path.endswith("/sources") and log.name.encode() in body and next(look_ups) == 2:
            log.rename(old)
            pack(rows[10:])
        return True

    table, log, old = create(cluster, MOVING), tmp_path / "log.csv.1.gz", tmp_path / "log.csv.2.gz"
    rows: list[Row] = [(key, 1, key) for key in range(100)]
    look_ups = itertools.count(1)
    pack(rows[:10])
    with following(cluster, table, tmp_path, *ROTATING) as follower:
        await_a_look(cluster, table, follower)
    with (
        relay(cluster, rotate_at_the_second_look_up) as url,
        following(cluster, table, tmp_path, *ROTATING, "--url", url, "--token", cluster.token) as follower,
    ):
        follower.until(lambda: stored(cluster, table) == rows)
