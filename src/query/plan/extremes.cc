#include "query/plan/extremes.h"

#include "query/plan/flow.h"

namespace th::query {
namespace {

bool is_extreme_of_quotients(const Terms& terms, const Block::Aggregated& each) {
  return terms.is_packed(terms.type(each.result)) &&
         (each.aggregate.fold == Fold::min || each.aggregate.fold == Fold::max);
}

// Of those that nothing computes with or sorts by.
Result<> take_floats(Context& context, Block& block) {
  for (Block::Aggregated& each : block.aggregates) {
    if (!is_extreme_of_quotients(context.terms, each)) continue;
    const TermId as_float = TH_TRY(context.terms.only_float(each.result));
    bool is_used = false;
    for (const std::vector<TermId>& used : {block.having, block.last_terms()})
      context.walk(used, [&](TermId id) { return is_used |= id == each.result, id != as_float; });
    if (is_used) continue;
    each.aggregate.term = TH_TRY(context.terms.only_float(each.aggregate.term));
    each.result = as_float;
  }
  return {};
}

// The floats that several of the block's first groups are sorted by.
Result<std::vector<Constant>> find_ties(Context& context, const Block& block, Flow groups) {
  const SortTerm sort = block.sorts[0];
  groups = TH_TRY(project_as_keys(context, std::move(groups), {&sort.term, 1}));
  push(groups, SortPlan{.keys = {{0, sort.descending, sort.nulls_first}}, .limit = block.end()});
  const Relation* const rows = context.surroundings.rows_of(groups.tree);
  std::vector<Constant> ties;
  std::optional<Int128> last;
  for (Row row = 0; rows != nullptr && row < rows->rows; ++row) {
    Constant value = TH_TRY(constant_at((*rows)[0], row));
    const bool repeats = std::exchange(last, value.value) == value.value;
    if (value.value && repeats && (ties.empty() || ties.back().value != value.value)) ties.push_back(std::move(value));
  }
  return ties;
}

// Whether the quotients of the block's rows differ where they have one of these floats.
Result<bool> hide_differences(Context& context, const Block& block, TermId quotient, std::vector<Constant> floats,
                              PlanGroups plan_groups) {
  Terms& terms = context.terms;
  const TermId as_float = TH_TRY(terms.only_float(quotient));
  Block tied{.sources = block.sources, .where = block.where, .is_grouped = true, .keys = {as_float}};
  tied.where.push_back(TH_TRY(terms.listed(as_float, std::move(floats))));
  const Owner owner = TH_TRY(context.new_owner());
  for (const Fold fold : {Fold::min, Fold::max}) {
    const Term result{Op::aggregate, terms.type(quotient), /*nullable=*/true};
    tied.aggregates.push_back({{fold, quotient}, TH_TRY(context.add_input(result, {.owner = owner}))});
  }
  tied.having = {TH_TRY(terms.compare("<>", tied.aggregates[0].result, tied.aggregates[1].result))};
  const Relation* const rows = context.surroundings.rows_of(TH_TRY(plan_groups(context, tied)).tree);
  return rows != nullptr && rows->rows != 0;
}

// Nothing unless the block takes its first groups by an extreme of quotients, and their floats have the same order.
Result<std::optional<Flow>> rank_by_floats(Context& context, Block& block, PlanGroups plan_groups) {
  if (block.end() >= kMostListedValues || block.sorts.empty() || block.has_windows || block.distinct)
    return std::nullopt;
  const auto score = std::ranges::find(block.aggregates, block.sorts[0].term, &Block::Aggregated::result);
  if (score == block.aggregates.end() || !is_extreme_of_quotients(context.terms, *score)) return std::nullopt;
  Block ranked = block;
  ranked.sorts[0].term = TH_TRY(context.terms.only_float(score->result));
  ++ranked.limit;  // The next may tie with the last.
  TH_TRY(take_floats(context, ranked));
  if (ranked.aggregates[score - block.aggregates.begin()].result == score->result) return std::nullopt;
  Flow groups = TH_TRY(plan_groups(context, ranked));
  if (groups.tree->open != 0) return std::nullopt;
  std::vector<Constant> ties = TH_TRY(find_ties(context, ranked, groups));
  if (!ties.empty() && TH_TRY(hide_differences(context, block, score->aggregate.term, std::move(ties), plan_groups)))
    return std::nullopt;
  --ranked.limit;
  block = std::move(ranked);
  return groups;
}

}  // namespace

Result<Flow> plan_with_extremes(Context& context, Block& block, PlanGroups plan_groups) {
  if (std::optional<Flow> groups = TH_TRY(rank_by_floats(context, block, plan_groups))) return *std::move(groups);
  TH_TRY(take_floats(context, block));
  return plan_groups(context, block);
}

}  // namespace th::query
