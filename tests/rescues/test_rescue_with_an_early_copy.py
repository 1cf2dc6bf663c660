"""The rescue from one disk and a copy of another, which is from when the cluster had one node."""

import shutil
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import eventually

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


@pytest.mark.parametrize(("starts", "reboots"), [(0, False), (20, False), (20, True)])
def test_one_disk_goes_on_with_a_copy_from_many_starts_ago(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, starts: int, reboots: bool
) -> None:
    cluster = start_cluster(nodes=1, partitions=1)
    cluster.create_table("t", SCHEMA)
    cluster.stop(1)
    shutil.copytree(cluster.data_dir(1), tmp_path / "copy")
    cluster.start(1)
    for start in range(starts):
        cluster.stop(1)
        if reboots:
            monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / f"boot-{start}"))
        cluster.start(1)
        cluster.insert("t", [{"id": 0}])
    cluster.up(nodes=3)
    eventually(lambda: len(cluster.await_healthy()["partitions"][0]["sound"]) == 3, "three replicas")

    cluster.kill(1, 2, 3)
    cluster.wipe(1)
    cluster.wipe(2)
    shutil.copytree(tmp_path / "copy", cluster.data_dir(1))
    cluster.start(3)
    cluster.start(1)
    secret = {"Tallyhost-Secret-Token": cluster.secret_token}
    assert cluster.request("POST", "/v1/nodes/2/lost", node=3, headers=secret).status == 200
    cluster.insert("t", [{"id": 1}])
