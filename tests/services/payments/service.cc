// Routes for the tests of stages that do not add up, of shortcuts and calls under faults.

#include <tallyhost/service.h>

#include <array>
#include <deque>
#include <map>

using namespace tallyhost;

constexpr PartitionColumn<"pay.account", std::int64_t> account;
constexpr Column<"pay.ts", std::int64_t> ts;
constexpr Column<"pay.amount", std::int64_t> amount;
constexpr Column<"pay.card", std::int64_t> card;
constexpr Column<"pay.payee", std::string> payee;
constexpr Column<"pay.disputed", bool> disputed;

struct Window {
  std::int64_t from, to;
  TH_FIELDS(from, to)
};

// The accounts with at least this many disputes do not add up. With `Mixed` they are counted into the
// same member as the payments.
template <int Least, bool Mixed = false>
struct InDispute {
  using Args = Window;
  struct Partial {
    Count payments, accounts;
    TH_FIELDS(payments, accounts)
  };
  static constexpr bool additive = true;  // It is wrong, and is not read.
  static Plan handle(const Request&, const Args& args) { return scan(ts.between(args.from, args.to)); }
  static void partition(Rows<account, disputed> rows, Partial& out) {
    std::map<std::int64_t, int> seen;
    for (auto [who, is_disputed] : rows) {
      ++out.payments;
      if (Mixed) ++out.accounts;
      if (is_disputed && ++seen[who] == Least) ++out.accounts;
    }
  }
  static Response reduce(const Args&, const Partial& all) {
    return json(all.accounts.value() - (Mixed ? all.payments.value() : 0));
  }
};
TH_ROUTE("POST /disputed-once", InDispute<1>);
TH_ROUTE("POST /disputed-thrice", InDispute<3>);
TH_ROUTE("POST /disputed-mixed", InDispute<1, true>);

struct DisputesOfACard : InDispute<1, true> {
  struct Args {
    std::int64_t from, to, card;
    TH_FIELDS(from, to, card)
  };
  static NoArgs partition_args(const Args&) { return {}; }
  static Plan handle(const Request&, const Args& args) {
    return scan(ts.between(args.from, args.to), card == args.card);
  }
  static Response reduce(const Args&, const Partial& all) { return InDispute::reduce({}, all); }
};
TH_ROUTE("POST /disputed-card", DisputesOfACard);

// It has the memory for a slice, and not for a whole partition.
struct Hoarder : InDispute<1> {
  static constexpr Budget budget{.memory_bytes = 12 << 20};
  static void partition(Rows<account, disputed> rows, Partial& out) {
    std::deque<std::array<std::int64_t, 64>> hoard;
    for (auto [who, is_disputed] : rows) hoard.push_back({who, is_disputed ? 1 : 0});
    std::map<std::int64_t, int> seen;
    for (const auto& row : hoard) {
      ++out.payments;
      if (row[1] != 0 && ++seen[row[0]] == 1) ++out.accounts;
    }
  }
};
TH_ROUTE("POST /hoarded-once", Hoarder);

// Few rows or none add to its second member.
struct Disputes {
  using Args = Window;
  struct Partial {
    Count payments, disputes;
    TH_FIELDS(payments, disputes)
  };
  static Plan handle(const Request&, const Args& args) { return scan(ts.between(args.from, args.to)); }
  static void row(Row<disputed> row, Partial& out) {
    auto [is_disputed] = row;
    ++out.payments;
    if (is_disputed) ++out.disputes;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.disputes); }
};
TH_ROUTE("POST /disputes", Disputes);

struct RowHoarder : Disputes {
  static constexpr Budget budget = Hoarder::budget;
  static void row(Row<account, disputed> row, Partial& out) {
    auto [who, is_disputed] = row;
    std::deque<std::array<std::int64_t, 64>> hoard;
    hoard.push_back({who, is_disputed ? 1 : 0});
    ++out.payments;
    if (hoard.front()[1] != 0) ++out.disputes;
  }
};
TH_ROUTE("POST /hoarded", RowHoarder);

struct Paid {
  struct Args {
    std::vector<std::string> payees;
    TH_FIELDS(payees)
  };
  struct Partial {
    Sum<> total;
    TH_FIELDS(total)
  };
  static Plan handle(const Request&, const Args& args) { return scan(payee.in(args.payees)); }
  static void row(Row<amount> row, Partial& out) {
    auto [paid] = row;
    out.total += paid;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.total); }
};
TH_ROUTE("POST /paid", Paid);

// Every host sends its whole tally.
template <std::uint64_t CallBytes>
struct Payees {
  using Args = NoArgs;
  struct Partial {
    Tally<std::string, Sum<>> spend;
    TH_FIELDS(spend)
  };
  static constexpr Budget budget{.call_bytes = CallBytes};
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void row(Row<payee, amount> row, Partial& out) {
    auto [name, paid] = row;
    out.spend[name] += paid;
  }
  static Response reduce(const Args&, const Partial& all) { return json(all.spend.size()); }
};
TH_ROUTE("POST /payees", Payees<0>);
TH_ROUTE("POST /few-payees", Payees<140'000>);

struct TopCard {
  using Args = NoArgs;
  struct Partial {
    Top<std::int64_t, Sum<>> spend;
    TH_FIELDS(spend)
  };
  static constexpr Budget budget{.keys = 11'000};
  static Plan handle(const Request&, const Args&) { return scan(); }
  static void rank(const Args&, Partial& out) { out.spend.keep(1); }
  static void row(Row<card, amount> row, Partial& out) {
    auto [which, paid] = row;
    out.spend[which] += paid;
  }
  static Response reduce(const Args&, const Partial& all) { return json(table(all.spend, "card", "sum")); }
};
TH_ROUTE("POST /top-card", TopCard);

struct TopCardWithAccounts {
  using Args = Window;
  struct Value {
    Sum<> spend;
    ApproxDistinct accounts;
    TH_FIELDS(spend, accounts)
  };
  struct Partial {
    Top<std::int64_t, Value> top;
    TH_FIELDS(top)
  };
  static Plan handle(const Request&, const Args& args) { return scan(ts.between(args.from, args.to)); }
  static void rank(const Args&, Partial& out) { out.top.keep(1); }
  static void row(Row<account, card, amount> row, Partial& out) {
    auto [who, which, spent] = row;
    Value& value = out.top[which];
    value.spend += spent;
    value.accounts += who;
  }
  static Response reduce(const Args&, const Partial& all) { return json(table(all.top, "card")); }
};
TH_ROUTE("POST /top-card-with-accounts", TopCardWithAccounts);

struct Secret {
  using Args = NoArgs;
  static Response handle(const Request& request, const Args&) { return json(accepted_at(request)); }
};
TH_ROUTE("POST /secret", Secret);
