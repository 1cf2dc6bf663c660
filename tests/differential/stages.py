"""Draws what a service computes. source.py writes it as C++, and model.py computes it in Python."""

from __future__ import annotations

from dataclasses import dataclass, replace
from enum import Enum
from random import Random

from .schema import AXIS, EXACT_NUMBERS, KEY, LABEL, SERIAL, Schema, Type, weighted


class Kind(Enum):
    COUNT = "Count"
    SUM = "Sum"
    MIN = "Min"
    MAX = "Max"
    HISTOGRAM = "Histogram"
    DISTINCT = "ApproxDistinct"
    QUANTILES = "ApproxQuantiles"
    RISES = "rises"  # A Sum of how often the order column rises from one row of a group to the next.


class Holder(Enum):
    ALONE = "alone"
    TALLY = "Tally"
    TOP = "Top"
    LOCAL_TOP = "LocalTop"
    LIST = "List"
    LATEST = "LatestRows"
    CALENDAR = "CalendarTally"
    VIA = "TallyVia"  # By the mark that the second table gives the partition key.


class Function(Enum):
    ROW = "row"
    KEY = "key"
    PARTITION = "partition"


class Filling(Enum):
    """How the function gets a row into a keyed member. None of the ways changes the answer."""

    DIRECT = "direct"
    REFERENCES = "references"  # It keeps a reference to each row's entry, and adds through them after the loop.
    VIEWS = "views"  # It keeps each row's key, with views of strings, and adds after the loop.
    MAP = "Map"  # It first groups the rows in a scratch container of this type.
    STANDARD_MAP = "std::map"


class Reading(Enum):
    """How `reduce` lists a keyed member. Each names a function of guest.h, and none changes the answer."""

    LOOP = "printed"
    SEARCH = "by_search"
    POINTERS = "by_pointers"
    MAP = "by_map"
    OWN = "by_own_copy"


NUMBERS = (*EXACT_NUMBERS, Type.FLOAT)
TAKES = {
    Kind.COUNT: tuple(Type),
    Kind.SUM: NUMBERS,
    Kind.MIN: (*NUMBERS, Type.TIME),
    Kind.MAX: (*NUMBERS, Type.TIME),
    Kind.HISTOGRAM: NUMBERS,
    Kind.DISTINCT: tuple(Type),
    Kind.QUANTILES: NUMBERS,
}
RANKING_KINDS: dict[Kind, float] = {Kind.SUM: 4, Kind.COUNT: 1, Kind.MIN: 3, Kind.MAX: 2, Kind.DISTINCT: 1}
ALL_KINDS = {**RANKING_KINDS, Kind.COUNT: 2, Kind.HISTOGRAM: 1, Kind.QUANTILES: 1}
JOINS = ("Map<Key, bool>", "Tally<Key, Count>", "std::map<Key, bool>")
LOOKUP = "Lookup"  # In `key`, this is the only() row of a Group.
HOLDERS = {Holder.ALONE: 4, Holder.TALLY: 3, Holder.TOP: 4, Holder.LOCAL_TOP: 2, Holder.LIST: 0.5}
HISTOGRAM_EDGES = (-(2**40), -100, 0, 1, 100, 2**31)


@dataclass(frozen=True)
class Measure:
    kind: Kind
    column: int
    widened: bool = False  # An int32 enters a measure of doubles.


@dataclass(frozen=True)
class Term:
    """One of a member's measures, by its place, in one of the stage's windows."""

    measure: int
    window: int = 0


@dataclass(frozen=True)
class Order:
    """What `rank` declares for a top, beside how many keys it keeps."""

    first: Term = Term(0)
    operator: str = ""  # Or "-" or "/", and then there is a second term.
    second: Term = Term(0)
    lowest_first: bool = False
    conditions: tuple[tuple[Term, str, int], ...] = ()
    group_parts: int = 0
    pages: bool = False  # It skips as many keys as the argument `skip` says.


@dataclass(frozen=True)
class Member:
    """One member of a Partial. A List or LatestRows has its item's columns as `keys`."""

    holder: Holder
    keys: tuple[int, ...]
    measures: tuple[Measure, ...]
    by_slices: bool = False
    filling: Filling = Filling.DIRECT
    reading: Reading = Reading.LOOP
    wide_key: bool = False  # The key's parts are optional, and its integers have 64 bits, whatever their columns.
    order: Order = Order()
    unit: str = "day"  # Of a CalendarTally.


