"""Requests and connections that cost a node far more than their senders."""

import contextlib
import resource
import socket
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import PATIENCE_S, TALLYHOST, Cluster, Ports, connect, eventually, receive, send
from small_tables import create_with

CSV = {"Content-Type": "text/csv"}


@contextlib.contextmanager
def sending(cluster: Cluster, text: str) -> Iterator[socket.socket]:
    host, port = cluster.url(1).split("://")[1].split(":")
    with socket.create_connection((host, int(port)), PATIENCE_S) as connection:
        connection.sendall(text.encode("latin-1"))
        yield connection


def status_on(connection: socket.socket) -> int:
    with connection.makefile("rb") as answer:
        return int(answer.readline().split()[1])


def head(cluster: Cluster, request: str, *fields: str) -> str:
    return "\r\n".join([f"{request} HTTP/1.1", "Host: h", f"Authorization: Bearer {cluster.token}", *fields, "", ""])


def test_an_endpoint_that_takes_no_body_waits_for_none(cluster: Cluster) -> None:
    with sending(cluster, "GET /healthz HTTP/1.1\r\nHost: h\r\nContent-Length: 1000000\r\n\r\n") as connection:
        assert status_on(connection) == 413
    chunked = "GET /healthz HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n10000\r\n" + "x" * 0x8000
    with sending(cluster, chunked) as connection:
        assert status_on(connection) == 413


def test_bodies_that_are_only_declared_shut_nobody_out(start_cluster: StartCluster) -> None:
    cluster = start_cluster(
        limits={"body_bytes": "4MiB", "bodies_in_flight_bytes": "8MiB", "slow_client_grace": "5min"}
    )
    path = f"/v1/tables/{create_with(cluster)}/rows"
    with contextlib.ExitStack() as stack:
        for _ in range(8):
            declared = head(cluster, f"POST {path}", f"Content-Length: {2**20}", "Expect: 100-continue")
            assert status_on(stack.enter_context(sending(cluster, declared))) == 100
        answer = cluster.request("POST", path, [{"k": 1, "id": number} for number in range(2000)], node=1)
        assert answer.status == 200 or answer.json()["reason"] != "overloaded"


@pytest.mark.parametrize(
    "text",
    [
        "POST /healthz HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
        'GET /healthz HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n1;a="\nb"\r\nx\r\n0\r\n\r\n',
    ],
    ids=["chunks in HTTP/1.0", "a line feed in an extension"],
)
def test_framing_that_a_proxy_may_read_otherwise_is_refused(cluster: Cluster, text: str) -> None:
    with sending(cluster, text) as connection:
        assert status_on(connection) == 400


@pytest.mark.parametrize("path", ["/v1/principals/p", "/v1/tables/t"])
def test_json_takes_time_in_proportion_to_its_size(cluster: Cluster, path: str) -> None:
    # In quadratic time this takes minutes, and the request gives up.
    assert cluster.retrying("PUT", path, '{"call":[' + ",".join(["{}"] * 340_000) + "]}").status == 400
    many = cluster.retrying("PUT", path, {f"f{number}": 0 for number in range(1000)})
    assert "more than 64 fields" in many.json()["detail"]


def test_names_and_lists_of_rights_are_bounded(cluster: Cluster) -> None:
    assert cluster.retrying("DELETE", "/v1/services/" + "s" * 10_000).json()["reason"] == "bad_name"
    assert cluster.retrying("PUT", "/v1/principals/p", {"call": [f"s{n}" for n in range(1001)]}).status == 400
    cluster.retrying("PUT", "/v1/principals/p", {"call": [f"s{n}" for n in range(1000)]}).ok()


