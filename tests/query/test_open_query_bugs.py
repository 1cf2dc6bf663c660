"""Statements that the manual allows, and that are still refused."""

import pytest
from conftest import StartCluster
from harness import Cluster
from small_tables import create_with
from sql_questions import ask


@pytest.mark.xfail(strict=True, reason="a bucket that has only one value is split again and again")
def test_quartiles_of_few_values_are_found_in_many_groups(cluster: Cluster) -> None:
    table = create_with(cluster, product="int64", stars="float64")
    cluster.insert(table, [{"k": n, "id": n, "product": n // 100, "stars": n % 5 + 1} for n in range(90_000)])
    quartiles = "percentile_cont(array[0.25, 0.5, 0.75]) within group (order by stars)"
    rows = ask(cluster, f"select product, {quartiles} as q from {table} group by 1 order by 1 limit 1").ok()["rows"]
    assert rows == [{"product": 0, "q": [2, 3, 4]}]


@pytest.mark.xfail(strict=True, reason="beside a percentile, each distinct value becomes a group")
def test_a_median_stands_beside_a_count_of_many_keys(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, limits={"default_budget.call_bytes": "128KiB"})
    table = create_with(cluster, cents="int64")
    cluster.insert(table, [{"k": n, "id": n, "cents": n % 100} for n in range(30_000)])
    sql = f"select percentile_disc(0.5) within group (order by cents) as median, count(distinct k) as keys from {table}"
    assert ask(cluster, sql).ok()["rows"] == [{"median": 49, "keys": 30_000}]
