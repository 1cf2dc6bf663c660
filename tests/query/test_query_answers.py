"""Random queries give DuckDB's answers: from scans and from stored sums, after writes, and through a failover."""

import itertools
import json
import os
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster, eventually
from sql_extras import Extras
from sql_functions import Functions
from sql_questions import STAMPED, Questions, Twins, ask
from sql_relations import Relations, add_accounts, add_small_tables
from test_old_keys import upgrade

# For a longer run, name other seeds, as in TALLYHOST_QUERY_SEEDS=100-199.
FIRST, LAST = map(int, os.environ.get("TALLYHOST_QUERY_SEEDS", "1-2").split("-"))
SEEDS = pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
LIMITS = {"block_rows": 1024, "memory_table_rows": 512, "compare_reuse_one_in": 1}


@SEEDS
def test_random_queries(cluster: Cluster, seed: int) -> None:
    twins = Twins(cluster, f"t{seed}", seed, rows=3000)
    questions = Questions(random.Random(seed), twins.table)
    outcomes = Counter(twins.compare(questions.query()) for _ in range(400))
    assert outcomes["rows"] > 200
    assert outcomes["empty"] > 0
    assert 0 < outcomes["overflow"] < 40


@SEEDS
def test_random_functions_and_statistics(cluster: Cluster, seed: int) -> None:
    twins = Twins(cluster, f"f{seed}", seed, rows=2000)
    functions = Functions(random.Random(seed), twins.table)
    outcomes = Counter(twins.compare(functions.query()) for _ in range(300))
    assert outcomes["rows"] > 200
    assert outcomes["overflow"] == 0


@SEEDS
def test_random_rows_joins_subqueries_and_windows(cluster: Cluster, seed: int) -> None:
    twins = Twins(cluster, f"r{seed}", seed, rows=2000)
    add_small_tables(twins, seed)
    relations = Relations(random.Random(seed), twins.table)
    outcomes = Counter(twins.compare(relations.query()) for _ in range(400))
    assert outcomes["rows"] > 250


@SEEDS
def test_random_outer_joins_sets_dependent_subqueries_and_lists(cluster: Cluster, seed: int) -> None:
    twins = Twins(cluster, f"x{seed}", seed, rows=1000)
    add_small_tables(twins, seed)
    extras = Extras(random.Random(seed), twins.table)
    assert Counter(twins.compare(extras.query()) for _ in range(250))["rows"] > 150


@SEEDS
def test_random_joins_by_a_partition_key_with_many_values(start_cluster: StartCluster, seed: int) -> None:
    cluster = start_cluster(partitions=3, limits={"default_budget.call_bytes": "128KiB", **LIMITS})
    twins = Twins(cluster, "t", seed, rows=8000)
    add_small_tables(twins, seed)
    add_accounts(twins, seed)
    assert ask(cluster, "select sid, tier, cap, rate from t_accounts group by 1, 2, 3, 4").json()["code"] == "budget"
    relations = Relations(random.Random(seed), twins.table)
    outcomes = Counter(twins.compare(relations.join_by_partition_key()) for _ in range(100))
    assert outcomes["rows"] > 50
    twins.compare("select id, tier from t join t_accounts on sid = account order by rate desc, id limit 9")


@SEEDS
def test_random_joins_whose_groups_are_too_many(start_cluster: StartCluster, seed: int) -> None:
    cluster = start_cluster(partitions=3, limits={"default_budget.call_bytes": "128KiB", **LIMITS})
    twins = Twins(cluster, "t", seed, rows=12_000)
    add_small_tables(twins, seed)
    assert ask(cluster, "select id, shop from t group by 1, 2").json()["code"] == "budget"
    relations = Relations(random.Random(seed), twins.table)
    outcomes = Counter(twins.compare(relations.join_with_many_groups()) for _ in range(60))
    assert outcomes["rows"] > 30
    several = "select max(id * (select tid from t_tags where sort = kind) % id) from t"
    assert "several rows" in ask(cluster, several).json()["detail"]


