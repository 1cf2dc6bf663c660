// Summaries and rankings over a ledger of card activity.

#include <tallyhost/service.h>

#include <deque>

using namespace tallyhost;

using Id = std::int64_t;

namespace activity {
constexpr PartitionColumn<"activity.account_id", Id> account_id;
constexpr Column<"activity.ts", Time> ts;
constexpr Column<"activity.merchant_id", Id> merchant_id;
constexpr Column<"activity.amount", std::int64_t> amount;
constexpr Column<"activity.kind", std::string> kind;
constexpr Column<"activity.country", std::string> country;
constexpr Column<"activity.risk_score", std::int32_t> risk_score;
}  // namespace activity

// The arguments that every route takes.
struct Selection {
  Instant from, to;
  Keys<Id, 10'000> accounts;
  std::optional<std::int64_t> min_amount, min_risk;
  std::optional<Id> merchant;
  std::optional<std::string> country;
  TH_FIELDS(from, to, accounts, min_amount, min_risk, merchant, country)
};

struct Ranking : Selection {
  Int<1, 1000> k = 20;
  TH_MORE_FIELDS(Selection, k)
};

struct RiskRoute {
  static Decision handle(const Request& /*request*/, const Selection& args) {
    if (args.from > args.to) return bad_request("from must not be after to");
    return scan(activity::ts.between(args.from, args.to), activity::amount >= args.min_amount,
                activity::risk_score >= args.min_risk, activity::country == args.country,
                activity::merchant_id == args.merchant)
        .keys(args.accounts);
  }
};

struct Summary : RiskRoute {
  using Args = Selection;
  struct Totals {
    Count count;
    Sum<> sum;
    TH_FIELDS(count, sum)
  };
  struct Partial {
    Min<> min;
    Max<> max;
    Tally<std::string, Totals> by_kind;
    TH_FIELDS(min, max, by_kind)
  };

  static void row(Row<activity::kind, activity::amount> row, Partial& out) {
    auto [kind, amount] = row;
    out.min.add(amount);
    out.max.add(amount);
    add_to_each(out.by_kind[kind], amount);
  }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    std::int64_t count = 0;
    Int128 sum = 0;
    for (const auto& [kind, totals] : all.by_kind) {
      count += totals.count.value();
      sum += totals.sum.value();
    }
    return json({{"count", count}, {"sum", sum}, {"min", all.min}, {"max", all.max}, {"by_kind", all.by_kind}});
  }
};
TH_ROUTE("POST /summary", Summary);

struct TopAccounts : RiskRoute {
  using Args = Ranking;
  struct Partial {
    LocalTop<activity::account_id, Sum<>> spend;
    TH_FIELDS(spend)
  };

  static void rank(const Args& args, Partial& out) { out.spend.keep(args.k); }

  static void row(Row<activity::account_id, activity::amount> row, Partial& out) {
    auto [account, amount] = row;
    out.spend[account] += amount;
  }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json({{"top", table(all.spend, "account_id", "sum")}});
  }
};
TH_ROUTE("POST /top-accounts", TopAccounts);

struct TopMerchants : RiskRoute {
  using Args = Ranking;
  struct Partial {
    Top<Id, Sum<>> spend;
    TH_FIELDS(spend)
  };

  static void rank(const Args& args, Partial& out) { out.spend.keep(args.k); }

  static void row(Row<activity::merchant_id, activity::amount> row, Partial& out) {
    auto [merchant, amount] = row;
    out.spend[merchant] += amount;
  }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json({{"top", table(all.spend, "merchant_id", "sum")}});
  }
};
TH_ROUTE("POST /top-merchants", TopMerchants);

// The most rows that an account has in any window of `window_s` seconds.
struct Velocity : RiskRoute {
  struct Args : Ranking {
    Int<1, INT64_MAX / 1'000'000> window_s;
    TH_MORE_FIELDS(Ranking, window_s)
  };
  struct Partial {
    LocalTop<activity::account_id, Max<>> peaks;
    TH_FIELDS(peaks)
  };

  static void rank(const Args& args, Partial& out) { out.peaks.keep(args.k); }

