"""Numbers at the edges of what a float can tell apart."""

import pytest
from harness import Cluster
from small_tables import create_with
from sql_questions import ask


@pytest.mark.parametrize("score", ["avg(v)", "coalesce(sum(v), 0) / count(*)", "sum(id)::float8 / count(*)"])
def test_a_limit_does_not_change_the_order_of_quotients_that_round_alike(cluster: Cluster, score: str) -> None:
    table = create_with(cluster, v="int64")
    numbers = range(2**60, 2**60 + 10)
    cluster.insert(table, ({"k": 1, "id": number, "v": number} for number in numbers))
    sql = f"select id from {table} group by id order by {score} desc, id"
    whole = ask(cluster, sql).ok()["rows"]
    assert [row["id"] for row in whole] == list(reversed(numbers))
    assert ask(cluster, f"{sql} limit 3").ok()["rows"] == whole[:3]


@pytest.fixture(scope="module")
def zeros(cluster: Cluster) -> str:
    table = create_with(cluster, f="float64")
    cluster.insert(table, ({"k": 1, "id": number, "f": f} for number, f in enumerate([0.0, 0.0, -0.0])))
    return table


@pytest.mark.parametrize(
    ("zero", "negative"),
    [("f", 1), ("-f", 2), ("0 - f", 0), ("abs(f)", 0), ("f * -2", 2), ("ceil(f - 0.5)", 3), ("'-0.0'::float8", 3)],
)
def test_atan2_heeds_the_sign_of_zero(cluster: Cluster, zeros: str, zero: str, negative: int) -> None:
    assert ask(cluster, f"select count(*) as n from {zeros} where atan2({zero}, -1) < 0").ok()["rows"] == [
        {"n": negative}
    ]


def test_both_zeros_are_equal(cluster: Cluster, zeros: str) -> None:
    equal = "f = -f and -f in (0, 1) and -f >= 0 and f = -0e0 and not -f < f"
    sql = f"select count(*) as n, count(distinct f) as d, min(greatest(f, -1)) as m from {zeros} where {equal}"
    for keys in ("", "group by f", "group by coalesce(f, 1)"):
        assert ask(cluster, f"{sql} {keys}").ok()["rows"] == [{"n": 3, "d": 1, "m": 0}]
    lowest = f"select min(case when id = 0 then -1 else f end) as m from {zeros}"
    assert ask(cluster, lowest).ok()["rows"] == [{"m": -1}]


@pytest.mark.parametrize("function", ["least", "greatest"])
def test_the_first_of_equal_zeros_is_the_extreme(cluster: Cluster, zeros: str, function: str) -> None:
    for arguments, negative in [("0, f", 0), ("f, 0", 1), ("null, -f, f", 2)]:
        sql = f"select count(*) as n from {zeros} where atan2({function}({arguments}), -1) < 0"
        assert ask(cluster, sql).ok()["rows"] == [{"n": negative}]
