"""A link to a server on loopback that is as slow as a test likes."""

import contextlib
import socket
import threading
import time
from typing import Self


class SlowLink:
    def __init__(self, url: str) -> None:
        self.bytes_a_second: float = float("inf")  # Of all its connections together.
        self.is_up = threading.Event()  # Otherwise bytes wait.
        self.is_up.set()
        self.request_delay_s = 0.0
        self.breaks_at_bytes = float("inf")  # Once that much has been fetched, every connection breaks when it is used.
        self.fetched_bytes = 0
        self.requests: list[bytes] = []
        self._port = int(url.rpartition(":")[2])
        self._wire = threading.Lock()
        self._sockets = [socket.create_server(("127.0.0.1", 0))]
        self.url = f"http://127.0.0.1:{self._sockets[0].getsockname()[1]}"

    def __enter__(self) -> Self:
        threading.Thread(target=self._serve, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.sever()
        self._sockets[0].close()

    def sever(self) -> None:
        """For good."""
        for one in self._sockets:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)
        self.is_up.set()

    def _serve(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                near = self._sockets[0].accept()[0]
                far = socket.create_connection(("127.0.0.1", self._port))
                self._sockets += [near, far]
                for ends in ((near, far, False), (far, near, True)):
                    threading.Thread(target=self._carry, args=ends, daemon=True).start()

    def _carry(self, source: socket.socket, sink: socket.socket, is_answer: bool) -> None:
        with source, contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                self.is_up.wait()
                if self.fetched_bytes >= self.breaks_at_bytes:
                    break
                if data.startswith((b"GET ", b"PUT ")):
                    time.sleep(self.request_delay_s)
                with self._wire:
                    time.sleep(len(data) / self.bytes_a_second)
                    self.fetched_bytes += len(data) if is_answer else 0
                if data.startswith(b"GET "):
                    self.requests.append(data)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
