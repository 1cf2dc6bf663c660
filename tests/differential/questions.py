"""Draws questions that are asked again and again, each time with a window and a threshold that may have moved."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable
from dataclasses import replace
from datetime import datetime
from random import Random

from .model import Compare, Condition, Question
from .schema import AXIS, EPOCH, KEY, MICROSECOND, RANGES, Cell, Schema, Type, weighted
from .shapes import Timeline, any_size

Window = tuple[int | None, int | None]
# Gives a cell of the column, nearly always one that a row has.
Sampler = Callable[[int], Cell]

SECOND = 10**6
CLOCK_UNITS = (1000, SECOND, 60 * SECOND, 3600 * SECOND, 86_400 * SECOND, 7 * 86_400 * SECOND)


def month_start(time: int, months_on: int) -> int:
    lowest, highest = RANGES[Type.TIME]
    date = EPOCH + max(lowest, min(highest, time)) * MICROSECOND
    year, month = divmod(date.year * 12 + date.month - 1 + months_on, 12)
    return (datetime(max(1, min(9999, year)), month + 1, 1) - EPOCH) // MICROSECOND


class Windows:
    """One way for a window to move from call to call."""

    def __init__(self, random: Random, timeline: Timeline, sample: Sampler) -> None:
        self._random, self._timeline, self._sample = random, timeline, sample
        self._length = self._any_length()
        self._step = random.choice([0, 1, any_size(random, self._length), self._length // 100, -self._length // 50])
        self._start = self._anywhere() - self._length // 2
        self._calls = 0
        self._reach = random.choice([None, 0, 1, timeline.span // 100])
        ways = {
            self._everything: 2,
            self._trailing: 3,
            self._recent: 3,
            self._sliding: 3,
            self._growing: 2,
            self._calendar: 2,
            self._powers_of_two: 2,
            self._on_rows: 2,
            self._scattered: 2,
        }
        self._ways = [weighted(random, ways) for _ in range(random.choice([1, 1, 1, 4]))]

    def next(self) -> Window:
        self._calls += 1
        window: Window = self._random.choice(self._ways)()
        return window

    def _any_length(self) -> int:
        span = self._timeline.span
        return self._random.choice([any_size(self._random, 100 * span), *[self._random.randint(1, span)] * 3])

    def _anywhere(self) -> int:
        return self._random.randint(self._timeline.start, self._timeline.now)

    def _present(self) -> int | None:
        return None if self._reach is None else self._timeline.now + self._reach

    def _everything(self) -> Window:
        return self._random.choice([(None, None), (None, None), RANGES[Type.INT64], (self._timeline.start, None)])

    def _trailing(self) -> Window:
        return self._timeline.now - self._length, self._present()

    def _recent(self) -> Window:
        return self._timeline.now - self._random.randint(self._length // 2, self._length), self._present()

    def _sliding(self) -> Window:
        start = self._start + self._calls % 200 * self._step
        return start, start + self._length

    def _growing(self) -> Window:
        grown = self._calls % 200 * abs(self._step)
        return self._start - (grown if self._reach else 0), self._start + self._length + grown

    def _calendar(self) -> Window:
        time, count = self._anywhere(), self._random.choice([1, 1, 2, 3, 12, 13, 30])
        if self._timeline.span > 10 * CLOCK_UNITS[-1] and self._random.random() < 0.5:
            return month_start(time, -(count // 2)), month_start(time, count - count // 2)
        unit = self._random.choice([each for each in CLOCK_UNITS if each <= self._timeline.span][-2:])
        return time // unit * unit, (time // unit + count) * unit

    def _powers_of_two(self) -> Window:
        unit = 1 << max(0, self._any_length().bit_length() - self._random.randint(0, 6))
        start = self._anywhere() // unit * unit
        return self._beside(start), self._beside(start + unit * self._random.choice([1, 1, 2, 3, 16, 17, 64]))

    def _on_rows(self) -> Window:
        first, second = self._sample(AXIS), self._sample(AXIS)
        start, end = self._random.choice([sorted((first, second))] * 6 + [[first, first], [first, second]])
        return self._beside(start), self._beside(end)

    def _scattered(self) -> Window:
        middle, length = self._anywhere(), self._any_length()
        return (None if self._random.random() < 0.1 else middle - length // 2), middle + length // 2

    def _beside(self, edge: int) -> int:
        return edge + self._random.choice([0, 0, 0, 1, -1])


def in_64_bits(value: int) -> int:
    lowest, highest = RANGES[Type.INT64]
    return max(lowest, min(highest, value))


class StandingQuestion:
    """`changed` is a column that the table's schema differs in, and which is therefore filtered more often."""

    def __init__(
        self, random: Random, schema: Schema, stage: int, timeline: Timeline, sample: Sampler, changed: int | None
    ) -> None:
        self._random, self._schema, self._stage, self._sample = random, schema, stage, sample
        self._windows = Windows(random, timeline, sample)
        self._edges = weighted(random, {(Compare.GE, Compare.LT): 4, (Compare.GT, Compare.LE): 1})
        columns = [random.randrange(len(schema.columns)) for _ in range(weighted(random, {0: 6, 1: 4, 2: 2, 4: 1}))]
        if changed is not None and random.random() < 0.5:
            columns.append(changed)
        # Each filter has a few conditions to choose from, or with None gets new operands for each call.
        self._filters: list[tuple[Condition, list[Condition] | None]] = []
        for at in columns:
            first = self._condition(at, self._comparison(at))
            others = [self._condition(at, first.compare) for _ in range(random.choice([0, 0, 3]))]
            self._filters.append((first, None if random.random() < 0.3 else [first, *others]))
        self._keys = self._key_list() if random.random() < 0.2 else None
        self._new_keys_chance = random.choice([0, 0.3])
        self._ks = [random.choice([1, 1, 1, 2, 3, 5, 20, 100, 5000]) for _ in range(random.choice([1, 1, 3]))]
        self._skips = random.choice([[0], [0], [3], [2, 3]])
        self._fine = schema.columns[AXIS].type is Type.TIME and random.random() < 0.1
        self._recent: deque[Question] = deque(maxlen=8)

    def narrow_windows(self, windows: int, indexed: list[int]) -> None:
        """Gives some of the stage's windows filters of their own, often such as an index serves."""
        random = self._random
        for _ in range(weighted(random, {0: 2, 1: 3, 2: 1})):
            at = random.randrange(len(self._schema.columns))
            compare = self._comparison(at)
            if indexed and random.random() < 0.7:
                at, compare = random.choice(indexed), random.choice([Compare.EQ, Compare.IN])
            condition = replace(self._condition(at, compare), windows=random.randrange(1, 1 << windows))
            self._filters.append((condition, [condition]))

    def next(self) -> Question:
        if self._recent and self._random.random() < 0.15:
            return self._random.choice(self._recent)
        self._recent.append(self._moved_on())
        return self._recent[-1]

    def _moved_on(self) -> Question:
        random = self._random
        window = self._windows.next()
        bounds = zip(self._edges, window, strict=True)
        conditions = [Condition(AXIS, compare, (in_64_bits(edge),)) for compare, edge in bounds if edge is not None]
        for first, choices in self._filters:
            conditions.append(random.choice(choices) if choices else self._condition(first.column, first.compare))
        if self._keys is not None and random.random() < self._new_keys_chance:
            self._keys = self._key_list()
        k, skip = random.choice(self._ks), random.choice(self._skips)
        edges = [self._sample(AXIS) if edge is None else in_64_bits(edge) for edge in window]
        return Question(self._stage, tuple(conditions), self._keys, k, skip, self._fine, sum(edges) // 2)

    def _comparison(self, at: int) -> Compare:
        nulls = 1 if self._schema.columns[at].nullable else 0.1
        weights = {**dict.fromkeys(Compare, 1.0), Compare.GE: 4, Compare.IS_NULL: nulls, Compare.NOT_NULL: nulls}
        return Compare(weighted(self._random, weights))

    def _condition(self, at: int, compare: Compare) -> Condition:
        counts = {Compare.IN: self._random.choice([0, 1, 2, 5, 40]), Compare.IS_NULL: 0, Compare.NOT_NULL: 0}
        return Condition(at, compare, tuple(self._operand(at) for _ in range(counts.get(compare, 1))))

    def _operand(self, at: int) -> Cell:
        cell, kind = self._sample(at), self._schema.columns[at].type
        if cell is None:
            return {Type.STRING: "", Type.FLOAT: 0.0}.get(kind, 0)
        if kind in (Type.STRING, Type.FLOAT, Type.BOOL):
            return cell
        return in_64_bits(cell + self._random.choice([0, 0, 0, 0, 1, -1]))

    def _key_list(self) -> tuple[Cell, ...]:
        return tuple(self._sample(KEY) for _ in range(self._random.choice([0, 1, 1, 3, 30, 400])))