@dataclass(frozen=True)
class Stage:
    function: Function
    members: tuple[Member, ...]
    skips: bool = False  # It leaves out the rows whose serial number is a multiple of an argument.
    then: int | None = None  # Its reducer runs this earlier stage on the partition keys that won.
    bound: bool = False  # It runs that stage on the rows from its first measure on, in place of the winners.
    # A first input fills this container with the partition keys that have an even label, and only their rows count.
    join: str | None = None
    # That input is the second table, and the keys are those whose mark starts with "in". `join` may then be LOOKUP.
    joins_owners: bool = False
    counts_marks: bool = False  # A last member counts the rows of the second table by their mark.
    keeps_inside: bool = False  # `partition` calls keep() itself, in place of `rank`.
    windows: int = 0  # It has the first few of these: the rows from the argument `cut` on, those before it, and all.
    distinct: bool = False  # `key` takes each different row once.

    @property
    def grouped(self) -> bool:
        return any(measure.kind is Kind.RISES for measure in self.members[0].measures)

    @property
    def columns(self) -> list[int]:
        if self.members[0].holder is Holder.LATEST:
            return list(self.members[0].keys)
        read = {at for member in self.members for at in (*member.keys, *(each.column for each in member.measures))}
        if self.join or self.function is Function.KEY:
            read.add(KEY)
        if self.skips or (self.function is Function.KEY and read == {KEY}):
            read.add(SERIAL)
        return sorted(read)

    @property
    def asks_for_room(self) -> bool:
        """A lone Top and declared ones keep the default budget, which a seed may shrink to force more rounds."""
        if self.windows or self.members[0].order != Order():
            return False
        return [member.holder for member in self.members] != [Holder.TOP] or self.then is not None or self.counts_marks


def draw_column_of(random: Random, schema: Schema, types: tuple[Type, ...]) -> int:
    fitting = [(at, column) for at, column in enumerate(schema.columns) if column.type in types]
    return int(weighted(random, {at: 8 if column.nullable else 3 if at > AXIS else 1 for at, column in fitting}))


def draw_member(random: Random, schema: Schema, holder: Holder, may_slice: bool) -> Member:
    parts = {Holder.ALONE: 0, Holder.LOCAL_TOP: 0, Holder.LIST: 2}.get(holder, weighted(random, {1: 8, 2: 2, 3: 1}))
    keys = tuple(draw_column_of(random, schema, tuple(Type)) for _ in range(parts))
    if holder is Holder.LIST:
        return Member(holder, keys, ())
    if holder is Holder.LOCAL_TOP:
        keys = (KEY,)
    first = weighted(random, RANKING_KINDS if holder in (Holder.TOP, Holder.LOCAL_TOP) else ALL_KINDS)
    measures = [Measure(first, draw_column_of(random, schema, TAKES[first]))]
    by_slices = may_slice and len(keys) < 2 and random.random() < 0.7
    for _ in range(weighted(random, {0: 6, 1: 2, 3: 1})):
        kind = weighted(random, ALL_KINDS)
        column = measures[0].column if by_slices else draw_column_of(random, schema, TAKES[kind])
        if schema.columns[column].type in TAKES[kind]:
            measures.append(Measure(kind, column))
    return draw_uses(random, schema, Member(holder, keys, tuple(measures), by_slices))


def draw_uses(random: Random, schema: Schema, member: Member) -> Member:
    """The same member, with other types at its doors and other ways in and out of it."""

    def may_widen(measure: Measure) -> bool:
        return measure.kind in (Kind.SUM, Kind.MIN, Kind.MAX) and schema.columns[measure.column].type is Type.INT32

    measures = tuple(replace(each, widened=may_widen(each) and random.random() < 0.4) for each in member.measures)
    if not member.keys:
        return replace(member, measures=measures)
    return replace(
        member,
        measures=measures,
        filling=Filling.DIRECT if member.by_slices or random.random() < 0.3 else random.choice(list(Filling)),
        reading=random.choice(list(Reading)),
        wide_key=member.holder is not Holder.LOCAL_TOP and random.random() < 0.2,
    )


