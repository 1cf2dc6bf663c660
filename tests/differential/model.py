"""The right answer to a question, from a plain list of rows and the rules in docs/sdk.md. Nothing is kept or reused."""

from __future__ import annotations

import bisect
import functools
import math
import operator
import struct
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from datetime import date, timedelta
from enum import IntEnum
from fractions import Fraction
from typing import Any

from .schema import AXIS, KEY, LABEL, SERIAL, Cell, Row
from .stages import HISTOGRAM_EDGES, Holder, Kind, Measure, Member, Stage, Term

QUANTILES = (0.0, 0.5, 0.875, 1.0)
ZONE, ZONE_OFFSET_H = "Etc/GMT+5", -5
WORD = 2**64 - 1
MARK_COUNTS = Member(Holder.TALLY, (1,), (Measure(Kind.COUNT, KEY),))  # Over the second table.


class Compare(IntEnum):
    EQ, NE, LT, LE, GT, GE, IN, IS_NULL, NOT_NULL = range(9)


OPERATORS = (operator.eq, operator.ne, operator.lt, operator.le, operator.gt, operator.ge)
COMPARISONS = dict(zip(("==", "!=", "<", "<=", ">", ">="), OPERATORS, strict=True))


@dataclass(frozen=True)
class Condition:
    column: int
    compare: Compare
    operands: tuple[Cell, ...] = ()
    windows: int = 0  # It holds only in the windows whose bits are set, or without any in the whole plan.


@dataclass(frozen=True)
class Question:
    stage: int
    conditions: tuple[Condition, ...] = ()
    keys: tuple[Cell, ...] | None = None
    k: int = 1
    skip: int = 0
    fine: bool = False  # It has a last time that lies between two microseconds, after every row.
    cut: int = 0  # See Stage.windows.


def passing(rows: Iterable[Row], condition: Condition) -> list[Row]:
    at = condition.column
    if condition.compare is Compare.IS_NULL:
        return [row for row in rows if row[at] is None]
    if condition.compare is Compare.NOT_NULL:
        return [row for row in rows if row[at] is not None]
    if condition.compare is Compare.IN:
        wanted = set(condition.operands)
        return [row for row in rows if row[at] in wanted]
    holds, operand = OPERATORS[condition.compare], condition.operands[0]
    return [row for row in rows if row[at] is not None and holds(row[at], operand)]


@dataclass(eq=False)
class Quantile:
    """Equals [estimate, lowest, highest, rank] if the bracket holds the true quantile and the estimate is near it."""

    ascending: list[Cell]
    place: int

    def __eq__(self, given: Any) -> bool:
        estimate, lowest, highest, rank = given
        true = self.ascending[self.place - 1]
        near = abs(estimate - true) <= max(0.008 * abs(true), 1e-307)  # Subnormal doubles have no such precision.
        return bool(
            near and lowest <= true <= highest and rank == self.place - bisect.bisect_left(self.ascending, lowest)
        )

    def __repr__(self) -> str:
        return f"<about {self.ascending[self.place - 1]}, number {self.place} of {len(self.ascending)}>"


def split_mix(word: int) -> int:
    word = (word + 0x9E3779B97F4A7C15) & WORD
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 & WORD
    word = (word ^ word >> 27) * 0x94D049BB133111EB & WORD
    return word ^ word >> 31


@functools.lru_cache(maxsize=1 << 17, typed=True)
def register_of(cell: Cell) -> tuple[int, int]:
    hashed = 0
    if isinstance(cell, str):
        data = cell.encode()
        for start in range(0, len(data), 8):
            hashed = split_mix(hashed ^ int.from_bytes(data[start : start + 8], "little"))
        cell = hashed ^ len(data)
    elif isinstance(cell, float):
        (bits,) = struct.unpack("q", struct.pack("d", cell + 0.0))
        cell = bits if bits >= 0 else bits ^ (2**63 - 1)
    hashed = split_mix(cell & WORD)
    return hashed >> 52, 65 - (hashed << 12 & WORD | 1).bit_length()


