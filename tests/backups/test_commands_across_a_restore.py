"""A command that began with one cluster does not go on with its restore, when that takes over the address."""

import contextlib
import socket
import socketserver
import subprocess
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.parse import urlsplit

from conftest import StartCluster
from harness import PATIENCE_S, TALLYHOST, Cluster
from small_tables import create_with

ROWS = 200_000


@contextlib.contextmanager
def balancer(old: Cluster, new: Cluster, steps: dict[int, Callable[[], object]]) -> Iterator[str]:
    """Gives a URL. It takes each step once so many bytes have passed, and turns to `new` after the last."""
    turn, passed = threading.Lock(), 0

    def pump(source: socket.socket, sink: socket.socket, to_old: bool) -> None:
        nonlocal passed
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                with turn:
                    passed += len(data)
                    if steps and passed >= min(steps):
                        steps.pop(min(steps))()
                    if to_old and not steps:
                        break
                sink.sendall(data)
        for side in (source, sink):
            with contextlib.suppress(OSError):
                side.shutdown(socket.SHUT_RDWR)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with turn:
                to_old = bool(steps)
            with socket.create_connection(("127.0.0.1", urlsplit((old if to_old else new).url(1)).port or 0)) as node:
                threading.Thread(target=pump, args=(node, self.request, to_old), daemon=True).start()
                pump(self.request, node, to_old)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def run_at(url: str, token: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    command = [str(word) for word in (TALLYHOST, *arguments, "--url", url, "--token", token)]
    return subprocess.run(command, capture_output=True, text=True, check=False, timeout=3 * PATIENCE_S)


def write_rows(path: Path) -> Path:
    path.write_text("k,id,v\n" + "".join(f"{n % 100},{n},{n * 2654435761:0100x}\n" for n in range(ROWS)))
    return path


def test_a_load_skips_no_row_that_only_the_old_cluster_had(start_cluster: StartCluster, tmp_path: Path) -> None:
    old, new = start_cluster(nodes=1, partitions=3), start_cluster(nodes=1, partitions=3)
    table, rows, backup = create_with(old, v="string"), write_rows(tmp_path / "rows.csv"), tmp_path / "backup"
    third = rows.stat().st_size // 3
    steps: dict[int, Callable[[], object]] = {
        third: lambda: old.cli("backup", backup),
        2 * third: lambda: new.cli("restore", backup, "--keep-tokens"),
    }
    with balancer(old, new, steps) as url:
        first = run_at(url, old.token, "load", table, rows, "--jobs=1")
    new.cli("load", table, rows)
    counted = new.retrying("POST", "/v1/query", {"sql": f"select count(*) as n from {table}"})
    assert counted.ok()["rows"] == [{"n": ROWS}]
    assert first.returncode == 1
    assert "another cluster" in first.stderr


def test_an_export_does_not_read_on_in_other_partitions(start_cluster: StartCluster, tmp_path: Path) -> None:
    old, new = start_cluster(nodes=1, partitions=3), start_cluster(nodes=1, partitions=6)
    table = create_with(old, v="string")
    old.cli("load", table, write_rows(tmp_path / "rows.csv"))
    old.cli("backup", tmp_path / "backup")
    with balancer(old, new, {100_000: lambda: new.cli("restore", tmp_path / "backup", "--keep-tokens")}) as url:
        export = run_at(url, old.token, "export", table, tmp_path / "out")
    assert not (tmp_path / "out/_export.json").exists()
    assert export.returncode == 1
    assert "another cluster" in export.stderr
