"""A frozen leader wakes after a clone of its machine has taken a write, and a witness of its old term still follows it.

Commit b4b186c then published its stale partial. On a slow machine the witness may hear of the election after all,
and the calls are right for a simpler reason. Such a run makes every check, and then counts as skipped. The simulator's
`Twins` meet the case in every run.
"""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import pytest
from harness import RISK_SERVICE, ROOT, TALLYHOST, Ports, Response, eventually, send, tallyhost

HOSTS = 1, 2, 3
GATEWAYS = 4, 5, 6
LEADER, CLONE = 1, 7
CALLS_LANE = 1
ROWS = 60
PERIOD = {"from": "2026-01-01T00:00:00Z", "to": "2026-02-01T00:00:00Z"}


def dialler_and_lane(hello: bytes) -> tuple[int, int]:
    """See docs/internals/formats/wire.md."""
    rest = iter(hello.removeprefix(b"tallyhost"))
    _version, _size, dialler, _run, _cluster, address = (next(b for b in rest if b < 128) for _ in range(6))
    has_lane, lane = bytes(rest)[address : address + 2]
    return dialler, lane if has_lane else 0


class Machines:
    """Each has a port for clients, one for peers, and a proxy before that one, which can hold bytes back."""

    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        self.folder, self.stack, self.token = folder, stack, ""
        self.first_port = stack.enter_context(contextlib.closing(Ports())).first
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.machine_of = {node: node for node in HOSTS + GATEWAYS}
        self.holds: Callable[[int, int, int], bool] = lambda _source, _sink, _lane: False  # Of nodes.
        self.hides_ends = False  # Of the connections so far. A leader that sees them close steps down at once.
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text(os.urandom(32).hex())
        for node in self.machine_of:
            listener = stack.enter_context(socket.create_server(("127.0.0.1", self.port(node, 2))))
            stack.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=self._serve, args=(listener, node), daemon=True).start()
        stack.callback(self.heal)

    def port(self, machine: int, which: int) -> int:
        return self.first_port + 3 * machine + which

    def heal(self) -> None:
        self.holds, self.hides_ends = lambda *_: False, False

    def start(self, machine: int, node: int, *limits: str) -> None:
        self.machine_of[node] = machine
        flags = {
            "id": node,
            "role": "gateway" if node in GATEWAYS else "data",
            "cores": 1,
            "data-dir": self.folder / f"node-{node}",
            "secret-file": self.folder / "secret",
            "listen": f"127.0.0.1:{self.port(machine, 0)}",
            "peer-listen": f"127.0.0.1:{self.port(machine, 1)}",
            "advertise": f"127.0.0.1:{self.port(node, 2)}",
            "seeds": ",".join(f"127.0.0.1:{self.port(seed, 2)}" for seed in HOSTS),
        }
        command = [str(TALLYHOST), "node", *(f"--{name}={value}" for name, value in flags.items())]
        command += [f"--set={limit}" for limit in ("relay_from_hosts=3", *limits)]
        environment = {**os.environ, "TALLYHOST_BOOT_DIR": str(self.folder / f"boot-{machine}")}
        with (self.folder / f"machine-{machine}.log").open("a") as log:
            self.processes[machine] = self.stack.enter_context(subprocess.Popen(command, stderr=log, env=environment))
        self.stack.callback(self.processes[machine].kill)

    def kill(self, machine: int) -> None:
        self.processes[machine].kill()
        self.processes[machine].wait()

    def ask(self, machine: int, method: str, path: str, body: Any = None, deadline_ms: int = 10_000) -> Response:
        headers = {"Authorization": f"Bearer {self.token}", "Tallyhost-Deadline-Ms": str(deadline_ms)}
        headers |= {"Content-Type": "application/wasm"} if isinstance(body, bytes) else {}
        return send(f"http://127.0.0.1:{self.port(machine, 0)}", method, path, body, headers)

    def insist(self, machine: int, method: str, path: str, body: Any = None) -> Any:
        return eventually(lambda: not (got := self.ask(machine, method, path, body)).retryable and got, path).ok()

    def _serve(self, listener: socket.socket, node: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._carry, args=(listener.accept()[0], node), daemon=True).start()

    def _carry(self, caller: socket.socket, node: int) -> None:
        target = ("127.0.0.1", self.port(self.machine_of[node], 1))
        with contextlib.suppress(OSError), caller, socket.create_connection(target) as onward:
            length = caller.recv(4, socket.MSG_WAITALL)
            if hello := caller.recv(int.from_bytes(length, "little"), socket.MSG_WAITALL):
                dialler, lane = dialler_and_lane(hello)
                threading.Thread(target=self._pump, args=(onward, caller, (node, dialler, lane)), daemon=True).start()
                self._pump(caller, onward, (dialler, node, lane), length + hello)

    def _pump(self, source: socket.socket, sink: socket.socket, way: tuple[int, int, int], data: bytes = b"") -> None:
        is_old = not self.hides_ends
        with contextlib.suppress(OSError):
            while data := data or source.recv(65536):
                while self.holds(*way):
                    time.sleep(0.01)
                sink.sendall(data)
                data = b""
        while self.hides_ends and is_old and way[2] != CALLS_LANE:
            time.sleep(0.01)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    """Each host leads one partition, keeps it through a silence, and leaves an election to the clone."""
    with contextlib.ExitStack() as stack:
        all_of = Machines(tmp_path, stack)
        for node in HOSTS + GATEWAYS:
            all_of.start(node, node, *["suspect_after=6s", "election_stagger=1s"] * (node in HOSTS))
        eventually(lambda: all_of.ask(LEADER, "GET", "/healthz").status == 200)
        flags = ["--url", f"http://127.0.0.1:{all_of.port(LEADER, 0)}", "--secret-file", tmp_path / "secret"]
        all_of.token = tallyhost("cluster", "init", *flags, "--nodes", 6, "--partitions", 3).stdout.strip()
        yield all_of
    for data in tmp_path.glob("node-*"):
        shutil.rmtree(data)


