"""Stands between a command and a cluster, so that a test can act at an exact request."""

from __future__ import annotations

import contextlib
import functools
import http.client
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import Cluster, Response

PASSED_ON = ("content-type", "idempotency-key", "tallyhost-")


@contextlib.contextmanager
def relay(
    cluster: Cluster,
    admit: Callable[[str, str, bytes], bool],
    copies: list[Callable[[], Response]] | None = None,
) -> Iterator[str]:
    """Gives a URL. `admit` sees each method, path and body, one at a time; what it turns down gets a final error.

    If it raises ConnectionAbortedError, there is no answer. `copies` collects a way to send each request again."""
    turn = threading.Lock()

    class Handler(BaseHTTPRequestHandler):
        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = {name: value for name, value in self.headers.items() if name.lower().startswith(PASSED_ON)}
            send = functools.partial(cluster.request, self.command, self.path, body, headers=headers)
            if copies is not None:
                copies.append(send)
            try:
                with turn:
                    admitted = admit(self.command, self.path, body)
            except ConnectionAbortedError:
                return
            status, answer = 500, b'{"detail": "cut short", "retryable": false}'
            told: dict[str, str] = {}
            if admitted:
                try:
                    response = send()
                except (OSError, http.client.HTTPException):
                    return
                status, answer = response.status, response.body
                told = {
                    name: value for name, value in response.headers.items() if name.lower().startswith("tallyhost-")
                }
            with contextlib.suppress(OSError):
                self.send_response(status)
                self.send_header("Content-Length", str(len(answer)))
                for name, value in told.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(answer)

        def log_message(self, *_: object) -> None:
            pass

    for method in ("GET", "POST", "PUT", "DELETE"):
        setattr(Handler, f"do_{method}", Handler.forward)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
