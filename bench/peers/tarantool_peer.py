"""Tarantool: a memtx storage on each core with stored Lua functions, behind routers. The Lua is in tarantool/."""

import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgpack  # type: ignore[import-untyped]
import numpy as np

from .peer import Peer, Session
from .workload import TOP_K, Call, Column, Workload

SCRIPTS = Path(__file__).resolve().parent / "tarantool"
STORAGES_A_ROUTER = 7
INSERT_ROWS = 20_000
LONGEST_WINDOW_ROWS = 6_840_000
MERCHANT_SLOTS = 1 << 19

# A tuple is a MessagePack array whose numbers always have the same width, so that Lua can read it as a C struct.
# Each entry is a column, its MessagePack marker and its type. It must agree with `struct row` in storage.lua.
TUPLE = (
    ("account_id", 0xCF, ">u8"),
    ("ts", 0xCF, ">u8"),
    ("txn_id", 0xCE, ">u4"),
    ("merchant_id", 0xCE, ">u4"),
    ("amount", 0xD2, ">i4"),
    ("risk_score", 0xCD, ">u2"),
    ("kind", 0xCC, "u1"),
    ("country", 0xCC, "u1"),
)
ARRAY_MARKER = 0x90

# From the binary protocol.
GREETING_BYTES, LENGTH_BYTES = 128, 5
KEY_CODE, KEY_ARGUMENTS, KEY_FUNCTION, KEY_DATA, KEY_ERROR = 0x00, 0x21, 0x22, 0x30, 0x31
CODE_CALL = 0x0A


def call_frame(function: str, *arguments: object) -> bytes:
    # Version 2.6 hands Lua a string for the old raw type.
    body = msgpack.packb({KEY_FUNCTION: function, KEY_ARGUMENTS: arguments}, use_bin_type=False)
    message = msgpack.packb({KEY_CODE: CODE_CALL}) + body
    return bytes(msgpack.packb(len(message)) + message)


class Link:
    def __init__(self, port: int) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=600)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        self.version = self.input.read(GREETING_BYTES).split()[1].decode()
        self.decoder = msgpack.Unpacker(strict_map_key=False)

    def exchange(self, frame: bytes) -> Any:
        self.socket.sendall(frame)
        self.decoder.feed(self.input.read(msgpack.unpackb(self.input.read(LENGTH_BYTES))))
        head, body = self.decoder.unpack(), self.decoder.unpack()
        if head[KEY_CODE]:
            raise RuntimeError(body[KEY_ERROR])
        return body[KEY_DATA][0]


def pack_tuples(workload: Workload, rows: Column) -> Column:
    fields = [field for name, _, kind in TUPLE for field in ((f"{name}_marker", "u1"), (name, kind))]
    tuples = np.empty(len(rows), [("array", "u1"), *fields])
    tuples["array"] = ARRAY_MARKER + len(TUPLE)
    for name, marker, _ in TUPLE:
        tuples[f"{name}_marker"], tuples[name] = marker, workload.columns[name][rows]
    return tuples


class Tarantool(Peer):
    def load(self, workload: Workload) -> None:
        count = len(self.cores)
        storages = range(self.base_port, self.base_port + count)
        self.routers = range(storages.stop, storages.stop + max(1, count // STORAGES_A_ROUTER))
        slots = max(MERCHANT_SLOTS, 1 << (2 * LONGEST_WINDOW_ROWS // count).bit_length())
        environment = {"LUA_PATH": f"{SCRIPTS}/?.lua;;", "SUM_SLOTS": str(slots)}
        for port in storages:
            self.spawn(port, ["tarantool", SCRIPTS / "storage.lua", port], environment)
        self.await_ports(storages)
        for port in self.routers:
            self.spawn(port, ["tarantool", SCRIPTS / "router.lua", port, *storages], environment)
        self.await_ports(self.routers)
        with ThreadPoolExecutor(count) as pool:
            shards = zip(storages, workload.shards(count), strict=True)
            for job in [pool.submit(self.fill, workload, port, rows) for port, rows in shards]:
                job.result()

    def fill(self, workload: Workload, port: int, rows: Column) -> None:
        """Inserts in key order, so that a scan walks through memory in order too."""
        link, tuples = Link(port), pack_tuples(workload, rows)
        self.version = link.version
        for space, column in (("recent", "ts"), ("listed", "account_id")):
            tuples = tuples[np.argsort(tuples[column].astype(np.int64), kind="stable")]
            for first in range(0, len(tuples), INSERT_ROWS):
                link.exchange(call_frame("insert_packed", space, tuples[first : first + INSERT_ROWS].tobytes()))

    def encode(self, call: Call) -> bytes:
        filters = {"min_amount": call.min_amount, "min_risk": call.min_risk, "country": call.country}
        name, value = next((item for item in filters.items() if item[1] is not None), ("none", 0))
        scope = {"from": call.from_us, "to": call.to_us, "filter": name, "value": value}
        if call.group_column:
            return call_frame("top", scope, call.group_column, TOP_K)
        if call.accounts is None:
            return call_frame("summary", scope)
        return call_frame("summary_of", scope, call.accounts)

    def session(self, number: int) -> Session:
        return Link(self.routers[number % len(self.routers)]).exchange