def about_distinct(cells: list[Cell]) -> int:
    """The very estimate of HyperLogLog with Ertl's estimator. A tolerance would hide a stale row."""
    registers = dict(sorted(map(register_of, set(cells))))
    if not registers:
        return 0
    power = sigma = 1 - len(registers) / 4096
    for step in range(64):
        power *= power
        sigma += power * 2**step
        if not power:
            break
    return int(4096**2 / (2 * math.log(2)) / (sum(2.0**-rank for rank in registers.values()) + 4096 * sigma) + 0.5)


def measured(measure: Measure, rows: list[Row]) -> Any:
    at = measure.column
    cells = [row[at] for row in rows if row[at] is not None]
    match measure.kind:
        case Kind.COUNT:
            return len(cells)
        case Kind.SUM:
            return math.fsum(cells) if cells and isinstance(cells[0], float) else sum(cells)
        case Kind.MIN:
            return min(cells, default=None)
        case Kind.MAX:
            return max(cells, default=None)
        case Kind.HISTOGRAM:
            buckets = [bisect.bisect_right(HISTOGRAM_EDGES, cell) for cell in cells]
            return [buckets.count(bucket) for bucket in range(len(HISTOGRAM_EDGES) + 1)]
        case Kind.DISTINCT:
            return about_distinct(cells)
        case Kind.QUANTILES:
            cells.sort()
            return [Quantile(cells, max(1, math.ceil(fraction * len(cells)))) for fraction in QUANTILES if cells]
        case Kind.RISES:
            return len(set(cells)) - 1


def value_of(member: Member, rows: list[Row]) -> Any:
    values = [measured(measure, rows) for measure in member.measures]
    return values[0] if len(values) == 1 else values


def nulls_first(key: Any) -> Any:
    return [(part is not None, part) for part in key] if isinstance(key, tuple) else (key is not None, key)


