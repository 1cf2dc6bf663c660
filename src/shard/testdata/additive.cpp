// Additive stages with every kind of tally, for partial_cache_test.cc.

#include <tallyhost/service.h>

using namespace tallyhost;

namespace sales {
constexpr PartitionColumn<"sales.account", std::int64_t> account;
constexpr Column<"sales.order", std::int64_t> order;
constexpr Column<"sales.amount", std::int64_t> amount;
constexpr Column<"sales.label", std::string> label;
}  // namespace sales

struct Window {
  struct Args {
    std::optional<std::int64_t> from, to, least;
    std::int64_t k = 1;
    TH_FIELDS(from, to, least, k)
  };
  using Input = Rows<sales::account, sales::amount, sales::label>;

  static constexpr bool additive = true;
  static std::int64_t partition_args(const Args& args) { return args.k; }

  static Plan handle(const Request& /*request*/, const Args& args) {
    return scan(sales::order >= args.from, sales::order <= args.to, sales::amount >= args.least);
  }
  static Response reduce(const Args& /*args*/, const auto& /*all*/) { return json({{"done", true}}); }
};

struct Totals : Window {
  struct Partial {
    Min<> least;
    Tally<std::string, Sum<double>> by_label;
    Top<std::int64_t, Sum<>> by_remainder;
    Sum<> wide;
    TH_FIELDS(least, by_label, by_remainder, wide)
  };

  static void partition(std::int64_t k, Input rows, Partial& out) {
    out.by_remainder.keep(k);
    for (auto [account, amount, label] : rows) {
      out.least.add(amount);
      out.by_label[label] += static_cast<double>(amount) / 7;
      out.by_remainder[account % 97] += amount;
      out.wide += INT64_MAX / 2 - amount;
    }
  }
};
TH_ROUTE("POST /totals", Totals);

template <class Measure>
struct Leaders : Window {
  struct Partial {
    LocalTop<sales::account, Measure> top;
    TH_FIELDS(top)
  };

  static void partition(std::int64_t k, Input rows, Partial& out) {
    out.top.keep(k);
    for (auto [accounts, amounts, labels] : rows.chunks()) out.top.add(accounts, amounts);
  }
};
TH_ROUTE("POST /sums", Leaders<Sum<>>);
TH_ROUTE("POST /highs", Leaders<Max<>>);
TH_ROUTE("POST /lows", Leaders<Min<>>);
