// What a risk team asks about card payments. docs/recipes.md explains each route.

#include <tallyhost/service.h>

using namespace tallyhost;
using Money = Decimal<2>;
using std::chrono::days;
using std::chrono::hours;

namespace payments {
constexpr PartitionColumn<"payments.card_id", std::string> card;
constexpr Column<"payments.payment_id", std::string> id;
constexpr Column<"payments.merchant_id", std::string> merchant;
constexpr Column<"payments.ts", Time> ts;
constexpr Column<"payments.amount", Money> amount;
constexpr Column<"payments.currency", std::string> currency;
constexpr Column<"payments.status", std::string> status;
constexpr Column<"payments.mcc", std::int32_t> mcc;
constexpr Column<"payments.country", std::string> country;
constexpr Column<"payments.device_id", std::string> device;
}  // namespace payments

namespace merchants {
constexpr PartitionColumn<"merchants.merchant_id", std::string> id;
constexpr Column<"merchants.category", std::string> category;
}  // namespace merchants

namespace fx {
constexpr PartitionColumn<"fx.currency", std::string> currency;
constexpr Column<"fx.day", Time> day;
constexpr Column<"fx.usd", Decimal<6>> usd;
}  // namespace fx

struct Period {
  Instant from, to;
  TH_FIELDS(from, to)

  Filter filter() const { return payments::ts.between(from, to); }
};

struct Page : Period {
  Int<1, 1000> k = 20;
  Int<0, 100'000> offset = 0;
  TH_MORE_FIELDS(Period, k, offset)
};

struct OverPeriod {
  static Plan handle(const Request& /*request*/, const Period& args) { return scan(args.filter()); }
};

// ---- Sums

struct SpendByCode : OverPeriod {
  using Args = Period;
  struct Partial {
    Tally<std::int32_t, Sum<Money>> spend;
    TH_FIELDS(spend)
  };

  static void row(Row<payments::mcc, payments::amount> row, Partial& out) {
    auto [mcc, amount] = row;
    out.spend[mcc] += amount;
  }

  static Response reduce(const Args& /*args*/, const Partial& all) { return json(table(all.spend, "mcc", "sum")); }
};
TH_ROUTE("POST /mcc", SpendByCode);

struct SpendByDay {
  struct Args : Period {
    std::optional<std::string> zone = "America/New_York";
    TH_MORE_FIELDS(Period, zone)
  };
  struct Partial {
    CalendarTally<Sum<Money>> spend;
    TH_FIELDS(spend)
  };

  static Decision handle(const Request& /*request*/, const Args& args) {
    if (!args.zone || !NamedZone::exists(*args.zone)) return bad_request("zone must be a name such as Europe/Paris");
    return scan(args.filter());
  }

  static void row(Row<payments::ts, payments::amount> row, Partial& out) {
    auto [ts, amount] = row;
    out.spend[ts] += amount;
  }

  static Response reduce(const Args& args, const Partial& all) {
    return json(table(all.spend.by(CalendarUnit::day, NamedZone(*args.zone)), "day", "sum"));
  }
};
TH_ROUTE("POST /series", SpendByDay);

// ---- Other tables

struct SpendByCategory : OverPeriod {
  using Args = Period;
  struct Partial {
    TallyVia<merchants::id, merchants::category, Sum<Money>> spend;
    TH_FIELDS(spend)
  };

  static void row(Row<payments::merchant, payments::amount> row, Partial& out) {
    auto [merchant, amount] = row;
    out.spend[merchant] += amount;
  }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json(table(all.spend.value(), "category", "sum"));
  }
};
TH_ROUTE("POST /category", SpendByCategory);

using CurrencyDay = std::tuple<std::string, Time>;

struct InDollars {
  struct Args {
    std::vector<std::pair<CurrencyDay, Money>> sums;
    TH_FIELDS(sums)
  };
  struct Partial {
    Tally<CurrencyDay, Max<Decimal<6>>> rates;
    TH_FIELDS(rates)
  };

  static void row(Row<fx::currency, fx::day, fx::usd> row, Partial& out) {
    auto [currency, day, usd] = row;
    out.rates[std::tuple(currency, day)].add(usd);
  }

  static Response reduce(const Args& args, const Partial& all) {
    Decimal<8, Int128> total;
    for (const auto& [key, sum] : args.sums) {
      const auto* rate = all.rates.find(key);
      if (rate == nullptr) return not_found("a day has no rate for " + std::get<0>(key));
      total.units += Int128{sum.units} * rate->value()->units;
    }
    return json({{"usd", total}});
  }
};

struct SpendInDollars : OverPeriod {
  using Args = Period;
  struct Partial {
    Tally<CurrencyDay, Sum<Money>> spend;
    TH_FIELDS(spend)
  };

  static void row(Row<payments::currency, payments::ts, payments::amount> row, Partial& out) {
    auto [currency, ts, amount] = row;
    out.spend[std::tuple(currency, std::chrono::floor<days>(ts))] += amount;
  }

  static Plan reduce(const Args& /*args*/, const Partial& all) {
    InDollars::Args next;
    for (const auto& [key, sum] : all.spend) next.sums.emplace_back(key, sum.narrow());
    return scan().run<InDollars>(next);
  }
};
TH_ROUTE("POST /usd", SpendInDollars);

// ---- Rankings

struct TopMerchants : OverPeriod {
  using Args = Page;
  struct Partial {
    Top<std::string, Sum<Money>> spend;
    TH_FIELDS(spend)
  };

  static void rank(const Args& args, Partial& out) { out.spend.skip(args.offset).keep(args.k); }

