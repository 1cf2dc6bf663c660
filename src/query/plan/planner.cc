#include "query/plan/planner.h"

#include "base/contains.h"
#include "query/plan/binder.h"
#include "query/plan/derived.h"
#include "query/plan/extremes.h"
#include "query/plan/filters.h"
#include "query/plan/flow.h"
#include "query/plan/headings.h"
#include "query/plan/host_joins.h"
#include "query/plan/joined_groups.h"
#include "query/plan/joins.h"
#include "query/plan/windows.h"

namespace th::query {
namespace {

// A condition on keys alone is applied to the rows, where a scan may take it. A float's key is not quite its value.
void move_conditions_of_keys(Context& context, Block& block) {
  if (block.keys.empty() || block.certain) return;
  std::vector<TermId> having;
  for (const TermId condition : conjuncts_of(context.terms, block.having, block.keys)) {
    bool is_of_keys = true;
    context.walk({&condition, 1}, [&](TermId id) {
      const Term& term = context.terms[id];
      const bool is_key = contains(block.keys, id);
      is_of_keys &= is_key ? !term.type.is_float() : term.op != Op::aggregate && term.op != Op::input;
      return !is_key;
    });
    (is_of_keys ? block.where : having).push_back(condition);
  }
  block.having = std::move(having);
}

// The whole of the block's grouping as one stage, if hosts can do it.
std::optional<Scan> as_one_scan(Context& context, const Block& block) {
  const Source& source = block.sources[0];
  if (block.sources.size() != 1 || !source.is_stored()) return std::nullopt;
  Scan scan{.source = &source,
            .where = block.where,
            .keys = block.keys,
            .folds_zeros = block.carried.empty(),
            .may_be_windowed = block.may_be_windowed,
            .having = block.having};
  for (const auto& [aggregate, result] : block.aggregates) {
    const bool compares = aggregate.distinct || aggregate.fold > Fold::sum;
    if (aggregate.fold >= Fold::percentile || (compares && context.is_split(aggregate.term))) return std::nullopt;
    const bool unrounded = aggregate.fold == Fold::unrounded_sum;
    scan.aggregates.push_back({unrounded ? Aggregate{Fold::sum, aggregate.term} : aggregate, result, unrounded});
  }
  const auto is_own = [&](TermId id) { return context.rests_within(id, only(source.owner)); };
  if (!std::ranges::all_of(scan.row_terms(), is_own)) return std::nullopt;
  if (block.has_windows || block.distinct) return scan;
  scan.sorts = block.sorts;
  scan.limit = block.end();
  return scan;
}

// The flow's columns are the keys and the aggregates.
Result<> add_certain_groups(Context& context, const Block& block, Block::Certain certain, Flow& flow) {
  std::vector<TermId> columns = certain.keys;
  for (const Block::Aggregated& each : block.aggregates)
    columns.push_back(TH_TRY(of_no_rows(context.terms, each.aggregate, each.result)));
  const Flow empty = TH_TRY(plan_source(context, certain.source, certain.where, columns));
  flow.tree = make_tree(AppendPlan(), {std::move(flow.tree), empty.tree});
  push(flow, DistinctPlan{places_from(0, certain.keys.size())});
  return {};
}

Result<Flow> plan_groups(Context& context, Block& block) {
  std::optional<Scan> scan = as_one_scan(context, block);
  Flow flow = TH_TRY(scan ? plan_scan(context, *std::move(scan)) : plan_joined_groups(context, block, plan_groups));
  if (block.certain) TH_TRY(add_certain_groups(context, block, *block.certain, flow));
  TH_TRY(filter(context, flow, block.having));
  return flow;
}

// Equal rows travel as one, with their count.
Result<Flow> plan_rows(Context& context, Block& block) {
  Joins joins = TH_TRY(Joins::make(context, block));
  for (const TermId id : block.last_terms()) joins.need(id);
  Flow flow = TH_TRY(joins.join_all());
  if (const std::optional<TermId> weight = TH_TRY(joins.weight_without(nullptr))) {
    const std::uint32_t column = TH_TRY(append(context, flow, {&*weight, 1}));
    push(flow, RepeatPlan{column, block.has_windows ? UINT64_MAX : block.end()});
  }
  return flow;
}

// The exact numbers of which a term is the quotient wherever it is not null.
std::optional<std::array<TermId, 2>> division_of(const Terms& terms, const Flow& flow, TermId id) {
  const Term& term = terms[id];
  if (contains(flow.columns, id)) return std::nullopt;
  if (term.op == Op::choose && terms[term.args[2]].op == Op::null) return division_of(terms, flow, term.args[1]);
  if (term.op == Op::to_real) return division_of(terms, flow, term.args[0]);
  if (term.op != Op::divide) return std::nullopt;
  const auto operand = [&](TermId arg) {
    return terms[arg].op == Op::to_real && !contains(flow.columns, arg) ? terms[arg].args[0] : arg;
  };
  const std::array division{operand(term.args[0]), operand(term.args[1])};
  const auto is_exact = [&](TermId part) { return terms.type(part).kind == Kind::exact; };
  return std::ranges::all_of(division, is_exact) ? std::optional(division) : std::nullopt;
}

Result<> sort(Context& context, const Block& block, Flow& flow) {
  SortPlan plan{.offset = block.offset, .limit = block.limit};
  std::vector<TermId> columns;
  for (const auto [term, descending, nulls_first] : block.limit != 0 ? block.sorts : std::vector<SortTerm>()) {
    const auto division = block.is_grouped ? division_of(context.terms, flow, term) : std::nullopt;
    plan.keys.push_back({static_cast<std::uint32_t>(columns.size()), descending, nulls_first, division.has_value()});
    columns.push_back(division ? TH_TRY(context.terms.only_float(term)) : term);
    if (division) columns.insert(columns.end(), division->begin(), division->end());
  }
  const std::uint32_t first = columns.empty() ? 0 : TH_TRY(append(context, flow, columns));
  for (SortKey& key : plan.keys) key.column += first;
  push(flow, std::move(plan));
  return {};
}

Result<Flow> plan_clauses(Context& context, Block& block) {
  move_conditions_of_keys(context, block);
  simplify_left_joins(context, block);
  TH_TRY(move_joins_to_hosts(context, block));
  Flow flow = TH_TRY(block.is_grouped ? plan_with_extremes(context, block, plan_groups) : plan_rows(context, block));
  const std::vector<TermId> outputs = block.output_terms();
  if (block.has_windows) {
    TH_TRY(attach(context, flow, windows_of(context, block)));
    TH_TRY(filter(context, flow, block.qualify));
  }
  if (block.distinct) {
    // A UNION may have converted the outputs that its order rests on.
    std::vector<TermId> columns = outputs;
    std::ranges::copy_if(block.sort_terms(), std::back_inserter(columns),
                         [&](TermId id) { return !contains(outputs, id); });
    flow = TH_TRY(project_as_keys(context, std::move(flow), columns));
    push(flow, DistinctPlan{places_from(0, outputs.size())});
  }
  if (!block.sorts.empty() || block.is_limited()) TH_TRY(sort(context, block, flow));
  return project(context, std::move(flow), outputs);
}

bool lists_rows(const Block& block) {
  return !block.is_grouped && std::ranges::any_of(block.sources, [](const Source& source) {
    return source.is_stored() || std::ranges::any_of(source.branches, lists_rows);
  });
}

Result<absl::TimeZone> zone_of(const Session* session) {
  return find_zone(session != nullptr ? session->setting("TimeZone").value_or("") : "UTC");
}

}  // namespace

Result<QueryPlan> plan(const Statement& statement, Surroundings& surroundings, std::int64_t now_us, Level level,
                       std::uint64_t most_rows, Purpose purpose) {
  Context context(statement.text, surroundings, now_us, level, TH_TRY(zone_of(surroundings.session())), purpose);
  Block block = TH_TRY(bind_select(context, *statement.parsed->select));
  block.limit = std::min(block.limit, most_rows);
  QueryPlan plan{.lists_rows = lists_rows(block)};
  std::vector<TermId> checked;
  for (Block::Output& given : block.outputs) {
    Block::Output output = given;
    plan.headings.push_back(TH_TRY(heading_of(context, output)));
    if (context.terms.type(output.term).kind == Kind::quotient) {
      output.term = TH_TRY(context.terms.with_one_zero(TH_TRY(context.terms.only_float(output.term))));
      if (!block.distinct) given.term = output.term;
    }
    checked.push_back(output.term);
  }
  plan.tree = TH_TRY(project(context, TH_TRY(plan_block(context, std::move(block))), checked)).tree;
  return plan;
}

Result<std::map<std::uint32_t, ParameterType>> type_parameters(const Statement& statement, Surroundings& surroundings,
                                                               Level level) {
  Context context(statement.text, surroundings, 0, level, TH_TRY(zone_of(surroundings.session())),
                  Purpose::type_parameters);
  std::ignore = bind_select(context, *statement.parsed->select);
  std::map<std::uint32_t, ParameterType> types;
  for (const auto& [number, found] : context.terms.placeholders().found())
    types[number] = {oid_of(context, found), found.cast != 0};
  return types;
}

Result<Flow> plan_block(Context& context, Block block) {
  return context.keeping_owners([&] { return plan_clauses(context, block); });
}

}  // namespace th::query
