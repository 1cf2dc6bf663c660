"""A client copies a table into a stage and swaps it in, again and again, while others write and nodes fail.

The copy is read after its stage has opened. So the swaps must be invisible: every acknowledged row stays until it is
deleted, and every deleted one stays away. TH_SWAPS=n makes a longer run.
"""

import itertools
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from conftest import StartCluster
from harness import Cluster, Response, eventually

SCHEMA = {"columns": [{"name": "k", "type": "int64"}], "partition_by": "k", "primary_key": ["k"]}
PATH = "/v1/tables/t"
BUCKETS = 1000


class Run:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.stop = threading.Event()
        self.numbers = itertools.count()
        self.unanswered: set[int] = set()  # A try of their insert got no final answer, and may apply after a refusal.

    def post(self, path: str, keys: list[int], draw: random.Random, **headers: str) -> Response:
        """Sends it to any node, under one key, until it gets a final answer."""
        headers["Idempotency-Key"] = str(next(self.numbers))

        tries = itertools.count()

        def attempt() -> Response | None:
            if next(tries) > 0 and path == "rows" and "Tallyhost-Table-Id" not in headers:
                self.unanswered.update(keys)
            rows, node = [{"k": key} for key in keys], draw.choice(self.cluster.ids)
            answer = self.cluster.request("POST", f"{PATH}/{path}", rows, headers=headers, node=node)
            return None if answer.retryable else answer

        answer = eventually(attempt, "a final answer")
        assert answer is not None
        return answer

    def write(self, seed: int) -> set[int]:
        """Returns the rows that it has left. Each write has one row, so a refused one has stored nothing."""
        draw, kept = random.Random(seed), set[int]()
        while not self.stop.wait(0.02):
            if kept and draw.random() < 0.03:
                key = draw.choice(sorted(kept))
                assert self.post("deletions", [key], draw).ok() == {"deleted": 1}
                kept.remove(key)
                continue
            answer = self.post("rows", [key := next(self.numbers)], draw)
            assert answer.status == 200 or answer.json()["reason"] == "being_replaced", answer.body
            if answer.status == 200:
                kept.add(key)
                self.unanswered.discard(key)
        return kept

    def fail_nodes(self) -> None:
        draw = random.Random(0)
        while not self.stop.wait(0.3):
            node = draw.choice(self.cluster.ids[1:])
            if draw.random() < 0.7:
                self.cluster.pause(node)
                time.sleep(draw.uniform(0.1, 1.5))
                self.cluster.resume(node)
            else:
                self.cluster.kill(node)
                self.cluster.start(node)
                self.cluster.await_healthy()

    def keys(self) -> set[int]:
        found: list[Any] = []
        for first in range(0, next(self.numbers) + 1, BUCKETS):
            sql = f"select k from t where k >= {first} and k < {first + BUCKETS} group by k order by k limit {BUCKETS}"
            found += self.cluster.retrying("POST", "/v1/query", {"sql": sql}, node=1).ok()["rows"]
        return {row["k"] for row in found}

    def swap_for_a_copy(self, draw: random.Random) -> bool:
        """False if the stage was given up."""
        described = self.cluster.retrying("GET", PATH, node=1).headers
        headers = {name: described[name] for name in ("tallyhost-table-id", "tallyhost-table-version")}
        begun = self.cluster.retrying("POST", f"{PATH}/stages", headers=headers, node=1)
        if begun.status != 200:
            assert begun.json()["reason"] == "stage_gone", begun.body
            return False
        stage = str(begun.ok()["stage"])
        # No swap would end if a delete cancelled it, and this row would stay if a delete did not bar it.
        barred = next(self.numbers)
        assert self.post("deletions", [barred], draw).ok() == {"deleted": 0}
        filled = self.post("rows", [*sorted(self.keys()), barred], draw, **{"Tallyhost-Table-Id": stage})
        swapped = self.cluster.retrying("POST", f"{PATH}/stages/{stage}/swap", node=1)
        assert (filled.status, swapped.status) in {(200, 200), (200, 409), (404, 409)}, (filled.body, swapped.body)
        return swapped.status == 200


def test_a_swap_for_a_copy_changes_nothing(start_cluster: StartCluster) -> None:
    cluster = start_cluster(nodes=3, gateways=2)
    cluster.create_table("t", SCHEMA)
    run, draw, swaps = Run(cluster), random.Random(1), 0
    with ThreadPoolExecutor() as pool:
        writers, faults = [pool.submit(run.write, seed) for seed in range(4)], pool.submit(run.fail_nodes)
        try:
            while swaps < int(os.environ.get("TH_SWAPS", "6")) and not any(each.done() for each in [*writers, faults]):
                time.sleep(0.1)
                swaps += run.swap_for_a_copy(draw)
        finally:
            run.stop.set()
        faults.result()
        kept = set().union(*(writer.result() for writer in writers))
    assert kept
    assert run.keys() - run.unanswered == kept
