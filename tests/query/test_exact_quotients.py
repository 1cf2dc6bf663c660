"""Random arithmetic on quotients is rounded, cast and compared as Python's fractions are."""

import json
import math
import operator
import random
from collections.abc import Callable
from dataclasses import dataclass
from decimal import Decimal
from fractions import Fraction
from typing import Any

import pytest
from harness import Cluster
from small_tables import create_with
from sql_questions import ask

TYPES = {"amount": "decimal(14,2)", "rate": "decimal(18,9)", "n": "int32", "big": "int64"}
ARITHMETIC = {"+": operator.add, "-": operator.sub, "*": operator.mul}
COMPARISONS = {"<": operator.lt, "<=": operator.le, "=": operator.eq, "<>": operator.ne, ">": operator.gt}
CONSTANTS = ["2", "3", "8", "100", "2.9", "0.05", "-4", "0.575"]
Row = dict[str, Fraction]


@dataclass
class Expression:
    sql: str
    value: Callable[[Any], Any]  # Of a row, or of the rows of a group.


def draw_row(draw: random.Random) -> dict[str, str]:
    """Many quotients end on a half. No cell is zero."""
    return {
        "amount": str(Decimal(draw.choice([5, -5, 1]) * draw.randrange(1, 2000)).scaleb(-2)),
        "rate": draw.choice(["0.5", "1.25", "0.04", "1.087654321", "123456.000000001"]),
        "n": str(draw.choice([1, 2, 3, 4, -2, 7, 10, 49])),
        "big": str(draw.choice([2**53 + 1, 2**53, -(2**62) - 1, 2**63 - 1])),
    }


def rounded(value: Fraction, digits: int) -> Fraction:
    return Fraction(math.floor(abs(value) * 10**digits + Fraction(1, 2)) * (-1 if value < 0 else 1), 10**digits)


@dataclass
class Expressions:
    draw: random.Random
    of_groups: bool

    def column(self, name: str) -> Expression:
        """Never zero."""
        if not self.of_groups:
            return Expression(name, lambda row: row[name])
        return self.draw.choice(
            [
                Expression(f"max({name})", lambda rows: max(row[name] for row in rows)),
                Expression(f"sum(abs({name}))", lambda rows: sum(abs(row[name]) for row in rows)),
                Expression(f"avg(abs({name}))", lambda rows: sum(abs(row[name]) for row in rows) / len(rows)),
            ]
        )

    def leaf(self) -> Expression:
        text = self.draw.choice([*CONSTANTS, *["amount", "amount", "n"] * 3, "rate"])
        return self.column(text) if text in TYPES else Expression(text, lambda _: Fraction(text))

    def quotient(self, depth: int) -> Expression:
        if depth == 0:
            wide = self.draw.random() < 0.15
            a, b = (self.column("big"), self.column("big")) if wide else (self.leaf(), self.leaf())
            if wide and self.draw.random() < 0.5:
                a = self.leaf()
            return Expression(f"({a.sql} / {b.sql})", lambda x: a.value(x) / b.value(x))
        a, by = self.quotient(depth - 1), self.leaf()
        b = self.draw.choice([by, self.quotient(self.draw.randrange(depth))])
        sign = self.draw.choice(list(ARITHMETIC))
        return self.draw.choice(
            [
                *[Expression(f"({b.sql} {sign} {a.sql})", lambda x: ARITHMETIC[sign](b.value(x), a.value(x)))] * 4,
                Expression(f"({a.sql} / {by.sql})", lambda x: a.value(x) / by.value(x)),
                Expression(f"({a.sql} / {by.sql} * {by.sql})", a.value),
                Expression(f"abs({a.sql})", lambda x: abs(a.value(x))),
                Expression(f"least({a.sql}, {b.sql})", lambda x: min(a.value(x), b.value(x))),
                Expression(f"coalesce(nullif({a.sql}, 0), {b.sql})", lambda x: a.value(x) or b.value(x)),
            ]
        )

    def use(self) -> Expression:
        a, b = self.quotient(self.draw.randrange(3)), self.draw.choice([self.leaf(), self.quotient(0)])
        digits, sign = self.draw.choice([0, 1, 2, 2, 3]), self.draw.choice(list(COMPARISONS))
        return self.draw.choice(
            [
                *[Expression(f"round({a.sql}, {digits})", lambda x: rounded(a.value(x), digits))] * 3,
                Expression(f"{a.sql}::numeric(30, {digits})", lambda x: rounded(a.value(x), digits)),
                Expression(f"floor({a.sql})", lambda x: math.floor(a.value(x))),
                Expression(f"ceil({a.sql})", lambda x: math.ceil(a.value(x))),
                Expression(f"{a.sql} {sign} {b.sql}", lambda x: COMPARISONS[sign](a.value(x), b.value(x))),
                Expression(f"{a.sql} + {b.sql} - {b.sql} {sign} {a.sql}", lambda _: COMPARISONS[sign](0, 0)),
            ]
        )


