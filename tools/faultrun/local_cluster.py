"""Node processes on this machine, started as an operator would, with their peer traffic through the switchboard."""

import contextlib
import json
import os
import secrets
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .client import http_request
from .derived_files import DerivedFiles
from .record import RecordWriter
from .switchboard import Switchboard

FIRST_PORT = int(os.environ.get("TALLYHOST_TEST_PORTS", "17001").partition("-")[0])
CLIENT_PORT, PEER_PORT, RELAY_PORT = range(FIRST_PORT, FIRST_PORT + 3)
STOP_PATIENCE_S = 60
# Small enough that a short run makes blocks, checkpoints, snapshots and scrubs.
LIMITS = {
    "memory_table_rows": "64",
    "log_segment_bytes": "1MiB",
    "log_keep_bytes": "8MiB",
    "scrub_interval": "10s",
    "write_id_tick": "2s",
    # And copies of recent rows, comparisons with plain runs, and moves of leaders.
    "recent_rows_from_partitions": "4",
    "compare_reuse_one_in": "16",
    "balance_from_rows": "1",
    "balance_above_percent": "0",
    "load_window": "1s",
    # And old blocks, key files, expiry, and answers in pieces.
    "block_rows": "128",
    "expire_rows_interval": "2s",
    "transfer_chunk_bytes": "64KiB",
}


class Node:
    def __init__(self, number: int, folder: Path, boot_folder: Path) -> None:
        self.id = number
        # An address of its own, so that no other program takes its ports while it is down.
        self.host = f"127.{1 + os.getpid() // 250 % 250}.{os.getpid() % 250}.{number}"
        self.url = f"http://{self.host}:{CLIENT_PORT}"
        self.data = folder / f"node-{number}"
        self.derived_files = DerivedFiles(self.data, number)
        self.copy = folder / f"node-{number}.copy"
        self.log = folder / f"node-{number}.log"
        self.boot_memory = boot_folder / str(number)
        self._other_boot_memory = boot_folder / f"{number}.other"
        self.has_moved = False  # Its folder may have run at another path.
        self.process: subprocess.Popen[bytes] | None = None

    def signal(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)

    def forget_boot(self) -> None:
        shutil.rmtree(self.boot_memory, ignore_errors=True)

    def wipe(self) -> None:
        shutil.rmtree(self.data, ignore_errors=True)

    def take_copy(self) -> None:
        shutil.rmtree(self.copy, ignore_errors=True)
        with contextlib.suppress(shutil.Error):  # A running node deletes files meanwhile.
            shutil.copytree(self.data, self.copy)

    def swap_folders(self, machines_too: bool) -> None:
        self.data, self.copy = self.copy, self.data
        self.has_moved = True
        if machines_too:
            self.boot_memory, self._other_boot_memory = self._other_boot_memory, self.boot_memory

    def restore_copy(self) -> None:
        self.wipe()
        shutil.copytree(self.copy, self.data)
        self.has_moved = True


