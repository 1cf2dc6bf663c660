"""Loads are killed, paused and repeated while their files grow, rotate and are packed, rows are erased and nodes crash.

Every row has a serial number, and the table is read again and again. No row may be there twice, be lost, or be there
again after it was erased. A backup from the midst of it is restored, and
loading the files once more must complete it. TALLYHOST_LOAD_SEEDS=100-199 runs other seeds."""

import gzip
import itertools
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import TALLYHOST, Cluster
from small_tables import create
from tills import schema, sources

FIRST_SEED, LAST_SEED = map(int, os.environ.get("TALLYHOST_LOAD_SEEDS", "1-3").split("-"))
STEPS = 150
KEYS = range(10)
ERASABLE = range(5)  # The other keys lose only rows that are deleted by their numbers.
FLAGS = ("--unknown-columns=ignore",)
HEADER = "k,item,pad\n"
# What a load may say if it has lost a race with another, or with a writer.
LOST_RACES = ("another command has", "has changed since it was checked")


class Story:
    def __init__(self, cluster: Cluster, folder: Path, seed: int) -> None:
        self.cluster, self.folder, self.chance = cluster, folder, random.Random(seed)
        self.table = create(cluster, schema())
        self.serials = itertools.count()
        self.written: dict[str, int] = {}  # Each row's key.
        self.gone: set[str] = set()
        self.excused: set[str] = set()  # They may have been stored and erased between two reads.
        self.loads: list[subprocess.Popen[str]] = []
        self.logs = [folder / f"{name}.csv" for name in ("north", "south")]
        folder.mkdir()
        for log in self.logs:
            log.write_text(HEADER + self.lines())

    def lines(self) -> str:
        """Now and then more than a piece. The table ignores the padding."""
        pad = "x" * 300_000 if self.chance.random() < 0.08 else ""
        rows = {str(next(self.serials)): self.chance.choice(KEYS) for _ in range(self.chance.randint(1, 50))}
        self.written |= rows
        return "".join(f"{key},{serial},{pad}\n" for serial, key in rows.items())

    def replace(self, log: Path, text: str) -> None:
        (self.folder / "next").write_text(text)
        (self.folder / "next").rename(log)

    def grow(self) -> None:
        log = self.chance.choice(self.logs)
        self.replace(log, log.read_text() + self.lines())

    def rotate(self) -> None:
        """The old log keeps its name, and gets a packed twin."""
        at = self.chance.randrange(len(self.logs))
        (self.folder / "next").write_bytes(gzip.compress(self.logs[at].read_bytes(), compresslevel=1))
        (self.folder / "next").rename(f"{self.logs[at]}.gz")
        self.logs[at] = self.folder / f"{len(self.written)}.csv"
        self.replace(self.logs[at], HEADER + self.lines())

    def start_load(self) -> None:
        files = sorted(self.folder.glob("*.csv*"))
        files = [self.chance.choice(self.logs), *self.chance.sample(files, self.chance.randint(0, 2))]
        command = [TALLYHOST, "load", self.table, *files, *FLAGS, "--dir", self.cluster.dir]
        self.loads.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True))
        time.sleep(self.chance.expovariate(1 / 0.04))
        self.loads[-1].send_signal(self.chance.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT]))

    def resume_load(self) -> None:
        if self.loads:
            self.chance.choice(self.loads[-8:]).send_signal(signal.SIGCONT)

    def erase_key(self) -> None:
        key = self.chance.choice(ERASABLE)
        before = set(self.read(key))
        headers = {"Idempotency-Key": str(next(self.serials))}
        self.cluster.retrying("DELETE", f"/v1/tables/{self.table}/rows?key={key}", headers=headers).ok()
        self.gone |= before
        self.excused |= {serial for serial, its_key in self.written.items() if its_key == key}

    def erase_rows(self) -> None:
        rows = {serial: row for serial, row in self.read(self.chance.choice(KEYS)).items() if int(serial) % 2}
        self.cluster.retrying("POST", f"/v1/tables/{self.table}/deletions", list(rows.values())).ok()
        self.gone |= set(rows)

    def crash_node(self) -> None:
        node = self.chance.choice(self.cluster.ids)
        self.cluster.kill(node)
        self.cluster.start(node)

    def read(self, key: int) -> dict[str, object]:
        rows = self.cluster.retrying("GET", f"/v1/tables/{self.table}/rows?key={key}&limit=10000").ok()["rows"]
        by_serial = {row["item"]: row for row in rows}
        assert len(by_serial) == len(rows), "a row is there twice"
        assert not self.gone & set(by_serial), "an erased row is back"
        return by_serial

    def run(self) -> None:
        steps = {self.grow: 25, self.rotate: 5, self.start_load: 35, self.resume_load: 14}
        steps |= {self.erase_key: 8, self.erase_rows: 12, self.crash_node: 1}
        drawn = self.chance.choices(list(steps), list(steps.values()), k=STEPS)
        with ThreadPoolExecutor(1) as pool:
            for number, step in enumerate(drawn):
                if number == STEPS // 2:
                    backup = pool.submit(self.cluster.cli, "backup", self.folder.parent / "backup")
                step()
        backup.result()
        self.cluster.await_healthy()
        for process in self.loads:
            process.send_signal(signal.SIGCONT)
            said = process.communicate()[1]
            assert process.returncode in (0, -signal.SIGKILL) or any(race in said for race in LOST_RACES), said
        self.finish()

    def finish(self) -> None:
        self.cluster.cli("load", self.table, *sorted(self.folder.glob("*.csv*")), *FLAGS)
        there = {serial for key in KEYS for serial in self.read(key)}
        assert (self.gone or self.excused) and there <= set(self.written)
        assert not set(self.written) - there - self.gone - self.excused, "a row is lost"
        assert all(position == rows for position, rows in sources(self.cluster, self.table).values())


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_no_row_is_lost_doubled_or_brought_back(start_cluster: StartCluster, tmp_path: Path, seed: int) -> None:
    story = Story(start_cluster(), tmp_path / "logs", seed)
    try:
        story.run()
    finally:
        for process in story.loads:
            with process:
                process.kill()
    story.cluster = start_cluster(nodes=1)
    story.cluster.cli("restore", tmp_path / "backup")
    story.gone, story.excused = set(), story.excused | story.gone  # Each erasure may be before the cut or after it.
    story.finish()
    for file in story.folder.iterdir():
        file.unlink()
