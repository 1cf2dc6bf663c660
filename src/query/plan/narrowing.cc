#include "query/plan/narrowing.h"

#include <numeric>

#include "query/plan/flow.h"
#include "query/run/buckets.h"

namespace th::query {
namespace {

constexpr int kMostRounds = 16;
// Most searches end within these. Later rounds also ask for each bucket's extremes, as it may have a single value.
constexpr int kPlainRounds = 2;
// A round is meant to send one pair of a group and a bucket for so many bytes of its cap.
constexpr std::uint64_t kBytesOfABucket = 400;
constexpr std::int64_t kLeastPieces = 4;
// With more, most groups are small, and send their values if those are sure to fit. With the second they do anyway.
constexpr std::size_t kUsualSegments = 16'000;
constexpr std::size_t kMostSegments = 100'000;
constexpr std::int64_t kValuesOfABucket = 8;  // That take as many bytes.

// How far from a percentile, in margins, the buckets of a group that is being written grow step by step.
constexpr std::int64_t kReach = 16;

// One bucket of one group, as a round has counted it.
struct Counted {
  Buckets::Bucket bucket;
  std::int64_t rows = 0;
  std::uint64_t spread = UINT64_MAX;  // From its least value to its greatest, if the round has asked.
  std::int64_t distance = INT64_MAX;  // In ranks, from the nearest percentile.
};

struct Group {
  std::vector<Counted> buckets;  // In order.
  std::int64_t rows = 0;
  std::int64_t drift = 0;  // How many ranks writes are thought to move a percentile in one round.

