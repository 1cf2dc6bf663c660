"""Writes that wait for a partition without a majority leave room for those to sound partitions."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from conftest import StartCluster
from harness import Cluster, Response

SCHEMA = {
    "columns": [{"name": "k", "type": "int64"}, {"name": "id", "type": "int64"}, {"name": "note", "type": "string"}],
    "partition_by": "k",
    "primary_key": ["k", "id"],
}


def choose(cluster: Cluster) -> tuple[int, int, int, set[int]]:
    """A key that is lost with some nodes, one that is not, a node that stays, and those nodes."""
    cluster.create_table("t", SCHEMA)
    status = cluster.await_healthy()
    partitions = [cluster.retrying("GET", f"/v1/tables/t/rows?key={key}").ok()["partition"] for key in range(60)]
    holders = [set(status["partitions"][partition]["replicas"]) for partition in partitions]
    catalog = set(status["catalog"]["replicas"])
    pairs = ((key, nodes - {node}) for key, nodes in enumerate(holders) for node in nodes)
    lost, away = next((key, pair) for key, pair in pairs if not pair <= catalog)
    sound = next(key for key, nodes in enumerate(holders) if not away <= nodes)
    return lost, sound, min(set(cluster.ids) - away), away


@pytest.mark.parametrize("burst", [False, True])
def test_writes_that_wait_for_a_lost_partition_shut_out_no_others(start_cluster: StartCluster, burst: bool) -> None:
    cluster = start_cluster(nodes=5, partitions=20, limits={"write_bodies_bytes": "4MiB"})
    lost, sound, door, away = choose(cluster)

    def write(key: int) -> Response:
        rows = [{"k": key, "id": number, "note": f"{number:01000}"} for number in range(200)]
        return cluster.request("POST", "/v1/tables/t/rows", rows, node=door)

    cluster.kill(*away)
    cluster.insert("t", [{"k": sound, "id": -1, "note": ""}], node=door)
    with ThreadPoolExecutor(24) as pool:
        try:
            for number in range(24):
                pool.submit(write, lost)
                if not burst:
                    time.sleep(0.05 if number else 1.5)  # The first one becomes overdue.
            time.sleep(1)
            write(sound).ok()
        finally:
            cluster.kill(door)


@pytest.mark.parametrize("method", ["POST", "GET"])
def test_requests_for_a_lost_partition_leave_connections(start_cluster: StartCluster, method: str) -> None:
    seats = 120
    cluster = start_cluster(nodes=5, partitions=20, limits={"http_connections": seats})
    lost, sound, door, away = choose(cluster)

    def ask(number: int) -> Response:
        if method == "GET":
            return cluster.request("GET", f"/v1/tables/t/rows?key={lost}", headers=patient, node=door)
        return cluster.request("POST", "/v1/tables/t/rows", [{"k": lost, "id": number, "note": ""}], node=door)

    patient = {"Tallyhost-Deadline-Ms": "30000"}
    cluster.kill(*away)
    cluster.insert("t", [{"k": sound, "id": -1, "note": ""}], node=door)
    with ThreadPoolExecutor(2 * seats) as pool:
        try:
            asked = [pool.submit(ask, 0)]
            while not any(each.done() for each in asked):  # Until the node turns one away.
                asked.append(pool.submit(ask, len(asked)))
                wait(asked[-1:], timeout=0.1)
            refusal = next(each for each in asked if each.done()).result()
            assert refusal.retryable
            assert "connections" not in refusal.json()["detail"]
            cluster.request("POST", "/v1/tables/t/rows", [{"k": sound, "id": 0, "note": ""}], node=door).ok()
        finally:
            cluster.kill(door)
