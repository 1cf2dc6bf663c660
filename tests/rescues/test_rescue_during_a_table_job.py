"""A rescued partition learns of a table whose creation was still under way at the `declare-lost`."""

import itertools

import pytest
from conftest import StartCluster

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


@pytest.mark.parametrize("job", ["ended", "running"])
def test_a_rescued_partition_learns_of_an_unfinished_creation(start_cluster: StartCluster, job: str) -> None:
    cluster = start_cluster(nodes=7, partitions=14, limits={"catalog_change_deadline": "4s"})
    status = cluster.await_healthy()
    catalog = set(status["catalog"]["replicas"])
    groups = [set(each["replicas"]) for each in status["partitions"]]
    survivor, other, *lost = next(
        (a, b, c, d)
        for a, b, c, d in itertools.permutations(cluster.ids, 4)
        if {a, c, d} in groups and {a, b, c} in groups and {b, c, d} not in groups and len(catalog & {a, b, c, d}) < 2
    )
    away = [other] if job == "running" else []  # Without it, one partition has no leader, and the job cannot end.
    cluster.kill(survivor, *away)
    cluster.request("PUT", "/v1/tables/t", SCHEMA)
    cluster.kill(*lost)
    for node in lost:
        cluster.wipe(node)
    for node in (survivor, *lost):
        cluster.start(node)
    cluster.cli("declare-lost", *lost, "--yes")
    for node in away:
        cluster.start(node)
    cluster.await_healthy()
    cluster.create_table("t", SCHEMA)
    assert cluster.insert("t", [{"id": key} for key in range(200)])["inserted"] == 200
