"""Clients work under faults, the cluster is destroyed, and its archive is restored to random times.

Each client makes one request after another on a table of its own. So a restored table must be as the client's model was
after some step: one between the last that was answered before the chosen time, and the last that was sent before it.
"""

import copy
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pytest
from archives import utc
from conftest import StartCluster
from harness import RISK_SERVICE, ROOT, Cluster, Response, eventually

ACTIVITY = json.loads((ROOT / "examples/risk/activity.json").read_text())
SEEDS = range(int(os.environ.get("TH_SEEDS", "2")))
ACCOUNTS = range(8)
PARTITIONS = 6
FAULTS = 8
RESTORES = 6
OLD, NEW = "2001-01-01T00:00:00Z", utc(time.time())
QUESTION = {"from": "2000-01-01T00:00:00Z", "to": "2100-01-01T00:00:00Z"}
SLACK_S = 0.05  # Between the nodes' epochs and the time that they stand for.


@dataclass
class Table:
    added: list[str]  # Columns, named after their step, so that no two tables look alike.
    retention_s: int = 0
    rows: dict[tuple[int, int], tuple[str, int]] = field(default_factory=dict)

    def schema(self) -> dict[str, Any]:
        added = [{"name": name, "type": "int64", "nullable": True} for name in self.added]
        return {**ACTIVITY, "columns": ACTIVITY["columns"] + added, "retention_s": self.retention_s}

    def admits(self, seen: "Table") -> bool:
        """Under a retention, any of the old rows may have gone."""
        lasting = {key: row for key, row in self.rows.items() if not (self.retention_s and row[0] == OLD)}
        same = (seen.added, seen.retention_s) == (self.added, self.retention_s)
        return same and lasting.items() <= seen.rows.items() <= self.rows.items()


@dataclass
class Step:
    request: tuple[str, str, Any]
    key: str
    sent: float
    answered: float
    answer: Response
    table: Table | None  # Afterwards.


def read_table(cluster: Cluster, name: str, node: int = 1) -> Table | None:
    definition = cluster.retrying("GET", f"/v1/tables/{name}", node=node)
    if definition.status == 404:
        return None
    added = [column["name"] for column in definition.ok()["columns"][len(ACTIVITY["columns"]) :]]
    table = Table(added, definition.ok().get("retention_s", 0))
    for account in ACCOUNTS:
        for row in cluster.retrying("GET", f"/v1/tables/{name}/rows?key={account}", node=node).ok()["rows"]:
            table.rows[account, row["txn_id"]] = (row["ts"], row["amount"])
    return table


class Client:
    def __init__(self, cluster: Cluster, name: str, seed: int) -> None:
        self.cluster, self.name, self.path = cluster, name, f"/v1/tables/{name}"
        self.random, self.nodes = random.Random(f"{seed} {name}"), random.Random(seed)
        self.table: Table | None = None
        self.steps: list[Step] = []
        self.epoch = 0

    def send(self, *request: Any) -> Response:
        """The model has been changed already."""

        def attempt() -> Response | None:
            headers = {"Idempotency-Key": key, "Tallyhost-Epoch": str(self.epoch)}
            answer = self.cluster.request(*request, headers=headers, node=self.nodes.choice(self.cluster.ids))
            return None if answer.retryable else answer

        key, sent = f"{self.name}-{len(self.steps)}", time.time()
        answer = eventually(attempt, key)
        assert answer and answer.status < 300, answer
        self.epoch = max(self.epoch, int(answer.headers.get("tallyhost-epoch", 0)))
        self.steps.append(Step(request, key, sent, time.time(), answer, copy.deepcopy(self.table)))
        return answer

    def work(self, ended: threading.Event) -> None:
        while not ended.wait(0.005):
            if self.table is None:
                self.table = Table([f"c{len(self.steps)}"])
                self.send("PUT", self.path, self.table.schema())
            acts = {self.write: 60, self.delete: 15, self.call: 15, self.widen: 1, self.expire: 1, self.drop: 1}
            self.random.choices(list(acts), list(acts.values()))[0](self.table)

    def write(self, table: Table) -> None:
        rule, account = self.random.choice(["skip", "replace", "update"]), self.random.choice(ACCOUNTS)
        rows = []
        for txn in self.random.sample(range(6), 2):
            ts, amount = self.random.choice([OLD, NEW, NEW]), len(self.steps)
            rest = {"merchant_id": 1, "kind": "purchase", "country": "GB", "risk_score": 0}
            rows.append({"account_id": account, "txn_id": txn, "ts": ts, "amount": amount, **rest})
            if rule != "skip" or (account, txn) not in table.rows:
                table.rows[account, txn] = (ts, amount)
        self.send("POST", f"{self.path}/rows?on_conflict={rule}", rows)

    def delete(self, table: Table) -> None:
        account, txn = self.random.choice(ACCOUNTS), self.random.choice([None, 0, 1, 2])
        table.rows = {key: row for key, row in table.rows.items() if key[0] != account or txn not in (None, key[1])}
        if txn is None:
            self.send("DELETE", f"{self.path}/rows?key={account}", None)
        else:
            self.send("POST", f"{self.path}/deletions", [{"account_id": account, "txn_id": txn}])

    def call(self, table: Table) -> None:
        if self.name == "activity":
            answer = self.send("POST", "/services/risk/summary", QUESTION).json()
            assert answer["sum"] == sum(amount for _, amount in table.rows.values())

    def widen(self, table: Table) -> None:
        table.added.append(f"c{len(self.steps)}")
        self.send("PUT", self.path, table.schema())

    def expire(self, table: Table) -> None:
        table.retention_s = 86400
        self.send("PUT", self.path, table.schema())
        table.rows = {key: row for key, row in table.rows.items() if row[0] != OLD}
        eventually(lambda: read_table(self.cluster, self.name) == table, "the old rows to expire")
        table.retention_s = 0
        self.send("PUT", self.path, table.schema())

    def drop(self, _table: Table) -> None:
        self.table = None
        self.send("DELETE", self.path, None)

    def check(self, restored: Cluster, at: float) -> None:
        seen = read_table(restored, self.name)
        least = sum(step.answered < at - SLACK_S for step in self.steps)
        most = sum(step.sent < at + SLACK_S for step in self.steps)
        models = [None, *(step.table for step in self.steps)]
        fitting = [
            done
            for done in range(least, most + 1)
            if (model.admits(seen) if (model := models[done]) and seen else model == seen)
        ]
        assert fitting, f"{self.name} is {seen}, and after steps {least} to {most} it was {models[least : most + 1]}"
        for number, step in enumerate(self.steps):
            if "tallyhost-call-id" in step.answer.headers and number >= fitting[-1]:
                assert restored.retrying("GET", f"/v1/calls/{step.answer.headers['tallyhost-call-id']}").status == 404
        # The keys of a dropped table's writes went with it.
        created = max(done for done in range(fitting[0] + 1) if models[done] is None)
        for number, step in enumerate(self.steps[: fitting[0]]):
            if number >= created or not step.request[1].startswith(f"{self.path}/"):
                again = restored.retrying(*step.request, headers={"Idempotency-Key": step.key})
                assert again.status == step.answer.status, (step, again)
                assert again.headers.get("tallyhost-call-id") == step.answer.headers.get("tallyhost-call-id")
                assert step.request[1] == self.path or again.body == step.answer.body, (step, again)
        assert read_table(restored, self.name) == seen, "a repeat has changed the table"


