#include "query/plan/first_rows.h"

#include <ranges>

#include "base/contains.h"
#include "query/plan/filters.h"
#include "query/plan/flow.h"
#include "query/plan/narrowing.h"
#include "query/plan/top_rows.h"
#include "query/plan/windows.h"

namespace th::query {
namespace {

constexpr Int128 kMostRowsOfAKey = 1000;
constexpr std::size_t kMostBars = 200'000;  // Each takes 16 bytes of the plan.
constexpr Int128 kBucketsOfARow = 2;        // Twice that, as a remainder may be negative.

struct FirstRows {
  std::vector<TermId> keys;  // Rows that agree in these are joined alike, and compete with each other.
  SortTerm order;
  std::size_t count = 0;
};

using Bars = std::map<std::int64_t, std::int64_t>;  // By the hash of a key.

std::optional<FirstRows> find_first_rows(Context& context, const Block& block, const Source& source,
                                         std::span<const TermId> ties) {
  const Terms& terms = context.terms;
  const std::vector<TermId> windows = windows_of(context, block);
  if (block.is_grouped || source.is_left || source.is_prepared() || windows.size() != 1) return std::nullopt;
  const WindowTerm& window = context.windows.at(windows[0]);
  Int128 count = kUnbounded;
  for (const TermId id : conjuncts_of(terms, block.qualify)) {
    if (terms[id].op == Op::within && terms[id].args[0] == windows[0]) count = std::min(count, terms[id].high.value());
  }
  const auto is_own = [&](TermId id) { return context.owners_of(id) == only(source.owner); };
  const auto is_apart = [&](TermId id) { return !context.owners_of(id)[source.owner]; };
  if (window.call.function > WindowFunction::dense_rank || count < 1 || count > kMostRowsOfAKey || window.sorts.empty())
    return std::nullopt;
  const SortTerm order = window.sorts[0];
  const Kind kind = terms.type(order.term).kind;
  if (!is_own(order.term) || kind == Kind::text || (kind == Kind::exact && context.bits_of(order.term) > 64))
    return std::nullopt;
  std::vector<TermId> parts = window.partitions;
  for (const TermId tie : ties) {
    const auto sides = sides_of_equality(terms, tie);
    if (!is_apart(tie) && (!sides || is_own(sides->first) == is_own(sides->second))) return std::nullopt;
    if (sides) parts.insert(parts.end(), {sides->first, sides->second});
  }
  FirstRows first{.order = order, .count = static_cast<std::size_t>(count)};
  for (const TermId part : parts) {
    if (!is_own(part) && !is_apart(part)) return std::nullopt;
    if (is_own(part) && !contains(first.keys, part)) first.keys.push_back(part);
  }
  return first;
}

// Calls `visit(hash, its different scores in ascending order)` for rows of a hash and a score.
template <class Visit>
Result<> for_each_hash(const Relation& rows, Visit visit) {
  TH_TRY(check_values(rows[1]));
  std::vector<std::pair<std::int64_t, std::int64_t>> pairs;
  for (Row row = 0; row < rows.rows; ++row) {
    if (rows[1].flags[row] == 0) pairs.emplace_back(rows[0].cells[row], rows[1].cells[row]);
  }
  std::ranges::sort(pairs);
  pairs.erase(std::ranges::unique(pairs).begin(), pairs.end());
  for (auto start = pairs.begin(), end = start; start != pairs.end(); start = end) {
    end = std::find_if(start, pairs.end(), [&](const auto& pair) { return pair.first != start->first; });
    visit(start->first, std::span(start, end) | std::views::values);
  }
  return {};
}

class Rounds {
 public:
  Rounds(Context& context, const Scan& scan, FirstRows first)
      : context_(context), terms_(context.terms), scan_(scan), first_(std::move(first)) {}

