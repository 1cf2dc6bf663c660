"""Percentiles whose buckets alone would not do."""

import math
import random
import statistics
from fractions import Fraction

from conftest import StartCluster
from harness import Cluster
from small_tables import create_with
from sql_questions import ask


def test_quartiles_of_few_values_are_found_in_many_groups(cluster: Cluster) -> None:
    table = create_with(cluster, product="int64", stars="float64")
    cluster.insert(table, [{"k": n, "id": n, "product": n // 100, "stars": n % 5 + 1} for n in range(90_000)])
    quartiles = "percentile_cont(array[0.25, 0.5, 0.75]) within group (order by stars)"
    rows = ask(cluster, f"select product, {quartiles} as q from {table} group by 1 order by 1 limit 1").ok()["rows"]
    assert rows == [{"product": 0, "q": [2, 3, 4]}]


def test_a_median_stands_beside_a_count_of_many_keys(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, limits={"default_budget.call_bytes": "128KiB"})
    table = create_with(cluster, cents="int64")
    cluster.insert(table, [{"k": n, "id": n, "cents": n % 100} for n in range(30_000)])
    sql = f"select percentile_disc(0.5) within group (order by cents) as median, count(distinct k) as keys from {table}"
    assert ask(cluster, sql).ok()["rows"] == [{"median": 49, "keys": 30_000}]


def test_percentiles_of_several_terms_stand_beside_each_other(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, limits={"default_budget.call_bytes": "128KiB"})
    table = create_with(cluster, shop="float64", a="int64", b="int64", c="int64")
    draw = random.Random(1)
    rows = [
        {"k": n, "id": n, "shop": [None, 0.5][n % 2], **{name: draw.randrange(10**6) for name in "abc"}}
        for n in range(20_002)
    ]
    cluster.insert(table, rows)
    asked = "shop, median(a) as a, median(b) as b, median(c) as c, count(distinct a) as n, min(id::text) as id"
    assert ask(cluster, f"select {asked} from {table} group by 1 order by 1").ok()["rows"] == [
        {
            "shop": own[0]["shop"],
            **{name: statistics.median(row[name] for row in own) for name in "abc"},
            "n": len({row["a"] for row in own}),
            "id": min(str(row["id"]) for row in own),
        }
        for own in (rows[1::2], rows[::2])
    ]


def test_a_percentile_of_many_quotients_is_exact_among_equal_floats(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, limits={"default_budget.call_bytes": "128KiB"})
    table = create_with(cluster, big="int64", n="int32")
    draw = random.Random(2)
    rows = [
        {"k": n, "id": n, "big": 2**62 + draw.randrange(10**5), "n": draw.choice([-3, 0, 7, 7])} for n in range(30_000)
    ]
    cluster.insert(table, rows)
    values = sorted(Fraction(row["big"], row["n"]) for row in rows if row["n"])
    for share in ("0", "0.1", "0.75", "1"):
        value = f"percentile_disc({share}) within group (order by big / n) filter (where n <> 0)"
        right = values[max(math.ceil(Fraction(share) * len(values)), 1) - 1]
        assert ask(cluster, f"select round({value} * 21) as v from {table}").ok()["rows"] == [{"v": right * 21}]


def test_deciles_are_found_in_many_groups(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, limits={"default_budget.call_bytes": "2MiB"})
    table, draw = create_with(cluster, product="int64", cents="int64"), random.Random(3)
    rows = [{"k": n, "id": n, "product": n % 900, "cents": draw.randrange(10**7)} for n in range(900 * 151)]
    cluster.insert(table, rows)
    deciles = "percentile_cont(array[.1, .2, .3, .4, .5, .6, .7, .8, .9]) within group (order by cents)"
    sql = f"select product, {deciles} as q from {table} group by 1 order by 1 limit 1"
    assert ask(cluster, sql).ok()["rows"][0]["q"] == sorted(row["cents"] for row in rows[::900])[15:150:15]
