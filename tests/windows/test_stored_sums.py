"""Stored sums are there before the calls that need them, cost no answer when they are not, and obey a purge."""

from __future__ import annotations

import contextlib
import shutil
import uuid
from collections.abc import Iterable
from pathlib import Path

import payments
from conftest import StartCluster
from dashboard import ROWS, Year
from harness import ROOT, Cluster, eventually, tallyhost
from payments import Payment
from stages import Stage, Table

STEADY = {"steady_after": "1s", "balance_above_percent": 100, "balance_from_rows": 10**9}
LIMITS = STEADY | {"stage_lease": "10min", "block_rows": 1024, "memory_table_rows": 1024, "compare_reuse_one_in": 1}


def leaders(cluster: Cluster) -> set[int]:
    return {partition["leader"] for partition in cluster.status()["partitions"]}


def total(cluster: Cluster, metric: str, nodes: Iterable[int]) -> float:
    return sum(cluster.metric(metric, node) for node in nodes)


def reads_few_rows(year: Year, nodes: Iterable[int]) -> bool:
    """Of a summary and a top over nearly all rows. A scan of one partition for either reads a third of them."""
    before = total(year.cluster, "shard_rows_total", nodes)
    year.ask()
    return total(year.cluster, "shard_rows_total", nodes) - before < ROWS / 10


def await_replicas(cluster: Cluster) -> None:
    eventually(lambda: total(cluster, "sums_cold_replicas", cluster.ids) == 0, "the sums of all replicas")


def warm_year(start_cluster: StartCluster, partitions: int = 3) -> Year:
    cluster = start_cluster(partitions=partitions, limits=LIMITS)
    year = Year(cluster)
    eventually(lambda: leaders(cluster) == {1, 2, 3}, "a partition for each node")
    assert not reads_few_rows(year, cluster.ids)
    eventually(lambda: reads_few_rows(year, cluster.ids), "stored sums")
    await_replicas(cluster)
    return year


def files_of_sums(cluster: Cluster) -> list[Path]:
    return sorted(cluster.dir.glob("node-*/sums/*/*/*.sums"))


def test_a_failover_a_new_disk_and_a_restart_of_all_find_the_sums(start_cluster: StartCluster) -> None:
    year = warm_year(start_cluster)
    cluster = year.cluster
    for node in cluster.ids:  # One of them decides on the menu.
        others = set(cluster.ids) - {node}
        cluster.kill(node)
        eventually(lambda others=others: leaders(cluster) == others, "new leaders")
        assert reads_few_rows(year, others)
        cluster.wipe(node)
        cluster.start(node)
        cluster.await_healthy()
        eventually(lambda: leaders(cluster) == {1, 2, 3}, "the node to lead again")
        assert reads_few_rows(year, cluster.ids)
        await_replicas(cluster)

    eventually(lambda: len(list(cluster.dir.glob("node-*/menu/menu.derived"))) == 3, "stored menus")
    cluster.down()
    cluster.up(LIMITS)
    eventually(lambda: total(cluster, "sums_menu_items", cluster.ids) == 6, "the menu, without a call")
    await_replicas(cluster)
    assert reads_few_rows(year, cluster.ids)
    assert total(cluster, "reuse_differences_total", cluster.ids) == 0


def test_a_new_node_makes_its_sums_before_it_leads(start_cluster: StartCluster) -> None:
    year = warm_year(start_cluster, partitions=4)
    cluster = year.cluster
    cluster.up(LIMITS, nodes=4)
    eventually(lambda: leaders(cluster) == {1, 2, 3, 4}, "the new node to lead")
    assert reads_few_rows(year, cluster.ids)
    cluster.cli("drain", 1)
    assert reads_few_rows(year, (2, 3, 4))


def test_a_deploy_and_a_swap_wait_for_their_sums(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = shutil.copytree(ROOT / "examples" / "risk", tmp_path / "risk")
    (source / "risk.cc").write_text(
        (source / "risk.cc").read_text().replace("out.min.add(amount)", "out.min.add(amount / 2)")
    )
    tallyhost("build", source)
    year = warm_year(start_cluster)
    cluster = year.cluster

    cluster.deploy("risk", source / "risk.wasm")
    assert reads_few_rows(year, cluster.ids)

    table = Table(cluster, "activity", schema=None)
    stage = Stage(table, table.try_to_begin().ok()["stage"], {})
    year.rows = {number: {**row, "amount": row["amount"] + 1} for number, row in year.rows.items()}
    stage.write(list(year.rows.values())).ok()
    eventually(lambda: not stage.send("POST", "/sums").ok()["preparing"], "the stage's sums")
    stage.swap().ok()
    assert reads_few_rows(year, cluster.ids)

    cluster.retrying("DELETE", "/v1/tables/activity").ok()
    eventually(lambda: not files_of_sums(cluster), "the sums of a dropped table to go")


def test_damaged_and_missing_files_are_made_again(start_cluster: StartCluster) -> None:
    year = warm_year(start_cluster)
    cluster = year.cluster
    for path in files_of_sums(cluster):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:  # The nodes run.
            file.write(b"\xff" * path.stat().st_size)
    eventually(lambda: reads_few_rows(year, cluster.ids), "sound sums")

    cluster.down()
    for path in [*files_of_sums(cluster)[::2], *cluster.dir.glob("node-*/menu/*")]:
        path.unlink()
    cluster.up(LIMITS)
    eventually(lambda: reads_few_rows(year, cluster.ids), "new sums")


def test_a_purge_takes_filters_and_keys_and_leaves_the_other_sums(start_cluster: StartCluster, tmp_path: Path) -> None:
    name = f"{uuid.uuid4().hex}@example.com"
    rows = (Payment(0, n, payee=name) if 5000 <= n < 5100 else Payment(1 + n % 99, n) for n in range(100_000))
    cluster = payments.serve(start_cluster(partitions=3, limits=LIMITS), payments.build(tmp_path), rows)

    def holders(text: str) -> list[Path]:
        derived = [*cluster.dir.glob("node-*/menu/*"), *files_of_sums(cluster)]
        return [path for path in derived if path.exists() and text.encode() in path.read_bytes()]

    def ask_for_all() -> int:
        return int(cluster.call("payments/payees", {}).ok())

    eventually(
        lambda: (
            cluster.call("payments/paid", {"payees": [name]}).ok() == 100
            and ask_for_all() == 2
            and len(holders(name)) > 3
        )
    )
    eventually(lambda: len([path for path in holders(name) if path.parent.name == "menu"]) == 3, "stored menus")
    await_replicas(cluster)
    before = set(files_of_sums(cluster))

    cluster.retrying("DELETE", "/v1/tables/pay/rows?key=0").ok()
    cluster.retrying("POST", "/v1/tables/pay/purge").ok()
    assert not holders(name)
    assert len(before & set(files_of_sums(cluster))) > len(before) / 2
    read = total(cluster, "shard_rows_total", cluster.ids)
    assert ask_for_all() == 1
    assert total(cluster, "shard_rows_total", cluster.ids) - read < 10_000

    eventually(lambda: ask_for_all() and len(list(cluster.dir.glob("node-*/menu/*"))) == 3, "menus of later calls")
    assert not holders(name)
