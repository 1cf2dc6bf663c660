#pragma once

// The service of the fault run. An answer shows what it counted of each account, which version ran each step, and when
// the call was accepted, so that two runs of one call never give the same bytes.

#include <tallyhost/service.h>

namespace witness {

using namespace tallyhost;

constexpr PartitionColumn<"faultrun_rows.account", std::int64_t> account;
constexpr Column<"faultrun_rows.mark", std::int64_t> mark;
constexpr Column<"faultrun_rows.bucket", std::int64_t> bucket;
constexpr Column<"faultrun_rows.amount", std::int64_t> amount;

enum class Mode : std::uint8_t { separate, combined, cached };

template <std::int64_t Version, Mode How>
struct Census {
  static constexpr bool combine = How != Mode::separate;
  static constexpr bool additive = How == Mode::cached;

  struct Args {
    std::string tag;
    Keys<std::int64_t, 10'000> accounts;
    Int<1, 1000> k = 1000;
    std::optional<Time> accepted;
    std::optional<std::int64_t> handler;
    TH_FIELDS(tag, accounts, k, accepted, handler)
  };
  struct Marks {
    Count count;
    Sum<> sum;
    TH_FIELDS(count, sum)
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
                 {"top", table(all.top, "bucket", "sum")}});
  }

  static std::vector<Json> json_versions(const Args& args, const Partial& all) {
    return {args.handler, all.oldest, all.newest, Version};
  }
};

}  // namespace witness
