#include "query/plan/planner.h"

#include <numeric>

#include "base/codec.h"
#include "base/contains.h"
#include "query/plan/filters.h"
#include "query/plan/ranking.h"

namespace th::query {
namespace {

// Splits the terms of a statement into those of rows and those of groups.
class Planner {
 public:
  Planner(Bound bound, const std::string& table, const Schema& schema) : bound_(std::move(bound)), schema_(schema) {
    rows_.table = table;
  }

  Result<abi::Plan> run() && {
    TH_TRY(push_filters(bound_, schema_, plan_));
    std::optional<abi::Ordering> ordering = find_ordering(bound_);
    if (bound_.where) rows_.where = of_rows(*bound_.where);
    TH_TRY(add_tallies(ordering ? std::optional(ordering->first) : std::nullopt));
    if (ordering) rank(*std::move(ordering));
    number_columns();
    plan_.args = encode(rows_);
    plan_.state = encode(of_groups());
    return std::move(plan_);
  }

 private:
  TermId of_rows(TermId id) { return bound_.terms.copy(id, rows_.terms, copied_); }

  // The aggregate that ranks is the first measure.
  Result<> add_tallies(std::optional<std::uint32_t> ranking) {
    const TermId one = TH_TRY(bound_.terms.integer(1));
    RowPlan::Tally& groups = rows_.tallies.emplace_back();
    for (const TermId key : bound_.keys) groups.keys.push_back(of_rows(key));
    const auto needs_bytes = [this](TermId key) {
      return rows_.terms[key].nullable && rows_.terms[key].type.kind != Kind::text;
    };
    groups.composite = groups.keys.size() > 1 || std::ranges::any_of(groups.keys, needs_bytes) ||
                       (!groups.keys.empty() && std::ranges::any_of(bound_.aggregates, &Bound::Aggregate::distinct));
    if (ranking) std::ignore = place(bound_.aggregates[*ranking], one);
    for (const Bound::Aggregate& aggregate : bound_.aggregates)
      bound_.groups.aggregates.push_back(place(aggregate, one));
    if (rows_.tallies[0].measures.empty()) std::ignore = place({Fold::count, one}, one);
    return {};
  }

  GroupPlan::Aggregate place(const Bound::Aggregate& aggregate, TermId one) {
    std::vector<RowPlan::Tally>& tallies = rows_.tallies;
    const TermId term = of_rows(aggregate.term);
    if (!aggregate.distinct) {
      std::vector<RowPlan::Measure>& measures = tallies[0].measures;
      const RowPlan::Measure measure{aggregate.fold, term};
      if (!contains(measures, measure)) measures.push_back(measure);
      return {aggregate.fold, 0, static_cast<std::uint32_t>(std::ranges::find(measures, measure) - measures.begin())};
    }
    std::vector<TermId> keys = tallies[0].keys;
    keys.push_back(term);
    const auto found = std::ranges::find(tallies, keys, &RowPlan::Tally::keys);
    const auto number = static_cast<std::uint32_t>(found - tallies.begin());
    if (found == tallies.end())
      tallies.push_back({.keys = keys, .composite = keys.size() > 1, .measures = {{Fold::count, of_rows(one)}}});
    return {aggregate.fold, number};
  }

  void rank(abi::Ordering ordering) {
    RowPlan::Tally& groups = rows_.tallies[0];
    const Term& key = rows_.terms[groups.keys[0]];
    ordering.local =
        !groups.composite && key.op == Op::input && schema_.columns[key.low.low].id == schema_.partition_by;
    if (ordering.formula == abi::Formula::first && !ordering.ascending && ordering.conditions.empty() &&
        groups.measures[0].fold <= Fold::sum) {
      groups.ranking = ordering.local ? abi::Ranking::local : abi::Ranking::spanning;
      plan_.ranks.resize(rows_.tallies.size());
      plan_.ranks[0].keep = ordering.keep;
      return;
    }
    const auto to_measure = [this](std::uint32_t& column) { column = bound_.groups.aggregates[column].measure; };
    to_measure(ordering.first);
    to_measure(ordering.second);
    for (abi::Condition& condition : ordering.conditions) to_measure(condition.column);
    plan_.orderings.push_back(std::move(ordering));
  }

  void number_columns() {
    for (Term& term : rows_.terms) {
      if (term.op != Op::input) continue;
      const Column& column = schema_.columns[std::exchange(term.low.low, std::ssize(rows_.columns))];
      rows_.columns.push_back({column.name, column.type, column.scale, column.nullable});
    }
  }

  GroupPlan of_groups() {
    GroupPlan& groups = bound_.groups;
    std::map<TermId, TermId> copied;
    for (const TermId key : bound_.keys) {
      copied[key] = static_cast<TermId>(groups.terms.size());
      groups.terms.push_back({.op = Op::input, .type = bound_.terms.type(key), .low = {std::ssize(groups.terms)}});
    }
    const auto copy = [&](TermId& id) { id = bound_.terms.copy(id, groups.terms, copied); };
    if (groups.having) copy(*groups.having);
    for (GroupPlan::Sort& sort : groups.sorts) copy(sort.term);
    for (GroupPlan::Output& output : groups.outputs) copy(output.term);
    for (Term& term : groups.terms) {
      if (term.op != Op::aggregate) continue;
      term.op = Op::input;
      term.low.low += std::ssize(bound_.keys);
    }
    return std::move(groups);
  }

  Bound bound_;
  const Schema& schema_;
  abi::Plan plan_;
  RowPlan rows_;
  std::map<TermId, TermId> copied_;  // To `rows_`.
};

}  // namespace

Result<abi::Plan> plan(const Statement& statement, const std::string& table, const Schema& schema, std::int64_t now_us,
                       Level level) {
  return Planner(TH_TRY(bind(statement, schema, now_us, level)), table, schema).run();
}

}  // namespace th::query
