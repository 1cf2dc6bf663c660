"""Long windows stay cheap through a failover, a restart, a planned move and a deploy, and their answers right."""

import json
import random
import shutil
from collections import Counter
from datetime import UTC, datetime, timedelta

import pytest
from harness import RISK_SERVICE, ROOT, eventually, tallyhost

START = datetime(2025, 1, 1, tzinfo=UTC)
ROWS = 120_000
# An order makes four times slice_rows by itself, and waits for the rest.
LIMITS = {"slice_rows": 2048, "steady_after": "1s", "balance_above_percent": 100, "balance_from_rows": 10**9}
# Only with these do so few rows have enough slices to wait for.
SMALL_BLOCKS = {"block_rows": 1024, "memory_table_rows": 1024}
COMPARING = {"compare_reuse_one_in": 1}

pytestmark = pytest.mark.parametrize("blocks", [{}, SMALL_BLOCKS], ids=["usual_blocks", "small_blocks"])


def at(second):
    return (START + timedelta(seconds=second)).strftime("%Y-%m-%dT%H:%M:%SZ")


class Year:
    """Random rows, and the calls that a dashboard would repeat over nearly all of them."""

    def __init__(self, cluster):
        self.cluster, self.random, self.rows = cluster, random.Random(5), {}
        cluster.create_table("activity", json.loads((ROOT / "examples/risk/activity.json").read_text()))
        cluster.deploy("risk", RISK_SERVICE)
        self.write(range(ROWS))

    def write(self, numbers):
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

    def ask(self):
        self.write(self.random.sample(range(ROWS), 5))
        first = self.random.randrange(100)
        amounts = [(row["merchant_id"], row["amount"]) for number, row in self.rows.items() if number >= first]
        window = {"from": at(first), "to": at(ROWS)}
        summary = self.cluster.call("risk/summary", window).ok()
        assert (summary["count"], summary["sum"]) == (len(amounts), sum(amount for _, amount in amounts))
        sums = Counter()
        for merchant, amount in amounts:
            sums[merchant] += amount
        [winner] = self.cluster.call("risk/top-merchants", {**window, "k": 1}).ok()["top"]
        assert [(winner["merchant_id"], winner["sum"])] == sums.most_common(1)

    def ask_warm(self, nodes):
        waits = [self.cluster.metric("slice_waits_total", node) for node in nodes]
        orders = [self.cluster.metric("slice_orders_total", node) for node in nodes]
        for _ in range(3):
            self.ask()
        assert [self.cluster.metric("slice_waits_total", node) for node in nodes] == waits
        assert all(self.cluster.metric("slice_orders_total", n) > old for n, old in zip(nodes, orders, strict=True))

    def await_round(self, nodes):
        """One that began after now."""
        done = {node: self.cluster.metric("slice_rounds_total", node) for node in nodes}
        eventually(lambda: all(self.cluster.metric("slice_rounds_total", n) >= done[n] + 2 for n in nodes), "a round")


def leaders(cluster):
    return {partition["leader"] for partition in cluster.status()["partitions"]}


def test_slices_are_there_before_the_calls_that_need_them(start_cluster, tmp_path, blocks):
    source = shutil.copytree(ROOT / "examples" / "risk", tmp_path / "risk")
    (source / "risk.cc").write_text((source / "risk.cc").read_text().replace("must not be after", "may not follow"))
    tallyhost("build", source)
    cluster = start_cluster(partitions=3, limits=LIMITS | blocks | COMPARING)
    year = Year(cluster)
    eventually(lambda: leaders(cluster) == {1, 2, 3}, "a partition for each node")
    for _ in range(6):
        year.ask()
    assert not blocks or all(cluster.metric("slice_waits_total", node) > 0 for node in (1, 2, 3))
    year.ask_warm((1, 2, 3))

    year.await_round((1, 2))
    cluster.kill(3)
    year.ask_warm((1, 2))

    # It knows no families, and takes its partition back only once it has made their slices.
    cluster.wipe(3)
    cluster.start(3)
    eventually(lambda: leaders(cluster) == {1, 2, 3}, "the node to lead again")
    year.ask_warm((1, 2, 3))

    cluster.deploy("risk", source / "risk.wasm")
    year.ask_warm((1, 2, 3))

    year.await_round((1, 2, 3))
    cluster.down()
    cluster.up(LIMITS | blocks | COMPARING)
    eventually(lambda: leaders(cluster) == {1, 2, 3}, "a partition for each node")
    year.ask_warm((1, 2, 3))
    assert not blocks or all(cluster.metric("slice_files_read_total", node) > 0 for node in (1, 2, 3))
    year.await_round((1, 2, 3))
    assert all(cluster.metric("slice_cold_replicas", node) == 0 for node in (1, 2, 3))
    eventually(lambda: all(cluster.metric("reuse_comparisons_total", n) > 0 for n in (1, 2, 3)), "plain runs")
    assert all(cluster.metric("reuse_differences_total", node) == 0 for node in (1, 2, 3))


def test_a_new_node_makes_its_slices_before_it_leads_and_no_call_waits_after_a_resize(start_cluster, blocks):
    limits = LIMITS | blocks | {"slice_rows": 1024}
    cluster = start_cluster(partitions=12, limits=limits)
    year = Year(cluster)

    def is_settled():
        return all(partition["leader"] == partition["preferred"] for partition in cluster.status()["partitions"])

    eventually(is_settled, "the preferred leaders")
    for _ in range(6):
        year.ask()
    assert not blocks or all(cluster.metric("slice_waits_total", node) > 0 for node in (1, 2, 3))

    cluster.up(limits, nodes=4)
    eventually(lambda: 4 in leaders(cluster) and is_settled(), "the new node to lead")
    year.ask_warm((1, 2, 3, 4))

    cluster.cli("drain", 1)
    year.ask_warm((2, 3, 4))
