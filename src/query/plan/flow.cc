#include "query/plan/flow.h"

#include <numeric>

#include "base/contains.h"
#include "base/ensure.h"
#include "query/plan/dependent.h"
#include "query/plan/filters.h"
#include "query/run/apart.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

constexpr std::size_t kMostListedBytes = 1_MiB;
constexpr std::uint64_t kMostNodes = 2048;

// The inputs that the terms rest on and the flow lacks. It does not look below them.
std::vector<TermId> missing_inputs(const Context& context, const Flow& flow, std::span<const TermId> wanted) {
  std::vector<TermId> missing;
  context.walk(wanted, [&](TermId id) {
    if (contains(flow.columns, id)) return false;
    const Op op = context.terms[id].op;
    if (op == Op::input || op == Op::aggregate) missing.push_back(id);
    return op != Op::input;
  });
  return missing;
}

// Whether it rests on a quotient that another node has computed.
bool has_travelled(const Context& context, TermId id) {
  bool has_one = false;
  context.walk({&id, 1}, [&](TermId part) {
    const Term& term = context.terms[part];
    const bool is_given = term.op == Op::input || term.op == Op::aggregate || term.op == Op::call;
    return !(has_one |= is_given && term.type.kind == Kind::quotient);
  });
  return has_one;
}

Term call_of(Function function, Type type, const std::vector<Term>& list, TermId arg) {
  return {Op::call, type, list[arg].nullable, {arg}, {std::to_underlying(function)}};
}

// The place in the list of what a column holds for the value at this place.
TermId as_column(const Terms& terms, std::vector<Term>& list, TermId value) {
  if (!terms.is_packed(list[value].type)) return value;
  if (is_call(list[value], Function::unpack_quotient)) return list[value].args[0];
  list.push_back(call_of(Function::pack_quotient, kText, list, value));
  return list.size() - 1;
}

// The flow has all that the terms rest on.
Result<> push_compute(Context& context, Flow& flow, std::optional<TermId> where, std::span<const TermId> outputs) {
  if (flow.tree->size > kMostNodes) return bad_sql("it is too long, with its subqueries written out");
  TH_ENSURE(missing_inputs(context, flow, outputs).empty(), "a node has the columns that its outputs need");
  ComputePlan plan;
  std::map<TermId, TermId> copied = as_inputs(context.terms, flow.columns, plan.terms);
  if (where) plan.where = context.terms.copy(*where, plan.terms, copied);
  for (const TermId output : outputs)
    plan.outputs.push_back(as_column(context.terms, plan.terms, context.terms.copy(output, plan.terms, copied)));
  flow.columns.assign(outputs.begin(), outputs.end());
  push(flow, std::move(plan));
  return {};
}

std::vector<TermId> named_columns(const Flow& flow) {
  std::vector<TermId> named = flow.columns;
  std::erase(named, kNoTerm);
  return named;
}

// Appends it unless it is there.
std::uint32_t place_in(std::vector<TermId>& columns, TermId id) {
  if (!contains(columns, id)) columns.push_back(id);
  return static_cast<std::uint32_t>(std::ranges::find(columns, id) - columns.begin());
}

// A key that may divide by zero is null in the rows that another condition keeps from matching.
Result<TermId> guarded_key(Context& context, const Flow& side, TermId key, std::span<const TermId> on) {
  if (!may_fail(context, {&key, 1})) return key;
  std::vector<TermId> own;
  std::ranges::copy_if(on, std::back_inserter(own),
                       [&](TermId id) { return missing_inputs(context, side, {&id, 1}).empty(); });
  const std::optional<TermId> guard = TH_TRY(all_of(context.terms, own));
  return guard ? context.terms.choose(*guard, key, TH_TRY(context.terms.constant({context.terms.type(key)}))) : key;
}