def strike(cluster: Cluster, draw: random.Random) -> None:
    fault = draw.choice(["kill", "kill the keeper", "pause", "pause the keeper", "kill all"])
    node = draw.choice(cluster.ids)
    if "keeper" in fault:
        node = eventually(lambda: cluster.status()["catalog"]["leader"], "a leader")
    nodes = cluster.ids if fault == "kill all" else [node]
    cluster.pause(node) if "pause" in fault else cluster.kill(*nodes)
    time.sleep(draw.uniform(0.2, 2))
    for each in nodes:
        cluster.resume(each) if "pause" in fault else cluster.start(each)
    time.sleep(draw.uniform(0.2, 2))


@pytest.mark.parametrize("seed", SEEDS)
def test_every_restored_state_is_one_that_the_cluster_had(
    start_cluster: StartCluster, tmp_path: Path, seed: int
) -> None:
    source = start_cluster(
        nodes=4, partitions=PARTITIONS, limits={"expire_rows_interval": "300ms", "archive_log_bytes": "64KiB"}
    )
    clients = [Client(source, name, seed) for name in ("activity", "second", "third")]
    clients[0].table = Table([])
    clients[0].send("PUT", "/v1/tables/activity", ACTIVITY)
    source.deploy("risk", RISK_SERVICE)
    draw, ended, folder = random.Random(seed), threading.Event(), tmp_path / "archive"
    with ThreadPoolExecutor() as pool:
        workers = [pool.submit(client.work, ended) for client in clients]
        try:
            source.cli("archive", "start", folder)
            began = time.time()
            for number in range(FAULTS):
                strike(source, draw)
                if number == FAULTS // 2:
                    source.cli("backup", tmp_path / "backup")
            covered = time.time()
            source.cli("archive", "start", folder)  # Waits until it has caught up.
            time.sleep(draw.uniform(0, 1))
        finally:
            ended.set()
    for worker in workers:
        worker.result()
    source.kill(*source.ids)

    times = [datetime.fromtimestamp(draw.uniform(began, covered), UTC).isoformat() for _ in range(RESTORES)]
    states = [[tmp_path / "backup"], [folder], *([folder, "--to", at] for at in times)]
    for arguments, partitions in [*((state, PARTITIONS) for state in states), (states[0], 17), (states[-1], 4)]:
        target = start_cluster(nodes=1, partitions=partitions, limits={"expire_rows_interval": "1000h"})
        at = datetime.fromisoformat(target.cli("restore", *arguments).stdout.split(" of ")[1].split()[0])
        assert (
            at.timestamp() >= covered - SLACK_S
            if arguments == [folder]
            else len(arguments) == 1 or at.isoformat() in times
        )
        for client in clients:
            client.check(target, at.timestamp())
        target.down()
