"""Two separate declarations of loss do not add up to the rescue of a partition."""

import time

import pytest

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


@pytest.mark.xfail(reason="partitions go by all declarations together", raises=AssertionError, strict=False)
def test_disks_that_were_declared_lost_one_by_one_keep_their_writes(start_cluster):
    cluster = start_cluster(nodes=5, partitions=10)
    cluster.create_table("t", SCHEMA)
    status = cluster.await_healthy()
    pair = set(cluster.ids) - set(status["catalog"]["replicas"])
    partition = next(each for each in status["partitions"] if pair < set(each["replicas"]))
    (third,) = set(partition["replicas"]) - pair

    def read(key):
        return cluster.retrying("GET", f"/v1/tables/t/rows?key={key}").ok()

    key = next(key for key in range(1000) if read(key)["partition"] == partition["id"])
    cluster.kill(third)
    cluster.insert("t", [{"id": key}])
    cluster.kill(*pair)
    cluster.start(third)
    for node in pair:
        cluster.cli("declare-lost", node, "--yes")
    time.sleep(8)  # A rescue begins after 3 s of silence.
    for node in pair:
        cluster.cli("cluster", "start-node", node, check=False)
    assert read(key)["rows"] == [{"id": key}]
