"""A restored cluster takes inserts while every data node is up and only gateways are down."""

import time
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster
from test_resending_after_a_restore import EXPIRING, RETENTION_S
from test_restore_beside_a_fast_clock import fast_clock
from test_time_of_a_restore import row

GATEWAYS = (4, 5, 6)


def standby(start_cluster: StartCluster, backup: Path) -> Cluster:
    source = start_cluster(nodes=1, partitions=2)
    source.create_table("notes", EXPIRING)
    source.insert("notes", [row(1, 60, cents=100)])
    source.cli("backup", backup)
    return start_cluster(nodes=3, gateways=3, partitions=2)


@pytest.mark.parametrize("down", [2, 3])
def test_a_restored_node_takes_inserts_after_a_restart_without_gateways(
    start_cluster: StartCluster, tmp_path: Path, down: int
) -> None:
    cluster = standby(start_cluster, tmp_path / "backup")
    cluster.cli("restore", tmp_path / "backup")
    cluster.kill(*GATEWAYS[:down])
    time.sleep(3)
    cluster.stop(2)
    cluster.start(2)
    deadline = time.monotonic() + 20
    while (answer := cluster.request("POST", "/v1/tables/notes/rows", [row(2, 0, cents=1)], node=2)).retryable:
        assert time.monotonic() < deadline, answer.body
        time.sleep(0.2)
    answer.ok()


def test_data_nodes_whose_clocks_disagree_tell_no_time_without_the_gateways(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """By the clocks of nodes 2 and 3, which are a third of all, the restored row would be overdue."""
    cluster = standby(start_cluster, tmp_path / "backup")
    cluster.cli("restore", tmp_path / "backup")
    cluster.kill(*GATEWAYS)
    with monkeypatch.context() as machines:
        machines.setenv("LD_PRELOAD", fast_clock(tmp_path, 2 * RETENTION_S))
        for node in (2, 3):
            cluster.stop(node)
            cluster.start(node)
    for _ in range(25):
        answer = cluster.request("POST", "/v1/tables/notes/rows?on_conflict=skip", [row(1, 0, cents=1)], node=3)
        assert answer.retryable or answer.ok().get("skipped") == 1, answer.body
        time.sleep(0.2)
