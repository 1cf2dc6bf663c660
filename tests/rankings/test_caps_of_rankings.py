"""What is over a cap whoever leads is refused for good, also while a node is away."""

from conftest import StartCluster
from harness import BUILD, ROOT

TABLES = ROOT / "examples/payments/desk/tables"
PERIOD = {"from": "2026-05-01T00:00:00Z", "to": "2026-05-08T00:00:00Z"}


def test_labels_and_winners_over_the_cap_are_refused_for_good(start_cluster: StartCluster) -> None:
    cluster = start_cluster(limits={"default_budget.call_bytes": "16KiB"})
    for table in ("payments", "merchants", "fx"):
        cluster.cli("table", "put", table, TABLES / f"{table}.json")
    merchants = [{"merchant_id": f"the-merchant-number-{number}", "mcc": 1, "country": "US"} for number in range(1000)]
    cluster.insert("merchants", ({**merchant, "category": "food"} for merchant in merchants))
    payment = {"payment_id": "p", "ts": PERIOD["from"], "amount": 1, "currency": "USD", "status": "captured"}
    payment |= {"device_id": "d", "ip": "i", "version": 1}
    cluster.insert("payments", ({**payment, **each, "card_id": each["merchant_id"]} for each in merchants))
    cluster.deploy("desk", BUILD / "services/desk.wasm")
    cluster.stop(3)

    for route, arguments, cause in (
        ("category", PERIOD, "the labels of a TallyVia"),
        ("bottom", {**PERIOD, "k": 1000}, "the partials of this call"),
    ):
        refusal = cluster.call(f"desk/{route}", arguments)
        assert (refusal.status, refusal.json()["reason"]) == (422, "partial_bytes")
        assert cause in refusal.json()["detail"]
    assert len(cluster.call("desk/bottom", {**PERIOD, "k": 400}).ok()) == 400
