"""The trial leaves a right stage with a tie the time to run."""

import time

import pytest
from harness import Cluster, tallyhost
from test_slips import table

SOURCE = """#include <tallyhost/service.h>
using namespace tallyhost;
using std::int64_t;
constexpr PartitionColumn<"pay.card", int64_t> card;
constexpr Column<"pay.amount", int64_t> amount;
constexpr PartitionColumn<"back.card", int64_t> back_card;
constexpr Column<"back.amount", int64_t> back_amount;
struct Item { int64_t amount, card; TH_FIELDS(amount, card) };

template <int Mode>
struct Stage {
  using Args = NoArgs;
  struct Partial { List<Item> least; Sum<> rows; TH_FIELDS(least, rows) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(Rows<card, amount> pay, Rows<back_card, back_amount> back, Partial& out) {
    std::vector<int64_t> by_card(4'000'000);
    std::optional<Item> least;
    const auto see = [&](int64_t c, int64_t a) {
      ++by_card[static_cast<std::uint64_t>(c) % by_card.size()];
      if (!least || a < least->amount || (Mode == 2 && a == least->amount && c < least->card)) least = Item{a, c};
    };
    for (auto [c, a] : pay) see(c, a);
    for (auto [c, a] : back) see(c, a);
    int64_t rows = 0;
    for (const int64_t each : by_card) rows += each;
    out.rows += rows;
    if (Mode != 0 && least) out.least.push_back(*least);
  }
  static Response reduce(const Args&, const Partial& all) {
    const std::vector<Item> least = all.least.value();
    return json(std::tuple(all.rows.value(), least.empty() ? 0 : least.front().card));
  }
};
using Counts = Stage<0>;
using Least = Stage<1>;
using TiesByCard = Stage<2>;
TH_ROUTE("POST /count", Counts);
TH_ROUTE("POST /least", Least);
TH_ROUTE("POST /ties-by-card", TiesByCard);
"""


@pytest.fixture(scope="module")
def served(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    folder = tmp_path_factory.mktemp("tie")
    (folder / "service.cc").write_text(SOURCE)
    tallyhost("build", folder, "--output", folder / "s.wasm")
    for extra, name in enumerate(("pay", "back")):
        cluster.create_table(name, table(["card"], card="int64", amount="int64"))
        cluster.insert(name, ({"card": n, "amount": 2 * n + extra} for n in range(50)))
    cluster.deploy("s", folder / "s.wasm")
    assert cluster.call("s/count", {}).ok() == [100, 0]
    return cluster


def took_s(served: Cluster, route: str) -> float:
    began = time.monotonic()
    served.request("POST", f"/services/s/{route}", {}, headers={"Tallyhost-Deadline-Ms": "20000"}).ok()
    return time.monotonic() - began


@pytest.mark.serial
def test_a_stage_with_a_tie_takes_about_as_long_as_one_without(served: Cluster) -> None:
    """The times are taken in turn and compared, so that the speed of the machine does not count."""
    without, tied = zip(*((took_s(served, "ties-by-card"), took_s(served, "least")) for _ in range(7)), strict=True)
    assert min(tied) < 3 * min(without)
