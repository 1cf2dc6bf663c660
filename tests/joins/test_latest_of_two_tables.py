"""A stage that lists the first few rows of two tables joins nothing, and is answered for every length of its list."""

import pytest
from harness import Cluster, tallyhost
from test_slips import table
from two_inputs import as_key

SOURCE = """#include <tallyhost/service.h>
#include <algorithm>
using namespace tallyhost;
using std::int64_t;
constexpr PartitionColumn<"pay.card", int64_t> card;
constexpr Column<"pay.amount", int64_t> amount;
constexpr Column<"pay.ts", Time> ts;
constexpr PartitionColumn<"back.card", int64_t> back_card;
constexpr Column<"back.amount", int64_t> back_amount;
constexpr Column<"back.ts", Time> back_ts;
struct Item { Time at; int64_t card, amount; TH_FIELDS(at, card, amount) };

template <bool ByCard>
struct Latest {
  struct Args { int64_t k; TH_FIELDS(k) };
  struct Partial { List<Item> items; TH_FIELDS(items) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void cut(std::vector<Item>& items, int64_t k) {
    std::ranges::stable_sort(items, [](const Item& a, const Item& b) {
      return ByCard && a.at == b.at ? a.card < b.card : a.at > b.at;
    });
    if (std::ssize(items) > k) items.resize(exact_cast<size_t>(k));
  }
  static void partition(const Args& args, Rows<card, amount, ts> pay, Rows<back_card, back_amount, back_ts> back,
                        Partial& out) {
    std::vector<Item> items;
    for (auto [c, a, t] : pay) items.push_back({t, c, a});
    for (auto [c, a, t] : back) items.push_back({t, c, a});
    cut(items, args.k);
    for (const Item& item : items) out.items.push_back(item);
  }
  static Response reduce(const Args& args, const Partial& all) {
    std::vector<Item> items = all.items.value();
    cut(items, args.k);
    return json(items);
  }
};
using Plain = Latest<false>;
using TiesByCard = Latest<true>;
TH_ROUTE("POST /plain", Plain);
TH_ROUTE("POST /ties-by-card", TiesByCard);
"""


@pytest.fixture(scope="module")
def served(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    folder = tmp_path_factory.mktemp("latest")
    (folder / "service.cc").write_text(as_key(SOURCE))
    tallyhost("build", folder, "--output", folder / "s.wasm")
    for odd, name in enumerate(("pay", "back")):
        cluster.create_table(name, table(["card"], card="int64", amount="int64", ts="timestamp"))
        cluster.insert(name, ({"card": n, "amount": 1, "ts": f"2026-01-01T00:{n:02}:00Z"} for n in range(odd, 60, 2)))
    cluster.deploy("s", folder / "s.wasm")
    return cluster


@pytest.mark.parametrize("route", ["ties-by-card", "plain"])
def test_the_latest_rows_of_two_tables_are_answered(served: Cluster, route: str) -> None:
    replies = {k: served.call(f"s/{route}", {"k": k}) for k in range(1, 51)}
    for k, reply in replies.items():
        assert [item["card"] for item in reply.ok()] == list(range(59, 59 - k, -1))