def first_day(unit: str, time: int) -> str:
    """The calendar repeats every 400 years, which reaches the years that Python lacks."""
    cycles, days = divmod((time // 3_600_000_000 + ZONE_OFFSET_H) // 24, 146_097)
    day = date(1970, 1, 1) + timedelta(days)
    if unit == "week":
        day -= timedelta(day.weekday())
    elif months := {"month": 1, "quarter": 3, "year": 12}.get(unit):
        day = date(day.year, day.month - (day.month - 1) % months, 1)
    return f"{day.year + 400 * cycles:04}-{day.month:02}-{day.day:02}"


def rows_by_key(member: Member, rows: list[Row]) -> dict[Any, list[Row]]:
    key_of = operator.itemgetter(*member.keys)
    groups = defaultdict(list)
    for row in rows:
        groups[first_day(member.unit, key_of(row)) if member.holder is Holder.CALENDAR else key_of(row)].append(row)
    return groups


def winners(member: Member, keys: list[Any], windows: list[dict[Any, list[Row]]], question: Question) -> list[Any]:
    """`keys` ascend. Sorts are stable, so ties stay with the smaller key first."""
    order = member.order

    def value(term: Term, key: Any) -> Any:
        return measured(member.measures[term.measure], windows[term.window].get(key, []))

    def badness(key: Any) -> tuple[bool, Any]:
        score = value(order.first, key)
        if order.operator:
            second = value(order.second, key)
            score = score - second if order.operator == "-" else Fraction(score, second) if second else None
        return (True, 0) if score is None else (False, score if order.lowest_first else -score)

    for term, comparison, bound in order.conditions:
        keys = [key for key in keys if (cell := value(term, key)) is not None and COMPARISONS[comparison](cell, bound)]
    groups = defaultdict(list)
    for key in keys:
        groups[key[: order.group_parts] if order.group_parts else ()].append(key)
    skip = question.skip if order.pages else 0
    return [key for group in groups.values() for key in sorted(group, key=badness)[skip : skip + question.k]]


def member_answers(member: Member, windows: list[list[Row]], question: Question) -> list[Any]:
    """One for each window."""
    if member.holder is Holder.ALONE:
        return [value_of(member, rows) for rows in windows]
    if member.holder in (Holder.LIST, Holder.LATEST):
        lists = [sorted(map(operator.itemgetter(*member.keys), rows), key=nulls_first) for rows in windows]
        if member.holder is Holder.LATEST:
            lists = [sorted(lists[0], key=lambda item: nulls_first(item[0]), reverse=True)[: question.k]]
        return [list(map(list, items)) for items in lists]
    groups = [rows_by_key(member, rows) for rows in windows]
    keys = sorted({key for window in groups for key in window}, key=lambda key: order_of(member, key))
    if member.holder in (Holder.TOP, Holder.LOCAL_TOP):
        keys = winners(member, keys, groups, question)
    return [
        [[list(key) if isinstance(key, tuple) else key, value_of(member, window.get(key, []))] for key in keys]
        for window in groups
    ]


def order_of(member: Member, key: Any) -> Any:
    return (len(key), key) if member.holder is Holder.CALENDAR else nulls_first(key)


def by_marks(member: Member, windows: list[list[Row]], marks: Mapping[Cell, Cell]) -> list[list[Row]]:
    """For a TallyVia, each row gets its key's mark as a last cell."""
    if member.holder is not Holder.VIA:
        return windows
    return [[(*row, marks.get(row[KEY])) for row in rows] for rows in windows]


def answer(stages: list[Stage], table: Iterable[Row], marks: Mapping[Cell, Cell], question: Question) -> Any:
    """`marks` are the rows of the second table, by their keys."""
    stage, selected = stages[question.stage], table
    for condition in question.conditions:
        selected = selected if condition.windows else passing(selected, condition)
    if question.keys is not None:
        selected = passing(selected, Condition(KEY, Compare.IN, question.keys))
    rows = list(selected)
    if stage.joins_owners:
        rows = [row for row in rows if (marks.get(row[KEY]) or "").startswith("in")]
    elif stage.join:
        joined = {row[KEY] for row in rows if row[LABEL] % 2 == 0}
        rows = [row for row in rows if row[KEY] in joined]
    if stage.skips and question.skip:
        rows = [row for row in rows if row[SERIAL] % question.skip]
    windows = [rows]
    if stage.windows:
        windows = [passing(rows, Condition(AXIS, side, (question.cut,))) for side in (Compare.GE, Compare.LT)]
        windows = [*windows, rows][: stage.windows]
        for each in question.conditions:
            windows = [passing(rows, each) if each.windows >> at & 1 else rows for at, rows in enumerate(windows)]
    if stage.distinct:
        read = operator.itemgetter(*stage.columns)
        windows = [list({read(row): row for row in window}.values()) for window in windows]
    by_member = [
        member_answers(member, by_marks(member, windows, marks), question)
        for member in (replace(each, keys=(-1,)) if each.holder is Holder.VIA else each for each in stage.members)
    ]
    if stage.windows:
        return list(map(list, zip(*by_member, strict=True)))
    members = [only for [only] in by_member]
    if stage.counts_marks:
        owners: list[Row] = list(marks.items())
        if question.keys is not None:
            owners = passing(owners, Condition(KEY, Compare.IN, question.keys))
        members += member_answers(MARK_COUNTS, [owners], question)
    if stage.then is None:
        return members
    if stage.bound:
        column = stage.members[0].measures[0].column
        bound = Condition(column, Compare.IN) if members[0] is None else Condition(column, Compare.GE, (members[0],))
        bounded = replace(question, stage=stage.then, conditions=(*question.conditions, bound))
        return answer(stages, table, marks, bounded)
    return answer(stages, table, marks, replace(question, stage=stage.then, keys=tuple(key for key, _ in members[0])))
