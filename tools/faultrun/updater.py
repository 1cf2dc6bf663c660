"""A client whose updates, replaces and deletes race for a few rows, in a table with versions and in one without."""

import collections
import dataclasses
import itertools
import json
import random
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .client import Client
from .record import OPTIONAL_COLUMNS, PLAIN, VERSIONED, Request
from .steward import fresh, keyed

IDS = range(3)
DELETED_ID = 0  # The others stay, so a late copy of a versioned change of them is harmless even without a key.
MOST_RACERS = 4
VERSIONS_BACK, VERSIONS_AHEAD = 2, 6  # So that about half of the changes are stale, and some versions tie.
ACTIONS = {"update": 12, "replace": 2, "delete": 1}


def updates_schema(table: str) -> str:
    columns: list[dict[str, object]] = [{"name": name, "type": "int64"} for name in ("account", "id", "version")]
    columns += [{"name": "mark", "type": "int64"}]
    columns += [{"name": name, "type": "int64", "nullable": True} for name in OPTIONAL_COLUMNS]
    schema = {"columns": columns, "partition_by": "account", "primary_key": ["account", "id"]}
    return json.dumps(schema | ({"version_by": "version"} if table == VERSIONED else {}))


def read_updated(table: str, account: int) -> Request:
    return fresh("updated rows", "GET", f"{table}/rows?key={account}")


def too_old(account: int) -> Request:
    """Stale in any cluster that has kept the table's rows and its `version_by`."""
    row = {"account": account, "id": IDS[-1], "version": -VERSIONS_BACK - 1}
    return keyed("update", "POST", f"{VERSIONED}/rows?on_conflict=update", json.dumps([row]))


class Updater:
    """Each round races a few changes of one account with a read, repeats an earlier change, and reads again."""

    def __init__(self, client: Client, name: str, accounts: list[int], retention_s: float) -> None:
        self._client = client
        self._accounts = accounts
        self._retention_s = retention_s
        self._random = random.Random(name)
        self._highest: dict[int, int] = collections.defaultdict(int)
        self._past: collections.deque[tuple[float, str, int, Request, int]] = collections.deque()

    def fill(self) -> bool:
        for table, account in itertools.product((VERSIONED, PLAIN), self._accounts):
            rows = json.dumps([self._row(table, account, row, whole=True) for row in IDS])
            if self._client.retry(keyed("update", "POST", f"{table}/rows?on_conflict=update", rows)).status != 200:
                return False
        return True

    def step(self) -> bool:
        draw, began = self._random, self._client.record.now()
        table, account = draw.choice((VERSIONED, PLAIN)), draw.choice(self._accounts)
        changes = [self._change(table, account) for _ in range(draw.randint(1, MOST_RACERS))]
        with ThreadPoolExecutor(len(changes) + 1) as pool:
            ends = pool.map(self._client.retry, changes)
            pool.submit(self._client.once, read_updated(table, account))
            for end in ends:
                if end.inconclusive():
                    return False
                self._past.append((began, table, account, end.request, end.status))
        self._client.once(read_updated(table, account))
        self._revisit()
        return True

    def read_all(self) -> None:
        for table in (VERSIONED, PLAIN):
            for account in self._accounts:
                self._client.retry(read_updated(table, account))

    def _change(self, table: str, account: int) -> Request:
        draw = self._random
        [action] = draw.choices(list(ACTIONS), list(ACTIONS.values()))
        if action == "delete":
            return keyed("update", "POST", f"{table}/deletions", json.dumps([{"account": account, "id": DELETED_ID}]))
        ids = (draw.sample if action == "replace" else draw.choices)(IDS, k=draw.randint(1, 2))
        rows = [self._row(table, account, row, whole=action == "replace" or draw.random() < 0.3) for row in ids]
        return keyed("update", "POST", f"{table}/rows?on_conflict={action}", json.dumps(rows))

    def _row(self, table: str, account: int, row: int, whole: bool) -> dict[str, Any]:
        draw = self._random
        fields: dict[str, Any] = {"account": account, "id": row}
        if whole or table == VERSIONED:
            fields["version"] = self._highest[account] + draw.randint(-VERSIONS_BACK, VERSIONS_AHEAD)
            self._highest[account] += draw.randrange(2)
        if whole:
            fields["mark"] = draw.getrandbits(40)
        for name in draw.sample(OPTIONAL_COLUMNS, draw.randint(1, 2)):
            fields[name] = draw.getrandbits(40) if draw.random() < 0.85 else None
        return fields

    def _revisit(self) -> None:
        while self._past and self._past[0][0] < self._client.record.now() - self._retention_s / 2:
            self._past.popleft()
        if not self._past or self._random.random() < 0.5:
            return
        _, table, account, request, status = self._random.choice(self._past)
        harmless = table == VERSIONED and all(row["id"] != DELETED_ID for row in json.loads(request.body))
        if harmless and status == 200:
            request = dataclasses.replace(request, op=f"{request.op}-{self._client.record.now()}", key=None)
        self._client.once(request)
        self._client.once(read_updated(table, account))
