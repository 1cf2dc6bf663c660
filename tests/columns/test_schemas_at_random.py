"""Draws changes of columns, new schemas, swaps, purges and rescues beside keyed writes through all nodes, and compares
with a model.

The first request after a change often waits on a node that was paused while the change was made.
"""

from __future__ import annotations

import json
import os
from collections.abc import Callable
from dataclasses import dataclass
from decimal import Decimal
from random import Random
from typing import Any

import pytest
from conftest import StartCluster
from fees import PATIENT, alter, drop, refusal, rename
from harness import Cluster, Response, connect, receive

FIRST, LAST = map(int, os.environ.get("TALLYHOST_SCHEMA_SEEDS", "1-2").split("-"))
STEPS = 40
PATH = "/v1/tables/t"
Key = tuple[int, int]
Rows = dict[Key, tuple[int, str | None]]  # With the version and the note.


@dataclass
class Request:
    path: str
    body: str
    key: str
    answer: Any = None
    predates_schema: bool = False


class Run:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.draw = cluster, Random(seed)
        self.order, self.line_type = ["k", "line", "v", "note"], "int64"
        self.note, self.has_nulls, self.has_spare = "note", False, False
        self.rows: Rows = {}
        self.deleted: dict[Key, int] = {}
        self.requests: list[Request] = []
        self.count, self.awake, self.losses = 0, cluster.ids, "0"
        cluster.create_table("t", self.schema())

    def schema(self) -> dict[str, Any]:
        kinds = {
            "line": {"type": self.line_type},
            "note": {"name": self.note, "type": "string", "nullable": self.has_nulls},
        }
        columns = [{"name": name, "type": "int64", **kinds.get(name, {})} for name in self.order]
        return {"columns": columns, "partition_by": "k", "primary_key": ["k", "line"], "version_by": "v"}

    def fresh_name(self) -> str:
        self.count += 1
        return f"n{self.count}"

    # ---- Writes

    def some_rows(self) -> Rows:
        """Another scale turns the units of one of these lines into those of another."""
        draw, newest = self.draw, len(self.requests) // 2 + 2
        keys = [(draw.randrange(12), draw.choice([1, 10, 100])) for _ in range(20)]
        return {key: (draw.randrange(newest), draw.choice(["", "a", "b"])) for key in keys}

    def prepare(self, path: str, rows: Rows) -> Request:
        lines = "".join(f"{k},{line},{version},{note}\n" for (k, line), (version, note) in rows.items())
        return Request(path, f"k,line,v,{self.note}\n{lines}", self.fresh_name())

    def send(self, request: Request, query: str = "") -> Response:
        headers = {"Content-Type": "text/csv", "Idempotency-Key": request.key}
        if query:
            headers["Tallyhost-Losses"] = self.losses  # Only a command may name a turn.
        node = self.draw.choice(self.awake)
        return self.cluster.retrying("POST", f"{PATH}/{request.path}{query}", request.body, headers=headers, node=node)

    def store(self, rows: Rows) -> int:
        """Returns how many are new."""
        before = len(self.rows)
        for key, (version, note) in rows.items():
            if version > self.rows.get(key, (self.deleted.get(key, -1),))[0]:
                self.rows[key] = (version, note or None if self.has_nulls else note)
        return len(self.rows) - before

    def finish(self, request: Request, rows: Rows, query: str = "") -> None:
        request.answer = self.send(request, query).ok()
        assert request.answer["inserted"] == self.store(rows)
        self.requests.append(request)

    def write(self) -> None:
        rows = self.some_rows()
        self.finish(self.prepare("rows?on_conflict=replace", rows), rows)

    def delete(self) -> None:
        rows = self.some_rows()
        request = self.prepare("deletions", rows)
        request.answer = self.send(request).ok()
        self.requests.append(request)
        for key, (version, _) in rows.items():
            self.deleted[key] = max(version, self.deleted.get(key, -1))
            if key in self.rows and self.rows[key][0] <= version:
                del self.rows[key]

    def erase(self) -> None:
        """Deletes a partition key, or some rows whatever their versions."""
        k, headers = self.draw.randrange(12), {"Idempotency-Key": self.fresh_name()}
        keys = [key for key in self.rows if key[0] == k]
        if self.draw.random() < 0.5:
            request: tuple[str, str, Any] = ("DELETE", f"{PATH}/rows?key={k}", None)
        else:
            keys = self.draw.sample(sorted(self.rows), min(3, len(self.rows)))
            request = ("POST", f"{PATH}/deletions", [{"k": k, "line": line} for k, line in keys])
        answer = self.cluster.retrying(*request, headers=headers, node=self.draw.choice(self.awake))
        assert answer.ok() == {"deleted": len(keys)}
        self.deleted.update({key: self.rows.pop(key)[0] for key in keys})

    def repeat(self) -> None:
        for request in self.draw.sample(self.requests, min(4, len(self.requests))):
            answer = self.send(request)
            if request.predates_schema:
                assert answer.status in (400, 409, 422), answer.body
            else:
                assert answer.ok() == request.answer

    def write_across_a_swap(self) -> None:
        """A later turn in one partition cuts the first try short."""
        rows = self.some_rows()
        rival = dict([next(iter(rows.items()))])
        turn = 10 * (self.count + 1)
        self.finish(self.prepare("rows?on_conflict=replace", rival), rival, f"&turn={turn + 1}")
        request = self.prepare("rows?on_conflict=replace", rows)
        assert refusal(self.send(request, f"&turn={turn}")) == (409, "overtaken")
        self.swap(may_erase=False)  # That would keep the versions of rows which the model lacks.
        self.finish(request, rows, f"&turn={turn + 2}")

    # ---- Changes

    def swap(self, schema: Any = None, *, may_erase: bool = True) -> None:
        cluster, marks = self.cluster, self.cluster.retrying("GET", PATH, node=1).headers
        headers = {name: marks[name] for name in ("tallyhost-table-id", "tallyhost-table-version")}
        headers["Idempotency-Key"] = self.fresh_name()
        stage = cluster.retrying("POST", f"{PATH}/stages", schema, headers=headers, node=1).ok()["stage"]
        rows = [{"k": k, "line": line, "v": v, self.note: note} for (k, line), (v, note) in self.rows.items()]
        into = {"Tallyhost-Table-Id": str(stage), "Idempotency-Key": "all"}
        if schema is None and may_erase and self.draw.random() < 0.5:
            self.erase()
        filled = cluster.retrying("POST", f"{PATH}/rows", rows, headers=into, node=1).ok()
        assert filled["inserted"] == len(self.rows)
        if schema is None:
            self.repeat()
            self.draw.choice([self.erase if may_erase else self.delete, self.delete])()
        cluster.retrying("POST", f"{PATH}/stages/{stage}/swap", node=1).ok()

    def new_schema(self) -> None:
        self.order = self.draw.choice(
            [order for _ in range(9) if (order := self.draw.sample(self.order, 4)) != self.order]
        )
        self.line_type = self.draw.choice(["int32", "int64", "decimal(9,1)", "decimal(12,2)"])
        self.has_nulls, self.has_spare = self.draw.random() < 0.3, False
        self.rows = {key: (v, note if self.has_nulls else note or "") for key, (v, note) in self.rows.items()}
        self.swap(self.schema())
        for request in self.requests:
            request.predates_schema = True

    def allow_nulls(self) -> None:
        alter(self.cluster, "t", self.note, nullable=True).ok()
        self.has_nulls = True

    def rename(self) -> None:
        name = self.fresh_name()
        rename(self.cluster, "t", self.note, name).ok()
        self.note = name

    def add_or_drop(self) -> None:
        (drop(self.cluster, "t", "spare") if self.has_spare else alter(self.cluster, "t", "spare", type="int32")).ok()
        self.has_spare = not self.has_spare

    def purge(self) -> None:
        self.cluster.cli("table", "purge", "t")

    def rescue(self) -> None:
        """The last data node's disk has all the writes, and in half of the rescues misses a swap."""
        cluster, status = self.cluster, self.cluster.await_healthy()
        *lost, survivor = sorted(status["partitions"][0]["replicas"])
        self.purge()  # It waits for every replica.
        misses_swap = self.draw.random() < 0.5
        before = (dict(self.rows), dict(self.deleted), list(self.requests))
        if misses_swap:
            cluster.kill(survivor)
            self.awake = [node for node in cluster.ids if node != survivor]
            self.swap()
            self.awake = cluster.ids
        cluster.kill(*lost)
        for node in lost:
            cluster.wipe(node)
        for node in [*lost, survivor] if misses_swap else lost:
            cluster.start(node)
        cluster.cli("declare-lost", *lost, "--yes", "--keep-tokens")
        cluster.await_healthy()
        self.purge()
        self.losses = cluster.retrying("GET", PATH).headers["tallyhost-losses"]
        self.rows, self.deleted, self.requests = before
        others = {table["name"] for table in cluster.retrying("GET", "/v1/tables").ok()["tables"]} - {"t"}
        assert len(others) == misses_swap
        if not misses_swap:
            self.compare()
        for name in others:
            self.compare(name)
            cluster.retrying("DELETE", f"/v1/tables/{name}").ok()
        self.swap(may_erase=False)  # The table may lack the model's rows until then.

    def behind_a_node(self, change: Callable[[], None]) -> None:
        cluster, late = self.cluster, self.cluster.ids[-1]
        cluster.pause(late)
        self.awake = cluster.ids[:-1]
        change()
        self.awake = cluster.ids
        rows = self.some_rows()
        request = self.prepare("rows?on_conflict=replace", rows)
        headers = {
            "Authorization": f"Bearer {cluster.token}",
            "Content-Type": "text/csv",
            "Idempotency-Key": request.key,
        }
        connection = connect(cluster.url(late))
        connection.request("POST", f"{PATH}/{request.path}", request.body, headers)
        cluster.resume(late)
        assert receive(connection).status in (200, 503, 504)
        connection.close()
        self.finish(request, rows)

    def compare(self, table: str = "t") -> None:
        def ask(sql: str) -> Any:
            node = self.draw.choice(self.cluster.ids)
            answer = self.cluster.retrying("POST", "/v1/query", {"sql": sql}, headers=PATIENT, node=node)
            assert answer.status == 200, answer.body
            return json.loads(answer.body, parse_float=Decimal)["rows"]

        nulls = sum(note is None for _, note in self.rows.values())
        assert ask(f"select count(*) as n from {table} where {self.note} is null") == [{"n": nulls}]
        stored = ask(f"select k, line, v, {self.note} as note from {table} limit 1000")
        assert len(stored) == len(self.rows)
        assert {(row["k"], int(row["line"])): (row["v"], row["note"]) for row in stored} == self.rows


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_drawn_schemas(start_cluster: StartCluster, seed: int) -> None:
    run = Run(start_cluster(gateways=3, partitions=6), seed)
    changes = [run.swap, run.new_schema, run.new_schema, run.allow_nulls, run.rename, run.add_or_drop]
    writes = [run.write, run.write, run.delete, run.delete, run.repeat, run.write_across_a_swap, run.erase]
    run.write()
    run.behind_a_node(run.allow_nulls)
    steps = [*run.draw.choices(changes + writes, k=STEPS), run.purge, run.rescue, run.rescue]
    run.draw.shuffle(steps)
    for step in steps:
        is_missed = step in changes and run.draw.random() < 0.15
        print(step.__name__, is_missed, run.schema()["columns"])
        run.behind_a_node(step) if is_missed else step()
        run.compare()
