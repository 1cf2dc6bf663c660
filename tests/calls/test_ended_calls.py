"""Nodes drop the work of calls that have ended."""

import json
import select
import time
from collections.abc import Sequence
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

import payments
import pytest
from conftest import StartCluster
from harness import Cluster, Response, connect, eventually, receive, tallyhost
from payments import Payment

SERVICE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"pay.amount", std::int64_t> amount;
volatile std::uint64_t sink;
struct Slow {
  struct Args { std::int64_t spin, most; TH_FIELDS(spin, most) };
  struct Partial { Count rows; TH_FIELDS(rows) };
  static constexpr Budget budget{.cpu_ms = 10000};
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(const Args& args, Rows<amount> rows, Partial& out) {
    for (auto [spent] : rows) {
      if (spent > args.most) fail("an amount is too large");
      ++out.rows;
    }
    for (std::int64_t turn = 0; turn < args.spin; ++turn) sink = sink * 3 + 1;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.rows); }
};
TH_ROUTE("POST /slow", Slow);
struct Endless : Slow {
  static void partition(const Args& args, Rows<amount> rows, Partial&) {
    for (std::int64_t turn = 0; turn < args.spin; ++turn) sink = sink * 3 + 1;
    for (auto [spent] : rows)
      if (spent > args.most) fail("an amount is too large");
    while (true) sink = sink + 1;
  }
};
TH_ROUTE("POST /endless", Endless);
"""
SECOND = 1_500_000_000  # About that long, in turns.


@pytest.fixture(scope="module")
def wasm(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("slow")
    (folder / "slow.cc").write_text(SERVICE)
    tallyhost("build", folder, "--output", folder / "slow.wasm")
    return folder / "slow.wasm"


def serve(start_cluster: StartCluster, wasm: Path) -> Cluster:
    """The large amount is in partition 0, which a host runs first whichever others it leads."""
    rows = (Payment(n, n, amount=1000 if n == 1 else 1) for n in range(100))
    cluster = payments.serve(start_cluster(partitions=3), wasm, rows)
    cluster.await_healthy()
    return cluster


def ask(cluster: Cluster, spin: int, most: int = 1000) -> Response:
    body, headers = {"spin": spin, "most": most}, {"Tallyhost-Deadline-Ms": "60000"}
    return cluster.request("POST", "/services/payments/slow", body, headers=headers, node=1)


@pytest.mark.serial
def test_calls_that_have_failed_leave_no_work_on_the_hosts(start_cluster: StartCluster, wasm: Path) -> None:
    """One client, one call at a time. Each fails at once on one host, and takes a tenth of a second on the others."""
    cluster = serve(start_cluster, wasm)
    for _ in range(300):
        assert ask(cluster, SECOND // 10, most=999).status in (500, 503)
    assert ask(cluster, SECOND // 10).ok() == 100
    # Each of the other two hosts would otherwise have run every order to its end.
    assert sum(cluster.metric("shard_rows_total", node) for node in cluster.ids) < 300 * 50 // 2


def test_a_function_that_runs_for_a_failed_call_is_stopped(start_cluster: StartCluster, wasm: Path) -> None:
    """The call soon fails on one host. On the others it would run until its cap of 10 s ended it."""
    cluster = serve(start_cluster, wasm)
    body, headers = {"spin": SECOND // 2, "most": 999}, {"Tallyhost-Deadline-Ms": "60000"}
    assert "too large" in cluster.retrying("POST", "/services/payments/endless", body, headers=headers).json()["detail"]
    eventually(
        lambda: sum(cluster.metric("shard_invocations_total", node) for node in cluster.ids) >= 3, "all orders to end"
    )
    assert max(cluster.metric("shard_seconds_total", node) for node in cluster.ids) < 5
    assert cluster.call("payments/slow", {"spin": SECOND // 10, "most": 1000}).ok() == 100


def cpu_s(cluster: Cluster, nodes: Sequence[int] = ()) -> float:
    stats = (Path(f"/proc/{cluster.pid(node)}/stat").read_text().split() for node in nodes or cluster.ids)
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / 100


PRODUCT = "select count(*) from generate_series(1, 30000) a(x), generate_series(1, 30000) b(y)"
ENDLESS_CALLS = {
    "coordinator": ("/v1/query", {"sql": f"{PRODUCT} where md5((x + y)::text) = 'none'"}),
    "hosts": ("/services/payments/endless", {"spin": 0, "most": 1000}),
}


def start_endless(cluster: Cluster, busy: str) -> HTTPConnection:
    """It would run until its cap of 10 s of CPU ended it."""
    path, body = ENDLESS_CALLS[busy]
    headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json"}
    connection = connect(cluster.url(1))
    before_s = cpu_s(cluster)
    connection.request("POST", path, json.dumps(body), headers | {"Tallyhost-Deadline-Ms": "60000"})
    eventually(lambda: cpu_s(cluster) > before_s + 1, "the call to run")
    assert not select.select([connection.sock], [], [], 0)[0], receive(connection)
    return connection


def expect_quiet_soon(cluster: Cluster, nodes: Sequence[int] = ()) -> None:
    ended_s = cpu_s(cluster, nodes)

    def is_quiet() -> bool:
        start_s = cpu_s(cluster, nodes)
        time.sleep(0.5)
        return cpu_s(cluster, nodes) < start_s + 0.25

    eventually(is_quiet, "the nodes to be idle")
    assert cpu_s(cluster, nodes) < ended_s + 6


@pytest.mark.parametrize("busy", ENDLESS_CALLS)
def test_a_call_stops_once_its_client_has_hung_up(start_cluster: StartCluster, wasm: Path, busy: str) -> None:
    cluster = serve(start_cluster, wasm)
    start_endless(cluster, busy).close()
    expect_quiet_soon(cluster)


def test_a_call_stops_once_its_node_has_died(start_cluster: StartCluster, wasm: Path) -> None:
    cluster = serve(start_cluster, wasm)
    with closing(start_endless(cluster, "hosts")):
        cluster.kill(1)
        expect_quiet_soon(cluster, [2, 3])
