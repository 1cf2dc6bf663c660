"""The table under test beside the model's copy of its rows. Every change is made to both."""

from __future__ import annotations

import json
from collections import Counter
from operator import itemgetter
from random import Random
from urllib.parse import quote

from .schema import AXIS, EXACT_NUMBERS, KEY, SERIAL, TABLE, Cell, Row, Schema, Type
from .shapes import Rows, any_size
from .target import Broken, Target

PATH = f"/v1/tables/{TABLE}"
NDJSON = "application/x-ndjson"
COUNTS = ("inserted", "duplicates", "updated", "stale")


class Table:
    """Creates the table. Its rows have `width` cells, of which those beyond the schema's columns are null."""

    def __init__(
        self, random: Random, target: Target, schema: Schema, width: int, expected_rows: int, wordy: bool
    ) -> None:
        self._random, self._target = random, target
        self.schema = schema
        self.source = Rows(random, schema, width, expected_rows, wordy)
        self.rows: dict[object, Row] = {}
        self._key_of = itemgetter(*schema.primary_key)
        self._written: list[Row] = []  # In order, and also those that have gone since.
        self._version_by: int | None = None
        self._deleted: dict[tuple[int | None, object], Cell] = {}  # Versions, by their column and the primary key.
        self._index_random = Random(repr((schema, expected_rows)))
        self.indexes: list[str] = []
        self.put()

    def put(self, retention_s: int = 0) -> None:
        definition = self.schema.definition(retention_s)
        if self._version_by is not None:
            definition["version_by"] = self.schema.columns[self._version_by].name
        if self._index_random.random() < 0.6:
            others = [column for at, column in enumerate(self.schema.columns) if at not in (KEY, self.schema.order_by)]
            names = [column.name for column in others if column.type is not Type.FLOAT]
            self.indexes = self._index_random.sample(names, self._index_random.randint(0, min(len(names), 6)))
        self._target.change("PUT", PATH, json.dumps({**definition, "indexes": self.indexes}))

    def change_version_by(self) -> int | None:
        """To any column that can be it, or to none."""
        numbers = [at for at in self._free() if self.schema.columns[at].type in (*EXACT_NUMBERS, Type.TIME)]
        self._version_by = self._random.choice([*numbers, None])
        self.put()
        return self._version_by

    def drop(self) -> None:
        self._target.change("DELETE", PATH)

    def sample(self, at: int) -> Cell:
        known = self._written and self._random.random() < 0.97
        return self._random.choice(self._written)[at] if known else self.source.cell(at)

    def append(self, count: int) -> None:
        rows = [self.source.row() for _ in range(count)]
        if self._random.random() < 0.2:
            self._random.shuffle(rows)
        self._write(rows, self._random.choice(["skip", "replace"]))

    def append_with(self, cells: list[dict[int, Cell]]) -> None:
        """New rows that have these cells, by column."""
        rows = [tuple(given.get(at, cell) for at, cell in enumerate(self.source.row())) for given in cells]
        self._write(rows, "skip")

    def backfill(self, count: int) -> None:
        """Inserts rows of any age, or far from all others."""
        place = self._random.choice([self.source.timeline.earlier] * 7 + [self.source.timeline.wild])
        rows = [self.source.row() for _ in range(count)]
        self._write([(*row[:AXIS], place(), *row[AXIS + 1 :]) for row in rows], "skip")

    def replace(self, count: int) -> None:
        """Gives rows other cells, or another place on the axis, or the same again. Deleted ones may come back."""
        free = self._free()
        changing = self._random.sample(free, self._random.choice([0, 1, 1, 3, len(free), len(free)]))
        rows = [
            tuple(self.source.cell(at) if at in changing else cell for at, cell in enumerate(row))
            for row in self._victims(count)
        ]
        self._write([self._near_version(row) for row in rows], self._random.choice(["replace"] * 7 + ["skip"]))

    def update(self, count: int) -> None:
        """Gives rows some other cells, perhaps twice in one body. Deleted ones are sent whole, and may come back."""
        random, free = self._random, self._free()
        usual = random.sample(free, random.choice([0, 1, 1, 3, len(free)]))
        lines, counts = [], Counter(dict.fromkeys(COUNTS, 0))
        for victim in self._victims(count):
            key = self._key_of(victim)
            stored = self.rows.get(key)
            changing = usual if random.random() < 0.8 else random.sample(free, 2)
            row = tuple(self.source.cell(at) if at in changing else cell for at, cell in enumerate(stored or victim))
            row = self._near_version(row)
            if self._lacks_version(row):
                continue
            needed = [*self.schema.primary_key, *([] if self._version_by is None else [self._version_by])]
            lines.append(self.schema.line(row, sorted({*needed, *(changing if stored else free)})))
            counts[self._overwrite(key, row, "updated")] += 1
        if lines:
            path = f"{PATH}/rows?decimal_mark=point&on_conflict=update"
            self._check(self._target.change("POST", path, "".join(lines), NDJSON), counts)

    def delete(self, count: int) -> None:
        self.delete_rows(self._victims(count))

    def delete_rows(self, rows: list[Row]) -> None:
        victims = {self._key_of(row): row for row in rows}
        if victims:
            body = self.schema.body(list(victims.values()))
            given = self._target.change("POST", f"{PATH}/deletions?decimal_mark=point", body, NDJSON)
            counts = Counter(deleted=0, stale=0)
            for key, row in victims.items():
                at, stored = self._version_by, self.rows.get(key)
                versioned = at is not None and row[at] is not None
                if versioned:
                    self._note_delete(row)
                if stored is not None and versioned and stored[at] is not None and stored[at] > row[at]:
                    counts["stale"] += 1
                elif stored is not None:
                    self._note_delete(self.rows.pop(key))
                    counts["deleted"] += 1
            self._check(given, counts)

    def delete_key(self) -> None:
        key = self.sample(KEY)
        given = self._target.change("DELETE", f"{PATH}/rows?key={quote(self.schema.columns[KEY].text(key), safe='')}")
        names = [name for name, row in self.rows.items() if row[KEY] == key]
        for name in names:
            self._note_delete(self.rows.pop(name))
        self._check(given, Counter(deleted=len(names)))

    def _note_delete(self, row: Row) -> None:
        if self._version_by is not None and not self._was_deleted(row):
            self._deleted[self._version_by, self._key_of(row)] = row[self._version_by]

    def _was_deleted(self, row: Row) -> bool:
        """Whether a delete of its key had this version or a greater one."""
        at, key = self._version_by, self._key_of(row)
        if at is None or (at, key) not in self._deleted:
            return False
        return row[at] is None or (self._deleted[at, key] is not None and row[at] <= self._deleted[at, key])

    def _free(self) -> list[int]:
        return [at for at in range(SERIAL, len(self.schema.columns)) if at not in self.schema.primary_key]

    def _near_version(self, row: Row) -> Row:
        """Mostly with a version just below, at or just above the stored one."""
        at, stored = self._version_by, self.rows.get(self._key_of(row))
        if at is None or stored is None or stored[at] is None or self._random.random() < 0.2:
            return row
        return (*row[:at], self.schema.columns[at].clamp(stored[at] + self._random.randint(-1, 3)), *row[at + 1 :])

    def _lacks_version(self, row: Row) -> bool:
        return self._version_by is not None and row[self._version_by] is None

    def _overwrite(self, key: object, row: Row, word: str) -> str:
        """Replaces or updates in the model, and returns the name under which the row is counted."""
        at, stored = self._version_by, self.rows.get(key)
        if repr(stored) == repr(row):  # Unlike ==, this tells 0.0 from -0.0.
            return "duplicates"
        if stored is not None and at is not None and stored[at] is not None and row[at] <= stored[at]:
            return "stale"
        if stored is None and self._was_deleted(row):
            return "stale"
        self.rows[key] = row
        self._written.append(row)
        return "inserted" if stored is None else word

    def _victims(self, count: int) -> list[Row]:
        """Rows of any age, the latest, a run of neighbours, or those that hold the extreme of a column."""
        random, written = self._random, self._written
        if not written:
            return []
        way = random.randrange(4)
        if way == 0:
            return random.choices(written, k=count)
        if way == 1:
            return [written[-any_size(random, len(written) - 1)] for _ in range(count)]
        if way == 2:
            first = random.randrange(len(written))
            return written[first : first + count]
        at = random.randrange(len(self.schema.columns))
        filled = [row for row in self.rows.values() if row[at] is not None]
        return sorted(filled, key=itemgetter(at), reverse=random.random() < 0.5)[:count]

    def _write(self, given_rows: list[Row], on_conflict: str) -> None:
        rows = {self._key_of(row): row for row in given_rows if on_conflict == "skip" or not self._lacks_version(row)}
        if not rows:
            return
        path = f"{PATH}/rows?decimal_mark=point&on_conflict={on_conflict}"
        given = self._target.change("POST", path, self.schema.body(list(rows.values())), NDJSON)
        counts = Counter(inserted=0, stale=0)
        for key, row in rows.items():
            if on_conflict == "replace" or key not in self.rows:
                counts[self._overwrite(key, row, "replaced")] += 1
        self._check(given, counts)

    @staticmethod
    def _check(given: dict[str, int], counts: Counter[str]) -> None:
        told = {"updated": 0, "stale": 0, **given}
        if any(told.get(name) != count for name, count in counts.items()):
            raise Broken(f"a write was answered with {given}, but the model counts {dict(counts)}")
