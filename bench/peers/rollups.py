"""What an expert would build for the history mix in any SQL system: rollup tables, and queries split by hand."""

import contextlib
import os
from abc import abstractmethod
from collections import Counter
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow.compute  # type: ignore[import-untyped]

from .peer import Peer, Session
from .workload import TOP_K, Call, Rows, Workload

MINUTE_US = 60_000_000
HOUR, DAY, WEEK = 60, 24 * 60, 7 * 24 * 60  # in minutes
MONDAY = 4 * DAY  # the first one after the epoch
EPOCH = datetime.fromtimestamp(0, UTC)
MONTHS = [(datetime(2025 + n // 12, n % 12 + 1, 1, tzinfo=UTC) - EPOCH) // timedelta(minutes=1) for n in range(60)]

NARROW_TYPES = {
    "ts": "int64",
    "merchant_id": "uint32",
    "amount": "int32",
    "kind": "uint8",
    "country": "uint8",
    "risk_score": "uint16",
}
# Longest first. A level of 0 minutes is the calendar month.
LEVELS = {"month": 0, "week": WEEK, "day": DAY, "hour": HOUR, "minute": 1}
# An hour of a host's rows has nearly as many accounts and merchants as rows, so the tops stop at days.
TOP_LEVELS = ("month", "week", "day")


class Rollup(NamedTuple):
    """A table of (slot, key, measures), sorted by slot and key. There is one for each filter."""

    key: str
    levels: Sequence[str]
    of_rows: str  # its measures, from rows
    of_itself: str  # and from other buckets


SUMMARY = "count(*) AS n, sum(amount) AS total, min(amount) AS low, max(amount) AS high"
TOTAL = "sum(amount) AS total"
ROLLUPS = {
    "summary": Rollup("kind", tuple(LEVELS), SUMMARY, "sum(n), sum(total), min(low), max(high)"),
    "top-accounts": Rollup("account", TOP_LEVELS, TOTAL, "sum(total)"),
    "top-merchants": Rollup("merchant_id", TOP_LEVELS, TOTAL, "sum(total)"),
}


def first_slot(level: str) -> int:
    """A bucket's slot is this plus the minute at which it starts."""
    return list(reversed(LEVELS)).index(level) << 28


def boundaries(level: str, from_us: int, to_us: int) -> Sequence[int]:
    """The minutes in [from_us, to_us] at which a bucket starts."""
    first, last, length = -(-from_us // MINUTE_US), to_us // MINUTE_US, LEVELS[level]
    if not length:
        return [month for month in MONTHS if first <= month <= last]
    return range(first + (MONDAY - first) % length, last + 1, length)


def split(levels: Sequence[str], from_us: int, to_us: int) -> Iterator[tuple[str | None, Sequence[int]]]:
    """Cuts a window into runs of whole buckets, each with its boundaries, and raw edges with their two times."""
    if from_us == to_us:
        return
    if not levels:
        yield None, (from_us, to_us)
    elif len(starts := boundaries(levels[0], from_us, to_us)) < 2:
        yield from split(levels[1:], from_us, to_us)
    else:
        yield levels[0], starts
        yield from split(levels[1:], from_us, starts[0] * MINUTE_US)
        yield from split(levels[1:], starts[-1] * MINUTE_US, to_us)


class RollupPeer(Peer):
    """Runs inside this process. It is told the menu of filters beforehand, and gets rollups for each of them."""

    # Whether a table is read once with an OR of ranges, or once for each range.
    joins_ranges = False

    @abstractmethod
    def execute(self, statement: str) -> Rows:
        """Runs a statement."""

    @abstractmethod
    def open(self, rows: Any) -> None:
        """Opens the database, and makes the tables `by_time` and `by_account` of an Arrow table."""

    @abstractmethod
    def store_rollup(self, table: str, rollup: Rollup, parts: Sequence[str]) -> None:
        """Makes a table of the results of these queries. Their slots ascend, and the later ones read the table."""

    @abstractmethod
    def bucket_start(self, level: str, minute: str) -> str:
        """An expression for the first minute of the bucket that holds `minute`."""

    def narrow(self, rows: Any) -> Any:
        """Numbers the accounts in the order of their ids, since both peers add up small dense keys fastest."""
        ids = pyarrow.compute.unique(rows["account_id"]).sort()
        self.account_ids: list[int] = ids.to_pylist()
        self.account_numbers = {account: number for number, account in enumerate(self.account_ids)}
        numbers = pyarrow.compute.index_in(rows["account_id"], ids).cast("uint16" if len(ids) < 1 << 16 else "int32")
        columns = {name: rows[name].cast(kind) for name, kind in NARROW_TYPES.items()}
        return pyarrow.table(columns | {"account": numbers})

    def roll_up(self, rollup: Rollup, condition: str) -> None:
        table, key, (*coarse, finest) = self.table(rollup, condition), rollup.key, rollup.levels
        slot = f"{first_slot(finest)} + {self.bucket_start(finest, f'(ts - ts % {MINUTE_US}) / {MINUTE_US}')}"
        parts = [f"SELECT {slot} AS slot, {key}, {rollup.of_rows} FROM by_time WHERE {condition} GROUP BY 1, 2"]
        for level in reversed(coarse):
            slot = f"{first_slot(level)} + {self.bucket_start(level, f'slot - {first_slot(finest)}')}"
            finer = f"{table} WHERE slot < {first_slot(coarse[-1])}"
            parts.append(f"SELECT {slot}, {key}, {rollup.of_itself} FROM {finer} GROUP BY 1, 2")
        self.store_rollup(table, rollup, parts)

    def table(self, rollup: Rollup, condition: str) -> str:
        return f"{rollup.key}_{self.menu.index(condition)}"

    def load(self, workload: Workload) -> None:
        uses = Counter(call.sql_filter() for call in workload.calls("mix")[0])
        self.menu = sorted(condition for condition, count in uses.items() if count > 1)
        self.open(self.narrow(workload.as_table()))
        for route, rollup in ROLLUPS.items():
            for condition in self.menu:
                self.roll_up(rollup, condition)
            print(f"  rolled up for {route}", flush=True)
        self.pids.append(os.getpid())
        for thread in Path("/proc/self/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), self.cores)

    def encode(self, call: Call) -> bytes:
        if call.accounts is None:
            return self.query_all(call).encode()
        listed = ", ".join(str(self.account_numbers[each]) for each in call.accounts if each in self.account_numbers)
        rows = f"by_account WHERE account IN ({listed}) AND {call.sql_condition()}"
        return f"SELECT kind, {SUMMARY} FROM {rows} GROUP BY kind".encode() if listed else b""

    def query_all(self, call: Call) -> str:
        rollup, condition = ROLLUPS[call.route], call.sql_filter()
        key, ranking = rollup.key, f" ORDER BY 2 DESC, 1 LIMIT {TOP_K}" if call.group_column else ""
        pieces = list(split(rollup.levels if condition in self.menu else (), call.from_us, call.to_us))
        times = [f"ts BETWEEN {ends[0]} AND {ends[1] - 1}" for level, ends in pieces if not level]
        slots = [
            f"slot BETWEEN {first_slot(level) + ends[0]} AND {first_slot(level) + ends[-2]}"
            for level, ends in pieces
            if level
        ]
        if not slots:
            return f"SELECT {key}, {rollup.of_rows} FROM by_time WHERE {times[0]} AND {condition} GROUP BY 1{ranking}"
        stored = f"SELECT {key}, {'total' if ranking else 'n, total, low, high'} FROM {self.table(rollup, condition)}"
        if len(pieces) == 1 and len(pieces[0][1]) == 2:  # one bucket, which has each key once
            return f"{stored} WHERE {slots[0]}{ranking}"
        if self.joins_ranges:
            slots, times = ([f"({' OR '.join(ranges)})"] if ranges else [] for ranges in (slots, times))
        raw = f"SELECT {key}, {'amount' if ranking else '1, amount, amount, amount'} FROM by_time"
        reads = [f"{stored} WHERE {where}" for where in slots]
        reads += [f"{raw} WHERE {where} AND {condition}" for where in times]
        return f"SELECT {key}, {rollup.of_itself} FROM ({' UNION ALL '.join(reads)}) GROUP BY 1{ranking}"

    def session(self, number: int) -> Session:
        def ask(request: bytes) -> Rows:
            rows = self.execute(request.decode()) if request else []  # an empty list needs no query
            if request.startswith(b"SELECT account,"):
                return [(self.account_ids[int(account)], total) for account, total in rows]
            return rows

        return ask
