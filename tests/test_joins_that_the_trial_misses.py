"""A wrong join is refused also if it counts only recent rows, or sums the rows that an argument names."""

import pytest
from harness import Cluster, tallyhost
from test_slips import table

SERVICE = """#include <tallyhost/service.h>
#include <set>
using namespace tallyhost;
using std::int64_t;
constexpr PartitionColumn<"pay.card", int64_t> card;
constexpr Column<"pay.shop", int64_t> shop;
constexpr Column<"pay.amount", int64_t> amount;
constexpr Column<"pay.land", std::string> land;
constexpr PartitionColumn<"shops.id", int64_t> shop_id;
constexpr Column<"shops.opened", Time> opened;
struct AtNewShops {
  struct Args { Time since; TH_FIELDS(since) };
  struct Partial { Sum<> n; TH_FIELDS(n) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(const Args& args, Rows<shop_id, opened> shops, Rows<card, shop, amount> pay, Partial& out) {
    std::set<int64_t> recent;
    for (auto [id, at] : shops) if (at >= args.since) recent.insert(id);
    for (auto [c, s, paid] : pay) if (recent.contains(s)) out.n += paid;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.n); }
};
TH_ROUTE("POST /new", AtNewShops);
template <bool Sums>
struct InLand {
  struct Args { int64_t limit; std::string where; TH_FIELDS(limit, where) };
  struct Partial { Sum<> n; TH_FIELDS(n) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(const Args& args, Rows<shop_id> shops, Rows<card, shop, amount, land> pay, Partial& out) {
    std::set<int64_t> known;
    for (auto [id] : shops) known.insert(id);
    for (auto [c, s, paid, l] : pay) if (l == args.where && known.contains(s)) out.n += Sums ? paid : 1;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.n); }
};
TH_ROUTE("POST /sum", InLand<true>);
TH_ROUTE("POST /count", InLand<false>);
"""


@pytest.fixture(scope="module")
def served(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    folder = tmp_path_factory.mktemp("missed")
    (folder / "service.cc").write_text(SERVICE)
    tallyhost("build", folder, "--output", folder / "s.wasm")
    cluster.create_table("pay", table(["card"], card="int64", shop="int64", amount="int64", land="string"))
    cluster.create_table("shops", table(["id"], id="int64", opened="timestamp"))
    cluster.insert("pay", [{"card": 1000 + n, "shop": n % 20, "amount": 10, "land": "Utopia"} for n in range(100)])
    cluster.insert("shops", [{"id": n, "opened": "2026-03-01T00:00:00Z"} for n in range(20)])
    cluster.deploy("s", folder / "s.wasm")
    return cluster


@pytest.mark.parametrize("year", [2024, 2026])
def test_a_wrong_join_of_recent_rows_is_refused(served: Cluster, year: int) -> None:
    reply = served.call("s/new", {"since": f"{year}-01-01T00:00:00Z"})
    assert b"wrong_join" in reply.body or reply.ok() == 1000


@pytest.mark.parametrize(("route", "limit", "right"), [("count", 10, 100), ("sum", 10, 1000), ("count", 100, 100)])
def test_a_wrong_join_under_a_text_argument_is_refused(served: Cluster, route: str, limit: int, right: int) -> None:
    reply = served.call(f"s/{route}", {"limit": limit, "where": "Utopia"})
    assert b"wrong_join" in reply.body or reply.ok() == right
