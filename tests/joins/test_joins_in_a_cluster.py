"""A `key` function counts the payments at shops that have one of 777, in a table that is partitioned by card."""

from pathlib import Path

import pytest
from conftest import StartCluster
from harness import tallyhost

SOURCE = """#include <tallyhost/service.h>
#include <set>
using namespace tallyhost;
constexpr PartitionColumn<"pay.card", std::int64_t> card;
constexpr Column<"pay.shop", std::int64_t> shop;
constexpr Column<"pay.amount", std::int64_t> amount;
struct AtMarkedShops {
  using Args = NoArgs;
  struct Partial { Count n; TH_FIELDS(n) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void key(Group<card, shop, amount> first, Group<card, shop, amount> second, Partial& out) {
    std::set<std::int64_t> marked;
    for (auto [at, paid] : first) if (paid == 777) marked.insert(at);
    for (auto [at, paid] : second) if (marked.contains(at)) ++out.n;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.n); }
};
TH_ROUTE("POST /count", AtMarkedShops);
"""
PAY = {
    "columns": [{"name": name, "type": "int64"} for name in ("card", "id", "shop", "amount")],
    "partition_by": "card",
    "primary_key": ["card", "id"],
}
SHOPS, PAYMENTS = 5, 100
OPEN = pytest.mark.xfail(reason="the function sees one card's rows", raises=AssertionError, strict=True)


@pytest.fixture(scope="module")
def wasm(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("join")
    (folder / "join.cc").write_text(SOURCE)
    tallyhost("build", folder, "--output", folder / "join.wasm")
    return folder / "join.wasm"


@pytest.mark.parametrize("cards", [SHOPS, pytest.param(PAYMENTS, marks=OPEN)], ids=["a_card_a_shop", "many_cards"])
def test_a_join_by_another_column_is_right_or_refused(start_cluster: StartCluster, wasm: Path, cards: int) -> None:
    cluster = start_cluster(nodes=1)
    cluster.create_table("pay", PAY)
    rows = ({"card": n % cards, "id": n, "shop": n % SHOPS, "amount": 777 if n == 1 else 1} for n in range(PAYMENTS))
    cluster.insert("pay", rows)
    cluster.deploy("join", wasm)
    answer = cluster.call("join/count", {})
    assert (cards > SHOPS and answer.status != 200) or answer.ok() == PAYMENTS // SHOPS
