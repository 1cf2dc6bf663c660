"""Draws the shape of a table's data, and then rows of that shape."""

from __future__ import annotations

import itertools
import math
from collections.abc import Callable
from random import Random

from .schema import AXIS, EXACT_NUMBERS, KEY, LABEL, RANGES, SERIAL, Cell, Column, Row, Schema, Type, weighted

Source = Callable[[], Cell]

# Near misses of one another, and the characters that mean something in a query, in JSON or in a key's encoding.
ODD_STRINGS = ["", " ", "a", "A", "a ", "ab", "a\0", "a\0b", "a,b", "a, b", "a%2Cb", "a+b", "a&b=c", '"', "\\", "\n"]
ODD_STRINGS += ["null", "007", "é", "e\u0301", "\uffff", "\U0001f600", "x" * 300]
# Small enough that no sum of them overflows.
ODD_FLOATS = [0.0, -0.0, 5e-324, -5e-324, 1e300, -1e300, 0.1, 1.0, -1.0, 2.0**53, 1e-300]
YEAR_2024_US = 1_704_067_200_000_000


def any_size(random: Random, most: float) -> int:
    """From 1 up to `most`, with each order of magnitude as likely as any other."""
    return int(math.exp(random.uniform(0, math.log(max(most, 1) + 1)))) or 1


def integers(random: Random, column: Column) -> Source:
    lowest, highest = RANGES[column.type]
    bits = min(random.choice([2, 7, 12, 12, 20, 31, 32, 40, 50, 53, 62, 63]), highest.bit_length())
    signs = random.choice([(1,), (1,), (-1,), (-1,), (1, -1), (1,) * 9 + (-1,), (-1,) * 30 + (1,)])
    offset = random.choice([0, 0, 0, 0, 1, 10**9, lowest, highest - 2**bits])
    edges = [lowest, highest, 0, 1, -1, 2**31, 2**31 - 1, -(2**31), 2**32, 2**53 + 1, 2**62]
    edge_chance = random.choice([0, 0, 0, 0, 0.002, 0.05, 1])
    long_tail = random.random() < 0.3

    def draw() -> int:
        if random.random() < edge_chance:
            return column.clamp(random.choice(edges))
        size = random.getrandbits(random.randint(1, bits) if long_tail else bits)
        return column.clamp(offset + random.choice(signs) * size)

    return draw


def floats(random: Random) -> Source:
    sign = random.choice([1, -1])
    return random.choice(
        [
            lambda: sign * random.random(),
            lambda: round(random.gauss(0, 100), 2),
            lambda: float(random.randint(-5, 5)),
            lambda: math.ldexp(random.uniform(-1, 1), random.randint(-1070, 990)),
            lambda: random.choice(ODD_FLOATS),
        ]
    )


def strings(random: Random) -> Source:
    prefix = random.choice(["", "", "merchant-", "p" * 40])
    odd_chance = random.choice([0, 0.02, 0.5])
    return lambda: random.choice(ODD_STRINGS) if random.random() < odd_chance else f"{prefix}{random.getrandbits(20):x}"


def passing_strings(random: Random, column: Column) -> Source:
    """Ids that come into use and fall out of it, as cards do. A block repeats hundreds, and has some that are new."""
    prefix, in_use = random.choice(["", "card-", "p" * 40]), random.choice([600, 1200])
    rows_for_each, rows = random.choice([3, 10, 40]), itertools.count()
    null_chance = random.choice([0, 0.05]) if column.nullable else 0

    def draw() -> Cell:
        number = next(rows) // rows_for_each + random.randrange(in_use)
        return None if random.random() < null_chance else f"{prefix}{number}"

    return draw


def cells(random: Random, column: Column, distinct: int | None, ids_chance: float) -> Source:
    """Draws from a pool of about `distinct` values, evenly or skewed, or with None a new value each time."""
    if column.type is Type.FLOAT:
        fresh = floats(random)
    else:
        fresh = strings(random) if column.type is Type.STRING else integers(random, column)
    null_chance = random.choice([0, 0.05, 0.5, 0.5, 0.95, 1]) if column.nullable else 0
    pool = [fresh() for _ in range(distinct or 0)]
    if pool and column.type in EXACT_NUMBERS and random.random() < ids_chance:  # Numbered one by one, as ids are.
        first = random.choice([0, 1, pool[0]])
        pool = [column.clamp(first + each) for each in range(len(pool))]
        random.shuffle(pool)
    skew = random.choice([1, 1, 3, 10])

    def draw() -> Cell:
        if null_chance and random.random() < null_chance:
            return None
        return pool[int(random.random() ** skew * len(pool))] if pool else fresh()

    return draw


