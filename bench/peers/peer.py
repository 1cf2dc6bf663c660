"""What the measurement needs from a system, and the servers that a system runs."""

import os
import socket
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path

from .workload import Call, Rows, Workload

Session = Callable[[bytes], Rows]
START_TIMEOUT_S = 60


class Peer(ABC):
    """One system, loaded with the ledger. Whatever it starts ends when `cleanup` closes."""

    version = ""
    # Values of the system's own thread setting. The search tries each.
    thread_choices: Sequence[int] = (1,)

    def __init__(self, cleanup: ExitStack, scratch: Path, cores: Sequence[int], base_port: int) -> None:
        self.cleanup, self.scratch, self.cores, self.base_port = cleanup, scratch, cores, base_port
        self.pids: list[int] = []
        self.threads = 1

    @abstractmethod
    def load(self, workload: Workload) -> None:
        """Starts the system and fills it."""

    @abstractmethod
    def encode(self, call: Call) -> bytes:
        """Builds a request. This happens before the clock starts."""

    @abstractmethod
    def session(self, number: int) -> Session:
        """Opens a connection for one client thread."""

    def use_threads(self, threads: int) -> None:
        self.threads = threads

    def spawn(self, port: int, command: Sequence[object], environment: Mapping[str, str] | None = None) -> None:
        """Starts a server on the server cores, in its own folder. It is killed at the end: its data is scratch."""
        if _accepts(port):
            raise SystemExit(f"port {port} is taken: choose another --base-port")
        pinned = ["taskset", "--cpu-list", ",".join(map(str, self.cores)), *map(str, command)]
        with (self.folder(port) / "output.log").open("w") as log:
            server = subprocess.Popen(
                pinned, cwd=self.folder(port), env={**os.environ, **(environment or {})}, stdout=log, stderr=log
            )
        self.cleanup.enter_context(server)
        self.cleanup.callback(server.kill)
        self.pids.append(server.pid)

    def folder(self, port: int) -> Path:
        path = self.scratch / str(port)
        path.mkdir(exist_ok=True)
        return path

    def await_ports(self, ports: Sequence[int]) -> None:
        give_up = time.monotonic() + START_TIMEOUT_S
        for port in ports:
            while not _accepts(port):
                if time.monotonic() > give_up:
                    raise SystemExit(f"no server on port {port}:\n{(self.folder(port) / 'output.log').read_text()}")
                time.sleep(0.1)


def _accepts(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0
