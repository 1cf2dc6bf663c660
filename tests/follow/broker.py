"""A broker of Kafka for consumers alone. Unlike librdkafka's mock, it compacts, aborts, and makes a topic again."""

import contextlib
import io
import json
import socketserver
import struct
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Any

from harness import Ports
from servers import crc32c

FETCH, LIST_OFFSETS, METADATA, API_VERSIONS, DESCRIBE_CONFIGS = 1, 2, 3, 18, 32
# The library reads batches only from a broker that also takes them, in request 0.
VERSIONS = {0: 3, FETCH: 4, LIST_OFFSETS: 2, METADATA: 2, API_VERSIONS: 0, DESCRIBE_CONFIGS: 0}
OUT_OF_RANGE, UNKNOWN_PARTITION, UNSUPPORTED_VERSION = 1, 3, 35
IN_TRANSACTION, CONTROL = 0x10, 0x20


def text(value: str) -> bytes:
    return struct.pack(">h", len(value)) + value.encode()


def array(items: Iterable[bytes]) -> bytes:
    listed = list(items)
    return struct.pack(">i", len(listed)) + b"".join(listed)


def sized(data: bytes | None) -> bytes:
    """After its length as a zigzag varint, which is -1 for None."""
    number, head = 1 if data is None else 2 * len(data), bytearray()
    while number > 0x7F:
        head.append(number & 0x7F | 0x80)
        number >>= 7
    return bytes([*head, number]) + (data or b"")


class Request(io.BytesIO):
    def take(self, layout: str) -> tuple[int, ...]:
        return struct.unpack(f">{layout}", self.read(struct.calcsize(f">{layout}")))

    def text(self) -> str:
        return self.read(max(*self.take("h"), 0)).decode()


@dataclass
class Log:
    """One partition. Each message is a batch."""

    first: int = 0
    end: int = 0
    messages: dict[int, tuple[bytes | None, bytes]] = field(default_factory=dict)  # By offset, the key and the batch.
    open_since: int | None = None  # The first offset of an open transaction.
    aborted: list[range] = field(default_factory=list)
    is_silent: bool = False  # Fetches get neither a message nor an error.

    def add(self, value: Any, key: Any = None, flags: int = 0, time_ms: int = 0) -> None:
        """What is not bytes or None goes as JSON."""
        value, key = (
            part if part is None or isinstance(part, bytes) else json.dumps(part).encode() for part in (value, key)
        )
        if flags and self.open_since is None:
            self.open_since = self.end
        now_ms, producer = time_ms or time.time_ns() // 10**6, 1 if flags else -1
        checked = struct.pack(">hiqqqhii", flags, 0, now_ms, now_ms, producer, 0, 0, 1)
        checked += sized(bytes(3) + sized(key) + sized(value) + bytes(1))
        head = struct.pack(">qiibI", self.end, len(checked) + 9, 0, 2, crc32c(checked))
        self.messages[self.end] = (key, head + checked)
        self.end += 1

    def commit(self) -> None:
        self.add(bytes(6), struct.pack(">hh", 0, 1), IN_TRANSACTION | CONTROL)
        self.open_since = None

    def abort(self) -> None:
        assert self.open_since is not None
        self.add(bytes(6), bytes(4), IN_TRANSACTION | CONTROL)
        self.aborted.append(range(self.open_since, self.end))
        self.open_since = None

    def compact(self) -> None:
        """Keeps the last message of each key."""
        last = {key: offset for offset, (key, _) in self.messages.items()}
        self.messages = {offset: self.messages[offset] for offset in sorted(last.values())}

    def cut(self, end: int) -> None:
        """As an unclean election does."""
        self.end = end
        self.messages = {offset: message for offset, message in self.messages.items() if offset < end}

    def readable_end(self, committed: bool) -> int:
        end, open_since = self.end, self.open_since
        return open_since if committed and open_since is not None else end

    def fetch(self, start: int, committed: bool) -> bytes:
        if self.is_silent:
            return struct.pack(">hqqii", 0, start, start, 0, 0)
        if not self.first <= start <= self.end:
            return struct.pack(">hqqii", OUT_OF_RANGE, -1, -1, 0, 0)
        end, messages = self.readable_end(committed), self.messages
        batches = b"".join(messages[offset][1] for offset in range(start, end) if offset in messages)
        aborted = array(struct.pack(">qq", 1, span.start) for span in self.aborted if span.stop > start)
        return struct.pack(">hqq", 0, self.end, end) + aborted + struct.pack(">i", len(batches)) + batches


