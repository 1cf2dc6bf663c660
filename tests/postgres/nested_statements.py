"""Random statements in which every construct may nest in every other, and whose answers SQL leaves no choice in.

A kind is a letter: an `i`nteger, a `n`umeric, a `f`loat, a `s`tring, a `t`ime or a `b`oolean. A scope lists the
expressions that can be named, with their kinds. All divisors are powers of two, so that PostgreSQL is exact too.
"""

import datetime as dt
import random
from collections.abc import Callable, Sequence
from decimal import Decimal
from typing import Any

Scope = list[tuple[str, str]]
Option = str | Callable[[], str]

KINDS = {"k": "i", "id": "i", "x": "i", "y": "i", "d": "n", "f": "f", "s": "s", "ts": "t", "b": "b"}
TYPES = {"i": "bigint", "n": "numeric(10,2)", "f": "float8", "s": "text", "t": "timestamptz", "b": "boolean"}
CONSTANTS: dict[str, list[Any]] = {
    "i": list(range(6)),
    "n": [Decimal("1.5"), Decimal("2.00"), Decimal("0.5")],
    "f": [0.5, 1.0],
    "s": ["a", "b", "", "c"],
    "t": [dt.datetime(2026, 3, day, 6, tzinfo=dt.UTC) for day in (7, 8, 9)],
    "b": [True, False],
}


def keys_in(scope: Scope) -> list[str]:
    return [name for name, _ in scope if name.endswith(".k")]


def names_one_of(text: str, scope: Scope) -> bool:
    return any(name in text for name, _ in scope)


