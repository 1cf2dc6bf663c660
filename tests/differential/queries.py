"""SQL over the table of the drawn service. Each kind of call meets what the other has left in the caches.

tests/query/ covers the language itself.
"""

from __future__ import annotations

import json
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from fractions import Fraction
from random import Random
from typing import Any, ClassVar

from .calls import Call
from .schema import AXIS, EXACT_NUMBERS, KEY, LABEL, TABLE, Cell, Row, Schema, Type

# Larger tables have so few partitions that a window under a sanitizer could pass the cap on CPU.
MOST_ROWS_FOR_RELATIONS = 20_000
AGGREGATES: dict[str, Callable[[list[Any]], Any]] = {
    "sum": sum,
    "min": min,
    "max": max,
    "avg": lambda cells: Fraction(sum(cells), len(cells)),
}


@dataclass(frozen=True)
class Ranking:
    """Lists the key, the number of rows and the sum of `value` for the best groups by `aggregate`."""

    TEXT: ClassVar[str] = (
        "select {key}, count(*), sum({value}) from {rows} group by 1"
        " order by {aggregate}({value}){direction}, 1 limit {limit}"
    )

    schema: Schema
    key: int
    value: int
    aggregate: str
    descending: bool
    since: Cell  # On the axis, or None for all rows.
    limit: int

    def call(self) -> Call:
        key, value, owner, axis = (self.schema.columns[at] for at in (self.key, self.value, KEY, AXIS))
        where = "" if self.since is None else f" where {axis.name} >= '{axis.text(self.since)}'"
        sql = self.TEXT.format(
            key=key.name,
            value=value.name,
            owner=owner.name,
            axis=axis.name,
            rows=TABLE + where,
            aggregate=self.aggregate,
            direction=" desc" * self.descending,
            limit=self.limit,
        )
        return Call("POST", "/v1/query", json.dumps({"sql": sql}))

    def selected(self, rows: Iterable[Row]) -> list[Row]:
        return [row for row in rows if self.since is None or row[AXIS] >= self.since]

    def answer(self, rows: Iterable[Row]) -> list[list[Any]]:
        """Nulls sort last, as scores and as keys."""
        groups = defaultdict(list)
        for row in self.selected(rows):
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


class FirstRows(Ranking):
    TEXT = "select {value} as v, {key} as k from {rows} order by 1{direction}, 2 limit {limit}"

    def answer(self, rows: Iterable[Row]) -> list[list[Any]]:
        def place(row: Row) -> tuple[Any, ...]:
            score = row[self.value] or 0
            return row[self.value] is None, -score if self.descending else score, row[self.key] is None, row[self.key]

        first = sorted(self.selected(rows), key=place)[: self.limit]
        return [[self._printed(at, row[at]) for at in (self.value, self.key)] for row in first]


class DistinctOwners(Ranking):
    TEXT = "select {key}, count(distinct {owner}) from {rows} group by 1 order by 2{direction}, 1 limit {limit}"

    def answer(self, rows: Iterable[Row]) -> list[list[Any]]:
        counts = Counter(key for key, _ in {(row[self.key], row[KEY]) for row in self.selected(rows)})
        ranked = sorted(counts, key=lambda key: (-counts[key] if self.descending else counts[key], key is None, key))
        return [[self._printed(self.key, key), counts[key]] for key in ranked[: self.limit]]


class EarliestRows(Ranking):
    TEXT = (
        "select count(*) from (select rank() over (partition by {owner} order by {axis}) as place from {rows})"
        " as ranked where place = 1"
    )

    def answer(self, rows: Iterable[Row]) -> list[list[Any]]:
        times = defaultdict(list)
        for row in self.selected(rows):
            times[row[KEY]].append(row[AXIS])
        return [[sum(own.count(min(own)) for own in times.values())]]


class RowsOfActiveOwners(Ranking):
    TEXT = f"select count(*) from {TABLE} where {{owner}} in (select {{owner}} from {{rows}})"

    def answer(self, rows: Iterable[Row]) -> list[list[Any]]:
        rows = list(rows)
        active = {row[KEY] for row in self.selected(rows)}
        return [[sum(row[KEY] in active for row in rows)]]


def rows_of(body: bytes) -> list[list[Any]]:
    return [list(row.values()) for row in json.loads(body, parse_float=Fraction)["rows"]]


def draw_rankings(random: Random, schema: Schema, rows: list[Row], for_lexicon: bool) -> list[Ranking]:
    """One ranking over windows that grow into the past, so that older blocks enter the caches after newer ones."""
    numbers = [at for at, column in enumerate(schema.columns) if column.type in EXACT_NUMBERS]
    strings = [at for at, column in enumerate(schema.columns) if column.type is Type.STRING]
    key, aggregate = random.choice(random.choice([numbers, strings])), random.choice(list(AGGREGATES))
    value, descending = random.choice(numbers), random.random() < 0.7
    if for_lexicon:  # Hosts rank by the mean of a column without nulls in one long scan, where others use stored sums.
        key, aggregate, value = KEY, "avg", LABEL
    starts = [row[AXIS] for row in random.sample(rows, min(len(rows), 10 if for_lexicon else 1))]
    rankings = [
        Ranking(schema, key, value, aggregate, descending, since, random.choice([1, 3, 20, 500]))
        for since in (*sorted(starts, reverse=True), None)
    ]
    if len(rows) > MOST_ROWS_FOR_RELATIONS:
        return rankings
    kinds = (FirstRows, DistinctOwners, EarliestRows, RowsOfActiveOwners)
    return rankings + [kind(**vars(rankings[0])) for kind in kinds]
