"""A change that is repeated under its key."""

from conftest import StartCluster
from harness import Cluster


def create(cluster: Cluster) -> object:
    schema = {"columns": [{"name": "k", "type": "int64"}], "partition_by": "k", "primary_key": ["k"]}
    return cluster.retrying("PUT", "/v1/tables/t", schema, headers={"Idempotency-Key": "t"}, node=1).ok()


def test_a_repeated_change_names_the_same_unheard_nodes(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    cluster.kill(3)
    first = create(cluster)
    cluster.start(3)
    cluster.await_healthy()
    assert create(cluster) == first == {"unheard": [3]}


def test_a_repeat_names_no_node_that_heard_the_change_and_fell_silent_since(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    assert create(cluster) == {}
    cluster.kill(3)
    assert create(cluster) == {}
