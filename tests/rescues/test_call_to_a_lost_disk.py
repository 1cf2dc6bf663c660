"""The survivor of a rescue takes no catalog from a disk that it has gone on without."""

import time
from pathlib import Path

import pytest
from conftest import StartCluster

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


def test_a_survivor_serves_after_a_reboot_beside_a_lost_disk(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "boot"))
    cluster = start_cluster(partitions=4)
    cluster.create_table("t", SCHEMA)
    cluster.await_healthy()
    cluster.kill(2, 3)
    cluster.cli("declare-lost", 2, 3, "--yes")
    cluster.insert("t", [{"id": 1}])
    version = cluster.status(1)["version"]
    cluster.stop(1)

    for node in (2, 3):  # The lost disks turn up while the survivor is down.
        cluster.start(node)
    while cluster.status(2)["version"] < version + 3:
        cluster.retrying("PUT", "/v1/principals/other", {}, node=2).ok()
    cluster.kill(2, 3)
    monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "rebooted"))
    cluster.start(2)
    monkeypatch.setenv("TALLYHOST_VOUCHED", "1")
    cluster.start(1)
    time.sleep(5)
    cluster.stop(2)  # It has most likely stopped by itself.
    answer = cluster.request("GET", "/v1/tables/t/rows?key=1", node=1)
    assert answer.status == 200, cluster.status(1)["problems"]
    assert answer.json()["rows"] == [{"id": 1}]
