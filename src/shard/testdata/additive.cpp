// Additive stages with every kind of tally, for the tests of cached partials.

#include <tallyhost/service.h>

using namespace tallyhost;

namespace sales {
constexpr PartitionColumn<"sales.account", std::int64_t> account;
constexpr Column<"sales.order", std::int64_t> order;
constexpr Column<"sales.amount", std::int64_t> amount;
constexpr Column<"sales.label", std::string> label;
constexpr Column<"sales.grade", std::optional<std::int32_t>> grade;
constexpr Column<"sales.weight", double> weight;
}  // namespace sales

struct Window {
  struct Args {
    std::optional<std::int64_t> from, to, least;
    std::int64_t k = 1;
    std::optional<std::int64_t> most, lowest_grade, exact_grade;
    std::optional<double> lightest;
    std::optional<std::string> label;
    TH_FIELDS(from, to, least, k, most, lowest_grade, exact_grade, lightest, label)
  };
  using Input = Rows<sales::account, sales::amount, sales::label>;

  static constexpr bool additive = true;
  static std::int64_t partition_args(const Args& args) { return args.k; }

  static Plan handle(const Request& /*request*/, const Args& args) {
    return scan(sales::order >= args.from, sales::order <= args.to, sales::amount >= args.least,
                sales::amount < args.most, sales::grade >= args.lowest_grade, sales::grade == args.exact_grade,
                sales::weight >= args.lightest, sales::label == args.label);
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
      out.wide += INT64_MAX / 2;
      out.wide += amount;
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

// Tops that take slices, single rows or both, beside other tallies. It reads no strings.
struct Mixed : Window {
  struct Partial {
    Top<std::int64_t, Sum<>> by_account;
    Top<std::int64_t, Count> by_amount;
    LocalTop<sales::account, Count> busiest_of_all_the_accounts;
    Sum<> grades;
    Sum<double> weights;
    TH_FIELDS(by_account, by_amount, busiest_of_all_the_accounts, grades, weights)
  };

  static void partition(std::int64_t k, Rows<sales::account, sales::amount, sales::grade, sales::weight> rows,
                        Partial& out) {
    out.by_account.keep(k);
    out.by_amount.keep(k);
    out.busiest_of_all_the_accounts.keep(k);
    for (auto [accounts, amounts, grades, weights] : rows.chunks()) {
      out.by_account.add(accounts, amounts);
      out.by_amount.add(amounts, amounts);
      out.busiest_of_all_the_accounts.add(accounts, amounts);
      for (std::size_t row = 0; row < accounts.size(); ++row) {
        if (!grades[row]) out.by_account[accounts[row] + 1] += 3;
        if (amounts[row] > 1980) {
          for (int times = 0; times < 2; ++times) out.by_account[7] += INT64_MAX;
        }
        out.grades += grades[row].value_or(1000);
        out.weights += weights[row];
      }
    }
  }
};
TH_ROUTE("POST /mixed", Mixed);

// Most keys have no value, and so rank last, though their cell is above every minimum.
struct SeldomGraded : Window {
  struct Partial {
    LocalTop<sales::account, Min<>> top;
    TH_FIELDS(top)
  };

  static void partition(std::int64_t k, Rows<sales::account, sales::grade> rows, Partial& out) {
    out.top.keep(k);
    for (auto [account, grade] : rows) {
      Min<>& lowest = out.top[account];
      if (grade && *grade > 97 && account % 5 == 0) lowest.add(std::int64_t{*grade});
    }
  }
};
TH_ROUTE("POST /seldom-graded", SeldomGraded);

struct Endless : Window {
  struct Partial {
    Count rows;
    TH_FIELDS(rows)
  };

  static void partition(std::int64_t k, Rows<sales::amount> rows, Partial& out) {
    for ([[maybe_unused]] auto row : rows) ++out.rows;
    for (volatile std::int64_t left = k; left > 0;) {
    }
  }
};
TH_ROUTE("POST /endless", Endless);
