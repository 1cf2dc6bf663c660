"""A client that has gone is told from one that has only closed its side."""

import socket
import time
from urllib.parse import urlsplit

import pytest
from conftest import StartCluster
from harness import Cluster, eventually
from small_tables import create_with, stored

ROW = {"k": 1, "id": 1}


def without_leaders(start_cluster: StartCluster) -> tuple[Cluster, str]:
    cluster = start_cluster()
    table = create_with(cluster)
    cluster.insert(table, [ROW], node=3)
    cluster.kill(1, 2)
    time.sleep(3)  # Node 3 resigns what it led, and so logs nothing.
    return cluster, table


def send_deletion(cluster: Cluster, table: str) -> socket.socket:
    address = urlsplit(cluster.url(3))
    client = socket.create_connection((address.hostname, address.port), timeout=60)
    head = f"DELETE /v1/tables/{table}/rows?key=1 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.token}\r\n\r\n"
    client.sendall(head.encode())
    return client


@pytest.mark.parametrize("last_bytes", [b"", b"\r\n"])
def test_a_write_without_a_key_ends_when_its_client_hangs_up_at_once(
    start_cluster: StartCluster, last_bytes: bytes
) -> None:
    cluster, table = without_leaders(start_cluster)
    with send_deletion(cluster, table) as client:
        time.sleep(0.05)
        client.sendall(last_bytes)
    time.sleep(2)
    for node in (1, 2):
        cluster.start(node)
    cluster.await_healthy()
    time.sleep(1)  # A write that is still alive finds the new leaders.
    assert stored(cluster, table) == [ROW]


def test_a_client_that_closes_only_its_side_gets_a_whole_answer_however_late(start_cluster: StartCluster) -> None:
    cluster, table = without_leaders(start_cluster)

    def answer() -> bytes:
        with send_deletion(cluster, table) as client:
            client.shutdown(socket.SHUT_WR)
            for node in (1, 2):
                if not cluster.running(node):
                    cluster.start(node)
            return client.makefile("rb").read()

    # A node that is held up just then takes the client for gone.
    assert eventually(lambda: answer().startswith(b"HTTP/1.1 200 "), "the deletion to be served")
    assert stored(cluster, table) == []


def test_a_client_that_pipelines_and_closes_its_side_gets_every_answer(start_cluster: StartCluster) -> None:
    cluster, table = without_leaders(start_cluster)
    address = urlsplit(cluster.url(3))
    head = f"DELETE /v1/tables/{table}/rows?key=1 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.token}\r\n"
    # Each waits out its deadline, so the later ones lie behind it for long.
    requests = "".join(f"{head}Idempotency-Key: {n}\r\nTallyhost-Deadline-Ms: {500 * n}\r\n\r\n" for n in range(1, 5))

    def answers() -> int:
        with socket.create_connection((address.hostname, address.port), timeout=60) as client:
            client.sendall(requests.encode())
            client.shutdown(socket.SHUT_WR)
            return client.makefile("rb").read().count(b"HTTP/1.1 ")

    eventually(lambda: answers() == 4, "an answer to each request")
