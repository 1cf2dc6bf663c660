"""Runs the benchmark on separate machines. Give every machine the same command, and each does its own part of the step.

Steps:
  start    hosts and gateways start their node; all begin to sample their CPU, disks and metrics
  form     forms the cluster, and gives every machine its token
  load     the machines of --load-from each load a part of the ledger, and the first driver deploys the risk service
  settle   each host waits until it has sorted the loaded blocks, which is the last part of a load
  run      each driver offers calls, and the first one also writes
  goodput  the first driver searches for the goodput
  stop     ends what `start` began
  report   prints where the time of each load and run went, from the machines' --out folders gathered below one --out

Further options go to `tallyhost node` in `start`, and to tallybench in the other steps. The nodes use no TLS, so
keep to a network that you trust. A machine reaches the others only through the nodes' own ports.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

from machine_report import report
from machine_samples import process_usage, sample

Value = TypeVar("Value")

PATIENCE_S = 300
SEEDS = 3
IDLE_CORES, IDLE_S = 0.2, 2
ROLES = ("hosts", "gateways", "drivers")
# The writing driver keeps a copy of its state file in the cluster, from which the others learn what the ledger holds.
STATE_TABLE = "/v1/tables/tallybench"
STATE_SCHEMA = {
    "columns": [{"name": "id", "type": "int64"}, {"name": "state", "type": "string"}],
    "partition_by": "id",
    "order_by": "id",
    "primary_key": ["id"],
}


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("step", choices=["start", "form", "load", "settle", "run", "goodput", "stop", "report"])
    for role in ROLES:
        parser.add_argument(f"--{role}", nargs="+", default=[], metavar="NAME")
    parser.add_argument("--me", default=socket.gethostname(), help="this machine's name (default: its host name)")
    parser.add_argument("--bundle", type=Path, default=Path("build/bundle"), help="has bin/ and services/")
    parser.add_argument("--data", type=Path, default=Path("data"), help="for this machine's data and state")
    parser.add_argument("--out", type=Path, default=Path("out"), help="for this machine's logs and results")
    parser.add_argument("--secret-file", type=Path, help="for `start`: the same 32 or more characters on every machine")
    parser.add_argument("--port", type=int, default=7101, help="for clients; peers use the next one")
    parser.add_argument("--partitions", type=int, default=1200)
    parser.add_argument("--zones", type=int, default=3, help="nodes take them in turn")
    parser.add_argument("--load-from", choices=ROLES, default="drivers", help="a node's machine loads through itself")
    parser.add_argument("--spare", nargs="+", default=[], metavar="NAME", help="machines that load no part")
    parser.add_argument("--load-through", choices=["gateways", "hosts"], default="gateways")
    parser.add_argument("--name", help="of this step's result file (default: run); for `report`, a pattern of those")
    parser.add_argument("--sampler", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_known_args()


def keep_trying(action: Callable[[], Value]) -> Value:
    give_up = time.monotonic() + PATIENCE_S
    while time.monotonic() < give_up:
        with contextlib.suppress(OSError, subprocess.CalledProcessError):
            return action()
        time.sleep(1)
    return action()


class Machine:
    def __init__(self, args: argparse.Namespace, options: list[str]) -> None:
        self.args, self.options = args, options
        self.nodes: list[str] = [*args.gateways, *args.hosts]
        self.role = next((role for role in ROLES if args.me in getattr(args, role)), None)
        if not self.role or not args.hosts or not args.drivers:
            raise SystemExit(f"name --hosts and --drivers, with this machine ({args.me}) in one of the roles")
        self.is_first_driver = args.me == args.drivers[0]
        self.data: Path = args.data.resolve()
        self.state, self.secret, self.token = (self.data / name for name in ("tallybench.json", "secret", "token"))
        self.data.mkdir(parents=True, exist_ok=True)
        args.out.mkdir(parents=True, exist_ok=True)

    def urls(self, role: str = "gateways") -> list[str]:
        return [f"http://{name}:{self.args.port}" for name in getattr(self.args, role) or self.args.hosts]

    def fetch(self, method: str, url: str, body: Any = None, timeout_s: float = 60) -> str:
        headers = {"Authorization": f"Bearer {self.token.read_text().strip()}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(url, data, headers, method=method)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout_s) as response:
            return str(response.read().decode())

    def request(self, method: str, path: str, body: Any = None) -> Any:
        return json.loads(self.fetch(method, self.urls()[0] + path, body))

    def result_file(self, step: str) -> Path:
        return Path(self.args.out, f"{self.args.name or 'run'}.{step}.json")

    def pid(self, name: str) -> int:
        """Of a process that `spawn` began and that still runs, or else 0."""
        with contextlib.suppress(OSError):
            pid, command = json.loads((self.data / f"{name}.pid").read_text())
            if Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:-1] == command[1:]:
                return int(pid)
        return 0

    def spawn(self, name: str, command: Sequence[object]) -> None:
        if self.pid(name):
            return
        words = list(map(str, command))
        with (self.args.out / f"{name}.log").open("a") as log:
            process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        (self.data / f"{name}.pid").write_text(json.dumps([process.pid, words]))

    def tallyhost(self, *arguments: object) -> bytes:
        command = [self.args.bundle / "bin/tallyhost", *arguments, "--url", self.urls()[0]]
        plain = {**os.environ, "TALLYHOST_NO_TLS": "1"}  # Earlier releases know no such flag.
        return subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=True, env=plain).stdout

    def start(self) -> None:
        if not self.args.secret_file:
            raise SystemExit("`start` needs --secret-file")
        os.umask(0o077)
        shutil.copyfile(self.args.secret_file, self.secret)
        self.spawn("sampler", [sys.executable, __file__, *sys.argv[1:], "--sampler"])
        if self.role != "drivers":
            self.start_node()

    def start_node(self) -> None:
        me, port, place = self.args.me, self.args.port, self.nodes.index(self.args.me)
        address = me if me.startswith("127.") else "0.0.0.0"  # several machines can be tried out on loopback
        command = [self.args.bundle / "bin/tallyhost", "node", "--id", place + 1, "--data-dir", self.data / "node"]
        command += ["--listen", f"{address}:{port}", "--peer-listen", f"{address}:{port + 1}", "--no-tls"]
        command += ["--advertise", f"{me}:{port + 1}", "--secret-file", self.secret]
        command += ["--seeds", ",".join(f"{name}:{port + 1}" for name in self.nodes[:SEEDS])]
        command += ["--role", "gateway" if self.role == "gateways" else "data"]
        self.spawn("node", [*command, "--zone", f"zone-{place % self.args.zones + 1}", *self.options])
        time.sleep(1)
        if not self.pid("node"):
            raise SystemExit((self.args.out / "node.log").read_text()[-1000:])

    def form(self) -> None:
        """Until the cluster is used, forming it again prints the same token, which is how every machine gets it."""
        os.umask(0o077)
        shape = ["--nodes", len(self.nodes), "--partitions", self.args.partitions, "--secret-file", self.secret]
        self.token.write_bytes(keep_trying(lambda: self.tallyhost("cluster", "init", *shape)))
        if self.is_first_driver:
            print(f"formed {len(self.nodes)} nodes; the admin token is in {self.token}")

    def tallybench(self, command: str, role: str, *options: object) -> None:
        urls = self.urls(role) if self.role == "drivers" else [f"http://{self.args.me}:{self.args.port}"]
        words = [self.args.bundle / "bin/tallybench", command, "--url", ",".join(urls), *options]
        words += ["--state", self.state, "--json", self.result_file(command), *self.options]
        environment = os.environ | {"TALLYHOST_TOKEN": self.token.read_text().strip()}
        try:
            subprocess.run(list(map(str, words)), env=environment, check=True)
        finally:
            if self.is_first_driver and self.state.exists():
                row = {"id": 0, "state": self.state.read_text()}
                keep_trying(lambda: self.request("POST", f"{STATE_TABLE}/rows?on_conflict=replace", [row]))

    def load(self) -> None:
        """If the first driver has no part, it waits for those who do."""
        loaders = [name for name in getattr(self.args, self.args.load_from) if name not in self.args.spare]
        if self.args.me not in loaders and not self.is_first_driver:
            return
        if self.is_first_driver:
            keep_trying(lambda: self.request("PUT", STATE_TABLE, STATE_SCHEMA))
        part = loaders.index(self.args.me) if self.args.me in loaders else len(loaders)
        self.tallybench("load", self.args.load_through, "--in-step", "--part", f"{part}/{len(loaders)}")
        if self.is_first_driver:
            service = self.args.bundle / "services/risk.wasm"
            print(keep_trying(lambda: self.tallyhost("deploy", service, "--token-file", self.token)).decode())

    def settle(self) -> None:
        if self.role != "hosts":
            return
        began, before_s = time.monotonic(), 0.0
        while (cpu_s := sum(process_usage(self.pid("node"))[:2])) - before_s > IDLE_CORES * IDLE_S:
            before_s = cpu_s
            time.sleep(IDLE_S)
        self.result_file("settle").write_text(json.dumps({"name": self.args.me, "seconds": time.monotonic() - began}))

    def run(self) -> None:
        if self.is_first_driver:
            self.tallybench("run", "gateways")
            partitions = keep_trying(lambda: self.request("GET", "/v1/cluster"))["partitions"]
            result = self.result_file("run")
            result.write_text(json.dumps(json.loads(result.read_text()) | {"partitions": partitions}))
            return
        state = json.loads(keep_trying(lambda: self.request("GET", f"{STATE_TABLE}/rows?key=0"))["rows"][0]["state"])
        if state["rows"] != state["rows_sent"]:
            raise SystemExit("the last run left rows in doubt; the first driver is settling them, so try again later")
        self.state.write_text(json.dumps(state))
        self.tallybench("run", "gateways", "--foreign-writes")

    def goodput(self) -> None:
        if self.is_first_driver:
            self.tallybench("goodput", "gateways")

    def stop(self) -> None:
        for name in ("node", "sampler"):
            if pid := self.pid(name):
                os.kill(pid, signal.SIGTERM)
            while self.pid(name):
                time.sleep(0.1)

    def sample(self) -> None:
        node = self.nodes.index(self.args.me) + 1 if self.args.me in self.nodes else None
        who = {"name": self.args.me, "role": self.role, "node": node}
        url = f"http://{self.args.me}:{self.args.port}/metrics"
        sample(self.args.out / "cpu.jsonl", who, lambda: self.pid("node"), lambda: self.fetch("GET", url, timeout_s=1))


def main() -> None:
    args, options = parse_arguments()
    if args.step == "report":
        report(args.out, args.name or "*")
        return
    machine = Machine(args, options)
    if args.sampler:
        machine.sample()
    elif args.step in ("start", "form", "load", "settle", "stop") or machine.role == "drivers":
        getattr(machine, args.step)()


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        raise SystemExit(failure.returncode) from None
