"""A refusal of a repeat says nothing of the attempt before it, whose outcome was left open."""

import contextlib
import json
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import tallyhost as python
from harness import Cluster, Ports, tallyhost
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


def problem(status: int, code: str, *, retryable: bool = False) -> bytes:
    return reply(status, json.dumps({"code": code, "reason": "why", "detail": "Why.", "retryable": retryable}))


def answering(*answers: bytes) -> contextlib.AbstractContextManager[str]:
    """The last answer is given from then on."""
    first = iter(answers)
    return server(lambda request: (request.body(), next(first, answers[-1]))[1])


OPENING = {"gateway": reply(502, ""), "node": problem(504, "deadline", retryable=True)}
UNSETTLING = {
    "token": problem(401, "unauthenticated"),
    "right": problem(403, "forbidden"),
    "failure": problem(500, "unavailable"),
    "gateway": reply(404, '{"code": "not_found", "reason": "NotFound"}'),
    "login": reply(200, "<html>"),
}


def says_that_it_may_apply(url: str) -> bool:
    done = tallyhost("table", "drop", "t", "--yes", f"--url={url}", "--token=t", check=False)
    assert done.returncode == 1
    return "may yet apply" in done.stderr


@pytest.mark.parametrize("then", UNSETTLING)
@pytest.mark.parametrize("first", OPENING)
def test_a_refusal_that_does_not_settle_a_key_leaves_it_open(first: str, then: str) -> None:
    with answering(OPENING[first], UNSETTLING[then]) as url, pytest.raises(python.Unknown):
        python.Client(url, "t", patience_s=1).insert("t", [{"id": 1}])
    with answering(OPENING[first], UNSETTLING[then]) as url:
        assert says_that_it_may_apply(url)


def test_an_open_write_gets_its_outcome_once_the_gateway_has_a_node_again() -> None:
    with answering(reply(502, ""), reply(404, ""), reply(200, '{"inserted": 1, "duplicates": 0}')) as url:
        assert python.Client(url, "t").insert("t", [{"id": 1}]).inserted == 1


@pytest.mark.parametrize(("status", "code"), [(400, "bad_request"), (404, "not_found"), (409, "conflict")])
def test_a_refusal_of_what_the_request_says_settles_its_key(status: int, code: str) -> None:
    with answering(reply(502, ""), problem(status, code)) as url, pytest.raises(python.Refused, match="why"):
        python.Client(url, "t").insert("t", [{"id": 1}])
    with answering(reply(502, ""), problem(status, code)) as url:
        assert not says_that_it_may_apply(url)


def test_an_attempt_that_never_connected_opens_no_key() -> None:
    with contextlib.closing(Ports()) as ports, answering(UNSETTLING["token"]) as url:
        urls = f"http://127.0.0.1:{ports.first},{url}"
        for _ in range(20):  # Each client starts at a random node.
            with pytest.raises(python.Refused):
                python.Client(urls, "t").insert("t", [{"id": 1}])
        assert not says_that_it_may_apply(urls)
