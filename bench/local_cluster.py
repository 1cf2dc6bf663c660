"""A local cluster with a ledger, and the driver beside it on cores of its own. Standard library only."""

import argparse
import contextlib
import json
import operator
import os
import shlex
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import risk_sources

BENCH = Path(__file__).resolve().parent
DRIVER_CORE_SHARE = 8  # the driver gets one core in eight
PATIENCE_S = 120
SORTING_PATIENCE_S = 600  # `hot-share` takes half of this, if its loaders were far apart
WARM_UP_S = 5
IDLE_CORES = 0.15  # of each node
# Each changes one thing, by options of the ledger and of the calls.
VARIANTS = {
    "string-ids": ("--string-ids", ""),
    "500-filters": ("", "--menu 500"),
    "flat": ("--account-skew 0 --merchant-skew 0", ""),
    "random-ids": ("--random-ids", ""),
    "odd-zone": ("", "--zone-minutes 345"),
    "fresh": ("", "--fresh"),
    "zipf-0.8": ("--merchant-skew 0.8", ""),
    "drift": ("--drift", ""),
    "reports": ("--string-ids", "--reports"),
    "edits": ("", "--edits"),
    "sql": ("", "--sql"),
    "merchant-index": ("--index-merchants", ""),
    "risky-merchants": ("--risky-merchants", ""),
}


def core_list(text: str) -> list[int]:
    """Reads a list such as 0-3,8."""
    ranges = [[int(end) for end in part.split("-")] for part in text.split(",")]
    return [core for ends in ranges for core in range(ends[0], ends[-1] + 1)]


def add_cluster_options(parser: argparse.ArgumentParser, more_sizes: Sequence[str] = ()) -> None:
    parser.add_argument("--size", choices=["hour", "day", "full", "month", *more_sizes], default="day")
    parser.add_argument("--ledger", default="", help="more ledger options, as in --ledger='--account-skew 0'")
    parser.add_argument("--variant", choices=VARIANTS, help="one that changes the ledger needs a --dir of its own")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--partitions", type=int, default=1200)
    parser.add_argument("--up", default="", help="more options for `cluster up`, as in --up='--tls'")
    parser.add_argument("--cores", type=int, help="cores for the servers (default: 7 in 8; the driver gets the rest)")
    parser.add_argument("--cpus", type=core_list, help="use only these cores, as in 8-15")
    parser.add_argument("--base-port", type=int, default=8100)
    parser.add_argument("--build", type=Path, default=BENCH.parent / "build", help="the build folder to measure")
    parser.add_argument("--scratch", type=Path, help="where the data goes; it is removed afterwards")
    parser.add_argument("--dir", type=Path, help="keep the loaded cluster in this folder, and reuse it next time")


def resolve_cluster_options(args: argparse.Namespace) -> None:
    args.ledger, args.up = shlex.split(args.ledger), shlex.split(args.up)
    of_ledger, args.traffic = map(str.split, VARIANTS.get(args.variant, ("", "")))
    args.ledger += of_ledger
    if not any(option.startswith("--hours") for option in args.ledger):
        args.ledger += ["--size", args.size]
    if args.cpus:
        os.sched_setaffinity(0, args.cpus)
    allowed = sorted(os.sched_getaffinity(0))
    count = args.cores or len(allowed) - len(allowed) // DRIVER_CORE_SHARE
    args.server_cores, args.driver_cores = allowed[:count], allowed[count:] or allowed


def announce(command: Sequence[object], cores: Sequence[int]) -> list[str]:
    print("$", shlex.join(map(str, command)), flush=True)
    pinning = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []
    return [*pinning, *map(str, command)]


def execute(*command: object, cores: Sequence[int] = (), folder: Path | None = None) -> None:
    subprocess.run(announce(command, cores), cwd=folder, check=True)


