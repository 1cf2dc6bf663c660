"""Clients whose requests would do harm if they were applied late, or a second time."""

import dataclasses
import itertools
import json
import random
import time

from .client import Client
from .record import LATE_AFTER_S, Request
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
DEADLINE_MS = 200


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
            time.sleep(DEADLINE_MS / 1000 + LATE_AFTER_S)
            self.read(account, 5)
        return True

    def read(self, account: int, attempts: int = ATTEMPTS) -> None:
        self._client.retry(fresh("hurried rows", "GET", f"{LATE}/rows?key={account}&limit=100000"), attempts)


class Repeater:
    """Drops a table and makes it again, and then repeats earlier drops. The table must keep its row."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._drops: list[Request] = []

    def step(self) -> bool:
        self._drops.append(keyed("change", "DELETE", SCRATCH))
        row = keyed("scratch", "POST", f"{SCRATCH}/rows", '[{"account":1,"id":1}]')
        for request in (self._drops[-1], keyed("change", "PUT", SCRATCH, PLAIN_SCHEMA), row):
            if self._client.retry(request).status != 200:
                return False
        for drop in (self._drops[-1], random.choice(self._drops[-20:])):
            self._client.retry(dataclasses.replace(drop, kind="change again"), ATTEMPTS)
        self._client.once(dataclasses.replace(self._drops[-1], kind="change misuse", method="PUT", body=PLAIN_SCHEMA))
        self._client.retry(fresh("scratch rows", "GET", f"{SCRATCH}/rows?key=1"), ATTEMPTS)
        return True
