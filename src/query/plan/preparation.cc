#include "query/plan/preparation.h"

#include "query/plan/filters.h"
#include "query/plan/flow.h"

namespace th::query {
namespace {

// Its partition key comes first.
Result<std::vector<TermId>> columns_of(Context& context, const Source& source, std::span<const TermId> used) {
  std::vector<TermId> columns{TH_TRY(column_of(context, source, source.table.schema->partition_by))};
  context.walk(used, [&](TermId id) {
    const Term& term = context.terms[id];
    if (term.op == Op::input && source.position_of(term) < source.columns.size() && id != columns[0])
      columns.push_back(id);
    return term.op != Op::input;
  });
  return columns;
}

ComputePlan first_step(const Context& context, const Source& source, std::optional<TermId> where,
                       std::span<const TermId> outputs, RowPlan& rows) {
  ComputePlan plan;
  std::map<TermId, TermId> copied;
  for (const TermId output : outputs) plan.outputs.push_back(context.terms.copy(output, plan.terms, copied));
  if (where) plan.where = context.terms.copy(*where, plan.terms, copied);
  std::ranges::move(number_columns(source, plan.terms), std::back_inserter(rows.columns));
  return plan;
}

Result<std::vector<TermId>> plan_with_windows(Context& context, const Scan& scan, std::optional<TermId> where,
                                              StagePlan& stage, RowPlan::ByPartition& by_partition) {
  std::vector<TermId> columns = TH_TRY(columns_of(context, *scan.source, scan.row_terms()));
  const std::size_t plain = columns.size();
  const Windows planned = plan_windows(context, windows_in(context, scan), columns);
  by_partition.before = first_step(context, *scan.source, where, columns, stage.rows);
  by_partition.windows = planned.plans;
  std::ranges::fill(std::span(columns).subspan(plain), kNoTerm);
  std::ranges::copy(planned.results, std::back_inserter(columns));
  return columns;
}

Result<std::vector<TermId>> plan_with_join(Context& context, const Scan& scan, std::optional<TermId> where,
                                           StagePlan& stage, RowPlan::ByPartition& by_partition) {
  const Source& other = scan.source->joined[0];
  std::vector<TermId> used = scan.row_terms();
  std::ranges::copy(other.on, std::back_inserter(used));
  const Tree none = make_tree(Relation());
  const Flow left{none, TH_TRY(columns_of(context, *scan.source, used))};
  const Flow right{none, TH_TRY(columns_of(context, other, used))};
  const JoinKind kind = other.is_left ? JoinKind::left : JoinKind::inner;
  PlannedJoin planned = TH_TRY(plan_join(context, kind, left, right, other.on));
  by_partition.before = first_step(context, *scan.source, where, planned.left, stage.rows);
  const std::size_t own = stage.rows.columns.size();
  const std::optional<TermId> rest = TH_TRY(push_filters(context, other.before, *other.table.schema, stage.plan));
  ComputePlan before = first_step(context, other, rest, planned.right, stage.rows);
  by_partition.joined = {other.table.name, static_cast<std::uint32_t>(own), std::move(before), std::move(planned.plan)};
  return std::move(planned.columns);
}

}  // namespace

Result<std::vector<TermId>> plan_preparation(Context& context, const Scan& scan, std::optional<TermId> where,
                                             StagePlan& stage, RowPlan::ByPartition& by_partition) {
  return (scan.source->has_windows ? plan_with_windows : plan_with_join)(context, scan, where, stage, by_partition);
}

std::vector<abi::ColumnUse> number_columns(const Source& source, std::vector<Term>& terms) {
  std::vector<abi::ColumnUse> columns;
  for (Term& term : terms) {
    if (term.op != Op::input) continue;
    const Column& column = source.table.schema->columns[source.position_of(term)];
    term.low.low = std::ssize(columns);
    columns.push_back({column.name, column.type, column.scale, column.nullable});
  }
  return columns;
}

}  // namespace th::query
