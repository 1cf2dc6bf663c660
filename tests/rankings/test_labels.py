"""Tallies by the labels of another table."""

from conftest import StartCluster
from harness import BUILD, ROOT

TABLES = ROOT / "examples/payments/desk/tables"


def test_labels_over_the_cap_are_refused_for_good_while_a_node_is_away(start_cluster: StartCluster) -> None:
    cluster = start_cluster(limits={"default_budget.call_bytes": "16KiB"})
    for table in ("payments", "merchants", "fx"):
        cluster.cli("table", "put", table, TABLES / f"{table}.json")
    merchant = {"mcc": 5411, "country": "US", "category": "food"}
    cluster.insert("merchants", ({"merchant_id": f"merchant-{number}", **merchant} for number in range(1000)))
    cluster.deploy("desk", BUILD / "services/desk.wasm")
    cluster.stop(3)

    period = {"from": "2026-05-01T00:00:00Z", "to": "2026-05-08T00:00:00Z"}
    refusal = cluster.retrying("POST", "/services/desk/category", period)
    assert (refusal.status, refusal.json()["reason"]) == (422, "partial_bytes")
    assert "the labels of a TallyVia" in refusal.json()["detail"]
