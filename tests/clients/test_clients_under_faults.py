"""The commands and the Python client believe only a node's whole answer, and move on after any passing failure."""

import contextlib
import copy
import json
import multiprocessing
import pickle
import shutil
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import tallyhost as python
from harness import PATIENCE_S, tallyhost
from small_tables import create_with

PUBLISHED = {"Tallyhost-Artifact": "a"}
COUNTS = {"inserted": 1, "duplicates": 0}
CHANGES = [
    "token revoke bob 0123456789abcdef",
    "principal put bob",
    "principal remove bob",
    "table drop t --yes",
    "table delete t --key 1",
    "table purge t",
    "service remove s",
    "erase-result 0123",
    "declare-lost 1 --yes",
    "drain 1 --no-wait",
    "accept-time",
]


@contextlib.contextmanager
def server(answer):
    """Gives a URL. `answer` gets the handler of each request, whose body is unread, and returns the bytes to send."""

    class Handler(BaseHTTPRequestHandler):
        def respond(self):
            with contextlib.suppress(OSError):
                self.wfile.write(answer(self))

        def body(self):
            return self.rfile.read(int(self.headers.get("Content-Length", 0)))

        def log_message(self, *_):
            pass

    for method in ("GET", "HEAD", "POST", "PUT", "DELETE"):
        setattr(Handler, f"do_{method}", Handler.respond)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as running:
        threading.Thread(target=running.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{running.server_port}"
        finally:
            running.shutdown()


def reply(status, body, *headers):
    lines = [f"HTTP/1.1 {status} X", *headers, "Connection: close", f"Content-Length: {len(body)}", "", body]
    return "\r\n".join(lines).encode()


def always(answer):
    return server(lambda request: (request.body(), answer)[1])


@pytest.mark.parametrize(
    "answer",
    [reply(308, "", "Location: /login"), reply(200, "<h1>Log in</h1>"), reply(200, '{"login": "/sso"}')],
    ids=["redirect", "page", "json"],
)
def test_only_a_nodes_answer_is_a_success(answer):
    with always(answer) as url:
        for words in (*CHANGES, "token create bob", "table show t"):
            done = tallyhost(*words.split(), f"--url={url}", "--token=t", check=False)
            assert (done.returncode, done.stdout) == (1, ""), words
        client = python.Client(url, "t")
        for request in (
            lambda: client.put_table("t", {}),
            lambda: client.call("s/r"),
            lambda: client.erase_result("1"),
        ):
            with pytest.raises(python.Refused):
                request()


@pytest.mark.parametrize("status", [408, 429, 502, 504])
def test_a_command_moves_on_after_a_passing_refusal(status):
    with always(reply(status, "")) as bad, always(reply(200, "7", "Tallyhost-Artifact: a")) as good:
        assert tallyhost("call", "s/r", f"--url={bad},{good}", "--token=t").stdout == "7\n"


def test_a_deploy_leaves_a_node_that_freezes_under_it(tmp_path):
    frozen, over = threading.Event(), threading.Event()

    def freeze(request):
        if request.command == "PUT":
            frozen.set()
        if frozen.is_set():
            over.wait(PATIENCE_S)
        return reply(200, "")

    (tmp_path / "s.wasm").write_bytes(b"x")
    with server(freeze) as first, always(reply(200, '{"version": 3}')) as second:
        try:
            done = tallyhost("deploy", tmp_path / "s.wasm", f"--url={first},{second}", "--token=t", timeout=60)
        finally:
            over.set()
    assert "Version 3" in done.stdout


def test_one_bad_certificate_stops_no_client(start_cluster):
    cluster = start_cluster()
    cluster.down()
    cluster.cli("cluster", "up", "--tls")
    ca = cluster._file()["ca"]
    # No certificate names this address.
    with forwarded(int(cluster.url(1).rsplit(":", 1)[1]), host="127.0.0.2") as port:
        urls = [f"https://127.0.0.2:{port}", cluster.url(2)]
        assert (
            "Passing over"
            in tallyhost("table", "list", "--url", ",".join(urls), "--ca", ca, "--token", cluster.token).stderr
        )
        with pytest.warns(UserWarning, match="passing over"):
            for _ in range(40):  # Each starts at a random node.
                with (
                    python.Client(urls, cluster.token, ca=ca) as client,
                    pytest.raises(python.Refused, match="no table"),
                ):
                    client.rows("t", 1)


@contextlib.contextmanager
def forwarded(target, host="127.0.0.1", swallowed=0):
    """Gives a port that leads to the target. The first few connections lead nowhere, as to a paused node."""

    def pump(source, sink):
        with contextlib.suppress(OSError):
            shutil.copyfileobj(source.makefile("rb", 0), sink.makefile("wb", 0), 4096)
            sink.shutdown(socket.SHUT_WR)

    def accept():
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for _ in range(swallowed):
                held.enter_context(listener.accept()[0])
            while near := held.enter_context(listener.accept()[0]):
                far = held.enter_context(socket.create_connection(("127.0.0.1", target)))
                for ends in ((near, far), (far, near)):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    with socket.create_server((host, 0)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield listener.getsockname()[1]
        listener.shutdown(socket.SHUT_RDWR)


def test_a_handshake_that_times_out_is_tried_again(start_cluster):
    cluster = start_cluster(nodes=1, replicas=1)
    cluster.down()
    cluster.cli("cluster", "up", "--tls")
    with forwarded(int(cluster.url(1).rsplit(":", 1)[1]), swallowed=1) as port:
        tallyhost(
            "table", "list", f"--url=https://127.0.0.1:{port}", "--ca", cluster._file()["ca"], "--token", cluster.token
        )


def test_an_answer_that_keeps_coming_is_not_timed_out(cluster):
    body = cluster.retrying("GET", "/v1/cluster").body.decode()

    def trickle(request):
        whole = reply(200, body)
        request.wfile.write(whole[:-29])
        for byte in whole[-29:-1]:  # In all, longer than the 5 s that `status` allows a silence.
            request.wfile.write(bytes([byte]))
            time.sleep(0.25)
        return whole[-1:]

    with server(trickle) as url:
        assert "partitions" in tallyhost("status", f"--url={url}", "--token=t", check=False).stdout


def test_status_prefers_a_node_that_is_not_cut_off(cluster):
    view = cluster.await_healthy()
    view["catalog"]["leader"] = None
    for node in view["nodes"][1:]:
        node["reachable"] = False
    with always(reply(200, json.dumps(view))) as cut_off:
        done = tallyhost("status", f"--url={cut_off},{cluster.url(2)}", "--token", cluster.token)
    assert f"the view of {cluster.url(2)}" in done.stderr


def test_python_times_only_the_spans_in_which_an_upload_stands_still():
    def read_slowly(request):
        for _ in range(48):  # The timeout is 4 s, and the kernel may hold the last few of these.
            request.rfile.read(1 << 20)
            time.sleep(0.125)
        return reply(200, "7", "Tallyhost-Artifact: a")

    with server(read_slowly) as url:
        assert python.Client(url, "t", patience_s=0).call("s/r", bytes(48 << 20), deadline_ms=3000).body == b"7"


def read_own_key(client, table, key):
    return all(client.rows(table, key)[0]["k"] == key for _ in range(100))


def test_a_python_client_may_be_shared_by_threads_and_forks(cluster):
    table = create_with(cluster)
    with python.Client(cluster.url(), cluster.token) as client:
        client.insert(table, [{"k": key, "id": 0} for key in range(8)])
        fork = multiprocessing.get_context("fork")
        children = [
            fork.Process(target=lambda key=key: sys.exit(not read_own_key(client, table, key))) for key in range(4)
        ]
        for child in children:
            child.start()
        with ThreadPoolExecutor(4) as pool:
            assert all(pool.map(lambda key: read_own_key(client, table, key), range(4, 8)))
        for child in children:
            child.join()
            assert child.exitcode == 0
        with copy.deepcopy(client) as twin:
            assert read_own_key(twin, table, 0)


def test_python_errors_cross_between_processes():
    assert pickle.loads(pickle.dumps(python.Refused(400, "c", "r", "d"))).reason == "r"
    assert pickle.loads(pickle.dumps(python.Unknown("key", "cause"))).key == "key"


def test_python_sends_numbers_exactly(cluster, scripted):
    scripted.script = [(200, PUBLISHED, 1)]
    python.Client(scripted.url, "t").call("s/r", {"least": Decimal("12.50"), "text": "12.50"})
    assert scripted.seen[0][1] == b'{"least":12.50,"text":"12.50"}'
    table, rows = create_with(cluster, v="decimal(18,3)"), [{"k": 1, "id": 0, "v": "1,085"}]
    with python.Client(cluster.url(), cluster.token) as client:
        with pytest.raises(python.Refused, match="decimal_mark"):
            client.insert(table, rows)
        client.insert(table, rows, decimal_mark="comma")
        assert client.rows(table, 1)[0]["v"] == Decimal("1.085")


def test_a_gateways_empty_object_is_no_success():
    with always(reply(200, "{}")) as url:
        assert tallyhost(*CHANGES[0].split(), f"--url={url}", "--token=t", check=False).returncode == 1


def test_python_repeats_no_write_without_its_rows(scripted):
    scripted.script = [None, (200, {}, COUNTS)]
    client, rows = python.Client(scripted.url, "t", patience_s=0), iter([{"k": 1}])
    with pytest.raises(python.Unknown) as unknown:
        client.insert("t", rows)
    for other_client, other_rows in ((python.Client(scripted.url, "t"), rows), (client, list(rows))):
        with pytest.raises(ValueError, match="repeat"):
            other_client.insert("t", other_rows, key=unknown.value.key)
    assert client.insert("t", unknown.value.rows, key=unknown.value.key).inserted == 1
    assert scripted.seen[0] == scripted.seen[1]


def test_python_behind_a_gateway():
    cut = b"HTTP/1.1 200 OK\r\nTallyhost-Artifact: a\r\n"
    own_problem = reply(503, '{"title": "down"}', "Content-Type: application/problem+json")
    answers, paths = [cut, own_problem, reply(429, "Slow down"), reply(200, "7", "Tallyhost-Artifact: a")], set()
    with server(lambda request: (paths.add(request.path), request.body(), answers.pop(0))[2]) as url:
        assert python.Client(f"{url}/staging/", "t").call("s/r").body == b"7"
    assert paths == {"/staging/services/s/r"}
