// The service that simulated clients call. Its answers show which writes they counted (see sim/ledger.h).
// With AUDIT_WIDE its partial has another layout, and its function is a `key` and no `row`.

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

  static Plan handle(const Request& request, Args args) {
    args.accepted = accepted_at(request);
    return scan(marks::ts >= args.from, marks::amount >= args.least_amount).keys(args.accounts).run<Audit>(args);
  }

  static void rank(const Args& args, Partial& out) {
    if (args.k == 0) return;
    out.top.keep(args.k);
    out.top_accounts.keep(args.k);
  }

  static void add_mark(std::int64_t mark, auto& out) {
    auto& word = out.words[mark / kMarksPerWord];
    ++word.count;
    word.bits += std::int64_t{1} << (mark % kMarksPerWord);
  }

#ifdef AUDIT_WIDE
  static bool key_args(const Args& args) { return args.k > 0; }
  static void key(bool ranks, Group<marks::account, marks::mark, marks::bucket, marks::amount> rows, Partial& out) {
    for (auto [mark, bucket, amount] : rows) {
      ++out.rows;
      add_mark(mark, out);
      if (!ranks) continue;
      out.top[bucket] += amount;
      out.top_accounts[rows.key()] += amount;
    }
  }
#else
  static bool row_args(const Args& args) { return args.k > 0; }
  static void row(bool ranks, Row<marks::account, marks::mark, marks::bucket, marks::amount> row, Partial& out) {
    auto [account, mark, bucket, amount] = row;
    add_mark(mark, out);
    if (!ranks) return;
    out.top[bucket] += amount;
    out.top_accounts[account] += amount;
  }
#endif

  static Response reduce(const Args& args, const Partial& all) {
    return json(
        {{"accepted", args.accepted}, {"words", table(all.words, "index")}, {"top", table(all.top, "bucket", "sum")}, {"top_accounts", table(all.top_accounts, "account", "sum")}});
  }
};
TH_ROUTE("POST /audit", Audit);

// The same rows under declared rankings, and in a second window those of the later half of the hour. The words of the
// first window decide every ranking, so they also show whether both windows saw one snapshot.
struct Contest {
  using Args = Audit::Args;
  struct Word {
    Count count;
    Sum<> bits;
    Max<> last_even;  // Of the marks. The row that has it cannot be subtracted.
    TH_FIELDS(count, bits, last_even)
  };
  struct Totals {
    Sum<> sum;
    Count count;
    TH_FIELDS(sum, count)
  };
  struct Partial {
    Tally<std::int64_t, Word> words;
    Top<std::int64_t, Totals> top;
    LocalTop<marks::account, Sum<>> top_accounts;
    TH_FIELDS(words, top, top_accounts)
  };

  static Plan handle(const Request& request, Args args) {
    args.accepted = accepted_at(request);
    return scan(marks::ts >= args.from, marks::amount >= args.least_amount)
        .keys(args.accounts)
        .windows({Filter{}, marks::ts >= parse_time("2026-01-01T00:30:00Z")})
        .run<Contest>(args);
  }

  // As Ledger::check_declared().
  static void rank(const Args& args, Partial& out) {
    const auto sum = out.top.measure();
    const auto count = out.top.measure(&Totals::count);
    if (args.k % 2 == 0) out.top.by(sum - sum.in_window(1));
    if (args.k % 2 == 1) out.top.by(sum / count.in_window(1)).having(count >= 2);
    out.top.keep(args.k);
    out.top_accounts.lowest_first().keep(args.k);
  }

  static void row(Row<marks::account, marks::mark, marks::bucket, marks::amount> row, Partial& out) {
    auto [account, mark, bucket, amount] = row;
    Audit::add_mark(mark, out);
    if (mark % 2 == 0) out.words[mark / Audit::kMarksPerWord].last_even.add(mark);
    add_to_each(out.top[bucket], amount);
    out.top_accounts[account] += amount;
  }

  static Response reduce(const Args& args, std::span<const Partial> windows) {
    const Partial& all = windows[0];
    return json({{"accepted", args.accepted},
                 {"words", table(all.words, "index")},
                 {"top", table(all.top, "bucket")},
                 {"top_accounts", table(all.top_accounts, "account", "sum")}});
  }
};
TH_ROUTE("POST /contest", Contest);

template <class Stage>
struct OverMarks {
  using Args = Audit::Args;

  static Plan handle(const Request& request, Args args) {
    args.accepted = accepted_at(request);
    return scan(marks::ts >= args.from, marks::amount >= args.least_amount).keys(args.accounts).run<Stage>(args);
  }
};

// The best buckets among the even marks, and among the odd ones.
struct PerGroup : OverMarks<PerGroup> {
  struct Partial {
    Tally<std::int64_t, Audit::Word> words;
    Top<std::tuple<std::int64_t, std::int64_t>, Sum<>> top;
    TH_FIELDS(words, top)
  };

  static void rank(const Args& args, Partial& out) { out.top.per_group().keep(args.k); }

  static void row(Row<marks::mark, marks::bucket, marks::amount> row, Partial& out) {
    auto [mark, bucket, amount] = row;
    Audit::add_mark(mark, out);
    out.top[std::tuple(mark % 2, bucket)] += amount;
  }

  static Response reduce(const Args& args, const Partial& all) {
    return json({{"accepted", args.accepted},
                 {"words", table(all.words, "index")},
                 {"top", table(all.top, "group", "bucket", "sum")}});
  }
};
TH_ROUTE("POST /per-group", PerGroup);

// The table is its own reference: the label of a bucket is that of the row whose mark has the bucket's number. So every
// write changes a piece, and the words show which labels the call had to see.
struct Via : OverMarks<Via> {
  static constexpr Budget budget{.call_bytes = 1 << 20};  // For a label of each row.

  struct Partial {
    Tally<std::int64_t, Audit::Word> words;
    TallyVia<marks::mark, marks::bucket> sums;
    TH_FIELDS(words, sums)
  };

  static void row(Row<marks::mark, marks::bucket, marks::amount> row, Partial& out) {
    auto [mark, bucket, amount] = row;
    Audit::add_mark(mark, out);
    out.sums[bucket] += amount;
  }

  static Response reduce(const Args& args, const Partial& all) {
    return json({{"accepted", args.accepted},
                 {"words", table(all.words, "index")},
                 {"top", table(all.sums.value(), "bucket", "sum")}});
  }
};
TH_ROUTE("POST /via", Via);

// It has no words, or hosts would read all rows.
struct Latest : OverMarks<Latest> {
  struct Partial {
    LatestRows<marks::ts, marks::mark> rows;
    TH_FIELDS(rows)
  };

  static void rank(const Args& args, Partial& out) { out.rows.keep(args.k); }
  static void row(Row<marks::ts, marks::mark> row, Partial& out) { out.rows.add(row); }

  static Response reduce(const Args& args, const Partial& all) {
    return json({{"accepted", args.accepted}, {"latest", table(all.rows)}});
  }
};
TH_ROUTE("POST /latest", Latest);
