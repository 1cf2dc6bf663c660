"""Calls that fit their caps are answered under bursts and failovers, and nothing that was erased comes back."""

from __future__ import annotations

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import payments
import pytest
from conftest import StartCluster
from harness import Cluster, Response, eventually
from payments import Payment

PATIENT = {"Tallyhost-Deadline-Ms": "30000"}


@pytest.fixture(scope="module")
def wasm(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return payments.build(tmp_path_factory.mktemp("service"))


def ask_once(cluster: Cluster, route: str, node: int = 1) -> Response:
    return cluster.request("POST", f"/services/payments/{route}", {}, headers=PATIENT, node=node)


def test_a_burst_of_large_tallies_overflows_no_link(start_cluster: StartCluster, wasm: Path) -> None:
    """A host's tally takes about 2 MiB, so two do not fit in one message, nor five in the queue to a peer."""
    limits = {"message_bytes": "3MiB", "peer_queue_bytes": "8MiB", "body_bytes": "1MiB"}
    cluster = payments.serve(start_cluster(partitions=3, limits=limits), wasm, [])
    for first in range(0, 6000, 500):
        payments.insert(cluster, (Payment(n, n, payee=f"{n:01000}") for n in range(first, first + 500)))
    assert cluster.call("payments/payees", {}).ok() == 6000
    with ThreadPoolExecutor(30) as pool:
        replies = list(pool.map(lambda _: ask_once(cluster, "payees"), range(30)))
    outcomes = Counter(reply.json()["reason"] if reply.status != 200 else reply.json() for reply in replies)
    assert 6000 in outcomes and set(outcomes) <= {6000, "overloaded"}, {reply.body for reply in replies}
    assert not any("dropped a message" in cluster.log(node) for node in cluster.ids)


def test_a_top_that_fits_three_hosts_is_answered_by_two(start_cluster: StartCluster, wasm: Path) -> None:
    """A third of the cards fits the cap on keys, and half of them does not."""
    rows = (Payment(n, n, card=n if n % 100 else 0) for n in range(27_000))
    cluster = payments.serve(start_cluster(), wasm, rows)
    cluster.await_healthy()
    right = [{"card": 0, "sum": 270}]
    assert cluster.call("payments/top-card", {}).ok() == right
    cluster.kill(3)
    for _ in range(5):
        assert cluster.call("payments/top-card", {}).ok() == right


def test_partitions_that_are_asked_for_again_do_not_put_a_call_over_its_cap(
    start_cluster: StartCluster, wasm: Path
) -> None:
    """Every reply has all the payees, in about 40 KB. Three fit the cap, and four do not."""
    rows = (Payment(n // 40, n, payee=f"{n % 40:01000}") for n in range(8000))
    cluster = payments.serve(start_cluster(), wasm, rows)
    cluster.await_healthy()
    assert cluster.call("payments/few-payees", {}).ok() == 40
    cluster.pause(3)
    with ThreadPoolExecutor(12) as pool:
        replies = list(pool.map(lambda n: cluster.call("payments/few-payees", {}, node=1 + n % 2), range(12)))
    cluster.resume(3)
    assert [reply.ok() for reply in replies] == [40] * 12


def test_a_repeated_top_fits_a_small_store_of_kept_tallies(start_cluster: StartCluster, wasm: Path) -> None:
    rows = (Payment(n, n, card=n % 3000 if n % 2 else n % 64 // 2 * (n % 8 // 2)) for n in range(100_000))
    limits = {"block_rows": 4096, "kept_tally_bytes": "2MiB"}
    cluster = payments.serve(start_cluster(nodes=1, replicas=1, partitions=2, limits=limits), wasm, rows)
    window = {"from": 0, "to": 100_000}

    def is_from_sums() -> bool:
        [winner, *_] = cluster.request(
            "POST", "/services/payments/top-card-with-accounts", window, headers=PATIENT
        ).ok()
        assert winner["card"] == 0
        return cluster.metric("sums_orders_total", 1) >= 10

    eventually(is_from_sums, "ten answers from sums")


def test_a_call_that_never_started_has_not_expired(start_cluster: StartCluster, wasm: Path) -> None:
    cluster = payments.serve(start_cluster(nodes=1, replicas=1, limits={"result_retention": "1s"}), wasm, [])
    stored = {cluster.call("payments/secret", {}).headers["tallyhost-call-id"] for _ in range(3)}
    eventually(lambda: all(cluster.retrying("GET", f"/v1/calls/{each}").status == 410 for each in stored), "expiry")
    # A node gives an id of term 0 to a call that no coordinator answered.
    group, _, serial = stored.pop().split("-")
    assert cluster.retrying("GET", f"/v1/calls/{group}-0-{serial}").status == 404
