#include "query/plan/derived.h"

#include "base/contains.h"
#include "query/plan/filters.h"
#include "query/plan/flow.h"
#include "query/plan/planner.h"
#include "query/plan/recursion.h"
#include "query/plan/windows.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using TermIds = std::vector<TermId>;

// Converts one column of all branches to the type that holds them all.
Result<> unify(Terms& terms, std::span<Block> branches, std::size_t column) {
  TermIds own;
  for (const Block& branch : branches) own.push_back(branch.outputs[column].term);
  own = TH_TRY(terms.reread_together(own));
  Type type = terms.type(own[0]);
  for (const TermId id : own) {
    if (terms.type(id) == type) continue;
    const TermId so_far = TH_TRY(terms.constant({type}));
    type = terms.type(TH_TRY(terms.unify(so_far, id, "UNION")).first);
  }
  for (std::size_t at = 0; at < own.size(); ++at)
    branches[at].outputs[column].term = TH_TRY(terms.convert(own[at], type, "UNION"));
  return {};
}

void add_column(Context& context, Source& source, std::span<const Block> branches, std::size_t column, bool nullable) {
  const TermId first = branches[0].outputs[column].term;
  Context::Input input{.owner = source.owner, .origin = context.input_of(first).origin, .bits = 0};
  for (const Block& branch : branches) {
    const TermId id = branch.outputs[column].term;
    nullable |= context.terms[id].nullable;
    input.bits = std::max(input.bits, context.bits_of(id));
    if (context.input_of(id).origin != input.origin) input.origin = nullptr;
  }
  source.columns.push_back(context.numbered({Op::input, context.terms.type(first), nullable}, input));
  for (const Block& branch : branches) context.terms.note_origin(source.columns.back(), branch.outputs[column].term);
}

// The source's columns that the terms rest on.
TermIds columns_in(const Context& context, const Source& source, std::span<const TermId> some,
                   std::span<const TermId> more) {
  TermIds columns;
  for (const std::span<const TermId> terms : {some, more}) {
    context.walk(terms, [&](TermId id) {
      if (context.input_of(id).owner == source.owner && !contains(columns, id)) columns.push_back(id);
      return true;
    });
  }
  return columns;
}

// Only the `columns`, of which the first is at `offset` among the source's.
Result<Flow> plan_outputs(Context& context, const Source& source, Block branch, const TermIds& columns,
                          std::size_t offset = 0) {
  // Ties go by the columns that travel, and each use of a name from WITH must see the same rows.
  std::vector<Block::Output> outputs =
      branch.distinct || !branch.takes_conditions() ? branch.outputs : std::vector<Block::Output>();
  TermIds labels(outputs.size(), kNoTerm);
  for (const TermId column : columns) {
    const std::size_t place = source.position_of(context.terms[column]) - offset;
    if (place >= branch.outputs.size()) continue;
    outputs.push_back(branch.outputs[place]);
    labels.push_back(column);
  }
  branch.outputs = std::move(outputs);
  return Flow{TH_TRY(plan_block(context, std::move(branch))).tree, std::move(labels)};
}

// The branch takes the conditions if it can.
Result<Flow> plan_branch(Context& context, const Source& source, Block branch, std::span<const TermId> conditions,
                         std::span<const TermId> wanted) {
  if (!branch.is_limited()) {
    std::map<TermId, TermId> replaced;
    for (const TermId id : columns_in(context, source, conditions, {}))
      replaced[id] = branch.outputs[source.position_of(context.terms[id])].term;
    for (const TermId condition : std::exchange(conditions, {})) {
      const TermId own = TH_TRY(context.rewrite(condition, replaced));
      keeps_partitions_whole(context, branch, own) ? (branch.is_grouped ? branch.having : branch.where).push_back(own)
                                                   : branch.add_condition(own);
    }
  }
  Flow flow = TH_TRY(plan_outputs(context, source, std::move(branch), columns_in(context, source, wanted, conditions)));
  TH_TRY(filter(context, flow, conditions));
  return project(context, std::move(flow), wanted);
}

// So that hosts send each row once. False if it has to list its rows.
bool group_by_outputs(Block& branch) {
  if (branch.is_grouped || branch.distinct || !branch.takes_conditions()) return false;
  branch.is_grouped = true;
  branch.sorts.clear();
  for (const TermId id : branch.output_terms()) {
    if (!contains(branch.keys, id)) branch.keys.push_back(id);
  }
  return true;
}

// Its outputs, and then how often the row occurs on the left and on the right.
Result<Tree> plan_counted(Context& context, Block branch, bool is_left) {
  TermId count = TH_TRY(context.terms.integer(1));
  if (group_by_outputs(branch)) {
    const TermId result = TH_TRY(context.add_input({Op::aggregate}, {.owner = TH_TRY(context.new_owner())}));
    branch.aggregates.push_back({{Fold::count, std::exchange(count, result)}, result});
  }
  const TermId none = TH_TRY(context.terms.integer(0));
  for (Block::Output& output : branch.outputs) output.term = TH_TRY(context.terms.with_one_zero(output.term));
  branch.outputs.push_back({"", is_left ? count : none});
  branch.outputs.push_back({"", is_left ? none : count});
  return TH_TRY(plan_block(context, std::move(branch))).tree;
}