  static void row(Row<payments::merchant, payments::amount> row, Partial& out) {
    auto [merchant, amount] = row;
    out.spend[merchant] += amount;
  }

  static Response reduce(const Args& /*args*/, const Partial& all) { return json(table(all.spend, "merchant", "sum")); }
};
TH_ROUTE("POST /top", TopMerchants);

struct BottomMerchants : TopMerchants {
  static void rank(const Args& args, Partial& out) { out.spend.lowest_first().skip(args.offset).keep(args.k); }
};
TH_ROUTE("POST /bottom", BottomMerchants);

// The last week of the period against the week before.
struct Movers : TopMerchants {
  static Plan handle(const Request& /*request*/, const Args& args) {
    const Instant cut = args.to - days(7);
    return scan().windows({payments::ts.between(cut, args.to), payments::ts.between(cut - days(7), cut)});
  }

  static void rank(const Args& args, Partial& out) {
    const auto sum = out.spend.measure();
    out.spend.by(sum.in_window(0) - sum.in_window(1)).skip(args.offset).keep(args.k);
  }

  static Response reduce(const Args& /*args*/, std::span<const Partial> weeks) {
    Map<std::string, Money> rises;
    for (const auto& [merchant, sum] : weeks[0].spend) {
      rises[merchant].units = sum.narrow().units - weeks[1].spend.find(merchant)->narrow().units;
    }
    return json(table(rises, "merchant", "rise"));
  }
};
TH_ROUTE("POST /movers", Movers);

struct DisputeRates : OverPeriod {
  struct Args : Page {
    Int<0> min_count = 100;
    TH_MORE_FIELDS(Page, min_count)
  };
  struct Counts {
    Count count, disputes;
    TH_FIELDS(count, disputes)
  };
  struct Partial {
    Top<std::string, Counts> rates;
    TH_FIELDS(rates)
  };

  static void rank(const Args& args, Partial& out) {
    const auto count = out.rates.measure(&Counts::count);
    const auto disputes = out.rates.measure(&Counts::disputes);
    out.rates.by(disputes / count).having(count >= args.min_count).skip(args.offset).keep(args.k);
  }

  static void row(Row<payments::merchant, payments::status> row, Partial& out) {
    auto [merchant, status] = row;
    Counts& counts = out.rates[merchant];
    ++counts.count;
    if (status == "disputed") ++counts.disputes;
  }

  static Response reduce(const Args& /*args*/, const Partial& all) { return json(table(all.rates, "merchant")); }
};
TH_ROUTE("POST /rate", DisputeRates);

struct TopOfEachCountry : OverPeriod {
  using Args = Page;
  struct Partial {
    Top<std::tuple<std::string, std::string>, Sum<Money>> spend;
    TH_FIELDS(spend)
  };

  static void rank(const Args& args, Partial& out) { out.spend.per_group().skip(args.offset).keep(args.k); }

  static void row(Row<payments::country, payments::merchant, payments::amount> row, Partial& out) {
    auto [country, merchant, amount] = row;
    out.spend[std::tuple(country, merchant)] += amount;
  }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json(table(all.spend, "country", "merchant", "sum"));
  }
};
TH_ROUTE("POST /per-country", TopOfEachCountry);

struct MostCards : OverPeriod {
  using Args = Page;
  struct Partial {
    Top<std::string, Count> cards;
    TH_FIELDS(cards)
  };

  static void rank(const Args& args, Partial& out) { out.cards.skip(args.offset).keep(args.k); }

  static void key(Group<payments::card, payments::merchant> rows, Partial& out) {
    for (const auto& [merchant] : rows.distinct()) ++out.cards[merchant];
  }

  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json(table(all.cards, "merchant", "cards"));
  }
};
TH_ROUTE("POST /cards", MostCards);

// ---- One card, merchant or device

struct Velocity {
  struct Args {
    Instant to;
    Keys<std::string, 1> cards;
    std::optional<std::string> merchant, device;
    TH_FIELDS(to, cards, merchant, device)
  };
  struct Partial {
    Count count;
    Sum<Money> sum;
    TH_FIELDS(count, sum)
  };

  static Plan handle(const Request& /*request*/, const Args& args) {
    const auto last = [&](hours length) { return payments::ts.between(args.to - length, args.to); };
    return scan(payments::merchant == args.merchant, payments::device == args.device)
        .keys(args.cards)
        .windows({last(hours(1)), last(days(1)), last(days(90))});
  }

  static void row(Row<payments::amount> row, Partial& out) {
    auto [amount] = row;
    add_to_each(out, amount);
  }

  static Response reduce(const Args& /*args*/, std::span<const Partial> last) {
    return json({{"hour", last[0]}, {"day", last[1]}, {"90_days", last[2]}});
  }
};
TH_ROUTE("POST /velocity", Velocity);

struct LatestPayments {
  struct Args : Period {
    std::string key;  // The merchant.
    Int<1, 1000> k = 20;
    TH_MORE_FIELDS(Period, key, k)
  };
  struct Partial {
    LatestRows<payments::ts, payments::id, payments::card, payments::amount> rows;
    TH_FIELDS(rows)
  };

  static Plan handle(const Request& /*request*/, const Args& args) {
    return scan(args.filter(), payments::merchant == args.key);
  }

  static void rank(const Args& args, Partial& out) { out.rows.keep(args.k); }

  static void row(Row<payments::ts, payments::id, payments::card, payments::amount> row, Partial& out) {
    out.rows.add(row);
  }

  static Response reduce(const Args& /*args*/, const Partial& all) { return json(table(all.rows)); }
};
TH_ROUTE("POST /drill", LatestPayments);
