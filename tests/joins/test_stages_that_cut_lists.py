"""Wrong joins beside a list that is cut, and right stages that look like them."""

import pytest
from harness import Cluster, tallyhost
from test_slips import table
from two_inputs import as_key, refused_routes

HEAD = """#include <tallyhost/service.h>
#include <algorithm>
#include <map>
#include <set>
using namespace tallyhost;
using std::int64_t;
struct Base {
  struct Args { int64_t k; TH_FIELDS(k) };
  static Plan handle(const Request&, const Args&) { return scan(); }
};
""" + "".join(
    f"""[[maybe_unused]] constexpr PartitionColumn<"{t}.card", int64_t> {t}_card;
[[maybe_unused]] constexpr Column<"{t}.amount", int64_t> {t}_amount;
[[maybe_unused]] constexpr Column<"{t}.ts", Time> {t}_ts;
[[maybe_unused]] constexpr Column<"{t}.shop", int64_t> {t}_shop;
[[maybe_unused]] constexpr Column<"{t}.kind", int64_t> {t}_kind;
"""
    for t in ("pay", "back")
)
PAY = [{"card": n, "amount": 200 + n, "ts": "2026-01-01T00:00:00Z", "shop": n % 5, "kind": 1} for n in range(60)]
BACK = [{"card": n, "amount": 1 + n, "ts": "2026-01-02T00:00:00Z", "shop": n % 5, "kind": n % 3} for n in range(60)]


@pytest.fixture(scope="module")
def deploy(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory):
    for name, rows in (("pay", PAY), ("back", BACK)):
        cluster.create_table(
            name, table(["card"], card="int64", amount="int64", ts="timestamp", shop="int64", kind="int64")
        )
        cluster.insert(name, rows)
    done = set()

    def deploy(name: str, source: str) -> Cluster:
        if name not in done:
            folder = tmp_path_factory.mktemp(name)
            (folder / "service.cc").write_text(as_key(HEAD + source))
            tallyhost("build", folder, "--output", folder / "s.wasm")
            cluster.deploy(name, folder / "s.wasm")
            done.add(name)
        return cluster

    return deploy


# Wrong: pairs of a payment and a later, smaller refund at the same shop. Beside the count, the k largest rows.
BESIDE = """
struct Item { int64_t amount; Time at; int64_t card, shop, kind; TH_FIELDS(amount, at, card, shop, kind) };
using Items = std::vector<Item>;
Items largest(Items items, int64_t k) {
  std::ranges::stable_sort(items, std::greater{}, [](auto& i) { return std::tuple(i.amount, i.at, i.card); });
  items.resize(std::min(items.size(), exact_cast<size_t>(k)));
  return items;
}
template <int Join, bool Lists>
struct Stage : Base {
  struct Partial { Sum<> pairs; List<Item> rows; TH_FIELDS(pairs, rows) };
  static void partition(const Args& args, Rows<pay_card, pay_amount, pay_ts, pay_shop, pay_kind> pay,
                        Rows<back_card, back_amount, back_ts, back_shop, back_kind> back, Partial& out) {
    Items p, b;
    for (auto [c, a, t, s, k] : pay) p.push_back({a, t, c, s, k});
    for (auto [c, a, t, s, k] : back) b.push_back({a, t, c, s, k});
    for (auto& x : p) for (auto& y : b) {
      if (Join == 0 && x.shop == y.shop && y.at > x.at && y.amount < x.amount) out.pairs += 1;
      if (Join == 1 && x.shop == y.shop && x.kind != y.kind && y.amount < x.amount) out.pairs += 1;
      if (Join == 2 && x.shop + 1 == y.shop) out.pairs += 1;
    }
    p.insert(p.end(), b.begin(), b.end());
    if (Lists) for (auto& item : largest(p, args.k)) out.rows.push_back(item);
  }
  static Response reduce(const Args& args, const Partial& all) {
    return json(std::tuple(all.pairs.value(), largest(all.rows.value(), args.k)));
  }
};
""" + "".join(
    f'using S{j}{lists} = Stage<{j}, {lists}>; TH_ROUTE("POST /j{j}-{lists}", S{j}{lists});\n'
    for j in range(3)
    for lists in ("true", "false")
)


@pytest.mark.parametrize("join", range(3))
@pytest.mark.parametrize("lists", ["true", "false"], ids=["beside_a_list", "control"])
def test_a_wrong_count_of_pairs_is_refused(join: int, lists: str) -> None:
    assert f"j{join}-{lists}" in refused_routes(HEAD + BESIDE)


