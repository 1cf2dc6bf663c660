"""Tallies that hosts keep for an ended call must not shut out later calls."""

import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster, Response, tallyhost

SERVICE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"pay.card", std::int64_t> card;
constexpr Column<"pay.amount", std::int64_t> amount;
struct TopCards {
  struct Args { std::int64_t most; TH_FIELDS(most) };
  struct Partial { Top<std::int64_t, Sum<>> spend; TH_FIELDS(spend) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void rank(const Args&, Partial& out) { out.spend.keep(1); }
  static void row(const Args& args, Row<card, amount> row, Partial& out) {
    auto [which, spent] = row;
    if (spent > args.most) fail("an amount is too large");
    out.spend[which] += spent;
  }
  static Response reduce(const Args&, const Partial& all) { return json(table(all.spend, "card", "sum")); }
};
TH_ROUTE("POST /top", TopCards);
"""
RIGHT = [{"card": 0, "sum": 1000}]


@pytest.fixture(scope="module")
def wasm(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("cards")
    (folder / "cards.cc").write_text(SERVICE)
    tallyhost("build", folder, "--output", folder / "cards.wasm")
    return folder / "cards.wasm"


def top(cluster: Cluster, most: int = 1000) -> Response:
    return cluster.request("POST", "/services/cards/top", {"most": most}, headers={"Tallyhost-Deadline-Ms": "60000"})


def serve(start_cluster: StartCluster, wasm: Path, **flags: int) -> Cluster:
    """The limit only saves rows: with the default of a 1 GiB node, 2.4 M cards do the same."""
    cluster = start_cluster(limits={"kept_tally_bytes": "16MiB"}, **flags)
    columns = [{"name": name, "type": "int64"} for name in ("card", "amount")]
    cluster.create_table("pay", {"columns": columns, "partition_by": "card", "primary_key": ["card"]})
    lines = "card,amount\n0,1000\n" + "".join(f"{n},1\n" for n in range(1, 400_000))
    cluster.retrying("POST", "/v1/tables/pay/rows", lines, headers={"Content-Type": "text/csv"}).ok()
    cluster.deploy("cards", wasm)
    cluster.await_healthy()
    assert cluster.call("cards/top", {"most": 1000}).ok() == RIGHT
    return cluster


def assert_served_soon(cluster: Cluster) -> None:
    end = time.monotonic() + 20
    while (reply := top(cluster)).retryable and time.monotonic() < end:
        time.sleep(1)
    assert reply.ok() == RIGHT


@pytest.mark.parametrize("crash", [False, True], ids=["burst", "burst_and_crash"])
def test_a_burst_that_has_ended_keeps_no_room_on_hosts(start_cluster: StartCluster, wasm: Path, crash: bool) -> None:
    cluster = serve(start_cluster, wasm, gateways=3)
    with ThreadPoolExecutor(60) as pool:
        calls = [pool.submit(top, cluster) for _ in range(60)]
        wait(calls, return_when=FIRST_COMPLETED)
        if crash:
            cluster.kill(4)
            cluster.start(4)
    cluster.await_healthy()
    assert_served_soon(cluster)


def test_calls_that_failed_on_one_host_keep_no_room_on_the_others(start_cluster: StartCluster, wasm: Path) -> None:
    cluster = serve(start_cluster, wasm)
    for _ in range(30):
        assert top(cluster, most=999).status in (200, 500, 503)
        time.sleep(0.1)
    assert_served_soon(cluster)
