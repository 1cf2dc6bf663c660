"""A sum of quotients, and a quotient that a recursion carries, give what Python's fractions do, or are refused."""

import itertools
import json
import random
from collections.abc import Callable
from decimal import Decimal
from fractions import Fraction
from typing import Any

import pytest
from conftest import StartCluster
from harness import Cluster
from small_tables import create_with
from sql_questions import ask
from test_exact_quotients import TYPES, Expressions, Row, draw_row, rounded

SMALL_CAP = {"default_budget.call_bytes": "64KiB"}


def answer(cluster: Cluster, sql: str, number: Callable[[str], Any] = Fraction) -> Any:
    """The first column, or the reason of the refusal."""
    response = ask(cluster, sql)
    if response.status != 200:
        return response.json()["reason"]
    return [next(iter(row.values())) for row in json.loads(response.body, parse_float=number)["rows"]]


def fill(cluster: Cluster, cells: list[dict[str, str]], keys: int) -> tuple[str, list[list[Row]]]:
    """Gives the table, and the rows of each key."""
    table = create_with(cluster, **TYPES)
    cluster.insert(table, [{"k": number % keys, "id": number, **row} for number, row in enumerate(cells)])
    rows = [{name: Fraction(cell) for name, cell in row.items()} for row in cells]
    return table, [rows[key::keys] for key in range(keys)]


def draw_rates(count: int) -> list[dict[str, str]]:
    draw = random.Random(count)
    return [draw_row(draw) | {"rate": str(Decimal(draw.randrange(10**8, 10**10)).scaleb(-9))} for _ in range(count)]


def converted(rows: list[Row]) -> Fraction:
    return sum((row["amount"] / row["rate"] for row in rows), Fraction())


def test_random_sums_are_exact(cluster: Cluster) -> None:
    draw = random.Random(4)
    table, groups = fill(cluster, [draw_row(draw) for _ in range(90)], keys=30)
    for _ in range(80):
        each = Expressions(draw, of_groups=False).quotient(draw.randrange(3))
        values = [[each.value(row) for row in rows] for rows in groups]
        if max(abs(value) for own in values for value in own) > 10**12:
            continue
        kept = [[each.value(row) for row in rows if row["n"] != 2] for rows in groups]
        guarded = f"sum({each.sql} * (n - 2) / (n - 2)) filter (where n <> 2)"
        frame = f"sum({each.sql}) over (partition by k order by id rows 1 preceding)"
        right: dict[str, list[Any]] = {
            f"select round(sum({each.sql}), 2) from T group by k order by k": [rounded(sum(v), 2) for v in values],
            f"select round({guarded}, 2) from T group by k order by k": [
                rounded(sum(v), 2) if v else None for v in kept
            ],
            f"select k from T group by k order by avg({each.sql}), k": sorted(range(30), key=lambda k: sum(values[k])),
            f"select round({frame}, 2) from T order by k, id": [
                rounded(a + b, 2) for own in values for a, b in itertools.pairwise([0, *own])
            ],
        }
        for sql, expected in right.items():
            assert answer(cluster, sql.replace("from T", f"from {table}")) == expected, sql


@pytest.mark.parametrize("rows", [300, 6000], ids=["a sum for each divisor", "too many divisors for that"])
def test_a_sum_with_many_divisors_has_more_digits_than_a_float(start_cluster: StartCluster, rows: int) -> None:
    cluster = start_cluster(nodes=1, replicas=1, limits=SMALL_CAP)
    table, groups = fill(cluster, draw_rates(rows), keys=3)
    totals = list(map(converted, groups))
    by_key = f"from {table} group by k order by k"
    assert answer(cluster, f"select round(sum(amount / rate), 16) {by_key}") == [rounded(one, 16) for one in totals]
    assert answer(cluster, f"select sum(amount / rate) {by_key}", float) == list(map(float, totals))
    shares = f"select round(sum(sum(amount / rate)) over (order by k) / sum(sum(amount / rate)) over (), 17) {by_key}"
    assert answer(cluster, shares) == [rounded(part / sum(totals), 17) for part in itertools.accumulate(totals)]
    halves = "sum(amount / rate) filter (where id % 2 = 0) + sum(amount / rate) filter (where id % 2 = 1)"
    assert answer(cluster, f"select abs({halves} - sum(amount / rate)) < 0.0000000000000001 {by_key}") == [True] * 3
    assert answer(cluster, f"select sum(amount / rate) = sum(3 * amount / (3 * rate)) {by_key}") == [True] * 3
    assert answer(cluster, f"select round(sum(amount / rate), 31) {by_key}") == "overflow"
    assert answer(cluster, f"select sum(amount / (rate - rate)) {by_key}") == "overflow"


def test_a_large_table_with_few_divisors_has_an_exact_sum(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, limits=SMALL_CAP)
    draw = random.Random(5)
    table, [rows] = fill(cluster, [draw_row(draw) for _ in range(20_000)], keys=1)
    right = 2940 * sum(row["amount"] / row["n"] for row in rows if row["n"] > 2)
    sql = f"select 2940 * sum(case when n > 2 then amount / n else 0 end) * 100 = {right * 100} from {table}"
    assert answer(cluster, sql) == [True]


