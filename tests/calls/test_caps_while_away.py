"""A call that fits its caps gets no final refusal while a node is away."""

from collections import Counter
from pathlib import Path

import pytest
from conftest import StartCluster
from harness import Cluster, eventually, tallyhost

SERVICE = """
#include <tallyhost/service.h>
using namespace tallyhost;
constexpr Column<"pay.card", std::int64_t> card;
constexpr Column<"pay.amount", std::int64_t> amount;
template <Budget Caps>
struct TopCard {
  using Args = NoArgs;
  struct Partial { Top<std::int64_t, Sum<>> spend; TH_FIELDS(spend) };
  static constexpr Budget budget = Caps;
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void rank(const Args&, Partial& out) { out.spend.keep(1); }
  static void row(Row<card, amount> row, Partial& out) { out.spend[std::get<0>(row)] += std::get<1>(row); }
  static Response reduce(const Args&, const Partial& all) { return json(table(all.spend, "card", "sum")); }
};
TH_ROUTE("POST /memory", TopCard<Budget{.memory_bytes = 4 << 20}>);
TH_ROUTE("POST /keys", TopCard<Budget{.keys = 8000}>);
"""
RIGHT = [{"card": 0, "sum": 1000}]


@pytest.fixture(scope="module")
def wasm(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("cards")
    (folder / "cards.cc").write_text(SERVICE)
    tallyhost("build", folder, "--output", folder / "cards.wasm")
    return folder / "cards.wasm"


def serve(cluster: Cluster, wasm: Path, cards: int, route: str) -> None:
    columns = [{"name": name, "type": "int64"} for name in ("card", "amount")]
    cluster.create_table("pay", {"columns": columns, "partition_by": "card", "primary_key": ["card"]})
    lines = "card,amount\n0,1000\n" + "".join(f"{n},1\n" for n in range(1, cards))
    cluster.retrying("POST", "/v1/tables/pay/rows", lines, headers={"Content-Type": "text/csv"}).ok()
    cluster.deploy("cards", wasm)
    cluster.await_healthy()
    eventually(lambda: set(Counter(p["leader"] for p in cluster.status()["partitions"]).values()) == {3}, "leaders")
    for _ in range(20):
        assert cluster.call(route, {}).ok() == RIGHT


def assert_never_refused_for_good(cluster: Cluster, route: str) -> None:
    for _ in range(20):
        reply = cluster.request("POST", f"/services/{route}", {}, headers={"Tallyhost-Deadline-Ms": "5000"})
        assert reply.retryable or reply.ok() == RIGHT


def test_a_stand_in_does_not_put_a_function_over_its_memory(start_cluster: StartCluster, wasm: Path) -> None:
    """One instance holds the cards of three partitions, and not those of four."""
    cluster = start_cluster(nodes=4)
    serve(cluster, wasm, 235_000, "cards/memory")
    cluster.kill(4)
    assert_never_refused_for_good(cluster, "cards/memory")
    assert cluster.call("cards/memory", {}).ok() == RIGHT


def test_a_top_is_still_answered_once_a_dead_node_is_replaced(start_cluster: StartCluster, wasm: Path) -> None:
    """A quarter of the cards fits the cap on keys, and a third does not."""
    cluster = start_cluster(nodes=4, limits={"absent_after": "2s", "replace_absent_after": "3s"})
    serve(cluster, wasm, 28_000, "cards/keys")
    cluster.kill(4)
    assert cluster.call("cards/keys", {}).ok() == RIGHT
    eventually(lambda: all(each["preferred"] != 4 for each in cluster.status()["partitions"]), "new leaders")
    assert_never_refused_for_good(cluster, "cards/keys")
    assert cluster.call("cards/keys", {}).ok() == RIGHT


def test_a_top_is_still_answered_while_a_replaced_node_comes_back(start_cluster: StartCluster, wasm: Path) -> None:
    cluster = start_cluster(nodes=4, limits={"absent_after": "2s", "replace_absent_after": "3s"})
    serve(cluster, wasm, 28_000, "cards/keys")
    cluster.kill(4)
    eventually(lambda: all(each["preferred"] != 4 for each in cluster.status()["partitions"]), "new leaders")
    cluster.start(4)

    def is_back() -> bool:
        assert_never_refused_for_good(cluster, "cards/keys")
        return any(each["leader"] == 4 for each in cluster.status()["partitions"])

    eventually(is_back)
