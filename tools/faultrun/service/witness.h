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

enum class Mode : std::uint8_t { separate, combined, cached };

struct Marks {
  Count count;
  Sum<> sum;
  TH_FIELDS(count, sum)
};

template <std::int64_t Version, Mode How>
struct Census {
  static constexpr bool combine = How != Mode::separate;
  static constexpr bool additive = How == Mode::cached;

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
    return scan().keys(args.accounts).template run<Census>(args);
  }

  static std::int64_t partition_args(const Args& args) { return args.k; }

  static void partition(std::int64_t k, Rows<account, mark, bucket, amount> rows, Partial& out) {
    out.oldest.add(Version);
    out.newest.add(Version);
    out.top.keep(k);
    for (auto [row_account, row_mark, row_bucket, row_amount] : rows) {
      add_to_each(out.accounts[row_account], row_mark);
      out.top[row_bucket] += row_amount;
    }
  }

  static Response reduce(const Args& args, const Partial& all) {
    return json({{"tag", args.tag},
                 {"accepted", args.accepted},
                 {"versions", json_versions(args, all)},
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

  static std::vector<Json> json_versions(const Args& args, const Partial& all) {
    return {args.handler, all.oldest, all.newest, Version};
  }
};

// The same of the rows that pass some filters. It ranks so many keys that hosts do not tell them all.
template <std::int64_t Version>
struct Window {
  static constexpr bool additive = true;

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

  static std::int64_t partition_args(const Args& args) { return args.k; }

  // One of 1,024, and more often a small one.
  static std::int64_t shop_of(std::int64_t row_mark) { return (row_mark % 1024) >> (row_mark / 1024 % 4); }

  static void partition(std::int64_t k, Rows<account, mark, amount> rows, Partial& out) {
    out.oldest.add(Version);
    out.newest.add(Version);
    out.top.keep(k);
    out.top_accounts.keep(k);
    for (auto [accounts, marks, amounts] : rows.chunks()) {
      out.top_accounts.add(accounts, amounts);
      for (std::size_t row = 0; row < marks.size(); ++row) {
        add_to_each(out.accounts[accounts[row]], marks[row]);
        out.top[shop_of(marks[row])] += amounts[row];
      }
    }
  }

  static Response reduce(const Args& args, const Partial& all) {
    return json({{"tag", args.tag},
                 {"accepted", args.accepted},
                 {"versions", std::vector<Json>{args.handler, all.oldest, all.newest, Version}},
                 {"accounts", all.accounts},
                 {"top", table(all.top, "shop", "sum")},
                 {"top_accounts", table(all.top_accounts, "account", "sum")}});
  }
};

}  // namespace witness
