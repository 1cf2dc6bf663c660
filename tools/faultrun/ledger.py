"""The clients of a ledger with 13 months of rows: bookkeepers correct it, a keeper lets rows expire, analysts ask.

As in writer.py, each account belongs to one client. So that expiry is a known step of an account too, only the keeper's
accounts have rows that are old enough, and days lie between those rows and all others.
"""

import dataclasses
import datetime
import json
import math
import random
import time

from .caller import TOPS, Caller, census
from .client import Client
from .record import BUCKETS, DAY_US, FEE_BUCKET, Request, time_text
from .writer import Writer, read_rows

LEDGER = "/v1/tables/faultrun_ledger"
HISTORY_DAYS, SHORT_RETENTION_DAYS, EXPIRING_DAYS, LONG_RETENTION_DAYS = 395, 400, (405, 500), 1000
FILLS = 6
ACTIONS = {"append": 40, "late": 20, "correct": 20, "move": 8, "delete": 11.5, "erase": 0.5, "update": 12}
SLIDING_DAYS = (1 / 24, 1, 7, 30, 30, 120, HISTORY_DAYS, 600)
WHALE_SHARE = 0.03  # Of corrections. Such an amount makes a small shop a leader, and is a block's extreme.
POLL_S = 0.5


def ledger_schema(retention_days: int) -> str:
    columns: list[dict[str, object]] = [
        {"name": name, "type": "int64"} for name in ("account", "id", "mark", "bucket", "amount")
    ]
    columns += [{"name": "ts", "type": "timestamp"}, {"name": "fee", "type": "int64", "nullable": True}]
    keys = {"partition_by": "account", "order_by": "ts", "primary_key": ["account", "id"]}
    return json.dumps({"columns": columns, **keys, "retention_s": retention_days * 86400})


def now_us() -> int:
    return time.time_ns() // 1000


def any_span_us(draw: random.Random) -> int:
    """From a few hours to the whole history, with as many of each magnitude."""
    return int(DAY_US * math.exp(draw.uniform(math.log(0.1), math.log(HISTORY_DAYS))))


