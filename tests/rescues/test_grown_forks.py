"""A copy from when the cluster had one node, which an emptied node joins before the sound ones return."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import eventually, vouched_by_mistake

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}
KEYS = range(30)


@pytest.mark.parametrize("version", ["lower", "higher"])
def test_a_fork_that_has_grown_harms_no_sound_node(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, version: str
) -> None:
    monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "boot"))
    cluster = start_cluster(nodes=1, partitions=6)
    cluster.create_table("t", SCHEMA)
    without_seeds = Path(f"/proc/{cluster.pid(1)}/cmdline").read_text().split("\0")[:-1]
    cluster.stop(1)
    shutil.copytree(cluster.data_dir(1), tmp_path / "copy")
    cluster.start(1)
    cluster.up(nodes=5)
    eventually(lambda: any(1 not in one["replicas"] for one in cluster.await_healthy()["partitions"]), "a move")
    cluster.create_table("later", SCHEMA)
    cluster.insert("t", [{"id": key} for key in KEYS])
    status = cluster.await_healthy()
    emptied = min(set(cluster.ids) - set(status["catalog"]["replicas"]) - {1})
    sound = [node for node in cluster.ids if node not in (1, emptied)]

    cluster.kill(*cluster.ids)
    cluster.wipe(1)
    cluster.wipe(emptied)
    shutil.copytree(tmp_path / "copy", cluster.data_dir(1))
    with monkeypatch.context() as rebooted:
        rebooted.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "rebooted"))
        fork = subprocess.Popen(vouched_by_mistake(without_seeds), stderr=subprocess.DEVNULL)
    with fork:
        try:
            cluster.start(emptied)
            eventually(lambda: all(len(one["sound"]) == 2 for one in cluster.status(1)["partitions"]), "a grown fork")
            for _ in range(status["version"] + 10 if version == "higher" else 0):
                cluster.retrying("PUT", "/v1/principals/other", {}, node=1).ok()
            for node in sound:
                cluster.start(node)
            eventually(lambda: "is set aside" in str(cluster.status(sound[0])["problems"]), "the alarm")
            time.sleep(5)  # For whatever harm the fork would do.
            assert [cluster.metric("replicas_set_aside", node) for node in sound] == [0, 0, 0]
            assert cluster.retrying("GET", "/v1/tables/later", node=sound[0]).status == 200
            for key in KEYS:
                headers = {"Tallyhost-Deadline-Ms": "200"}
                answer = cluster.request("GET", f"/v1/tables/t/rows?key={key}", headers=headers, node=sound[0])
                assert answer.retryable or answer.ok()["rows"] == [{"id": key}]
        finally:
            fork.kill()
