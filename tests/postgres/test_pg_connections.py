"""A session of PostgreSQL's protocol is held to the rules of a call over HTTP."""

import contextlib
import json
import select
import socket
import struct
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from conftest import StartCluster
from harness import PATIENCE_S, TALLYHOST, Cluster, Ports, eventually, send, tallyhost
from pg_shop import ROWS, create_payments, session
from pg_wire import SYNC, Wire, extended, message, parse, query
from tallyhost import Client

COUNT = "select count(*) from payments"
COUNTED = [(b"%d" % len(ROWS),)]


@pytest.fixture(scope="module")
def shop(cluster: Cluster) -> Cluster:
    create_payments(cluster)
    return cluster


def new_principal(cluster: Cluster, name: str, *tables: str) -> dict[str, str]:
    cluster.retrying("PUT", f"/v1/principals/{name}", {"read": tables}).ok()
    return dict(cluster.retrying("POST", f"/v1/principals/{name}/tokens").ok())


def test_the_password_is_a_token_of_the_user(shop: Cluster) -> None:
    token = new_principal(shop, "ann", "payments")["token"]
    for user, password in (
        ("ann", "guess"),
        ("ann", ""),
        ("ann", shop.token),
        ("admin", token),
        ("ann", shop.secret_token),
    ):
        with Wire(shop.pg_url()) as wire:
            assert wire.log_in(user, password) == ("E", "28P01")
            assert wire.receive() == ()
    with session(shop, 1, "ann", token) as wire:
        assert wire.outcome(COUNT) == COUNTED
    eventually(lambda: "audit: POST /v1/query by ann: 401 reason=other_principal" in shop.log(1))
    assert "by (unknown): 401 reason=unknown_token" in shop.log(1)
    assert token not in shop.log(1)


def test_no_request_over_http_passes_for_a_session(shop: Cluster) -> None:
    host, port = shop.url().split("//")[1].split(":")
    head = f"POST /v1/query HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {shop.token}\r\n:postgres-user: admin\r\n\r\n"
    with socket.create_connection((host, int(port)), PATIENCE_S) as connection:
        connection.sendall(head.encode())
        assert connection.makefile("rb").readline().split()[1] == b"400"


def test_rights_and_revocations_reach_an_open_connection(shop: Cluster) -> None:
    made = new_principal(shop, "bob")
    with session(shop, 2, "bob", made["token"]) as wire:
        assert wire.outcome(COUNT) == "42501"
        assert ("E", "42501") in wire.exchange(parse("select * from payments") + message("D", b"S\0") + SYNC)
        eventually(lambda: "audit: POST /v1/query by bob: 403 reason=no_right" in shop.log(2))
        shop.retrying("PUT", "/v1/principals/bob", {"read": ["payments"]}).ok()
        assert wire.outcome(COUNT) == COUNTED
        shop.retrying("DELETE", f"/v1/principals/bob/tokens/{made['id']}").ok()
        assert wire.exchange(query(COUNT)) == [("E", "28000")]


def test_a_statement_is_counted_as_a_call(shop: Cluster) -> None:
    with session(shop, 3) as wire:
        before = shop.metric("call_seconds_count", 3)
        wire.exchange(query("begin") + extended(COUNT) + query("commit"))
        assert shop.metric("call_seconds_count", 3) == before + 1
        assert shop.metric("postgres_connections", 3) == 1
    eventually(lambda: shop.metric("postgres_connections", 3) == 0)


def test_oversized_input_is_refused_before_it_is_read(shop: Cluster) -> None:
    with session(shop) as wire:
        huge = query("select '" + "x" * (8 << 20) + "'")
        wire.socket.sendall(huge[:5])
        assert wire.until_ready() == [("E", "54000"), ("Z", b"I")]
        wire.socket.sendall(huge[5:])
        assert wire.outcome(COUNT) == COUNTED
        wire.socket.sendall(b"Q\x7f\xff\xff\xff")
        assert wire.until_ready() == [("E", "08P01")]


