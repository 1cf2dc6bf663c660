"""Which of two histories of the catalog a cluster goes on with, and old copies that would begin a second one."""

import contextlib
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import StartCluster
from harness import Cluster, eventually, tallyhost, vouched_by_mistake

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


@pytest.fixture(autouse=True)
def boot_memory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Removing this folder is a reboot of every node."""
    monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "boot"))
    return tmp_path / "boot"


def version(cluster: Cluster, node: int) -> int:
    return int(cluster.status(node)["version"])


def command_of_first(cluster: Cluster) -> list[str]:
    return Path(f"/proc/{cluster.pid(1)}/cmdline").read_text().split("\0")[:-1]


def set_aside(cluster: Cluster) -> set[int]:
    """The partitions of which `status` says that a replica is set aside."""
    found = re.search(r"is set aside for [^']*partitions? ([\d, ]+)", str(cluster.status(2)["problems"]))
    return {int(number) for number in found[1].split(",")} if found else set()


def copy_and_grow(cluster: Cluster, copy: Path) -> list[str]:
    """Copies the only node's folder, grows to three nodes and writes. Returns the first command, which has no seeds."""
    command = command_of_first(cluster)
    cluster.create_table("t", SCHEMA)
    cluster.stop(1)
    shutil.copytree(cluster.data_dir(1), copy)
    cluster.start(1)
    cluster.up(nodes=3)
    eventually(lambda: len(cluster.status()["partitions"][0]["replicas"]) == 3, "three replicas")
    cluster.await_healthy()
    cluster.create_table("later", SCHEMA)
    cluster.insert("later", [{"id": 1}])
    return command


@contextlib.contextmanager
def running(command: list[str]) -> Iterator[None]:
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as node:
        try:
            yield
        finally:
            node.terminate()


def test_a_rescue_keeps_a_copy_that_is_hundreds_of_changes_ahead(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=1, partitions=2, limits={"token_lease": "5s"})
    cluster.await_healthy()
    cluster.retrying("PUT", "/v1/principals/p", {"admin": True}).ok()
    token = cluster.retrying("POST", "/v1/principals/p/tokens").ok()
    cluster.kill(3)
    cluster.create_table("t", SCHEMA)
    for _ in range(260):
        cluster.retrying("PUT", "/v1/principals/other", {}).ok()
    assert cluster.retrying("DELETE", f"/v1/principals/p/tokens/{token['id']}").status in (200, 404)

    cluster.kill(1, 2)
    cluster.wipe(1)
    cluster.wipe(2)
    for node in (3, 1, 2):
        cluster.start(node)
    cluster.cli("declare-lost", 1, 2, "--yes")
    cluster.await_healthy()
    assert cluster.retrying("GET", "/v1/tables/t", node=4).status == 200
    assert cluster.retrying("GET", "/v1/tables", token=token["token"], node=4).status == 401


@pytest.mark.parametrize("order", [(2, 3, 1), (1, 2, 3)], ids=["fork_last", "fork_first"])
def test_a_fork_with_a_higher_version_does_not_take_the_catalog(
    start_cluster: StartCluster, tmp_path: Path, boot_memory: Path, order: tuple[int, ...]
) -> None:
    cluster = start_cluster(nodes=1, partitions=1)
    command = copy_and_grow(cluster, tmp_path / "copy")
    grown = version(cluster, 2)
    cluster.down()
    cluster.wipe(1)
    shutil.copytree(tmp_path / "copy", cluster.data_dir(1))
    shutil.rmtree(boot_memory)
    with running(vouched_by_mistake(command)):
        cluster.retrying("POST", "/v1/tables/t/rows", [{"id": 100}], node=1).ok()
        for _ in range(grown + 10):
            cluster.retrying("PUT", "/v1/principals/other", {}, node=1).ok()

    for node in order:
        cluster.start(node)
    verdict = "on node 1 contradicts its leader, and is set aside for the catalog; 24 of 24 result groups; partition 0"
    eventually(lambda: verdict in str(cluster.status(2)["problems"]), "node 1 alone to be set aside")
    # After a reboot the others need an answer from its disk, which may come later than its own verdict.
    leaderless = "No leader|cannot prove their disks whole"
    eventually(lambda: not re.search(leaderless, str(cluster.status(2)["problems"])), "the others to go on beside it")
    cluster.stop(1)
    cluster.wipe(1)
    cluster.start(1)
    cluster.await_healthy()
    for node in cluster.ids:
        assert cluster.retrying("GET", "/v1/tables/later/rows?key=1", node=node).ok()["rows"] == [{"id": 1}]


