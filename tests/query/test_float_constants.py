"""A number in SQL stands for the float that the same digits in a file do."""

import random
from decimal import Decimal
from fractions import Fraction

import pytest
from harness import Cluster
from small_tables import create_with


def test_a_printed_float_finds_its_row(cluster: Cluster) -> None:
    table, score = create_with(cluster, v="float64"), 0.1291863746695706
    cluster.insert(table, [{"k": 1, "id": 1, "v": score}, {"k": 1, "id": 2, "v": -score}])
    for test in (f"= {score}", f"= {-score}", f"in ({score}, 7)", f"between {score} and {score}"):
        answer = cluster.retrying("POST", "/v1/query", {"sql": f"select count(*) n from {table} where v {test}"})
        assert answer.ok()["rows"] == [{"n": 1}], test


@pytest.mark.parametrize("test", ["v = cast({} as double)", "v - {} = 0", "v = case when id = 1 then {} else v end"])
def test_a_long_constant_keeps_its_value_in_an_expression(cluster: Cluster, test: str) -> None:
    table, score = create_with(cluster, v="float64"), 0.1291863746695706
    cluster.insert(table, [{"k": 1, "id": 1, "v": score}])
    sql = f"select count(*) n from {table} where {test.format(score)}"
    assert cluster.retrying("POST", "/v1/query", {"sql": sql}).ok()["rows"] == [{"n": 1}]


def test_a_long_decimal_equals_the_float_of_its_digits(cluster: Cluster) -> None:
    table, score = create_with(cluster, v="float64", d="decimal(18,16)"), 0.1291863746695706
    cluster.insert(table, [{"k": 1, "id": n, "v": v, "d": str(v)} for n, v in enumerate([score, -score, 0.1, 0])])
    sql = f"select count(*) n from {table} where v = d and v = cast(d * 1.0 as double)"
    assert cluster.retrying("POST", "/v1/query", {"sql": sql}).ok()["rows"] == [{"n": 4}]


def test_a_quotient_of_long_decimals_is_the_nearest_float(cluster: Cluster) -> None:
    table, draw = create_with(cluster, d="decimal(18,16)", e="decimal(18,3)"), random.Random(1)
    pairs = [(1291863746695706, 1000), (-1291863746695706, 1000), (0, 10**17)]
    pairs += [(draw.randrange(1 - 10**18, 10**18), draw.choice([1000, -7, 10**17 + 3])) for _ in range(8000)]
    decimals = [(Decimal(d).scaleb(-16), Decimal(e).scaleb(-3)) for d, e in pairs]
    cluster.insert(table, [{"k": 1, "id": n, "d": f"{d:f}", "e": f"{e:f}"} for n, (d, e) in enumerate(decimals)])
    sql = f"select id, max(d / e) q, max(d / 0.00000000000000001) r from {table} group by id"
    sql += " having avg(d) = max(d) order by id limit 10000"
    rows = cluster.retrying("POST", "/v1/query", {"sql": sql}).ok()["rows"]
    assert [row["q"] for row in rows] == [float(Fraction(d) / Fraction(e)) for d, e in decimals]
    assert [float(row["r"]) for row in rows] == [float(10 * d) for d, _ in pairs]
