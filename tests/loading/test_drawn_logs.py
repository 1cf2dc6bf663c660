"""Logs grow and are rotated, packed, copied and touched at random, and one job loads their folder now and then.

The model knows which log each file is. A job that succeeds has stored each written row once. One that stops has stored
nothing and names a file, and the true answer settles that for good. Logs that open with rows of their own never stop
it. TALLYHOST_LOG_SEEDS=100-199 runs other seeds."""

import gzip
import itertools
import os
import random
import re
from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create
from tills import items, schema

FIRST_SEED, LAST_SEED = map(int, os.environ.get("TALLYHOST_LOG_SEEDS", "0-11").split("-"))
STEPS = 50


class Logs:
    def __init__(self, cluster: Cluster, folder: Path, seed: int, opening: list[str]) -> None:
        self.cluster, self.table, self.draw = cluster, create(cluster, schema()), random.Random(seed)
        self.live, self.opening = folder / "a.csv", opening
        self.truncates, self.replaces, self.shifts = seed % 3 == 1, seed % 3 == 2, seed % 2 == 0
        self.clock = itertools.count(1_700_000_000)
        self.rows: list[list[str]] = []  # By log.
        self.log_of: dict[Path, int] = {}
        self.loaded_rows: dict[int, int] = {}
        self.is_ordinary = not opening
        self.history: list[str] = []
        self.begin()
        self.grow()  # So some log goes on from the opening. Without one, see test_the_first_repeat_of_a_log_is_kept.

    def put(self, path: Path, data: bytes, log: int, modified_s: float | None = None) -> None:
        path.write_bytes(data)
        os.utime(path, (0, modified_s or next(self.clock)))
        self.log_of[path] = log

    def move(self, old: Path, new: Path) -> None:
        self.log_of[old.rename(new)] = self.log_of.pop(old)

    def write(self, path: Path) -> None:
        text = "k,item\n" + "".join(f"1,{item}\n" for item in self.rows[-1])
        self.put(path, text.encode(), len(self.rows) - 1)

    def begin(self) -> None:
        self.rows.append(list(self.opening))
        self.write(self.live)

    def touch(self) -> None:
        self.write(written := self.live.with_name("next") if self.replaces else self.live)
        self.move(written, self.live)

    def grow(self) -> None:
        self.rows[-1].append(f"sale{next(self.clock) % 1000}")
        self.touch()

    def rotate(self) -> None:
        for age, end in itertools.product(range(len(self.rows), 0, -1) if self.shifts else [], ["", ".gz"]):
            if (older := Path(f"{self.live}.{age}{end}")).exists():
                self.move(older, Path(f"{self.live}.{age + 1}{end}"))
        old = Path(f"{self.live}.{1 if self.shifts else len(self.rows)}")
        if self.truncates:
            self.put(old, self.live.read_bytes(), self.log_of[self.live])
        else:
            self.move(self.live, old)
        self.begin()

    def pack(self) -> None:
        if plain := [path for path in self.log_of if path != self.live and path.suffix != ".gz"]:
            old = self.draw.choice(plain)
            # A packed copy of a log that then goes on is like a log that was rotated, and repeated by the next.
            self.is_ordinary &= "copy" not in old.name or self.log_of[old] < len(self.loaded_rows) - 1
            self.put(Path(f"{old}.gz"), gzip.compress(old.read_bytes()), self.log_of.pop(old), old.stat().st_mtime)
            old.unlink()

    def copy(self) -> None:
        old = self.draw.choice(list(self.log_of))
        copy = old.with_name(f"copy{next(self.clock) % 1000}.csv{'.gz' if old.suffix == '.gz' else ''}")
        self.put(copy, old.read_bytes(), self.log_of[old], self.draw.choice([None, old.stat().st_mtime]))

    def prune(self) -> None:
        if loaded := [path for path, log in self.log_of.items() if log < len(self.loaded_rows) - 1]:
            del self.log_of[old := self.draw.choice(loaded)]
            old.unlink()

    def mirror(self) -> None:
        """Each file gets a new inode, and keeps its time."""
        for path, log in list(self.log_of.items()):
            self.put(new := path.with_name("next"), path.read_bytes(), log, path.stat().st_mtime)
            self.move(new, path)

    def answer(self, path: Path, shared_rows: int) -> str:
        """Whether so many of the file's rows are stored, or come from an older file of its log."""

        def rows_of(file: Path) -> int:
            return (gzip.decompress if file.suffix == ".gz" else bytes)(file.read_bytes()).count(b"\n") - 1

        files = [other for other, log in self.log_of.items() if log == self.log_of[path]]
        files.sort(key=lambda other: (other == self.live, other.stat().st_mtime, other))
        older_rows = set(map(rows_of, files[: files.index(path)]))
        # Either of two equal files may be read first. Had it been the other, the question would be about all rows.
        if shared_rows != rows_of(path):
            older_rows.discard(rows_of(path))
        known_rows = max([self.loaded_rows.get(self.log_of[path], 0), *older_rows])
        return f"--{'same' if known_rows >= min(shared_rows, rows_of(path)) else 'new'}-log={path}"

    def load(self) -> None:
        job, before = ("load", self.table, *sorted(self.log_of), ROTATED, COPY), items(self.cluster, self.table)
        answers: list[str] = []
        while (done := self.cluster.cli(*job, *answers, check=False)).returncode != 0:
            self.history.append(done.stderr)
            asked = re.search(r"(?:(\d+) rows.*)?--new-log=(\S*\w)", done.stderr)
            assert asked and not self.is_ordinary and items(self.cluster, self.table) == before
            answer = self.answer(Path(asked[2]), int(asked[1] or 1))
            assert answer not in answers
            answers.append(answer)
            self.history.append(answer)
        assert items(self.cluster, self.table) == sorted(itertools.chain(*self.rows))
        assert " 0 inserted" in self.cluster.cli(*job, *self.draw.choice([[], answers])).stdout
        self.loaded_rows = dict(enumerate(map(len, self.rows)))


@pytest.mark.parametrize("opening", [[], ["open"], ["open", "float"]], ids=len)
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_no_row_is_lost_or_doubled_in_silence(cluster: Cluster, tmp_path: Path, seed: int, opening: list[str]) -> None:
    logs = Logs(cluster, tmp_path, seed, opening)
    steps = {logs.grow: 6, logs.rotate: 4, logs.pack: 2, logs.copy: 1, logs.touch: 1, logs.load: 6}
    steps |= {logs.prune: 1, logs.mirror: 1}
    try:
        for step in [logs.load, *logs.draw.choices(list(steps), list(steps.values()), k=STEPS), logs.load]:
            logs.history.append(step.__name__)
            step()
    finally:
        print(*logs.history, logs.rows, {path.name: log for path, log in logs.log_of.items()}, sep="\n")


def test_the_copy_of_a_quiet_log_may_take_the_name_of_another(cluster: Cluster, tmp_path: Path) -> None:
    logs = Logs(cluster, tmp_path, 0, ["open"])
    logs.truncates = logs.shifts = True
    for step in (logs.load, logs.rotate, logs.rotate, logs.load, logs.rotate, logs.grow, logs.load):
        step()
