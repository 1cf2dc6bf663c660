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

// Hosts cannot rank by a sum that is null in some groups, but they can leave those out.
std::optional<Scan> without_null_sums(const Terms& terms, const Scan& scan) {
  if (scan.lists_rows || !scan.is_limited() || scan.sorts.empty() || scan.sorts[0].nulls_first) return std::nullopt;
  const Term& score = terms[scan.sorts[0].term];
  if (score.op != Op::choose || terms[score.args[2]].op != Op::null || terms[score.args[1]].nullable)
    return std::nullopt;
  Scan valued = scan;
  valued.having.push_back(score.args[0]);
  valued.sorts[0].term = score.args[1];
  Scan ranked = valued;
  const std::optional<abi::Ordering> ordering = find_ordering(terms, ranked);
  return ordering && ordering->keep == scan.limit ? std::optional(valued) : std::nullopt;
}

Result<Flow> plan_pruned(Context& context, Scan scan) {
  const std::optional<Scan> valued = without_null_sums(context.terms, scan);
  scan.may_prune = valued.has_value();
  if (valued && context.surroundings.remedies().prunes) {
    Flow flow = TH_TRY(plan_stage(context, *valued));
    const Relation* const rows = context.surroundings.rows_of(flow.tree);
    if (rows == nullptr || rows->rows >= scan.limit) return flow;
  }
  return plan_stage(context, std::move(scan));
}

// Counts distinct values in passes, each of which sends those in one range of hashes. Each pass reads its own snapshot,
// so each also adds up the hashes of all values of a group. If those sums agree, all have seen the same values.
class Passes {
 public:
  Passes(Context& context, Scan scan) : context_(context), terms_(context.terms), scan_(std::move(scan)) {}

  Result<Flow> run() && {
    const TermId key = TH_TRY(column_of(context_, *scan_.source, scan_.source->table.schema->partition_by));
    const auto others = std::ranges::stable_partition(scan_.aggregates, [&](const Aggregate& aggregate) {
      return aggregate.distinct && aggregate.fold <= Fold::sum && !counts_keys(context_, aggregate, key);
    });
    distinct_ = scan_.aggregates.size() - others.size();
    if (distinct_ == 0) return plan_pruned(context_, std::move(scan_));
    scan_.having.clear();
    scan_.limit = UINT64_MAX;
    std::optional<Relation> total;
    for (std::uint32_t pass = 0; pass < context_.surroundings.remedies().passes; ++pass) {
      const Flow flow = TH_TRY(plan_pass(pass));
      const Relation* const rows = context_.surroundings.rows_of(flow.tree);
      if (rows == nullptr) return labelled(flow.tree);
      total = total ? TH_TRY(added(*std::move(total), *rows)) : *rows;
    }
    return labelled(make_tree(total.value_or(Relation())));
  }

 private:
  // Its columns are the keys, the sums of hashes, the distinct aggregates, and in the first pass all others.
  Result<Flow> plan_pass(std::uint32_t pass) {
    const Int128 passes = context_.surroundings.remedies().passes;
    const auto bound = [&](Int128 place) { return INT64_MIN + (place << 64) / passes; };
    Scan scan = scan_;
    if (pass != 0) scan.aggregates.resize(distinct_);
    std::vector<Scan::Aggregated> sums;
    for (Scan::Aggregated& aggregate : std::span(scan.aggregates).first(distinct_)) {
      const TermId hash = TH_TRY(terms_.call(Function::hash, {aggregate.term, TH_TRY(terms_.integer(0))}, "DISTINCT"));
      sums.push_back({{Fold::sum, hash}, TH_TRY(context_.add_column(Type()))});
      const TermId is_own = TH_TRY(terms_.within(hash, bound(pass), bound(pass + 1) - 1));
      aggregate.term = TH_TRY(terms_.choose(is_own, aggregate.term, TH_TRY(terms_.null())));
    }
    scan.aggregates.insert(scan.aggregates.begin(), sums.begin(), sums.end());
    const std::vector<TermId> columns = columns_of(scan);
    return project(context_, TH_TRY(plan_stage(context_, std::move(scan))), columns);
  }

  Result<Relation> added(Relation total, const Relation& pass) const {
    const std::size_t first = scan_.keys.size() + distinct_;
    bool agree = total.rows == pass.rows;
    for (std::size_t column = 0; column < first; ++column) {
      for (Row row = 0; agree && row < total.rows; ++row) agree = is_same(total[column], row, pass[column], row);
    }
    if (!agree) {
      return fail(Code::budget, "plans",
                  "so many distinct values of {} take several passes, between which they have changed; "
                  "leave out the times that are being written",
                  scan_.source->table.name);
    }
    for (std::size_t column = first; column < first + distinct_; ++column) {
      Values sums = total[column];
      std::ranges::transform(sums.cells, pass[column].cells, sums.cells.begin(), std::plus());
      total.columns[column] = std::make_shared<const Values>(std::move(sums));
    }
    return total;
  }

  Flow labelled(Tree tree) const {
    std::vector<TermId> columns = columns_of(scan_);
    columns.insert(columns.begin() + std::ssize(scan_.keys), distinct_, kNoTerm);
    return {std::move(tree), std::move(columns)};
  }

  Context& context_;
  Terms& terms_;
  Scan scan_;
  std::size_t distinct_ = 0;  // Those aggregates come first.
};

Result<Flow> plan_in_passes(Context& context, Scan scan) {
  if (context.surroundings.remedies().passes > 1) return Passes(context, std::move(scan)).run();
  return plan_pruned(context, std::move(scan));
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
  return Flow{TH_TRY(project(context, TH_TRY(plan_in_passes(context, std::move(scan))), columns)).tree, labels};
}

}  // namespace

Result<Flow> plan_scan(Context& context, Scan scan) {
  if (scan.lists_rows) return plan_stage(context, std::move(scan));
  const auto is_split = [&](TermId id) { return context.is_split(id); };
  if (std::ranges::any_of(scan.keys, is_split) || std::ranges::any_of(scan.aggregates, is_split, &Aggregate::term))
    return plan_in_halves(context, std::move(scan));
  return plan_in_passes(context, std::move(scan));
}

}  // namespace th::query
