"""Nodes that return on old copies of their folders, reboots of a whole cluster, and the rescue from a lost majority."""

import contextlib
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import eventually

SCHEMA = {
    "columns": [{"name": "account", "type": "int64"}, {"name": "id", "type": "int64"}],
    "partition_by": "account",
    "primary_key": ["account", "id"],
}
ACCOUNTS = range(12)


@pytest.fixture(autouse=True)
def boot_memory(tmp_path, monkeypatch):
    """Removing this folder is a reboot of every node."""
    monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "boot"))
    return tmp_path / "boot"


def write(cluster, number):
    cluster.insert("t", [{"account": account, "id": number} for account in ACCOUNTS])


def assert_holds(cluster, numbers):
    for account in ACCOUNTS:
        rows = cluster.retrying("GET", f"/v1/tables/t/rows?key={account}").ok()["rows"]
        assert {row["id"] for row in rows} == numbers


def put_in_place(cluster, node, copy):
    cluster.wipe(node)
    shutil.copytree(copy, cluster.data_dir(node))


def await_three_replicas(cluster):
    eventually(lambda: all(len(one["replicas"]) == 3 for one in cluster.status()["partitions"]), "three replicas")
    cluster.await_healthy()


def test_a_whole_cluster_reboots(start_cluster, boot_memory):
    cluster = start_cluster(nodes=4, gateways=1)
    cluster.create_table("t", SCHEMA)
    write(cluster, 1)
    cluster.kill(*cluster.ids)
    shutil.rmtree(boot_memory)
    for node in reversed(cluster.ids):
        cluster.start(node)
    assert "nothing proves" in cluster.log(1)
    write(cluster, 2)
    assert_holds(cluster, {1, 2})


def test_a_copy_from_when_the_cluster_had_one_node_waits_for_its_seeds(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, partitions=4)
    cluster.create_table("t", SCHEMA)
    write(cluster, 1)
    cluster.stop(1)
    shutil.copytree(cluster.data_dir(1), tmp_path / "copy")
    cluster.start(1)
    cluster.up(nodes=3)
    await_three_replicas(cluster)
    write(cluster, 2)

    cluster.down()
    put_in_place(cluster, 1, tmp_path / "copy")
    cluster.start(1)
    assert cluster.request("GET", "/v1/tables/t/rows?key=0", node=1).status != 200
    cluster.start(2)
    cluster.start(3)
    assert_holds(cluster, {1, 2})
    cluster.await_healthy()


def declare_both_lost(cluster):
    """Neither command can end before the other has begun."""
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda node: cluster.cli("declare-lost", node, "--yes"), [2, 3]))


def test_the_last_disk_goes_on_once_the_others_are_declared_lost_and_they_stay_out(start_cluster, tmp_path):
    cluster = start_cluster(partitions=4)
    cluster.create_table("t", SCHEMA)
    write(cluster, 1)
    cluster.await_healthy()
    for node in (2, 3):
        cluster.stop(node)
        cluster.data_dir(node).rename(tmp_path / f"lost-{node}")
    cluster.start(2)
    declare_both_lost(cluster)
    write(cluster, 2)
    assert_holds(cluster, {1, 2})

    shutil.copytree(tmp_path / "lost-3", cluster.data_dir(3))
    cluster.cli("cluster", "start-node", 3, check=False)
    eventually(lambda: "has gone on without it" in cluster.log(3) and not cluster.running(3), "node 3 to stop")
    cluster.wipe(3)
    cluster.start(3)
    await_three_replicas(cluster)
    assert_holds(cluster, {1, 2})


def first_rows_served(cluster):
    """Those of one account through node 1, or None if it serves none for some seconds."""
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            answer = cluster.request("GET", "/v1/tables/t/rows?key=0", node=1)
            if answer.status == 200:
                return answer.json()["rows"]
        time.sleep(0.1)
    return None


@pytest.mark.xfail(
    reason="the survivors cannot tell a dead node from one that is cut off", raises=AssertionError, strict=True
)
def test_a_group_serves_after_a_reboot_while_one_node_is_gone(start_cluster, boot_memory):
    cluster = start_cluster(partitions=1)
    cluster.create_table("t", SCHEMA)
    write(cluster, 1)
    cluster.kill(*cluster.ids)
    shutil.rmtree(boot_memory)
    cluster.start(1)
    cluster.start(2)
    assert first_rows_served(cluster)


@pytest.mark.xfail(reason="nothing tells such a node that its cluster has grown", raises=AssertionError, strict=False)
def test_a_copy_from_when_the_cluster_had_one_node_is_not_served_without_seeds(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, partitions=1)
    cluster.create_table("t", SCHEMA)
    first_command = Path(f"/proc/{cluster.pid(1)}/cmdline").read_text().split("\0")[:-1]
    cluster.stop(1)
    shutil.copytree(cluster.data_dir(1), tmp_path / "copy")
    cluster.start(1)
    cluster.up(nodes=3)
    await_three_replicas(cluster)
    write(cluster, 1)

    cluster.down()
    put_in_place(cluster, 1, tmp_path / "copy")
    with subprocess.Popen(first_command, stderr=subprocess.DEVNULL) as node:
        try:
            rows = first_rows_served(cluster)
        finally:
            node.kill()
    assert rows != []
