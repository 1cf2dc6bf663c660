#include "query/plan/preparation.h"

#include "base/codec.h"
#include "base/ensure.h"
#include "query/plan/filters.h"
#include "query/plan/flow.h"
#include "query/run/sent_rows.h"

namespace th::query {
namespace {

// A plan's arguments go to every host. This is the room that a query has for them.
constexpr std::size_t kMostSentBytes = 4_MiB;

// Its partition key comes first.
Result<Flow> read_table(Context& context, const Source& source, std::vector<TermId> used, std::optional<TermId> where,
                        std::vector<abi::ColumnUse>& columns) {
  Flow flow{make_tree(HostRows()), {TH_TRY(column_of(context, source, source.table.schema->partition_by))}};
  if (where) used.push_back(*where);
  context.walk(used, [&](TermId id) {
    const Term& term = context.terms[id];
    if (term.op == Op::input && source.position_of(term) < source.columns.size() && id != flow.columns[0])
      flow.columns.push_back(id);
    return true;
  });
  for (const TermId id : flow.columns) columns.push_back(use_of(*context.input_of(id).stored));
  if (where) TH_TRY(filter(context, flow, {&*where, 1}));
  return flow;
}

// From the leaf up, along the first inputs.
std::vector<const Node*> spine_of(const Tree& tree) {
  std::vector<const Node*> nodes{tree.get()};
  while (!nodes.back()->inputs.empty()) nodes.push_back(nodes.back()->inputs[0].get());
  std::ranges::reverse(nodes);
  return nodes;
}

std::unexpected<Error> too_large_to_send(const std::string& table) {
  return fail(
      Code::budget, "plan_bytes",
      "both sides of a join of {} are too large to send, so it would need a shuffle of rows, which is not supported",
      table);
}

Result<RowPlan::Joined> join_step(Context& context, const std::string& table, const Node& join,
                                  const Node* second_leaf) {
  RowPlan::Joined step{std::get<JoinPlan>(join.plan)};
  const std::vector<const Node*> right = spine_of(join.inputs[1]);
  if (right[0] == second_leaf) {
    for (const Node* const node : std::span(right).subspan(1)) {
      const auto* const plan = std::get_if<ComputePlan>(&node->plan);
      TH_ENSURE(plan != nullptr, "hosts only filter the second table of a join");
      step.before.push_back(*plan);
    }
    return step;
  }
  const Relation* const rows = context.surroundings.rows_of(join.inputs[1]);
  step.sent = rows != nullptr ? TH_TRY(to_sent(*rows, kMostSentBytes)) : SentRows();
  if (!step.sent) return too_large_to_send(table);
  return step;
}

}  // namespace

Result<std::vector<TermId>> plan_preparation(Context& context, const Scan& scan, std::optional<TermId> where,
                                             StagePlan& stage, RowPlan::ByPartition& by_partition) {
  std::vector<TermId> used = scan.row_terms();
  for (const HostJoin& each : scan.source->joined) std::ranges::copy(each.on, std::back_inserter(used));
  Flow flow = TH_TRY(read_table(context, *scan.source, used, where, stage.rows.columns));
  TH_TRY(attach(context, flow, windows_in(context, *scan.source, used)));
  const Node* second_leaf = nullptr;
  for (const HostJoin& each : scan.source->joined) {
    flow = TH_TRY(join(context, each.kind, std::move(flow), each.rows, each.on));
    // A subquery leaves only its result. IN looks twice, and the second look has the same names for other rows.
    if (each.kind == JoinKind::first) {
      for (const TermId id : std::span(each.rows.columns).first(each.rows.columns.size() - 1))
        std::ranges::replace(flow.columns, id, kNoTerm);
    }
    if (each.table.empty()) continue;
    second_leaf = spine_of(each.rows.tree)[0];
    by_partition.second_table = each.table;
    by_partition.second_column = stage.rows.columns.size();
    std::ranges::copy(each.columns, std::back_inserter(stage.rows.columns));
    stage.plan.filters.push_back(each.filters);
  }
  std::vector<TermId> inputs;
  context.walk(scan.row_terms(), [&](TermId id) {
    if (context.terms[id].op == Op::input) inputs.push_back(id);
    return context.terms[id].op != Op::input;
  });
  flow = TH_TRY(project(context, std::move(flow), inputs));
  for (const Node* const node : spine_of(flow.tree)) {
    if (const auto* const plan = std::get_if<ComputePlan>(&node->plan)) by_partition.steps.emplace_back(*plan);
    if (const auto* const plan = std::get_if<WindowPlan>(&node->plan)) by_partition.steps.emplace_back(*plan);
    if (node->inputs.size() == 2)
      by_partition.steps.emplace_back(TH_TRY(join_step(context, stage.rows.table, *node, second_leaf)));
  }
  if (encode(by_partition.steps).size() > kMostSentBytes) return too_large_to_send(stage.rows.table);
  return inputs;
}

Result<HostJoin> second_table(Context& context, const Source& source, std::span<const TermId> where,
                              std::span<const TermId> used) {
  HostJoin join{.table = source.table.name};
  abi::Plan plan{.filters = {{}}};  // Only the first input has keys.
  const std::optional<TermId> rest = TH_TRY(push_filters(context, where, *source.table.schema, plan));
  join.filters = std::move(plan.filters.back());
  join.rows = TH_TRY(read_table(context, source, {used.begin(), used.end()}, rest, join.columns));
  return join;
}

abi::ColumnUse use_of(const Column& column) { return {column.name, column.type, column.scale, column.nullable}; }

}  // namespace th::query
