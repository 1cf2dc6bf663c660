"""The Python client tells a node's refusal from a gateway's, and an open write stays open."""

import contextlib
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import tallyhost as python
from harness import Cluster, Ports
from small_tables import create_with, stored
from test_head_calls import served  # noqa: F401


@contextlib.contextmanager
def gateway(cluster: Cluster, refusal: bytes) -> Iterator[str]:
    """Passes the first request on and loses its answer. It refuses all others itself."""
    passed: list[int] = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(404 if passed else 502)
            answer = refusal if passed else b""
            if not passed:
                headers = {name: self.headers[name] for name in ("Content-Type", "Idempotency-Key")}
                passed.append(cluster.retrying("POST", self.path, body, headers=headers).status)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

    with contextlib.closing(Ports()) as ports, ThreadingHTTPServer(("127.0.0.1", ports.first), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{ports.first}"
        finally:
            proxy.shutdown()


@pytest.mark.parametrize(
    "refusal",
    [b'{"message": "no route"}', pytest.param(b'{"code": 404, "message": "no route"}', id="coded")],
)
def test_a_stored_write_is_not_refused_by_a_gateway_with_a_code(cluster: Cluster, refusal: bytes) -> None:
    table = create_with(cluster)
    with gateway(cluster, refusal) as url, pytest.raises(python.TallyhostError) as raised:
        python.Client(url, cluster.token, patience_s=3).insert(table, [{"k": 1, "id": 1}])
    assert len(stored(cluster, table)) == 1
    assert isinstance(raised.value, python.Unknown), raised.value


def test_a_write_that_is_resent_under_its_open_key_stays_open(cluster: Cluster) -> None:
    table = create_with(cluster)
    with gateway(cluster, b"") as url, python.Client(url, cluster.token, patience_s=3) as client:
        with pytest.raises(python.Unknown) as first:
            client.insert(table, [{"k": 1, "id": 1}])
        assert len(stored(cluster, table)) == 1
        with pytest.raises(python.Unknown):
            client.insert(table, [{"k": 1, "id": 1}], key=first.value.key)
        with pytest.raises(python.Unknown):
            client.insert(table, [{"k": 1, "id": 1}], key=str(first.value.key))
        with python.Client(url, cluster.token, patience_s=0) as other, pytest.raises(python.Unknown):
            other.insert(table, [{"k": 1, "id": 1}], key=first.value.key)


@pytest.mark.parametrize("route", ["s/fails", "s/missing"])
@pytest.mark.parametrize("method", ["GET", "HEAD"])
def test_a_refusal_is_final_beside_a_node_that_is_down(served: Cluster, method: str, route: str) -> None:  # noqa: F811
    with contextlib.closing(Ports()) as ports:
        for _ in range(20):  # Each client starts at a random node.
            urls = [f"http://127.0.0.1:{ports.first}", served.url()]
            with python.Client(urls, served.token, patience_s=5) as client, pytest.raises(python.Refused):
                client.call(route, method=method, deadline_ms=10_000)