def test_a_long_pipeline_is_answered_in_order_to_a_late_reader(shop: Cluster) -> None:
    wide = "x" * 4000
    script = b"".join(query(f"set my.name = '{n}{wide}'; show my.name; show my.name") for n in range(3000))
    with session(shop) as wire:
        sender = threading.Thread(target=lambda: (wire.socket.sendall(script), wire.socket.shutdown(socket.SHUT_WR)))
        sender.start()
        rows = [answer[1].rstrip(b"x") for answer in wire.until_ready(3001) if answer[0] == "D"]
        sender.join()
    assert rows == [b"%d" % (n // 2) for n in range(6000)]


@contextlib.contextmanager
def without_a_majority(cluster: Cluster) -> Iterator[None]:
    for node in (2, 3):
        cluster.pause(node)
    try:
        yield
    finally:
        for node in (2, 3):
            cluster.resume(node)


def test_a_statement_that_waits_can_be_cancelled_or_time_out(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    create_payments(cluster)
    with session(cluster) as cancelled, session(cluster) as limited, session(cluster) as patient:
        with without_a_majority(cluster):
            for wire in (cancelled, patient):
                wire.socket.sendall(query(f"show datestyle; {COUNT}"))
                assert [wire.receive()[0] for _ in range(3)] == ["T", "D", "C"]
            patient.cancel(patient.key[:4] + bytes(byte ^ 1 for byte in patient.key[4:]))
            cancelled.cancel()
            assert cancelled.until_ready() == [("E", "57014"), ("Z", b"I")]
            assert b"user request" in cancelled.last_error
            assert limited.outcome(f"set statement_timeout = 100; {COUNT}") == "57014"
            assert b"statement timeout" in limited.last_error
        assert ("D", *COUNTED[0]) in patient.until_ready()
        cancelled.cancel()  # With nothing to cancel.
        assert cancelled.outcome(COUNT) == limited.outcome(COUNT) == COUNTED


def test_a_slow_query_runs_for_as_long_as_someone_waits(start_cluster: StartCluster) -> None:
    patient = dict.fromkeys(("longest_deadline", "give_up_host_after", "token_lease"), "10min") | {
        "absent_after": "4min"
    }
    cluster = start_cluster(nodes=3, replicas=1, gateways=1, limits=patient)
    create_payments(cluster)

    def running() -> float:
        return cluster.metric("coordinator_running_calls", 4)

    with session(cluster, 4) as wire:
        assert wire.outcome(COUNT) == COUNTED
        cluster.pause(3)
        wire.socket.sendall(query(COUNT))
        eventually(running)
        wire.cancel()
        eventually(lambda: not running())
        with cluster.queued(4, "POST", "/v1/query", {"sql": COUNT}):
            eventually(running)
        eventually(lambda: not running())

    with session(cluster, 4) as wire, ThreadPoolExecutor() as pool:
        client = Client(cluster.url(4), cluster.token, patience_s=0)  # So it makes one attempt.
        counts = [
            pool.submit(lambda: int(wire.outcome(COUNT)[0][0])),
            pool.submit(lambda: client.query(COUNT).json()["rows"][0]["count(*)"]),
            pool.submit(lambda: json.loads(cluster.cli("query", COUNT).stdout)["rows"][0]["count(*)"]),
        ]
        eventually(lambda: running() == len(counts))
        ended = cluster.metric("calls_total", 4) + cluster.metric("calls_total", 1)
        hurried = cluster.request(
            "POST", "/v1/query", {"sql": COUNT}, headers={"Tallyhost-Deadline-Ms": "2000"}, node=2
        )
        assert hurried.retryable
        assert cluster.metric("calls_total", 4) + cluster.metric("calls_total", 1) == ended
        cluster.resume(3)
        assert [count.result() for count in counts] == [len(ROWS)] * 3


def test_a_node_that_stops_first_sends_the_answer_that_it_has_begun(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, cores=4)
    create_payments(cluster)
    with session(cluster) as wire, ThreadPoolExecutor() as pool:
        tables = ", ".join(f"payments t{number}" for number in range(5))
        wire.socket.sendall(query(f"select repeat('x', 4000) from {tables}"))
        assert wire.receive()[0] == "T"
        stopped = pool.submit(cluster.stop, 1)
        eventually(lambda: "stopping" in cluster.log(1))
        assert wire.until_ready()[-2:] == [("C", b"SELECT 7776\0"), ("Z", b"I")]
        stopped.result()


def test_a_failover_is_not_seen_and_no_write_is_missed(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    create_payments(cluster)
    with session(cluster) as wire:
        for number, node in enumerate((2, 3, 2), 1):
            cluster.insert("payments", [{"id": 100 + number, "ts": "2026-01-01T00:00:00Z"}], node=node)
            cluster.pause(node)
            wire.socket.sendall(query(COUNT))
            cluster.kill(node)
            assert ("D", b"%d" % (len(ROWS) + number)) in wire.until_ready(), wire.last_error
            cluster.start(node)


def test_sessions_share_the_connections_of_http(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1, replicas=1, limits={"http_connections": 8, "slow_client_grace": "1h"})
    with contextlib.ExitStack() as stack:
        wires = [stack.enter_context(Wire(cluster.pg_url())) for _ in range(9)]
        assert wires[-1].log_in("admin", cluster.token) == ("E", "53300")
        assert wires[0].log_in("admin", cluster.token) == ("Z", b"I")


def test_an_idle_session_ends_only_if_its_seat_is_needed(start_cluster: StartCluster) -> None:
    limits = {"http_connections": 8, "slow_client_grace": "1s", "http_idle_timeout": "1s"}
    cluster = start_cluster(nodes=1, replicas=1, limits=limits)

    def log_in(stack: contextlib.ExitStack) -> Wire | None:
        wire = stack.enter_context(Wire(cluster.pg_url()))
        return wire if wire.log_in("admin", cluster.token)[:1] == ("Z",) else wire.__exit__()

    with contextlib.ExitStack() as stack:
        first = eventually(lambda: log_in(stack))
        for _ in range(2):
            with Wire(cluster.pg_url()) as silent:
                silent.socket.sendall(b"\0")
                assert silent.receive() in (("E", "57P05"), ())
        assert first.outcome("show datestyle") == [(b"ISO, MDY",)]
        wires = [first, *(eventually(lambda: log_in(stack)) for _ in range(7))]
        ended = select.select([wire.socket for wire in wires], [], [], PATIENCE_S)[0]
        assert next(wire for wire in wires if wire.socket in ended).receive() == ("E", "57P05")


def sqlstate_after(cancel: Callable[[psycopg.Connection], None], connection: psycopg.Connection) -> bytes | None:
    """A wish that comes before its statement has no effect, so it is repeated."""
    connection.pgconn.send_query(COUNT.encode())
    while connection.pgconn.is_busy():
        cancel(connection)
        connection.pgconn.consume_input()
    result = connection.pgconn.get_result()
    connection.close()
    return result.error_field(ord("C"))


def test_a_node_with_tls_takes_no_token_without(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    cluster.down()
    cluster.cli("cluster", "up", "--tls")
    cluster.up()
    create_payments(cluster)
    options = {"user": "admin", "password": cluster.token, "sslrootcert": cluster.dir / "tls" / "ca.pem"}
    with Wire(cluster.pg_url()) as wire:
        wire.socket.sendall(message("", struct.pack("!hh", 1234, 5680)))
        assert wire.socket.recv(1) == b"N"  # To GSS.
        assert wire.log_in("admin", cluster.token) == ("E", "28000")
    for way in ("postgres", "direct"):
        with psycopg.connect(
            cluster.pg_url(), sslmode="verify-full", sslnegotiation=way, autocommit=True, **options
        ) as connection:
            assert connection.pgconn.ssl_in_use
            assert connection.execute(COUNT).fetchall() == [(len(ROWS),)]
    # Older clients cancel without TLS, and newer ones with it.
    for cancel in (psycopg.Connection.cancel, psycopg.Connection.cancel_safe):
        with (
            psycopg.connect(cluster.pg_url(), sslmode="verify-full", **options) as connection,
            without_a_majority(cluster),
        ):
            assert sqlstate_after(cancel, connection) == b"57014"


@pytest.mark.parametrize("has_own_port", [True, False])
def test_pg_listen_moves_the_protocol_or_turns_it_off(tmp_path: Path, has_own_port: bool) -> None:
    (secret := tmp_path / "secret").touch(0o600)
    secret.write_text("0123456789abcdef" * 4)
    with contextlib.closing(Ports()) as ports:
        http, peers, own = (f"127.0.0.1:{ports.first + offset}" for offset in range(3))
        flags = ["--id=1", f"--data-dir={tmp_path / 'data'}", f"--secret-file={secret}", "--cores=1"]
        flags += [f"--listen={http}", f"--peer-listen={peers}", f"--pg-listen={own if has_own_port else 'off'}"]
        with subprocess.Popen([TALLYHOST, "node", *flags], stderr=subprocess.DEVNULL) as node:
            try:
                eventually(lambda: send(f"http://{http}", "GET", "/healthz").status == 200)
                with Wire(f"postgresql://{http}/any") as wire:
                    wire.socket.sendall(message("", struct.pack("!hh", 1234, 5679)))
                    assert wire.socket.recv(12) == b"HTTP/1.1 400"
                if has_own_port:
                    init = [
                        "cluster",
                        "init",
                        f"--url=http://{http}",
                        "--nodes=1",
                        f"--secret-file={secret}",
                        "--partitions=1",
                        "--replicas=1",
                    ]
                    with Wire(f"postgresql://{own}/any") as wire:
                        assert wire.log_in("admin", tallyhost(*init).stdout.strip()) == ("Z", b"I")
            finally:
                node.terminate()
