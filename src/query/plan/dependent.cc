#include "query/plan/dependent.h"

#include "base/contains.h"
#include "base/ensure.h"
#include "query/plan/derived.h"
#include "query/plan/flow.h"
#include "query/plan/subqueries.h"
#include "query/plan/windows.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

Result<> limit_each_binding(Context& context, Block& block, TermId binding) {
  if (block.distinct || !block.qualify.empty())
    return unsupported("LIMIT after DISTINCT in a subquery that names an outer column");
  const TermId number = TH_TRY(row_number_term(context, TH_TRY(context.new_owner()), {binding}, block.sorts));
  block.qualify.push_back(TH_TRY(context.terms.within(number, Int128{block.offset} + 1, block.end())));
  block.has_windows = true;
  block.offset = 0;
  block.limit = UINT64_MAX;
  return {};
}

// Its windows have the binding among their partitions already.
Result<> for_each_binding(Context& context, Block& block, const Domain& domain) {
  const Source bindings{.owner = domain.owner, .is_domain = true, .columns = {context.terms[domain.number]}};
  if (block.sources[0].is_unit()) block.sources.erase(block.sources.begin());
  block.sources.insert(block.sources.begin(), bindings);
  if (block.is_grouped) {
    if (block.certain) return unsupported("a grand total in a subquery that names an outer column");
    const bool is_one_group = block.keys.empty();
    block.keys.insert(block.keys.begin(), domain.number);
    for (const TermId column : domain.columns) {
      if (contains(block.keys, column)) continue;
      block.keys.push_back(column);
      block.carried.push_back(column);
    }
    if (is_one_group) block.certain = {.source = bindings, .keys = block.keys};
  }
  block.outputs.push_back({"", domain.number});
  return block.is_limited() ? limit_each_binding(context, block, domain.number) : Result<>();
}

Result<TermId> look_up(Context& context, Lookup lookup, std::span<const TermId> subjects) {
  Term term{Op::input, context.terms.type(lookup.result), /*nullable=*/true, lookup.dependent->outer_terms()};
  term.args.insert(term.args.end(), subjects.begin(), subjects.end());
  return add_lookup(context, std::move(lookup), std::move(term));
}

}  // namespace

Result<Source> dependent_source(Context& context, std::vector<Block> branches, const Domain& domain, bool is_left) {
  for (Block& branch : branches) TH_TRY(for_each_binding(context, branch, domain));
  Source source = TH_TRY(derived_source(context, std::move(branches), is_left));
  source.domain = domain;
  return source;
}

Result<TermId> dependent_term(Context& context, const Syntax& value, std::span<const TermId> subjects, Block block,
                              const Domain& domain) {
  Terms& terms = context.terms;
  TH_TRY(check_width(value, subjects, block));
  if (value.kind == Syntax::Kind::exists && !block.distinct) block.outputs.clear();
  Source rows = TH_TRY(dependent_source(context, {std::move(block)}, domain, /*is_left=*/true));
  if (value.kind != Syntax::Kind::scalar) rows.operation = SetOperation::unite;
  const auto source = std::make_shared<const Source>(std::move(rows));
  if (value.kind == Syntax::Kind::scalar)
    return look_up(context,
                   {.kind = JoinKind::sole, .result = TH_TRY(terms.add(source->columns[0])), .dependent = source}, {});
  const TermId is_found = TH_TRY(terms.negate(TH_TRY(terms.is_null(TH_TRY(terms.add(source->columns.back()))))));
  std::vector<TermId> passes;
  std::vector<TermId> may_pass;
  for (std::size_t at = 0; at < subjects.size(); ++at) {
    passes.push_back(TH_TRY(terms.compare(value.name, subjects[at], TH_TRY(terms.add(source->columns[at])))));
    may_pass.push_back(TH_TRY(terms.coalesce(passes.back(), TH_TRY(terms.constant({{Kind::boolean}, 1})))));
  }
  const TermId has_match = TH_TRY(look_up(context, {.on = passes, .result = is_found, .dependent = source}, subjects));
  if (subjects.empty()) return has_match;
  const TermId may_match =
      TH_TRY(look_up(context, {.on = may_pass, .result = is_found, .dependent = source}, subjects));
  return terms.join(Op::any, has_match, TH_TRY(terms.join(Op::all, may_match, TH_TRY(terms.null()))));
}

Result<Flow> join_dependent(Context& context, JoinKind kind, Flow flow, Source source, std::span<const TermId> where,
                            std::vector<TermId> wanted, std::vector<TermId> on) {
  TH_ENSURE(source.domain.has_value(), "a dependent source has a domain");
  const Domain domain = *source.domain;
  std::vector<TermId> cells;
  for (const TermId id : domain.outer) cells.push_back(TH_TRY(context.terms.cell_if_float(id)));
  cells.insert(cells.end(), domain.outer.begin(), domain.outer.end());
  const std::uint32_t first = TH_TRY(append(context, flow, cells));
  WindowPlan numbering{.calls = {{WindowFunction::dense_rank}}};
  for (const std::uint32_t column : places_from(first, domain.outer.size())) numbering.sorts.push_back({column});
  push(flow, std::move(numbering));
  const TermId number = flow.columns.emplace_back(TH_TRY(context.add_column(Type())));
  // Both sides of the join read these rows, which are made once unless they belong to a step of a recursion.
  Flow bindings{flow.tree, std::vector(first + domain.outer.size(), kNoTerm)};
  if (flow.tree->open == 0) {
    const Relation* const rows = context.surroundings.rows_of(flow.tree);
    bindings.tree = make_tree(rows != nullptr ? *rows : Relation());
    if (rows != nullptr) flow.tree = bindings.tree;
  }
  bindings.columns.insert(bindings.columns.end(), domain.columns.begin(), domain.columns.end());
  bindings.columns.push_back(domain.number);
  push(bindings, DistinctPlan{places_from(bindings.columns.size() - 1, 1)});
  context.domains[domain.owner] = std::move(bindings);
  const TermId own_number = TH_TRY(context.terms.add(source.columns.back()));
  if (!contains(wanted, own_number)) wanted.push_back(own_number);
  on.push_back(TH_TRY(context.terms.compare("=", number, own_number)));
  Flow own = TH_TRY(plan_source(context, source, where, wanted));
  return join(context, kind, std::move(flow), std::move(own), on);
}

}  // namespace th::query
