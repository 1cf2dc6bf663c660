"""A refusal of a repeat says nothing of the attempt before it, whose outcome was left open."""

import contextlib
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import tallyhost as python
from harness import Cluster, Ports
from small_tables import create_with, stored
from test_clients_under_faults import reply, server


@contextlib.contextmanager
def gateway(cluster: Cluster, then: int) -> Iterator[str]:
    """Passes the first request on and loses its answer. It answers all others itself, as if it had no backend."""
    passed: list[int] = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(then if passed else 502)
            if not passed:
                headers = {name: self.headers[name] for name in ("Content-Type", "Idempotency-Key")}
                passed.append(cluster.retrying("POST", self.path, body, headers=headers).status)
            self.send_header("Content-Length", "0")
            self.end_headers()

    with contextlib.closing(Ports()) as ports, ThreadingHTTPServer(("127.0.0.1", ports.first), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{ports.first}"
        finally:
            proxy.shutdown()


@pytest.mark.parametrize("then", [503, 404, 403])
def test_a_write_that_was_made_is_not_reported_as_refused(cluster: Cluster, then: int) -> None:
    table = create_with(cluster)
    with gateway(cluster, then) as url, pytest.raises(python.TallyhostError) as raised:
        python.Client(url, cluster.token, patience_s=3).insert(table, [{"k": 1, "id": 1}])
    assert len(stored(cluster, table)) == 1
    assert isinstance(raised.value, python.Unknown), raised.value


@pytest.mark.xfail(reason="any refusal by a node is taken for final", raises=python.Refused, strict=True)
def test_a_write_whose_repeat_has_lost_its_token_is_not_reported_as_refused() -> None:
    answers = iter([reply(502, ""), reply(401, '{"code": "unauthenticated", "retryable": false}')])
    with server(lambda request: (request.body(), next(answers))[1]) as url, pytest.raises(python.Unknown):
        python.Client(url, "t").insert("t", [{"id": 1}])
