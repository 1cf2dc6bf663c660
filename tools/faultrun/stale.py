"""Clients whose requests would do harm if they were applied late, or a second time."""

import dataclasses
import itertools
import json
import random
import threading
import time
import uuid

from .client import Client
from .record import CHANGE_DEADLINE_S, Request
from .steward import ATTEMPTS, fresh, keyed

LATE = "/v1/tables/faultrun_late"
SCRATCH = "/v1/tables/faultrun_scratch"
PLAIN_SCHEMA = json.dumps(
    {
        "columns": [{"name": name, "type": "int64"} for name in ("account", "id")],
        "partition_by": "account",
        "primary_key": ["account", "id"],
    }
)
DROPPED = "/v1/tables/faultrun_dropped"
DEADLINE_MS = 200
MOST_DOUBTFUL_DROPS = 50


class Latecomer:
    """Sends each write once, with a short deadline. If it fails, it looks for the row after that deadline."""

    def __init__(self, client: Client, accounts: list[int]) -> None:
        self._client = client
        self._accounts = accounts
        self._ids = itertools.count()

    def step(self) -> bool:
        account = random.choice(self._accounts)
        write = fresh("hurried", "POST", f"{LATE}/rows", json.dumps([{"account": account, "id": next(self._ids)}]))
        if self._client.once(dataclasses.replace(write, deadline_ms=DEADLINE_MS)).status != 200:
            time.sleep(DEADLINE_MS / 1000)
            self.read(account, 5)
        return True

    def read(self, account: int, attempts: int = ATTEMPTS) -> None:
        self._client.retry(fresh("hurried rows", "GET", f"{LATE}/rows?key={account}&limit=100000"), attempts)


class Dropper:
    """Sends each drop once. If it fails, it looks for the table after the drop's deadline, and again at the end."""

    def __init__(self, client: Client, stopping: threading.Event) -> None:
        self._client = client
        self._stopping = stopping
        self._doubtful: list[str] = []

    def step(self) -> bool:
        path = f"{DROPPED}_{uuid.uuid4().hex[:12]}"
        if self._client.retry(keyed("change", "PUT", path, PLAIN_SCHEMA)).status != 200:
            return False
        if self._client.once(fresh("hurried drop", "DELETE", path)).status != 200:
            self._doubtful.append(path)
            self._stopping.wait(CHANGE_DEADLINE_S)
        self._look(path)
        return len(self._doubtful) < MOST_DOUBTFUL_DROPS

    def look_again(self) -> None:
        for path in self._doubtful:
            self._look(path)

    def _look(self, path: str) -> None:
        self._client.retry(fresh("dropped table", "GET", path), ATTEMPTS)


def scratch_table(number: int) -> tuple[str, str]:
    """A schema and a row. The row fits neither the schema before it nor the one after it."""
    kind, value = (("int64", 1), ("timestamp", "2024-01-01T00:00:00Z"), ("bool", True))[number % 3]
    schema = json.loads(PLAIN_SCHEMA)
    schema["columns"].append({"name": "value", "type": kind})
    return json.dumps(schema), json.dumps([{"account": 1, "id": 1, "value": value}])


class Repeater:
    """Drops a table, makes it again with another type, and then repeats earlier drops. The table must keep its row."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._drops: list[Request] = []

    def step(self) -> bool:
        self._drops.append(keyed("change", "DELETE", SCRATCH))
        schema, rows = scratch_table(len(self._drops))
        row = keyed("scratch", "POST", f"{SCRATCH}/rows", rows)
        for request in (self._drops[-1], keyed("change", "PUT", SCRATCH, schema), row):
            if self._client.retry(request).status != 200:
                return False
        for drop in (self._drops[-1], random.choice(self._drops[-20:])):
            self._client.retry(dataclasses.replace(drop, kind="change again"), ATTEMPTS)
        self._client.once(dataclasses.replace(self._drops[-1], kind="change misuse", method="PUT", body=PLAIN_SCHEMA))
        self._client.retry(fresh("scratch rows", "GET", f"{SCRATCH}/rows?key=1"), ATTEMPTS)
        return True