def payments(txn: int, accounts: Iterable[int]) -> list[dict[str, Any]]:
    rest = {"ts": PERIOD["from"], "merchant_id": 1, "amount": 1, "kind": "sale", "country": "SE", "risk_score": 1}
    return [{"txn_id": txn, "account_id": account, **rest} for account in accounts]


def write_past_the_witness(machines: Machines, witness: int, elector: int, rows: list[dict[str, Any]]) -> bool:
    """The witness must answer the clone, and then miss its election. So their link opens one way at a time.

    False if the write needed all links."""

    def close(*closed: int) -> None:
        machines.holds = lambda source, sink, _lane: (source, sink) == closed or {source, sink} == {witness, elector}

    for _ in range(6):
        close(LEADER, witness)
        if machines.ask(elector, "POST", "/v1/tables/activity/rows", rows, 600).status == 200:
            return True
        close(witness, LEADER)
        time.sleep(0.2)
    machines.heal()  # By now the other leaders are about to step down, so no stale call could be complete.
    machines.insist(elector, "POST", "/v1/tables/activity/rows", rows)
    return False


def test_no_call_counts_the_partial_of_a_leader_whose_clone_has_run(machines: Machines) -> None:
    def count_through(gateway: int) -> int:
        return machines.insist(gateway, "POST", "/services/risk/summary", PERIOD)["count"]

    def partitions() -> list[dict[str, Any]]:
        return machines.insist(4, "GET", "/v1/cluster")["partitions"]

    def partition_of(account: int) -> dict[str, Any]:
        return partitions()[machines.insist(4, "GET", f"/v1/tables/activity/rows?key={account}")["partition"]]

    machines.insist(4, "PUT", "/v1/tables/activity", json.loads((ROOT / "examples/risk/activity.json").read_text()))
    machines.insist(4, "PUT", "/v1/services/risk", RISK_SERVICE.read_bytes())
    machines.insist(4, "POST", "/v1/tables/activity/rows", payments(1, range(ROWS)))
    eventually(lambda: all(each["leader"] == each["preferred"] for each in partitions()), "each host to lead")
    assert [count_through(gateway) for gateway in GATEWAYS * 4] == [ROWS] * 12
    account = next(each for each in range(ROWS) if partition_of(each)["preferred"] == LEADER)
    _, witness, elector = partition_of(account)["replicas"]  # The next in line would stand at once.

    folder = machines.folder / f"node-{LEADER}"
    machines.holds = lambda source, sink, _lane: elector in (source, sink) and {source, sink} <= set(HOSTS)
    machines.hides_ends = True
    machines.processes[LEADER].send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, machines.processes[LEADER].pid, os.WSTOPPED)
    subprocess.run(["cp", "-a", "--sparse=always", original := folder.rename(f"{folder}.frozen"), folder], check=True)
    machines.start(CLONE, LEADER)
    eventually(lambda: machines.ask(CLONE, "GET", "/healthz").status == 200)
    time.sleep(0.2)  # For its greetings with the witness, which would time out by turns.
    is_past = write_past_the_witness(machines, witness, elector, payments(2, [account]))

    machines.holds = lambda source, sink, lane: lane != CALLS_LANE and {source, sink} <= set(HOSTS)
    machines.kill(CLONE)
    folder.rename(f"{folder}.clone")
    original.rename(folder)
    machines.machine_of[LEADER] = LEADER
    machines.processes[LEADER].send_signal(signal.SIGCONT)
    answers = [machines.ask(gateway, "POST", "/services/risk/summary", PERIOD, 400) for gateway in GATEWAYS * 3]
    assert {answer.ok()["count"] for answer in answers if not answer.retryable} <= {ROWS + 1}

    machines.heal()
    for host in (witness, elector):  # With the usual timers.
        machines.kill(host)
        machines.start(host, host)
    assert [count_through(gateway) for gateway in GATEWAYS] == [ROWS + 1] * 3
    if not is_past:
        pytest.skip("the witness heard of the election")
