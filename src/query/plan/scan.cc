#include "query/plan/scan.h"

#include "base/codec.h"
#include "base/contains.h"
#include "query/plan/filters.h"
#include "query/plan/flow.h"
#include "query/plan/narrowing.h"
#include "query/plan/preparation.h"
#include "query/plan/ranking.h"
#include "query/plan/top_rows.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

constexpr std::size_t kMostDistinct = 16;

class ScanPlanner {
 public:
  ScanPlanner(Context& context, Scan scan)
      : context_(context), terms_(context.terms), scan_(std::move(scan)), source_(*scan_.source) {
    rows_.table = source_.table.name;
    stage_.lists_rows = scan_.lists_rows;
    stage_.is_joined = scan_.is_joined;
    stage_.may_prune = scan_.may_prune;
    stage_.may_be_windowed = scan_.may_be_windowed;
    stage_.may_be_parted = scan_.may_be_parted;
    stage_.may_add_floats = scan_.may_add_floats;
    stage_.is_looked_up = context.is_in_lookup;
  }

  Result<Flow> run() && {
    const Schema& schema = *source_.table.schema;
    key_ = TH_TRY(column_of(context_, source_, schema.partition_by));
    std::optional<TermId> where =
        TH_TRY(push_filters(context_, source_.is_prepared() ? source_.before : scan_.where, schema, stage_.plan));
    for (Scan::Aggregated& aggregate : scan_.aggregates) {
      aggregate.once = counts_keys(context_, aggregate, key_);
      if (aggregate.distinct || aggregate.fold > Fold::sum) aggregate.term = TH_TRY(terms_.packed(aggregate.term));
    }
    std::optional<abi::Ordering> ordering =
        scan_.lists_rows ? TH_TRY(find_top_rows(context_, scan_, by_partition_)) : find_ordering(terms_, scan_);
    if (source_.is_prepared()) {
      copied_ = as_inputs(terms_, TH_TRY(plan_preparation(context_, scan_, where, stage_, by_partition_)), rows_.terms);
      where = TH_TRY(all_of(terms_, scan_.where));
    }
    if (where) rows_.where = of_rows(*where);
    TH_TRY(add_tallies(ordering ? std::optional(ordering->first) : std::nullopt));
    find_extremes();
    // Partials that have a key for each row, or the buckets of one round, are not worth keeping.
    by_partition_.is_set = by_partition_ != RowPlan::ByPartition() || (scan_.lists_rows && !ordering) ||
                           std::ranges::any_of(rows_.terms, is_narrowed);
    if (ordering) rank(*std::move(ordering));
    for (const std::uint32_t tally : censuses_) {
      stage_.plan.orderings.push_back(
          {.tally = tally, .keep = 0, .group = std::vector(scan_.keys.empty() ? 0 : 1, abi::KeyPart::text)});
    }
    if (!source_.is_prepared()) number_columns();
    return finish();
  }

 private:
  TermId of_rows(TermId id) { return terms_.copy(id, rows_.terms, copied_); }

  void find_extremes() {
    for (std::uint32_t tally = 1; tally < rows_.tallies.size(); ++tally) {
      const auto needs_all = [&](const StagePlan::Aggregate& each) {
        return each.tally == tally && each.fold <= Fold::sum;
      };
      if (std::ranges::any_of(stage_.aggregates, needs_all)) continue;
      // Quotients, and the values of a key or of an index, are known to be many.
      const Schema& schema = *source_.table.schema;
      const auto has_many_values = [&](const Scan::Aggregated& each) {
        if (is_call(terms_[each.term], Function::pack_quotient)) return true;
        const Column* const column = context_.input_of(each.term).stored;
        return column != nullptr && each.fold > Fold::sum && column->type == ColumnType::string &&
               (contains(schema.primary_key, column->id) || contains(schema.indexes, column->id));
      };
      stage_.may_prune = true;
      if (context_.surroundings.remedies().prunes || std::ranges::any_of(scan_.aggregates, has_many_values))
        by_partition_.extremes.push_back(tally);
    }
  }

  // The aggregate that ranks is the first measure.
  Result<> add_tallies(std::optional<std::uint32_t> ranking) {
    const TermId one = TH_TRY(terms_.integer(1));
    const auto needs_values = [this](const Scan::Aggregated& aggregate) { return aggregate.needs_values(terms_); };
    if (std::cmp_greater(std::ranges::count_if(scan_.aggregates, needs_values), kMostDistinct))
      return bad_sql("it may have {} aggregates with DISTINCT, or of strings", kMostDistinct);
    RowPlan::Tally& groups = rows_.tallies.emplace_back();
    std::vector<TermId> keys = scan_.keys;
    for (TermId& key : keys) {
      key = TH_TRY(terms_.packed(key));
      groups.keys.push_back(of_rows(scan_.folds_zeros ? key : TH_TRY(terms_.cell_if_float(key))));
      stage_.key_types.push_back(terms_.type(key));
    }
    const auto needs_bytes = [this](TermId key) { return terms_[key].nullable && terms_.type(key).kind != Kind::text; };
    groups.composite = groups.keys.size() > 1 || std::ranges::any_of(keys, needs_bytes) ||
                       (!groups.keys.empty() && std::ranges::any_of(scan_.aggregates, needs_values));
    if (ranking) std::ignore = place(scan_.aggregates[*ranking], one);
    for (const Scan::Aggregated& aggregate : scan_.aggregates) stage_.aggregates.push_back(place(aggregate, one));
    if (rows_.tallies[0].measures.empty()) std::ignore = place({{Fold::count, one}}, one);
    return {};
  }