def test_answers_that_nobody_reads_are_bounded(start_cluster: StartCluster) -> None:
    limits = {"body_bytes": "16MiB", "bodies_in_flight_bytes": "64MiB", "slow_client_grace": "5min"}
    cluster = start_cluster(limits=limits)
    table = create_with(cluster, v="string")
    cluster.insert(table, [{"k": 1, "id": number, "v": "x" * 4000} for number in range(2500)])
    path, deadline = f"/v1/tables/{table}/rows?key=1", "Tallyhost-Deadline-Ms: 60000"
    with contextlib.ExitStack() as stack:
        statuses = [
            status_on(stack.enter_context(sending(cluster, head(cluster, f"GET {path}&limit=2500", deadline))))
            for _ in range(4)
        ]
        assert statuses == [200, 200, 503, 503]
        cluster.retrying("GET", f"{path}&limit=1", node=1).ok()
    assert len(cluster.retrying("GET", f"{path}&limit=2500", node=1).ok()["rows"]) == 2500


def test_unfinished_handshakes_give_way_to_new_clients(start_cluster: StartCluster) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = start_cluster(nodes=1, tls=1)
    with contextlib.ExitStack() as stack:
        begun = [stack.enter_context(sending(cluster, "\x16\x03\x01\x00\x04\x01\x01\xff\xff")) for _ in range(1100)]
        assert cluster.request("GET", "/healthz").status == 200
        with contextlib.suppress(ConnectionResetError):
            assert begun[0].recv(1) == b""


@pytest.mark.parametrize("port", [0, 1], ids=["clients", "peers"])
def test_silent_connections_leave_descriptors_for_the_log(tmp_path: Path, port: int) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    (tmp_path / "secret").touch(0o600)
    (tmp_path / "secret").write_text("ab" * 32)
    with contextlib.closing(Ports()) as ports, contextlib.ExitStack() as stack:
        (tmp_path / "node.toml").write_text(
            f'id = 1\ndata_dir = "data"\nlisten = "127.0.0.1:{ports.first}"\ncores = 1\n'
            f'peer_listen = "127.0.0.1:{ports.first + 1}"\nsecret_file = "secret"\n'
        )
        command = ["prlimit", "--nofile=512", str(TALLYHOST), "node", "--config", str(tmp_path / "node.toml")]
        node = stack.enter_context(subprocess.Popen(command))
        stack.callback(node.kill)
        eventually(lambda: send(f"http://127.0.0.1:{ports.first}", "GET", "/healthz").status == 200)
        most = 0
        for _ in range(700):
            stack.enter_context(socket.create_connection(("127.0.0.1", ports.first + port)))
            most = max(most, len(list(Path(f"/proc/{node.pid}/fd").iterdir())))
        assert most < 400


def test_small_writes_do_not_starve_a_large_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster(limits={"write_bodies_bytes": "1MiB"})
    path = f"/v1/tables/{create_with(cluster)}/rows"
    cluster.await_healthy()
    large = "k,id\n" + "".join(f"2,{number}\n" for number in range(120_000))
    cluster.pause(1)
    cluster.pause(2)
    with cluster.queued(3, "POST", path, [{"k": 1, "id": 1}]), ThreadPoolExecutor() as pool:
        time.sleep(0.3)
        writing = pool.submit(cluster.request, "POST", path, large, headers=CSV, node=3)
        time.sleep(1)
        cluster.resume(1)
        cluster.resume(2)
        answer = writing.result()
    assert answer.status == 200 or answer.json()["reason"] != "overloaded"


def test_a_node_does_not_blame_an_upload_for_its_own_pause(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, limits={"slow_client_grace": "2s"})
    path = f"/v1/tables/{create_with(cluster)}/rows"
    body = ("k,id\n" + "".join(f"1,{number}\n" for number in range(4000))).encode()
    headers = {"Authorization": f"Bearer {cluster.token}", "Content-Length": str(len(body)), **CSV}
    with contextlib.closing(connect(cluster.url(1))) as connection:
        connection.request("POST", path, body[:100], {**headers, "Idempotency-Key": "upload"})
        time.sleep(0.3)
        cluster.pause(1)
        connection.send(body[100:200])
        time.sleep(2.5)
        cluster.resume(1)
        time.sleep(0.3)
        connection.send(body[200:])
        assert receive(connection).status != 408
