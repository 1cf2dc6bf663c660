"""An operator who empties the nodes that status names, after a fork has grown, gets the sound history back."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import eventually, tallyhost, vouched_by_mistake

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


@pytest.mark.parametrize("emptied", ["both", "named"])
def test_the_follower_of_a_fork_does_not_rescue_it(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, emptied: str
) -> None:
    monkeypatch.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "boot"))
    cluster = start_cluster(nodes=1, partitions=4)
    without_seeds = Path(f"/proc/{cluster.pid(1)}/cmdline").read_text().split("\0")[:-1]
    cluster.stop(1)
    shutil.copytree(cluster.data_dir(1), tmp_path / "copy")
    cluster.start(1)
    cluster.up(nodes=3)
    cluster.await_healthy()
    cluster.create_table("later", SCHEMA)
    time.sleep(1.5)  # For node 3 to have it.
    version = cluster.await_healthy()["version"]

    cluster.kill(1, 2, 3)
    cluster.wipe(1)
    cluster.wipe(2)
    shutil.copytree(tmp_path / "copy", cluster.data_dir(1))
    with monkeypatch.context() as rebooted:
        rebooted.setenv("TALLYHOST_BOOT_DIR", str(tmp_path / "rebooted"))
        fork = subprocess.Popen(vouched_by_mistake(without_seeds), stderr=subprocess.DEVNULL)
    with fork:
        try:
            cluster.start(2)
            eventually(lambda: all(len(one["sound"]) == 2 for one in cluster.status(1)["partitions"]), "a grown fork")
            for _ in range(version + 10):
                cluster.retrying("PUT", "/v1/principals/other", {}, node=1).ok()
            cluster.start(3)
            eventually(lambda: "is set aside" in str(cluster.status(3)["problems"]), "the alarm")
            time.sleep(3)
            nodes = [1, 2] if emptied == "both" or cluster.metric("replicas_set_aside", 2) else [1]
        finally:
            fork.kill()
    cluster.kill(*nodes[1:])
    for node in nodes:
        cluster.wipe(node)
    for node in nodes:
        cluster.start(node)
    time.sleep(2)
    operator = ("--url", cluster.url(3), "--token", cluster.token, "--secret-file", cluster.dir / "secret")
    tallyhost("declare-lost", 1, 2, "--yes", *operator, check=False)
    time.sleep(5)  # For whatever harm the fork would do.
    assert cluster.metric("replicas_set_aside", 3) == 0
    assert cluster.retrying("GET", "/v1/tables/later", node=3).status == 200
