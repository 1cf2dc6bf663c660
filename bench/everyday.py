"""Times what users do besides the benchmark's calls, at one size and at ten times that, and prints one table."""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import duckdb

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "clients/python"))
import tallyhost  # noqa: E402

PAYMENTS = """SELECT i AS payment_id, hash(i, 1) % ($rows // 40) AS account_id,
    strftime(make_timestamp(1767225600000000 + i * 1000000), '%Y-%m-%dT%H:%M:%SZ') AS ts,
    'Merchant ' || hash(i, 2) % ($rows // 200) AS merchant, (hash(i, 3) % 50000 / 100)::DECIMAL(12, 2) AS amount,
    ['EUR', 'GBP', 'USD'][1 + i % 3] AS currency, ['FR', 'DE', 'GB', 'US', NULL][1 + i % 5] AS country
    FROM range($rows) t(i)"""
ACCOUNTS = "SELECT i AS account_id, ['retail', 'business'][1 + i % 2] AS segment FROM range($rows // 40) t(i)"
READINGS = """SELECT 'probe-' || i % ($rows // 400) AS device,
    strftime(make_timestamp(1767225600000000 + i // ($rows // 400) * 600000000), '%Y-%m-%dT%H:%M:%SZ') AS ts,
    'site-' || i % 50 AS site, CASE WHEN hash(i) % 30 > 0 THEN hash(i, 1) % 400 / 10 END AS celsius,
    i % 7 = 0 AS on_battery FROM range($rows) t(i)"""
FORMATS = {
    "csv.gz": "FORMAT csv",
    "csv.zst": "FORMAT csv",
    "ndjson": "FORMAT json",
    "json": "FORMAT json, ARRAY true",
    "parquet": "FORMAT parquet",
    "csv": "FORMAT csv",
}
CALLS = [
    ("POST", "payments/spend", {}),
    ("POST", "payments/percentile", {}),
    ("POST", "payments/percentile", {"exact": True}),
    ("POST", "payments/exposure", {}),
    ("POST", "payments/favourite-merchants", {}),
    ("GET", "sensors/devices/probe-7/days", None),
    ("GET", "sensors/sites", None),
    ("GET", "sensors/outages?longer_than_s=1500", None),
]
DEADLINE_MS = 30_000
REPEATS = 9


class Cost(NamedTuple):
    wall_ms: float
    cpu_ms: float  # of the client and the nodes
    client_mib: float = 0


class Trial:
    """One local cluster of the default shape, and what each operation on it cost."""

    def __init__(self, args: argparse.Namespace, folder: Path, rows: int) -> None:
        self.args, self.folder, self.rows = args, folder, rows
        self.home = folder / "cluster"
        self.costs: dict[str, Cost] = {}

    def nodes(self) -> list[Any]:
        file = self.home / "cluster.json"
        return list(json.loads(file.read_text())["nodes"]) if file.exists() else []

    def node_cpu_s(self) -> dict[int, float]:
        used = {}
        for pid in (node["pid"] for node in self.nodes()):
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                used[pid] = sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")  # with the compiler's
        return used

    def node_peak_mib(self) -> int:
        files = [Path(f"/proc/{node['pid']}/status").read_text() for node in self.nodes()]
        return max(int(text.split("VmHWM:")[1].split()[0]) for text in files) // 1024

    def time(self, name: str, action: Callable[[], object], repeats: int = 1) -> None:
        """Notes the median wall time and the mean CPU time."""
        nodes_s, own_s, walls = self.node_cpu_s(), sum(os.times()[:4]), []
        for _ in range(repeats):
            began = time.monotonic()
            action()
            walls.append(time.monotonic() - began)
        cpu_s = sum(os.times()[:4]) - own_s + sum(now - nodes_s.get(pid, 0) for pid, now in self.node_cpu_s().items())
        self.costs[name] = Cost(1000 * statistics.median(walls), 1000 * cpu_s / repeats)
        print(f"{self.rows} rows: {name}: {self.costs[name].wall_ms:.1f} ms", flush=True)

    def run(self, *arguments: object, local: bool = False) -> None:
        # A child's own peak would include the memory that this process had when it forked.
        command = ["time", "-f", "%M", "-o", self.folder / "peak", self.args.build / "bin/tallyhost", *arguments]
        command += [] if local else ["--dir", self.home]
        environment = os.environ | {"XDG_CACHE_HOME": str(self.folder)}
        done = subprocess.run(list(map(str, command)), env=environment, capture_output=True, text=True, check=False)
        if done.returncode:
            raise SystemExit(f"{arguments} failed: {done.stderr}")

    def command(self, name: str, *arguments: object, local: bool = False, repeats: int = 1) -> None:
        self.time(name, lambda: self.run(*arguments, local=local), repeats)
        self.costs[name] = self.costs[name]._replace(client_mib=int((self.folder / "peak").read_text()) / 1024)

    @contextlib.contextmanager
    def cluster(self, name: str) -> Iterator[tallyhost.Client]:
        self.home = self.folder / name
        try:
            self.command("`cluster up`, new", "cluster", "up", "--base-port", self.args.base_port)
            token = json.loads((self.home / "cluster.json").read_text())["token"]
            with tallyhost.Client([node["url"] for node in self.nodes()], token) as client:
                yield client
        finally:
            self.run("cluster", "down")

    def export(self, query: str, name: str, options: str = "FORMAT csv") -> Path:
        path = self.folder / name
        path.parent.mkdir(exist_ok=True)
        duckdb.sql(f"COPY ({query.replace('$rows', str(self.rows))}) TO '{path}' ({options})")
        return path


