// Five questions over payments and the accounts that made them. Both tables are partitioned by account.

#include <tallyhost/service.h>

using namespace tallyhost;
using Money = Decimal<2>;

namespace payments {
constexpr PartitionColumn<"payments.account_id", std::int64_t> account_id;
constexpr Column<"payments.ts", Time> ts;
constexpr Column<"payments.merchant", std::string> merchant;
constexpr Column<"payments.amount", Money> amount;
constexpr Column<"payments.currency", std::string> currency;
constexpr Column<"payments.country", std::optional<std::string>> country;
}  // namespace payments

namespace accounts {
constexpr PartitionColumn<"accounts.account_id", std::int64_t> account_id;
constexpr Column<"accounts.segment", std::string> segment;
}  // namespace accounts

struct Period {
  std::optional<Instant> from, to;
  TH_FIELDS(from, to)

  Filter filter() const { return payments::ts.between(if_given(from), if_given(to)); }
};

struct OverPeriod {
  static Plan handle(const Request& /*request*/, const Period& args) { return scan(args.filter()); }
};

struct Totals {
  Count count;
  Sum<Money> sum;
  TH_FIELDS(count, sum)
};

// ---- Several measures under a tuple key

struct Spend : OverPeriod {
  using Args = Period;
  struct Partial {
    Tally<std::tuple<std::string, std::optional<std::string>>, Totals> spend;
    TH_FIELDS(spend)
  };

  static void row(Row<payments::currency, payments::country, payments::amount> row, Partial& out) {
    auto [currency, country, amount] = row;
    add_to_each(out.spend[std::tuple(currency, country)], amount);
  }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json(table(all.spend, "currency", "country"));
  }
};
TH_ROUTE("POST /spend", Spend);

// ---- A sketch, and a second round that makes its answer exact

// A percentile of the amounts, if it lies from `lowest` to `highest`. Rows may have changed since the round that found
// those bounds, so this one counts all of them again.
struct ExactPercentile {
  struct Args {
    std::int64_t p = 0;
    Money lowest, highest;
    TH_FIELDS(p, lowest, highest)
  };
  struct Partial {
    Count total, below;
    Tally<Money, Count> within;
    TH_FIELDS(total, below, within)
  };

  static void row(const Args& args, Row<payments::amount> row, Partial& out) {
    auto [amount] = row;
    ++out.total;
    if (amount < args.lowest) {
      ++out.below;
    } else if (amount <= args.highest) {
      ++out.within[amount];
    }
  }

  static Response reduce(const Args& args, const Partial& all) {
    const std::int64_t rank = std::max<std::int64_t>((args.p * all.total.value() + 99) / 100, 1);
    std::int64_t seen = all.below.value();
    for (const auto& [amount, count] : all.within) {
      if (seen < rank && rank <= seen + count.value()) return json({{"amount", amount}, {"approximate", false}});
      seen += count.value();
    }
    return problem(409, "conflict", "rows_changed", "the percentile moved between the two rounds; ask again");
  }
};

struct Percentile : OverPeriod {
  struct Args : Period {
    Int<0, 100> p = 99;
    std::optional<bool> exact = false;
    TH_MORE_FIELDS(Period, p, exact)
  };
  struct Partial {
    ApproxQuantiles<Money> amounts;
    TH_FIELDS(amounts)
  };

  static void row(Row<payments::amount> row, Partial& out) {
    auto [amount] = row;
    out.amounts.add(amount);
  }

  static Decision reduce(const Args& args, const Partial& all) {
    const double fraction = static_cast<double>(args.p) / 100;
    const auto near = all.amounts.bracket(fraction);
    if (!near || args.exact != true) return json({{"amount", all.amounts.quantile(fraction)}, {"approximate", true}});
    return scan(args.filter()).run<ExactPercentile>({args.p, near->lowest, near->highest});
  }
};
TH_ROUTE("POST /percentile", Percentile);

// ---- A join

struct Exposure : OverPeriod {
  using Args = Period;
  struct Partial {
    Tally<std::string, Sum<Money>> by_segment;
    Count orphans;
    TH_FIELDS(by_segment, orphans)
  };

  static void key(Group<payments::account_id, payments::amount> paid,
                  Group<accounts::account_id, accounts::segment> owners, Partial& out) {
    const auto owner = owners.only();
    for (auto [amount] : paid) {
      if (owner) {
        const auto& [segment] = *owner;
        out.by_segment[segment] += amount;
      } else {
        ++out.orphans;
      }
    }
  }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    if (all.orphans.value() != 0) log_line(all.orphans, " payments have no account");
    return json(all);
  }
};
TH_ROUTE("POST /exposure", Exposure);

// ---- Two tables side by side

struct Overview : OverPeriod {
  struct Args : Period {
    Money large;
    TH_MORE_FIELDS(Period, large)
  };
  struct Partial {
    Count large_payments;
    Tally<std::string, Count> accounts;
    TH_FIELDS(large_payments, accounts)
  };

  using Payment = Row<payments::amount>;
  using Account = Row<accounts::segment>;
  using Inputs = std::tuple<Payment, Account>;

  static Money row_args(const Args& args) { return args.large; }

  static void row(Money large, Payment payment, Partial& out) {
    auto [amount] = payment;
    if (amount >= large) ++out.large_payments;
  }

  static void row(Account account, Partial& out) {
    auto [segment] = account;
    ++out.accounts[segment];
  }

  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all); }
};
TH_ROUTE("POST /overview", Overview);

// ---- One ranking that picks the keys of another

struct Favourites : Period {
  Int<1, 1000> accounts = 100;
  Int<1, 1000> k = 20;
  TH_MORE_FIELDS(Period, accounts, k)
};

struct TheirMerchants {
  using Args = Favourites;
  struct Partial {
    Top<std::string, Sum<Money>> spend;
    TH_FIELDS(spend)
  };

  static void rank(const Args& args, Partial& out) { out.spend.keep(args.k); }

  static void row(Row<payments::merchant, payments::amount> row, Partial& out) {
    auto [merchant, amount] = row;
    out.spend[merchant] += amount;
  }

  static Response reduce(const Args& /*args*/, const Partial& all) { return json(table(all.spend, "merchant", "sum")); }
};

struct BigSpenders : OverPeriod {
  using Args = Favourites;
  struct Partial {
    LocalTop<payments::account_id, Sum<Money>> spend;
    TH_FIELDS(spend)
  };

  static void rank(const Args& args, Partial& out) { out.spend.keep(args.accounts); }

  static void row(Row<payments::account_id, payments::amount> row, Partial& out) {
    auto [account, amount] = row;
    out.spend[account] += amount;
  }

  static Plan reduce(const Args& args, const Partial& all) {
    return scan(args.filter()).keys(all.spend.keys()).run<TheirMerchants>(args);
  }
};
TH_ROUTE("POST /favourite-merchants", BigSpenders);