// EXCEPT and INTERSECT.
Result<Flow> plan_set_operation(Context& context, Source& source) {
  using enum SetOperation;
  Terms& terms = context.terms;
  const Tree first = TH_TRY(plan_counted(context, std::move(source.branches[0]), /*is_left=*/true));
  Flow flow{make_tree(AppendPlan(),
                      {first, TH_TRY(plan_counted(context, std::move(source.branches[1]), /*is_left=*/false))})};
  const auto width = static_cast<std::uint32_t>(source.columns.size());
  push(flow, GroupPlan{places_from(0, width), {{Fold::sum, width}, {Fold::sum, width + 1}}});
  for (const Term& column : source.columns) flow.columns.push_back(TH_TRY(terms.add(column)));
  TermId left = flow.columns.emplace_back(TH_TRY(context.add_column(Type())));
  const TermId right = flow.columns.emplace_back(TH_TRY(context.add_column(Type())));
  if (source.operation == except || source.operation == intersect)
    left = TH_TRY(terms.retype(TH_TRY(terms.within(left, 1, kUnbounded)), Type()));
  const TermId times = TH_TRY(source.operation == except || source.operation == except_all
                                  ? terms.arithmetic('-', left, right)
                                  : terms.choose(TH_TRY(terms.compare("<", left, right)), left, right));
  const std::uint32_t column = TH_TRY(append(context, flow, {&times, 1}));
  push(flow, RepeatPlan{column});
  return flow;
}

Result<Flow> plan_full_join(Context& context, Source& source, const TermIds& on, const TermIds& used) {
  const TermIds columns = columns_in(context, source, on, used);
  const std::size_t width = source.branches[0].outputs.size();
  Flow left = TH_TRY(plan_outputs(context, source, std::move(source.branches[0]), columns));
  Flow right = TH_TRY(plan_outputs(context, source, std::move(source.branches[1]), columns, width));
  return join(context, JoinKind::full, std::move(left), std::move(right), conjuncts_of(context.terms, on));
}

// With at least these columns.
Result<Flow> plan_whole(Context& context, Source& source, const TermIds& columns) {
  if (source.is_domain) return context.domains.at(source.owner);
  if (source.recursion != 0) return plan_recursion(context, source);
  if (source.full_on) return plan_full_join(context, source, *source.full_on, columns);
  if (!source.branches.empty()) return plan_set_operation(context, source);
  Flow flow{make_tree(source.table.memory != nullptr ? source.table.memory->rows : Relation{1})};
  if (source.times)
    return add_series(context, std::move(flow), *source.times, TH_TRY(context.terms.add(source.columns[0])));
  flow.columns.resize(source.columns.size(), kNoTerm);
  for (const TermId id : columns) flow.columns[source.position_of(context.terms[id])] = id;
  return flow;
}

}  // namespace

Result<Source> derived_source(Context& context, std::vector<Block> branches, bool is_left) {
  const std::size_t width = branches[0].outputs.size();
  if (std::ranges::any_of(branches, [&](const Block& branch) { return branch.outputs.size() != width; }))
    return bad_sql("the parts of a UNION or of VALUES must have the same number of columns");
  Source source{.owner = TH_TRY(context.new_owner()), .is_left = is_left};
  for (std::size_t at = 0; at < width; ++at) TH_TRY(unify(context.terms, branches, at));
  for (std::size_t at = 0; at < width; ++at) add_column(context, source, branches, at, is_left);
  source.branches = std::move(branches);
  return source;
}

Result<Source> full_join_source(Context& context, Block left, Block right) {
  Source source{
      .owner = TH_TRY(context.new_owner()), .branches = {std::move(left), std::move(right)}, .full_on = TermIds()};
  for (const Block& side : source.branches) {
    for (std::size_t at = 0; at < side.outputs.size(); ++at)
      add_column(context, source, {&side, 1}, at, /*nullable=*/true);
  }
  return source;
}

Result<Source> series_source(Context& context, TermId times) {
  const Owner owner = TH_TRY(context.new_owner());
  // No relation has more rows.
  return Source{
      .owner = owner, .times = times, .columns = {context.numbered({Op::input}, {.owner = owner, .bits = 31})}};
}

bool reads_tables(const Source& source) {
  if (source.recursion != 0) return false;  // No condition reaches them.
  return source.is_stored() || std::ranges::any_of(source.branches, [](const Block& branch) {
           return std::ranges::any_of(branch.sources, reads_tables);
         });
}

bool is_lateral(const Context& context, const Source& source) {
  return source.domain || (source.times && !context.terms.facts(*source.times).is_fixed);
}

Result<Flow> plan_source(Context& context, Source& source, std::span<const TermId> conditions,
                         std::span<const TermId> wanted) {
  if (source.branches.empty() || source.full_on || source.recursion != 0 || source.operation > SetOperation::unite) {
    Flow flow = TH_TRY(plan_whole(context, source, columns_in(context, source, wanted, conditions)));
    TH_TRY(filter(context, flow, conditions));
    return project(context, std::move(flow), wanted);
  }
  std::vector<Tree> trees;
  for (Block& branch : source.branches) {
    if (source.operation == SetOperation::unite) group_by_outputs(branch);
    trees.push_back(TH_TRY(plan_branch(context, source, std::move(branch), conditions, wanted)).tree);
  }
  return Flow{trees.size() == 1 ? trees[0] : make_tree(AppendPlan(), std::move(trees)), {wanted.begin(), wanted.end()}};
}

}  // namespace th::query
