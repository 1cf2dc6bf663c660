"""Fixtures for tests on real processes. TALLYHOST_BUILD names the build folder; the default is build/."""

import contextlib
import http.server
import json
import shutil
import sys
import tempfile
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import native_cache
import pytest
from browser import Browser
from harness import ROOT, Cluster
from object_server import ObjectServer
from scheduling import Scheduling

StartCluster = Callable[..., Cluster]

# A test may import from one in any other folder.
sys.path += sorted({str(test.parent) for test in (ROOT / "tests").rglob("test_*.py")})


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--failures-at-once", action="store_true", help="show each failure when it happens, too")
    parser.addoption(
        "--quickest", type=float, metavar="SECONDS", help="run only tests that take about this long in all"
    )


def pytest_configure(config: pytest.Config) -> None:
    config.pluginmanager.register(Scheduling(config))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Item) -> None:
    native_cache.use(not item.get_closest_marker("uncached"))


@pytest.fixture(scope="session", autouse=True)
def own_boot_memory() -> Iterator[None]:
    """A node takes over the boot memory of any other with its id and secret, and some tests share a secret."""
    with (
        tempfile.TemporaryDirectory(prefix="tallyhost-tests-", dir="/dev/shm") as folder,
        pytest.MonkeyPatch.context() as patch,
    ):
        patch.setenv("TALLYHOST_BOOT_DIR", folder)
        yield


@contextlib.contextmanager
def clusters_in(folder: Path) -> Iterator[StartCluster]:
    """Stops the clusters afterwards, keeps their logs but not their data, and fails if a node crashed."""

    def finish(cluster: Cluster) -> None:
        crashes = {node: cluster.log(node)[-3000:] for node in cluster.close()}
        for data in cluster.dir.glob("node-*/"):
            shutil.rmtree(data, ignore_errors=True)
        assert not crashes, f"nodes ended by themselves: {crashes}"

    with contextlib.ExitStack() as stack:
        started: list[Cluster] = []

        def start(**options: Any) -> Cluster:
            cluster = Cluster(folder / f"cluster-{len(started)}")
            started.append(cluster)
            stack.callback(finish, cluster)
            return cluster.up(**{"nodes": 3, "partitions": 12, "cores": 1, **options})

        yield start


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[StartCluster]:
    """Starts clusters for this test alone: start_cluster(nodes=5, partitions=60, limits={...})."""
    with clusters_in(tmp_path) as start:
        yield start


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Three nodes that the tests of a module share, and must leave running."""
    with clusters_in(tmp_path_factory.mktemp("shared")) as start:
        yield start()


@pytest.fixture(scope="module")
def s3(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ObjectServer]:
    """A MinIO that the tests of a module share. Commands and nodes that start after it find it."""
    with ObjectServer(tmp_path_factory.mktemp("s3")) as server, pytest.MonkeyPatch.context() as patch:
        for name, value in server.environment.items():
            patch.setenv(name, value)
        yield server


@pytest.fixture
def page(tmp_path: Path) -> Iterator[Browser]:
    with contextlib.closing(Browser(tmp_path / "profile")) as browser:
        yield browser
        assert not [event for event in browser.events if event["method"] == "Runtime.exceptionThrown"]


@pytest.fixture
def scripted() -> Iterator[Any]:
    """A server that gives the answers in its `script`, where None hangs up, and keeps what it was sent."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            server.seen.append(
                (self.headers["Idempotency-Key"], self.rfile.read(int(self.headers["Content-Length"] or 0)))
            )
            if answer := server.script.pop(0):
                self.send_response(answer[0])
                for name, value in answer[1].items():
                    self.send_header(name, value)
                body = json.dumps(answer[2]).encode()
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        def do_GET(self):
            self.do_POST()

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.seen, server.url = [], f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()
