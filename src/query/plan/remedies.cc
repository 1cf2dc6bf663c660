// The ways to plan a scan that are dearer, and so are taken only once the plain one has met a limit.

#include "base/contains.h"
#include "query/plan/flow.h"
#include "query/plan/ranking.h"
#include "query/plan/scan.h"

namespace th::query {
namespace {

std::vector<TermId> columns_of(const Scan& scan) {
  std::vector<TermId> columns = scan.keys;
  for (const Scan::Aggregated& aggregate : scan.aggregates) columns.push_back(aggregate.result);
  return columns;
}

bool is_cut_by_hosts(const Terms& terms, Scan scan) {
  const std::optional<abi::Ordering> ordering = find_ordering(terms, scan);
  return ordering && ordering->keep == scan.limit;
}

// Hosts cannot rank by a sum that is null in some groups, but they can leave those out.
std::optional<Scan> without_null_sums(const Terms& terms, const Scan& scan) {
  if (scan.lists_rows || !scan.is_limited() || scan.sorts.empty() || scan.sorts[0].nulls_first) return std::nullopt;
  const Term& score = terms[scan.sorts[0].term];
  if (score.op != Op::choose || terms[score.args[2]].op != Op::null || terms[score.args[1]].nullable)
    return std::nullopt;
  Scan valued = scan;
  valued.having.push_back(score.args[0]);
  valued.sorts[0].term = score.args[1];
  return is_cut_by_hosts(terms, valued) ? std::optional(valued) : std::nullopt;
}

// The first groups by their keys, or any few, are the top by a score that is the same for all.
Result<std::optional<Scan>> with_equal_scores(Context& context, Scan scan) {
  if (!scan.is_limited()) return std::nullopt;
  const TermId score = TH_TRY(context.add_column(Type()));
  scan.aggregates.push_back({{Fold::max, TH_TRY(context.terms.integer(0))}, score});
  scan.sorts.insert(scan.sorts.begin(), {score, /*descending=*/true});
  return is_cut_by_hosts(context.terms, scan) ? std::optional(scan) : std::nullopt;
}

Result<Flow> plan_pruned(Context& context, Scan scan) {
  const std::optional<Scan> valued = without_null_sums(context.terms, scan);
  const std::optional<Scan> tied = TH_TRY(with_equal_scores(context, scan));
  scan.may_prune = valued || tied;
  if (tied && context.surroundings.remedies().prunes)
    return project(context, TH_TRY(plan_stage(context, *tied)), columns_of(scan));
  if (valued && context.surroundings.remedies().prunes) {
    Flow flow = TH_TRY(plan_stage(context, *valued));
    const Relation* const rows = context.surroundings.rows_of(flow.tree);
    if (rows == nullptr || rows->rows >= scan.limit) return flow;
  }
  return plan_stage(context, std::move(scan));
}

// A number beyond 64 bits travels as two: its last 18 digits, and those before them.
class Halves {
 public:
  explicit Halves(Terms& terms) : terms_(terms) {}

  Result<std::array<TermId, 2>> of(TermId id) {
    const TermId high = TH_TRY(terms_.call(Function::whole_quotient, {id, TH_TRY(base())}, "so large a number"));
    return std::array{high, TH_TRY(terms_.add({.op = Op::remainder, .args = {id, TH_TRY(base())}}))};
  }

  Result<TermId> whole(std::array<TermId, 2> halves, Type type) {
    const TermId high = TH_TRY(terms_.arithmetic('*', halves[0], TH_TRY(base())));
    return terms_.add({.op = Op::add, .type = type, .args = {high, halves[1]}});
  }

 private:
  Result<TermId> base() { return terms_.integer(power_of_ten(Terms::kMostCellDigits)); }

  Terms& terms_;
};

Result<Flow> plan_in_halves(Context& context, Scan scan) {
  Halves halves(context.terms);
  const std::vector<TermId> labels = columns_of(scan);
  std::vector<TermId> columns;
  for (const TermId key : std::exchange(scan.keys, {})) {
    const std::array parts = context.is_split(key) ? TH_TRY(halves.of(key)) : std::array{key, key};
    for (const TermId part : parts) {
      if (!contains(scan.keys, part)) scan.keys.push_back(part);
    }
    columns.push_back(context.is_split(key) ? TH_TRY(halves.whole(parts, context.terms.type(key))) : key);
  }
  for (Scan::Aggregated aggregate : std::exchange(scan.aggregates, {})) {
    columns.push_back(aggregate.result);
    if (context.is_split(aggregate.term) && aggregate.fold <= Fold::sum && !aggregate.distinct) {
      const auto [high, low] = TH_TRY(halves.of(aggregate.term));
      const Type type = context.terms.type(aggregate.term);
      aggregate.term = low;
      if (aggregate.fold == Fold::sum) {
        const std::array sums{TH_TRY(context.add_column(Type())), TH_TRY(context.add_column(Type()))};
        scan.aggregates.push_back({{Fold::sum, high}, sums[0]});
        aggregate.result = sums[1];
        columns.back() = TH_TRY(halves.whole(sums, type));
      }
    }
    scan.aggregates.push_back(aggregate);
  }
  return Flow{TH_TRY(project(context, TH_TRY(plan_pruned(context, std::move(scan))), columns)).tree, labels};
}

}  // namespace

Result<Flow> plan_scan(Context& context, Scan scan) {
  if (scan.lists_rows) return plan_stage(context, std::move(scan));
  const auto is_split = [&](TermId id) { return context.is_split(id); };
  if (std::ranges::any_of(scan.keys, is_split) || std::ranges::any_of(scan.aggregates, is_split, &Aggregate::term))
    return plan_in_halves(context, std::move(scan));
  return plan_pruned(context, std::move(scan));
}

}  // namespace th::query
