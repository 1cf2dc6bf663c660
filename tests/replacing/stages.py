"""A table whose rows tell their generation, and its stages, driven over HTTP as the commands drive them."""

from __future__ import annotations

import itertools
from collections.abc import Iterable, Mapping
from typing import Any

from harness import Cluster, Response

SCHEMA: dict[str, Any] = {
    "columns": [{"name": "id", "type": "int64"}, {"name": "generation", "type": "int64"}],
    "partition_by": "id",
    "primary_key": ["id"],
}
ROWS = 100

_numbers = itertools.count()


def rows_of(generation: int, ids: Iterable[int] = range(ROWS)) -> list[dict[str, int]]:
    return [{"id": key, "generation": generation} for key in ids]


def refusal(response: Response) -> tuple[int, str]:
    return response.status, response.json().get("reason")


class Table:
    def __init__(self, cluster: Cluster, name: str | None = None, schema: Mapping[str, Any] | None = SCHEMA) -> None:
        """It starts with the rows of generation 0. Without a schema, it is one that exists."""
        self.cluster, self.name = cluster, name or f"t{next(_numbers)}"
        self.path = f"/v1/tables/{self.name}"
        if schema:
            cluster.create_table(self.name, schema)
            cluster.insert(self.name, rows_of(0))

    def send(self, method: str, path: str = "", body: Any = None, **options: Any) -> Response:
        return self.cluster.retrying(method, self.path + path, body, **options)

    def marks(self) -> dict[str, str]:
        """The headers that come with its schema, without their prefix."""
        return {name.removeprefix("tallyhost-"): value for name, value in self.send("GET").headers.items()}

    def query(self) -> dict[str, str]:
        return {"sql": f"select generation, count(*) as rows from {self.name} group by generation"}

    def counts(self, **options: Any) -> dict[int, int]:
        """The number of rows of each generation."""
        headers = {"Tallyhost-Deadline-Ms": "10000"}
        answer = self.cluster.retrying("POST", "/v1/query", self.query(), headers=headers, **options).ok()
        return {row["generation"]: row["rows"] for row in answer["rows"]}

    def try_to_begin(self, query: str = "", key: str | None = None, **options: Any) -> Response:
        marks = self.marks()
        headers = {f"Tallyhost-{name}": marks[name] for name in ("table-id", "table-version")}
        headers["Idempotency-Key"] = key or f"begin-{next(_numbers)}"
        return self.send("POST", f"/stages{query}", headers=headers, **options)

    def stage(self, generation: int, query: str = "", **options: Any) -> Stage:
        """Begins a stage, and fills it."""
        stage = Stage(self, self.try_to_begin(query, **options).ok()["stage"], options)
        stage.write(rows_of(generation)).ok()
        return stage


class Stage:
    def __init__(self, table: Table, number: int, options: Mapping[str, Any]) -> None:
        self.table, self.id, self._options = table, number, options

    def write(self, rows: list[dict[str, Any]]) -> Response:
        return self.table.send("POST", "/rows", rows, headers={"Tallyhost-Table-Id": str(self.id)}, **self._options)

    def send(self, method: str, step: str = "") -> Response:
        headers = {"Idempotency-Key": f"step-{next(_numbers)}"}
        return self.table.send(method, f"/stages/{self.id}{step}", headers=headers, **self._options)

    def swap(self) -> Response:
        return self.send("POST", "/swap")
