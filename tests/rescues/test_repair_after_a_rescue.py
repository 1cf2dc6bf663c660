"""A group that `declare-lost` has left with half of its nodes or fewer gets its replicas back on other nodes."""

import pytest
from conftest import StartCluster
from harness import eventually

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


@pytest.mark.parametrize(("nodes", "replicas", "deaths"), [(4, 2, 1), (5, 3, 2)], ids=["one_of_two", "two_of_three"])
def test_a_rescued_group_is_repaired(start_cluster: StartCluster, nodes: int, replicas: int, deaths: int) -> None:
    def all_sound() -> bool:
        status = cluster.status()
        groups = [status["catalog"], *status["result_groups"], *status["partitions"]]
        return all(len(set(group["sound"]) - set(lost)) >= replicas for group in groups)

    cluster = start_cluster(nodes=nodes, replicas=replicas, limits={"absent_after": "2s", "replace_absent_after": "6s"})
    cluster.create_table("t", SCHEMA)
    lost = sorted(cluster.await_healthy()["catalog"]["replicas"])[-deaths:]
    cluster.kill(*lost)
    cluster.cli("declare-lost", *lost, "--yes")
    assert cluster.insert("t", [{"id": n} for n in range(100)])["inserted"] == 100
    eventually(all_sound, "every group to have its replicas again")
    cluster.cli("drain", *lost)
    assert cluster.insert("t", [{"id": n} for n in range(100)])["duplicates"] == 100
