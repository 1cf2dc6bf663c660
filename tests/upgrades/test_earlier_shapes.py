"""What becomes of the marks and the joins of a module that release 0.6.0 built, until an upgrade is finished."""

from pathlib import Path

from conftest import StartCluster
from earlier_services import module, start_unfinished

PARTITIONS, ACCOUNTS, MEMBERS, SALES = 4, 100, 40, 20_000
# Under these, a `row` stage would soon have stored sums.
LIMITS = {"block_rows": 64}


def test_marked_stages_run_plainly_and_two_loops_need_a_rebuild(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_unfinished(start_cluster, tmp_path, limits=LIMITS)
    account, number, shop = ({"name": name, "type": "int64"} for name in ("account", "number", "shop"))
    keys = {"partition_by": "account", "order_by": "number", "primary_key": ["account", "number"]}
    cluster.create_table("sales", {"columns": [account, number, shop], **keys})
    cluster.create_table("members", {"columns": [account], "partition_by": "account", "primary_key": ["account"]})
    cluster.insert("sales", ({"account": n % ACCOUNTS, "number": n, "shop": n % 7} for n in range(SALES)))
    cluster.insert("members", ({"account": n} for n in range(MEMBERS)))
    cluster.deploy("old", module("marks-0.6.0", tmp_path))

    for _ in range(20):
        assert cluster.call("old/accounts", {}).ok() == ACCOUNTS
        assert cluster.call("old/partitions", {}).ok() == PARTITIONS
    assert cluster.metric("sums_orders_total", 1) == 0
    assert cluster.call("old/of-members", {}).ok() == SALES * MEMBERS // ACCOUNTS
    refusal = cluster.call("old/two-loops", {})
    assert (refusal.status, refusal.json()["reason"]) == (500, "needs_rebuild")
    assert "TwoLoops" in refusal.json()["detail"]
    assert "Service old was built with an earlier SDK" in cluster.cli("status", check=False).stdout
