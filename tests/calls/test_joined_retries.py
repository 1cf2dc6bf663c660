"""A retry that has waited for a running call, and has given up, holds no place among the running calls."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conftest import StartCluster
from harness import eventually, tallyhost

SERVICE = """#include <tallyhost/service.h>
using namespace tallyhost;
struct Spin {
  using Args = NoArgs;
  static constexpr Budget budget{.cpu_ms = 10000};
  static Response handle(const Request&, const Args&) { for (volatile bool go = true; go;) {} return json(0); }
};
TH_ROUTE("POST /spin", Spin);
"""


def test_retries_that_timed_out_are_not_counted(start_cluster: StartCluster, tmp_path: Path) -> None:
    (tmp_path / "service.cc").write_text(SERVICE)
    tallyhost("build", tmp_path, "--output", tmp_path / "s.wasm")
    cluster = start_cluster(nodes=1, replicas=1, partitions=1)
    cluster.deploy("s", tmp_path / "s.wasm")

    def ask(deadline_ms: int) -> int:
        headers = {"Idempotency-Key": "k", "Tallyhost-Deadline-Ms": str(deadline_ms)}
        return cluster.request("POST", "/services/s/spin", {}, headers=headers).status

    with ThreadPoolExecutor() as pool:
        pool.submit(ask, 60_000)
        eventually(lambda: cluster.metric("coordinator_running_calls", 1) == 1)
        assert all(ask(100) in (503, 504) for _ in range(4))
        eventually(lambda: cluster.metric("coordinator_running_calls", 1) == 1)
        cluster.kill(1)