@pytest.mark.parametrize("of_groups", [False, True], ids=["rows", "groups"])
def test_quotients_go_by_their_exact_values(cluster: Cluster, of_groups: bool) -> None:
    draw, table = random.Random(int(of_groups)), create_with(cluster, **TYPES)
    cells = [draw_row(draw) for _ in range(120)]
    cluster.insert(table, [{"k": number // 2, "id": number, **row} for number, row in enumerate(cells)])
    rows: list[Row] = [{name: Fraction(cell) for name, cell in row.items()} for row in cells]
    subjects = [rows[first : first + 2] for first in range(0, len(rows), 2)] if of_groups else rows
    for _ in range(400):
        use = Expressions(draw, of_groups).use()
        sql = f"select {use.sql} as v from {table} group by {'k' if of_groups else 'id, v'} order by min(id)"
        response, right = ask(cluster, sql), [use.value(subject) for subject in subjects]
        if response.status == 422 and not of_groups and max(map(abs, right)) >= 2**63 / 1000:
            continue
        assert response.status == 200, (sql, response.body)
        ours = [row["v"] for row in json.loads(response.body, parse_float=Fraction)["rows"]]
        assert ours == right, sql


def test_a_long_list_may_follow_a_quotient(cluster: Cluster) -> None:
    table = create_with(cluster, n="int32")
    cluster.insert(table, [{"k": number, "id": number, "n": number % 4} for number in range(100)])
    items = ", ".join(f"{half / 2}" for half in range(3000))
    right = sum(number % 4 != 0 and 2 * number % (number % 4) == 0 for number in range(100))
    assert ask(cluster, f"select count(*) as v from {table} where id / nullif(n, 0) in ({items})").ok()["rows"] == [
        {"v": right}
    ]


def test_quotients_are_grouped_sorted_and_compared_exactly_after_they_have_travelled(cluster: Cluster) -> None:
    draw, table = random.Random(2), create_with(cluster, **TYPES)
    cells = [draw_row(draw) for _ in range(60)]
    cluster.insert(table, [{"k": number // 2, "id": number, **row} for number, row in enumerate(cells)])
    rows: list[Row] = [{name: Fraction(cell) for name, cell in row.items()} for row in cells]
    for _ in range(60):
        quotient = Expressions(draw, of_groups=False).quotient(draw.randrange(3))
        values = [quotient.value(row) for row in rows]
        groups = f"select {quotient.sql} as q, min(id) as id from {table} group by 1 limit 99"
        greatest = f"select id from {table} where {quotient.sql} = (select max({quotient.sql}) from {table})"
        right = {
            f"select id from ({groups}) g order by q * 3": [values.index(value) for value in sorted(set(values))],
            f"select id from {table} order by {quotient.sql}, id limit 5": sorted(range(60), key=values.__getitem__)[
                :5
            ],
            f"{greatest} order by id": [number for number, value in enumerate(values) if value == max(values)],
        }
        for sql, ids in right.items():
            assert [row["id"] for row in ask(cluster, sql).ok()["rows"]] == ids, sql
