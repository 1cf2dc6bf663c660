// Stages with every kind of tally, for the tests of cached partials.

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
  using Sale = Row<sales::account, sales::amount, sales::label>;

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

  static void rank(const Args& args, Partial& out) { out.by_remainder.keep(args.k); }
  static void row(Sale row, Partial& out) {
    auto [account, amount, label] = row;
    out.least.add(amount);
    out.by_label[label] += static_cast<double>(amount) / 7;
    out.by_remainder[account % 97] += amount;
    out.wide += INT64_MAX / 2;
    out.wide += amount;
  }
};
TH_ROUTE("POST /totals", Totals);

template <class Measure>
struct Leaders : Window {
  struct Partial {
    LocalTop<sales::account, Measure> top;
    TH_FIELDS(top)
  };

  static void rank(const Args& args, Partial& out) { out.top.keep(args.k); }
  static void row(Sale row, Partial& out) {
    auto [account, amount, label] = row;
    out.top[account].add(amount);
  }
};
TH_ROUTE("POST /sums", Leaders<Sum<>>);
TH_ROUTE("POST /highs", Leaders<Max<>>);
TH_ROUTE("POST /lows", Leaders<Min<>>);

// Tops that get one entry a row or several, and one value an entry or several, beside other tallies. It reads no strings.
struct Mixed : Window {
  struct Partial {
    Top<std::int64_t, Sum<>> by_account;
    Top<std::int64_t, Count> by_amount;
    LocalTop<sales::account, Count> busiest_of_all_the_accounts;
    Sum<> grades;
    Sum<double> weights;
    TH_FIELDS(by_account, by_amount, busiest_of_all_the_accounts, grades, weights)
  };

  static void rank(const Args& args, Partial& out) {
    out.by_account.keep(args.k);
    out.by_amount.keep(args.k);
    out.busiest_of_all_the_accounts.keep(args.k);
  }
  static void row(Row<sales::account, sales::amount, sales::grade, sales::weight> row, Partial& out) {
    auto [account, amount, grade, weight] = row;
    out.by_account[account] += amount;
    ++out.by_amount[amount];
    ++out.busiest_of_all_the_accounts[account];
    if (!grade) out.by_account[account + 1] += 3;
    if (amount > 1980) {
      Sum<>& wide = out.by_account[7];
      for (int times = 0; times < 2; ++times) wide += INT64_MAX;
    }
    out.grades += grade.value_or(1000);
    out.weights += weight;
  }
};
TH_ROUTE("POST /mixed", Mixed);

// Most keys have no value, and so rank last, though their cell is above every minimum.
struct SeldomGraded : Window {
  struct Partial {
    LocalTop<sales::account, Min<>> top;
    TH_FIELDS(top)
  };

  static void rank(const Args& args, Partial& out) { out.top.keep(args.k); }
  static void row(Row<sales::account, sales::grade> row, Partial& out) {
    auto [account, grade] = row;
    Min<>& lowest = out.top[account];
    if (grade && *grade > 97 && account % 5 == 0) lowest.add(std::int64_t{*grade});
  }
};
TH_ROUTE("POST /seldom-graded", SeldomGraded);

struct Endless : Window {
  struct Partial {
    Count rows;
    TH_FIELDS(rows)
  };

  static std::int64_t row_args(const Args& args) { return args.k; }
  static void row(std::int64_t k, Row<sales::amount> /*row*/, Partial& out) {
    ++out.rows;
    for (volatile std::int64_t left = k; left > 0;) {
    }
  }
};
TH_ROUTE("POST /endless", Endless);

// One question in all three shapes. The guest adds up that of `partition`, and the host the other two.
struct EveryMeasure : Window {
  struct Measures {
    Count count;
    Sum<> sum;
    Min<> least;
    Max<> most;
    Sum<double> real;
    Histogram<-5, 0, 10> bands;
    ApproxQuantiles<> quantiles;
    ApproxDistinct distinct;
    TH_FIELDS(count, sum, least, most, real, bands, quantiles, distinct)
  };
  struct Partial {
    Measures all;
    Tally<std::string, Measures> by_label;
    Tally<std::tuple<std::string, std::int64_t>, Sum<double>> by_both;
    Top<std::string, Sum<>> labels;
    Top<std::int64_t, Max<>> highs;
    LocalTop<sales::account, Measures> accounts;
    List<std::int64_t> large;
    TH_FIELDS(all, by_label, by_both, labels, highs, accounts, large)
  };

  static void rank(const Args& args, Partial& out) {
    out.labels.keep(args.k);
    out.highs.keep(args.k);
    out.accounts.keep(args.k);
  }
  static void add(std::int64_t account, std::int64_t amount, Text label, Partial& out) {
    add_to_each(out.all, amount);
    add_to_each(out.by_label[label], amount);
    out.by_both[std::tuple(label, amount % 3)] += static_cast<double>(amount) / 7;
    out.labels[label] += amount;
    out.highs[account % 31].add(amount);
    add_to_each(out.accounts[account], amount);
    if (amount > 1000) out.large.push_back(amount);
  }
};

