"""Uploads in parts that S3 never completes."""

import http.client
import random
import threading
from collections.abc import Iterator
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from archives import rows_of
from conftest import StartCluster
from harness import eventually
from object_server import ObjectServer
from test_archive import archived, note, restored


@pytest.fixture
def cutting(s3: ObjectServer, monkeypatch: pytest.MonkeyPatch) -> Iterator[threading.Event]:
    """Puts a proxy before S3. While the event is set, a completion gets a `200` that ends early, and is not made."""
    cuts, address = threading.Event(), s3.environment["AWS_ENDPOINT_URL_S3"].removeprefix("http://")

    class Handler(BaseHTTPRequestHandler):
        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, etag, answer = 200, "", b'<?xml version="1.0" encoding="UTF-8"?>\n'
            if not (cuts.is_set() and self.command == "POST" and "uploadId=" in self.path):
                with closing(http.client.HTTPConnection(address)) as connection:
                    connection.request(self.command, self.path, body, dict(self.headers))
                    response = connection.getresponse()
                    status, etag, answer = response.status, response.getheader("ETag", ""), response.read()
            self.send_response(status)
            self.send_header("ETag", etag)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

        def log_message(self, *_: object) -> None:
            pass

    for method in ("GET", "POST", "PUT", "DELETE"):
        setattr(Handler, f"do_{method}", Handler.forward)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{server.server_port}")
        cuts.set()
        yield cuts
        server.shutdown()


def test_an_upload_that_is_not_confirmed_has_failed(
    start_cluster: StartCluster, s3: ObjectServer, cutting: threading.Event
) -> None:
    source, noise = archived(start_cluster, place := s3.place(), partitions=1), random.Random(1)
    source.insert("notes", [note(n, key=2, text=noise.randbytes(2000).hex()) for n in range(5000)])
    eventually(lambda: "cut short" in source.log(1) or "has lost" in source.log(1), "the upload")
    cutting.clear()
    source.cli("archive", "start", place)
    assert "has lost" not in source.log(1)


def test_a_purge_aborts_the_archives_unfinished_uploads(start_cluster: StartCluster, s3: ObjectServer) -> None:
    source = archived(start_cluster, place := s3.place())
    for name in ("logs/1/0/7", "blocks/0/25/cut"):
        s3.begin_upload(f"{place}/{name}")
    s3.begin_upload(foreign := f"{place}-other/logs/1/0/7")
    source.cli("table", "purge", "notes")
    assert [url for url in s3.unfinished_uploads() if url.startswith(place)] == [foreign]
    assert rows_of(restored(start_cluster, place)) == [note(0)]