def test_random_statements_before_an_upgrade_has_finished(start_cluster: StartCluster, tmp_path: Path) -> None:
    """Hosts then get only what the release before knows."""
    cluster, token = upgrade(start_cluster, tmp_path, "topics-0.8.0")
    file = cluster.dir / "cluster.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"token": token}))
    assert cluster.status()["level"] == 3
    twins = Twins(cluster, "early", seed=3, rows=1000)
    add_small_tables(twins, seed=3)
    relations = Relations(random.Random(3), twins.table)
    assert Counter(twins.compare(relations.query()) for _ in range(150))["rows"] > 90


@SEEDS
def test_sums_writes_and_a_failover(start_cluster: StartCluster, seed: int) -> None:
    cluster = start_cluster(partitions=4, limits=LIMITS)
    twins = Twins(cluster, "t", seed, rows=20_000)
    questions = Questions(random.Random(-seed), twins.table)
    queries = [questions.query() for _ in range(30)]
    add_small_tables(twins, seed)
    relations = Relations(random.Random(-seed), twins.table)
    queries += [relations.query() for _ in range(10)]
    queries += [Extras(random.Random(-seed), twins.table).first_rows()]
    leader = cluster.status()["partitions"][0]["leader"]
    for step in (None, None, None, cluster.kill, None, cluster.start):
        if step:
            step(leader)
        for sql in queries:
            twins.compare(sql)
        twins.change(added=200, touched=30)
    others = [node for node in cluster.ids if node != leader]
    assert sum(cluster.metric("sums_orders_total", node) for node in others) > 0
    assert sum(cluster.metric("reuse_differences_total", node) for node in cluster.ids) == 0


@SEEDS
def test_random_statements_of_all_kinds_during_writes_and_faults(start_cluster: StartCluster, seed: int) -> None:
    cluster = start_cluster(partitions=6, limits=LIMITS)
    twins = Twins(cluster, "t", seed, rows=2000, schema=STAMPED)
    add_small_tables(twins, seed)
    draw = random.Random(seed)
    kinds = [kind(draw, twins.table) for kind in (Questions, Functions, Relations, Extras)]
    outcomes, stamps = Counter(), itertools.count()
    for fail, mend in ((cluster.pause, cluster.resume), (cluster.kill, cluster.start)):
        queries = [kind.query() for _ in range(15) for kind in kinds]
        node, fails_after = draw.choice(cluster.ids[1:]), draw.randrange(1, 30)
        with ThreadPoolExecutor(max_workers=1) as asker:
            answers = [asker.submit(twins.compare, sql) for sql in queries]
            for awaited, step in ((fails_after, fail), (fails_after + 15, mend), (-1, None)):
                while not answers[awaited].done():
                    twins.stamp(next(stamps))
                if step:
                    step(node)
        outcomes.update(answer.result() for answer in answers)
        twins.change(added=100, touched=30)
    assert outcomes["rows"] > 70
    assert sum(cluster.metric("reuse_differences_total", node) for node in cluster.ids) == 0


def test_a_restarted_node_reads_the_sums_of_a_query_from_its_disk(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, partitions=2, limits=LIMITS)
    twins = Twins(cluster, "t", seed=1, rows=20_000)
    sql = "select kind, sum(price), count(*) filter (where flag or score > 50) as n from t group by 1 order by 1"
    # A host keeps the tallies of the last windows, so only ever new ones make it want sums.
    days = (f"date '2025-12-20' + {day}" for day in itertools.cycle(range(0, 80, 4)))
    others = (sql.replace("group by", f"where ts >= {day} and ts < {day} + 4 group by") for day in days)
    eventually(lambda: twins.compare(next(others)) and cluster.metric("sums_orders_total", 1) > 0, "stored sums")
    eventually(lambda: len(list(cluster.dir.glob("node-1/sums/*/*/index"))) == 2, "their indexes")
    eventually(lambda: list(cluster.dir.glob("node-1/menu/menu.derived")), "the stored menu")
    files = set(cluster.dir.glob("node-1/sums/*/*/*.sums"))
    cluster.stop(1)
    cluster.start(1)
    eventually(lambda: twins.compare(sql) == "rows" and cluster.metric("sums_orders_total", 1) > 0, "their use")
    assert len(files & set(cluster.dir.glob("node-1/sums/*/*/*.sums"))) > len(files) / 2


