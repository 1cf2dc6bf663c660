"""The cluster under test, reached only through HTTP and the command line."""

from __future__ import annotations

import contextlib
import http.client
import itertools
import os
import re
import shutil
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from random import Random
from typing import Any

from tests import harness
from tools.faultrun.derived_files import DerivedFiles

from .calls import Call
from .limits import draw_limits
from .schema import weighted

DEADLINE = "Tallyhost-Deadline-Ms"
# A frozen node is given up after this long.
CALL_DEADLINE_MS = 5000
# Counters that are printed with the total, to show which paths the seeds reached.
PATH_COUNTERS = re.compile(
    r"^tallyhost_(\w*(?:partial|cop[yi]|recent|sums|reuse|relay|hand_over|election)\w*)(?<!seconds)_total\S* (\d+)",
    re.M,
)


# A node that finds its own short cut wrong publishes the plain answer instead, and only counts the difference.
ALARM_COUNTERS = re.compile(r"^tallyhost_\w*(?:difference|broken|assertion)\w*_total\S* [1-9].*", re.M)


class Broken(Exception):
    """The seed cannot go on."""


def draw_shape(random: Random, partitions: int) -> dict[str, int]:
    nodes = weighted(random, {1: 2, 3: 8, 4: 3, 5: 1, 7: 1})
    return {
        "nodes": nodes,
        "partitions": partitions,
        "replicas": weighted(random, {3: 8, 1: 1, 5 if nodes >= 5 else 3: 2}) if nodes > 1 else 1,
        "gateways": 3 if nodes == 3 and random.random() < 0.1 else 0,
        "cores": random.choice([1, 1, 2, 4]),
    }