  static void key(const Args& args, Group<activity::account_id, activity::ts> rows, Partial& out) {
    const std::chrono::seconds length(args.window_s);
    std::deque<Time> window;
    std::size_t peak = 0;
    for (auto [ts] : rows) {
      window.push_back(ts);
      while (ts - window.front() >= length) window.pop_front();
      peak = std::max(peak, window.size());
    }
    out.peaks[rows.key()].add(peak);
  }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json({{"top", table(all.peaks, "account_id", "peak")}});
  }
};
TH_ROUTE("POST /velocity", Velocity);

struct BottomMerchants : TopMerchants {
  static void rank(const Args& args, Partial& out) { out.spend.lowest_first().keep(args.k); }
};
TH_ROUTE("POST /bottom-merchants", BottomMerchants);

// The merchants whose sum has risen most since the window of equal length before.
struct Movers : TopMerchants {
  static Decision handle(const Request& request, const Selection& args) {
    Selection both = args;
    both.from -= args.to - args.from;
    Decision decision = RiskRoute::handle(request, both);
    Plan* const plan = std::get_if<Plan>(&decision);
    if (plan == nullptr) return decision;
    return std::move(*plan).windows({activity::ts >= args.from, activity::ts < args.from});
  }

  static void rank(const Args& args, Partial& out) {
    const auto sum = out.spend.measure();
    out.spend.by(sum.in_window(0) - sum.in_window(1)).keep(args.k);
  }

  static Response reduce(const Args& /*args*/, std::span<const Partial> windows) {
    std::vector<Json> top;
    for (const auto& [merchant, sum] : windows[0].spend) {
      const Int128 change = sum.value() - windows[1].spend.find(merchant)->value();
      top.push_back(object({{"merchant_id", merchant}, {"change", change}}));
    }
    return json({{"top", top}});
  }
};
TH_ROUTE("POST /movers", Movers);

struct ChargebackRates : RiskRoute {
  struct Args : Ranking {
    Int<0> min_count = 1;
    TH_MORE_FIELDS(Ranking, min_count)
  };
  struct Counts {
    Count count, chargebacks;
    TH_FIELDS(count, chargebacks)
  };
  struct Partial {
    Top<Id, Counts> rates;
    TH_FIELDS(rates)
  };

  static void rank(const Args& args, Partial& out) {
    const auto count = out.rates.measure(&Counts::count);
    out.rates.by(out.rates.measure(&Counts::chargebacks) / count).having(count >= args.min_count).keep(args.k);
  }

  static void row(Row<activity::merchant_id, activity::kind> row, Partial& out) {
    auto [merchant, kind] = row;
    Counts& counts = out.rates[merchant];
    ++counts.count;
    if (kind == "chargeback") ++counts.chargebacks;
  }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json({{"top", table(all.rates, "merchant_id")}});
  }
};
TH_ROUTE("POST /chargeback-rates", ChargebackRates);

struct TopMerchantsByCountry : RiskRoute {
  using Args = Ranking;
  struct Partial {
    Top<std::tuple<std::string, Id>, Sum<>> spend;
    TH_FIELDS(spend)
  };

  static void rank(const Args& args, Partial& out) { out.spend.per_group().keep(args.k); }

  static void row(Row<activity::country, activity::merchant_id, activity::amount> row, Partial& out) {
    auto [country, merchant, amount] = row;
    out.spend[std::tuple(country, merchant)] += amount;
  }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    Map<std::string, std::vector<Json>> countries;
    for (const auto& [key, sum] : all.spend) {
      const auto& [country, merchant] = key;
      countries[country].push_back(object({{"merchant_id", merchant}, {"sum", sum}}));
    }
    return json(countries);
  }
};
TH_ROUTE("POST /top-merchants-by-country", TopMerchantsByCountry);

// An account's rows lie together, so it is counted once for each of its merchants.
struct WidestMerchants : RiskRoute {
  using Args = Ranking;
  struct Partial {
    Top<Id, Count> accounts;
    TH_FIELDS(accounts)
  };

  static void rank(const Args& args, Partial& out) { out.accounts.keep(args.k); }

  static void key(Group<activity::account_id, activity::merchant_id> rows, Partial& out) {
    for (const auto& [merchant] : rows.distinct()) ++out.accounts[merchant];
  }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json({{"top", table(all.accounts, "merchant_id", "accounts")}});
  }
};
TH_ROUTE("POST /widest-merchants", WidestMerchants);