def test_caps_hold_and_rankings_fit_them(start_cluster: StartCluster) -> None:
    cluster = start_cluster(limits={"default_budget.call_bytes": "128KiB"})
    twins = Twins(cluster, "t", seed=1, rows=40_000)
    grouped = "select id, sum(amount) from t group by id"
    assert ask(cluster, grouped).json()["code"] == "budget"
    for rest in (
        "order by 2 desc, id limit 5",
        "order by 2, id limit 5 offset 5",
        "order by max(ratio) desc, id limit 5",
        "order by avg(amount) desc, id limit 5",
        "order by avg(price), id limit 5",
        "order by sum(amount) - coalesce(sum(score), 0) desc, id limit 5",
        "having sum(shop) > 1000 order by 100.0 * sum(amount) / count(*) desc, id limit 5",
        "having sum(amount) > 1000 order by id desc",
    ):
        assert twins.compare(f"{grouped} {rest}") == "rows"


def test_only_bounded_partials_move_unless_rows_are_asked_for(start_cluster: StartCluster) -> None:
    cluster = start_cluster(limits={"default_budget.call_bytes": "128KiB"})
    twins = Twins(cluster, "t", seed=1, rows=40_000)
    add_small_tables(twins, seed=1)
    refusal = ask(cluster, "select * from t").json()
    assert (refusal["code"], "tallyhost export" in refusal["detail"]) == ("budget", True)
    assert "a shuffle" in ask(cluster, "select count(*) from t a join t b using (id)").json()["detail"]
    assert len(ask(cluster, "select * from t limit 10").ok()["rows"]) == 10
    for sql in (
        "select * from t order by ts desc, id limit 10",
        "select * from t order by note desc, kind, id desc limit 10 offset 3",
        "select * from t order by price nulls first, ratio desc, id limit 10",
        "select id, tier from t join t_shops on sid = shop where cap > 99 order by amount desc, id limit 10",
        "select id, tier from t left join t_shops on sid = shop order by amount desc, id limit 10",
        "select id from t where shop not in (select sid from t_shops) order by id limit 10",
        "select tier, sum(id * rate), avg(ratio) from t join t_shops on sid = shop group by 1 order by 1",
        "select * from (select id, sum(amount) s from t group by id) v order by s desc, id limit 5",
        "select id from (select id, sum(shop) s from t group by 1) v, t_shops where s > 2900 and sid = 1 order by 1",
        "select max(gap) from (select id - lag(id) over (partition by account order by ts, id) gap from t) v",
        "select ts::date, count(distinct account) from t where id % 2 = 0 group by 1 order by 2 desc, 1",
    ):
        assert twins.compare(sql) == "rows"


def test_a_ranking_fits_though_its_nominees_are_far_longer_than_other_keys(start_cluster: StartCluster) -> None:
    """Each of three hosts nominates 60 KB, as it goes by the average name."""
    cluster = start_cluster(limits={"default_budget.call_bytes": "100KiB"})
    columns = [{"name": "id", "type": "int64"}, {"name": "name", "type": "string"}, {"name": "due", "type": "int64"}]
    cluster.create_table("t", {"columns": columns, "partition_by": "id", "order_by": "id", "primary_key": ["id"]})
    dues = [(f"{n:01000}", n - 100) for n in range(60)] * 20 + [(str(n), 1) for n in range(12_000)]
    cluster.insert("t", ({"id": n, "name": name, "due": due} for n, (name, due) in enumerate(dues)))
    lowest = ask(cluster, "select name from t group by name order by sum(due), name limit 5").ok()["rows"]
    assert lowest == [{"name": f"{n:01000}"} for n in range(5)]
