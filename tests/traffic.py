"""Writes and calls that go on in the background while a test disturbs a cluster, and are checked as they go."""

from __future__ import annotations

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from types import TracebackType
from typing import Any

from harness import RISK_SERVICE, ROOT, Cluster, eventually

ALL_TIME = {"from": "2020-01-01T00:00:00Z", "to": "2030-01-01T00:00:00Z"}


def activity_row(number: int) -> dict[str, Any]:
    return {
        "txn_id": number,
        "account_id": number * 7919 % 5003,
        "ts": f"2025-01-01T00:{number // 60 % 60:02}:{number % 60:02}Z",
        "merchant_id": number % 97,
        "amount": number,
        "kind": "purchase",
        "country": "NZ",
        "risk_score": number % 1000,
    }


class Ledger:
    """The risk service over rows numbered from 1, whose amount is their number. One writer at a time."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.sent = self.acknowledged = 0
        cluster.create_table("activity", json.loads((ROOT / "examples/risk/activity.json").read_text()))
        cluster.deploy("risk", RISK_SERVICE)

    def write(self, rows: int = 100, **options: Any) -> None:
        self.sent = self.acknowledged + rows
        answer = self.cluster.insert(
            "activity", map(activity_row, range(self.acknowledged + 1, self.sent + 1)), **options
        )
        assert answer["inserted"] + answer["duplicates"] == rows
        self.acknowledged = self.sent

    def check(self, **options: Any) -> None:
        """A summary counts every row acknowledged before it, and exactly those if no write raced it."""
        least = self.acknowledged
        summary = self.cluster.call("risk/summary", ALL_TIME, **options).ok()
        most = self.sent
        assert least <= summary["count"] <= most
        assert least * (least + 1) // 2 <= summary["sum"] <= most * (most + 1) // 2


class Traffic:
    """A context in which one thread writes to the ledger and another checks it."""

    def __init__(self, ledger: Ledger) -> None:
        self._stop = threading.Event()
        self._pool = ThreadPoolExecutor()
        self._done = [0, 0]
        self._steps = [ledger.write, ledger.check]

    def _repeat(self, which: int) -> None:
        while not self._stop.wait(0.01):
            self._steps[which]()
            self._done[which] += 1

    def await_progress(self) -> None:
        """Returns once several writes and calls have begun and succeeded since now."""
        before = list(self._done)

        def progressed() -> bool:
            for thread in self._threads:
                if thread.done():
                    thread.result()
            return all(now >= then + 4 for now, then in zip(self._done, before, strict=True))

        eventually(progressed, "writes and calls to go on")

    def __enter__(self) -> Traffic:
        self._threads = [self._pool.submit(self._repeat, which) for which in range(len(self._steps))]
        return self

    def __exit__(self, kind: type | None, error: BaseException | None, trace: TracebackType | None) -> None:
        self._stop.set()
        self._pool.shutdown()
        for thread in self._threads if error is None else []:
            thread.result()
