"""Rankings in SQL over the table of the drawn service. Each kind of call meets what the other has left in the caches.

tests/query/ covers the language itself.
"""

from __future__ import annotations

import json
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from fractions import Fraction
from random import Random
from typing import Any

from .calls import Call
from .schema import AXIS, EXACT_NUMBERS, KEY, LABEL, TABLE, Cell, Row, Schema, Type

AGGREGATES: dict[str, Callable[[list[Any]], Any]] = {
    "sum": sum,
    "min": min,
    "max": max,
    "avg": lambda cells: Fraction(sum(cells), len(cells)),
}


@dataclass(frozen=True)
class Ranking:
    """Lists the key, the number of rows and the sum of `value` for the best groups by `aggregate`."""

    schema: Schema
    key: int
    value: int
    aggregate: str
    descending: bool
    since: Cell  # On the axis, or None for all rows.
    limit: int

    def call(self) -> Call:
        key, value, axis = (self.schema.columns[at] for at in (self.key, self.value, AXIS))
        where = "" if self.since is None else f" where {axis.name} >= '{axis.text(self.since)}'"
        sql = (
            f"select {key.name}, count(*), sum({value.name}) from {TABLE}{where} group by 1"
            f" order by {self.aggregate}({value.name}){' desc' * self.descending}, 1 limit {self.limit}"
        )
        return Call("POST", "/v1/query", json.dumps({"sql": sql}))

    def answer(self, rows: Iterable[Row]) -> list[list[Any]]:
        """Nulls sort last, as scores and as keys."""
        groups = defaultdict(list)
        for row in rows:
            if self.since is None or row[AXIS] >= self.since:
                groups[row[self.key]].append(row[self.value])
        ranked = []
        for key, cells in groups.items():
            filled = [cell for cell in cells if cell is not None]
            score = AGGREGATES[self.aggregate](filled) if filled else 0
            place = (not filled, -score if self.descending else score, key is None, key)
            ranked.append((place, key, len(cells), sum(filled) if filled else None))
        return [
            [self._printed(self.key, key), count, self._printed(self.value, total)]
            for _, key, count, total in sorted(ranked)[: self.limit]
        ]

    def _printed(self, at: int, cell: Cell) -> Any:
        scale = self.schema.columns[at].scale
        return Fraction(cell, 10**scale) if scale and cell is not None else cell


def rows_of(body: bytes) -> list[list[Any]]:
    return [list(row.values()) for row in json.loads(body, parse_float=Fraction)["rows"]]


def draw_rankings(random: Random, schema: Schema, rows: list[Row], for_lexicon: bool) -> list[Ranking]:
    """One ranking over windows that grow into the past, so that older blocks enter the caches after newer ones."""
    numbers = [at for at, column in enumerate(schema.columns) if column.type in EXACT_NUMBERS]
    strings = [at for at, column in enumerate(schema.columns) if column.type is Type.STRING]
    key, aggregate = random.choice(random.choice([numbers, strings])), random.choice(list(AGGREGATES))
    value, descending = random.choice(numbers), random.random() < 0.7
    if for_lexicon:  # Hosts rank by the mean of a column without nulls in one long scan, where others use slices.
        key, aggregate, value = KEY, "avg", LABEL
    starts = [row[AXIS] for row in random.sample(rows, min(len(rows), 10 if for_lexicon else 1))]
    return [
        Ranking(schema, key, value, aggregate, descending, since, random.choice([1, 3, 20, 500]))
        for since in (*sorted(starts, reverse=True), None)
    ]
