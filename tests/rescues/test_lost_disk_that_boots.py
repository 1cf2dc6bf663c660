"""A machine that was declared lost boots once on its old disk, and halts. The rescued groups are still repaired."""

import time

from conftest import StartCluster
from harness import eventually

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


def test_a_rescued_group_is_repaired_though_a_lost_disk_boots(start_cluster: StartCluster) -> None:
    def short() -> int:
        status = cluster.status()
        groups = [status["catalog"], *status["result_groups"], *status["partitions"]]
        return sum(len(set(group["sound"]) - set(lost)) < 3 for group in groups)

    cluster = start_cluster(nodes=5, limits={"absent_after": "2s", "replace_absent_after": "12s"})
    cluster.create_table("t", SCHEMA)
    lost = sorted(cluster.await_healthy()["catalog"]["replicas"])[-2:]
    cluster.kill(*lost)
    cluster.cli("declare-lost", *lost, "--yes")
    assert cluster.insert("t", [{"id": n} for n in range(100)])["inserted"] == 100
    cluster.cli("cluster", "start-node", lost[0], check=False)
    eventually(lambda: "this disk was declared lost" in cluster.log(lost[0]), "the node to halt")
    deadline = time.monotonic() + 25
    while short() and time.monotonic() < deadline:
        time.sleep(0.5)
    assert short() == 0, cluster.status()["problems"]
