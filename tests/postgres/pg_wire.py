"""A bare client of PostgreSQL's protocol, which sends whatever it is told to."""

import socket
import struct
from collections.abc import Sequence
from typing import Any
from urllib.parse import urlsplit

from harness import PATIENCE_S

Message = tuple[Any, ...]


def text(value: str) -> bytes:
    return value.encode() + b"\0"


def message(letter: str, *parts: bytes) -> bytes:
    body = b"".join(parts)
    return letter.encode() + struct.pack("!i", len(body) + 4) + body


def counted(form: str, numbers: Sequence[int]) -> bytes:
    return struct.pack(f"!h{len(numbers)}{form}", len(numbers), *numbers)


def query(sql: str) -> bytes:
    return message("Q", text(sql))


def parse(sql: str, *types: int, name: str = "") -> bytes:
    return message("P", text(name), text(sql), counted("i", types))


def bind(*values: str | bytes | None, statement: str = "", portal: str = "", formats: Sequence[int] = ()) -> bytes:
    """A value that is given as bytes is binary."""
    raw = [value.encode() if isinstance(value, str) else value for value in values]
    sized = [struct.pack("!i", -1) if value is None else struct.pack("!i", len(value)) + value for value in raw]
    kinds = counted("h", [isinstance(value, bytes) for value in values])
    return message(
        "B", text(portal), text(statement), kinds, struct.pack("!h", len(raw)), *sized, counted("h", formats)
    )


def describe(kind: str, name: str = "") -> bytes:
    return message("D", kind.encode(), text(name))


def execute(portal: str = "", limit: int = 0) -> bytes:
    return message("E", text(portal), struct.pack("!i", limit))


def close(kind: str, name: str = "") -> bytes:
    return message("C", kind.encode(), text(name))


SYNC = message("S")


def extended(sql: str, *values: str | bytes | None, types: Sequence[int] = (), formats: Sequence[int] = ()) -> bytes:
    """As most drivers send a statement."""
    return parse(sql, *types) + bind(*values, formats=formats) + describe("P") + execute() + SYNC


def decode(letter: str, body: bytes) -> Message:
    """Leaves out what no two servers share: the words of errors, and the tables and modifiers of columns."""
    if letter in "EN":
        return letter, next(field[1:].decode() for field in body.split(b"\0") if field.startswith(b"C"))
    items: list[Any] = []
    rest = body[2:]
    while letter == "T" and rest:
        name, rest = rest.split(b"\0", 1)
        _, _, kind, size, _, binary = struct.unpack("!ihihih", rest[:18])
        items, rest = [*items, (name.decode(), kind, size, binary)], rest[18:]
    while letter == "D" and rest:
        size = int.from_bytes(rest[:4], signed=True)
        items, rest = [*items, None if size < 0 else rest[4 : 4 + size]], rest[4 + max(size, 0) :]
    return (letter, *items) if letter in "TD" else (letter, body)


class Wire:
    def __init__(self, url: str) -> None:
        self._url = urlsplit(url)
        self.socket = socket.create_connection((self._url.hostname, self._url.port), PATIENCE_S)
        self._input = self.socket.makefile("rb")
        self.key = b""
        self.last_error = b""

    def __enter__(self) -> "Wire":
        return self

    def __exit__(self, *_: object) -> None:
        self._input.close()
        self.socket.close()

    def log_in(self, user: str, password: str, **settings: str) -> Message:
        """Gives the last message, which is ReadyForQuery or an error."""
        fields = {"user": user, "database": self._url.path[1:], **settings}
        self.socket.sendall(message("", struct.pack("!hh", 3, 0), *map(text, sum(fields.items(), ())), b"\0"))
        while (answer := self.receive()) and answer[0] not in "ZE":
            if answer == ("R", struct.pack("!i", 3)):
                self.socket.sendall(message("p", text(password)))
            if answer[0] == "K":
                self.key = answer[1]
        return answer

    def receive(self) -> Message:
        """Empty once the server has closed the connection."""
        head = self._input.read(5)
        if not head:
            return ()
        body = self._input.read(int.from_bytes(head[1:]) - 4)
        if head.startswith(b"E"):
            self.last_error = body
        return decode(chr(head[0]), body)

    def until_ready(self, times: int = 1) -> list[Message]:
        answers: list[Message] = []
        while times and (answer := self.receive()):
            answers.append(answer)
            times -= answer[0] == "Z"
        return answers

    def exchange(self, messages: bytes) -> list[Message]:
        """Reads up to the ReadyForQuery of the last Query or Sync."""
        self.socket.sendall(messages)
        letters, at = b"", 0
        while at < len(messages):
            letters, at = letters + messages[at : at + 1], at + 1 + int.from_bytes(messages[at + 1 : at + 5])
        return self.until_ready(letters.count(b"Q") + letters.count(b"S"))

    def outcome(self, sql: str) -> Any:
        """The rows of a statement, or its SQLSTATE."""
        answers = self.exchange(query(sql))
        rows = [answer[1:] for answer in answers if answer[0] == "D"]
        return next((answer[1] for answer in answers if answer[0] == "E"), rows)

    def cancel(self, key: bytes | None = None) -> None:
        """Returns once the server has heard."""
        with Wire(self._url.geturl()) as other:
            other.socket.sendall(message("", struct.pack("!hh", 1234, 5678), key or self.key))
            assert other.receive() == ()