class LocalCluster:
    def __init__(self, program: Path, folder: Path, limits: dict[str, str], record: RecordWriter, size: int) -> None:
        self.nodes: dict[int, Node] = {}
        self.token = ""
        self.switchboard = Switchboard(size)
        self._program = program
        self._record = record
        self._folder = folder
        self._limits = LIMITS | limits
        self._boot_folder = Path(tempfile.mkdtemp(prefix="faultrun-", dir="/dev/shm"))
        self._secret = folder / "secret"
        self._last_id = 0

    def form(self, nodes: int, partitions: int, replicas: int) -> None:
        self._folder.mkdir(exist_ok=True)
        self._secret.touch(mode=0o600)
        self._secret.write_text(secrets.token_hex(32))
        for node in [self.new_node() for _ in range(nodes)]:
            self.start(node)
        while any(http_request(url, "GET", "/healthz", {})[0] != 200 for url in self.urls()):
            if any(node.process and node.process.poll() is not None for node in self.nodes.values()):
                raise RuntimeError(f"a node did not start; see the logs in {self._folder}")
            time.sleep(0.1)
        command = [str(self._program), "cluster", "init", "--url", self.urls()[0], "--secret-file", str(self._secret)]
        command += [f"--nodes={nodes}", f"--partitions={partitions}", f"--replicas={replicas}"]
        formed = subprocess.run(command, capture_output=True, text=True, check=False)
        if formed.returncode != 0:
            raise RuntimeError(formed.stderr)
        self.token = formed.stdout.strip()
        token_file = self._folder / "admin.token"  # For a look at the cluster while it runs.
        token_file.touch(mode=0o600)
        token_file.write_text(self.token)

    def note(self, fault: str, nodes: Iterable[Node], detail: str = "") -> None:
        ids = [node.id for node in nodes]
        self._record.event("fault", fault=fault, nodes=ids, detail=detail)
        print(f"{self._record.now():7.1f} s  {fault} {ids} {detail}", flush=True)

    def urls(self) -> list[str]:
        return [node.url for node in self.nodes.values()]

    def new_node(self) -> Node:
        self._last_id += 1
        node = self.nodes[self._last_id] = Node(self._last_id, self._folder, self._boot_folder)
        self.switchboard.listen(node.id, (node.host, RELAY_PORT), (node.host, PEER_PORT))
        return node

    def start(self, node: Node) -> None:
        if node.has_moved:
            subprocess.run(
                [self._program, "folder", "adopt", node.data, "--original-is-gone"], capture_output=True, check=False
            )
            node.has_moved = False
        seeds = ",".join(f"{seed.host}:{RELAY_PORT}" for seed in list(self.nodes.values())[:3])
        command = [str(self._program), "node", f"--id={node.id}", f"--data-dir={node.data}", "--cores=1"]
        command += [f"--listen={node.host}:{CLIENT_PORT}", f"--peer-listen={node.host}:{PEER_PORT}"]
        command += [f"--advertise={node.host}:{RELAY_PORT}", f"--seeds={seeds}", f"--secret-file={self._secret}"]
        command += [f"--set={name}={value}" for name, value in self._limits.items()]
        node.derived_files.spoil()
        environment = {**os.environ, "TALLYHOST_BOOT_DIR": str(node.boot_memory)}
        with node.log.open("ab") as log:
            node.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
        self.switchboard.own(node.id, node.process.pid)

    def stop(self, node: Node, how: int = signal.SIGKILL) -> None:
        process, node.process = node.process, None
        if not process:
            return
        if process.poll() is not None:
            self._record.event("crash", why=f"node {node.id} ended by itself with status {process.returncode}")
            return
        process.send_signal(how)
        try:
            if process.wait(STOP_PATIENCE_S) not in (0, -how):
                self._record.event(
                    "crash", why=f"node {node.id} ended with status {process.returncode} on signal {how}"
                )
        except subprocess.TimeoutExpired:
            self._record.event("crash", why=f"node {node.id} ignored signal {how} for {STOP_PATIENCE_S} s")
            process.kill()
            process.wait()

    def restart_crashed(self) -> None:
        for node in self.nodes.values():
            if node.process and node.process.poll() is not None:
                self.stop(node)
                self.start(node)

    def ask(self, method: str, path: str) -> dict[str, Any] | None:
        for url in self.urls():
            status, _, answer = http_request(url, method, path, {"Authorization": f"Bearer {self.token}"})
            if status // 100 == 2:
                return dict(json.loads(answer or "{}"))
        return None

    def is_ready(self, node: Node) -> bool:
        return http_request(node.url, "GET", "/readyz", {})[0] == 200

    def ailment(self) -> str | None:
        """What keeps the cluster from having every replica in place and caught up."""
        state = self.ask("GET", "/v1/cluster")
        if not state:
            return "no node gives the cluster's state"
        for kind in ("catalog", "result_groups", "partitions"):
            for group in state[kind] if isinstance(state[kind], list) else [state[kind]]:
                whole = len(group["replicas"]) >= state["replicas"] and set(group["replicas"]) <= set(self.nodes)
                if not group["leader"] or group["lagging"] or group["awaited"] or not whole:
                    return f"{kind}: {group}"
        removed = {node["id"] for node in state["nodes"] if node["state"] == "removed"}
        for node in self.nodes.values():
            status, _, answer = http_request(node.url, "GET", "/readyz", {})
            if status != 200 and node.id not in removed:
                return f"node {node.id} is not ready: {answer}"
        return next((f"node {node['id']} drains" for node in state["nodes"] if node["state"] == "draining"), None)

    def close(self) -> None:
        for node in self.nodes.values():
            self.stop(node)
        self.switchboard.close()
        shutil.rmtree(self._boot_folder, ignore_errors=True)
