"""A write that waits for a rescue gets no final refusal for a table that the last disk had missed."""

import pytest
from conftest import StartCluster

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


@pytest.mark.parametrize("when", ["later", "at_once"])
def test_a_rescued_partition_does_not_deny_a_listed_table(start_cluster: StartCluster, when: str) -> None:
    cluster = start_cluster(nodes=5, partitions=10)
    status = cluster.await_healthy()
    pair = set(cluster.ids) - set(status["catalog"]["replicas"])
    partition = next(each for each in status["partitions"] if pair < set(each["replicas"]))
    (third,) = set(partition["replicas"]) - pair
    cluster.kill(third)
    cluster.create_table("t", SCHEMA)
    cluster.kill(*pair)
    for node in pair:
        cluster.wipe(node)
    for node in (third, *pair):
        cluster.start(node)
    cluster.cli("declare-lost", *pair, "--yes")
    if when == "later":
        cluster.await_healthy()
    assert cluster.retrying("POST", "/v1/tables/t/rows", [{"id": key} for key in range(100)]).status == 200
