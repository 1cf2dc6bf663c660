"""The table and the service in services/payments."""

from __future__ import annotations

import shutil
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from harness import ROOT, Cluster, tallyhost


class Payment(NamedTuple):
    account: int
    ts: int
    amount: int = 1
    card: int = 0
    payee: str = "shop"
    disputed: int = 0


def build(folder: Path) -> Path:
    shutil.copytree(ROOT / "tests" / "services" / "payments", folder / "payments")
    tallyhost("build", folder / "payments")
    return folder / "payments" / "payments.wasm"


def insert(cluster: Cluster, rows: Iterable[Payment]) -> None:
    lines = "".join(",".join(map(str, row)) + "\n" for row in (Payment._fields, *rows))
    cluster.retrying("POST", "/v1/tables/pay/rows", lines, headers={"Content-Type": "text/csv"}).ok()


def serve(cluster: Cluster, wasm: Path, rows: Iterable[Payment]) -> Cluster:
    kinds = {"payee": "string", "disputed": "bool"}
    columns = [{"name": name, "type": kinds.get(name, "int64")} for name in Payment._fields]
    keys = {"partition_by": "account", "order_by": "ts", "primary_key": ["account", "ts"]}
    cluster.create_table("pay", {"columns": columns, **keys})
    insert(cluster, rows)
    cluster.deploy("payments", wasm)
    return cluster