class Broker(socketserver.ThreadingTCPServer):
    """While `lock` is held, it answers nobody."""

    allow_reuse_address = daemon_threads = True

    def __init__(self) -> None:
        self._ports = Ports()
        super().__init__(("127.0.0.1", self._ports.first), socketserver.BaseRequestHandler)
        self.lock = threading.RLock()
        self.topics: dict[str, list[Log]] = {}
        self._policies: dict[str, str] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def create(self, topic: str, partitions: int = 1, policy: str = "delete", first: int = 0) -> str:
        """Makes the topic, or makes it again, and gives its URL."""
        self._policies[topic] = policy
        self.topics[topic] = [Log(first, first) for _ in range(partitions)]
        return f"kafka://127.0.0.1:{self._ports.first}/{topic}"

    def close(self) -> None:
        self.shutdown()
        self.server_close()
        self._ports.close()

    def finish_request(self, request: Any, client_address: Any) -> None:
        with contextlib.suppress(ConnectionError), request.makefile("rb") as stream:
            while size := stream.read(4):
                asked = Request(stream.read(int.from_bytes(size)))
                kind, version, number = asked.take("hhi")
                asked.text()
                time.sleep(0.02 if kind == FETCH else 0)
                with self.lock:
                    answer = self._answer(kind, version, asked)
                request.sendall(struct.pack(">ii", len(answer) + 4, number) + answer)

    def _answer(self, kind: int, version: int, asked: Request) -> bytes:
        if kind == API_VERSIONS:
            known = array(struct.pack(">hhh", one, 0, newest) for one, newest in VERSIONS.items())
            return struct.pack(">h", UNSUPPORTED_VERSION if version else 0) + known
        if kind == METADATA:
            broker = struct.pack(">i", 1) + text("127.0.0.1") + struct.pack(">ih", self._ports.first, -1)
            topics = array(self._describe(asked.text()) for _ in range(*asked.take("i")))
            return array([broker]) + text("cluster") + struct.pack(">i", 1) + topics
        throttle = bytes(4)
        return throttle + {FETCH: self._fetch, LIST_OFFSETS: self._edges, DESCRIBE_CONFIGS: self._settings}[kind](asked)

    def _describe(self, topic: str) -> bytes:
        count = len(self.topics.get(topic, []))
        partitions = array(struct.pack(">hiiiiii", 0, partition, 1, 1, 1, 1, 1) for partition in range(count))
        return struct.pack(">h", 0 if count else UNKNOWN_PARTITION) + text(topic) + b"\0" + partitions

    def _each_log(self, asked: Request, layout: str, answer: Callable[[Log, int], bytes], unknown: bytes) -> bytes:
        topics = []
        for _ in range(*asked.take("i")):
            topic, answers = asked.text(), []
            logs = self.topics.get(topic, [])
            for partition, offset, *_ in [asked.take(layout) for _ in range(*asked.take("i"))]:
                found = answer(logs[partition], offset) if partition < len(logs) else unknown
                answers.append(struct.pack(">i", partition) + found)
            topics.append(text(topic) + array(answers))
        return array(topics)

    def _fetch(self, asked: Request) -> bytes:
        committed = bool(asked.take("iiiib")[-1])
        unknown = struct.pack(">hqqii", UNKNOWN_PARTITION, -1, -1, 0, 0)
        return self._each_log(asked, "iqi", lambda log, start: log.fetch(start, committed), unknown)

    def _edges(self, asked: Request) -> bytes:
        committed = bool(asked.take("ib")[-1])

        def edge(log: Log, which: int) -> bytes:
            return struct.pack(">hqq", 0, -1, log.first if which == -2 else log.readable_end(committed))

        return self._each_log(asked, "iq", edge, struct.pack(">hqq", UNKNOWN_PARTITION, -1, -1))

    def _settings(self, asked: Request) -> bytes:
        kind, topic = asked.take("ib")[-1], asked.text()
        settings = {"cleanup.policy": self._policies[topic], "delete.retention.ms": "86400000"}
        entries = array(text(name) + text(value) + bytes(3) for name, value in settings.items())
        return array([struct.pack(">hhb", 0, -1, kind) + text(topic) + entries])
