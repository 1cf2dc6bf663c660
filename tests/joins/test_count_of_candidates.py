"""A stage that chooses candidates in two passes joins nothing, also if its answer says how many there were."""

import pytest
from harness import Cluster, tallyhost
from test_slips import table
from two_inputs import as_key

SOURCE = """#include <tallyhost/service.h>
#include <map>
using namespace tallyhost;
using std::int64_t;
constexpr Column<"pay.shop", int64_t> shop;
constexpr Column<"pay.amount", int64_t> amount;
struct Verify {
  struct Args { int64_t total, checked; TH_FIELDS(total, checked) };
  struct Partial { Tally<int64_t, Sum<>> by; TH_FIELDS(by) };
  static void partition(Rows<shop, amount> rows, Partial& out) { for (auto [s, a] : rows) out.by[s] += a; }
  static Response reduce(const Args& args, const Partial& all) {
    std::vector<int64_t> heavy;
    for (const auto& [s, sum] : all.by) if (sum.value() * 10 > args.total) heavy.push_back(s);
    return json(std::tuple(heavy, args.checked));
  }
};
struct Heavy {
  struct Args { bool counted; TH_FIELDS(counted) };
  struct Partial { Sum<> total; Tally<int64_t, Count> shops; TH_FIELDS(total, shops) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(Rows<amount> first, Rows<shop, amount> again, Partial& out) {
    int64_t total = 0;
    for (auto [a] : first) total += a;
    out.total += total;
    std::map<int64_t, int64_t> by;
    for (auto [s, a] : again) by[s] += a;
    for (auto [s, sum] : by) if (sum * 10 > total) ++out.shops[s];
  }
  static Plan reduce(const Args& args, const Partial& all) {
    const int64_t checked = args.counted ? static_cast<int64_t>(all.shops.size()) : 0;
    return scan(shop.in(all.shops.keys())).run<Verify>({all.total.narrow(), checked});
  }
};
TH_ROUTE("POST /heavy", Heavy);
"""


@pytest.fixture(scope="module")
def served(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    folder = tmp_path_factory.mktemp("candidates")
    (folder / "service.cc").write_text(as_key(SOURCE))
    tallyhost("build", folder, "--output", folder / "s.wasm")
    cluster.create_table("pay", table(["card"], card="int64", shop="int64", amount="int64"))
    cluster.insert("pay", ({"card": n, "shop": n if n % 2 else 0, "amount": 1} for n in range(100)))
    cluster.deploy("s", folder / "s.wasm")
    return cluster


@pytest.mark.parametrize("counted", [False, True])
def test_an_answer_that_counts_its_candidates_is_given(served: Cluster, counted: bool) -> None:
    assert served.call("s/heavy", {"counted": counted}).ok() == [[0], 51 if counted else 0]
