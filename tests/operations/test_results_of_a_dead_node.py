"""The result groups of a dead data node go to another, even if its partitions have nowhere to go."""

import time

from harness import eventually

REPAIR_S = 25


def test_result_groups_leave_a_dead_data_node(start_cluster):
    limits = {"absent_after": "2s", "replace_absent_after": "4s"}
    cluster = start_cluster(nodes=3, gateways=2, partitions=4, limits=limits)
    status = cluster.await_healthy()
    (holder,) = {node["id"] for node in status["nodes"] if node["role"] == "data"} & set(
        status["result_groups"][0]["replicas"]
    )
    cluster.kill(holder)
    eventually(lambda: cluster.status()["nodes"][holder - 1]["state"] == "dead", "the node to be given up")

    def held():
        return sum(holder in group["replicas"] for group in cluster.status()["result_groups"])

    end = time.monotonic() + REPAIR_S
    while held() and time.monotonic() < end:
        time.sleep(0.5)
    still_held = held()
    cluster.stop(next(node["id"] for node in status["nodes"] if node["role"] == "gateway"))
    time.sleep(3)
    leaderless = sum(not group["leader"] for group in cluster.status()["result_groups"])
    assert (still_held, leaderless) == (0, 0)
