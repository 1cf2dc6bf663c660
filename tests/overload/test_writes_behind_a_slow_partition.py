"""Writes that wait for a few of their partitions count whole, so that they cannot keep the others busy in vain."""

import contextlib

from conftest import StartCluster
from harness import eventually
from small_tables import create_with

# These have more shares than a node takes, but far fewer of them for the partitions that stand.
WRITES = 300


def test_writes_that_can_only_wait_are_refused_and_others_are_stored(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=5, partitions=120)
    table = create_with(cluster)
    path, rows = f"/v1/tables/{table}/rows", [{"k": account, "id": 0} for account in range(600)]
    cluster.insert(table, rows, node=3)
    with contextlib.ExitStack() as stack:
        for node in (2, 4):
            cluster.pause(node)
            stack.callback(cluster.resume, node)
        waiting = []

        def is_refused() -> bool:
            for _ in range(min(30, WRITES - len(waiting))):
                waiting.append(stack.enter_context(cluster.queued(3, "POST", path, rows)))
            reply = cluster.request("POST", path, rows, node=3, headers={"Tallyhost-Deadline-Ms": "200"})
            return bool(reply.json()["reason"] == "overloaded")

        eventually(is_refused, "a refusal")
        keys = iter(range(10**6))
        headers = {"Tallyhost-Deadline-Ms": "500"}
        eventually(
            lambda: cluster.request("POST", path, [{"k": next(keys), "id": 1}], node=3, headers=headers).status == 200,
            "a write to a partition that has its majority",
        )
    cluster.insert(table, rows, node=3)
