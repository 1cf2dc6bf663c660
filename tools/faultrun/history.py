"""The states that each account passed through, worked out from the recorded writes alone."""

import bisect
import collections
import json
import math
import operator
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from .record import BUCKETS, Exchange, Record, time_us

# A state's rows and sum of amounts in every bucket are the digits of one integer, so that states add up quickly.
DIGIT_BITS = 64
COUNT_BITS = 28
BY_ORDER = operator.attrgetter("order")

Fingerprint = tuple[int, int]  # The count and the sum of marks.


class Row(NamedTuple):
    mark: int
    bucket: int
    amount: int
    order: int  # Its time in the ledger, and its id in the other table.

    @staticmethod
    def of(fields: dict[str, Any]) -> "Row":
        order = time_us(fields["ts"]) if "ts" in fields else fields["id"]
        return Row(fields["mark"], fields["bucket"], fields["amount"], order)

    def updated(self, fields: dict[str, Any]) -> "Row":
        row = self._replace(**{name: fields[name] for name in self._fields if name in fields})
        return row._replace(order=time_us(fields["ts"])) if "ts" in fields else row

    def digits(self) -> int:
        return ((self.amount << COUNT_BITS) + 1) << (DIGIT_BITS * self.bucket)


@dataclass(slots=True)
class Life:
    """One version of a row, which is in the states from `born` to before `ended`."""

    order: int
    row: Row
    born: int
    ended: float = math.inf


def best_first(sums: Iterable[tuple[int, int]]) -> list[tuple[int, int]]:
    """Of (key, sum): the highest first, and ties to the smaller key."""
    return sorted(sums, key=lambda entry: (-entry[1], entry[0]))


def ranking(digits: int) -> list[tuple[int, int]]:
    """The (bucket, sum) of buckets that have rows."""
    half = 1 << (DIGIT_BITS - 1)
    sums = []
    for bucket in range(BUCKETS):
        digit = (digits + half) % (2 * half) - half
        digits = (digits - digit) >> DIGIT_BITS
        if digit % (1 << COUNT_BITS):
            sums.append((bucket, digit >> COUNT_BITS))
    return best_first(sums)


@dataclass
class Account:
    """State n follows the account's n-th write. State 0 is empty."""

    rows: dict[int, Row] = field(default_factory=dict)
    fingerprints: list[Fingerprint] = field(default_factory=lambda: [(0, 0)])
    digits: list[int] = field(default_factory=lambda: [0])
    sent: list[float] = field(default_factory=lambda: [-math.inf])
    acknowledged: list[float] = field(default_factory=lambda: [-math.inf])
    lives: list[Life] = field(default_factory=list)  # By order.
    living: dict[int, Life] = field(default_factory=dict)  # By id.
    # For each state, the states that other accounts of the partition have reached by the same writes.
    implies: list[dict[int, int]] = field(default_factory=lambda: [{}])

    def apply(self, changes: dict[int, Row | None], sent: float, acknowledged: float) -> None:
        marks, digits = self.fingerprints[-1][1], self.digits[-1]
        for row_id, new in changes.items():
            if old := self.rows.pop(row_id, None):
                marks, digits = marks - old.mark, digits - old.digits()
                self.living.pop(row_id).ended = len(self.sent)
            if new:
                self.rows[row_id] = new
                marks, digits = marks + new.mark, digits + new.digits()
                self.living[row_id] = Life(new.order, new, len(self.sent))
                bisect.insort(self.lives, self.living[row_id], key=BY_ORDER)
        self.fingerprints.append((len(self.rows), marks))
        self.digits.append(digits)
        self.sent.append(sent)
        self.acknowledged.append(acknowledged)
        self.implies.append(self.implies[-1])

    def passing(self, filters: dict[str, int]) -> list[Life]:
        first, end = (bisect.bisect_left(self.lives, filters[name], key=BY_ORDER) for name in ("from", "to"))
        least, bucket = filters.get("least", -math.inf), filters.get("bucket")
        within = self.lives[first:end]
        if bucket is None and "least" not in filters:
            return within
        return [life for life in within if life.row.amount >= least and bucket in (None, life.row.bucket)]

    def possible(self, began: float, ended: float) -> range:
        """The states that a read between these times may show."""
        return range(bisect.bisect_left(self.acknowledged, began) - 1, bisect.bisect_right(self.sent, ended))


@dataclass
class Write:
    attempts: list[Exchange]
    counts: dict[str, int]  # What its answer should say.


def by_op(exchanges: list[Exchange]) -> dict[str, list[Exchange]]:
    attempts = collections.defaultdict(list)
    for exchange in exchanges:
        attempts[exchange.request.op].append(exchange)
    return attempts


class History:
    def __init__(self, record: Record) -> None:
        [setup] = record.named("setup")
        self.partitions: int = setup["partitions"]
        self.retention_s: float = setup["retention_s"]
        self.versions: dict[str, int] = setup.get("artifacts", {}) | {
            event["sha256"]: event["version"] for event in record.named("artifact")
        }
        self.plain = [int(account) for account in setup["homes"]]
        self.ledger = [int(account) for account in setup["ledger_homes"]]
        self.expiring: list[int] = setup["expiring"]
        self.homes = {int(account): int(home) for account, home in (setup["homes"] | setup["ledger_homes"]).items()}
        self.accounts = {account: Account() for account in self.homes}
        self.writes: list[Write] = []
        expiries = {event["op"]: event for event in record.named("expired")}
        for op, attempts in by_op(record.of_kind("write", "shorten")).items():
            if attempts[0].request.kind == "write":
                self.writes.append(self._apply(attempts))
            elif op in expiries:
                self._expire(attempts[0].sent, expiries[op]["at"], expiries[op]["cutoff_us"])

    def _expire(self, asked: float, seen: float, cutoff_us: int) -> None:
        for account in (self.accounts[number] for number in self.expiring):
            account.apply({at: None for at, row in account.rows.items() if row.order < cutoff_us}, asked, seen)

    def _apply(self, attempts: list[Exchange]) -> Write:
        request = attempts[0].request
        changes: dict[int, dict[int, Row | None]] = collections.defaultdict(dict)
        if request.method == "DELETE":
            account = int(request.path.rpartition("=")[2])
            changes[account] = dict.fromkeys(self.accounts[account].rows)
        updates = request.path.endswith("on_conflict=update")
        for row in json.loads(request.body or "[]"):
            read = self.accounts[row["account"]].rows[row["id"]].updated if updates else Row.of
            values = read(row) if "mark" in row else None
            changes[row["account"]][row["id"]] = values
        acknowledged = min((attempt.done for attempt in attempts if attempt.status == 200), default=math.inf)
        counts: collections.Counter[str] = collections.Counter()
        changed = "updated" if updates else "replaced"
        for account, rows in changes.items():
            stored = self.accounts[account].rows
            counts.update("deleted" if not new else changed if at in stored else "inserted" for at, new in rows.items())
            self.accounts[account].apply(rows, attempts[0].sent, acknowledged)
        for account in changes:
            beside = [other for other in changes if other != account and self.homes[other] == self.homes[account]]
            if beside:
                implies = self.accounts[account].implies
                implies[-1] = implies[-1] | {other: len(self.accounts[other].sent) - 1 for other in beside}
        return Write(attempts, dict(counts))
