"""What the tests of changing columns share: the table `fees`, a service that reads it, and a model of both."""

from __future__ import annotations

import itertools
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from harness import ROOT, Cluster, Response, tallyhost

SMALL_BLOCKS = {"memory_table_rows": 32, "block_rows": 128, "compare_reuse_one_in": 1}
PATIENT = {"Tallyhost-Deadline-Ms": "10000"}
REUSE = "?reuse_names=true"
START = datetime(2026, 1, 1, tzinfo=UTC)
_serials = itertools.count()


@dataclass
class Column:
    """Its `tag` stays the same through all its names."""

    name: str
    type: str
    nullable: bool = False
    tag: int = field(default_factory=lambda: next(_serials))

    def spelled(self) -> dict[str, Any]:
        return {"name": self.name, "type": self.type, **({"nullable": True} if self.nullable else {})}


def first_columns() -> list[Column]:
    types = {"k": "int64", "note": "string", "n": "int32", "at": "timestamp", "kind": "string", "a": "int32"}
    return [Column(name, kind) for name, kind in {**types, "b": "int32", "price": "decimal(6,2)"}.items()]


def schema_of(columns: Iterable[Column], k: str = "k", n: str = "n", at: str = "at", **more: Any) -> dict[str, Any]:
    spelled = [column.spelled() for column in columns]
    return {"columns": spelled, "partition_by": k, "order_by": at, "primary_key": [k, n], **more}


def time_of(minute: int) -> str:
    return (START + timedelta(minutes=minute)).strftime("%Y-%m-%dT%H:%M:%SZ")


def refusal(response: Response) -> tuple[int, str]:
    return response.status, response.json().get("reason")


def ask(cluster: Cluster, sql: str) -> Any:
    return cluster.retrying("POST", "/v1/query", {"sql": sql}, headers=PATIENT).ok()["rows"]


def rename(cluster: Cluster, table: str, old: str, new: str, query: str = "", **options: Any) -> Response:
    return cluster.retrying("POST", f"/v1/tables/{table}/rename-column{query}", {"column": old, "name": new}, **options)


def drop(cluster: Cluster, table: str, name: str, **options: Any) -> Response:
    return cluster.retrying("POST", f"/v1/tables/{table}/drop-column", {"column": name}, **options)


def alter(cluster: Cluster, table: str, name: str, query: str = "", **fields: Any) -> Response:
    """Puts the table's schema with these fields of one column changed, or with that column added."""
    schema = cluster.retrying("GET", f"/v1/tables/{table}").ok()
    if not any(column["name"] == name for column in schema["columns"]):
        schema["columns"].append({"name": name, "nullable": True})
    next(column for column in schema["columns"] if column["name"] == name).update(fields)
    return cluster.retrying("PUT", f"/v1/tables/{table}{query}", schema)


@pytest.fixture(scope="session")
def services(tmp_path_factory: pytest.TempPathFactory) -> dict[str, Path]:
    """By the type as which each reads `a` and `b`."""
    built = {}
    for kind in ("int32", "int64"):
        folder = tmp_path_factory.mktemp(kind)
        source = (ROOT / "tests/services/fees.cc").read_text()
        (folder / "service.cc").write_text(source.replace("Fee = std::int32_t", f"Fee = std::{kind}_t"))
        built[kind] = folder / "fees.wasm"
        tallyhost("build", folder, "--output", built[kind])
    return built