Result<Flow> join_lookup(Context& context, Flow flow, const Lookup& lookup) {
  if (!lookup.dependent) return join(context, lookup.kind, std::move(flow), lookup.rows, lookup.on);
  std::vector<TermId> columns;
  for (const Term& column : lookup.dependent->columns) columns.push_back(TH_TRY(context.terms.add(column)));
  return join_dependent(context, lookup.kind, std::move(flow), *lookup.dependent, {}, std::move(columns), lookup.on);
}

Result<> attach_lookup(Context& context, Flow& flow, TermId id) {
  const Lookup& lookup = context.lookups.at(id);
  TH_TRY(attach(context, flow, std::vector(context.terms[id].args)));
  std::vector<TermId> kept = named_columns(flow);
  kept.push_back(lookup.result);
  flow = TH_TRY(project(context, TH_TRY(join_lookup(context, std::move(flow), lookup)), kept));
  flow.columns.back() = id;
  return {};
}

Result<> attach_windows(Context& context, Flow& flow, std::vector<TermId> windows) {
  for (const TermId window : windows) TH_TRY(attach(context, flow, std::vector(context.terms[window].args)));
  // One may rest on another.
  std::erase_if(windows, [&](TermId id) { return contains(flow.columns, id); });
  std::vector<TermId> columns = named_columns(flow);
  const std::size_t named = columns.size();
  Windows planned = plan_windows(context, windows, columns);
  TH_TRY(push_compute(context, flow, {}, columns));
  // They are computed again where they are used.
  std::ranges::fill(std::span(flow.columns).subspan(named), kNoTerm);
  for (WindowPlan& plan : planned.plans) push(flow, std::move(plan));
  std::ranges::copy(planned.results, std::back_inserter(flow.columns));
  return {};
}

// Each goes to the side that it rests on.
Result<> attach_to_sides(Context& context, Flow& left, Flow& right, std::span<const TermId> on) {
  for (const TermId id : missing_inputs(context, left, on)) {
    if (!context.lookups.contains(id)) continue;
    if (!provides(context, left, id) && !provides(context, right, id))
      return unsupported("a subquery that names columns of both sides of a LEFT JOIN or of another subquery");
    TH_TRY(attach(context, provides(context, left, id) ? left : right, {&id, 1}));
  }
  return {};
}

}  // namespace

std::vector<std::uint32_t> places_from(std::uint32_t first, std::size_t count) {
  std::vector<std::uint32_t> places(count);
  std::iota(places.begin(), places.end(), first);
  return places;
}

bool may_fail(const Context& context, std::span<const TermId> ids) {
  bool has_failure = false;
  context.walk(ids, [&](TermId id) { return !(has_failure |= context.terms.is_failure(id)); });
  return has_failure;
}

bool provides(const Context& context, const Flow& flow, TermId id) {
  bool has_all = true;
  context.walk({&id, 1}, [&](TermId part) {
    if (contains(flow.columns, part)) return false;
    const Op op = context.terms[part].op;
    has_all &= (op != Op::input && op != Op::aggregate) || context.lookups.contains(part);
    return has_all;
  });
  return has_all;
}

Result<> attach(Context& context, Flow& flow, std::span<const TermId> wanted) {
  std::vector<TermId> windows;
  for (const TermId id : missing_inputs(context, flow, wanted)) {
    if (context.windows.contains(id)) {
      windows.push_back(id);
    } else if (context.lookups.contains(id) && !contains(flow.columns, id)) {
      TH_TRY(attach_lookup(context, flow, id));
    }
  }
  return windows.empty() ? Result<>() : attach_windows(context, flow, windows);
}

Result<std::uint32_t> append(Context& context, Flow& flow, std::span<const TermId> wanted) {
  TH_TRY(attach(context, flow, wanted));
  std::vector<TermId> columns = named_columns(flow);
  const auto first = static_cast<std::uint32_t>(columns.size());
  columns.insert(columns.end(), wanted.begin(), wanted.end());
  TH_TRY(push_compute(context, flow, {}, columns));
  std::ranges::fill(std::span(flow.columns).subspan(first), kNoTerm);
  return first;
}

