"""A top that needs a shuffle is answered while one link between two hosts is cut, as other calls are."""

import contextlib
import json
import random
import time

from harness import RISK_SERVICE, ROOT, Ports, eventually
from test_rescue_past_heard_nodes import put_behind_proxy

ROWS = 600_000
PERIOD = {"from": "2026-01-01T00:00:00Z", "to": "2026-02-01T00:00:00Z"}


def load_refunds(cluster):
    """No merchant has a positive total, so that only a shuffle can rank them."""
    cluster.create_table("activity", json.loads((ROOT / "examples/risk/tables/activity.json").read_text()))
    draw = random.Random(1).randrange
    header = "txn_id,account_id,ts,merchant_id,amount,kind,country,risk_score\n"
    for first in range(0, ROWS, 100_000):
        lines = (
            f"{txn},{draw(10**5)},2026-01-05T09:00:00Z,{draw(ROWS // 5)},{-draw(1, 10**4)},refund,GB,0\n"
            for txn in range(first, first + 100_000)
        )
        body = header + "".join(lines)
        cluster.retrying("POST", "/v1/tables/activity/rows", body, headers={"Content-Type": "text/csv"}).ok()


def test_a_shuffle_goes_around_a_cut_link(start_cluster):
    cluster = start_cluster(nodes=4, partitions=24)
    cuts = []
    with contextlib.closing(Ports()) as ports, contextlib.ExitStack() as stack:
        for node in (1, 2):
            put_behind_proxy(stack, cluster, node, ports.first + node, cuts)
        load_refunds(cluster)
        cluster.deploy("risk", RISK_SERVICE)
        cluster.await_healthy()
        eventually(lambda: all(each["leader"] == each["preferred"] for each in cluster.status()["partitions"]))
        ranking = cluster.call("risk/top-merchants", {**PERIOD, "k": 20}).ok()
        cuts.append({1, 2})
        time.sleep(3)
        assert cluster.call("risk/summary", PERIOD).status == 200
        headers = {"Tallyhost-Deadline-Ms": "3000"}
        answers = [
            cluster.request("POST", "/services/risk/top-merchants", {**PERIOD, "k": 20}, headers=headers, node=node)
            for node in (1, 2, 3, 4)
        ]
        assert [answer.status for answer in answers] == [200] * 4, answers[-1].body
        assert all(answer.json() == ranking for answer in answers)
