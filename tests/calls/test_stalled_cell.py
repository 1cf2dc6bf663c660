"""A call that fits `call_bytes` through relays gets no final refusal from a short stall."""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import payments
from conftest import StartCluster
from payments import Payment


def test_a_short_stall_of_a_cell_gives_no_final_budget(start_cluster: StartCluster, tmp_path: Path) -> None:
    """Every reply has all the payees, in about 40 KB. Those of three relays fit the cap, and four do not."""
    cluster = start_cluster(nodes=9, gateways=1, partitions=36, limits={"relay_from_hosts": 3})
    rows = (Payment(n // 40, n, payee=f"{n % 40:01000}") for n in range(12_000))
    payments.serve(cluster, payments.build(tmp_path), rows)
    cluster.await_healthy()
    assert cluster.call("payments/few-payees", {}, node=10).ok() == 40
    outcomes: Counter[object] = Counter()
    over = threading.Event()

    def ask() -> None:
        while not over.wait(0.02):
            headers = {"Tallyhost-Deadline-Ms": "5000"}
            reply = cluster.request("POST", "/services/payments/few-payees", {}, headers=headers, node=10)
            if not reply.retryable:
                outcomes[reply.body.strip()] += 1

    cell = [1, 2, 3]
    with ThreadPoolExecutor(4) as pool:
        for _ in range(4):
            pool.submit(ask)
        try:
            for _ in range(3):
                for node in cell:
                    cluster.pause(node)
                time.sleep(0.6)
                for node in cell:
                    cluster.resume(node)
                time.sleep(3)
        finally:
            over.set()
    assert set(outcomes) <= {b"40"}, outcomes
    assert cluster.call("payments/few-payees", {}, node=10).ok() == 40
