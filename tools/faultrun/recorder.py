"""Runs the clients against any cluster. It needs only URLs and an admin's token, and knows nothing of the faults."""

import dataclasses
import functools
import hashlib
import itertools
import json
import random
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from .balancer import BOOK_SCHEMA, ENTRIES, SLIPS, Balancer
from .caller import SERVICE, Browser, Caller, burst, census, cheap_call
from .client import Client
from .labeller import Labeller, labels_schema
from .ledger import LEDGER, LONG_RETENTION_DAYS, Analyst, Bookkeeper, Keeper, dear_call, ledger_schema
from .meter import Meter
from .record import LABELLED, LABELS, PLAIN, VERSIONED, Request
from .stale import LATE, PLAIN_SCHEMA, SCRATCH, Dropper, Latecomer, Repeater
from .steward import GUEST, NOTES, RIGHTS, Steward, notes_schema
from .updater import Updater, updates_schema
from .withdrawer import Withdrawer
from .writer import SCHEMA, TABLE, Writer, read_rows

WRITERS = 12
CALLERS = 48
BROWSERS = 24
BROWSED_ACCOUNTS = 400  # With more, browsers call less often, as every answer lists them all.
READERS = 24
BOOKKEEPERS = 6
ANALYSTS = 24
LATECOMERS = 12
UPDATERS = 12
LONE_CLIENTS = 15
FIRST_LEDGER_ACCOUNT = 10**6
KEEPER_EVERY_S = 5
BURST_EVERY_S, BURST_OF_S = 25, 5  # A burst has as many calls as the callers make in that time.
MOST_IN_A_BURST = 400
CALLS_AFTER_DEPLOY = 8
METER_EVERY_S = 0.2
LABELS_EVERY_S = 0.5
BALANCE_EVERY_S = 0.1
DEPLOY_EVERY_S = 8
STEWARD_EVERY_S = 2
SETUP_ATTEMPTS = 100
SETTLE_S = 90  # After the faults, for the last writes, and again for the last reads.


class SetupError(Exception):
    pass


@dataclass(frozen=True)
class Workload:
    services: Path  # The folder with witness_1.wasm and witness_2.wasm.
    retention_s: float  # The cluster's result_retention.
    rate: float  # New writes a second, and as many new calls.
    ledger_rows: int  # Loaded before the faults begin.


def stamped(wasm: bytes, number: int) -> bytes:
    """Appends an empty custom section that is named for the number."""
    name = f"faultrun-{number}".encode()
    return wasm + bytes([0, len(name) + 1, len(name)]) + name


