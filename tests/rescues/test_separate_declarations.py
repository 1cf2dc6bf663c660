"""A partition goes on from a minority only on one `declare-lost` that names all the others."""

import time

from conftest import StartCluster
from harness import Cluster

SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "partition_by": "id", "primary_key": ["id"]}


def read(cluster: Cluster, key: int) -> dict:
    return cluster.retrying("GET", f"/v1/tables/t/rows?key={key}").ok()


def declare_two_voters_one_by_one(cluster: Cluster) -> tuple[set[int], int]:
    """Returns the two nodes, and the key of a row that only they hold."""
    cluster.create_table("t", SCHEMA)
    status = cluster.await_healthy()
    pair = set(cluster.ids) - set(status["catalog"]["replicas"])
    partition = next(each for each in status["partitions"] if pair < set(each["replicas"]))
    (third,) = set(partition["replicas"]) - pair
    key = next(key for key in range(1000) if read(cluster, key)["partition"] == partition["id"])
    cluster.kill(third)
    cluster.insert("t", [{"id": key}])
    cluster.kill(*pair)
    cluster.start(third)
    for node in pair:
        cluster.cli("declare-lost", node, "--yes")
    return pair, key


def test_disks_that_were_declared_lost_one_by_one_keep_their_writes(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=5, partitions=10)
    pair, key = declare_two_voters_one_by_one(cluster)
    time.sleep(8)  # A rescue begins after 3 s of silence.
    for node in pair:
        cluster.cli("cluster", "start-node", node, check=False)
    assert read(cluster, key)["rows"] == [{"id": key}]


def test_one_command_that_names_them_again_lets_the_partition_go_on(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=5, partitions=10)
    pair, key = declare_two_voters_one_by_one(cluster)
    cluster.cli("declare-lost", *pair, "--yes")
    assert read(cluster, key)["rows"] == []
