"""A ledger of random rows, and the calls that a dashboard would repeat over nearly all of them."""

import json
import random
from collections import Counter
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta
from typing import Any

from harness import RISK_SERVICE, ROOT, Cluster

START = datetime(2025, 1, 1, tzinfo=UTC)
ROWS = 120_000


def at(second: int) -> str:
    return (START + timedelta(seconds=second)).strftime("%Y-%m-%dT%H:%M:%SZ")


class Year:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.random = cluster, random.Random(5)
        self.rows: dict[int, dict[str, Any]] = {}
        cluster.create_table("activity", json.loads((ROOT / "examples/risk/activity.json").read_text()))
        cluster.deploy("risk", RISK_SERVICE)
        self.write(range(ROWS))

    def write(self, numbers: Iterable[int]) -> None:
        rows = [
            {
                "txn_id": number,
                "account_id": number * 7919 % 5003,
                "ts": at(number),
                "merchant_id": int(1000 ** self.random.random()),
                "amount": self.random.randint(-20, 300),
                "kind": "purchase",
                "country": "NZ",
                "risk_score": 0,
            }
            for number in numbers
        ]
        self.cluster.retrying("POST", "/v1/tables/activity/rows?on_conflict=replace", rows).ok()
        self.rows.update((row["txn_id"], row) for row in rows)

    def ask(self) -> None:
        self.write(self.random.sample(range(ROWS), 5))
        first = self.random.randrange(100)
        amounts = [(row["merchant_id"], row["amount"]) for number, row in self.rows.items() if number >= first]
        window = {"from": at(first), "to": at(ROWS)}
        summary = self.cluster.call("risk/summary", window).ok()
        assert (summary["count"], summary["sum"]) == (len(amounts), sum(amount for _, amount in amounts))
        sums: Counter[int] = Counter()
        for merchant, amount in amounts:
            sums[merchant] += amount
        [winner] = self.cluster.call("risk/top-merchants", {**window, "k": 1}).ok()["top"]
        assert [(winner["merchant_id"], winner["sum"])] == sums.most_common(1)