struct ByRow : EveryMeasure {
  static void row(Sale row, Partial& out) {
    auto [account, amount, label] = row;
    add(account, amount, label, out);
  }
};
TH_ROUTE("POST /by-row", ByRow);

struct ByKey : EveryMeasure {
  static void key(Group<sales::account, sales::amount, sales::label> rows, Partial& out) {
    for (auto [amount, label] : rows) add(rows.key(), amount, label, out);
  }
};
TH_ROUTE("POST /by-key", ByKey);

struct ByPartition : EveryMeasure {
  static void partition(Rows<sales::account, sales::amount, sales::label> rows, Partial& out) {
    for (auto [account, amount, label] : rows) add(account, amount, label, out);
  }
};
TH_ROUTE("POST /by-partition", ByPartition);

// Tops by strings: one of cells, and one of texts that the function makes.
struct Names : Window {
  struct Partial {
    Top<std::string, Sum<>> labels;
    Top<std::string, Sum<>> accounts;
    TH_FIELDS(labels, accounts)
  };

  static void rank(const Args& args, Partial& out) {
    out.labels.keep(args.k);
    out.accounts.keep(args.k);
  }
  static void row(Sale row, Partial& out) {
    auto [account, amount, label] = row;
    out.labels[label] += amount;
    out.accounts[std::string(account % 23, '#') + std::to_string(account)] += amount;
  }
};
TH_ROUTE("POST /names", Names);

// The table is its own reference, so within one snapshot each row finds its label.
struct ViaItself : Window {
  struct Partial {
    TallyVia<sales::order, sales::label, Count> rows;
    TH_FIELDS(rows)
  };

  static void row(Row<sales::order> row, Partial& out) {
    auto [order] = row;
    ++out.rows[order];
  }
};
TH_ROUTE("POST /via-itself", ViaItself);

// Each way in which a function can use a cell's string.
struct Spellings : Window {
  struct Partial {
    Top<std::string, Sum<>> labels;
    Tally<std::string, Sum<>> endings;
    Tally<std::tuple<std::int64_t, std::string>, Count> some;
    Top<std::tuple<std::string, std::int64_t>, Sum<>> pairs;
    TH_FIELDS(labels, endings, some, pairs)
  };

  static void rank(const Args& args, Partial& out) {
    out.labels.keep(args.k);
    out.pairs.keep(args.k);
  }
  static void row(Sale row, Partial& out) {
    auto [account, amount, label] = row;
    out.labels[label] += amount;
    const std::string text(label);
    out.endings[text.substr(text.size() - std::min<std::size_t>(text.size(), 2))] += amount;
    out.pairs[std::tuple(label, account % 2)] += amount;
    if (account % 64 == 0) ++out.some[std::tuple(account % 3, label)];
  }
};
TH_ROUTE("POST /spellings", Spellings);

// A lone top, to which a row gives no entry, or several, and an entry no value, or several.
struct Uneven : Window {
  struct Partial {
    Top<std::int64_t, Sum<>> top;
    TH_FIELDS(top)
  };

  static void rank(const Args& args, Partial& out) { out.top.keep(args.k); }
  static void row(Sale row, Partial& out) {
    auto [account, amount, label] = row;
    for (std::int64_t key = account; key < account + account % 3; ++key) {
      auto& sum = out.top[key - 400];
      for (std::int64_t times = key % 3; times > 0; --times) sum += amount;
    }
    if (amount > 1900) out.top[account << 40] += 1;
  }
};
TH_ROUTE("POST /uneven", Uneven);

struct Labels : Window {
  struct Partial {
    Top<std::string, Sum<>> top;
    TH_FIELDS(top)
  };

  static void rank(const Args& args, Partial& out) { out.top.keep(args.k); }
  static void row(Sale row, Partial& out) {
    auto [account, amount, label] = row;
    out.top[label] += amount;
  }
};
TH_ROUTE("POST /labels", Labels);

// Nothing but tops, with one entry for each row. A few values pass 32 bits.
struct Spenders : Window {
  struct Spent {
    Sum<> sum;
    Count count;
    TH_FIELDS(sum, count)
  };
  struct Partial {
    Top<std::int64_t, Spent> by_remainder;
    LocalTop<sales::account, Sum<>> accounts;
    TH_FIELDS(by_remainder, accounts)
  };

  static void rank(const Args& args, Partial& out) {
    out.by_remainder.keep(args.k);
    out.accounts.keep(args.k);
  }
  static void row(Row<sales::account, sales::amount> row, Partial& out) {
    auto [account, amount] = row;
    add_to_each(out.by_remainder[account % 601], amount);
    out.accounts[account] += amount * (amount == 1999 && account % 7 == 0 ? std::int64_t{1} << 22 : 1);
  }
};
TH_ROUTE("POST /spenders", Spenders);
