"""The repeat of a keyed query needs the right to read its table, as the first did."""

import pytest
from conftest import StartCluster
from harness import Cluster, Response


@pytest.mark.parametrize("dropped", [False, True])
def test_a_replay_goes_by_the_present_rights(start_cluster: StartCluster, dropped: bool) -> None:
    def ask() -> Response:
        query = {"sql": "select max(salary) from people"}
        return cluster.retrying("POST", "/v1/query", query, headers={"Idempotency-Key": "report"}, token=token)

    cluster = start_cluster(nodes=1, partitions=1)
    columns = [{"name": "salary", "type": "int64"}]
    cluster.create_table("people", {"columns": columns, "partition_by": "salary", "primary_key": ["salary"]})
    cluster.insert("people", [{"salary": 100}])
    cluster.cli("principal", "put", "analyst", "--read", "people")
    token = cluster.cli("token", "create", "analyst").stdout.strip()
    first = ask().ok()
    if dropped:
        cluster.cli("table", "drop", "people", "--yes")

    cluster.cli("principal", "put", "analyst", "--read", "others")
    assert ask().status == 403
    cluster.cli("principal", "put", "analyst", "--read", "people")
    assert ask().ok() == first


def test_a_replay_needs_the_table_that_was_read_and_not_its_namesake(cluster: Cluster) -> None:
    def ask() -> Response:
        query = {"sql": "select max(salary) from sec"}
        return cluster.retrying("POST", "/v1/query", query, headers={"Idempotency-Key": "report"}, token=token)

    columns = [{"name": "salary", "type": "int64"}]
    schema = {"columns": columns, "partition_by": "salary", "primary_key": ["salary"]}
    cluster.create_table("Sec", schema)
    cluster.insert("Sec", [{"salary": 100}])
    cluster.cli("principal", "put", "analyst", "--read", "Sec")
    token = cluster.cli("token", "create", "analyst").stdout.strip()
    ask().ok()
    cluster.create_table("sec", schema)
    cluster.cli("principal", "put", "analyst", "--read", "sec")
    assert ask().status == 403
