"""Reads the folder that `tallybench export` wrote."""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow  # type: ignore[import-untyped]
from numpy.typing import NDArray

TOP_K = 20
SCAN_BATCH_ROWS = 122_880
COLUMN_NAMES = ("txn_id", "account_id", "ts", "merchant_id", "amount", "kind", "country", "risk_score")

Column = NDArray[Any]
# (kind number, count, sum, min, max) for a summary, or (id, value) in order for a top list.
Rows = Sequence[Sequence[Any]]


@dataclass(frozen=True)
class Call:
    type: str
    route: str
    from_us: int
    to_us: int
    accounts: list[int] | None = None
    min_amount: int | None = None
    min_risk: int | None = None
    country: int | None = None

    @property
    def group_column(self) -> str | None:
        """What a top list ranks; None for a summary."""
        return {"top-accounts": "account_id", "top-merchants": "merchant_id"}.get(self.route)

    def sql_filter(self) -> str:
        filters = {"amount >=": self.min_amount, "risk_score >=": self.min_risk, "country =": self.country}
        return next((f"{test} {value}" for test, value in filters.items() if value is not None), "1 = 1")

    def sql_condition(self) -> str:
        """The window and the filter. Each peer has its own best way to name the accounts."""
        return f"ts >= {self.from_us} AND ts < {self.to_us} AND {self.sql_filter()}".removesuffix(" AND 1 = 1")


class Workload:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.kinds: list[str] = json.loads((folder / "ledger.json").read_text())["kinds"]
        self.columns: dict[str, Column] = {n: np.load(folder / f"{n}.npy", mmap_mode="r") for n in COLUMN_NAMES}

    def calls(self, traffic: str) -> tuple[list[Call], list[Any]]:
        """The calls of one traffic, and the oracle's answers to the first few."""
        stored = json.loads((self.folder / f"{traffic}.json").read_text())
        calls = []
        for fields in stored["calls"]:
            accounts = stored["lists"][fields.pop("list")] if "list" in fields else None
            calls.append(Call(accounts=accounts, **fields))
        return calls, stored["answers"]

    def as_table(self) -> Any:
        """In Arrow's form, in batches that several threads can share."""
        whole = pyarrow.table({name: np.asarray(column) for name, column in self.columns.items()})
        return pyarrow.Table.from_batches(whole.to_batches(SCAN_BATCH_ROWS))

    def shards(self, count: int) -> list[Column]:
        """Each shard's row numbers. An account lives on shard `account_id % count`."""
        owners = (self.columns["account_id"] % count).astype(np.uint16)
        return np.split(np.argsort(owners, kind="stable"), np.bincount(owners, minlength=count).cumsum()[:-1])

    def as_answer(self, call: Call, rows: Rows) -> dict[str, Any]:
        """Puts a peer's rows into the risk service's form."""
        numbers = [[int(value) for value in row] for row in rows]
        if call.group_column:
            return {"top": [{call.group_column: key, "sum": total} for key, total in numbers]}
        kinds, counts, sums, lows, highs = zip(*numbers, strict=True) if numbers else ((),) * 5
        by_kind = {self.kinds[k]: {"count": n, "sum": s} for k, n, s in zip(kinds, counts, sums, strict=True)}
        extremes = {"min": min(lows, default=None), "max": max(highs, default=None)}
        return {"count": sum(counts), "sum": sum(sums), "by_kind": by_kind} | extremes