def draw_lone_sum(random: Random, schema: Schema, holder: Holder, function: Function = Function.ROW) -> Stage:
    """The top by one exact sum, for which the SDK and the hosts have the most short cuts."""
    key = KEY if holder is Holder.LOCAL_TOP else random.choice([LABEL, LABEL, LABEL, LABEL, 4, 6])
    measure = Measure(
        weighted(random, {Kind.SUM: 5, Kind.COUNT: 1}), random.choice([at for at in (LABEL, 4, 5) if at != key])
    )
    return Stage(function, (Member(holder, (key,), (measure,), function is Function.PARTITION),))


def draw_members(random: Random, schema: Schema, may_slice: bool = False) -> tuple[Member, ...]:
    count = weighted(random, {1: 5, 2: 2, 3: 1})
    return tuple(draw_member(random, schema, weighted(random, HOLDERS), may_slice) for _ in range(count))


def draw_stage(random: Random, schema: Schema, earlier: list[Stage]) -> Stage:
    function = weighted(random, {Function.ROW: 6, Function.KEY: 2.5, Function.PARTITION: 1.5})
    whole = function is Function.PARTITION
    if function is not Function.ROW and schema.order_by is not None and random.random() < 0.3:
        holder = random.choice([Holder.TALLY, Holder.TOP, Holder.LOCAL_TOP])
        return Stage(function, (Member(holder, (KEY,), (Measure(Kind.RISES, schema.order_by),)),))
    if function is not Function.ROW and random.random() < 0.15:
        return draw_lone_sum(random, schema, random.choice([Holder.TOP, Holder.LOCAL_TOP]), function)
    if random.random() < 0.16:
        then = random.choice([at for at, stage in enumerate(earlier) if stage.then is None])
        if random.random() < 0.5:
            extreme = Measure(random.choice([Kind.MIN, Kind.MAX]), draw_column_of(random, schema, TAKES[Kind.MIN]))
            return Stage(function, (Member(Holder.ALONE, (), (extreme,)),), then=then, bound=True)
        return Stage(function, (draw_member(random, schema, Holder.LOCAL_TOP, whole),), then=then)
    skips = random.random() < 0.15
    if random.random() < 0.12:
        return Stage(Function.KEY, draw_members(random, schema), skips, join=random.choice(JOINS))
    return Stage(
        function,
        draw_members(random, schema, whole and not skips and random.random() < 0.8),
        skips,
        counts_marks=function is Function.ROW and random.random() < 0.12,
        keeps_inside=whole and random.random() < 0.5,
    )


def unit_of(schema: Schema, measure: Measure) -> int | None:
    """Of a count or an exact sum: its decimal's scale, or -1 for integers."""
    column = schema.columns[measure.column]
    if measure.kind is Kind.COUNT:
        return -1
    if measure.kind is not Kind.SUM or measure.widened or column.type is Type.FLOAT:
        return None
    return column.scale if column.type is Type.DECIMAL else -1


def draw_order(random: Random, schema: Schema, member: Member, windows: int) -> Order:
    units = [unit_of(schema, measure) for measure in member.measures]
    rankable = [at for at, measure in enumerate(member.measures) if measure.kind in RANKING_KINDS]
    sums = [at for at, unit in enumerate(units) if unit is not None]

    def term(places: list[int]) -> Term:
        return Term(random.choice(places), random.randrange(max(windows, 1)))

    operator = weighted(random, {"": 3, "-": 2, "/": 3})
    first = term(sums if operator else rankable)
    second = term([at for at in sums if operator != "-" or units[at] == units[first.measure]])
    conditions = tuple(
        (
            term(rankable),
            random.choice([">=", ">=", ">=", ">", "<", "<=", "==", "!="]),
            random.choice([-1, 0, 1, 2, 3, 20]),
        )
        for _ in range(weighted(random, {0: 5, 1: 4, 2: 1}))
    )
    group_parts = random.randrange(len(member.keys)) or random.randrange(len(member.keys))
    return Order(first, operator, second, random.random() < 0.4, conditions, group_parts, random.random() < 0.4)