class Bookkeeper(Writer):
    def __init__(self, client: Client, name: str, accounts: list[int], retention_s: float, rows_each: int) -> None:
        super().__init__(client, name, 0, accounts, retention_s)
        self._rows_each = rows_each
        self._times: dict[int, dict[int, int]] = {account: {} for account in accounts}  # By id.
        self._serial = 0

    def fill(self) -> bool:
        spans = [(HISTORY_DAYS * (part - 1) / FILLS, HISTORY_DAYS * part / FILLS) for part in range(FILLS, 0, -1)]
        return all(self._add(self.accounts, -(-self._rows_each // FILLS), days) for days in spans)

    def step(self) -> bool:
        draw = self._random
        [action] = draw.choices(list(ACTIONS), list(ACTIONS.values()))
        account = draw.choice(self.accounts)
        times = self._times[account]
        self._revisit()
        if len(times) < 3:
            return self._add([account], max(3, self._rows_each), (0, HISTORY_DAYS))
        if action in ("append", "late"):
            return self._add([account], 2, (0, 0 if action == "append" else any_span_us(draw) / DAY_US))
        if action == "erase":
            times.clear()
            return self._write("DELETE", f"rows?key={account}", [])
        chosen = draw.sample(list(times) if draw.random() < 0.7 else list(times)[-8:], 2)
        if action == "delete":
            for row in chosen:
                del times[row]
            return self._write("POST", "deletions", [{"account": account, "id": row} for row in chosen])
        if action == "update":
            return self._write("POST", "rows?on_conflict=update", [self._update(account, row) for row in chosen])
        if action == "move":
            times.update({row: now_us() - any_span_us(draw) for row in chosen})
        rows = [self._entry(account, row, draw.random() < WHALE_SHARE) for row in chosen]
        return self._write("POST", "rows?on_conflict=replace", rows)

    def _add(self, accounts: list[int], count: int, days_old: tuple[float, float]) -> bool:
        """One row in ten lies on the stroke of an hour, where calendar windows end."""
        rows = []
        for account in accounts * count:
            self._serial += 1
            at = now_us() - int(self._random.uniform(*days_old) * DAY_US)
            self._times[account][self._serial] = at - at % (DAY_US // 24) if self._random.random() < 0.1 else at
            rows.append(self._entry(account, self._serial))
        return self._write("POST", "rows", rows)

    def _entry(self, account: int, row: int, whale: bool = False) -> dict[str, object]:
        """The low bits of a mark are its shop, and a few shops have most rows."""
        draw = self._random
        shop = draw.randrange(1024) if whale else int(draw.paretovariate(0.6)) % 1024
        amount = draw.randint(-(10**6), 10**6) if whale else draw.randint(-200, 1000)
        values = {"mark": draw.getrandbits(28) << 12 | shop, "bucket": draw.randrange(BUCKETS), "amount": amount}
        fee = amount if values["bucket"] == FEE_BUCKET else None
        return {"account": account, "id": row, "ts": time_text(self._times[account][row]), "fee": fee, **values}

    def _update(self, account: int, row: int) -> dict[str, object]:
        """It has a new mark, and either a new time or new values."""
        moves = self._random.random() < 0.3
        if moves:
            self._times[account][row] = now_us() - any_span_us(self._random)
        entry = self._entry(account, row, self._random.random() < WHALE_SHARE)
        kept = ("bucket", "amount", "fee") if moves else ("ts",)
        return {name: value for name, value in entry.items() if name not in kept}

    def _write(self, method: str, path: str, rows: list[dict[str, object]]) -> bool:
        self._count += 1
        op = f"{self._name}-{self._count}"
        body = json.dumps(rows, separators=(",", ":")) if rows else ""
        return self._commit(Request("write", op, method, f"{LEDGER}/{path}", body, op))


class Keeper(Bookkeeper):
    """Shortens the retention until its old rows are gone. Then it lengthens it, and at once writes such rows again."""

    _shortening: Request | None = None

    def fill(self) -> bool:
        return self._add(self.accounts, 2, (HISTORY_DAYS - 1, HISTORY_DAYS)) and self._add_old_rows()

    def step(self) -> bool:
        if self._shortening:  # This copy of the last one must change nothing.
            self._client.once(dataclasses.replace(self._shortening, kind="change again"))
        self._read_all(0)
        if self._random.random() < 0.6:
            return True
        self._shortening = self._retain("shorten", SHORT_RETENTION_DAYS)
        if self._client.retry(self._shortening).status != 200 or not self._read_all(1_000_000):
            return False
        cutoff_us = now_us() - SHORT_RETENTION_DAYS * DAY_US
        self._client.record.event("expired", op=self._shortening.op, cutoff_us=cutoff_us)
        lengthening = self._retain("change", self._random.choice((0, LONG_RETENTION_DAYS)))
        return self._client.retry(lengthening).status == 200 and self._add_old_rows()

    def _add_old_rows(self) -> bool:
        return self._add(self.accounts, max(2, self._rows_each // 25), EXPIRING_DAYS)

    def _retain(self, kind: str, days: int) -> Request:
        self._count += 1
        op = f"{self._name}-{self._count}"
        return Request(kind, op, "PUT", LEDGER, ledger_schema(days), op)

    def _read_all(self, repeats: int) -> bool:
        """True once no account shows an old row."""
        left = self.accounts
        for _ in range(repeats + 1):
            left = [account for account in left if not self._shows_no_old_row(account)]
            if not left or self._client.out_of_patience.wait(POLL_S):
                break
        return not left

    def _shows_no_old_row(self, account: int) -> bool:
        read = self._client.once(read_rows(account, LEDGER))
        return read.status == 200 and len(json.loads(read.answer)["rows"]) <= 2


def question(op: str, accounts: list[int], draw: random.Random) -> Request:
    filters = dict(zip(("from", "to"), window(draw), strict=True))
    kind = draw.random()
    if kind < 0.1:
        filters["least"] = 500
    elif kind < 0.35:
        filters["least"] = draw.randint(0, 1000)
    elif kind < 0.42:
        filters["bucket"] = draw.randrange(2)
    listed = draw.sample(accounts, min(len(accounts), draw.choice((1, 1, 3, 20)))) if draw.random() < 0.25 else None
    route = draw.choice(("ledger/tops", "ledger/tops", "ledger/summary", "ledger/summary", "ledger/fees"))
    return census(op, listed, draw.choice(TOPS), route, **filters)


def dear_call(op: str) -> Request:
    """Its threshold is new, so most of the ledger is read for it."""
    return census(op, None, 10, "ledger/tops", **{"from": 0, "to": now_us(), "least": -random.randrange(200, 10**6)})


def window(draw: random.Random) -> tuple[int, int]:
    """It slides with the clock, follows the calendar, or lies anywhere."""
    kind, now = draw.random(), now_us()
    if kind < 0.4:
        return now - int(draw.choice(SLIDING_DAYS) * DAY_US), now
    start = now - int(draw.uniform(0, EXPIRING_DAYS[1]) * DAY_US)
    if kind < 0.5:
        return start - start % DAY_US, start - start % DAY_US + draw.choice((1, 7)) * DAY_US
    if kind < 0.65:
        first = datetime.datetime.fromtimestamp(start // DAY_US * 86400, datetime.UTC).replace(day=1)
        following = (first + datetime.timedelta(days=31)).replace(day=1)
        return int(first.timestamp()) * 10**6, int(following.timestamp()) * 10**6
    return start, start + any_span_us(draw)


class Analyst(Caller):
    def _new_call(self) -> Request:
        self._count += 1
        request = question(f"{self._name}-{self._count}", self._accounts, self._random)
        return dataclasses.replace(request, receipt=self._random.random() < 0.15)

    def _other_body(self, request: Request) -> Request:
        other = census(f"{request.op}-other", self._accounts[:1], 1, "ledger/tops", **{"from": 0, "to": 1})
        return dataclasses.replace(other, key=request.key)