# Right: the k cards with the most money moved. All rows of a card meet, so a partition sends only its best k.
TOP = """
template <int64_t Below, bool Cuts>
struct Stage : Base {
  struct Partial { Top<int64_t, Sum<>> cards; TH_FIELDS(cards) };
  static void rank(const Args& args, Partial& out) { out.cards.keep(args.k); }
  static void partition(const Args& args, Rows<pay_card, pay_amount> pay, Rows<back_card, back_amount> back,
      Partial& out) {
    std::vector<std::pair<int64_t, int64_t>> sums;
    std::map<int64_t, size_t> place;
    const auto see = [&](int64_t c, int64_t a) {
      if (Below != 0 && a >= Below) return;
      const auto [it, is_new] = place.emplace(c, sums.size());
      if (is_new) sums.push_back({c, 0});
      sums[it->second].second += a;
    };
    for (auto [c, a] : pay) see(c, a);
    for (auto [c, a] : back) see(c, a);
    std::ranges::stable_sort(sums, std::greater{}, [](auto& each) { return each.second; });
    if (Cuts) sums.resize(std::min(sums.size(), exact_cast<size_t>(args.k)));
    for (auto [c, sum] : sums) out.cards[c] += sum;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.cards); }
};
""" + "".join(
    f'using S{b}{c} = Stage<{b}, {c}>; TH_ROUTE("POST /{b}-{c}", S{b}{c});\n'
    for b in (0, 100)
    for c in ("true", "false")
)


@pytest.mark.parametrize(("below", "k"), [(0, 50), (100, 1), (100, 5)])
@pytest.mark.parametrize("cuts", ["true", "false"], ids=["cut", "control"])
def test_the_best_cards_through_a_top_are_answered(deploy, below: int, k: int, cuts: str) -> None:
    answer = deploy("top", TOP).call(f"top/{below}-{cuts}", {"k": k}).ok()
    assert list(answer.items()) == [(str(n), n + 1 + (0 if below else 200 + n)) for n in range(59, 59 - k, -1)]


# Right: a join by card and a small number (`kind` is below 10 in all rows), packed into one key.
PACKED = """
template <bool Packed>
struct Stage : Base {
  struct Partial { Sum<> n; TH_FIELDS(n) };
  static auto pack(int64_t card, int64_t hour) { if constexpr (Packed) return card * 24 + hour;
      else return std::pair(card, hour); }
  static void partition(const Args& args, Rows<pay_card, pay_kind> pay, Rows<back_card, back_kind, back_amount> back,
      Partial& out) {
    std::set<decltype(pack(0, 0))> seen;
    for (auto [c, hour] : pay) seen.insert(pack(c, hour));
    for (auto [c, hour, a] : back) if (a > args.k && seen.contains(pack(c, hour))) out.n += a;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.n); }
};
using A = Stage<true>; using B = Stage<false>;
TH_ROUTE("POST /true", A);
TH_ROUTE("POST /false", B);
"""


@pytest.mark.parametrize("packed", ["true", "false"], ids=["packed", "control"])
def test_a_join_by_card_and_hour_is_answered(deploy, packed: str) -> None:
    right = sum(row["amount"] for row in BACK if row["kind"] == 1)
    assert deploy("packed", PACKED).call(f"packed/{packed}", {"k": 0}).ok() == right


# Right: no join at all, only a difference of two sums in one double.
DOUBLES = """
template <bool Own>
struct Stage : Base {
  struct Partial { Sum<double> net; TH_FIELDS(net) };
  static void partition(const Args& args, Rows<pay_card, pay_amount> pay, Rows<back_card, back_amount> back,
      Partial& out) {
    double net = 0;
    const auto add = [&](double x) { if (Own) net += x; else out.net.add(x); };
    for (auto [c, a] : pay) if (a == args.k) add(a * 0.1);
    for (auto [c, a] : back) if (a <= args.k) add(-(a * 0.1));
    out.net.add(net);
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.net); }
};
using A = Stage<true>; using B = Stage<false>;
TH_ROUTE("POST /true", A);
TH_ROUTE("POST /false", B);
"""


@pytest.mark.parametrize("own", ["true", "false"], ids=["own_double", "control"])
def test_a_difference_of_doubles_is_answered(deploy, own: str) -> None:
    assert deploy("doubles", DOUBLES).call(f"doubles/{own}", {"k": 10}).ok() == pytest.approx(-5.5)