def fill_with_refunds(cluster: Cluster) -> tuple[str, str]:
    """Each key's payments are refunded. All but the first keep 10. Gives the table, and a WITH of the nets."""
    payments = [row | {"n": "1"} for row in draw_rates(40)]
    refunds = [row | {"amount": str(-Decimal(row["amount"])), "n": "2"} for row in payments]
    kept = [{"amount": amount, "rate": "1", "n": "1", "big": "1"} for amount in ("0", "10", "10", "10")]
    table, _ = fill(cluster, payments + refunds + kept, keys=4)
    net = "sum(amount / rate) filter (where n = 1) + sum(amount / rate) filter (where n = 2)"
    return table, f"with nets as (select k, {net} as net from {table} group by k)"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a list is sorted by texts in which no error is seen")
def test_equal_totals_of_cut_sums_tie_within_a_list(cluster: Cluster) -> None:
    _, nets = fill_with_refunds(cluster)
    for way, right in (("asc", [0, 1, 2, 3]), ("desc", [0, 3, 2, 1])):
        assert answer(cluster, f"{nets} select array_agg(k order by net, k {way}) from nets") in ([right], "overflow")


def test_equal_totals_of_cut_sums_are_equal_or_refused(cluster: Cluster) -> None:
    table, nets = fill_with_refunds(cluster)
    right: dict[str, list[int]] = {
        "select count(distinct net) from nets": [2],
        "select count(*) from nets group by net order by 1": [1, 3],
        "select rank() over (order by net) from nets order by k": [1, 2, 2, 2],
        "select k from nets order by net, k": [0, 1, 2, 3],
        "select k from nets order by net, k desc": [0, 3, 2, 1],
        "select count(*) from nets a join nets b using (net)": [10],
        "select count(*) from nets where k = 1 and net in (select 10.00)": [1],
        f"select count(*) from {table} where amount in (select net from nets where k = 1) and rate = 1": [3],
    }
    for sql, expected in right.items():
        assert answer(cluster, f"{nets} {sql}") in (expected, "overflow"), sql
    assert answer(cluster, f"{nets} select round(net, 2) from nets order by 1") == [0, 10, 10, 10]
    assert answer(cluster, f"{nets} select net = 0 from nets where k = 0") == [True]
    assert answer(cluster, f"{nets} select k from nets where k < 2 order by net desc") == [1, 0]


@pytest.mark.xfail(strict=True, reason="sums that were cut to the same digits count as equal")
def test_sums_with_many_divisors_that_agree_in_30_digits_are_told_apart(cluster: Cluster) -> None:
    table, _ = fill(cluster, draw_rates(40), keys=1)
    more = "sum(amount / rate + 1 / big / big / big / big * big * big / 9000000000000000)"
    assert answer(cluster, f"select {more} > sum(amount / rate) from {table}") in ([True], "overflow")


def test_sums_of_small_divisors_are_exact_in_many_groups(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, limits=SMALL_CAP)
    draw = random.Random(6)
    cells = [
        draw_row(draw) | {"n": str(draw.choice([2, 4, 8, 3, 5, 6, 7, 12, -1, -2, -4, -8, -16]))} for _ in range(9000)
    ]
    table, groups = fill(cluster, cells, keys=300)
    sql = f"select 1680 * 100 * sum(amount / n) % 1, round(sum(amount / n), 2) from {table} group by k"
    assert answer(cluster, sql) == [0] * 300
    right = [rounded(sum((row["amount"] / row["n"] for row in rows), Fraction()), 2) for rows in groups]
    assert answer(cluster, f"select round(sum(amount / n), 2) from {table} group by k order by k") == right


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sum of floats cannot tell a half from what is near it")
def test_sums_of_too_many_divisors_are_rounded_at_a_half(start_cluster: StartCluster) -> None:
    """Each payment is refunded at its rate, and a half remains."""
    cluster = start_cluster(nodes=1, replicas=1, limits=SMALL_CAP)
    payments = draw_rates(5000)
    refunds = [row | {"amount": str(-Decimal(row["amount"]))} for row in payments]
    table, _ = fill(cluster, [*payments, *refunds, {"amount": "1.15", "rate": "2", "n": "1", "big": "1"}], keys=1)
    assert answer(cluster, f"select round(sum(amount / rate), 2) from {table}") == [Fraction("0.58")]


def steps(start: str, step: str, count: int, value: str) -> str:
    rows = f"select 0, {start} union all select n + 1, {step} from r where n < {count}"
    return f"with recursive r (n, x) as ({rows}) select {value} from r where n = {count}"


def test_a_recursion_is_exact_or_refused(cluster: Cluster) -> None:
    assert answer(cluster, steps("1 / 7", "x * 1000003 / 1000033", 300, "round(x, 35)")) == [
        rounded(Fraction(1000003, 1000033) ** 300 / 7, 35)
    ]
    there_and_back = "case when n < 20 then x * 1000003 / 1000033 else x * 1000033 / 1000003 end"
    assert answer(cluster, steps("1 / 2", there_and_back, 40, "x = 0.5")) == [True]
    assert answer(cluster, steps("1 / 2", "(x + 1) / 2", 2000, "floor(x)")) == "overflow"
    # Each step loses a digit.
    chaos, x = "case when x < 0.5 then x * 1.9 else (1 - x) * 1.9 end", Fraction(1, 3)
    for _ in range(250):
        x = min(x, 1 - x) * Fraction("1.9")
    assert answer(cluster, steps("1 / 3", chaos, 250, "round(x, 6)")) == [rounded(x, 6)]
    assert answer(cluster, steps("1 / 3", chaos, 2000, "x")) == "overflow"
