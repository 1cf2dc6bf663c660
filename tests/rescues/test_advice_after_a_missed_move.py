"""A rescue ends if the operator names both lost disks, and then does what `status` says."""

import itertools
import re
import time

from conftest import StartCluster
from harness import eventually

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


def test_a_rescue_ends_though_a_former_voter_was_declared_lost_before(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=7, partitions=14)
    cluster.create_table("t", SCHEMA)
    cluster.insert("t", [{"id": key} for key in range(200)])
    status = cluster.await_healthy()
    catalog = set(status["catalog"]["replicas"])
    partition = min(status["partitions"], key=lambda each: len(catalog & set(each["replicas"])))
    paths = (f"/v1/tables/t/rows?key={key}" for key in itertools.count())
    path = next(path for path in paths if cluster.retrying("GET", path).ok()["partition"] == partition["id"])
    stayer, survivor, former = sorted(partition["replicas"], key=lambda node: node in catalog)

    def holders() -> set[int]:
        return set(cluster.status()["partitions"][partition["id"]]["replicas"])

    cluster.kill(survivor)
    cluster.cli("drain", former, "--no-wait")
    eventually(lambda: former not in holders(), "the partition to move")
    time.sleep(3)  # For the other groups' moves.
    (newcomer,) = holders() - {stayer, survivor}
    cluster.kill(former)
    cluster.cli("declare-lost", former, "--yes")

    cluster.kill(stayer, newcomer)
    for node in (stayer, newcomer):
        cluster.wipe(node)
    for node in (survivor, stayer, newcomer):
        cluster.start(node)
    cluster.cli("declare-lost", stayer, newcomer, "--yes")
    deadline = time.monotonic() + 20
    while (answer := cluster.request("GET", path)).retryable and time.monotonic() < deadline:
        if advice := re.search(r"declare-lost((?: \d+)+)", str(cluster.status()["problems"])):
            cluster.cli("declare-lost", *advice[1].split(), "--yes")
    assert answer.status == 200, cluster.status()["problems"]
