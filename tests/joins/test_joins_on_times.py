"""A wrong join is refused also if it has an everyday condition on its rows' times."""

import pytest
from two_inputs import refused_routes

HEAD = """#include <tallyhost/service.h>
#include <map>
using namespace tallyhost;
using namespace std::chrono;
using std::int64_t;
constexpr PartitionColumn<"pay.card", int64_t> card;
constexpr Column<"pay.shop", int64_t> shop;
constexpr Column<"pay.ts", Time> ts;
constexpr PartitionColumn<"back.card", int64_t> back_card;
constexpr Column<"back.shop", int64_t> back_shop;
constexpr Column<"back.ts", Time> back_ts;

// Wrong: it pairs payments and refunds by their shop, and a shop's rows lie in many partitions.
template <bool (*Counts)(Time, Time)>
struct Pairs {
  using Args = NoArgs;
  struct Partial { Count n; TH_FIELDS(n) };
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void partition(Rows<card, shop, ts> pay, Rows<back_card, back_shop, back_ts> back, Partial& out) {
    std::map<int64_t, std::vector<Time>> times;
    for (auto [c, s, paid] : pay) times[s].push_back(paid);
    for (auto [c, s, refunded] : back) for (Time paid : times[s]) if (Counts(paid, refunded)) ++out.n;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.n); }
};
"""
CONDITIONS = {
    "any": "true",
    "later": "refunded > paid",
    "within_an_hour": "refunded > paid && refunded - paid < hours(1)",
    "after_a_month": "refunded - paid > days(30)",
    "within_a_week": "paid - refunded > days(1) && paid - refunded < days(7)",
    "weekend": "weekday(floor<days>(paid)).iso_encoding() > 5",
    "office_hours": "paid - floor<days>(paid) >= hours(9) && paid - floor<days>(paid) < hours(17)",
    "night": "paid - floor<days>(paid) >= hours(22)",
}
SOURCE = HEAD + "".join(
    f"bool {name}([[maybe_unused]] Time paid, [[maybe_unused]] Time refunded) {{ return {test}; }}\n"
    f'TH_ROUTE("POST /{name}", Pairs<{name}>);\n'
    for name, test in CONDITIONS.items()
)


@pytest.mark.parametrize("route", CONDITIONS)
def test_a_wrong_join_with_a_condition_on_times_is_refused(route: str) -> None:
    assert route in refused_routes(SOURCE)