Result<Flow> project(Context& context, Flow flow, std::span<const TermId> wanted) {
  TH_TRY(attach(context, flow, wanted));
  if (!std::ranges::equal(flow.columns, wanted)) TH_TRY(push_compute(context, flow, {}, wanted));
  return flow;
}

Result<Flow> project_as_keys(Context& context, Flow flow, std::span<const TermId> wanted) {
  std::vector<TermId> keys;
  for (const TermId id : wanted) keys.push_back(TH_TRY(context.terms.with_one_zero(id)));
  return Flow{TH_TRY(project(context, std::move(flow), keys)).tree, {wanted.begin(), wanted.end()}};
}

// Those without a lookup go first, so that it has fewer rows to join.
Result<> filter(Context& context, Flow& flow, std::span<const TermId> conditions) {
  std::array<std::vector<TermId>, 2> steps;
  for (const TermId condition : conjuncts_of(context.terms, conditions, flow.columns))
    steps[missing_inputs(context, flow, {&condition, 1}).empty() ? 0 : 1].push_back(condition);
  for (const std::vector<TermId>& step : steps) {
    if (step.empty()) continue;
    TH_TRY(attach(context, flow, step));
    TH_ENSURE(missing_inputs(context, flow, step).empty(), "a node has the columns that its condition needs");
    TH_TRY(push_compute(context, flow, TH_TRY(all_of(context.terms, step)), named_columns(flow)));
  }
  return {};
}

std::optional<std::pair<TermId, TermId>> sides_of_equality(const Terms& terms, TermId condition) {
  const Term& term = terms[condition];
  if (term.op != Op::equal) return std::nullopt;
  if (const Type type = terms.type(term.args[0]); type.kind == Kind::quotient && !terms.is_packed(type))
    return std::nullopt;
  return std::pair(term.args[0], term.args[1]);
}

Result<PlannedJoin> plan_join(Context& context, JoinKind kind, const Flow& left, const Flow& right,
                              std::span<const TermId> on) {
  PlannedJoin planned{{kind}, named_columns(left), named_columns(right)};
  JoinPlan& plan = planned.plan;
  std::vector<TermId> rest;
  for (const TermId condition : on) {
    auto sides = sides_of_equality(context.terms, condition);
    if (sides && !provides(context, left, sides->first)) std::swap(sides->first, sides->second);
    if (!sides || !provides(context, left, sides->first) || !provides(context, right, sides->second)) {
      rest.push_back(condition);
      continue;
    }
    plan.left_keys.push_back(place_in(planned.left, TH_TRY(guarded_key(context, left, sides->first, on))));
    plan.right_keys.push_back(place_in(planned.right, TH_TRY(guarded_key(context, right, sides->second, on))));
  }
  // A key that was computed for the join may not be null where a left join has found no row, as its column is.
  for (const TermId id : planned.left) planned.columns.push_back(contains(left.columns, id) ? id : kNoTerm);
  for (const TermId id : planned.right) planned.columns.push_back(contains(right.columns, id) ? id : kNoTerm);
  TH_ENSURE(missing_inputs(context, {.columns = planned.columns}, rest).empty(),
            "a join has the columns that its condition needs");
  if (const std::optional<TermId> condition = TH_TRY(all_of(context.terms, rest))) {
    std::map<TermId, TermId> copied = as_inputs(context.terms, planned.columns, plan.terms);
    plan.condition = context.terms.copy(*condition, plan.terms, copied);
  }
  return planned;
}

