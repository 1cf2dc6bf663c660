"""A call without a key needs no particular result group."""

from conftest import StartCluster


def test_a_call_without_a_key_passes_over_a_lost_result_group(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=3, gateways=4, partitions=3)
    cluster.await_healthy()
    status = cluster.status()
    cluster.kill(*status["result_groups"][0]["replicas"][:2])
    door = status["partitions"][0]["replicas"][0]
    for _ in range(400):
        headers = {"Tallyhost-Deadline-Ms": "3000"}
        reply = cluster.request("POST", "/v1/query", {"sql": "select 1"}, headers=headers, node=door)
        assert reply.status == 200, reply.body
