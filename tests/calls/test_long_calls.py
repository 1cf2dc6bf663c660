"""Calls that outlast a node's hand-over, or the retention of results."""

import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import payments
import pytest
from conftest import StartCluster
from harness import Cluster, Response, eventually, tallyhost

SERVICE = """
#include <tallyhost/service.h>
using namespace tallyhost;
volatile std::uint64_t sink;
struct Slow {
  struct Args { std::int64_t spin; TH_FIELDS(spin) };
  static constexpr Budget budget{.cpu_ms = 10000};
  static Response handle(const Request&, const Args& args) {
    for (std::int64_t turn = 0; turn < args.spin; ++turn) sink = sink * 3 + 1;
    return json(1);
  }
};
TH_ROUTE("POST /slow", Slow);
"""
SECOND = 1_500_000_000  # About that long, in turns.


@pytest.fixture(scope="module")
def wasm(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("slow")
    (folder / "slow.cc").write_text(SERVICE)
    tallyhost("build", folder, "--output", folder / "slow.wasm")
    return folder / "slow.wasm"


def ask(cluster: Cluster, spin: int, deadline_ms: int = 60_000) -> Response:
    headers = {"Tallyhost-Deadline-Ms": str(deadline_ms), "Idempotency-Key": uuid.uuid4().hex}
    return cluster.request("POST", "/services/payments/slow", {"spin": spin}, headers=headers, node=1)


def test_a_node_that_is_told_to_stop_answers_its_calls(start_cluster: StartCluster, wasm: Path) -> None:
    """The call runs until its deadline, so it takes as long on any machine."""
    cluster = payments.serve(start_cluster(nodes=1, replicas=1), wasm, [])
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(ask, cluster, 1000 * SECOND, deadline_ms=6000)
        eventually(lambda: call.done() or cluster.metric("coordinator_running_calls", 1), "the call to start")
        cluster.stop(1)
        assert call.exception() is None, "the node hung up"
        assert call.result().retryable


def test_a_call_may_run_for_longer_than_results_are_kept(start_cluster: StartCluster, wasm: Path) -> None:
    cluster = payments.serve(start_cluster(nodes=1, replicas=1, limits={"result_retention": "300ms"}), wasm, [])
    with ThreadPoolExecutor(1) as pool:
        slow = pool.submit(ask, cluster, 2 * SECOND)
        while not slow.done():
            ask(cluster, 0)
    assert slow.result().ok() == 1
