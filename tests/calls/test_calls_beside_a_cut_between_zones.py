"""Two of three zones lose their link, and both still reach the third. Writes go through it, and so must calls."""

import contextlib
import itertools
import json
import time

from harness import RISK_SERVICE, ROOT, Ports, eventually
from test_rescue_past_heard_nodes import put_behind_proxy

PERIOD = {"from": "2026-01-01T00:00:00Z", "to": "2026-02-01T00:00:00Z"}
ROW = {"txn_id": 1, "ts": "2026-01-05T09:00:00Z", "merchant_id": 7, "amount": 5, "kind": "purchase", "country": "GB"}
ROWS = [{**ROW, "account_id": account, "risk_score": 0} for account in range(500)]


def test_calls_go_around_a_cut_between_two_zones(start_cluster):
    cluster = start_cluster(nodes=6, zones=3, partitions=24)
    zones = {}
    for node in cluster.status()["nodes"]:
        zones.setdefault(node["zone"], []).append(node["id"])
    first, second, third = (zones[name] for name in sorted(zones))
    cuts = []
    with contextlib.closing(Ports()) as ports, contextlib.ExitStack() as stack:
        for node in first + second:
            put_behind_proxy(stack, cluster, node, ports.first + node, cuts)
        cluster.create_table("activity", json.loads((ROOT / "examples/risk/tables/activity.json").read_text()))
        cluster.deploy("risk", RISK_SERVICE)

        def leaders_are_home():
            status = cluster.await_healthy()
            return all(each["leader"] == each["preferred"] for each in status["partitions"] + status["result_groups"])

        eventually(leaders_are_home, "the leaders to return")
        cuts += [set(pair) for pair in itertools.product(first, second)]
        time.sleep(3)
        for node in cluster.ids:
            cluster.insert("activity", ROWS, node=node)

        def is_answered(key):
            headers = {"Tallyhost-Deadline-Ms": "1000", "Idempotency-Key": key}
            doors = (first[0], second[0], third[0])
            path = "/services/risk/summary"
            return any(cluster.request("POST", path, PERIOD, headers=headers, node=n).status == 200 for n in doors)

        assert [key for key in map(str, range(12)) if not is_answered(key)] == []
