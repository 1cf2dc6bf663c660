"""Tops from stored sums are exact on several hosts, and are proved in one round while their leaders change."""

from __future__ import annotations

import json
import random
import time
from collections import Counter
from typing import NamedTuple

import pytest
from conftest import StartCluster
from harness import RISK_SERVICE, ROOT, Cluster, eventually

START_S = 1_767_225_600
ROWS, KEYS, K = 120_000, 3000, 5
LEADER = 0x1234_5678_9ABC_0000  # The first of the keys.
LIMITS = {
    "block_rows": 2048,
    "memory_table_rows": 512,
    "sums_patience": "2s",  # Audits of the latest rows come as often.
    "steady_after": "1s",
}


class Row(NamedTuple):
    second: int
    account: int
    merchant: int
    amount: int


def stamp(second: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(START_S + second))


class Ledger:
    """One row a second. Accounts and merchants follow Zipf's law."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.random = cluster, random.Random(1)
        self.rows: list[Row] = []
        cluster.create_table("activity", json.loads((ROOT / "examples/risk/tables/activity.json").read_text()))
        cluster.deploy("risk", RISK_SERVICE)
        self.append(self.draw(ROWS))

    def draw(self, count: int, first_key: int = LEADER) -> list[Row]:
        keys, weights = range(first_key, first_key + KEYS), [1 / (rank + 1) for rank in range(KEYS)]
        pairs = zip(*(self.random.choices(keys, weights, k=count) for _ in range(2)), strict=True)
        return [Row(len(self.rows) + n, *pair, self.random.randrange(-100, 1000)) for n, pair in enumerate(pairs)]

    def append(self, rows: list[Row]) -> None:
        lines = ["txn_id,account_id,ts,merchant_id,amount,kind,country,risk_score\n"]
        lines += [f"{r.second},{r.account},{stamp(r.second)},{r.merchant},{r.amount},purchase,GB,0\n" for r in rows]
        csv = {"Content-Type": "text/csv"}
        self.cluster.retrying("POST", "/v1/tables/activity/rows", "".join(lines), headers=csv).ok()
        self.rows += rows

    def total(self, metric: str) -> float:
        return sum(self.cluster.metric(metric, node) for node in self.cluster.ids)

    def best(self, key: str, begin: int, end: int) -> list[tuple[int, int]]:
        sums: Counter[int] = Counter()
        for row in self.rows[begin:end]:
            sums[getattr(row, key)] += row.amount
        return sorted(sums.items(), key=lambda pair: (-pair[1], pair[0]))[:K]

    def ask(self, begin: int, end: int) -> tuple[float, float]:
        """Checks both tops and one with two measures. Gives how many rows they read, and how many ran again."""
        before = self.total("shard_rows_total"), self.total("top_reruns_total")
        for key in ("account", "merchant"):
            body = {"from": stamp(begin), "to": stamp(end), "k": K}
            top = self.cluster.retrying("POST", f"/services/risk/top-{key}s", body).ok()["top"]
            assert [(each[f"{key}_id"], each["sum"]) for each in top] == self.best(key, begin, end)
        sql = f"""select merchant_id, sum(amount) as spent, count(*) as n from activity
                  where ts >= '{stamp(begin)}' and ts < '{stamp(end)}' group by 1 order by spent desc limit {K}"""
        counts = Counter(row.merchant for row in self.rows[begin:end])
        rows = self.cluster.retrying("POST", "/v1/query", {"sql": sql}).ok()["rows"]
        assert [tuple(row.values()) for row in rows] == [
            (*top, counts[top[0]]) for top in self.best("merchant", begin, end)
        ]
        return self.total("shard_rows_total") - before[0], self.total("top_reruns_total") - before[1]

    def await_one_round(self, begin: int, end: int) -> None:
        def is_cheap() -> bool:
            rows, reruns = self.ask(begin + self.random.randrange(100), end)
            return rows < (end - begin) / 2 and reruns == 0

        eventually(is_cheap, "tops that stored sums prove")


@pytest.mark.parametrize("relay_from_hosts", [400, 2], ids=["direct", "relays"])
def test_tops_stay_exact_and_become_cheap_again(start_cluster: StartCluster, relay_from_hosts: int) -> None:
    ledger = Ledger(start_cluster(nodes=4, partitions=8, limits=LIMITS | {"relay_from_hosts": relay_from_hosts}))
    ledger.await_one_round(1000, ROWS - 1000)
    for length in (3, 100, 3000, 30_000):
        begin = ledger.random.randrange(ROWS - length)
        ledger.ask(begin, begin + length)

    editions = ledger.total("sums_editions_total")
    ledger.append(ledger.draw(ROWS // 2, first_key=LEADER + KEYS))
    ledger.ask(0, len(ledger.rows))
    ledger.await_one_round(ROWS + 1000, len(ledger.rows))
    assert ledger.total("sums_editions_total") > editions
    ledger.await_one_round(1000, ROWS - 1000)

    # No sample can foretell one payment, so its buckets are opened.
    ledger.append([Row(len(ledger.rows), account=10**6, merchant=10**6, amount=10**8)])
    assert ledger.ask(1000, len(ledger.rows))[1] > 0


def test_a_drained_node_keeps_no_watched_key(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=4, partitions=4, limits=LIMITS)
    ledger = Ledger(cluster)
    folder = cluster.data_dir(4) / "menu"
    eventually(lambda: ledger.ask(0, ROWS) and (folder / "menu.derived").exists(), "a stored menu")
    cluster.cli("drain", 4)
    eventually(lambda: not folder.exists(), "the menu to go")


@pytest.mark.parametrize("purges", [True, False])
def test_an_erased_key_leaves_the_stored_lists(start_cluster: StartCluster, purges: bool) -> None:
    scrub = {} if purges else {"scrub_interval": "10s"}
    cluster = start_cluster(partitions=3, limits=LIMITS | {"sums_patience": "1s"} | scrub)
    ledger = Ledger(cluster)
    whale = LEADER - 1
    ledger.append([row._replace(account=whale) for row in ledger.draw(ROWS // 4)])

    def menus() -> list[bytes]:
        """Calls keep the menu's items wanted."""
        cluster.retrying("POST", "/services/risk/top-accounts", {"from": stamp(0), "to": stamp(2 * ROWS), "k": K}).ok()
        return [path.read_bytes() for path in cluster.dir.glob("node-*/menu/menu.derived")]

    def count_holders(account: int) -> int:
        return sum(account.to_bytes(8, "little") in menu for menu in menus())

    eventually(lambda: count_holders(whale) == 3, "the whale to be watched")
    cluster.retrying("DELETE", f"/v1/tables/activity/rows?key={whale}").ok()
    if purges:
        cluster.retrying("POST", "/v1/tables/activity/purge").ok()
    else:
        eventually(lambda: count_holders(whale) == 0, "the whale to leave the disks")

    def is_listed_again() -> bool:
        assert count_holders(whale) == 0
        return count_holders(LEADER) == 3

    eventually(is_listed_again, "a list without the whale")
    assert count_holders(whale) == 0
