"""Writes that wait: in a socket, for a leader, or behind too many others."""

import contextlib
import json
import select
import time

from conftest import StartCluster
from harness import Cluster, connect, eventually, receive
from small_tables import create_with, stored


def test_a_short_pause_counts_against_the_deadline(cluster: Cluster) -> None:
    table = create_with(cluster)
    for number in range(5):
        cluster.await_healthy()
        cluster.pause(3)
        row, deadline = [{"k": 1, "id": number}], {"Tallyhost-Deadline-Ms": "50"}
        with cluster.queued(3, "POST", f"/v1/tables/{table}/rows", row, deadline) as answer:
            time.sleep(0.1)
            cluster.resume(3)
            assert answer().status == 504
    assert stored(cluster, table) == []


def test_a_write_without_a_key_that_lay_unread_is_not_applied(cluster: Cluster) -> None:
    table = create_with(cluster)
    cluster.pause(3)
    with cluster.queued(3, "DELETE", f"/v1/tables/{table}/rows?key=1") as answer:
        try:
            cluster.insert(table, [{"k": 1, "id": 1}])
            time.sleep(1.2)
        finally:
            cluster.resume(3)
        assert answer().status == 504
    assert stored(cluster, table) == [{"k": 1, "id": 1}]


def test_a_write_without_a_key_ends_when_its_client_hangs_up(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    table = create_with(cluster)
    cluster.insert(table, [{"k": 1, "id": 1}], node=3)
    ended = cluster.metric("writes_total", 3)
    cluster.kill(1, 2)
    time.sleep(3)  # Node 3 resigns what it led, and so logs nothing.
    with cluster.queued(3, "DELETE", f"/v1/tables/{table}/rows?key=1"):
        time.sleep(1)
    for node in (1, 2):
        cluster.start(node)
    eventually(lambda: cluster.metric("writes_total", 3) > ended, "the write to end")
    assert stored(cluster, table) == [{"k": 1, "id": 1}]


def test_a_node_takes_only_as_many_writes_as_it_can_look_after(start_cluster: StartCluster) -> None:
    cluster = start_cluster(partitions=120)
    table = create_with(cluster)
    path, rows = f"/v1/tables/{table}/rows", [{"k": account, "id": 0} for account in range(600)]
    headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json"}
    cluster.insert(table, rows, node=3)
    with contextlib.ExitStack() as stack:
        for node in (1, 2):
            cluster.pause(node)
            stack.callback(cluster.resume, node)
        connections = [stack.enter_context(contextlib.closing(connect(cluster.url(3)))) for _ in range(400)]
        for connection in connections:
            connection.request("POST", path, json.dumps(rows), headers)

        def first_refusal() -> str | None:
            for connection in connections:
                if connection.sock and select.select([connection.sock], [], [], 0)[0]:
                    reason = receive(connection).json()["reason"]
                    connection.close()
                    return None if reason == "waited" else str(reason)
            return None

        assert eventually(first_refusal, "a refusal") == "overloaded"
    cluster.insert(table, [{"k": 1, "id": 1}], node=3)
    assert len(stored(cluster, table)) == 2
