"""ClickHouse: shards by account behind Distributed tables, with one copy of the table in each sort order."""

from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from xml.sax.saxutils import escape

import numpy as np

from .peer import Peer, Session
from .workload import TOP_K, Call, Column, Rows, Workload

MAX_SHARDS = 12
LAYOUTS = {
    "recent": "ORDER BY ts SETTINGS index_granularity = 8192",
    "listed": "ORDER BY (account_id, ts) SETTINGS index_granularity = 2048",
}
QUERY_SETTINGS = {
    "log_queries": 0,
    "max_block_size": 8192,
    "max_insert_block_size": 1 << 30,  # one insert makes one part, so nothing merges during a run
    "merge_tree_max_rows_to_use_cache": 1 << 30,
    "merge_tree_min_rows_for_concurrent_read": 32_768,
    "min_compress_block_size": 8192,
    "optimize_move_to_prewhere": 0,
    "use_uncompressed_cache": 1,
}
# Without this, every query pays page faults for the hash tables that the last one gave back.
ALLOCATOR = {"MALLOC_CONF": "dirty_decay_ms:-1,muzzy_decay_ms:-1,oversize_threshold:0,thp:always"}


def as_xml(value: object) -> str:
    """A dict's keys become elements, and a list repeats its items."""
    if isinstance(value, dict):
        return "".join(f"<{name}>{as_xml(content)}</{name}>" for name, content in value.items())
    return "".join(map(as_xml, value)) if isinstance(value, list) else escape(str(value))


def execute(connection: HTTPConnection, statement: bytes, threads: int = 1) -> Rows:
    connection.request("POST", f"/?max_threads={threads}", statement)
    reply = connection.getresponse()
    body = reply.read()
    if reply.status != 200:
        raise RuntimeError(body.decode(errors="replace"))
    return [line.split() for line in body.splitlines()]


class ClickHouse(Peer):
    thread_choices = (1, 3)

    def load(self, workload: Workload) -> None:
        self.shards = min(MAX_SHARDS, len(self.cores))
        self.http_ports = range(self.base_port, self.base_port + self.shards)
        for port in self.http_ports:
            (self.folder(port) / "server.xml").write_text(as_xml({"yandex": self.config(port)}))
            self.spawn(port, ["/usr/sbin/clickhouse-server", "--config-file=server.xml"], ALLOCATOR)
        self.await_ports(self.http_ports)
        self.version = execute(self.connect(0), b"SELECT version()")[0][0].decode()
        with ThreadPoolExecutor(self.shards) as pool:
            shards = enumerate(workload.shards(self.shards))
            for job in [pool.submit(self.fill, workload, shard, rows) for shard, rows in shards]:
                job.result()

    def config(self, http_port: int) -> dict[str, object]:
        replicas = [{"host": "127.0.0.1", "port": p + self.shards, "compression": "false"} for p in self.http_ports]
        user = {"password": "", "profile": "default", "quota": "default", "networks": {"ip": "127.0.0.1"}}
        return {
            "path": f"{self.folder(http_port)}/",
            "listen_host": "127.0.0.1",
            "http_port": http_port,
            "tcp_port": http_port + self.shards,
            "timezone": "UTC",
            "logger": {"console": 1, "level": "warning"},
            "keep_alive_timeout": 3600,
            "max_connections": 1024,
            "max_concurrent_queries": 1024,
            "mark_cache_size": 8 << 30,
            "uncompressed_cache_size": 4 << 30,
            "remote_servers": {"everywhere": [{"shard": {"replica": replica}} for replica in replicas]},
            "users": {"default": user},
            "profiles": {"default": QUERY_SETTINGS},
            "quotas": {"default": ""},
        }

    def connect(self, number: int) -> HTTPConnection:
        return HTTPConnection("127.0.0.1", self.http_ports[number % self.shards], timeout=600)

    def fill(self, workload: Workload, shard: int, rows: Column) -> None:
        packed = np.empty(len(rows), [(name, column.dtype) for name, column in workload.columns.items()])
        for name, column in workload.columns.items():
            packed[name] = column[rows]
        columns = ", ".join(f"{name} Int{8 * column.itemsize}" for name, column in workload.columns.items())
        statements = [f"CREATE TABLE here ENGINE = Memory AS SELECT {shard} AS shard".encode()]
        for table, layout in LAYOUTS.items():
            statements += [
                f"CREATE TABLE {table}_part ({columns}) ENGINE = MergeTree {layout}".encode(),
                f"CREATE TABLE {table} ({columns}) ENGINE = Distributed(everywhere, default, {table}_part)".encode(),
                f"INSERT INTO {table}_part FORMAT RowBinary\n".encode() + packed.tobytes(),
            ]
        connection = self.connect(shard)
        for statement in statements:
            execute(connection, statement)

    def encode(self, call: Call) -> bytes:
        rows = f"recent WHERE {call.sql_condition()}"
        if call.accounts is not None:
            # The parser is slow on long literal lists, and a shard should search its index only for ids that it holds.
            listed = f"toInt64(arrayJoin(splitByChar(' ', '{' '.join(map(str, call.accounts))}')))"
            held = f"SELECT {listed} AS listed_id FROM default.here WHERE listed_id % {self.shards} = shard"
            rows = f"listed WHERE {call.sql_condition()} AND account_id IN ({held})"
        if not (key := call.group_column):
            return f"SELECT kind, count(), sum(amount), min(amount), max(amount) FROM {rows} GROUP BY kind".encode()
        ranking = f"ORDER BY spend DESC, {key} LIMIT {TOP_K}"
        query = f"SELECT {key}, sum(amount) AS spend FROM {rows} GROUP BY {key} {ranking}"
        if key == "account_id":  # whole on one shard, so the shards' own top lists are enough
            query = f"SELECT {key}, spend FROM ({query} SETTINGS distributed_group_by_no_merge = 1) {ranking}"
        return query.encode()

    def session(self, number: int) -> Session:
        connection = self.connect(number)
        self.cleanup.callback(connection.close)
        return lambda request: execute(connection, request, self.threads)