  // Within so many ranks of a percentile, values travel one by one.
  std::int64_t margin(std::int64_t most) const {
    return std::max(std::min(rows / 256, 64 + rows / 100'000), std::min(2 * drift, most));
  }

  // What its buckets are to ignore, for this one to fall into about so many pieces.
  std::int64_t finer_bits(std::size_t at, std::int64_t pieces) const {
    std::int64_t bits = buckets[at].bucket.ignored_bits;
    if (at + 1 < buckets.size()) {
      const auto width = static_cast<std::uint64_t>(Int128{buckets[at + 1].bucket.least} - buckets[at].bucket.least);
      bits = std::min<std::int64_t>(bits, std::bit_width(width));
    }
    bits = std::min<std::int64_t>(bits, std::bit_width(buckets[at].spread));
    if (bits == Buckets::kWholeSegment) return Buckets::kUsual;
    return std::max<std::int64_t>(bits + 1 - std::bit_width<std::uint64_t>(pieces), 0);
  }
};

// The search for the percentiles of one term.
class Search {
 public:
  // Quotients are put into buckets by their floats.
  Search(TermId value, Type type)
      : value_(value),
        is_of_quotients_(type.kind == Kind::quotient),
        type_(is_of_quotients_ ? Type{Kind::real} : type) {}

  void add(std::size_t aggregate, Pick pick) {
    aggregates_.push_back(aggregate);
    picks_.push_back(pick);
  }

  // Puts the buckets of the next round in the place of the values.
  Result<> prepare(Terms& terms, Block& block, TermId group, bool asks_extremes) {
    const TermId cell = is_of_quotients_ ? TH_TRY(terms.only_float(value_)) : value_;
    TermId term = TH_TRY(terms.whole(value_));
    if (!sends_values_) {
      term = TH_TRY(terms.call(Function::bucket, {cell, group}, "a percentile", {.type = type_, .list = segments_}));
      if (is_of_quotients_) term = TH_TRY(with_exact_values(terms, term, cell));
    }
    for (const std::size_t aggregate : aggregates_) block.aggregates[aggregate].aggregate.term = term;
    extremes_ = asks_extremes && !sends_values_ ? block.aggregates.size() : 0;
    for (const Fold fold : {Fold::min, Fold::max}) {
      if (extremes_ != 0) block.aggregates.push_back({{fold, cell}, cell});
    }
    return {};
  }

  // Adds a column with each row's bucket.
  Result<> add_buckets(Terms& terms, const GroupPlan& plan, std::vector<TermId>& columns) {
    const TermId value = columns[plan.aggregates[aggregates_[0]].column];
    buckets_ = columns.size();
    columns.push_back(is_of_quotients_ ? TH_TRY(terms.only_float(value)) : value);
    return {};
  }

  // The last column of the rows has each group's hash. Gives whether every percentile has a bucket to itself.
  Result<bool> learn(const Relation& rows, const GroupPlan& plan, std::uint64_t call_bytes) {
    if (sends_values_) return true;
    TH_TRY(check_values(rows[buckets_]));
    const std::multimap<std::int64_t, Group> before = std::exchange(groups_, {});
    bool is_found = true;
    for (const std::vector<Row>& members : groups_of(rows, plan)) {
      const auto hash = static_cast<std::int64_t>(rows.columns.back()->cells[members[0]]);
      Group& group = groups_.emplace(hash, TH_TRY(count(rows, plan, members, hash)))->second;
      if (const auto last = before.find(hash); last != before.end())
        group.drift = std::max(last->second.drift, std::abs(group.rows - last->second.rows));
      is_found &= locate(group);
    }
    if (!is_found) split(static_cast<std::int64_t>(call_bytes / kBytesOfABucket));
    return is_found && !(is_of_quotients_ && note_floats());
  }

 private:
  // The quotients that have a percentile's float travel themselves, and their bucket's float stands for all others.
  Result<TermId> with_exact_values(Terms& terms, TermId bucket, TermId cell) const {
    const TermId others = TH_TRY(terms.as_quotient_if_float(bucket));
    if (floats_.empty()) return others;
    std::vector<Constant> items;
    for (const std::int64_t each : floats_) items.push_back({type_, each});
    const TermId is_wanted = TH_TRY(
        terms.join(Op::all, TH_TRY(terms.compare("=", bucket, cell)), TH_TRY(terms.listed(cell, std::move(items)))));
    return terms.coalesce(TH_TRY(terms.whole(TH_TRY(terms.choose(is_wanted, value_, TH_TRY(terms.null()))))), others);
  }

  // Gives whether there were new ones.
  bool note_floats() {
    const std::size_t before = floats_.size();
    for (const auto& [hash, group] : groups_) {
      for (const Counted& each : group.buckets) {
        if (each.distance == 0) floats_.insert(each.bucket.least);
      }
    }
    return floats_.size() != before;
  }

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

  Result<Group> count(const Relation& rows, const GroupPlan& plan, std::span<const Row> members,
                      std::int64_t hash) const {
    struct Seen {
      Int128 rows = 0;
      Int128 least = INT64_MAX;
      Int128 most = INT64_MIN;
    };
    const Values& values = rows[buckets_];
    const std::optional<std::uint32_t> weights = plan.aggregates[aggregates_[0]].weights;
    std::map<std::int64_t, Seen> by_value;
    for (const Row row : members) {
      if (values.flags[row] != 0) continue;
      Seen& seen = by_value[static_cast<std::int64_t>(values.comparable_at(row))];
      seen.rows += weights ? rows[*weights].cells[row] : 1;
      if (extremes_ == 0) continue;
      seen.least = std::min(seen.least, rows[plan.aggregates[extremes_].column].comparable_at(row));
      seen.most = std::max(seen.most, rows[plan.aggregates[extremes_ + 1].column].comparable_at(row));
    }
    Group group;
    for (const auto& [value, seen] : by_value) {
      if (group.rows + seen.rows > INT64_MAX / 4) return overflow();
      group.buckets.push_back({Buckets(segments_, type_).of(hash, value), static_cast<std::int64_t>(seen.rows)});
      if (extremes_ != 0) group.buckets.back().spread = static_cast<std::uint64_t>(seen.most - seen.least);
      group.rows += group.buckets.back().rows;
    }
    return group;
  }

  // Gives whether each percentile is in a bucket of one value.
  bool locate(Group& group) const {
    bool is_found = true;
    for (const Pick pick : picks_) {
      const auto rank = static_cast<std::int64_t>(pick.rank_among(group.rows));
      for (std::int64_t below = 0; Counted & each : group.buckets) {
        const auto distance = std::max<std::int64_t>({below - rank, rank - (below + each.rows - 1), 0});
        each.distance = std::min(each.distance, distance);
        below += each.rows;
        if (distance != 0) continue;
        is_found &= each.bucket.ignored_bits == 0;
        // Corrections move it without changing the count.
        if (each.bucket.ignored_bits == Buckets::kWholeSegment)
          group.drift = std::max(group.drift, group.margin(group.rows));
      }
    }
    return is_found;
  }

  void split(std::int64_t wanted) {
    const std::int64_t most_margin = 6 * wanted / std::ssize(groups_) / std::ssize(picks_);
    std::int64_t coarse = 0;
    Int128 rows = 0;
    for (const auto& [hash, group] : groups_) {
      rows += group.rows;
      coarse += std::ranges::count_if(group.buckets, [&](const Counted& each) {
        return each.distance <= group.margin(most_margin) && each.bucket.ignored_bits != 0;
      });
    }
    segments_.clear();
    for (const auto& [hash, group] : groups_)
      add_segments(hash, group, group.margin(most_margin), std::max(wanted / coarse, kLeastPieces));
    sends_values_ = segments_.size() / 3 > (rows <= wanted * kValuesOfABucket ? kUsualSegments : kMostSegments);
  }

  // Beyond the margin, a bucket within reach has about half as many rows as lie between it and the percentile. So it is
  // small by the time that writes have brought the percentile near.
  void add_segments(std::int64_t hash, const Group& group, std::int64_t margin, std::int64_t share) {
    const std::int64_t reach = group.drift != 0 ? kReach * margin : 0;
    std::int64_t merged_rows = 0;
    for (std::size_t at = 0; at < group.buckets.size(); ++at) {
      const auto [bucket, rows, spread, distance] = group.buckets[at];
      const std::int64_t most_rows = distance <= reach ? distance / 2 + 1 : group.rows;
      std::int64_t bits = Buckets::kWholeSegment;
      if (distance <= margin) {
        bits = rows <= std::max(share, margin) ? 0 : group.finer_bits(at, share);
      } else if (rows > most_rows) {
        bits = group.finer_bits(at, std::clamp(2 * rows / most_rows, kLeastPieces, share));
      }
      merged_rows += rows;
      if (at != 0 && segments_.back() == bits && (bits != Buckets::kWholeSegment || merged_rows <= most_rows)) continue;
      segments_.insert(segments_.end(), {hash, bucket.least, bits});
      merged_rows = rows;
    }
  }

  TermId value_;
  bool is_of_quotients_;
  Type type_;
  std::vector<std::size_t> aggregates_;  // Of the block.
  std::vector<Pick> picks_;
  std::size_t extremes_ = 0;                   // The place of those two aggregates in this round, if it has them.
  std::size_t buckets_ = 0;                    // Their column.
  std::multimap<std::int64_t, Group> groups_;  // Of the last round, by hash.
  std::vector<std::int64_t> segments_;
  std::set<std::int64_t> floats_;  // At which percentiles of quotients have been found.
  bool sends_values_ = false;
};

std::map<TermId, Search> searches_of(Context& context, const Block& block) {
  std::map<TermId, Search> searches;
  if (block.sources.size() != 1 || !block.sources[0].is_stored()) return searches;
  for (std::size_t at = 0; at < block.aggregates.size(); ++at) {
    const Aggregate& aggregate = block.aggregates[at].aggregate;
    const Type type = context.terms.type(aggregate.term);
    if (aggregate.fold == Fold::percentile && type.kind != Kind::text && !context.is_split(aggregate.term))
      searches.try_emplace(aggregate.term, aggregate.term, type).first->second.add(at, aggregate.pick);
  }
  return searches;
}

}  // namespace

Result<TermId> hash_of(Terms& terms, std::span<const TermId> keys) {
  TermId hash = TH_TRY(terms.integer(0));
  for (const TermId key : keys) {
    const TermId of_null = TH_TRY(terms.call(Function::hash, {hash, TH_TRY(terms.integer(1))}, "a hash"));
    hash = TH_TRY(terms.coalesce(TH_TRY(terms.call(Function::hash, {key, hash}, "a hash")), of_null));
  }
  return hash;
}

Result<Grouping> narrow_percentiles(Context& context, Block& block, absl::FunctionRef<Result<Grouping>()> group) {
  std::map<TermId, Search> searches = searches_of(context, block);
  if (searches.empty()) return group();
  const TermId hash = TH_TRY(hash_of(context.terms, block.keys));
  const std::size_t asked = block.aggregates.size();
  for (int round = 0; round < kMostRounds; ++round) {
    block.aggregates.resize(asked);
    for (auto& [value, search] : searches) TH_TRY(search.prepare(context.terms, block, hash, round >= kPlainRounds));
    Grouping grouping = TH_TRY(group());
    const GroupPlan plan = grouping.plan;
    grouping.plan.aggregates.resize(asked);
    std::vector<TermId> columns = grouping.rows.columns;
    for (auto& [value, search] : searches) TH_TRY(search.add_buckets(context.terms, plan, columns));
    // The rows have the keys without the sign of a zero, which no hash sees.
    columns.push_back(TH_TRY(hash_of(context.terms, std::span(columns).first(block.keys.size()))));
    grouping.rows = TH_TRY(project(context, std::move(grouping.rows), columns));
    const Relation* const rows = context.surroundings.rows_of(grouping.rows.tree);
    if (rows == nullptr) return grouping;
    bool are_found = true;
    for (auto& [value, search] : searches)
      are_found &= TH_TRY(search.learn(*rows, plan, context.surroundings.call_bytes()));
    grouping.rows.tree = make_tree(*rows);
    if (are_found) return grouping;
  }
  return fail(Code::budget, "plans", "a percentile was not found in {} rounds, as writes kept moving it", kMostRounds);
}

bool is_narrowed(const Term& term) { return is_call(term, Function::bucket) && !term.list.empty(); }

}  // namespace th::query
