// The service that simulated clients call. Its answers show which writes they counted (see sim/ledger.h).
// With AUDIT_WIDE its partial has another layout, and each partition gets its own instance.

#include <tallyhost/service.h>

using namespace tallyhost;

namespace marks {
constexpr PartitionColumn<"marks.account", std::int64_t> account;
constexpr Column<"marks.ts", Time> ts;
constexpr Column<"marks.mark", std::int64_t> mark;
constexpr Column<"marks.bucket", std::int64_t> bucket;
constexpr Column<"marks.amount", std::int64_t> amount;
}  // namespace marks

struct Audit {
  static constexpr std::int64_t kMarksPerWord = 56;

  struct Args {
    Keys<std::int64_t, 100> accounts;
    Int<0, 100> k = 0;
    std::optional<Time> accepted;  // Set by the handler, so that two runs of one call never give the same bytes.
    std::optional<std::int64_t> least_amount;
    std::optional<Time> from;
    TH_FIELDS(accounts, k, accepted, least_amount, from)
  };
  struct Word {
    Count count;
    Sum<> bits;
    TH_FIELDS(count, bits)
  };
  struct Partial {
    Tally<std::int64_t, Word> words;
    Top<std::int64_t, Sum<>> top;
    LocalTop<marks::account, Sum<>> top_accounts;
#ifdef AUDIT_WIDE
    Count rows;
    TH_FIELDS(rows, top, words, top_accounts)
#else
    TH_FIELDS(words, top, top_accounts)
#endif
  };
#ifndef AUDIT_WIDE
  static constexpr bool additive = true;
#endif
  static std::int64_t partition_args(const Args& args) { return args.k; }

  static Plan handle(const Request& request, Args args) {
    args.accepted = accepted_at(request);
    return scan(marks::ts >= args.from, marks::amount >= args.least_amount).keys(args.accounts).run<Audit>(args);
  }

  static void partition(std::int64_t k, Rows<marks::account, marks::mark, marks::bucket, marks::amount> rows,
                        Partial& out) {
    if (k > 0) {
      out.top.keep(k);
      out.top_accounts.keep(k);
    }
    for (auto [accounts, marks, buckets, amounts] : rows.chunks()) {
      if (k > 0) out.top_accounts.add(accounts, amounts);
      for (std::size_t row = 0; row < marks.size(); ++row) {
        Word& word = out.words[marks[row] / kMarksPerWord];
        ++word.count;
        word.bits += std::int64_t{1} << (marks[row] % kMarksPerWord);
        if (k > 0) out.top[buckets[row]] += amounts[row];
#ifdef AUDIT_WIDE
        ++out.rows;
#endif
      }
    }
  }

  static Response reduce(const Args& args, const Partial& all) {
    return json(
        {{"accepted", args.accepted}, {"words", table(all.words, "index")}, {"top", table(all.top, "bucket", "sum")}, {"top_accounts", table(all.top_accounts, "account", "sum")}});
  }
};
TH_ROUTE("POST /audit", Audit);