class Expressions:
    """What needs a SELECT is left to Statements."""

    def __init__(self, seed: int, has_parameters: bool) -> None:
        self.draw, self.has_parameters = random.Random(seed), has_parameters
        self.parameters: list[Any] = []
        self.selects_left = self.draw.choice([2, 3, 3, 4, 5, 6])

    def subquery_value(self, kind: str, seen: Scope) -> str:
        raise NotImplementedError

    def subquery_test(self, own: Scope, outer: Scope) -> str:
        raise NotImplementedError

    def chance(self, share: float) -> bool:
        return self.draw.random() < share

    def pick(self, *options: Option) -> str:
        one = self.draw.choice(options)
        return one if isinstance(one, str) else one()

    def may_nest(self, share: float) -> bool:
        nests = self.selects_left > 0 and self.chance(share)
        self.selects_left -= nests
        return nests

    def kind(self) -> str:
        return self.draw.choice("iiiinnsbtf")

    def sign(self) -> str:
        return self.pick("=", "=", "<", ">", "<=", ">=", "<>")

    def way(self) -> str:
        return self.pick(" asc", " desc") + self.pick(" nulls last", " nulls first")

    def constant(self, kind: str) -> str:
        if self.chance(0.06):
            return f"null::{TYPES[kind]}"
        value = self.draw.choice(CONSTANTS[kind])
        if self.has_parameters and self.chance(0.5):
            self.parameters.append(value)
            return f"${len(self.parameters)}" + ("::text" if kind == "s" else "")
        return str(value) if kind in "inb" else f"'{value}'::{TYPES[kind]}"

    def column(self, kind: str, own: Scope, outer: Scope) -> str:
        for scope in (outer, own) if self.chance(0.2) else (own, outer):
            if found := [each for each in scope if each[1] == kind]:
                keys = keys_in(found)
                return self.draw.choice(keys if keys and self.chance(0.3) else [name for name, _ in found])
        return self.constant(kind)

    def value(self, kind: str, own: Scope, outer: Scope, depth: int = 1, nests: bool = True) -> str:
        def part(of: str = kind) -> str:
            return self.value(self.draw.choice(of), own, outer, depth - 1, nests)

        def test() -> str:
            return self.condition(own, outer, depth - 1, nests)

        if kind == "b" and self.chance(0.8):
            return self.condition(own, outer, depth, nests)
        if depth <= 0 or self.chance(0.5):
            return self.constant(kind) if self.chance(0.1) else self.column(kind, own, outer)
        if nests and self.may_nest(0.25):
            return self.subquery_value(kind, own + outer)
        of_kind: dict[str, list[Option]] = {
            "i": [
                lambda: f"({part()} {self.pick('+', '-', '*')} {part()})",
                lambda: f"({part()} % {self.pick('3', lambda: f'nullif({part()}, 0)')})",
                lambda: self.pick(lambda: f"abs({part()})", lambda: f"length({part('s')})"),
                lambda: self.pick(lambda: f"({part('b')})::int", lambda: f"extract(day from {part('t')})::int"),
            ],
            "n": [
                lambda: f"({part()} {self.pick('+', '-', '*')} {part('in')})",
                lambda: f"round({part()})",
                lambda: f"({part()} / 4)",
                lambda: f"({part()} / case when {test()} then 2 else -8 end)",
            ],
            "f": [lambda: f"({part()} {self.pick('+', '*')} {part('if')})"],
            "s": [
                lambda: f"({part()} || {part()})",
                lambda: self.pick(lambda: f"upper({part()})", lambda: f"concat({part()}, {part('i')})"),
                lambda: f"concat_ws('-', {part()}, {part()})",
            ],
            "t": [lambda: f"date_trunc('day', {part()})", lambda: f"({part()} + interval '1 day')"],
            "b": [],
        }
        return self.pick(
            lambda: f"coalesce({part()}, {self.pick(part, lambda: self.constant(kind))})",
            lambda: f"case when {test()} then {part()}{self.pick('', lambda: ' else ' + part())} end",
            lambda: f"{self.pick('nullif', 'least', 'greatest')}({part()}, {part()})",
            *of_kind[kind],
        )

    def condition(self, own: Scope, outer: Scope, depth: int = 1, nests: bool = True) -> str:
        kind, maybe_not = self.draw.choice("iiiinstf"), self.pick("", "not ")

        def part() -> str:
            return self.value(kind, own, outer, depth - self.chance(0.7), nests)

        def test() -> str:
            return self.condition(own, outer, depth - 1, nests)

        if nests and self.may_nest(0.25):
            return f"({self.subquery_test(own, outer)})"
        if depth > 0 and self.chance(0.3):
            return self.pick(
                lambda: f"({test()} {self.pick('and', 'or')} {test()})",
                lambda: f"(not {test()})",
                lambda: f"({test()} is {maybe_not}{self.pick('true', 'false', 'null')})",
            )
        return self.pick(
            lambda: f"({part()} {self.sign()} {part()})",
            *[lambda: f"({part()} {self.sign()} {self.constant(kind)})"] * 2,
            lambda: f"({part()} is {maybe_not}{self.pick('null', lambda: 'distinct from ' + part())})",
            lambda: f"({part()} {maybe_not}in ({self.constant(kind)}, {self.constant(kind)}))",
            lambda: f"({self.column('b', own, outer)})",
        )

    def tie(self, left: Scope, right: Scope) -> str:
        if keys_in(left) and keys_in(right) and self.chance(0.5):
            return f"{self.pick(*keys_in(left))} = {self.pick(*keys_in(right))}"
        kind = self.draw.choice("iiiisnnfb")
        one, other = (self.value(kind, side, [], self.chance(0.3), nests=False) for side in (left, right))
        return f"{one} {self.pick(*'=====', '<', 'is not distinct from')} {other}"

    def aggregate(self, kind: str, own: Scope, outer: Scope, in_window: bool = False) -> str:
        def part(of: str = kind) -> str:
            """An aggregate of outer columns alone would belong to the outer SELECT."""
            one = self.value(of, own, outer if self.chance(0.2) else [], 1, self.chance(0.3))
            return one if names_one_of(one, own) else self.column(of, own, [])

        once = "" if in_window else self.pick("", "", "", "distinct ")
        options: list[Option] = [
            lambda: f"{self.pick('bool_or', 'bool_and') if kind == 'b' else self.pick('min', 'max')}({part()})"
        ]
        if kind == "i":
            options += ["count(*)", lambda: f"count({once}{part(self.kind())})", lambda: f"sum({once}{part()})"]
        if kind in "nf":
            options += [lambda: f"sum({part()})", lambda: f"sum({part()} * {part('i')})"]
        if not in_window and kind != "b" and self.chance(0.3):
            name = "percentile_cont" if kind == "f" else "percentile_disc"
            options.append(lambda: f"{name}({self.pick('0.5', '0', '1', '0.25')}) within group (order by {part()})")
        if not in_window and kind == "s":
            text = self.column("s", own, [])
            options.append(f"string_agg({once}{text}, ',' order by {text}{self.pick('', ' desc')})")
        if not in_window and kind == "i" and self.chance(0.1):
            return f"(sum(({part()})::numeric(38,0) * 4000000000000000000) % 1000003)::bigint"
        if not in_window and kind == "n" and self.chance(0.2):
            return f"round(avg({part('i')}) * 100 + 0.00001, 2)"
        filtered = f" filter (where {self.condition(own, [], 0, nests=False)})" if self.chance(0.15) else ""
        return self.pick(*options) + filtered

    def window(self, kind: str, own: Scope, outer: Scope) -> str:
        """Rows that tie get the same value."""
        part = self.pick("", lambda: self.column(self.kind(), own, []), *keys_in(own)[:1] * 2)
        by = f"partition by {part}" if names_one_of(part, own) else ""
        order = f" order by {self.draw.choice(own)[0]}{self.way()}"
        if kind == "i" and self.chance(0.5):
            return f"{self.pick('rank', 'dense_rank')}() over ({by}{order})"
        if self.chance(0.2):
            value = self.column(kind, own, [])
            return f"first_value({value}) over ({by}{order}, {value}{self.way()})"
        start = self.pick("1 preceding", "current row", "unbounded preceding", "1 following")
        end = self.pick("1 following", "2 following", "unbounded following")
        sliding = f" order by {self.column('i', own, [])} + 0{self.way()} range between {start} and {end}"
        return f"{self.aggregate(kind, own, outer, in_window=True)} over ({by}{self.pick('', order, sliding)})"