  StagePlan::Aggregate place(const Scan::Aggregated& aggregate, TermId one) {
    std::vector<RowPlan::Tally>& tallies = rows_.tallies;
    const TermId term = of_rows(aggregate.term);
    if (!aggregate.needs_values(terms_))
      return {aggregate.fold, 0, place_measure({aggregate.fold, term}, aggregate.once), aggregate.unrounded};
    const bool is_of_census = aggregate.fold <= Fold::sum;
    const auto [found, is_new] = by_values_.try_emplace({term, is_of_census}, tallies.size());
    const std::uint32_t number = found->second;
    if (is_new) {
      std::vector<TermId> keys = is_of_census ? std::vector<TermId>() : tallies[0].keys;
      keys.push_back(term);
      tallies.push_back({.keys = keys, .composite = !scan_.keys.empty(), .measures = {{Fold::count, of_rows(one)}}});
      if (is_of_census) censuses_.push_back(number);
    }
    const bool adds_values = is_of_census && aggregate.fold == Fold::sum;
    if (adds_values) tallies[number].measures.resize(2, {Fold::sum, term});
    return {.fold = aggregate.fold, .tally = number, .measure = adds_values ? 1U : 0U, .is_of_census = is_of_census};
  }

  std::uint32_t place_measure(RowPlan::Measure measure, bool once) {
    std::vector<RowPlan::Measure>& measures = rows_.tallies[0].measures;
    for (std::uint32_t at = 0; at < measures.size(); ++at) {
      if (measures[at] == measure && contains(by_partition_.counted_once, at) == once) return at;
    }
    if (once) by_partition_.counted_once.push_back(measures.size());
    measures.push_back(measure);
    return measures.size() - 1;
  }

  void rank(abi::Ordering ordering) {
    RowPlan::Tally& groups = rows_.tallies[0];
    abi::Plan& plan = stage_.plan;
    ordering.local |= !groups.composite && scan_.keys[0] == key_;
    // A `key` function drops the losers of a local top after each batch, which is right only if none can catch up.
    const bool ranks_totals = groups.measures[0].fold <= Fold::sum && !(ordering.local && by_partition_.is_set);
    if (ordering.formula == abi::Formula::first && !ordering.ascending && ordering.conditions.empty() &&
        (ranks_totals || by_partition_.best_rows != 0)) {
      groups.ranking = ordering.local ? abi::Ranking::local : abi::Ranking::spanning;
      plan.ranks.resize(rows_.tallies.size());
      plan.ranks[0].keep = ordering.keep;
      return;
    }
    const auto to_measure = [this](std::uint32_t& column) { column = stage_.aggregates[column].measure; };
    to_measure(ordering.first);
    to_measure(ordering.second);
    for (abi::Condition& condition : ordering.conditions) to_measure(condition.column);
    plan.orderings.push_back(std::move(ordering));
  }

  void number_columns() {
    for (Term& term : rows_.terms) {
      if (term.op != Op::input) continue;
      const Column& column = source_.table.schema->columns[source_.position_of(term)];
      term.low.low = std::ssize(rows_.columns);
      rows_.columns.push_back(use_of(column));
    }
  }

  Flow finish() {
    std::vector<TermId> columns = scan_.keys;
    for (const std::uint32_t key : by_partition_.descending) columns[key] = kNoTerm;
    // Those that only sort rows are computed again.
    const bool is_cut = scan_.lists_rows && scan_.is_limited();
    for (TermId& key : columns) key = is_cut && key != kNoTerm && terms_[key].op != Op::input ? kNoTerm : key;
    for (const Scan::Aggregated& aggregate : scan_.aggregates) columns.push_back(aggregate.result);
    rows_.by_partition.set(context_.level, std::move(by_partition_));
    stage_.plan.args = encode(rows_);
    return {make_tree(std::move(stage_)), std::move(columns)};
  }

  Context& context_;
  Terms& terms_;
  Scan scan_;
  const Source& source_;
  TermId key_ = 0;  // The partition key.
  StagePlan stage_;
  RowPlan& rows_ = stage_.rows;
  RowPlan::ByPartition by_partition_;
  std::map<TermId, TermId> copied_;                             // To `rows_`.
  std::map<std::pair<TermId, bool>, std::uint32_t> by_values_;  // The tallies of a term, and whether for a census.
  std::vector<std::uint32_t> censuses_;
};

}  // namespace

bool counts_keys(const Context& context, const Aggregate& aggregate, TermId partition_key) {
  const Term& term = context.terms[aggregate.term];
  const bool is_filtered = term.op == Op::choose && context.terms[term.args[2]].op == Op::null;
  return aggregate.fold == Fold::count && aggregate.distinct &&
         (is_filtered ? term.args[1] : aggregate.term) == partition_key;
}

Result<Flow> plan_stage(Context& context, Scan scan) {
  const Source& source = *scan.source;
  if (!source.has_windows || source.has_lookups || !source.joined.empty() ||
      !windows_in(context, source, scan.row_terms()).empty())
    return ScanPlanner(context, std::move(scan)).run();
  Source plain = *scan.source;
  plain.has_windows = false;
  scan.where.insert(scan.where.begin(), plain.before.begin(), plain.before.end());
  scan.source = &plain;
  return ScanPlanner(context, std::move(scan)).run();
}

std::vector<TermId> windows_in(const Context& context, const Source& source, std::span<const TermId> used) {
  std::vector<TermId> windows;
  context.walk(used, [&](TermId id) {
    const auto window = context.windows.find(id);
    if (window != context.windows.end() && window->second.host == source.owner) windows.push_back(id);
    return true;
  });
  return windows;
}

Result<TermId> column_of(Context& context, const Source& source, ColumnId column) {
  const Schema& schema = *source.table.schema;
  return context.terms.add(source.columns[schema.find(column) - schema.columns.data()]);
}

}  // namespace th::query
