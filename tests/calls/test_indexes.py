"""An index on a second column, from its declaration to the purge of its files."""

import json
import random

import pytest
from harness import RISK_SERVICE, ROOT, eventually

ACTIVITY = json.loads((ROOT / "examples/risk/tables/activity.json").read_text())
ALL_TIME = {"from": "2026-01-01T00:00:00Z", "to": "2027-01-01T00:00:00Z"}


def draw_rows(count):
    draw = random.Random(1)
    return [
        {
            "txn_id": number,
            "account_id": draw.randrange(300),
            "ts": f"2026-03-01T{number // 3600:02}:{number // 60 % 60:02}:{number % 60:02}Z",
            "merchant_id": draw.randrange(1 + draw.randrange(50)),
            "amount": draw.randrange(-100, 1000),
            "kind": "purchase",
            "country": "GB",
            "risk_score": 1,
        }
        for number in range(count)
    ]


def test_an_index_is_added_to_a_full_table_and_loses_what_is_purged(start_cluster):
    def check(merchant):
        amounts = [row["amount"] for row in rows if row["merchant_id"] == merchant]
        for _ in range(3):
            answer = cluster.call("risk/summary", {**ALL_TIME, "merchant": merchant}).ok()
            assert (answer["count"], answer["sum"]) == (len(amounts), sum(amounts))

    def files_hold(text):
        for path in cluster.data_dir(1).rglob("*.keys.derived"):
            try:
                if text in path.read_bytes():
                    return True
            except FileNotFoundError:
                continue
        return False

    cluster = start_cluster(nodes=1, partitions=1, limits={"block_rows": 1024})
    cluster.create_table("activity", ACTIVITY)
    cluster.deploy("risk", RISK_SERVICE)
    rows = draw_rows(20_000)
    rows[5000] |= {"account_id": 777, "merchant_id": 0, "kind": "to-be-erased"}
    for first in range(0, len(rows), 1000):
        cluster.insert("activity", rows[first : first + 1000])

    cluster.create_table("activity", {**ACTIVITY, "indexes": ["merchant_id"]})
    assert cluster.retrying("GET", "/v1/tables/activity").ok()["indexes"] == ["merchant_id"]
    check(0)
    eventually(lambda: files_hold(b"to-be-erased"), "the files of the index")
    for merchant in (0, 48, 1000):
        check(merchant)

    cluster.retrying("DELETE", "/v1/tables/activity/rows?key=777").ok()
    del rows[5000]
    check(0)
    cluster.cli("table", "purge", "activity")
    assert not files_hold(b"to-be-erased")
    cluster.kill(1)
    cluster.start(1)
    check(0)


@pytest.mark.parametrize(
    ("indexes", "cause"),
    [
        ("merchant_id", "must be a list"),
        (["merchant"], "'merchant', which is not a column"),
        (["kind", "kind"], "'kind' twice"),
        (["account_id"], "needs no index"),
    ],
)
def test_a_bad_index_is_refused_with_its_cause(cluster, indexes, cause):
    response = cluster.retrying("PUT", "/v1/tables/refused", {**ACTIVITY, "indexes": indexes})
    assert response.status == 400
    assert cause in response.json()["detail"]
