"""`load` takes no gateway's own JSON for the counts of a node."""

import http.server
import threading
from pathlib import Path

import pytest
from harness import Cluster, Ports, send, tallyhost
from small_tables import create_with, stored


@pytest.mark.parametrize("own", [b"{}", b'{"status":202,"queued":1}', pytest.param(None, id="control")])
def test_a_load_ends_well_only_on_a_nodes_answer(cluster: Cluster, tmp_path: Path, own: bytes | None) -> None:
    class Gateway(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers["Content-Length"] or 0))
            status, headers, answer = 200, {}, own
            if self.command == "GET" or own is None:
                passed = send(cluster.url(), self.command, self.path, body, dict(self.headers))
                status, answer = passed.status, passed.body
                headers = {name: value for name, value in passed.headers.items() if name.startswith("tallyhost-")}
            self.send_response(status)
            for name, value in {**headers, "Content-Length": str(len(answer))}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(answer)

        do_POST = do_GET

    table, ports = create_with(cluster, v="int64"), Ports()
    (tmp_path / "a.csv").write_text("k,id,v\n1,1,5\n")
    with http.server.HTTPServer(("127.0.0.1", ports.first), Gateway) as server:
        threading.Thread(target=server.serve_forever).start()
        done = tallyhost(
            "load",
            table,
            tmp_path / "a.csv",
            f"--url=http://127.0.0.1:{ports.first}",
            f"--token={cluster.token}",
            check=False,
        )
        server.shutdown()
    ports.close()
    assert (done.returncode, len(stored(cluster, table))) == ((0, 1) if own is None else (1, 0)), (
        done.stdout + done.stderr
    )
