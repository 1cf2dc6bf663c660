"""A node's own failure is final also where its answer has no body."""

from typing import Any

import pytest
import tallyhost as python
from harness import Cluster, tallyhost
from test_clients_under_faults import server

SOURCE = """#include <tallyhost/service.h>
using namespace tallyhost;
struct Fails {
  using Args = NoArgs;
  static Response handle(const Request&, const Args&) { fail("no such ledger"); }
};
TH_ROUTE("GET /fails", Fails);
"""


@pytest.fixture(scope="module")
def served(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    folder = tmp_path_factory.mktemp("head")
    (folder / "service.cc").write_text(SOURCE)
    tallyhost("build", folder, "--output", folder / "s.wasm")
    cluster.deploy("s", folder / "s.wasm")
    return cluster


@pytest.mark.parametrize("method", ["GET", "HEAD"])
def test_a_failed_function_is_final_for_any_method(served: Cluster, method: str) -> None:
    with python.Client(served.url(), served.token, patience_s=5) as client, pytest.raises(python.Refused):
        client.call("s/fails", method=method, deadline_ms=10_000)


def test_the_command_does_not_repeat_a_failed_head_call() -> None:
    def answer(request: Any) -> bytes:
        requests.append(request)
        return b"HTTP/1.1 500 Error\r\nContent-Type: application/problem+json\r\nContent-Length: 99\r\n\r\n"

    requests: list[Any] = []
    with server(answer) as url:
        assert tallyhost("call", "s/fails", "--method=HEAD", f"--url={url}", "--token=t", check=False).returncode
    assert len(requests) == 1
