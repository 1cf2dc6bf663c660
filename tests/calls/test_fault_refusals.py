"""A fault gives a refusal that may be retried, and by the deadline."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import RISK_SERVICE, Cluster, eventually
from small_tables import create_with
from traffic import ALL_TIME, Ledger

pytestmark = pytest.mark.uncached


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM])
def test_a_killed_compiler_is_not_the_modules_fault(cluster: Cluster, number: signal.Signals) -> None:
    wasm = RISK_SERVICE.read_bytes() + b"\0\2\1" + bytes([ord("a") + number])  # New code, by a custom section.
    cluster.await_healthy()

    def compilers() -> list[str]:
        tasks = Path(f"/proc/{cluster.pid(1)}/task")
        return [pid for task in tasks.glob("*/children") for pid in task.read_text().split()]

    with ThreadPoolExecutor() as pool:
        deploy = pool.submit(cluster.request, "PUT", "/v1/services/risk", wasm, node=1)
        os.kill(int(eventually(compilers, "the compiler")[0]), number)
        assert (deploy.result().status, deploy.result().json()["reason"]) == (503, "compile_failed")
    assert (cluster.data_dir(1) / "compile").stat().st_mode & 0o077 == 0


@pytest.mark.parametrize(("method", "path"), [("POST", "/services/any/route"), ("DELETE", "/v1/tables/t/rows?key=1")])
def test_a_wait_for_the_catalog_ends_at_the_deadline(start_cluster: StartCluster, method: str, path: str) -> None:
    cluster = start_cluster()
    cluster.kill(1, 2, 3)
    cluster.start(1)
    took_s = []
    for _ in range(10):
        start = time.monotonic()
        assert cluster.request(method, path, headers={"Tallyhost-Deadline-Ms": "20"}).retryable
        took_s.append(time.monotonic() - start)
    assert min(took_s) < 0.45  # The node's own patience with the catalog is 0.5 s.


def test_a_calls_deadline_counts_from_its_arrival(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1)
    Ledger(cluster)
    cluster.call("risk/summary", ALL_TIME).ok()
    cluster.pause(1)
    with cluster.queued(1, "POST", "/services/risk/summary", ALL_TIME, {"Tallyhost-Deadline-Ms": "1000"}) as answer:
        time.sleep(1.5)
        cluster.resume(1)
        assert answer().retryable


def test_an_overdue_call_is_refused_however_quick_it_would_be(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1)
    Ledger(cluster)
    for _ in range(20):
        cluster.retrying("POST", "/services/risk/summary", ALL_TIME).ok()
        cluster.pause(1)
        with cluster.queued(1, "POST", "/services/risk/summary", ALL_TIME, {"Tallyhost-Deadline-Ms": "20"}) as answer:
            time.sleep(0.2)
            cluster.resume(1)
            assert answer().retryable


def test_a_stored_result_is_awaited_for_as_long_as_the_deadline_says(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    Ledger(cluster)
    path = f"/v1/calls/{cluster.call('risk/summary', ALL_TIME, node=3).headers['tallyhost-call-id']}"
    for node in (1, 2):
        cluster.kill(node)
    time.sleep(3)  # Node 3 resigns what it led.
    with cluster.queued(3, "GET", path, headers={"Tallyhost-Deadline-Ms": "60000"}) as answer:
        time.sleep(1)
        cluster.start(1)
        answer().ok()


def test_a_body_that_waits_for_a_thread_is_refused_at_its_deadline(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=1)
    path, csv = f"/v1/tables/{create_with(cluster)}/rows", {"Content-Type": "text/csv"}
    large, small = ("k,id\n" + "".join(f"{n},{n}\n" for n in range(count)) for count in (1_500_000, 20_000))

    def refused_unread() -> bool:
        with ThreadPoolExecutor() as pool:
            loads = [pool.submit(cluster.request, "POST", path, large, headers=csv) for _ in range(3)]
            while not all(load.done() for load in loads):
                with contextlib.suppress(ConnectionError):
                    answer = cluster.request("POST", path, small, headers={**csv, "Tallyhost-Deadline-Ms": "50"})
                    if b"did not get to read the body" in answer.body:
                        return True
        return False

    eventually(refused_unread, "a refusal of a body in the queue")