@pytest.mark.parametrize("keeps_memory", [True, False])
def test_an_old_copy_at_another_path_waits_for_the_later_nodes(
    start_cluster: StartCluster, tmp_path: Path, boot_memory: Path, keeps_memory: bool
) -> None:
    cluster = start_cluster(nodes=1, partitions=1)
    command = copy_and_grow(cluster, tmp_path / "copy")
    cluster.insert("t", [{"id": 1}])
    cluster.down()
    command[command.index("--data-dir") + 1] = str(tmp_path / "copy")
    tallyhost("folder", "adopt", tmp_path / "copy", "--original-is-gone")
    if not keeps_memory:
        shutil.rmtree(boot_memory)
    with running(command):
        eventually(lambda: cluster.request("GET", "/healthz", node=1).status == 200, "the node")
        headers = {"Tallyhost-Deadline-Ms": "3000"}
        assert cluster.request("GET", "/v1/tables/t/rows?key=1", headers=headers, node=1).retryable
        cluster.start(2)
        cluster.start(3)
        assert cluster.retrying("GET", "/v1/tables/t/rows?key=1", node=1).ok()["rows"] == [{"id": 1}]


@pytest.mark.parametrize(("nodes", "replicas"), [(5, 3), (3, 1)])
def test_partitions_that_have_left_a_forked_node_keep_their_rows(
    start_cluster: StartCluster, tmp_path: Path, boot_memory: Path, nodes: int, replicas: int
) -> None:
    cluster = start_cluster(nodes=1, partitions=6, replicas=replicas)
    cluster.create_table("t", SCHEMA)
    command = command_of_first(cluster)
    cluster.stop(1)
    shutil.copytree(cluster.data_dir(1), tmp_path / "copy")
    cluster.start(1)
    cluster.up(nodes=nodes)

    def moved() -> set[int]:
        return {one["id"] for one in cluster.await_healthy()["partitions"] if 1 not in one["replicas"]}

    def read(key: int, node: int = 2) -> Any:
        return cluster.retrying("GET", f"/v1/tables/t/rows?key={key}", node=node).ok()

    eventually(moved, "a partition to leave")
    cluster.insert("t", [{"id": key} for key in range(40)])
    partitions = moved()
    keys = [key for key in range(40) if read(key)["partition"] in partitions]
    assert keys

    cluster.stop(1)
    cluster.wipe(1)
    shutil.copytree(tmp_path / "copy", cluster.data_dir(1))
    shutil.rmtree(next(link.parent for link in boot_memory.glob("*/owner") if link.samefile(cluster.data_dir(1))))
    # A copy that hears from the others before it has elected itself has no history of its own, and is simply removed.
    for node in cluster.ids[1:]:
        cluster.pause(node)
    with running(vouched_by_mistake(command)):
        assert {answer["partition"] for key in keys if not (answer := read(key, node=1))["rows"]} == partitions
        for node in cluster.ids[1:]:
            cluster.resume(node)
        eventually(lambda: partitions <= set_aside(cluster), "the forks to be seen")
        assert [key for key in keys if not read(key)["rows"]] == []
        assert [cluster.metric("replicas_set_aside", node) for node in cluster.ids[1:]] == [0] * (nodes - 1)


@pytest.mark.parametrize("machine", ["running", "rebooted"])
def test_a_copy_of_the_survivor_of_a_rescue_waits_for_the_new_disks(
    start_cluster: StartCluster, tmp_path: Path, boot_memory: Path, machine: str
) -> None:
    cluster = start_cluster(partitions=1)
    cluster.create_table("t", SCHEMA)
    cluster.await_healthy()
    cluster.kill(2, 3)
    cluster.cli("declare-lost", 2, 3, "--yes")
    eventually(lambda: cluster.request("POST", "/v1/tables/t/rows", [{"id": 0}]).status == 200, "the rescue")
    cluster.stop(1)
    shutil.copytree(cluster.data_dir(1), tmp_path / "copy")
    cluster.start(1)
    for node in (2, 3):
        cluster.wipe(node)
        cluster.start(node)
    eventually(lambda: len(cluster.await_healthy()["partitions"][0]["sound"]) == 3, "three replicas")
    cluster.insert("t", [{"id": 1}])

    cluster.down()
    cluster.wipe(1)
    shutil.copytree(tmp_path / "copy", cluster.data_dir(1))
    if machine == "rebooted":
        shutil.rmtree(boot_memory)
    cluster.start(1)
    until = time.monotonic() + 3
    while time.monotonic() < until:
        assert cluster.request("GET", "/v1/tables/t/rows?key=1", node=1).retryable
    cluster.start(2)
    cluster.start(3)
    assert cluster.retrying("GET", "/v1/tables/t/rows?key=1", node=1).ok()["rows"] == [{"id": 1}]
