"""A local cluster with its three interfaces and a peer, and what each operation took through them."""

import argparse
import contextlib
import http.client
import json
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import duckdb

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "clients/python"))
import tallyhost  # noqa: E402

WAYS = ("http", "command", "python", "peer")
DEADLINE_MS = 30_000


class Cost(NamedTuple):
    wall_ms: float  # the median
    cpu_ms: float  # the mean, of the client and the nodes


class Trial:
    """Each interface raises an error unless its request succeeds."""

    client: tallyhost.Client
    _connection: http.client.HTTPConnection

    def __init__(self, args: argparse.Namespace, folder: Path, rows: int) -> None:
        self.args, self.folder, self.rows = args, folder, rows
        self.home = folder / "cluster"
        self.costs: dict[str, dict[str, Cost]] = {}
        self.duck = duckdb.connect(folder / "peer.duckdb", config={"threads": len(os.sched_getaffinity(0))})
        self._token = ""

    def _cluster_file(self) -> Any:
        file = self.home / "cluster.json"
        return json.loads(file.read_text()) if file.exists() else {"nodes": []}

    def _node_cpu_s(self) -> dict[int, float]:
        used = {}
        for pid in (node["pid"] for node in self._cluster_file()["nodes"]):
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                used[pid] = sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")  # with the compiler's
        return used

    def settle(self) -> None:
        """Waits for the flushes and compactions of earlier writes, so that the next operation does not pay for them."""
        for _ in range(120):
            before = sum(self._node_cpu_s().values())
            time.sleep(0.25)
            if sum(self._node_cpu_s().values()) - before < 0.05:
                return

    def time(self, name: str, repeats: int = 1, **ways: Callable[[], object]) -> None:
        for way, action in ways.items():
            nodes_s, own_s, walls = self._node_cpu_s(), sum(os.times()[:4]), []
            for _ in range(repeats):
                began = time.monotonic()
                action()
                walls.append(time.monotonic() - began)
            cpu_s = sum(os.times()[:4]) - own_s
            cpu_s += sum(now - nodes_s.get(pid, 0) for pid, now in self._node_cpu_s().items())
            cost = Cost(1000 * statistics.median(walls), 1000 * cpu_s / repeats)
            self.costs.setdefault(name, {})[way] = cost
            print(f"{self.rows} rows: {name}: {way} {cost.wall_ms:.1f} ms, CPU {cost.cpu_ms:.0f}", flush=True)

    def start(self, *arguments: object, local: bool = False) -> subprocess.Popen[str]:
        command = [self.args.build / "bin/tallyhost", *arguments, *([] if local else ["--dir", self.home])]
        environment = os.environ | {"XDG_CACHE_HOME": str(self.folder)}
        pipe = subprocess.PIPE
        return subprocess.Popen(list(map(str, command)), env=environment, stdout=pipe, stderr=pipe, text=True)

    def run(self, *arguments: object, local: bool = False) -> str:
        process = self.start(*arguments, local=local)
        output, errors = process.communicate()
        if process.returncode:
            raise SystemExit(f"{arguments} failed: {errors}")
        return output

    def request(self, method: str, path: str, body: object = None, content_type: str = "application/json") -> bytes:
        """On a connection that stays open. Bytes are sent as they are, and the answer is not parsed."""
        content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": content_type}
        headers |= {"Tallyhost-Deadline-Ms": str(DEADLINE_MS), "Idempotency-Key": os.urandom(16).hex()}
        self._connection.request(method, path, content, headers)
        response = self._connection.getresponse()
        answer = response.read()
        if response.status != 200:
            raise SystemExit(f"{method} {path} gave {response.status}: {answer!r}")
        return answer

    def sql(self, statement: str) -> list[Any]:
        """In the peer, where $rows stands for the size of the trial."""
        return self.duck.execute(statement.replace("$rows", str(self.rows))).fetchall()

    def write_file(self, query: str, name: str, options: str = "FORMAT csv") -> Path:
        path = self.folder / name
        path.parent.mkdir(exist_ok=True)
        self.sql(f"COPY ({query}) TO '{path}' ({options})")
        return path

    def reconnect(self) -> None:
        self._connection = http.client.HTTPConnection(urlsplit(self._cluster_file()["nodes"][0]["url"]).netloc)

    @contextlib.contextmanager
    def cluster(self, name: str) -> Iterator[None]:
        """One of the default shape: three nodes, and three replicas of 120 partitions."""
        self.home = self.folder / name
        try:
            self.time(
                "Start a new cluster", command=lambda: self.run("cluster", "up", "--base-port", self.args.base_port)
            )
            described = self._cluster_file()
            self._token = described["token"]
            self.reconnect()
            with tallyhost.Client([node["url"] for node in described["nodes"]], self._token) as self.client:
                yield
        finally:
            self.run("cluster", "down")
