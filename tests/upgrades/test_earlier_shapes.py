"""What becomes of the marks and the joins of a module that release 0.6.0 built."""

import lzma
from pathlib import Path

from conftest import StartCluster
from format_fixtures import FIXTURES

MODULE = FIXTURES / "modules" / "marks-0.6.0.wasm.xz"
PARTITIONS, ACCOUNTS, MEMBERS, SALES = 12, 100, 40, 20_000
# Under these, a `row` stage would soon have slices.
LIMITS = {"slice_rows": 64}


def test_marked_stages_run_plainly_and_two_loops_need_a_rebuild(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(nodes=1, replicas=1, partitions=PARTITIONS, limits=LIMITS)
    account, number, shop = ({"name": name, "type": "int64"} for name in ("account", "number", "shop"))
    keys = {"partition_by": "account", "order_by": "number", "primary_key": ["account", "number"]}
    cluster.create_table("sales", {"columns": [account, number, shop], **keys})
    cluster.create_table("members", {"columns": [account], "partition_by": "account", "primary_key": ["account"]})
    cluster.insert("sales", ({"account": n % ACCOUNTS, "number": n, "shop": n % 7} for n in range(SALES)))
    cluster.insert("members", ({"account": n} for n in range(MEMBERS)))
    (tmp_path / "old.wasm").write_bytes(lzma.decompress(MODULE.read_bytes()))
    cluster.cli("deploy", tmp_path / "old.wasm", "--accept-earlier-sdk")

    for _ in range(20):
        assert cluster.call("old/accounts", {}).ok() == ACCOUNTS
        assert cluster.call("old/partitions", {}).ok() == PARTITIONS
    assert cluster.metric("slice_orders_total", 1) == 0
    assert cluster.call("old/of-members", {}).ok() == SALES * MEMBERS // ACCOUNTS
    refusal = cluster.call("old/two-loops", {})
    assert (refusal.status, refusal.json()["reason"]) == (500, "needs_rebuild")
    assert "TwoLoops" in refusal.json()["detail"]

    status = " ".join(cluster.cli("status", check=False).stdout.split())
    assert "refused until it is rebuilt: TwoLoops" in status
    assert "now run plainly: Accounts, Partitions" in status
    assert "OfMembers" not in status
