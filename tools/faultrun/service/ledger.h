#pragma once

// The routes over the long ledger. Their answers have the same witnesses as those of witness.h.

#include "witness.h"

namespace ledger {

using namespace tallyhost;

constexpr PartitionColumn<"faultrun_ledger.account", std::int64_t> account;
constexpr Column<"faultrun_ledger.ts", Time> ts;
constexpr Column<"faultrun_ledger.mark", std::int64_t> mark;
constexpr Column<"faultrun_ledger.bucket", std::int64_t> bucket;
constexpr Column<"faultrun_ledger.amount", std::int64_t> amount;
constexpr Column<"faultrun_ledger.fee", std::optional<std::int64_t>> fee;

// The rows that each version counted. Unlike a minimum and a maximum, this can be subtracted from.
using Versions = Tally<std::int64_t, Count>;

// `from` and `to` are microseconds since 1970.
template <std::int64_t Version, class Stage>
struct Route {
  using Args = typename witness::Window<Version>::Args;

  static Plan handle(const Request& request, Args args) {
    args.accepted = accepted_at(request);
    args.handler = Version;
    const Time from{std::chrono::microseconds(args.from)}, to{std::chrono::microseconds(*args.to)};
    return scan(ts.between(from, to), amount >= args.least, bucket == args.bucket)
        .keys(args.accounts)
        .template run<Stage>(args);
  }

  static std::vector<Json> json_versions(const Args& args, const Versions& versions) {
    std::vector<Json> all{args.handler, Version};
    for (const auto& [version, rows] : versions) all.emplace_back(version);
    return all;
  }
};

template <std::int64_t Version>
struct Tops : Route<Version, Tops<Version>> {
  using Args = typename witness::Window<Version>::Args;
  struct Partial {
    Tally<std::int64_t, witness::Marks> accounts;
    Top<std::int64_t, Sum<>> top;
    LocalTop<account, Sum<>> top_accounts;
    Versions versions;
    TH_FIELDS(accounts, top, top_accounts, versions)
  };

  static void rank(const Args& args, Partial& out) {
    out.top.keep(args.k);
    out.top_accounts.keep(args.k);
  }

  static void row(Row<account, mark, amount> row, Partial& out) {
    auto [row_account, row_mark, row_amount] = row;
    out.top_accounts[row_account] += row_amount;
    add_to_each(out.accounts[row_account], row_mark);
    out.top[witness::Window<Version>::shop_of(row_mark)] += row_amount;
    ++out.versions[Version];
  }

  static Response reduce(const Args& args, const Partial& all) {
    return json({{"tag", args.tag},
                 {"accepted", args.accepted},
                 {"versions", Tops::json_versions(args, all.versions)},
                 {"accounts", all.accounts},
                 {"top", table(all.top, "shop", "sum")},
                 {"top_accounts", table(all.top_accounts, "account", "sum")}});
  }
};

template <std::int64_t Version>
struct Summary : Route<Version, Summary<Version>> {
  using Args = typename witness::Window<Version>::Args;
  struct Partial {
    Tally<std::int64_t, witness::Marks> accounts;
    Min<> least;
    Max<> most;
    Versions versions;
    TH_FIELDS(accounts, least, most, versions)
  };

  static void row(Row<account, mark, amount> row, Partial& out) {
    auto [row_account, row_mark, row_amount] = row;
    add_to_each(out.accounts[row_account], row_mark);
    out.least.add(row_amount);
    out.most.add(row_amount);
    ++out.versions[Version];
  }

  static Response reduce(const Args& args, const Partial& all) {
    return json({{"tag", args.tag},
                 {"accepted", args.accepted},
                 {"versions", Summary::json_versions(args, all.versions)},
                 {"accounts", all.accounts},
                 {"extremes", std::vector<Json>{all.least, all.most}}});
  }
};

// Ranks accounts by their least fee. Most rows have none, so some accounts have no value to rank by.
template <std::int64_t Version>
struct Fees : Route<Version, Fees<Version>> {
  using Args = typename witness::Window<Version>::Args;
  struct Partial {
    Tally<std::int64_t, witness::Marks> accounts;
    LocalTop<account, Min<>> fees;
    Versions versions;
    TH_FIELDS(accounts, fees, versions)
  };

  static void rank(const Args& args, Partial& out) { out.fees.keep(args.k); }

  static void row(Row<account, mark, fee> row, Partial& out) {
    auto [row_account, row_mark, row_fee] = row;
    add_to_each(out.accounts[row_account], row_mark);
    out.fees[row_account].add(row_fee);
    ++out.versions[Version];
  }

  static Response reduce(const Args& args, const Partial& all) {
    return json({{"tag", args.tag},
                 {"accepted", args.accepted},
                 {"versions", Fees::json_versions(args, all.versions)},
                 {"accounts", all.accounts},
                 {"fees", table(all.fees, "account", "fee")}});
  }
};

}  // namespace ledger
