"""A client that changes rows.

Each account belongs to one writer, which repeats a write until it is acknowledged before it makes the next. So an
account passes through one known sequence of states. Every row has a random 40-bit mark, and the count and sum of an
account's marks tell its states from each other, and from any mix, part or multiple of them.
"""

import collections
import dataclasses
import json
import random
import uuid

from .client import Client
from .record import BUCKETS, IDS_A_SECOND, Request

TABLE = "/v1/tables/faultrun_rows"
SCHEMA = {
    "columns": [{"name": name, "type": "int64"} for name in ("account", "id", "mark", "bucket", "amount")],
    "partition_by": "account",
    "order_by": "id",
    "primary_key": ["account", "id"],
}
ROWS_AN_ACCOUNT = 2  # In one write, so that half a write shows.
# A replace or delete discards cached partials. For the last part of each cycle they are rare, and so meet full caches.
CYCLE_S, CHANGES_S, RARE_SHARE = 20, 10, 0.04
LATE_SHARE, MOST_LATE_S = 0.25, 30
SERIALS = 2**20  # The low part of an id, which makes it unique.
STYLES = (
    {"insert": 1, "insert without a key": 1},  # A late copy of a write without a key would undo a delete.
    {"insert": 5, "replace": 3, "delete": 2},
    {"insert": 10, "replace": 5, "delete": 3, "erase": 1},
)


def read_rows(account: int, table: str = TABLE) -> Request:
    return Request("rows", uuid.uuid4().hex, "GET", f"{table}/rows?key={account}&limit=100000")


class Writer:
    def __init__(self, client: Client, name: str, number: int, accounts: list[int], retention_s: float) -> None:
        self.accounts = accounts
        self.erases = "erase" in STYLES[number % len(STYLES)]
        self._client = client
        self._name = name
        self._style = STYLES[number % len(STYLES)]
        self._retention_s = retention_s
        self._random = random.Random(name)
        self._ids: dict[int, list[int]] = {account: [] for account in accounts}
        self._count = 0
        self._past: collections.deque[tuple[float, Request]] = collections.deque(maxlen=1000)

    def fill(self) -> bool:
        return self._commit(self._build("insert", self.accounts))

    def step(self) -> bool:
        """Makes one write, and now and then misbehaves. False if the write failed for good."""
        [action] = self._random.choices(list(self._style), list(self._style.values()))
        chosen = self._random.sample(self.accounts, self._random.randint(1, min(len(self.accounts), 6)))
        quiet = self._client.record.now() % CYCLE_S > CHANGES_S and self._random.random() > RARE_SHARE
        if action != "insert without a key" and (quiet or any(len(self._ids[account]) < 4 for account in chosen)):
            action = "insert"
        if not self._commit(self._build(action, chosen)):
            return False
        self._revisit()
        return True

    def _build(self, action: str, accounts: list[int]) -> Request:
        self._count += 1
        op = f"{self._name}-{self._count}"
        if action == "erase":
            self._ids[accounts[0]].clear()
            return Request("write", op, "DELETE", f"{TABLE}/rows?key={accounts[0]}", key=op)
        rows = [row for account in accounts for row in self._rows(action, account)]
        path = {"replace": "rows?on_conflict=replace", "delete": "deletions"}.get(action, "rows")
        key = None if action == "insert without a key" else op
        return Request("write", op, "POST", f"{TABLE}/{path}", json.dumps(rows, separators=(",", ":")), key)

    def _rows(self, action: str, account: int) -> list[dict[str, int]]:
        ids = self._ids[account]
        if action == "delete":  # One old row and one new, so that no earlier state comes back.
            gone = [ids.pop(self._random.randrange(len(ids) - ROWS_AN_ACCOUNT)), ids.pop()]
            return [{"account": account, "id": row} for row in gone]
        if action == "replace":
            return [self._row(account, row) for row in self._random.sample(ids[-8:], ROWS_AN_ACCOUNT)]
        ids += [self._new_id(self._count * ROWS_AN_ACCOUNT + offset) for offset in range(ROWS_AN_ACCOUNT)]
        return [self._row(account, row) for row in ids[-ROWS_AN_ACCOUNT:]]

    def _new_id(self, serial: int) -> int:
        late_s = self._random.uniform(0, MOST_LATE_S) if self._random.random() < LATE_SHARE else 0
        return int((self._client.record.now() - late_s) * IDS_A_SECOND) // SERIALS * SERIALS + serial % SERIALS

    def _row(self, account: int, row: int) -> dict[str, int]:
        draw = self._random
        values = {"mark": draw.getrandbits(40), "bucket": draw.randrange(BUCKETS), "amount": draw.randint(-900, 1000)}
        return {"account": account, "id": row, **values}

    def _commit(self, request: Request) -> bool:
        began = self._client.record.now()
        racers = self._client.race([request] * 2) if self._random.random() < 0.1 else []
        if not any(exchange.status == 200 for exchange in racers) and self._client.retry(request).status != 200:
            return False
        self._past.append((began, request))
        return True

    def _revisit(self) -> None:
        """Repeats an earlier write, as it was or with other marks. Neither may change a row."""
        while self._past and self._past[0][0] < self._client.record.now() - self._retention_s / 2:
            self._past.popleft()
        draw = self._random.random()
        if not self._past or draw > 0.25:
            return
        _, request = self._random.choice(self._past)
        if draw < 0.05 and '"mark"' in request.body:
            rows = [{**row, "mark": row["mark"] + 1} for row in json.loads(request.body)]
            request = dataclasses.replace(request, kind="misuse", op=f"{request.op}-other", body=json.dumps(rows))
        self._client.once(request)
