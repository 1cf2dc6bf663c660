"""Debian's PostgreSQL, librdkafka's mock cluster, and `tallyhost follow` in the background."""

import contextlib
import ctypes
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from harness import PATIENCE_S, TALLYHOST, Cluster, Ports, eventually

POSTGRES = Path(os.environ.get("TALLYHOST_TEST_POSTGRES", "/usr/lib/postgresql/15/bin"))
needs_postgres_18 = pytest.mark.skipif(
    "TALLYHOST_TEST_POSTGRES" not in os.environ
    or subprocess.check_output([POSTGRES / "postgres", "--version"]).split()[2] < b"18",
    reason="TALLYHOST_TEST_POSTGRES must name the programs of PostgreSQL 18",
)


@contextlib.contextmanager
def noting(describe: Callable[[], str]) -> Iterator[None]:
    """Adds that text to a failure."""
    try:
        yield
    except AssertionError as failure:
        failure.add_note(describe())
        raise


class Postgres:
    """It refuses to run as root, and no other user can enter pytest's folders."""

    def __init__(self) -> None:
        self._ports = Ports()
        self._folder = Path(tempfile.mkdtemp(prefix="tallyhost-postgres-", dir="/tmp"))
        self._user: dict[str, Any] = {"cwd": self._folder}
        if os.geteuid() == 0:
            shutil.chown(self._folder, "nobody")
            self._user |= {"user": "nobody", "group": "nogroup", "extra_groups": []}
        init = [str(POSTGRES / "initdb"), "data", "--username=admin", "--encoding=UTF8", "--no-locale", "--no-sync"]
        subprocess.run(init, check=True, capture_output=True, **self._user)
        self.url = f"postgres://admin@127.0.0.1:{self._ports.first}/postgres"
        self.start()
        self.run("create database shop")
        self.url = self.url.removesuffix("postgres") + "shop"

    def start(self, folder: str = "data") -> None:
        # The followers must not depend on how the server spells times and floats.
        settings = "wal_level=logical fsync=off listen_addresses=127.0.0.1 unix_socket_directories= datestyle=german"
        settings += f" timezone=Asia/Kolkata extra_float_digits=0 max_replication_slots=99 port={self._ports.first}"
        with (self._folder / "log").open("a") as log:
            command = [str(POSTGRES / "postgres"), "-D", folder, *(f"--{setting}" for setting in settings.split())]
            self._server = subprocess.Popen(command, stderr=log, **self._user)
        eventually(lambda: subprocess.call([POSTGRES / "pg_isready", "-qd", self.url]) == 0, "PostgreSQL to start")

    def stop(self, how: signal.Signals = signal.SIGQUIT) -> None:
        """After SIGQUIT it recovers as from a crash. SIGINT is its usual shutdown."""
        self._server.send_signal(how)
        self._server.wait(PATIENCE_S)

    def take_snapshot(self) -> None:
        """Copies its folder, with the slots."""
        self._replace_folder("snapshot", "data")

    def restore_snapshot(self) -> None:
        self._replace_folder("data", "snapshot")

    @contextlib.contextmanager
    def crashing_unflushed(self) -> Iterator[None]:
        """Only a synchronous commit flushes the log meanwhile. At the end it crashes and recovers."""
        writer = int(self.run("select pid from pg_stat_activity where backend_type = 'walwriter'"))
        os.kill(writer, signal.SIGSTOP)
        # It must hold no lock while it is stopped.
        while self.run(f"select wait_event from pg_stat_activity where pid = {writer}") != "WalWriterMain":
            os.kill(writer, signal.SIGCONT)
            time.sleep(0.05)
            os.kill(writer, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(writer, signal.SIGKILL)
            self.stop()
            self.start()

    @contextlib.contextmanager
    def snapshot_as_standby(self) -> Iterator[None]:
        """That answers in the server's place meanwhile."""
        self.stop()
        (self._folder / "snapshot" / "standby.signal").touch()
        self.start("snapshot")
        try:
            yield
        finally:
            self.stop()
            self.start()

    def _replace_folder(self, folder: str, source: str) -> None:
        self.run("checkpoint")
        self.stop()
        shutil.rmtree(self._folder / folder, ignore_errors=True)
        subprocess.run(["cp", "-a", source, folder], check=True, **self._user)
        self.start()

    def close(self) -> None:
        self.stop()
        shutil.rmtree(self._folder)
        self._ports.close()

    def run(self, statements: str) -> str:
        command = [str(POSTGRES / "psql"), "-XqAt", "--set=ON_ERROR_STOP=1", self.url]
        settings = {"PGCLIENTENCODING": "UTF8", "PGOPTIONS": "--timezone=UTC --extra_float_digits=3"}
        return subprocess.check_output(command, input=statements.encode(), env=settings).decode().strip()

    @contextlib.contextmanager
    def transaction(self, statements: str) -> Iterator[None]:
        """Runs them at once, and commits at the end."""
        command = [str(POSTGRES / "psql"), "-XqAt", "--set=ON_ERROR_STOP=1", self.url]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as psql:
            print(f"begin; {statements}; select 'begun';", file=psql.stdin, flush=True)
            assert "begun\n" in (psql.stdout or [])
            yield
            psql.communicate("commit;")

    def describe(self) -> str:
        """The end of its log, and what a follower may be waiting for."""
        log = "\n".join((self._folder / "log").read_text().splitlines()[-30:])
        views = ["pg_current_wal_flush_lsn() flushed, pg_current_wal_insert_lsn() inserted", "pg_replication_slots"]
        views += ["pg_stat_replication", "pg_stat_activity where datname is not null", "pg_locks where not granted"]
        command = [str(POSTGRES / "psql"), "-XA", self.url, *(f"--command=select * from {view}" for view in views)]
        return f"{log}\n{subprocess.run(command, capture_output=True, text=True, check=False).stdout}"

    def rows(self, table: str) -> list[dict[str, Any]]:
        lines = self.run(f"select to_json(t) from {table} t").split("\n")
        return [json.loads(line.replace(":-0,", ":-0.0,"), parse_float=str) for line in lines if line]


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (crc & 1) * 0x82F63B78
    return crc ^ 0xFFFFFFFF


class Kafka:
    """Three mock brokers in this process, which keep 5 MB of each partition."""

    def __init__(self) -> None:
        self._library = ctypes.CDLL("librdkafka.so.1")
        config = self._make("conf_new")
        # The mock answers a fetch with one batch a partition, so each flush() makes only one.
        for name, value in {"enable.idempotence": "true", "log_level": "0", "linger.ms": "1000"}.items():
            assert self._library.rd_kafka_conf_set(config, name.encode(), value.encode(), None, 0) == 0
        self._producer = self._make("new", 0, config, None, 0)
        self._cluster = self._make("mock_cluster_new", self._producer, 3)
        brokers = ctypes.string_at(self._make("mock_cluster_bootstraps", self._cluster))
        self._library.rd_kafka_brokers_add(self._producer, brokers)
        self._brokers = brokers.decode()
        self._topics: dict[str, ctypes.c_void_p] = {}

    def _make(self, name: str, *arguments: object) -> ctypes.c_void_p:
        function = getattr(self._library, f"rd_kafka_{name}")
        function.restype = ctypes.c_void_p
        return ctypes.c_void_p(function(*arguments))

    def create(self, topic: str, partitions: int) -> str:
        """Gives its URL."""
        assert self._library.rd_kafka_mock_topic_create(self._cluster, topic.encode(), partitions, 3) == 0
        self._topics[topic] = self._make("topic_new", self._producer, topic.encode(), None)
        return f"kafka://{self._brokers}/{topic}"

    def send(self, topic: str, partition: int, value: Any, key: Any = None) -> None:
        """What is not bytes or None goes as JSON."""
        parts = [
            part if part is None or isinstance(part, bytes) else json.dumps(part).encode() for part in (value, key)
        ]
        sized = [argument for part in parts for argument in (part, ctypes.c_size_t(len(part or b"")))]
        copy_and_block = 6
        assert self._library.rd_kafka_produce(self._topics[topic], partition, copy_and_block, *sized, None) == 0

    def send_after_gap(self, topic: str, value: Any) -> None:
        """Adds to partition 0 what compaction leaves of a batch of three: its last message. The mock never compacts."""
        self.flush()
        text = json.dumps(value).encode()
        record = bytes([0, 0, 2 * 2, 1, 2 * len(text), *text, 0])  # Its numbers are doubled, and 1 means none.
        checked = struct.pack(">hiqqqhiiB", 0, 2, 0, 0, -1, -1, -1, 3, 2 * len(record)) + record
        batch = struct.pack(">qiibI", 0, len(checked) + 9, -1, 2, crc32c(checked)) + checked
        request = struct.pack(">hhihhhiih", 0, 3, 1, 0, -1, -1, 10_000, 1, len(topic)) + topic.encode()
        request += struct.pack(">iii", 1, 0, len(batch)) + batch
        for broker in self._brokers.split(","):  # Only the leader takes it.
            host, port = broker.split(":")
            with socket.create_connection((host, int(port))) as connection:
                connection.sendall(struct.pack(">i", len(request)) + request)
                assert connection.recv(4)

    def flush(self) -> None:
        assert self._library.rd_kafka_flush(self._producer, int(PATIENCE_S * 1000)) == 0

    def stop(self) -> None:
        self.flush()
        for broker in (1, 2, 3):
            assert self._library.rd_kafka_mock_broker_set_down(self._cluster, broker) == 0

    def start(self) -> None:
        for broker in (1, 2, 3):
            assert self._library.rd_kafka_mock_broker_set_up(self._cluster, broker) == 0

    def close(self) -> None:
        for topic in self._topics.values():
            self._library.rd_kafka_topic_destroy(topic)
        self._library.rd_kafka_mock_cluster_destroy(self._cluster)
        self._library.rd_kafka_destroy(self._producer)


class Follower:
    def __init__(self, cluster: Cluster, table: str, *arguments: object) -> None:
        place = () if "--url" in arguments else ("--dir", cluster.dir)
        self._command = [str(word) for word in (TALLYHOST, "follow", table, *arguments, *place)]
        self.start()

    def start(self) -> None:
        self._log = tempfile.TemporaryFile()  # noqa: SIM115
        self.process = subprocess.Popen(self._command, stderr=self._log)

    def said(self) -> str:
        return os.pread(self._log.fileno(), 1 << 20, 0).decode()

    def until(self, probe: Callable[[], object]) -> None:
        """Fails at once if the follower ends."""

        def holds() -> object:
            assert self.process.poll() is None, self.said()
            return probe()

        with noting(self.said):
            eventually(holds)

    def await_following(self) -> None:
        self.until(lambda: "Following" in self.said())

    def failure(self) -> str:
        assert self.process.wait(PATIENCE_S) == 1, self.said()
        return self.said()

    def stop(self) -> None:
        self.process.terminate()
        assert self.process.wait(PATIENCE_S) == 0, self.said()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        self._log.close()


@contextlib.contextmanager
def following(cluster: Cluster, table: str, *arguments: object) -> Iterator[Follower]:
    follower = Follower(cluster, table, *arguments)
    try:
        yield follower
    finally:
        follower.kill()


def report_of(cluster: Cluster, table: str) -> dict[str, Any]:
    """What GET /v1/cluster says of the table's source."""
    return next((source for source in cluster.status()["sources"] if source["table"] == table), {})


def catches_up(cluster: Cluster, table: str, follower: Follower) -> bool:
    """Waits until the table is current up to this moment. False if the follower stops first."""
    changed = time.time()

    def is_current() -> bool:
        asked, report = time.time(), report_of(cluster, table)
        return report.get("copying") is False and asked - report["lag_us"] / 1e6 > changed

    with noting(follower.said), noting(lambda: json.dumps(report_of(cluster, table))):
        eventually(lambda: follower.process.poll() is not None or is_current(), "the follower to catch up or stop")
    return follower.process.poll() is None


def rejects_in(file: Path) -> list[dict[str, str]]:
    return [json.loads(line) for line in file.read_text().splitlines()]
