"""A call that fits `call_bytes` in a healthy cluster gets no final refusal while a node is away."""

from pathlib import Path

import payments
from conftest import StartCluster
from harness import Cluster, eventually
from payments import Payment


def rows_by_node(cluster: Cluster, node: int) -> int:
    answer = cluster.call("payments/payees", {}, headers={"Tallyhost-Receipt": "full"})
    receipt = cluster.retrying("GET", f"/v1/calls/{answer.headers['tallyhost-call-id']}/receipt").ok()
    return sum(each["rows"] for each in receipt["partitions"] if each["node"] == node)


def test_a_share_that_two_stand_ins_split_does_not_pass_call_bytes(start_cluster: StartCluster, tmp_path: Path) -> None:
    """The payees take 100 KB, and only node 3's accounts pay them. One reply fits the cap, and two do not."""
    cluster = payments.serve(start_cluster(), payments.build(tmp_path), [])
    cluster.await_healthy()
    eventually(lambda: all(each["leader"] == each["preferred"] for each in cluster.status()["partitions"]), "leaders")
    busy: list[int] = []
    for account in range(60):
        payments.insert(cluster, [Payment(account, 0)])
        if rows_by_node(cluster, 3) > len(busy):
            busy.append(account)
    payments.insert(cluster, (Payment(each, n + 1, payee=f"{n:01000}") for each in busy for n in range(100)))
    assert cluster.call("payments/few-payees", {}).ok() == 101
    cluster.kill(3)
    assert cluster.call("payments/payees", {}).ok() == 101
    for _ in range(10):
        reply = cluster.request("POST", "/services/payments/few-payees", {}, headers={"Tallyhost-Deadline-Ms": "5000"})
        assert reply.retryable or reply.ok() == 101

    # One reply alone is now too large, as it would be in the healthy cluster.
    payments.insert(cluster, (Payment(busy[0], n + 1, payee=f"{n:01000}") for n in range(100, 200)))
    assert cluster.call("payments/few-payees", {}).json()["reason"] == "partial_bytes"