def time_loads(trial: Trial) -> None:
    for suffix, options in FORMATS.items():
        table = "payments" if suffix == "csv" else "scratch"
        file = trial.export(PAYMENTS, f"payments.{suffix}", options)
        trial.run("table", "put", table, ROOT / "examples/payments/tables/payments.json")
        trial.command(f"`load`, {suffix}", "load", table, file)
        if table == "scratch":
            trial.command("`table drop`", "table", "drop", table, "--yes")
            file.unlink()
    trial.command("`load`, the same rows again", "load", "payments", file)
    trial.command("`load --on-conflict=replace`", "load", "payments", file, "--on-conflict=replace")
    trial.command("`load --propose-schema`", "load", "--propose-schema", file, local=True)
    for example, table, query in (("payments", "accounts", ACCOUNTS), ("sensors", "readings", READINGS)):
        trial.run("table", "put", table, ROOT / f"examples/{example}/tables/{table}.json")
        trial.command(f"`load`, {table}", "load", table, trial.export(query, f"{table}.csv"))


def time_services(trial: Trial) -> None:
    for name in ("payments", "sensors", "risk"):
        wasm = trial.folder / f"{name}.wasm"
        trial.command(f"`build`, {name}", "build", ROOT / "examples" / name, "-o", wasm, local=True)
        if name == "risk":
            trial.run("table", "put", "activity", ROOT / "examples/risk/activity.json")
        trial.command(f"`deploy`, {name}", "deploy", wasm)
    trial.command("`deploy`, the same file again", "deploy", wasm)
    for name in ("`test`, sensors", "`test`, the same source again"):
        trial.command(name, "test", ROOT / "examples/sensors", "sites", local=True)


def time_calls(trial: Trial, client: tallyhost.Client) -> None:
    for method, route, body in CALLS:

        def call(method: str = method, route: str = route, body: object = body) -> None:
            answer = client.call(route, body, method=method, deadline_ms=DEADLINE_MS)
            if answer.status != 200:
                raise SystemExit(f"{route} gave {answer.status}: {answer.body!r}")

        name = f"`{route.partition('?')[0]}`{', exact' if body else ''}"
        trial.time(f"{name}, first", call)
        trial.time(name, call, REPEATS)
    trial.command("`call payments/spend`", "call", "payments/spend", "{}", repeats=REPEATS)
    trial.command("`status`", "status", repeats=REPEATS)


def time_rows(trial: Trial, client: tallyhost.Client) -> None:
    """On a fortieth of the rows, all under one partition key."""
    row = {"ts": "2026-06-01T00:00:00Z", "merchant": "M", "amount": "1.50", "currency": "EUR"}
    spread = iter(range(trial.rows, 2 * trial.rows, 100))

    def insert_hundred() -> None:
        first = next(spread)
        client.insert("payments", [row | {"account_id": n % 9973, "payment_id": n} for n in range(first, first + 100)])

    trial.time("Python `insert`, 100 rows", insert_hundred, REPEATS)
    rows = [row | {"account_id": -1, "payment_id": n} for n in range(min(trial.rows // 40, 100_000))]
    trial.time("Python `insert`, a 40th", lambda: client.insert("payments", rows))
    trial.time("Python `rows`, a 40th", lambda: client.rows("payments", -1))
    trial.command("`table rows`, a 40th", "table", "rows", "payments", "--key=-1", "--limit", len(rows))
    trial.command("`table delete --key`, a 40th", "table", "delete", "payments", "--key=-1")
    keys = trial.export(f"SELECT account_id, payment_id FROM ({PAYMENTS}) WHERE payment_id % 40 = 0", "keys.csv")
    trial.command("`table delete --rows`, a 40th", "table", "delete", "payments", "--rows", keys)


def expect_payments(client: tallyhost.Client, rows: int) -> None:
    counted = sum(group["count"] for group in client.call("payments/spend", {}, deadline_ms=DEADLINE_MS).json())
    if counted != rows:
        raise SystemExit(f"the service counts {counted} payments, not {rows}")


def measure(trial: Trial) -> int:
    """Returns the largest node's peak memory, in MiB."""
    backup, left = trial.folder / "backup", trial.rows - trial.rows // 40 + 100 * REPEATS
    with trial.cluster("first") as client:
        time_loads(trial)
        time_services(trial)
        time_calls(trial, client)
        time_rows(trial, client)
        trial.command("`backup`", "backup", backup)
        peak_mib = trial.node_peak_mib()
        trial.command("`cluster down`", "cluster", "down")
        trial.command("`cluster up` again", "cluster", "up")
        trial.time("The first call after that", lambda: expect_payments(client, left))
    trial.command("`restore --check`", "restore", "--check", backup, local=True)
    with trial.cluster("second") as client:
        trial.command("`restore`, with three services", "restore", backup)
        expect_payments(client, left)
    return peak_mib


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/everyday", description=__doc__)
    parser.add_argument("--rows", type=int, default=400_000, help="payments, and as many readings, in the small run")
    parser.add_argument("--base-port", type=int, default=8100)
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="the build folder to measure")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    trials, peaks = [], []
    for rows in (args.rows, 10 * args.rows):
        with tempfile.TemporaryDirectory(prefix="tallybench-") as folder:
            trials.append(Trial(args, Path(folder), rows))
            peaks.append(measure(trials[-1]))
    print(f"\nEach pair is for {trials[0].rows:,} and {trials[1].rows:,} rows.\n")
    print("| Operation | Wall, ms | CPU, ms | The command's peak, MiB |\n|---|---|---|---|")
    for name, small in trials[0].costs.items():
        pairs = zip(small, trials[1].costs[name], strict=True)
        print(f"| {name} |", " | ".join(f"{a:,.0f}; {b:,.0f}" if a or b else "" for a, b in pairs), "|")
    print(f"| The largest node | | | {peaks[0]}; {peaks[1]} |")


if __name__ == "__main__":
    main()
