"""A wrong join is refused also if it counts only recent rows, or sums or marks the rows that an argument names."""

import pytest
from two_inputs import refused_routes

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
struct AtMarkedShops {
  struct Args { int64_t mark; TH_FIELDS(mark) };
  struct Partial { Sum<> n; TH_FIELDS(n) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(const Args& args, Rows<shop, amount> first, Rows<shop, amount> again, Partial& out) {
    std::set<int64_t> marked;
    for (auto [s, a] : first) if (a == args.mark) marked.insert(s);
    for (auto [s, a] : again) if (marked.contains(s)) out.n += 1;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.n); }
};
TH_ROUTE("POST /marked", AtMarkedShops);
"""


def test_a_wrong_join_of_recent_rows_is_refused() -> None:
    assert "new" in refused_routes(SERVICE)


@pytest.mark.parametrize("route", ["count", "sum"])
def test_a_wrong_join_under_a_text_argument_is_refused(route: str) -> None:
    assert route in refused_routes(SERVICE)


def test_a_wrong_join_of_one_table_by_a_rare_mark_is_refused() -> None:
    assert "marked" in refused_routes(SERVICE)
