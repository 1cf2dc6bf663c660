"""Aggregates whose values do not fit what a plan may send, and the statements that first met the other limits."""

import json
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from conftest import StartCluster
from harness import Cluster
from small_tables import create_with
from sql_questions import Twins, ask
from sql_relations import add_accounts

CAPS = {"default_budget.call_bytes": "128KiB"}


def twins_with_many_values(cluster: Cluster) -> Twins:
    twins = Twins(cluster, "unused", 1, rows=1)
    draw = random.Random(1)
    columns = {
        "k": ("int64", "bigint", False),
        "id": ("int64", "bigint", False),
        "shop": ("string", "varchar", True),
        "session": ("string", "varchar", True),
        "cents": ("int64", "bigint", True),
        "rate": ("float64", "double", True),
    }
    rows = [
        {
            "k": number % 50,
            "id": number,
            "shop": draw.choice(["a", "b", None]),
            "session": f"{draw.randrange(40_000) * 7919:020}" if number % 9 else None,
            "cents": int(draw.gauss(0, 1) * 10 ** draw.choice([2, 6, 12])) if number % 3 else None,
            "rate": draw.lognormvariate(0, 3),
        }
        for number in range(30_000)
    ]
    table = create_with(cluster, **{name: kind for name, (kind, _, null) in columns.items() if null})
    cluster.insert(table, rows)
    twins.copy(table, columns, rows)
    twins.table = table
    return twins


def test_they_are_exact_though_their_values_cannot_all_travel(start_cluster: StartCluster) -> None:
    twins = twins_with_many_values(start_cluster(partitions=3, limits=CAPS))
    for column in ("session", "cents", "rate"):
        assert ask(twins.cluster, f"select distinct {column} from {twins.table}").json()["code"] == "budget"
    for items in (
        "min(session), max(session), count(*)",
        "count(distinct session), sum(distinct cents), count(distinct k), max(session), sum(cents)",
        "median(cents)::float8, percentile_disc(0.99) within group (order by cents), count(*)",
        "percentile_cont(0.001) within group (order by rate)",
        "median(k)::float8, stddev(rate)",
    ):
        assert twins.compare(f"select {items} from {twins.table}") == "rows"
        assert twins.compare(f"select shop, {items} from {twins.table} group by 1 order by 1") == "rows"
    by_id = f"select session, count(distinct id % 9000) from {twins.table} where id < 900 group by 1 order by 2, 1"
    assert twins.compare(by_id) == "rows"
    for rest in ("desc, id limit 5", ", id limit 5 offset 2"):
        assert twins.compare(f"select id, sum(cents) from {twins.table} group by 1 order by 2 {rest}") == "rows"
    for key in ("session", "cents", "rate"):
        for sql in (
            f"select distinct {key} from {twins.table} order by 1 limit 40 offset 3",
            f"select shop, {key}, sum(id), min(k) from {twins.table} group by 1, 2 order by 2, 1 limit 40",
            f"select {key}, avg(id) from {twins.table} group by 1 having count(*) < 3 order by 1 limit 40",
            f"select count(*) from (select distinct {key} from {twins.table} limit 40) v",
        ):
            assert twins.compare(sql) == "rows"


def test_groups_and_first_rows_of_many_keys_stay_on_their_hosts(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=3, limits=CAPS)
    twins = Twins(cluster, "t", 1, rows=20_000)
    add_accounts(twins, 1)
    assert ask(cluster, "select account, id, sum(amount) from t group by 1, 2").json()["code"] == "budget"
    groups = "select account, id - id % 2 as pair, count(*) as n, sum(price) as s, max(note) as m, avg(ratio) as a"
    for sql in (
        f"select n, count(s), sum(s), min(m), max(a) from ({groups} from t group by 1, 2) v group by 1 order by 1",
        f"select count(*) from ({groups} from t where flag or id > 9 group by 1, 2 having min(score) > 5) v",
        "select distinct on (kind, flag) id, note from t order by kind, flag, price desc, id",
        "select id from (select id, rank() over (partition by kind order by ts) as r from t) v where r < 4 order by 1",
        "select sid, (select id from t where account = sid order by ts, id limit 1) "
        "from t_accounts where sid < 9 order by 1",
        "select id, (select sum(amount) from t where id = o.id + 1) from t o where id < 5 order by 1",
    ):
        assert twins.compare(sql) == "rows"


def test_aggregates_of_several_rounds_are_of_one_snapshot_under_writes(start_cluster: StartCluster) -> None:
    """The values are 0, 1000, 2000 and so on, so the count of rows says what the others must be."""
    cluster = start_cluster(partitions=3, limits=CAPS)
    table, done = create_with(cluster, v="int64"), threading.Event()

    def add(first: int, count: int) -> None:
        cluster.insert(table, [{"k": 1, "id": number, "v": 1000 * number} for number in range(first, first + count)])

    def write() -> None:
        for first in range(30_000, 60_000, 20):
            if not done.is_set():
                add(first, 20)

    add(0, 30_000)
    with ThreadPoolExecutor() as pool:
        writing, counts = pool.submit(write), set()
        try:
            for _ in range(10):
                count, median = ask(cluster, f"select count(*), median(v) from {table}").ok()["rows"][0].values()
                assert median == 500 * (count - 1)
                counts.add(count)
                row = ask(cluster, f"select count(*) as n, count(distinct v) as d, sum(distinct v) as s from {table}")
                count, distinct, total = row.ok()["rows"][0].values()
                assert (distinct, total) == (count, 500 * count * (count - 1))
        finally:
            done.set()
        writing.result()
    assert len(counts) > 1


def test_names_and_lists_as_people_write_them(cluster: Cluster) -> None:
    table = create_with(cluster, user="string")
    cluster.insert(table, [{"k": 1, "id": number, "user": f"u{number % 3}"} for number in range(9)])
    ids = ", ".join(map(str, range(0, 4000, 2)))
    sql = f"--daily count\nselect count(distinct user) as Users, count(cast(id AS INT)) as int from {table}"
    printed = cluster.cli("query", f"{sql} where id in ( -- from the desk\n{ids}, null)").stdout
    assert json.loads(printed)["rows"] == [{"Users": 3, "int": 5}]