def build_driver() -> Path:
    """This checkout's driver, so that two builds are measured in the same way, unless one is named."""
    if ready := os.environ.get("TALLYBENCH"):
        return Path(ready)
    folder = BENCH.parent / "build"
    if not (folder / "build.ninja").exists():
        folder /= "tallybench"
        execute("cmake", "-S", BENCH / "load", "-B", folder, "-G", "Ninja", "--log-level=WARNING")
    execute("ninja", "-C", folder, "--quiet", "tallybench")
    return folder / "bin" / "tallybench"


@dataclass
class Load:
    """A run of the driver whose timed part has begun. Its report is there once it has ended."""

    pid: int
    started_unix_s: float
    report: dict[str, Any] = field(default_factory=dict)

    def elapsed_s(self) -> float:
        return time.time() - self.started_unix_s

    def end(self) -> None:
        """For a run with --end-on-signal."""
        os.kill(self.pid, signal.SIGUSR1)

    def sleep_until(self, elapsed_s: float) -> None:
        time.sleep(max(0, elapsed_s - self.elapsed_s()))


class Cluster:
    def __init__(self, args: argparse.Namespace, driver: Path, folder: Path) -> None:
        self.args, self.driver, self.folder = args, driver, folder
        self.tallyhost, self.risk_service = args.build / "bin/tallyhost", args.build / "services/risk.wasm"
        if not (self.tallyhost.exists() and self.risk_service.exists()):
            raise SystemExit(f"{args.build} lacks bin/tallyhost or services/risk.wasm: run ./dev build")

    @contextlib.contextmanager
    def running(self, *options: object) -> Iterator[None]:
        try:
            self.cli("cluster", "up", "--base-port", self.args.base_port, *options)
            yield
        finally:
            subprocess.run([self.tallyhost, "cluster", "down", "--dir", self.folder], check=False)

    @contextlib.contextmanager
    def restarted_with(self, *limits: str) -> Iterator[None]:
        """The folder would remember the limits, so its settings are put back afterwards."""
        settings = (self.folder / "settings.json").read_bytes()
        self.cli("cluster", "down")
        try:
            self.cli("cluster", "up", *(f"--set={limit}" for limit in limits))
            self.await_settled()
            yield
        finally:
            (self.folder / "settings.json").write_bytes(settings)

    def cli(self, *arguments: object) -> None:
        execute(self.tallyhost, *arguments, "--dir", self.folder, cores=self.args.server_cores)

    def _driver_command(self, arguments: Sequence[object]) -> list[str]:
        command = [self.driver, *arguments, "--dir", self.folder, "--json", self.folder / "report.json"]
        return announce(command, self.args.driver_cores)

    def _read(self, name: str) -> Any:
        return json.loads((self.folder / name).read_text())

    def drive(self, *arguments: object) -> Any:
        subprocess.run(self._driver_command(arguments), check=True)
        return self._read("report.json")

    def load_once(self, ledger: Sequence[object]) -> None:
        """Loads the ledger, unless the folder holds it."""
        variant, note = VARIANTS.get(self.args.variant, ("", ""))[0], self.folder / "variant"
        if not (self.folder / "tallybench.json").exists():
            note.write_text(variant)
            self.drive("load", *ledger)
            self.await_idle()
        if (note.read_text() if note.exists() else "") != variant:
            raise SystemExit(f"{self.folder} holds the ledger of another --variant")

    def build_risk(self, change: Callable[[str], str] = str) -> Path:
        """Builds the risk service for this ledger's type of ids, with a change to its source."""
        source, folder = risk_sources.shipped(self.args.build), self.folder / "risk"
        if self._read("tallybench.json")["ledger"].get("string_ids"):
            source = risk_sources.with_string_ids(source)
        folder.mkdir(exist_ok=True)
        (folder / "risk.cc").write_text(change(source))
        execute(self.tallyhost, "build", folder, cores=self.args.driver_cores)
        return folder / "risk.wasm"

    def token_of(self, principal: str, *rights: str) -> str:
        self.cli("principal", "put", principal, *rights)
        command = [self.tallyhost, "token", "create", principal, "--dir", self.folder]
        return subprocess.check_output(command, text=True).strip()

    def deploy_risk(self, *options: str) -> None:
        strings = self._read("tallybench.json")["ledger"].get("string_ids")
        self.cli("deploy", self.build_risk() if strings else self.risk_service, *options)

    def warm_up(self, rate: int) -> None:
        """Fills the caches, which a load or a restart leaves empty."""
        self.drive("run", "--rate", rate, "--seconds", WARM_UP_S, "--check", 20, "--exact", 2, "--min-exact", 0)

    @contextlib.contextmanager
    def under_load(self, *options: object) -> Iterator[Load]:
        command = self._driver_command(["run", *options])
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            assert process.stderr
            for line in process.stderr:
                if line.startswith("timed part started at"):
                    break
                sys.stderr.write(line)
            else:
                raise subprocess.CalledProcessError(process.wait(), command)
            load = Load(process.pid, float(line.split()[4].rstrip(",")))
            try:
                load.sleep_until(0)
                yield load
            except BaseException:
                process.terminate()
                raise
            sys.stderr.write(process.stderr.read())
        if process.returncode:
            raise subprocess.CalledProcessError(process.returncode, command)
        load.report = self._read("report.json")

    def node_ids(self) -> list[int]:
        return [node["id"] for node in self._read("cluster.json")["nodes"]]

    def send_signal(self, node: int, number: int) -> None:
        os.kill(self._read("cluster.json")["nodes"][node - 1]["pid"], number)

    def request(self, path: str, body: Any = None, node: int = 1, method: str | None = None, **headers: str) -> Any:
        file = self._read("cluster.json")
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        headers = {"Authorization": f"Bearer {file['token']}", "Content-Type": "application/json"} | headers
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        request = urllib.request.Request(file["nodes"][node - 1]["url"] + path, data, headers, method=method)
        tls = ssl.create_default_context(cafile=file["ca"]) if file.get("ca") else None
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
        return opener.open(request, timeout=PATIENCE_S)

    def status(self) -> Any:
        with self.request("/v1/cluster") as response:
            return json.load(response)

    def total(self, metric: str, nodes: Sequence[int] = ()) -> float:
        """The sum of a metric's series over these nodes, or all."""
        lines = []
        for node in nodes or self.node_ids():
            with self.request("/metrics", node=node) as response:
                lines += response.read().decode().splitlines()
        name = f"tallyhost_{metric}"
        return sum(float(line.split()[-1]) for line in lines if line.startswith((name + " ", name + "{")))

    def await_idle(self) -> None:
        """Waits for the compaction that follows a load, which would otherwise go on during the first run."""
        files = [Path(f"/proc/{node['pid']}/stat") for node in self._read("cluster.json")["nodes"]]
        before, deadline = [0] * len(files), time.monotonic() + SORTING_PATIENCE_S
        while time.monotonic() < deadline:
            ticks = [sum(map(int, file.read_text().rsplit(")")[-1].split()[11:13])) for file in files]
            if max(map(operator.sub, ticks, before)) < IDLE_CORES * os.sysconf("SC_CLK_TCK"):
                return
            before = ticks
            time.sleep(1)

    def await_settled(self) -> None:
        """Waits until every node is ready, and every group has all its replicas and its preferred leader."""
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                status = self.status()
                groups = [*status["result_groups"], *status["partitions"]]
                nodes = [node for node in status["nodes"] if node["state"] != "removed"]
                if all(node["reachable"] and node["ready"] for node in nodes) and all(
                    group["leader"] == group["preferred"] and not group["lagging"] for group in groups
                ):
                    return
            time.sleep(0.5)
        raise SystemExit(f"the cluster did not settle in {PATIENCE_S} s")


@contextlib.contextmanager
def ledger_cluster(args: argparse.Namespace, driver: Path, folder: Path, ledger: Sequence[object]) -> Iterator[Cluster]:
    """Starts a cluster with the risk service. It is loaded unless the folder already holds a ledger."""
    cluster = Cluster(args, driver, folder)
    with cluster.running("--nodes", args.nodes, "--partitions", args.partitions, *args.up):
        cluster.load_once(ledger)
        cluster.deploy_risk()
        cluster.await_settled()
        yield cluster
