"""A write that needs all of a node's room gets it, though smaller ones never stop."""

import contextlib
import http.server
import json
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import tallyhost as python
from harness import Cluster, eventually, tallyhost
from small_tables import create_with


def test_steady_writes_of_80_kb_do_not_starve_a_larger_one(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(limits={"write_bodies_bytes": "8MiB"})
    table, over, stored = create_with(cluster, v="string"), threading.Event(), []

    def post(rows: int) -> int:
        body = "k,id,v\n" + "".join(f"{row},0,{'x' * 1000}\n" for row in range(rows))
        return cluster.request(
            "POST", f"/v1/tables/{table}/rows", body, headers={"Content-Type": "text/csv"}, node=1
        ).status

    def write_steadily() -> None:
        while not over.is_set():
            if post(80) == 200:
                stored.append(1)
            else:
                time.sleep(0.05)

    with ThreadPoolExecutor(24) as pool:
        try:
            writers = [pool.submit(write_steadily) for _ in range(24)]
            for _ in range(3):
                stored.clear()
                eventually(lambda: len(stored) > 48, "the smaller writes to go on")
                for _ in range(20):
                    if post(7000) == 200:
                        break
                    time.sleep(0.3)
                else:
                    raise AssertionError("the large write was refused 20 times")
        finally:
            over.set()
    for writer in writers:
        writer.result()


@pytest.mark.parametrize("client", ["python", "command"])
def test_a_client_tries_a_large_body_twice_at_an_overloaded_node(tmp_path: Path, client: str) -> None:
    columns = [{"name": "k", "type": "int64"}, {"name": "v", "type": "string"}]
    tries: list[int] = []

    class Node(http.server.BaseHTTPRequestHandler):
        def answer(self, status: int, body: object) -> None:
            text = json.dumps(body).encode()
            self.send_response(status)
            headers = {"Content-Length": len(text), "Retry-After": 1, "Tallyhost-Api": 1, "Tallyhost-Level": 3}
            for name, value in headers.items():
                self.send_header(name, str(value))
            self.end_headers()
            self.wfile.write(text)

        def do_GET(self) -> None:
            self.answer(200, {"columns": columns, "partition_by": "k", "primary_key": ["k"]})

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            # Only the mark of a table that has no files to adopt, and its first turn.
            if encoded := {"sources": "AQA=", "turns": "AQ=="}.get(self.path.rpartition("/")[2]):
                self.answer(200, {"encoded": encoded})
                return
            tries.append(self.connection.getsockname()[1])
            refusal = {"status": 503, "code": "unavailable", "reason": "overloaded", "detail": "", "retryable": True}
            self.answer(*((503, refusal) if len(tries) < 4 else (200, {"inserted": 2000, "duplicates": 0})))

    rows = [{"k": number, "v": "x" * 1000} for number in range(2000)]
    with contextlib.ExitStack() as stack:
        urls = []
        for _ in range(3):
            server = stack.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Node))
            threading.Thread(target=server.serve_forever).start()
            stack.callback(server.shutdown)
            urls.append(f"http://127.0.0.1:{server.server_port}")
        if client == "python":
            python.Client(urls, "token").insert("t", rows)
        else:
            (tmp_path / "rows.json").write_text(json.dumps(rows))
            tallyhost("load", "t", tmp_path / "rows.json", "--url", ",".join(urls), "--token", "token")
    assert tries[0] == tries[1] != tries[2] == tries[3]
