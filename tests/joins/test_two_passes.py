"""Stages that read two tables, or one table twice, and perhaps go on to another round."""

import pytest
from harness import Cluster, tallyhost
from test_slips import table
from two_inputs import as_key, refused_routes

SOURCE = """#include <tallyhost/service.h>
#include <map>
using namespace tallyhost;
using std::int64_t;
constexpr PartitionColumn<"pay.card", int64_t> card;
constexpr Column<"pay.amount", int64_t> amount;
constexpr Column<"pay.flags", int64_t> flags;
constexpr Column<"pay.until", Time> until;
constexpr PartitionColumn<"back.card", int64_t> back_card;
constexpr Column<"back.amount", int64_t> back_amount;
constexpr Column<"back.until", Time> back_until;

struct Net {
  struct Args { int64_t except; TH_FIELDS(except) };
  struct Partial { Sum<double> net; TH_FIELDS(net) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(const Args& args, Rows<card, amount> pay, Rows<back_card, back_amount> back, Partial& out) {
    double net = 0;
    for (auto [c, a] : pay) if (c != args.except) net += a * 0.97;
    for (auto [c, a] : back) if (c != args.except) net -= a * 0.97;
    out.net.add(net);
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.net); }
};
TH_ROUTE("POST /net", Net);

template <int CpuMs>
struct Hours {
  struct Args { Time from; TH_FIELDS(from) };
  struct Partial { Tally<Time, Count> open; TH_FIELDS(open) };
  static constexpr Budget budget{.cpu_ms = CpuMs};
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(const Args& args, Rows<card, until> pay, Rows<back_card, back_until> back, Partial& out) {
    for (auto [c, end] : pay) for (Time at = args.from; at < end; at += std::chrono::hours(1)) ++out.open[at];
    for (auto [c, end] : back) for (Time at = args.from; at < end; at += std::chrono::hours(1)) ++out.open[at];
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.open.find(all.open.keys()[0])->value()); }
};
TH_ROUTE("POST /hours-500", Hours<500>);
TH_ROUTE("POST /hours-10000", Hours<10000>);

template <int CpuMs>
struct Bits {
  using Args = NoArgs;
  struct Partial { Count n; TH_FIELDS(n) };
  static constexpr Budget budget{.cpu_ms = CpuMs};
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(Rows<card, flags> pay, Rows<back_card> back, Partial& out) {
    for (auto [c, set] : pay) for (int64_t rest = set; rest != 0; rest >>= 1) if (rest & 1) ++out.n;
    for (auto [c] : back) out.n.add(c);
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.n); }
};
TH_ROUTE("POST /bits-500", Bits<500>);
TH_ROUTE("POST /bits-10000", Bits<10000>);

// The first pass finds the largest payment of the partition, and the second the cards that made it.
struct Cards {
  using Args = NoArgs;
  struct Partial { Tally<int64_t, Count> n; TH_FIELDS(n) };
  static void partition(Rows<card> rows, Partial& out) { for (auto [c] : rows) ++out.n[c]; }
  static Response reduce(const Args&, const Partial& all) { return json(all.n); }
};
struct Largest {
  using Args = NoArgs;
  struct Partial { Max<int64_t> largest; Tally<int64_t, Count> cards; TH_FIELDS(largest, cards) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static Plan reduce(const Args&, const Partial& all) {
    return scan(amount >= all.largest.value()).keys(all.cards.keys()).run<Cards>({});
  }
};
struct InOnePass : Largest {
  static void partition(Rows<card, amount> rows, Partial& out) {
    std::map<int64_t, int64_t> by_card;
    int64_t largest = 0;
    for (auto [c, a] : rows) { by_card[c] = std::max(by_card[c], a); largest = std::max(largest, a); }
    for (auto [c, a] : by_card) if (a >= largest) { ++out.cards[c]; out.largest.add(a); }
  }
};
struct InTwoPasses : Largest {
  static void partition(Rows<amount> first, Rows<card, amount> second, Partial& out) {
    int64_t largest = 0;
    for (auto [a] : first) largest = std::max(largest, a);
    for (auto [c, a] : second) if (a >= largest) { ++out.cards[c]; out.largest.add(a); }
  }
};
TH_ROUTE("POST /largest-in-one-pass", InOnePass);
TH_ROUTE("POST /largest-in-two-passes", InTwoPasses);
// The candidates travel in the Args, and only the filter sorts out the losers.
struct Listed {
  struct Args { std::vector<int64_t> cards; TH_FIELDS(cards) };
  using Partial = Cards::Partial;
  static void partition(const Args& args, Rows<card> rows, Partial& out) {
    for (auto [c] : rows) if (std::ranges::binary_search(args.cards, c)) ++out.n[c];
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.n); }
};
struct InArguments : InTwoPasses {
  static Plan reduce(const Args&, const Partial& all) {
    return scan(amount >= all.largest.value()).run<Listed>({all.cards.keys()});
  }
};
TH_ROUTE("POST /largest-in-arguments", InArguments);
// Few made-up rows pass these filters.
struct InAWindow : InTwoPasses {
  static Plan handle(const Request&, const Args&) { return scan(flags == 5, amount < 10000); }
  static Plan reduce(const Args&, const Partial& all) {
    return scan(flags == 5, amount >= all.largest.value(), amount < 10000).run<Listed>({all.cards.keys()});
  }
};
TH_ROUTE("POST /largest-in-a-window", InAWindow);

// Wrong: it joins a table with itself by the amount, and hands the count to the next round.
struct Carried {
  struct Args { int64_t matches; TH_FIELDS(matches) };
  struct Partial { Count n; TH_FIELDS(n) };
  static void partition(Rows<card> rows, Partial& out) { for (auto [c] : rows) out.n.add(c); }
  static Response reduce(const Args& args, const Partial&) { return json(args.matches); }
};
struct JoinsItself {
  using Args = NoArgs;
  struct Partial { Count n; TH_FIELDS(n) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(Rows<card> first, Rows<amount> second, Partial& out) {
    std::map<int64_t, bool> cards;
    for (auto [c] : first) cards[c] = true;
    for (auto [a] : second) if (cards.contains(a / 100 + 1) || cards.contains(a)) ++out.n;
  }
  static Plan reduce(const Args&, const Partial& all) { return scan().run<Carried>({all.n.value()}); }
};
TH_ROUTE("POST /joins-itself", JoinsItself);
struct ForKeys : Largest {
  static void partition(Rows<card> first, Rows<card, flags> second, Partial& out) {
    std::map<int64_t, bool> cards;
    for (auto [c] : first) cards[c] = true;
    for (auto [c, other] : second) if (cards.contains(other)) ++out.cards[c];
  }
  static Plan reduce(const Args&, const Partial& all) { return scan().keys(all.cards.keys()).run<Cards>({}); }
};
TH_ROUTE("POST /joins-itself-for-keys", ForKeys);
struct ByACode : JoinsItself {
  static void partition(Rows<card, amount> first, Rows<amount, flags> second, Partial& out) {
    std::map<int64_t, bool> cards;
    for (auto [c, a] : first) if (a == 5411) cards[c] = true;
    for (auto [a, other] : second) if (cards.contains(other)) ++out.n;
  }
};
TH_ROUTE("POST /joins-itself-by-a-code", ByACode);
"""


