"""A copy from when the cluster had one node, beside a single sound disk, which cannot elect a leader by itself."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import eventually, vouched_by_mistake

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


@pytest.mark.parametrize("sound", [2, 1])
def test_a_fork_stops_serving_once_a_sound_node_reaches_it(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, sound: int
) -> None:
    monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "boot"))
    cluster = start_cluster(nodes=1, partitions=1)
    cluster.create_table("t", SCHEMA)
    without_seeds = Path(f"/proc/{cluster.pid(1)}/cmdline").read_text().split("\0")[:-1]
    cluster.stop(1)
    shutil.copytree(cluster.data_dir(1), tmp_path / "copy")
    cluster.start(1)
    cluster.up(nodes=3)
    eventually(lambda: len(cluster.await_healthy()["partitions"][0]["sound"]) == 3, "three replicas")
    if sound == 1:
        cluster.kill(3)  # Before the write, which node 2 might otherwise lack.
    cluster.insert("t", [{"id": 1}])

    cluster.kill(1)
    cluster.wipe(1)
    shutil.copytree(tmp_path / "copy", cluster.data_dir(1))
    monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "rebooted"))
    with subprocess.Popen(vouched_by_mistake(without_seeds), stderr=subprocess.DEVNULL) as node:
        try:
            eventually(lambda: cluster.status(2)["nodes"][0]["reachable"], "node 2 to reach node 1")
            time.sleep(10)
            answer = cluster.request("GET", "/v1/tables/t/rows?key=1", node=2)
            problems = str(cluster.status(2)["problems"])
        finally:
            node.kill()
    assert "A replica on node 1 contradicts" in problems
    assert answer.retryable or answer.ok()["rows"] == [{"id": 1}]
