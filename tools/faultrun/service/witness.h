#pragma once

// The service of the fault run. An answer shows what it counted of each account, which version ran each step, and when
// the call was accepted, so that two runs of one call never give the same bytes.

#include <tallyhost/service.h>

namespace witness {

using namespace tallyhost;

constexpr PartitionColumn<"faultrun_rows.account", std::int64_t> account;
constexpr Column<"faultrun_rows.id", std::int64_t> id;
constexpr Column<"faultrun_rows.mark", std::int64_t> mark;
constexpr Column<"faultrun_rows.bucket", std::int64_t> bucket;
constexpr Column<"faultrun_rows.amount", std::int64_t> amount;

// A row() or key() does not run without rows, so then there is no version of it.
template <class Partial>
std::vector<Json> json_versions(std::optional<std::int64_t> handler, const Partial& all, std::int64_t reducer,
                                bool runs_without_rows) {
  if (all.accounts.empty() && !runs_without_rows) return {handler, reducer};
  return {handler, all.oldest, all.newest, reducer};
}

struct Marks {
  Count count;
  Sum<> sum;
  TH_FIELDS(count, sum)
};

// The same question in each of the three shapes.
template <std::int64_t Version, class Stage>
struct Census {
  struct Args {
    std::string tag;
    Keys<std::int64_t, 10'000> accounts;
    Int<1, 1000> k = 1000;
    Int<0, 100'000> pad = 0;
    std::optional<Time> accepted;
    std::optional<std::int64_t> handler;
    TH_FIELDS(tag, accounts, k, pad, accepted, handler)
  };
  struct Partial {
    Tally<std::int64_t, Marks> accounts;
    Top<std::int64_t, Sum<>> top;
    Min<> oldest;
    Max<> newest;
    TH_FIELDS(accounts, top, oldest, newest)
  };

  static Plan handle(const Request& request, Args args) {
    args.accepted = accepted_at(request);
    args.handler = Version;
    return scan().keys(args.accounts).template run<Stage>(args);
  }

  static void rank(const Args& args, Partial& out) { out.top.keep(args.k); }

  static void sign(Partial& out) {
    out.oldest.add(Version);
    out.newest.add(Version);
  }

  static void count(std::int64_t row_account, std::int64_t row_mark, std::int64_t row_bucket, std::int64_t row_amount,
                    Partial& out) {
    add_to_each(out.accounts[row_account], row_mark);
    out.top[row_bucket] += row_amount;
  }

  static Response reduce(const Args& args, const Partial& all) {
    return json({{"tag", args.tag},
                 {"accepted", args.accepted},
                 {"versions", json_versions(
                                  args.handler, all, Version, requires { &Stage::partition; })},
                 {"accounts", all.accounts},
                 {"top", table(all.top, "bucket", "sum")},
                 {"pad", padding(args)}});
  }

  // Counts up from the time of the call, so that a piece out of place, or of another run, shows.
  static std::vector<std::int64_t> padding(const Args& args) {
    std::vector<std::int64_t> numbers;
    for (std::int64_t at = 0; at < args.pad; ++at) numbers.push_back(args.accepted->time_since_epoch().count() + at);
    return numbers;
  }
};

template <std::int64_t Version>
struct ByPartition : Census<Version, ByPartition<Version>> {
  using Base = Census<Version, ByPartition>;

  static void partition(Rows<account, mark, bucket, amount> rows, typename Base::Partial& out) {
    Base::sign(out);
    for (auto [row_account, row_mark, row_bucket, row_amount] : rows) {
      Base::count(row_account, row_mark, row_bucket, row_amount, out);
    }
  }
};

template <std::int64_t Version>
struct ByKey : Census<Version, ByKey<Version>> {
  using Base = Census<Version, ByKey>;

  static void key(Group<account, mark, bucket, amount> rows, typename Base::Partial& out) {
    Base::sign(out);
    for (auto [row_mark, row_bucket, row_amount] : rows) Base::count(rows.key(), row_mark, row_bucket, row_amount, out);
  }
};

template <std::int64_t Version>
struct ByRow : Census<Version, ByRow<Version>> {
  using Base = Census<Version, ByRow>;

  static void row(Row<account, mark, bucket, amount> row, typename Base::Partial& out) {
    auto [row_account, row_mark, row_bucket, row_amount] = row;
    Base::sign(out);
    Base::count(row_account, row_mark, row_bucket, row_amount, out);
  }
};

// The same of the rows that pass some filters. It ranks so many keys that hosts do not tell them all.
template <std::int64_t Version>
struct Window {
  struct Args {
    std::string tag;
    Keys<std::int64_t, 10'000> accounts;
    Int<1, 1000> k = 1;
    std::int64_t from;
    std::optional<std::int64_t> to;
    std::optional<std::int64_t> least;
    std::optional<std::int64_t> bucket;
    std::optional<Time> accepted;
    std::optional<std::int64_t> handler;
    TH_FIELDS(tag, accounts, k, from, to, least, bucket, accepted, handler)
  };
  struct Partial {
    Tally<std::int64_t, Marks> accounts;
    Top<std::int64_t, Sum<>> top;
    LocalTop<account, Sum<>> top_accounts;
    Min<> oldest;
    Max<> newest;
    TH_FIELDS(accounts, top, top_accounts, oldest, newest)
  };

  static Plan handle(const Request& request, Args args) {
    args.accepted = accepted_at(request);
    args.handler = Version;
    return scan(id >= args.from, id < args.to, amount >= args.least, bucket == args.bucket)
        .keys(args.accounts)
        .template run<Window>(args);
  }

  // One of 1,024, and more often a small one.
  static std::int64_t shop_of(std::int64_t row_mark) { return (row_mark % 1024) >> (row_mark / 1024 % 4); }

  static void rank(const Args& args, Partial& out) {
    out.top.keep(args.k);
    out.top_accounts.keep(args.k);
  }

  static void row(Row<account, mark, amount> row, Partial& out) {
    auto [row_account, row_mark, row_amount] = row;
    out.oldest.add(Version);
    out.newest.add(Version);
    out.top_accounts[row_account] += row_amount;
    add_to_each(out.accounts[row_account], row_mark);
    out.top[shop_of(row_mark)] += row_amount;
  }

  static Response reduce(const Args& args, const Partial& all) {
    return json({{"tag", args.tag},
                 {"accepted", args.accepted},
                 {"versions", json_versions(args.handler, all, Version, false)},
                 {"accounts", all.accounts},
                 {"top", table(all.top, "shop", "sum")},
                 {"top_accounts", table(all.top_accounts, "account", "sum")}});
  }
};

}  // namespace witness
