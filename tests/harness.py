"""Real clusters of real processes, driven through the command line and HTTP as a user would."""

from __future__ import annotations

import contextlib
import hmac
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

ROOT = Path(__file__).resolve().parent.parent
BUILD = Path(os.environ.get("TALLYHOST_BUILD", ROOT / "build"))
TALLYHOST = BUILD / "bin" / "tallyhost"
RISK_SERVICE = BUILD / "services" / "risk.wasm"
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tallyhost"

# How long to wait for something that should happen. No test asserts how long it took.
PATIENCE_S = 300.0 if os.environ.get("TALLYHOST_SANITIZED") else 90.0
# That of a node's scans and of its compiler. One test's compilers must not starve those of another test's cluster.
SCAN_NICENESS = 10

T = TypeVar("T")


def tallyhost(*arguments: object, check: bool = True, **options: Any) -> subprocess.CompletedProcess[str]:
    """Runs the command line. Further options go to subprocess.run."""
    command = [str(TALLYHOST), *map(str, arguments)]
    if arguments[:1] in (("build",), ("test",)):
        command = ["/usr/bin/nice", f"-n{SCAN_NICENESS}", *command]
    options.setdefault("timeout", 3 * PATIENCE_S)
    done = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    assert not check or done.returncode == 0, f"{command} exited with {done.returncode}: {done.stderr}"
    if done.returncode:
        print(f"tallyhost exited with {done.returncode}: {done.stderr[-2000:]!a}")  # Shown if the test fails.
    return done


