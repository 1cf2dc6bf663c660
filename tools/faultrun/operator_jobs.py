"""What an operator does with the command line while the nemesis is at work: backups, purges, and at last a restore."""

import contextlib
import dataclasses
import json
import os
import random
import secrets
import shutil
import subprocess
import threading
from pathlib import Path
from typing import Any

from .check_repeats import REPEAT
from .client import Client
from .ledger import LEDGER, question
from .local_cluster import LocalCluster
from .record import Request
from .replacer import generations
from .steward import ATTEMPTS, NOTES, fresh, keyed
from .updater import too_old
from .writer import TABLE, read_rows

SECRETS = "/v1/tables/faultrun_secrets"
SECRETS_SCHEMA = {
    "columns": [{"name": "account", "type": "int64"}, {"name": "secret", "type": "string"}],
    "partition_by": "account",
    "primary_key": ["account"],
}
PAUSE_S = 12
COMMAND_PATIENCE_S = 300  # A restore compiles ten versions of the service.
RESTORED_CALLS = 300


def command(program: Path, cluster: LocalCluster, *words: str) -> str | None:
    """Gives the cause if it fails."""
    environment = {**os.environ, "TALLYHOST_URL": ",".join(cluster.urls()), "TALLYHOST_TOKEN": cluster.token}
    try:
        ended = subprocess.run(
            [program, *words], env=environment, capture_output=True, text=True, check=False, timeout=COMMAND_PATIENCE_S
        )
    except subprocess.TimeoutExpired as error:
        return str(error)
    return ended.stderr.strip() or "it gave no cause" if ended.returncode else None


class Operator:
    def __init__(self, program: Path, folder: Path, cluster: LocalCluster, client: Client) -> None:
        self._program = program
        self._backup = folder / "backup"
        self._cluster = cluster
        self._client = client
        self._record = client.record
        self._backed_up = False
        self._repeats: list[tuple[Request, str]] = []  # For the last backup, each with its token if not the admin's.

    def work(self, stopping: threading.Event) -> None:
        self._client.retry(fresh("setup", "PUT", SECRETS, json.dumps(SECRETS_SCHEMA)), ATTEMPTS)
        while not stopping.wait(PAUSE_S):
            account, secret = random.getrandbits(62), secrets.token_urlsafe(18)
            stored = self._store(account, secret)
            self._back_up()
            if stored and not stopping.wait(PAUSE_S):
                self._erase(account, secret)

    def finish(self) -> bool:
        """After the faults a backup and a purge must succeed. False if there is no backup to restore."""
        account, secret = random.getrandbits(62), secrets.token_urlsafe(18)
        if self._store(account, secret) and (failure := self._erase(account, secret)):
            self._record.event("stuck", why=f"a purge failed after the faults: {failure}")
        # A backup from among the faults is the better one to restore.
        if failure := self._back_up(keep=not self._backed_up):
            self._record.event("stuck", why=f"a backup failed after the faults: {failure}")
        return self._backed_up

    def restore(self, cluster: LocalCluster, accounts: list[int], ledger_accounts: list[int]) -> None:
        """Restores the last backup into this new cluster, reads every row there, and asks about the ledger."""
        failure = command(self._program, cluster, "restore", str(self._backup))
        self._record.event("restore", failure=failure)
        client = Client(cluster.urls(), cluster.token, self._record)
        for request, token in [] if failure else self._repeats:
            client.retry(request, ATTEMPTS, token=token)
        requests = [read_rows(account, TABLE) for account in accounts]
        requests += [read_rows(account, LEDGER) for account in ledger_accounts]
        requests += [too_old(account) for account in accounts]
        requests.append(generations())
        draw = random.Random()
        requests += [question(secrets.token_hex(), ledger_accounts, draw) for _ in range(RESTORED_CALLS)]
        for request in [] if failure else requests:
            if client.retry(dataclasses.replace(request, restored=True), ATTEMPTS).status != 200:
                self._record.event("restore", failure=f"the restored cluster does not answer {request}")
                return

    def _store(self, account: int, secret: str) -> bool:
        return self._send("POST", f"{SECRETS}/rows", json.dumps([{"account": account, "secret": secret}]))

    def _send(self, method: str, path: str, body: str = "") -> bool:
        return self._client.retry(keyed("secret", method, path, body), ATTEMPTS).status == 200

    def _back_up(self, keep: bool = True) -> str | None:
        staged, repeats, began = self._backup.with_suffix(".new"), self._follow_ups(), self._record.now()
        failure = command(self._program, self._cluster, "backup", str(staged))
        if keep:
            self._record.event("backup", began=began, failure=failure)
        if keep and not failure:
            shutil.rmtree(self._backup, ignore_errors=True)
            staged.rename(self._backup)
            self._backed_up, self._repeats = True, repeats
        shutil.rmtree(staged, ignore_errors=True)
        return failure

    def _follow_ups(self) -> list[tuple[Request, str]]:
        """Requests that a cluster answers rightly only if it knows what has been acknowledged by now."""

        def latest(kind: str) -> list[Request]:
            return [exchange.request for exchange in self._client.latest_successes(kind)]

        def again(request: Request, **changes: Any) -> Request:
            return dataclasses.replace(request, kind=REPEAT + request.kind, restored=True, **changes)

        found = [(again(request), "") for request in latest("call") + latest("change") if request.key]
        found += [(again(request, method="GET"), "") for request in latest("erase")]
        issued = [json.loads(exchange.answer) for exchange in self._client.latest_successes("issue")]
        tokens = {each["id"]: each["token"] for each in issued}
        revoked = [request for request in latest("revoke") if request.op in tokens]
        return found + [(again(each, method="GET", path=NOTES, key=None), tokens[each.op]) for each in revoked]

    def _erase(self, account: int, secret: str) -> str | None:
        if not self._send("DELETE", f"{SECRETS}/rows?key={account}"):
            return "the row was not deleted"
        before, began = self._files_with(secret), self._record.now()
        failure = command(self._program, self._cluster, "table", "purge", SECRETS.rpartition("/")[2])
        self._record.event("purge", began=began, failure=failure, before=before, after=self._files_with(secret))
        return failure

    def _files_with(self, secret: str) -> list[str]:
        found = []
        for node in list(self._cluster.nodes.values()):
            for folder, _, names in os.walk(node.data):
                for path in (Path(folder, name) for name in names):
                    with contextlib.suppress(FileNotFoundError):  # The node is running.
                        found += [str(path)] * (secret.encode() in path.read_bytes())
        return found
