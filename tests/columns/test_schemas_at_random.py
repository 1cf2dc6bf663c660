"""Draws changes of columns, new schemas and swaps beside keyed writes through all nodes, and compares with a model.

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
        self.count, self.awake = 0, cluster.ids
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
            headers["Tallyhost-Losses"] = "0"  # Only a command may name a turn.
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
        self.swap()
        self.finish(request, rows, f"&turn={turn + 2}")

    # ---- Changes

    def swap(self, schema: Any = None) -> None:
        cluster, marks = self.cluster, self.cluster.retrying("GET", PATH, node=1).headers
        headers = {name: marks[name] for name in ("tallyhost-table-id", "tallyhost-table-version")}
        headers["Idempotency-Key"] = self.fresh_name()
        stage = cluster.retrying("POST", f"{PATH}/stages", schema, headers=headers, node=1).ok()["stage"]
        rows = [{"k": k, "line": line, "v": v, self.note: note} for (k, line), (v, note) in self.rows.items()]
        into = {"Tallyhost-Table-Id": str(stage), "Idempotency-Key": "all"}
        assert cluster.retrying("POST", f"{PATH}/rows", rows, headers=into, node=1).ok()["inserted"] == len(rows)
        if schema is None:
            self.repeat()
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

    def compare(self) -> None:
        def ask(sql: str) -> Any:
            node = self.draw.choice(self.cluster.ids)
            answer = self.cluster.retrying("POST", "/v1/query", {"sql": sql}, headers=PATIENT, node=node)
            assert answer.status == 200, answer.body
            return json.loads(answer.body, parse_float=Decimal)["rows"]

        nulls = sum(note is None for _, note in self.rows.values())
        assert ask(f"select count(*) as n from t where {self.note} is null") == [{"n": nulls}]
        stored = ask(f"select k, line, v, {self.note} as note from t limit 1000")
        assert len(stored) == len(self.rows)
        assert {(row["k"], int(row["line"])): (row["v"], row["note"]) for row in stored} == self.rows


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_drawn_schemas(start_cluster: StartCluster, seed: int) -> None:
    run = Run(start_cluster(gateways=3, partitions=6), seed)
    changes = [run.swap, run.new_schema, run.new_schema, run.allow_nulls, run.rename, run.add_or_drop]
    writes = [run.write, run.write, run.delete, run.delete, run.repeat, run.write_across_a_swap]
    run.write()
    run.behind_a_node(run.allow_nulls)
    for step in run.draw.choices(changes + writes, k=STEPS):
        is_missed = step in changes and run.draw.random() < 0.15
        print(step.__name__, is_missed, run.schema()["columns"])
        run.behind_a_node(step) if is_missed else step()
        run.compare()