class Statements(Expressions):
    """Makes one. Each of the tables has the columns of KINDS."""

    def __init__(self, seed: int, tables: Sequence[str], has_parameters: bool) -> None:
        super().__init__(seed, has_parameters)
        self.tables, self.aliases = tables, 0
        self.named_kinds: str | None = None  # Of the columns of `w`, once WITH has made it.

    def alias(self) -> str:
        self.aliases += 1
        return f"r{self.aliases}_"

    def order(self, kinds: str) -> str:
        places = self.draw.sample(range(1, len(kinds) + 1), len(kinds))
        return " order by " + ", ".join(f"{place}{self.way()}" for place in places)

    def subquery_value(self, kind: str, seen: Scope) -> str:
        return f"({self.select(kind, seen, self.pick('total', 'total', 'first'))})"

    def subquery_test(self, own: Scope, outer: Scope) -> str:
        kind, seen, maybe_not = self.draw.choice("iiiinstf"), own + outer, self.pick("", "not ")
        subject = self.value(kind, own, outer, self.chance(0.3))
        return self.pick(
            lambda: f"{maybe_not}exists ({self.query(self.kind(), seen)})",
            *[lambda: f"{subject} {maybe_not}in ({self.query(kind, seen)})"] * 2,
            lambda: f"{subject} {self.sign()} {self.pick('any', 'all')} ({self.query(kind, seen)})",
            lambda: f"{subject} {self.sign()} {self.subquery_value(kind, seen)}",
            lambda: f"({self.column('i', own, outer)}, {subject}) {maybe_not}in ({self.query('i' + kind, seen)})",
            lambda: f"{subject} = any(array({self.query(kind, seen)}))",
        )

    def source(self, outer: Scope, before: Scope) -> tuple[str, Scope]:
        alias = self.alias()
        if self.named_kinds and self.chance(0.5):
            return f"w {alias}", [(f"{alias}.c{at}", kind) for at, kind in enumerate(self.named_kinds)]
        if self.may_nest(0.45):
            kinds = "i" + "".join(self.kind() for _ in range(self.draw.randrange(1, 4)))
            names = ["k", *(f"c{at}" for at in range(1, len(kinds)))]
            beside = before if self.chance(0.4) else []
            text = f"{'lateral ' if beside else ''}({self.query(kinds, outer + beside)}) {alias}({', '.join(names)})"
            return text, [(f"{alias}.{name}", kind) for name, kind in zip(names, kinds, strict=True)]
        if self.chance(0.08):
            number = self.column("i", before, outer)
            series = self.pick(f"generate_series(1, {number} % 4)", f"unnest(array[{number}, 2, null])")
            return f"{series} {alias}(k)", [(f"{alias}.k", "i")]
        return f"{self.pick(*self.tables)} {alias}", [(f"{alias}.{name}", kind) for name, kind in KINDS.items()]

    def joined(self, outer: Scope, in_brackets: bool = False) -> tuple[str, Scope]:
        text, own = self.source(outer, [])
        while in_brackets or self.may_nest(0.3):
            how = self.pick("join", "join", "left join", "left join", "left join", "right join", "full join")
            if self.may_nest(0.1):
                other, theirs = self.joined(outer, in_brackets=True)
                other = f"({other})"
            else:
                other, theirs = self.source(outer, own if how in ("join", "left join") else [])
            on = self.tie(own, theirs) if self.chance(0.9) else "true"
            if self.chance(0.35):
                scope = self.draw.choice([own, theirs, own + theirs])
                on += " and " + self.condition(scope, outer, 1, how != "full join" and self.chance(0.3))
            text, own, in_brackets = f"{text} {how} {other} on {on}", own + theirs, False
        return text, own

    def groups(self, kinds: str, own: Scope, outer: Scope, has_keys: bool) -> tuple[str, Scope]:
        """GROUP BY and HAVING, and what a group has."""
        drawn = [self.kind() for _ in range(self.draw.choice([1, 1, 2]) if has_keys else 0)]
        keys = [self.draw.choice([own[0], (self.value(kind, own, [], 1, nests=False), kind)]) for kind in drawn]
        keys = [key for key in dict.fromkeys(keys) if names_one_of(key[0], own)]
        seen = keys + [(self.aggregate(kind, own, outer), kind) for kind in kinds + "i"]
        text = ""
        if keys:
            listed = ", ".join(key for key, _ in keys)
            sets = [f"rollup({listed})", f"cube({listed})", f"{keys[0][0]}, rollup({keys[-1][0]})"]
            text = " group by " + self.pick(*[listed] * (20 if outer else 5), *sets)
        if self.chance(0.2):
            text += " having " + self.condition(seen, outer, 1, nests=False)
        elif not keys:
            text += " having count(*) >= 0"  # It has one group, even if no column is an aggregate.
        return text, seen

    def select(self, kinds: str, outer: Scope, shape: str = "any") -> str:
        """A `total` or a `first` has up to one row."""
        sources, seen = self.joined(outer)
        where = [
            self.condition(seen, outer) for _ in range(self.draw.choice([0, 0, 1] if outer else [0, 0, 0, 1, 1, 2]))
        ]
        if outer and self.chance(0.7):
            where.append(self.tie(seen, outer))
        rest = f" from {sources}" + (" where " + " and ".join(where) if where else "")
        is_grouped = shape == "total" or self.chance(0.5)
        if is_grouped:
            clauses, seen = self.groups(kinds, seen, outer, has_keys=shape != "total" and self.chance(0.7))
            rest += clauses
        items = [
            self.window(kind, seen, [] if is_grouped else outer)
            if self.chance(0.12)
            else self.value(kind, seen, outer, self.draw.choice([0, 1, 1, 2]), nests=not is_grouped)
            for kind in kinds
        ]
        head, order = self.pick(*[""] * 5, "distinct "), self.order(kinds)
        if shape == "first":
            rest += f"{order} limit 1{self.pick('', '', '', ' offset 1')}"
        elif self.chance(0.06):
            head, rest = f"distinct on ({order.split()[2]}) ", rest + order + self.pick("", " limit 3")
        elif not head and self.chance(0.05):
            rest += f" order by 1{self.way()} fetch first 2 rows with ties"
        elif self.chance(0.25):
            rest += order + self.pick(" limit 1", " limit 3", " limit 2 offset 1", " offset 2", " limit 0", "")
        return f"select {head}{', '.join(f'{item} as c{at}' for at, item in enumerate(items))}{rest}"

    def first_of_each(self, kinds: str, outer: Scope) -> str:
        alias, (sources, own) = self.alias(), self.joined(outer)
        by = self.pick("", *(f"partition by {name}" for name in [self.draw.choice(own)[0], *keys_in(own)[:1]]))
        items = ", ".join(f"{self.value(kind, own, outer)} as c{at}" for at, kind in enumerate(kinds))
        rank = f"{self.pick('rank', 'dense_rank')}() over ({by} order by {self.draw.choice(own)[0]}{self.way()})"
        columns = ", ".join(f"c{at}" for at in range(len(kinds)))
        ranked = f"select {items}, {rank} as place from {sources}"
        return f"select {columns} from ({ranked}) {alias} where place {self.pick('= 1', '<= 2', '= 2', '< 4')}"

    def query(self, kinds: str, outer: Scope) -> str:
        if self.may_nest(0.13):
            how = self.pick("union", "except", "intersect") + self.pick("", " all")
            limit = f"{self.order(kinds)} limit 3" if self.chance(0.2) else ""
            return f"({self.query(kinds, outer)}) {how} ({self.query(kinds, outer)}){limit}"
        return self.first_of_each(kinds, outer) if self.may_nest(0.1) else self.select(kinds, outer)

    def with_clause(self) -> str:
        if self.chance(0.7):
            kinds = "i" + self.kind() + self.kind()
            text, self.named_kinds = f"with w(c0, c1, c2) as ({self.query(kinds, [])}) ", kinds
            return text
        last, (other, theirs) = [("w.c0", "i"), ("w.c1", "i")], self.source([], [])
        start = f"select z.c0::bigint, 0::bigint from ({self.query('i', [])}) z(c0)"
        step = f"select ({self.value('i', last + theirs, [])})::bigint, w.c1 + 1"
        step += f" from w {self.pick('join', 'left join')} {other} on {self.tie(last, theirs)} where w.c1 < 2"
        self.named_kinds = "ii"
        return f"with recursive w(c0, c1) as ({start} {self.pick('union', 'union all')} {step}) "

    def statement(self) -> tuple[str, bool]:
        """With whether the order of its rows is fixed."""
        head = self.with_clause() if self.chance(0.2) else ""
        kinds = "".join(self.kind() for _ in range(self.draw.choice([1, 2, 2, 3])))
        text = self.query(kinds, [])
        if self.chance(0.7):
            return head + text, False
        return (
            f"{head}select * from ({text}) z{self.order(kinds)}{self.pick('', ' limit 2', ' limit 4 offset 1')}",
            True,
        )