class Target:
    """Requests may come from any thread. All else belongs to the thread that runs the seed."""

    def __init__(self, folder: Path, partitions: int, wordy: bool) -> None:
        self.paths: Counter[str] = Counter()
        self.cpu_s: dict[tuple[int, str], float] = {}  # Of each node's process, by its id and start.
        self.shape: dict[str, int] = {}
        self.limits: dict[str, object] = {}
        self.cluster: harness.Cluster
        self._folder, self._partitions, self._wordy = folder, partitions, wordy
        self.derived_files = DerivedFiles(folder, partitions)
        self._defaults = {}
        for name, value in tomllib.loads(harness.tallyhost("node", "--show-config").stdout)["limits"].items():
            parts = value if isinstance(value, dict) else {"": value}
            self._defaults.update({f"{name}.{part}".rstrip("."): each for part, each in parts.items()})
        self._serials = itertools.count()
        self._connections: dict[tuple[int, str], http.client.HTTPConnection] = {}
        self._urls: dict[int, str] = {}
        self._token = ""
        self.away: set[int] = set()

    def form(self, random: Random) -> None:
        """Starts a new, empty cluster."""
        self.cluster = harness.Cluster(self._folder / f"cluster-{next(self._serials)}")
        self.shape = draw_shape(random, self._partitions)
        self.away, self.limits = set(), {}
        self._up(random, **self.shape)

    def restart(self, random: Random) -> None:
        """Stops every node, and starts them all with other limits."""
        self.inspect()
        if random.random() < 0.5:
            self.cluster.kill(*self.cluster.ids)
        self.cluster.down()
        self.derived_files.spoil()
        self._up(random)

    def restore(self, random: Random) -> None:
        """Moves everything to a new cluster of another shape, through a backup."""
        backup = self._folder / "backup"
        self.cluster.cli("backup", backup)
        self.inspect()
        self.close()
        shutil.rmtree(self.cluster.dir)
        self.form(random)
        self.cluster.cli("restore", backup)
        self.cluster.cli("accept-time")
        shutil.rmtree(backup)

    def grow(self) -> None:
        self.shape["nodes"] += 1
        self.cluster.up(nodes=self.shape["nodes"])
        self._find_nodes()

    def inspect(self, *nodes: int) -> None:
        """Reads the counters of nodes that are about to stop, by default of all."""
        for node in nodes or set(self._urls) - self.away:
            if not self.cluster.running(node):
                raise Broken(f"node {node} has crashed: {self.cluster.log(node)[-1500:]}")
            metrics = self.cluster.request("GET", "/metrics", node=node, token=self.cluster.secret_token).body.decode()
            if alarms := ALARM_COUNTERS.findall(metrics):
                raise Broken(f"node {node} reports {alarms}")
            for name, count in PATH_COUNTERS.findall(metrics):
                self.paths[name] += int(count)
            # The fields of proc(5) from the third on: 14 to 17 are its own and its children's times, 22 its start.
            pid = self.cluster.pid(node)
            stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            self.cpu_s[pid, stat[19]] = sum(map(int, stat[11:15])) / os.sysconf("SC_CLK_TCK")

    def close(self) -> None:
        if not hasattr(self, "cluster"):
            return
        with contextlib.suppress(FileNotFoundError):
            self.cluster.kill(*filter(self.cluster.running, self.cluster.ids))
        self.cluster.close()
        self._urls = {}
        self._disconnect()  # Only now, as it waits for any thread that is reading an answer.

    def request(self, method: str, path: str, body: str | bytes, headers: Mapping[str, str]) -> harness.Response:
        """Tries the nodes in turn, as docs/http.md tells a client to, until an answer is final."""
        deadline = time.monotonic() + harness.PATIENCE_S
        while True:
            outcome = self._send(method, path, body, headers)
            if isinstance(outcome, harness.Response) and not outcome.retryable:
                return outcome
            if time.monotonic() > deadline:
                raise Broken(f"no final answer to {method} {path}: {outcome}")
            time.sleep(0.03)

    def call(self, call: Call) -> harness.Response:
        receipt = {"Tallyhost-Receipt": "full"} if call.wants_receipt else {}
        return self.request(call.method, call.path, call.body, {DEADLINE: str(CALL_DEADLINE_MS), **receipt})

    def call_once(self, call: Call, deadline_ms: int) -> None:
        self._send(call.method, call.path, call.body, {DEADLINE: str(deadline_ms)})

    def change(self, method: str, path: str, body: str | bytes = "", content_type: str = "application/json") -> Any:
        """A request that must succeed, and applies once however often it is sent."""
        key = f"change-{next(self._serials)}"
        response = self.request(method, path, body, {"Content-Type": content_type, "Idempotency-Key": key})
        if response.status >= 300:
            raise Broken(f"{method} {path} was refused: {response.body[:600]!r}")
        return response.json() if response.body else None

    def _send(
        self, method: str, path: str, body: str | bytes, headers: Mapping[str, str]
    ) -> harness.Response | Exception:
        urls = [url for node, url in self._urls.items() if node not in self.away]
        if not urls:
            raise Broken("the cluster is closed")
        url = urls[next(self._serials) % len(urls)]
        headers = {"Authorization": f"Bearer {self._token}", **headers}
        slot = (threading.get_ident(), url)
        if slot not in self._connections:
            self._connections[slot] = harness.connect(url)
        connection = self._connections[slot]
        try:
            connection.request(method, path, body.encode() if isinstance(body, str) else body, headers)
            return harness.receive(connection)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return error

    def _up(self, random: Random, **shape: int) -> None:
        # `cluster up` remembers limits, so those that are no longer drawn go back to their defaults.
        earlier = {name: self._defaults[name] for name in self.limits}
        drawn = draw_limits(str(random.random()), self._wordy)
        self.limits = {name: value for name, value in drawn.items() if name in self._defaults}
        self.cluster.up({**earlier, **self.limits}, **shape)
        self._find_nodes()

    def _find_nodes(self) -> None:
        self._disconnect()
        self._token = self.cluster.token
        self._urls = {node: self.cluster.url(node) for node in self.cluster.ids}

    def _disconnect(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()
