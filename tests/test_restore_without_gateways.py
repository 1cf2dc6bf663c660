"""A restored cluster takes inserts while every data node is up and only gateways are down."""

import time
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster
from test_resending_after_a_restore import EXPIRING
from test_time_of_a_restore import row

GATEWAYS = (4, 5, 6)
NO_TIME = pytest.mark.xfail(reason="the time needs over half of all nodes", raises=AssertionError, strict=True)


def standby(start_cluster: StartCluster, backup: Path) -> Cluster:
    source = start_cluster(nodes=1, partitions=2)
    source.create_table("notes", EXPIRING)
    source.insert("notes", [row(1, 60, cents=100)])
    source.cli("backup", backup)
    return start_cluster(nodes=3, gateways=3, partitions=2)


@pytest.mark.parametrize("down", [2, pytest.param(3, marks=NO_TIME)])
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
