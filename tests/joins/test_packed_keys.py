"""A join whose key holds the partition key in its upper bits is right, and is answered."""

import pytest
from harness import Cluster, tallyhost
from test_slips import table
from two_inputs import as_key

SOURCE = """#include <tallyhost/service.h>
#include <unordered_map>
using namespace tallyhost;
using std::int64_t;
constexpr PartitionColumn<"pay.card", int64_t> card;
constexpr Column<"pay.txn", int64_t> txn;
constexpr Column<"pay.amount", int64_t> amount;
constexpr PartitionColumn<"back.card", int64_t> back_card;
constexpr Column<"back.txn", int64_t> back_txn;
constexpr Column<"back.amount", int64_t> back_amount;

template <bool Ored>
struct Kept {
  using Args = NoArgs;
  struct Partial { Sum<> kept; TH_FIELDS(kept) };
  static int64_t id(int64_t c, int64_t t) { return Ored ? c << 32 | t : (c << 32) + t; }
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(Rows<card, txn, amount> pay, Rows<back_card, back_txn, back_amount> back, Partial& out) {
    std::unordered_map<int64_t, int64_t> refunded;
    for (auto [c, t, a] : back) refunded[id(c, t)] += a;
    for (auto [c, t, a] : pay) if (auto at = refunded.find(id(c, t)); at != refunded.end()) out.kept += a - at->second;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.kept); }
};
TH_ROUTE("POST /added", Kept<false>);
TH_ROUTE("POST /ored", Kept<true>);
"""


@pytest.fixture(scope="module")
def served(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    folder = tmp_path_factory.mktemp("packed")
    (folder / "service.cc").write_text(as_key(SOURCE))
    tallyhost("build", folder, "--output", folder / "s.wasm")
    for name, count, amount in (("pay", 100, 50), ("back", 10, 20)):
        cluster.create_table(name, table(["card", "txn"], card="int64", txn="int64", amount="int64"))
        cluster.insert(name, ({"card": n // 2, "txn": n % 2, "amount": amount} for n in range(count)))
    cluster.deploy("s", folder / "s.wasm")
    return cluster


@pytest.mark.parametrize("route", ["added", "ored"])
def test_a_join_by_a_packed_key_is_answered(served: Cluster, route: str) -> None:
    assert served.call(f"s/{route}", {}).ok() == 300
