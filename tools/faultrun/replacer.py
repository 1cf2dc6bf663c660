"""Replaces all rows of a table again and again with `load --replace`, and asks which generations it has."""

import itertools
import json
import threading
from collections.abc import Callable
from pathlib import Path

from .client import Client
from .record import GENERATION_ROWS, Request
from .steward import ATTEMPTS, fresh

NAME = "faultrun_replaced"
SCHEMA = {
    "columns": [{"name": name, "type": "int64"} for name in ("account", "generation", "_row", "_digest")],
    "partition_by": "account",
    "primary_key": ["account", "_row", "_digest"],
}
REPLACE_PAUSE_S = 1
ASK_PAUSE_S = 0.1


def generations() -> Request:
    sql = f"select generation, count(*) as n from {NAME} group by generation"
    return fresh("generations", "POST", "/v1/query", json.dumps({"sql": sql}))


class Replacer:
    def __init__(self, command: Callable[..., str | None], folder: Path, client: Client) -> None:
        """`command` runs the program with some words, and gives the cause if it fails."""
        self._command = command
        self._folder = folder
        self._client = client
        self._generations = itertools.count(1)

    def prepare(self) -> str | None:
        self._client.retry(fresh("setup", "PUT", f"/v1/tables/{NAME}", json.dumps(SCHEMA)), ATTEMPTS)
        return self._replace()

    def work(self, stopping: threading.Event) -> None:
        while not stopping.wait(REPLACE_PAUSE_S):
            self._replace()

    def watch(self, stopping: threading.Event) -> None:
        while not stopping.wait(ASK_PAUSE_S):
            self._client.once(generations())

    def finish(self) -> None:
        if failure := self._replace():
            self._client.record.event("stuck", why=f"a replacement failed after the faults: {failure}")
        self._client.retry(generations(), ATTEMPTS)

    def _replace(self) -> str | None:
        generation, began = next(self._generations), self._client.record.now()
        file = self._folder / f"generation-{generation}.csv"
        file.write_text("account,generation\n" + "".join(f"{row},{generation}\n" for row in range(GENERATION_ROWS)))
        failure = self._command("load", NAME, "--replace", str(file))
        self._client.record.event("replacement", generation=generation, began=began, failure=failure)
        file.unlink()
        return failure