Result<Flow> join(Context& context, JoinKind kind, Flow left, Flow right, std::span<const TermId> on) {
  TH_TRY(attach_to_sides(context, left, right, on));
  PlannedJoin planned = TH_TRY(plan_join(context, kind, left, right, on));
  left = TH_TRY(project(context, std::move(left), planned.left));
  right = TH_TRY(project(context, std::move(right), planned.right));
  return Flow{make_tree(std::move(planned.plan), {std::move(left.tree), std::move(right.tree)}),
              std::move(planned.columns)};
}

Result<Flow> add_series(Context& context, Flow flow, TermId times, TermId ordinal) {
  const std::uint32_t column = TH_TRY(append(context, flow, {&times, 1}));
  push(flow, RepeatPlan{.column = column, .numbers = true});
  flow.columns.push_back(ordinal);
  return flow;
}

Result<Constant> constant_at(const Values& column, Row row) {
  if ((column.flags[row] & kOverflow) != 0) return overflow();
  if (column.flags[row] != 0) return Constant{column.type};
  if (column.type.kind == Kind::text) return Constant{column.type, 0, std::string(column.text_at(row))};
  return Constant{column.type, column.cells[row]};
}

Result<std::optional<TermId>> as_list(Context& context, TermId subject, Flow flow, TermId value, std::size_t most) {
  // A list compares texts, and only a join heeds the errors of those that were cut.
  const bool is_packed = context.terms.is_packed(context.terms.type(subject));
  if (is_packed && has_travelled(context, subject)) return std::nullopt;
  flow = TH_TRY(project(context, std::move(flow), {&value, 1}));
  push(flow, DistinctPlan{{0}, most + 2});
  subject = TH_TRY(context.terms.packed(subject));
  const Relation* const values = context.surroundings.rows_of(flow.tree);
  if (is_packed && values != nullptr && has_estimates((*values)[0])) return std::nullopt;
  std::vector<Constant> items;
  std::size_t size_bytes = 0;
  for (Row row = 0; values != nullptr && row < values->rows; ++row) {
    Constant item = TH_TRY(constant_at((*values)[0], row));
    if (!item.value) continue;
    size_bytes += item.text.size();
    if (items.size() == most || size_bytes > kMostListedBytes || *item.value != static_cast<std::int64_t>(*item.value))
      return std::nullopt;
    item.type = context.terms.type(subject);
    items.push_back(std::move(item));
  }
  return TH_TRY(context.terms.listed(subject, std::move(items)));
}

std::map<TermId, TermId> as_inputs(const Terms& terms, std::span<const TermId> columns, std::vector<Term>& list) {
  std::map<TermId, TermId> copied;
  for (std::int64_t at = 0; at < std::ssize(columns); ++at) {
    const TermId id = columns[at];
    if (id == kNoTerm || terms.facts(id).is_fixed || copied.contains(id)) continue;
    const Type type = terms.type(id);
    list.push_back({Op::input, terms.is_packed(type) ? kText : type, terms[id].nullable, {}, {at}});
    if (terms.is_packed(type)) list.push_back(call_of(Function::unpack_quotient, type, list, list.size() - 1));
    copied[id] = list.size() - 1;
  }
  return copied;
}

Windows plan_windows(const Context& context, std::span<const TermId> windows, std::vector<TermId>& columns) {
  const auto column_of = [&](TermId id) { return place_in(columns, id); };
  Windows planned;
  for (const TermId id : windows) {
    const WindowTerm& window = context.windows.at(id);
    WindowPlan plan;
    std::ranges::transform(window.partitions, std::back_inserter(plan.partitions), column_of);
    for (const auto [term, descending, nulls_first] : window.sorts)
      plan.sorts.push_back({column_of(term), descending, nulls_first});
    if (planned.plans.empty() || planned.plans.back().partitions != plan.partitions ||
        planned.plans.back().sorts != plan.sorts)
      planned.plans.push_back(std::move(plan));
    planned.plans.back().calls.emplace_back(window.call).column = window.value ? column_of(*window.value) : 0;
    planned.results.push_back(id);
  }
  return planned;
}

}  // namespace th::query
