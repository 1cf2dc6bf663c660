"""Exports of partitions that take several pages and files, while nodes fail and rows change."""

import contextlib
import http.server
import json
import random
import subprocess
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import duckdb
import pytest
from conftest import clusters_in
from harness import PATIENCE_S, TALLYHOST, Cluster, eventually, tallyhost

ROWS = 24_000  # Of 2 KiB when packed, so the partition has more than a file takes.
SCHEMA = {
    "columns": [{"name": "id", "type": "int64"}, {"name": "rank", "type": "int64"}, {"name": "text", "type": "string"}],
    "partition_by": "id",
    "order_by": "rank",
    "primary_key": ["id"],
}


@pytest.fixture(scope="module")
def large(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with clusters_in(tmp_path_factory.mktemp("large")) as start:
        cluster = start(partitions=1, limits={"block_rows": 2048})
        cluster.create_table("t", SCHEMA)
        draw = random.Random(3)
        for first in range(0, ROWS, 2000):
            ids = range(first, first + 2000)
            cluster.insert("t", [{"id": n, "rank": n, "text": draw.randbytes(2040).hex()} for n in ids])
        yield cluster


@contextlib.contextmanager
def gateway(cluster: Cluster, before_page: Callable[[], None]) -> Iterator[str]:
    """Passes requests on to a running node, so that a fault falls between two pages whatever the machine's speed."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            before_page()
            self.do_GET()

        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"] or 0))
            answer = cluster.request(self.command, self.path, body or None)
            self.send_response(answer.status)
            self.send_header("Content-Length", str(len(answer.body)))
            self.end_headers()
            with contextlib.suppress(ConnectionError):
                self.wfile.write(answer.body)

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("fault", ["none", "kill", "pause", "purge"])
def test_every_row_comes_once_though_rows_move(large: Cluster, tmp_path: Path, fault: str) -> None:
    # After an earlier fault the partition returns to this node, and a fault of its stand-in would then strike nothing.
    leader = large.status()["partitions"][0]["preferred"]
    eventually(lambda: large.await_healthy()["partitions"][0]["leader"] == leader, "the leader to return")
    first_files: list[Path] = []

    def strike() -> None:
        if first_files or not (files := list(tmp_path.glob("tallyhost-*.parquet"))):
            return
        first_files.extend(files)
        draw = random.Random(fault)
        moved = [{"id": number, "rank": draw.randrange(ROWS)} for number in range(0, ROWS, 100)]
        large.retrying("POST", "/v1/tables/t/rows?on_conflict=update", moved).ok()
        if fault == "purge":
            large.cli("table", "purge", "t")
        elif fault != "none":
            getattr(large, fault)(leader)

    with gateway(large, strike) as url:
        done = tallyhost("export", "t", tmp_path, "--url", url, "--token", large.token)
    if fault in ("kill", "pause"):
        (large.start if fault == "kill" else large.resume)(leader)
    assert first_files
    assert ("Starting partition 0 again" in done.stderr) == (fault != "none") != first_files[0].exists()
    counts = duckdb.sql(f"select count(*), count(distinct id), count(distinct text) from '{tmp_path}/*.parquet'")
    assert counts.fetchall() == [(ROWS, ROWS, ROWS)]
    assert json.loads((tmp_path / "_export.json").read_text())["rows"] == ROWS


@pytest.mark.parametrize("kind", ["parquet", "csv", "ndjson"])
def test_no_reader_takes_an_unfinished_export(large: Cluster, tmp_path: Path, kind: str) -> None:
    def kill_after_a_file() -> None:
        if any(tmp_path.glob(f"tallyhost-*.{kind}")):
            export.kill()

    with gateway(large, kill_after_a_file) as url:
        command = [str(TALLYHOST), "export", "t", str(tmp_path), "--format", kind, "--url", url, "--token", large.token]
        export = subprocess.Popen(command)
        assert export.wait(PATIENCE_S) < 0
    for paths in ([tmp_path], tmp_path.glob(f"*.{kind}")):
        assert "is unfinished" in large.cli("load", "t", *paths, check=False).stderr
    with pytest.raises(duckdb.Error, match="UNFINISHED"):
        duckdb.sql(f"select count(*) from '{tmp_path}/*.{kind}'").fetchall()
    assert "holds an unfinished export" in large.cli("export", "t", tmp_path, check=False).stderr