  Result<Flow> run() && {
    hash_ = TH_TRY(hash_of(terms_, first_.keys));
    score_ = TH_TRY(reversed(terms_, first_.order.term));
    if (first_.order.descending) score_ = TH_TRY(reversed(terms_, score_));
    for (Bars bars = TH_TRY(find_bars()); !bars.empty();) {
      Flow flow = TH_TRY(plan_scan(context_, TH_TRY(with_bars(bars))));
      const Relation* const rows = TH_TRY(rows_of(flow, score_));
      if (rows == nullptr) return flow;
      Bars held;
      TH_TRY(for_each_hash(*rows, [&](std::int64_t hash, auto scores) {
        if (scores.size() >= first_.count && bars.contains(hash)) held.emplace_hint(held.end(), hash, bars[hash]);
      }));
      if (held.size() == bars.size()) return flow;
      bars = std::move(held);
    }
    return plan_scan(context_, scan_);
  }

 private:
  Result<const Relation*> rows_of(Flow flow, TermId score) {
    return context_.surroundings.rows_of(TH_TRY(project(context_, std::move(flow), std::array{hash_, score})).tree);
  }

  Result<Bars> find_bars() {
    const TermId best = TH_TRY(context_.add_column(Type()));
    Scan scan{
        .source = scan_.source, .where = scan_.where, .keys = first_.keys, .aggregates = {{{Fold::max, score_}, best}}};
    if (first_.count > 1) {
      const TermId buckets = TH_TRY(terms_.integer(kBucketsOfARow * first_.count));
      scan.keys.push_back(TH_TRY(terms_.arithmetic('%', TH_TRY(hash_of(terms_, {&score_, 1})), buckets)));
    }
    Flow flow = TH_TRY(plan_scan(context_, std::move(scan)));
    const Relation* const rows = TH_TRY(rows_of(flow, best));
    Bars bars;
    if (rows == nullptr) return bars;
    TH_TRY(for_each_hash(*rows, [&](std::int64_t hash, auto scores) {
      if (scores.size() >= first_.count && bars.size() < kMostBars)
        bars.emplace_hint(bars.end(), hash, scores[std::ssize(scores) - static_cast<std::ptrdiff_t>(first_.count)]);
    }));
    // Two keys with one hash could hide each other, so then none has a bar.
    flow = TH_TRY(project(context_, std::move(flow), first_.keys));
    push(flow, DistinctPlan{places_from(0, first_.keys.size())});
    flow = TH_TRY(project(context_, std::move(flow), {&hash_, 1}));
    push(flow, GroupPlan{.aggregates = {{Fold::count, 0}, {Fold::count, 0, /*distinct=*/true}}});
    const Relation* const counts = context_.surroundings.rows_of(flow.tree);
    return counts != nullptr && (*counts)[0].cells == (*counts)[1].cells ? bars : Bars();
  }

  Result<Scan> with_bars(const Bars& bars) {
    Term table;
    std::ranges::copy(bars | std::views::keys, std::back_inserter(table.list));
    std::ranges::copy(bars | std::views::values, std::back_inserter(table.list));
    const TermId bar = TH_TRY(terms_.call(Function::look_up, {hash_}, "a bar", std::move(table)));
    const TermId of_null = TH_TRY(first_.order.nulls_first ? terms_.constant({{Kind::boolean}, 1})
                                                           : terms_.within(bar, INT64_MIN, INT64_MIN));
    Scan scan = scan_;
    scan.where.push_back(TH_TRY(terms_.coalesce(TH_TRY(terms_.compare(">=", score_, bar)), of_null)));
    return scan;
  }

  Context& context_;
  Terms& terms_;
  const Scan& scan_;
  const FirstRows first_;
  TermId hash_ = 0;
  TermId score_ = 0;  // The highest comes first.
};

}  // namespace

Result<Flow> plan_first_rows(Context& context, const Block& block, const Scan& scan, std::span<const TermId> ties) {
  std::optional<FirstRows> first = find_first_rows(context, block, *scan.source, ties);
  return first ? Rounds(context, scan, *std::move(first)).run() : plan_scan(context, scan);
}

}  // namespace th::query
