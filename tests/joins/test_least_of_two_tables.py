"""The least row of two tables, however its stage breaks ties."""

import json
from pathlib import Path

import pytest
from harness import Cluster, tallyhost
from test_right_services import call, stage, write_service
from test_slips import table
from two_inputs import as_key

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
  static constexpr Budget budget{.cpu_ms = 10000};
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
    (folder / "service.cc").write_text(as_key(SOURCE))
    tallyhost("build", folder, "--output", folder / "s.wasm")
    for extra, name in enumerate(("pay", "back")):
        cluster.create_table(name, table(["card"], card="int64", amount="int64"))
        cluster.insert(name, ({"card": n, "amount": 2 * n + extra} for n in range(50)))
    cluster.deploy("s", folder / "s.wasm")
    return cluster


@pytest.mark.parametrize("route", ["count", "least", "ties-by-card"])
def test_a_stage_with_a_tie_is_answered_like_one_without(served: Cluster, route: str) -> None:
    assert served.call(f"s/{route}", {}).ok() == [100, 0]


def test_the_least_row_of_two_inputs_with_unlike_columns_is_answered(tmp_path: Path) -> None:
    keep = "if (!best || v < best->v) best = Row{v, id};"
    least = "struct Row { int64_t v, id; TH_FIELDS(v, id) };" + stage(
        "return json(all.n.value()[0]);",
        f"""optional<Row> best; for (auto [id, v] : shops) {keep} for (auto [id, s, v] : pay) {keep}
            if (best) out.n.push_back(*best);""",
        "Rows<card, shop, amount> pay, Rows<shop_id, kind> shops",
        "List<Row> n; TH_FIELDS(n)",
    )
    done = call(write_service(tmp_path, {"least": least}), "least")
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout)["v"] == 7
