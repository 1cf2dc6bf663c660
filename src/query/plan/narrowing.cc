#include "query/plan/narrowing.h"

#include <numeric>

#include "query/plan/flow.h"
#include "query/run/buckets.h"

namespace th::query {
namespace {

constexpr int kMostRounds = 16;
// A round is meant to send one pair of a group and a bucket for so many bytes of its cap.
constexpr std::uint64_t kBytesOfABucket = 400;
constexpr std::int64_t kLeastPieces = 4;
// With more, most groups are small, and send their values.
constexpr std::size_t kMostSegments = 16'000;

// Buckets this many ranks from a percentile are split too, so that writes seldom move it out of them.
Int128 margin_of(Int128 rows) { return std::min<Int128>(rows / 256, 64 + rows / 100'000); }

// One bucket of one group, as a round has counted it.
struct Counted {
  std::int64_t group = 0;  // Its hash.
  Buckets::Bucket bucket;
  Int128 rows = 0;
  bool is_near = false;  // To a percentile.
};

// The search for the percentiles of one term.
class Search {
 public:
  Search(TermId value, Type type) : value_(value), type_(type) {}

  void add(std::size_t aggregate, Pick pick) {
    aggregates_.push_back(aggregate);
    picks_.push_back(pick);
  }

  // Puts the buckets of the next round in the place of the values.
  Result<> prepare(Terms& terms, Block& block, TermId group) const {
    const TermId term =
        sends_values_
            ? value_
            : TH_TRY(terms.call(Function::bucket, {value_, group}, "a percentile", {.type = type_, .list = segments_}));
    for (const std::size_t aggregate : aggregates_) block.aggregates[aggregate].aggregate.term = term;
    return {};
  }

  // The last column of the rows has each group's hash. Gives whether every percentile has a bucket to itself.
  Result<bool> learn(const Relation& rows, const GroupPlan& plan, std::uint64_t call_bytes) {
    if (sends_values_) return true;
    const GroupPlan::Aggregate& own = plan.aggregates[aggregates_[0]];
    TH_TRY(check_values(rows[own.column]));
    std::vector<Counted> counted;
    bool is_found = true;
    for (const std::vector<Row>& members : groups_of(rows, plan)) {
      const std::size_t first = counted.size();
      count(rows, own, members, counted);
      is_found &= mark(std::span(counted).subspan(first));
    }
    if (!is_found) split(counted, static_cast<std::int64_t>(call_bytes / kBytesOfABucket));
    return is_found;
  }

 private:
  // By the keys themselves, so that equal hashes could cost rounds, but no answer.
  static std::vector<std::vector<Row>> groups_of(const Relation& rows, const GroupPlan& plan) {
    std::vector<std::vector<Row>> groups;
    std::multimap<Int128, std::size_t> by_hash;
    for (Row row = 0; row < rows.rows; ++row) {
      const Int128 hash = rows.columns.back()->cells[row];
      const auto [first, last] = by_hash.equal_range(hash);
      auto found = std::find_if(first, last, [&](const auto& known) {
        return std::ranges::all_of(
            plan.keys, [&](auto key) { return is_same(rows[key], row, rows[key], groups[known.second][0]); });
      });
      if (found == last) {
        found = by_hash.emplace(hash, groups.size());
        groups.emplace_back();
      }
      groups[found->second].push_back(row);
    }
    return groups;
  }

  void count(const Relation& rows, const GroupPlan::Aggregate& own, std::span<const Row> members,
             std::vector<Counted>& out) const {
    const Values& values = rows[own.column];
    std::map<std::int64_t, Int128> by_value;
    for (const Row row : members) {
      if (values.flags[row] == 0)
        by_value[static_cast<std::int64_t>(values.cells[row])] += own.weights ? rows[*own.weights].cells[row] : 1;
    }
    const auto group = static_cast<std::int64_t>(rows.columns.back()->cells[members[0]]);
    for (const auto& [value, count] : by_value)
      out.push_back({group, Buckets(segments_, type_).of(group, value), count});
  }

  bool mark(std::span<Counted> group) const {
    Int128 rows = 0;
    for (const Counted& each : group) rows += each.rows;
    bool is_found = true;
    for (const Pick pick : picks_) {
      const Int128 rank = pick.rank_among(rows);
      for (Int128 below = 0; Counted & each : group) {
        const auto is_within = [&](Int128 margin) {
          return rank + margin >= below && rank - margin < below + each.rows;
        };
        each.is_near |= is_within(margin_of(rows));
        is_found &= !is_within(0) || each.bucket.ignored_bits == 0;
        below += each.rows;
      }
    }
    return is_found;
  }

  void split(std::vector<Counted>& counted, std::int64_t wanted) {
    const auto is_to_split = [](const Counted& each) { return each.is_near && each.bucket.ignored_bits != 0; };
    const std::int64_t share = std::max(wanted / std::ranges::count_if(counted, is_to_split), kLeastPieces);
    const auto finer_bits = [&](const Counted& each) -> std::int64_t {
      if (each.rows <= share) return 0;
      if (each.bucket.ignored_bits == Buckets::kWholeSegment) return Buckets::kUsual;
      return std::max<std::int64_t>(each.bucket.ignored_bits + 1 - std::bit_width<std::uint64_t>(share), 0);
    };
    std::ranges::sort(counted, {}, [](const Counted& each) { return std::pair(each.group, each.bucket.least); });
    segments_.clear();
    for (const Counted& each : counted) {
      const std::int64_t bits = each.is_near ? finer_bits(each) : Buckets::kWholeSegment;
      if (segments_.empty() || segments_.end()[-3] != each.group || segments_.back() != bits)
        segments_.insert(segments_.end(), {each.group, each.bucket.least, bits});
    }
    sends_values_ = segments_.size() / 3 > kMostSegments;
  }

  TermId value_;
  Type type_;
  std::vector<std::size_t> aggregates_;  // Of the block.
  std::vector<Pick> picks_;
  std::vector<std::int64_t> segments_;
  bool sends_values_ = false;
};

std::map<TermId, Search> searches_of(Context& context, const Block& block) {
  std::map<TermId, Search> searches;
  if (context.level < kPartitionLevel || block.sources.size() != 1 || !block.sources[0].is_stored()) return searches;
  for (std::size_t at = 0; at < block.aggregates.size(); ++at) {
    const Aggregate& aggregate = block.aggregates[at].aggregate;
    const Type type = context.terms.type(aggregate.term);
    if (aggregate.fold == Fold::percentile && type.kind != Kind::text && !context.is_split(aggregate.term))
      searches.try_emplace(aggregate.term, aggregate.term, type).first->second.add(at, aggregate.pick);
  }
  return searches;
}

Result<TermId> hash_of(Terms& terms, std::span<const TermId> keys) {
  TermId hash = TH_TRY(terms.integer(0));
  for (const TermId key : keys) {
    const TermId of_null = TH_TRY(terms.call(Function::hash, {hash, TH_TRY(terms.integer(1))}, "a percentile"));
    hash = TH_TRY(terms.coalesce(TH_TRY(terms.call(Function::hash, {key, hash}, "a percentile")), of_null));
  }
  return hash;
}

}  // namespace

Result<Grouping> narrow_percentiles(Context& context, Block& block, absl::FunctionRef<Result<Grouping>()> group) {
  std::map<TermId, Search> searches = searches_of(context, block);
  if (searches.empty()) return group();
  const TermId hash = TH_TRY(hash_of(context.terms, block.keys));
  for (int round = 0; round < kMostRounds; ++round) {
    for (const auto& [value, search] : searches) TH_TRY(search.prepare(context.terms, block, hash));
    Grouping grouping = TH_TRY(group());
    std::vector<TermId> columns = grouping.rows.columns;
    columns.push_back(hash);
    grouping.rows = TH_TRY(project(context, std::move(grouping.rows), columns));
    const Relation* const rows = context.surroundings.rows_of(grouping.rows.tree);
    if (rows == nullptr) return grouping;
    bool are_found = true;
    for (auto& [value, search] : searches)
      are_found &= TH_TRY(search.learn(*rows, grouping.plan, context.surroundings.call_bytes()));
    grouping.rows.tree = make_tree(*rows);
    if (are_found) return grouping;
  }
  return fail(Code::budget, "plans", "a percentile was not found in {} rounds, as writes kept moving it", kMostRounds);
}

bool is_narrowed(const Term& term) { return is_call(term, Function::bucket) && !term.list.empty(); }

}  // namespace th::query