def eventually(probe: Callable[[], T], what: str = "the condition") -> T:
    """Polls until the probe gives something true, and returns that. A connection that fails counts as false."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if value := probe():
                return value
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)


class Ports:
    """A block of free ports, below the ephemeral range. Its first is held, which keeps parallel tests out of it."""

    SIZE = 64

    def __init__(self) -> None:
        first, last = map(int, os.environ.get("TALLYHOST_TEST_PORTS", "20480-32767").split("-"))
        blocks = list(range(first, last + 2 - self.SIZE, self.SIZE))
        random.SystemRandom().shuffle(blocks)
        for start in blocks:
            with contextlib.ExitStack() as probes, contextlib.suppress(OSError):
                ports = range(start, start + self.SIZE)
                held = [probes.enter_context(socket.create_server(("127.0.0.1", port))) for port in ports]
                self._guard = held[0].dup()
                self.first = start + 1
                return
        raise RuntimeError("no block of ports is free")

    def close(self) -> None:
        self._guard.close()


@dataclass
class Response:
    status: int
    headers: dict[str, str]  # Names in lower case.
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body)

    def ok(self) -> Any:
        """The JSON body of a success."""
        assert 200 <= self.status < 300, f"{self.status}: {self.body[:500]!r}"
        return self.json() if self.body else None

    @property
    def retryable(self) -> bool:
        return self.status in (503, 504)


def connect(url: str, ca: str | None = None) -> http.client.HTTPConnection:
    scheme, address = url.split("://")
    if scheme == "http":
        return http.client.HTTPConnection(address, timeout=PATIENCE_S)
    return http.client.HTTPSConnection(address, timeout=PATIENCE_S, context=ssl.create_default_context(cafile=ca))


def receive(connection: http.client.HTTPConnection) -> Response:
    answer = connection.getresponse()
    return Response(answer.status, {name.lower(): value for name, value in answer.getheaders()}, answer.read())


def send(
    url: str, method: str, path: str, body: Any = None, headers: Mapping[str, str] | None = None, ca: str | None = None
) -> Response:
    """One request on a new connection. A body other than bytes or text is sent as JSON."""
    headers = dict(headers or {})
    if body is not None and not isinstance(body, bytes | str):
        body = json.dumps(body)
        headers.setdefault("Content-Type", "application/json")
    with contextlib.closing(connect(url, ca)) as connection:
        connection.request(method, path, body.encode() if isinstance(body, str) else body, headers)
        return receive(connection)


class Cluster:
    """A local cluster in a folder. Nodes are numbered from 1."""

    def __init__(self, folder: Path) -> None:
        self.dir = folder
        self._ports = Ports()
        self._away: set[int] = set()

    # ---- Life

    def up(self, limits: Mapping[str, object] | None = None, **flags: int) -> Cluster:
        """`cluster up`: flags such as nodes=5 or gateways=1, and limits such as {"absent_after": "1s"}."""
        arguments = [f"--{name.replace('_', '-')}={value}" for name, value in flags.items()]
        arguments += [f"--set={name}={value}" for name, value in (limits or {}).items()]
        self.cli("cluster", "up", f"--base-port={self._ports.first}", *arguments)
        self._away.clear()
        return self

    def down(self) -> None:
        self.cli("cluster", "down")

    def close(self) -> list[int]:
        """Stops the cluster, and returns the nodes that had ended without being told to."""
        crashed = []
        if (self.dir / "cluster.json").exists():
            crashed = [node for node in self.ids if node not in self._away and not self.running(node)]
            self.down()
        self._ports.close()
        return crashed

    def cli(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs a command with --dir."""
        if arguments[:2] == ("cluster", "down"):
            self._away.update(self.ids)
        return tallyhost(*arguments, "--dir", self.dir, check=check)

    # ---- cluster.json

    def _file(self) -> Any:
        return json.loads((self.dir / "cluster.json").read_text())

    def _node(self, node: int) -> Any:
        return self._file()["nodes"][node - 1]

    @property
    def token(self) -> str:
        return str(self._file()["token"])

    @property
    def ids(self) -> list[int]:
        return [node["id"] for node in self._file()["nodes"]]

    def url(self, node: int | None = None) -> str:
        """Of the given node, or else of the first that this harness has not stopped or paused."""
        return str(self._node(node or next(each for each in self.ids if each not in self._away))["url"])

    def pg_url(self, node: int = 1) -> str:
        return str(self._node(node)["pg_url"])

    def peak_mib(self, node: int) -> int:
        status = Path(f"/proc/{self.pid(node)}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) // 1024

    def pid(self, node: int) -> int:
        return int(self._node(node)["pid"])

    def data_dir(self, node: int) -> Path:
        return Path(self._node(node)["data_dir"])

    def log(self, node: int) -> str:
        return (self.dir / f"node-{node}.log").read_text(errors="replace")

    # ---- Faults

    def running(self, node: int) -> bool:
        try:
            return bytes(self.data_dir(node)) in Path(f"/proc/{self.pid(node)}/cmdline").read_bytes().split(b"\0")
        except OSError:
            return False

    def _signal(self, node: int, number: signal.Signals) -> None:
        assert self.running(node), f"node {node} is not running: {self.log(node)[-2000:]}"
        os.kill(self.pid(node), number)

    def kill(self, *nodes: int) -> None:
        self._away.update(nodes)
        for node in nodes:
            self._signal(node, signal.SIGKILL)
        for node in nodes:
            self.stop(node)  # Waits until its files are closed.

    def stop(self, node: int) -> None:
        self._away.add(node)
        self.cli("cluster", "stop-node", node)

    def start(self, node: int) -> None:
        """Starts the node, and waits until it answers."""
        self.cli("cluster", "start-node", node)
        self.await_start(node)

    def await_start(self, node: int) -> None:
        eventually(lambda: self.request("GET", "/healthz", node=node).status == 200, f"node {node} to answer")
        self._away.discard(node)

    def pause(self, node: int) -> None:
        self._away.add(node)
        self._signal(node, signal.SIGSTOP)

    def resume(self, node: int) -> None:
        self._signal(node, signal.SIGCONT)
        self._away.discard(node)

    def wipe(self, node: int) -> None:
        assert not self.running(node)
        shutil.rmtree(self.data_dir(node))

    # ---- HTTP

    def request(
        self,
        method: str,
        path: str,
        body: Any = None,
        *,
        headers: Mapping[str, str] | None = None,
        node: int | None = None,
        token: str | None = None,
    ) -> Response:
        """Sends one request, under the admin's token unless given another. An empty token sends none."""
        token = self.token if token is None else token
        authorization = {"Authorization": f"Bearer {token}"} if token else {}
        return send(self.url(node), method, path, body, {**authorization, **(headers or {})}, self._file().get("ca"))

    @contextlib.contextmanager
    def queued(
        self, node: int, method: str, path: str, body: Any = None, headers: Mapping[str, str] | None = None
    ) -> Iterator[Callable[[], Response]]:
        """Sends a request, even to a paused node, and gives a function that waits for its answer."""
        with contextlib.closing(connect(self.url(node), self._file().get("ca"))) as connection:
            headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", **(headers or {})}
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            yield lambda: receive(connection)

    def retrying(self, method: str, path: str, body: Any = None, **options: Any) -> Response:
        """Sends the request again after a broken connection, 503 or 504."""

        def attempt() -> Response | None:
            response = self.request(method, path, body, **options)
            return None if response.retryable else response

        response = eventually(attempt, f"a final answer to {method} {path}")
        assert response is not None
        return response

    def create_table(self, name: str, schema: Mapping[str, Any]) -> None:
        self.retrying("PUT", f"/v1/tables/{name}", schema).ok()

    def insert(self, table: str, rows: Iterable[Mapping[str, Any]], **options: Any) -> Any:
        return self.retrying("POST", f"/v1/tables/{table}/rows", list(rows), **options).ok()

    def deploy(self, name: str, wasm: Path) -> Any:
        headers = {"Content-Type": "application/wasm"}
        return self.retrying("PUT", f"/v1/services/{name}", wasm.read_bytes(), headers=headers).ok()

    def call(self, route: str, body: Any, *, key: str | None = None, **options: Any) -> Response:
        """Posts to a route such as "risk/summary", with retries and a generous deadline."""
        headers = {"Tallyhost-Deadline-Ms": "10000", **options.pop("headers", {})}
        if key is not None:
            headers["Idempotency-Key"] = key
        return self.retrying("POST", f"/services/{route}", body, headers=headers, **options)

    @property
    def secret_token(self) -> str:
        """A node that cannot check tokens shows its state only to this one."""
        secret = (self.dir / "secret").read_bytes().strip()
        return hmac.new(secret, b"tallyhost formation token", "sha256").hexdigest()

    def _look(self, path: str, node: int | None) -> Response:
        """As `tallyhost status --dir` does, it turns to the secret if the node cannot check the admin's token."""

        def attempt() -> Response | None:
            response = self.request("GET", path, node=node)
            if response.retryable and response.json().get("reason") == "no_leader":
                response = self.request("GET", path, node=node, token=self.secret_token)
            return None if response.retryable else response

        response = eventually(attempt, f"a final answer to GET {path}")
        assert response is not None
        return response

    def status(self, node: int | None = None) -> Any:
        return self._look("/v1/cluster", node).ok()

    def metric(self, name: str, node: int) -> float:
        """The sum over all labels of a metric, named without its prefix."""
        lines = self._look("/metrics", node).body.decode().splitlines()
        pairs = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return sum(float(value) for series, value in pairs if series.split("{")[0] == f"tallyhost_{name}")

    def await_healthy(self) -> Any:
        """Waits until the cluster reports no problem, other than a disk that the machine has nearly filled."""

        def healthy() -> Any:
            status = self.status()
            return status if all("disk is free" in problem["what"] for problem in status["problems"]) else None

        return eventually(healthy, "a healthy cluster")


def vouched_by_mistake(command: list[str]) -> list[str]:
    """The command of a node that takes its folder for the latest."""
    return ["env", "TALLYHOST_VOUCHED=1", *command]