class Timeline:
    """The values of the axis: a present that moves on, with some rows late and a few far from all others."""

    def __init__(self, random: Random, column: Column, rows: int) -> None:
        self._random = random
        self._column = column
        lowest, highest = RANGES[column.type]
        # For a timestamp: a millisecond, a second, an hour, a day, a month, a year and ten years.
        spans = {10**3: 1, 10**6: 1, 36 * 10**8: 2, 10**11: 2, 3 * 10**12: 3, 3 * 10**13: 3, 3 * 10**14: 1}
        self.span: int = min(weighted(random, spans), highest // 4)
        power = 2 ** random.randrange(highest.bit_length())
        ends = [YEAR_2024_US + random.randrange(10**13)] * 6 + [0, power, -power, lowest + self.span, highest]
        self.now = column.clamp(random.choice(ends)) - self.span * 3 // 4
        self.start = self.now
        self._gap = self.span / max(rows, 50)
        self._grain = random.choice([1, 1, 1, 2 ** any_size(random, 40), 10 ** any_size(random, 12), 864 * 10**8])
        if self._grain * 4 > self.span:
            self._grain = 1
        self._late_chance = random.choice([0, 0, 0.01, 0.2, 1])
        self._wild_chance = random.choice([0, 0, 0, 0.001, 0.02])
        self._lull_chance = random.choice([0, 5 / max(rows, 50)])

    def next(self) -> int:
        random = self._random
        self.now += round(random.expovariate(1) * self._gap + random.random() - 0.5)
        if random.random() < self._lull_chance:
            self.now += self.span // 10
        if random.random() < self._wild_chance:
            return self.wild()
        return self.earlier() if random.random() < self._late_chance else self._snap(self.now)

    def earlier(self) -> int:
        age = self.now - self.start
        return self._snap(self.now - self._random.choice([any_size(self._random, age), self._random.randint(0, age)]))

    def wild(self) -> int:
        far = self.now + self._random.choice([1, -1]) * self.span * any_size(self._random, 10**4)
        return self._column.clamp(self._random.choice([far, far, far, 0, -1, *RANGES[self._column.type]]))

    def _snap(self, value: int) -> int:
        return self._column.clamp(value // self._grain * self._grain)


class Rows:
    """The source of one table's rows. `expected` is about how many it will be asked for."""

    def __init__(self, random: Random, schema: Schema, width: int, expected: int, wordy: bool) -> None:
        self._random, self._wordy = random, wordy
        self._expected = max(expected, 20)
        self._serial = 0
        self.timeline = Timeline(random, schema.columns[AXIS], expected)
        self._sources: list[Source] = [lambda: None] * width
        self._sources[SERIAL] = self._next_serial
        self._sources[AXIS] = self.timeline.next
        for at in range(len(schema.columns)):
            self.reshape(schema, at)

    def reshape(self, schema: Schema, at: int) -> None:
        """Gives the later cells of one column another shape."""
        if at in (SERIAL, AXIS):
            return
        if self._wordy and schema.columns[at].type is Type.STRING and (at == KEY or self._random.random() < 0.7):
            self._sources[at] = passing_strings(self._random, schema.columns[at])
            return
        many = self._expected
        sizes = {1: 1, 3: 2, 20: 2, 150: 2, many // 8: 3, many // 2: 3, None: 1 if at == KEY else 5}
        if at == LABEL:
            sizes |= {many // 8: 8, many // 2: 8, many: 4}
        distinct = weighted(self._random, sizes)
        self._sources[at] = cells(self._random, schema.columns[at], distinct, 0.7 if at == LABEL else 0.3)

    def cell(self, at: int) -> Cell:
        return self._sources[at]()

    def row(self) -> Row:
        return tuple([source() for source in self._sources])

    def _next_serial(self) -> int:
        self._serial += 1
        return self._serial