class Recorder:
    """Call prepare() before the faults, start() with them, and finish() after them."""

    def __init__(self, client: Client, workload: Workload) -> None:
        self._client = client
        self._workload = workload
        self._run = uuid.uuid4().hex[:6]
        self._artifacts = [(workload.services / f"witness_{version}.wasm").read_bytes() for version in (1, 2)]
        self._stopping = threading.Event()
        self._deploys = 0
        self._numbers: dict[str, int] = {}  # The version number that the cluster gave each artifact.
        self._node_urls: dict[int, str] = {}
        self._accounts: list[int] = []
        self._ledger_accounts: list[int] = []
        self._bookkeepers: list[Bookkeeper] = []  # The first is the keeper.
        self._latecomer = Latecomer(client, [])
        self._labeller = Labeller(client)
        self._balancer = Balancer(client)
        self._dropper = Dropper(client, self._stopping)
        self._last_keyed_deploy: tuple[Request, bytes] | None = None
        self._writers: list[Writer] = []
        self._updaters: list[Updater] = []
        self._steward = Steward(client, [])
        self._pool = ThreadPoolExecutor(
            WRITERS + CALLERS + BROWSERS + READERS + BOOKKEEPERS + ANALYSTS + LATECOMERS + UPDATERS + LONE_CLIENTS
        )
        self._loops: list[Future[None]] = []

    def prepare(self) -> None:
        self._set_up("DELETE", f"/v1/services/{SERVICE}", may_be_absent=True)
        tables = {TABLE: json.dumps(SCHEMA), LEDGER: ledger_schema(LONG_RETENTION_DAYS)}
        tables |= {table: updates_schema(table) for table in (VERSIONED, PLAIN)}
        tables |= {table: labels_schema(table) for table in (LABELS, LABELLED)}
        tables |= {f"/v1/tables/{table}": BOOK_SCHEMA for table in (ENTRIES, SLIPS)}
        for path, schema in (tables | {LATE: PLAIN_SCHEMA, SCRATCH: PLAIN_SCHEMA}).items():
            self._set_up("DELETE", path, may_be_absent=True)
            self._set_up("PUT", path, schema)
        cluster = json.loads(self._set_up("GET", "/v1/cluster"))
        self._node_urls = {node["id"]: node["url"] for node in cluster["nodes"]}
        partitions = len(cluster["partitions"])
        homes = self._find_accounts(partitions, -(-6 * WRITERS // partitions), 1)
        ledger_homes = self._find_accounts(partitions, max(3, -(-6 * WRITERS // partitions)), FIRST_LEDGER_ACCOUNT)
        kept = list({home: account for account, home in ledger_homes.items()}.values())
        self._accounts = list(homes)
        self._client.record.event(
            "setup",
            partitions=partitions,
            homes=homes,
            ledger_homes=ledger_homes,
            expiring=kept,
            retention_s=self._workload.retention_s,
        )
        self._writers = [
            Writer(self._client, f"{self._run}-w{at}", at, self._accounts[at::WRITERS], self._workload.retention_s)
            for at in range(WRITERS)
        ]
        self._hire_bookkeepers(list(ledger_homes), kept)
        self._latecomer = Latecomer(self._client, self._accounts)
        self._updaters = [
            Updater(self._client, f"{self._run}-u{at}", self._accounts[at::UPDATERS], self._workload.retention_s)
            for at in range(UPDATERS)
        ]
        fills = [each.fill for each in self._writers + self._bookkeepers] + [each.fill for each in self._updaters]
        if not self._deploy() or not all(self._pool.map(lambda fill: fill(), fills)):
            raise SetupError("the first deploy or write was refused; the record has the answer")
        self._steward = Steward(self._client, self._accounts)
        for path, body in ((NOTES, notes_schema(0)), (GUEST, RIGHTS)):
            self._set_up("DELETE", path, may_be_absent=True)
            self._set_up("PUT", path, body)
        self._set_up("POST", f"{NOTES}/rows", self._steward.notes)

    def accounts(self) -> tuple[list[int], list[int]]:
        """Those of the table of rows, and those of the ledger."""
        return self._accounts, self._ledger_accounts

    def insist_at(self, urls: list[str]) -> None:
        self._steward.insist_at(urls)

    def start(self) -> None:
        rate = self._workload.rate
        callers = [Caller(self._client, f"{self._run}-c{at}", self._accounts) for at in range(CALLERS)]
        browsers = [Browser(self._client, f"{self._run}-b{at}", self._accounts) for at in range(BROWSERS)]
        browser_gap_s = 1.5 * BROWSERS / rate * max(1, len(self._accounts) / BROWSED_ACCOUNTS)
        short = [account for writer in self._writers if writer.erases for account in writer.accounts]
        leaders: dict[int, str] = {}  # The last to answer for an account is the likeliest to give a stale answer.

        def read() -> bool:
            account = random.choice(short)
            exchange = self._client.once(read_rows(account), leaders.get(account) if random.random() < 0.7 else None)
            url = self._node_urls.get(json.loads(exchange.answer)["node"]) if exchange.status == 200 else None
            if url and url in self._client.urls:
                leaders[account] = url
            return True

        def deploy() -> bool:
            if self._deploy():  # Calls that leave at once are the likeliest to meet the former version.
                ops = [f"{self._run}-d{self._deploys}-{at}" for at in range(CALLS_AFTER_DEPLOY)]
                self._client.race([census(op, [random.choice(self._accounts)]) for op in ops])
            return True

        loops: list[tuple[Callable[[], bool], float]] = [(deploy, DEPLOY_EVERY_S)]
        loops += [(Meter(self._client).step, METER_EVERY_S)]
        loops += [(step, STEWARD_EVERY_S) for step in (self._steward.add_column, self._steward.rotate_token)]
        withdrawer = Withdrawer(self._client, self._artifacts[0], self._accounts)
        loops += [(step, DEPLOY_EVERY_S) for step in (withdrawer.take_rights, withdrawer.remove_service)]
        loops += [(self._dropper.step, STEWARD_EVERY_S)]
        loops += [(step, LABELS_EVERY_S) for step in (self._labeller.step, self._labeller.ask)]
        loops += [(step, BALANCE_EVERY_S) for step in (self._balancer.step, self._balancer.ask)]
        loops += [(writer.step, WRITERS / rate) for writer in self._writers]
        loops += [(caller.step, CALLERS / rate) for caller in callers]
        loops += [(browser.step, browser_gap_s) for browser in browsers]
        loops += [(read, 2 * READERS / rate)] * READERS
        keeper, *bookkeepers = self._bookkeepers
        analysts = [Analyst(self._client, f"{self._run}-a{at}", self._ledger_accounts) for at in range(ANALYSTS)]
        loops += [(keeper.step, KEEPER_EVERY_S), (Repeater(self._client).step, STEWARD_EVERY_S)]
        loops += [(bookkeeper.step, 4 * BOOKKEEPERS / rate) for bookkeeper in bookkeepers]
        loops += [(analyst.step, browser_gap_s) for analyst in analysts]
        loops += [(self._latecomer.step, 4 * LATECOMERS / rate)] * LATECOMERS
        loops += [(updater.step, 10 * UPDATERS / rate) for updater in self._updaters]
        bursts = functools.partial(burst, self._client, min(MOST_IN_A_BURST, int(BURST_OF_S * rate) + 1))
        loops += [(lambda: bursts(cheap_call), BURST_EVERY_S), (lambda: bursts(dear_call), 2 * BURST_EVERY_S)]
        self._loops = [self._pool.submit(self._repeat, step, gap_s) for step, gap_s in loops]

    def finish(self) -> None:
        """Lets the open writes end, then reads every row, and calls through every node."""
        self._client.record.event("faults_over", urls=self._client.urls)
        self._stopping.set()
        self._within_patience(self._loops)
        self._client.record.event("last_reads")
        jobs = [self._pool.submit(self._last_read, account, TABLE) for account in self._accounts]
        jobs += [self._pool.submit(self._last_read, account, LEDGER) for account in self._ledger_accounts]
        jobs += [self._pool.submit(self._latecomer.read, account) for account in self._accounts]
        jobs += [self._pool.submit(self._dropper.look_again), self._pool.submit(self._labeller.ask_last)]
        jobs += [self._pool.submit(self._balancer.ask_last)]
        jobs += [self._pool.submit(updater.read_all) for updater in self._updaters]
        jobs += [self._pool.submit(self._last_call, at, url) for at, url in enumerate(self._client.urls)]
        self._within_patience(jobs)
        for url in self._client.urls:
            Meter(self._client).sample(url)
        self._client.record.event("end")

    def abandon(self) -> None:
        self._stopping.set()
        self._client.out_of_patience.set()
        self._pool.shutdown(cancel_futures=True)

    def _hire_bookkeepers(self, accounts: list[int], kept: list[int]) -> None:
        self._ledger_accounts = accounts
        others = [account for account in accounts if account not in kept]
        sizes = self._workload.retention_s, self._workload.ledger_rows // len(others)
        self._bookkeepers = [Keeper(self._client, f"{self._run}-k", kept, *sizes)]
        self._bookkeepers += [
            Bookkeeper(self._client, f"{self._run}-l{at}", others[at::BOOKKEEPERS], *sizes) for at in range(BOOKKEEPERS)
        ]

    def _within_patience(self, jobs: list[Future[None]]) -> None:
        self._client.out_of_patience.clear()
        timer = threading.Timer(SETTLE_S, self._client.out_of_patience.set)
        timer.start()
        try:
            for job in jobs:
                job.result()
        finally:
            timer.cancel()

    def _last_read(self, account: int, table: str) -> None:
        self._client.retry(read_rows(account, table))

    def _last_call(self, number: int, url: str) -> None:
        request = census(f"{self._run}-last{number}", None)
        if self._client.retry(request, 3, url).status != 0:  # A node that is gone for good is not waited for.
            self._client.retry(request, url=url)

    def _repeat(self, step: Callable[[], bool], mean_gap_s: float) -> None:
        due = time.monotonic()
        while not self._stopping.wait(max(0.0, due - time.monotonic())):
            due = time.monotonic() + random.uniform(0, 2 * mean_gap_s)
            if not step():
                return

    def _deploy(self) -> bool:
        """The versions alternate. Two in three are new bytes, so that a result tells which; some others roll back.

        Each that has a key is sent again after the next deploy, which it must not undo. Few have none, because an
        attempt without a key or an answer may apply much later, and until then excuses calls that run it.
        """
        version = self._deploys % 2 + 1
        wasm = stamped(self._artifacts[version - 1], self._deploys - (2 if self._deploys % 3 == 2 else 0))
        sha256 = hashlib.sha256(wasm).hexdigest()
        self._client.record.event("artifact", sha256=sha256, version=version)
        self._deploys += 1
        op = f"{self._run}-d{self._deploys}"
        request = Request("deploy", op, "PUT", f"/v1/services/{SERVICE}", sha256, op if self._deploys % 7 else None)
        if sha256 in self._numbers and self._deploys % 2:
            request = dataclasses.replace(request, method="POST", path=f"{request.path}/rollback")
            payload = json.dumps({"version": self._numbers[sha256]}).encode()
        else:
            payload = wasm
        exchange = self._client.retry(request, SETUP_ATTEMPTS, payload=payload)
        if exchange.status == 200:
            self._numbers[sha256] = json.loads(exchange.answer)["version"]
            if earlier := self._last_keyed_deploy:
                self._client.once(dataclasses.replace(earlier[0], kind="change again"), payload=earlier[1])
            self._last_keyed_deploy = (request, payload) if request.key else None
        return exchange.status == 200

    def _set_up(self, method: str, path: str, body: str = "", may_be_absent: bool = False) -> str:
        exchange = self._client.retry(Request("setup", f"{method} {path}", method, path, body), SETUP_ATTEMPTS)
        if exchange.status // 100 != 2 and not (may_be_absent and exchange.status == 404):
            raise SetupError(f"{exchange} {exchange.answer}")
        return exchange.answer

    def _find_accounts(self, partitions: int, each: int, first: int) -> dict[int, int]:
        """Gives each account's partition. Every partition gets as many, so that a missing one shows."""

        def home(account: int) -> int:
            return int(json.loads(self._set_up("GET", f"{TABLE}/rows?key={account}"))["partition"])

        room = [each] * partitions
        homes: dict[int, int] = {}
        candidates = itertools.count(first)
        while any(room):
            batch = list(itertools.islice(candidates, 128))
            for account, partition in zip(batch, self._pool.map(home, batch), strict=True):
                if room[partition] > 0:
                    room[partition] -= 1
                    homes[account] = partition
        return homes
