"""Reads the folder that `tallybench export` wrote."""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

TOP_K = 20
COLUMN_NAMES = ("txn_id", "account_id", "ts", "merchant_id", "amount", "kind", "country", "risk_score")

Column = NDArray[Any]
# (kind number, count, sum, min, max) for a summary, or (id, value) in order for a top list.
Rows = Sequence[Sequence[Any]]


@dataclass(frozen=True)
class Call:
    type: str
    from_us: int
    to_us: int
    accounts: list[int] | None = None
    min_amount: int | None = None
    min_risk: int | None = None
    country: int | None = None

    @property
    def group_column(self) -> str | None:
        """What a top list ranks; None for a summary."""
        return {"C": "account_id", "D": "merchant_id"}.get(self.type)

    def sql_condition(self) -> str:
        """The window and the filter. Each peer has its own best way to name the accounts."""
        filters = {"amount >=": self.min_amount, "risk_score >=": self.min_risk, "country =": self.country}
        tests = {"ts >=": self.from_us, "ts <": self.to_us} | filters
        return " AND ".join(f"{test} {value}" for test, value in tests.items() if value is not None)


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
