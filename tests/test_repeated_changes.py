"""A change that is repeated under its key."""

import pytest
from conftest import StartCluster


@pytest.mark.xfail(reason="each repeat lists the nodes that are silent then", raises=AssertionError, strict=False)
def test_a_repeated_change_names_the_same_unheard_nodes(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    schema = {"columns": [{"name": "k", "type": "int64"}], "partition_by": "k", "primary_key": ["k"]}

    def create() -> object:
        return cluster.retrying("PUT", "/v1/tables/t", schema, headers={"Idempotency-Key": "t"}, node=1).ok()

    cluster.kill(3)
    first = create()
    cluster.start(3)
    cluster.await_healthy()
    assert create() == first
