"""A top that fits its cap on keys on four hosts is answered, or refused with 503, while one of them is away."""

import json
import random
import time

from harness import RISK_SERVICE, ROOT, eventually

START_S = 1_767_225_600
ROWS, MERCHANTS, CAP = 45_000, 20_000, 16_000


def stamp(second):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(START_S + second))


def load(cluster):
    """One row a second, with flat totals. No host has as many merchants as the cap, but the whole table has."""
    cluster.create_table("activity", json.loads((ROOT / "examples/risk/tables/activity.json").read_text()))
    draw = random.Random(1).randrange
    lines = ["txn_id,account_id,ts,merchant_id,amount,kind,country,risk_score\n"]
    for txn in range(ROWS):
        amount = draw(1, 10**4) * (-1 if draw(100) < 40 else 1)
        lines.append(f"{txn},{draw(10**5)},{stamp(txn)},{draw(MERCHANTS)},{amount},purchase,GB,0\n")
    cluster.retrying("POST", "/v1/tables/activity/rows", "".join(lines), headers={"Content-Type": "text/csv"}).ok()


def test_the_rounds_of_a_top_fit_its_cap_while_a_node_is_away(start_cluster):
    cluster = start_cluster(nodes=4, partitions=24, limits={"default_budget.keys": CAP})
    load(cluster)
    cluster.deploy("risk", RISK_SERVICE)
    eventually(lambda: all(each["leader"] == each["preferred"] for each in cluster.await_healthy()["partitions"]))

    def top(seconds):
        return cluster.call("risk/top-merchants", {"from": stamp(0), "to": stamp(seconds), "k": 5})

    answered = [seconds for seconds in range(33_000, ROWS, 500) if all(top(seconds).status == 200 for _ in range(3))]
    assert answered
    cluster.kill(1)
    time.sleep(2)
    refusals = {seconds: answer.json()["detail"] for seconds in answered if (answer := top(seconds)).status != 200}
    assert not refusals