@pytest.fixture(scope="module")
def served(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Cluster:
    folder = tmp_path_factory.mktemp("right")
    (folder / "service.cc").write_text(as_key(SOURCE))
    tallyhost("build", folder, "--output", folder / "s.wasm")
    shared = {"card": "int64", "amount": "int64", "until": "timestamp"}
    cluster.create_table("pay", table(["card"], **shared, flags="int64"))
    cluster.create_table("back", table(["card"], **shared))
    until = "2026-03-01T02:00:00Z"
    payments = ({"card": n, "amount": 100 * n, "flags": 5, "until": until} for n in range(100))
    cluster.insert("pay", payments)
    cluster.insert("back", ({"card": n, "amount": 100, "until": until} for n in range(10)))
    cluster.deploy("s", folder / "s.wasm")
    return cluster


@pytest.mark.parametrize("card", [123456, *(n * 7_919_876_543_211 // 9 for n in range(1, 200, 9)), 96677193825653])
def test_a_difference_of_doubles_is_answered_whichever_id_it_is_given(served: Cluster, card: int) -> None:
    assert served.call("s/net", {"except": card}).ok() == pytest.approx((495000 - 1000) * 0.97)


@pytest.mark.parametrize(
    ("route", "right"),
    [
        ("hours-500", 110),
        ("bits-500", 210),
        ("hours-10000", 110),
        ("bits-10000", 210),
    ],
)
def test_a_stage_that_loops_on_late_times_or_negative_numbers_keeps_its_deadline(
    served: Cluster, route: str, right: int
) -> None:
    body = {"from": "2026-03-01T00:00:00Z"} if route.startswith("hours") else {}
    assert served.call(f"s/{route}", body).ok() == right
    assert 200 in [served.request("POST", f"/services/s/{route}", body).status for _ in range(3)]


@pytest.mark.parametrize("route", ["one-pass", "two-passes", "arguments", "a-window"])
def test_candidates_that_two_passes_choose_for_the_next_round_are_answered(served: Cluster, route: str) -> None:
    assert served.call(f"s/largest-in-{route}", {}).ok() == {"99": 1}


@pytest.mark.parametrize("route", ["joins-itself", "joins-itself-for-keys"])
def test_a_wrong_join_of_one_table_before_a_further_round_is_refused(route: str) -> None:
    assert route in refused_routes(SOURCE)


def test_a_wrong_join_of_one_table_by_a_code_before_a_further_round_is_refused() -> None:
    assert "joins-itself-by-a-code" in refused_routes(SOURCE)