def draw_declared_top(random: Random, schema: Schema, windows: int) -> Member:
    """It has a count and a sum of columns that may be null or negative, so a denominator may be zero or below."""
    member = draw_member(random, schema, weighted(random, {Holder.TOP: 4, Holder.LOCAL_TOP: 1}), False)
    more = [Measure(kind, draw_column_of(random, schema, EXACT_NUMBERS)) for kind in (Kind.COUNT, Kind.SUM)]
    keys = member.keys
    if member.holder is Holder.TOP and random.random() < 0.7:
        keys = (*keys[: random.choice([0, 0, 1, 1, 2])], LABEL)
    reading = Reading.LOOP if member.reading is Reading.OWN else member.reading
    member = replace(member, keys=keys, measures=(*member.measures[:2], *more), reading=reading)
    return replace(member, order=draw_order(random, schema, member, windows))


def draw_declared(random: Random, schema: Schema) -> Stage:
    function = weighted(random, {Function.ROW: 6, Function.KEY: 2, Function.PARTITION: 1})
    windows = weighted(random, {0: 6, 1: 1, 2: 3, 3: 2})
    members = [draw_declared_top(random, schema, windows) for _ in range(weighted(random, {1: 4, 2: 1}))]
    if random.random() < 0.4:
        members.append(replace(draw_member(random, schema, weighted(random, HOLDERS), False), reading=Reading.LOOP))
    return Stage(function, tuple(members), windows=windows, distinct=function is Function.KEY and random.random() < 0.5)


def draw_recipe(random: Random, schema: Schema) -> Stage:
    """The latest rows, a calendar, or a count of distinct partition keys."""
    if random.random() < 0.3:
        return Stage(
            Function.KEY,
            (Member(Holder.TOP, (random.choice([LABEL, 6, 8]),), (Measure(Kind.COUNT, KEY),)),),
            distinct=True,
        )
    if schema.columns[AXIS].type is Type.TIME and random.random() < 0.4:
        measures = draw_member(random, schema, Holder.ALONE, False).measures
        unit = random.choice(["day", "week", "month", "quarter", "year"])
        return Stage(Function.ROW, (Member(Holder.CALENDAR, (AXIS,), measures, unit=unit),))
    when = schema.order_by if schema.order_by is not None and random.random() < 0.8 else 5
    others = random.sample([at for at in range(len(schema.columns)) if at != when], random.choice([1, 1, 3]))
    return Stage(Function.ROW, (Member(Holder.LATEST, (when, *others), ()),), skips=SERIAL in others)


def draw_via(random: Random, schema: Schema) -> Stage:
    members = [Member(Holder.VIA, (KEY,), draw_member(random, schema, Holder.ALONE, False).measures)]
    if random.random() < 0.3:
        members += draw_lone_sum(random, schema, Holder.TOP).members
    function = weighted(random, {Function.ROW: 4, Function.KEY: 1})
    return Stage(function, tuple(members), windows=weighted(random, {0: 3, 2: 1}))


def draw_join_with_owners(random: Random, schema: Schema) -> Stage:
    members = draw_members(random, schema)
    if random.random() < 0.35:
        return Stage(Function.PARTITION, members, join=LOOKUP, joins_owners=True)
    join = LOOKUP if random.random() < 0.5 else random.choice(JOINS)
    return Stage(Function.KEY, members, join=join, joins_owners=True, counts_marks=random.random() < 0.6)


# The first stage of every service. It tells when rows have expired.
CENSUS = Stage(Function.PARTITION, (Member(Holder.ALONE, (), (Measure(Kind.COUNT, SERIAL),), True),))


def draw_stages(random: Random, schema: Schema, count: int) -> list[Stage]:
    stages = [CENSUS, draw_lone_sum(random, schema, Holder.TOP)]
    stages.append(draw_lone_sum(random, schema, random.choice([Holder.TOP, Holder.LOCAL_TOP])))
    stages.append(draw_join_with_owners(random, schema))
    while len(stages) < count:
        stages.append(draw_stage(random, schema, stages))
    return stages + [draw(random, schema) for draw in (draw_declared, draw_declared, draw_recipe, draw_via)]
