"""Uploads that S3 never completes or carries out late, and versions that it keeps."""

import http.client
import random
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple

import pytest
from archives import rows_of
from conftest import StartCluster
from harness import eventually
from object_server import ObjectServer
from test_archive import archived, note, restored


class Request(NamedTuple):
    method: str
    path: str
    body: bytes
    headers: dict[str, str]


Answer = tuple[int, str, bytes]  # With its ETag. The status zero closes the connection instead.


def carry_out(s3: ObjectServer, request: Request) -> Answer:
    address = s3.environment["AWS_ENDPOINT_URL_S3"].removeprefix("http://")
    with closing(http.client.HTTPConnection(address)) as connection:
        connection.request(*request)
        response = connection.getresponse()
        return response.status, response.getheader("ETag", ""), response.read()


@contextmanager
def proxy(monkeypatch: pytest.MonkeyPatch, serve: Callable[[Request], Answer]) -> Iterator[None]:
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, etag, answer = serve(Request(self.command, self.path, body, dict(self.headers)))
            if status == 0:
                self.close_connection = True
                return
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
        yield
        server.shutdown()


@pytest.fixture
def cutting(s3: ObjectServer, monkeypatch: pytest.MonkeyPatch) -> Iterator[threading.Event]:
    """Puts a proxy before S3. While the event is set, a completion gets a `200` that ends early, and is not made."""
    cuts = threading.Event()
    cuts.set()

    def serve(request: Request) -> Answer:
        if cuts.is_set() and request.method == "POST" and "uploadId=" in request.path:
            return 200, "", b'<?xml version="1.0" encoding="UTF-8"?>\n'
        return carry_out(s3, request)

    with proxy(monkeypatch, serve):
        yield cuts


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


@pytest.mark.parametrize("status", [504, 0])
def test_a_late_head_does_not_take_a_stopped_archive_back(
    start_cluster: StartCluster, s3: ObjectServer, monkeypatch: pytest.MonkeyPatch, status: int
) -> None:
    holds = threading.Event()
    held: list[Request] = []

    def serve(request: Request) -> Answer:
        if holds.is_set() and not held and request.method == "PUT" and "/heads/" in request.path:
            held.append(request)
            return status, "", b""
        return carry_out(s3, request)

    with proxy(monkeypatch, serve):
        source = archived(start_cluster, place := s3.place())
        holds.set()
        eventually(lambda: held, "a head")
        source.insert("notes", [note(1)])
        source.cli("archive", "stop")
        assert carry_out(s3, held[0])[0] == 200
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", s3.environment["AWS_ENDPOINT_URL_S3"])
        assert rows_of(restored(start_cluster, place)) == [note(0), note(1)]


def test_a_purge_leaves_no_old_version_in_the_bucket(start_cluster: StartCluster, s3: ObjectServer) -> None:
    bucket = s3.make_versioned_bucket()
    for content in ("first", "second"):
        s3.ask("PUT", f"{bucket}/archive-other/file", content)
    source = archived(start_cluster, place := f"s3://{bucket}/archive")
    source.insert("notes", [note(0, key=2, text="ZQXJ-erased")])
    eventually(lambda: any("ZQXJ" in text for text in s3.read_versions(bucket, "archive/")), "the archived row")
    source.retrying("DELETE", "/v1/tables/notes/rows?key=2").ok()
    source.cli("table", "purge", "notes")
    source.cli("archive", "stop")
    assert not any("ZQXJ" in text for text in s3.read_versions(bucket, "archive/"))
    assert sorted(s3.read_versions(bucket, "archive-other/")) == ["first", "second"]
    assert rows_of(restored(start_cluster, place)) == [note(0)]
