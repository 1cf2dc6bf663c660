"""A LIMIT without an order, of a table whose rows with their times do not fit what a plan may send."""

from datetime import UTC, datetime

import pytest
from conftest import StartCluster
from harness import Cluster
from sql_questions import ask

ROWS = 30_000

# The row n is the nth by time. It has m = n % 10, is `old` in the first 29,900, and in `half` 0 or 1.
CASES: dict[str, list[list[object]]] = {
    "select m, count(*) over () from p limit 2": [[9, 30_000], [8, 30_000]],
    "select m, sum(m) over (partition by m) from p where m < 5 limit 2 offset 1": [[3, 9000], [2, 6000]],
    "select m, count(*) over () from p join (values (3), (7)) v (n) on n = m limit 3": [
        [7, 6000],
        [3, 6000],
        [7, 6000],
    ],
    "select m from p cross join (values (1), (2)) v (n) limit 3": [[9], [9], [8]],
    "select v from p, unnest(array[m, m]) v limit 3": [[9], [9], [8]],
    "select m from p, generate_series(1, 2) limit 2 offset 3": [[8], [7]],
    "select p.m from p join p p2 using (m, old) limit 1": [[9]],
    "select m from p join (values (0)) v (n) on old > n and m > n limit 2": [[9], [8]],
    "select sum(m) from (select m from p, generate_series(1, 2) limit 4) q": [[34]],
    "select m from p join (values (0)) v (n) on id < n + 2 where id < 50 limit 5": [[1], [0]],
    "select (select m from p, generate_series(1, 2) limit 1)": [[9]],
    "select m, count(*) over () from p limit 0": [],
    "select m from p, unnest(array[m]) v where v > m limit 2": [],
}


def start_filled(start_cluster: StartCluster) -> Cluster:
    cluster = start_cluster(partitions=3, limits={"default_budget.call_bytes": "256KiB"})
    types = {"id": "int64", "m": "int32", "old": "int32", "half": "int32", "ts": "timestamp"}
    columns = [{"name": name, "type": kind} for name, kind in types.items()]
    cluster.create_table("p", {"columns": columns, "partition_by": "id", "primary_key": ["id"], "order_by": "ts"})
    times = (datetime.fromtimestamp(1_770_000_000 + n, UTC).isoformat() for n in range(ROWS))
    cluster.insert(
        "p",
        [{"id": n, "m": n % 10, "old": int(n < 29_900), "half": 2 * n // ROWS, "ts": ts} for n, ts in enumerate(times)],
    )
    return cluster


def answer(cluster: Cluster, sql: str) -> object:
    body = ask(cluster, sql).json()
    return body.get("detail") or [list(row.values()) for row in body["rows"]]


def test_the_latest_rows_are_found_beside_a_window_or_a_join(start_cluster: StartCluster) -> None:
    cluster = start_filled(start_cluster)
    assert {sql: answer(cluster, sql) for sql in CASES} == CASES


def test_the_latest_rows_are_found_though_a_join_drops_many_later_ones(start_cluster: StartCluster) -> None:
    sql = "select m from p, unnest(array[m]) v where v + half = m limit 1"
    assert answer(start_filled(start_cluster), sql) == [[9]]


def test_many_of_the_latest_rows_are_found_beside_a_join(start_cluster: StartCluster) -> None:
    sql = "select sum(v) from (select v from p, unnest(array[m, m]) v limit 1000) q"
    assert answer(start_filled(start_cluster), sql) == [[4500]]


@pytest.mark.xfail(strict=True, reason="in a subquery that names outer columns, all rows travel with their times")
def test_the_latest_rows_beside_a_join_are_found_for_each_outer_row(start_cluster: StartCluster) -> None:
    latest = "select v from p, unnest(array[m, m]) v where half = n limit 1"
    assert answer(start_filled(start_cluster), f"select ({latest}) from (values (0), (1)) o (n)") == [[9], [9]]


def test_the_latest_row_of_one_outer_row_is_found(start_cluster: StartCluster) -> None:
    latest = "select id from p t where t.id % 1000 = r.id order by ts desc limit 1"
    assert answer(start_filled(start_cluster), f"select ({latest}) from p r where id = 7") == [[29_007]]
