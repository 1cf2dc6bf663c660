"""Files appear, grow, and are packed, moved, copied, overwritten and corrected at random, while rows are erased. One
job loads their folder now and then, and is often cut at one of its requests.

The model knows what each name has held. It says whether the job must succeed or be refused, and which rows the table
has then. TALLYHOST_FILE_SEEDS=100-199 runs other seeds."""

import gzip
import itertools
import os
import random
from dataclasses import dataclass, field
from pathlib import Path

import pytest
from harness import Cluster
from small_tables import create, refusal
from test_late_pieces import run_through
from tills import CHANGED, RENAME, REPLACE, erase, items, load, schema

FIRST_SEED, LAST_SEED = map(int, os.environ.get("TALLYHOST_FILE_SEEDS", "0-11").split("-"))
STEPS = 60
KEYED = {"columns": schema()["columns"][:2], "partition_by": "k", "primary_key": ["k", "item"]}
SKIP = "--last-line=skip"


@dataclass
class File:
    name: Path
    rows: list[str] = field(default_factory=list)
    is_packed: bool = False
    loaded: int = 0
    stored: list[str] = field(default_factory=list)  # What the table has of it.

    @property
    def path(self) -> Path:
        return Path(f"{self.name}.gz") if self.is_packed else self.name


class History:
    def __init__(self, cluster: Cluster, folder: Path, seed: int, has_key: bool) -> None:
        self.cluster, self.folder, self.draw, self.has_key = cluster, folder, random.Random(seed), has_key
        self.table = create(cluster, KEYED if has_key else schema())
        self.serials = itertools.count()
        self.files: list[File] = []
        self.appear()

    def row(self) -> str:
        """Without a key, equal rows are common."""
        return f"r{next(self.serials)}" if self.has_key or self.draw.random() < 0.5 else "tea"

    def write(self, file: File) -> None:
        text = "k,item\n" + "".join(f"1,{row}\n" for row in file.rows)
        half = "1,ha" if not self.has_key and self.draw.random() < 0.3 else ""
        file.path.write_bytes(gzip.compress(text.encode()) if file.is_packed else (text + half).encode())

    def appear(self) -> None:
        serial = next(self.serials)
        self.files.append(file := File(self.folder / f"{serial}.csv", [f"first{serial}"]))
        self.write(file)

    def grow(self) -> None:
        file = self.draw.choice(self.files)
        file.rows += [self.row() for _ in range(self.draw.randint(0, 3))]
        self.write(file)

    def pack_or_unpack(self) -> None:
        (file := self.draw.choice(self.files)).path.unlink()
        file.is_packed = not file.is_packed
        self.write(file)

    def move(self) -> None:
        self.load()
        old = (file := self.draw.choice(self.files)).path
        file.name = self.folder / f"{next(self.serials)}.csv"
        old.rename(file.path)
        assert self.has_key or RENAME in self.refusal()
        self.cluster.cli("source", "rename", self.table, old, file.path)

    def copy(self) -> None:
        if not self.has_key:
            file = self.draw.choice(self.files)
            self.write(copy := File(self.folder / "copy.csv", file.rows[: self.draw.randint(1, 5)]))
            assert RENAME in self.refusal()
            copy.path.unlink()

    def overwrite(self) -> None:
        """A row changes or goes. With keys the file is sent whole, and without it is refused until it is corrected."""
        self.load()
        file = self.draw.choice(self.files)
        at = self.draw.randrange(len(file.rows))
        file.rows[at:] = [f"r{next(self.serials)}"] if at == 0 or self.draw.random() < 0.5 else []
        self.write(file)
        if not self.has_key:
            assert CHANGED in self.refusal()
            self.cluster.cli("table", "delete", self.table, "--source", file.path)
            file.stored = []
        file.loaded = 0
        self.load()

    def erase(self) -> None:
        self.load()
        erase(self.cluster, self.table, 1)
        for file in self.files:
            file.stored = []

    def replace(self) -> None:
        self.cut_short(REPLACE)  # Its stage may stay behind.
        load(self.cluster, self.table, self.folder, SKIP, REPLACE)
        for file in self.files:
            file.loaded, file.stored = 0, []
        self.check_loaded()

    def cut_short(self, *flags: str) -> None:
        sent, requests = itertools.count(), self.draw.randrange(12)
        run_through(self.cluster, lambda *_: next(sent) < requests, "load", self.table, self.folder, SKIP, *flags)

    def refusal(self) -> str:
        before, said = items(self.cluster, self.table), refusal(self.cluster, self.table, self.folder, SKIP)
        assert items(self.cluster, self.table) == before
        return said

    def load(self) -> None:
        load(self.cluster, self.table, self.folder, SKIP)
        self.check_loaded()

    def check_loaded(self) -> None:
        for file in self.files:
            file.stored += file.rows[file.loaded :]
            file.loaded = len(file.rows)
        rows = [row for file in self.files for row in file.stored]
        assert items(self.cluster, self.table) == sorted(set(rows) if self.has_key else rows)


@pytest.mark.parametrize("has_key", [False, True])
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_no_row_is_lost_doubled_or_brought_back(cluster: Cluster, tmp_path: Path, seed: int, has_key: bool) -> None:
    history = History(cluster, tmp_path, seed, has_key)
    steps = {history.grow: 8, history.appear: 2, history.pack_or_unpack: 3, history.load: 4, history.cut_short: 5}
    steps |= {history.move: 1, history.copy: 1, history.overwrite: 2, history.erase: 1, history.replace: 1}
    for step in [*history.draw.choices(list(steps), list(steps.values()), k=STEPS), history.load]:
        print(step.__name__)
        step()
