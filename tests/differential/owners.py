"""The second table, which has at most one row for each partition key of the first, beside the model's copy of it."""

from __future__ import annotations

import json
from collections.abc import Iterable
from random import Random

from .schema import OWNERS, Cell, Schema
from .table import NDJSON
from .target import Target

PATH = f"/v1/tables/{OWNERS}"
MARKS = (None, "", "in", "in", "out", "in, and too long to be stored in place")


class Owners:
    """Creates the table. It outlives those that it is joined with."""

    def __init__(self, random: Random, target: Target, first: Schema) -> None:
        self._random, self._target, self._schema = random, target, first.owners()
        self.marks: dict[Cell, Cell] = {}
        target.change("PUT", PATH, json.dumps(self._schema.definition()))

    def change(self, keys: Iterable[Cell]) -> None:
        """Gives most of these owners a new row, and deletes the rows of the others."""
        written, deleted = {}, []
        for key in dict.fromkeys(keys):
            if self._random.random() < 0.8:
                written[key] = self.marks[key] = self._random.choice(MARKS)
            elif key in self.marks:
                deleted.append((key, self.marks.pop(key)))
        for way, rows in (("rows?on_conflict=replace&", list(written.items())), ("deletions?", deleted)):
            if rows:
                self._target.change("POST", f"{PATH}/{way}decimal_mark=point", self._schema.body(rows), NDJSON)
