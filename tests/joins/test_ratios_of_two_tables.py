"""A stage that joins nothing is answered, whatever its reducer makes of its own sums of doubles."""

import pytest
from harness import Cluster, tallyhost
from test_slips import table
from two_inputs import as_key

SOURCE = """#include <tallyhost/service.h>
#include <map>
using namespace tallyhost;
using std::int64_t;
constexpr PartitionColumn<"pay.card", int64_t> card;
constexpr Column<"pay.amount", int64_t> amount;
constexpr PartitionColumn<"back.card", int64_t> back_card;
constexpr Column<"back.amount", int64_t> back_amount;

struct Margin {
  struct Args { int64_t except; TH_FIELDS(except) };
  struct Partial { Sum<double> net, gross; TH_FIELDS(net, gross) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(const Args& args, Rows<card, amount> pay, Rows<back_card, back_amount> back, Partial& out) {
    double net = 0;
    for (auto [c, a] : pay) if (c != args.except) net += a * 0.97;
    out.gross.add(net);
    for (auto [c, a] : back) if (c != args.except) net -= a * 0.97;
    out.net.add(net);
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.net.value() / all.gross.value()); }
};
TH_ROUTE("POST /margin", Margin);

struct Fees {
  using Args = NoArgs;
  struct Partial { Sum<double> net; TH_FIELDS(net) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(Rows<card> pay, Rows<back_card> back, Partial& out) {
    double net = 0;
    for ([[maybe_unused]] auto row : pay) net += 0.3;
    for ([[maybe_unused]] auto row : back) net -= 0.3;
    out.net.add(net);
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.net); }
};
TH_ROUTE("POST /fees", Fees);

struct Commission {
  using Args = Margin::Args;
  struct Partial { Sum<double> due; TH_FIELDS(due) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(const Args& args, Rows<card, amount> first, Rows<card, amount> again, Partial& out) {
    std::map<int64_t, double> totals;
    for (auto [c, a] : first) if (c != args.except) totals[c] += a;
    double due = 0;
    for (auto [c, a] : again) if (totals[c] > 50) due += a * 0.029;
    out.due.add(due);
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.due); }
};
TH_ROUTE("POST /commission", Commission);
"""


@pytest.fixture(scope="module")
def served(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    folder = tmp_path_factory.mktemp("ratios")
    (folder / "service.cc").write_text(as_key(SOURCE))
    tallyhost("build", folder, "--output", folder / "s.wasm")
    for name, count in (("pay", 100), ("back", 10)):
        cluster.create_table(name, table(["card"], card="int64", amount="int64"))
        cluster.insert(name, ({"card": n, "amount": 100} for n in range(count)))
    cluster.deploy("s", folder / "s.wasm")
    return cluster


@pytest.mark.parametrize("card", [123456, 1799287106513, 17992871065131, 96677193825653])
def test_a_margin_is_answered_whichever_id_it_is_given(served: Cluster, card: int) -> None:
    assert served.call("s/margin", {"except": card}).ok() == pytest.approx(0.9)


def test_a_fixed_fee_net_of_refunds_is_answered(served: Cluster) -> None:
    assert served.call("s/fees", {}).ok() == pytest.approx(27)


def test_two_passes_that_sum_in_a_double_are_answered_for_ids_of_18_digits(served: Cluster) -> None:
    for card in range(10**17 + 1, 10**18, 22_345_678_901_234_567):
        assert served.call("s/commission", {"except": card}).ok() == pytest.approx(290)
