"""Joins and subqueries of tables whose rows do not fit what a plan may send."""

import random

from conftest import StartCluster
from small_tables import create_with
from sql_questions import Twins


def add_table(twins: Twins, rows: list[dict[str, int | None]]) -> str:
    """It is partitioned by `k`, and the columns other than `k` and `id` may be null."""
    nullable = [name for name in rows[0] if name not in ("k", "id")]
    table = create_with(twins.cluster, **dict.fromkeys(nullable, "int64"))
    twins.cluster.insert(table, rows)
    twins.copy(table, {name: ("int64", "bigint", name in nullable) for name in rows[0]}, rows)
    return table


def start_twins(start_cluster: StartCluster) -> Twins:
    return Twins(start_cluster(partitions=3, limits={"default_budget.call_bytes": "128KiB"}), "unused", 1, rows=1)


def test_in_is_null_though_one_half_of_it_runs_by_partition_and_the_other_is_sent(start_cluster: StartCluster) -> None:
    twins = start_twins(start_cluster)
    outer = add_table(twins, [{"k": n % 3000, "id": n, "v": n % 4000} for n in range(20_000)])
    inner = add_table(twins, [{"k": n, "id": n, "v": n if n % 10 else None} for n in range(3000)])
    subquery = f"(select v from {inner} i where i.k = o.k and i.id <> o.v)"
    assert twins.compare(f"select count(*) from {outer} o where o.id not in {subquery}") == "rows"
    assert twins.compare(f"select o.id in {subquery}, count(*) from {outer} o group by 1 order by 1") == "rows"


def test_a_left_join_of_a_large_table_moves_no_rows_that_were_not_asked_for(start_cluster: StartCluster) -> None:
    twins, draw = start_twins(start_cluster), random.Random(1)
    shops = add_table(twins, [{"k": n, "id": n, "shop": n or None} for n in range(8)])
    sales = add_table(
        twins,
        [
            {"k": n % 50, "id": n, "shop": draw.choice([1, 2, 3, None]), "cents": 7 * n if n % 9 else None}
            for n in range(30_000)
        ]
        + [{"k": 0, "id": -1, "shop": 4, "cents": None}],
    )
    joined = f"from {shops} s left join {sales} t on t.shop = s.shop"
    totals = "sum(coalesce(cents, 5)), min(coalesce(cents, -1)), max(coalesce(cents, 9)), count(coalesce(cents, 0))"
    outcomes = [
        twins.compare(sql)
        for sql in (
            f"select s.id {joined} where t.id is null order by 1",
            f"select count(*) {joined} and t.cents > 0 where t.id is null",
            f"select s.id, t.id {joined} where t.cents > 209900 order by 1, 2",
            f"select s.id, {totals} {joined} group by 1 order by 1",
            f"select s.id, count(*) {joined} where t.cents is null and s.id > 3 and t.k >= 0 group by 1 order by 1",
        )
    ]
    assert outcomes == ["rows"] * 5


def test_a_right_join_in_brackets_is_joined_first(start_cluster: StartCluster) -> None:
    twins = start_twins(start_cluster)
    a, b, c = (add_table(twins, [{"k": n, "id": n, "v": n % size} for n in range(size)]) for size in (3000, 40, 3000))
    for tie in ("b.v = a.v", "coalesce(b.v, 7) = a.v"):
        sql = f"select count(*), sum(a.id - c.v) from {a} a join ({b} b right join {c} c on b.id = c.id) on {tie}"
        assert twins.compare(sql) == "rows"


def test_a_percentile_of_quotients_over_a_large_join_is_found(start_cluster: StartCluster) -> None:
    twins = start_twins(start_cluster)
    sales = add_table(twins, [{"k": n % 3000, "id": n, "cents": 7 * n} for n in range(20_000)])
    cards = add_table(twins, [{"k": n, "id": n, "most": n} for n in range(3000)])
    joined = f"from {sales} s join {cards} c on c.k = s.k"
    for sql in (
        f"select round(median(cents / nullif(most, 0)), 6) {joined}",
        f"select s.k % 2, round(quantile_disc(cents / nullif(most, 0), 0.9), 6) {joined} group by 1 order by 1",
    ):
        assert twins.compare(sql) == "rows"
