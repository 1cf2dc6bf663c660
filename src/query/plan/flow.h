#pragma once

#include "query/plan/context.h"

// Puts nodes on top of a flow, by terms. A lookup or a window among them is added to the flow where it is first needed.
namespace th::query {

// Whether the term can be computed from the flow's columns.
bool provides(const Context& context, const Flow& flow, TermId id);

// Whether one of them may divide by zero.
bool may_fail(const Context& context, std::span<const TermId> ids);

// Adds the lookups and windows that the terms rest on.
Result<> attach(Context& context, Flow& flow, std::span<const TermId> wanted);
// Adds a column for each term, and gives the place of the first. These last only until the next are added.
Result<std::uint32_t> append(Context& context, Flow& flow, std::span<const TermId> wanted);
// Has exactly these columns.
Result<Flow> project(Context& context, Flow flow, std::span<const TermId> wanted);
// The same, in which floats have only one zero.
Result<Flow> project_as_keys(Context& context, Flow flow, std::span<const TermId> wanted);
Result<> filter(Context& context, Flow& flow, std::span<const TermId> conditions);
// No AND joins the conditions of `on`.
Result<Flow> join(Context& context, JoinKind kind, Flow left, Flow right, std::span<const TermId> on);

// Gives each row `times` times, with a column that counts them.
Result<Flow> add_series(Context& context, Flow flow, TermId times, TermId ordinal);

struct PlannedJoin {
  JoinPlan plan;
  // What its inputs must have: the columns of each flow, and then the keys.
  std::vector<TermId> left;
  std::vector<TermId> right;
  std::vector<TermId> columns;  // Of its result.
};
// The flows have all that the conditions rest on.
Result<PlannedJoin> plan_join(Context& context, JoinKind kind, const Flow& left, const Flow& right,
                              std::span<const TermId> on);

std::vector<std::uint32_t> places_from(std::uint32_t first, std::size_t count);

// Puts another node on top, which keeps the columns.
template <class Plan>
void push(Flow& flow, Plan plan) {
  flow.tree = make_tree(std::move(plan), {std::move(flow.tree)});
}

// Both sides of a condition that a hash table can match.
std::optional<std::pair<TermId, TermId>> sides_of_equality(const Terms& terms, TermId condition);

// A condition that `subject` is one of the values that `value` has in the flow, for which it is run. Nothing if there
// are more than `most`.
Result<std::optional<TermId>> as_list(Context& context, TermId subject, Flow flow, TermId value, std::size_t most);
inline constexpr std::size_t kMostListedValues = 50'000;
// For a list that only saves work. A longer one costs more to send to every host, and spoils the reuse of their sums.
inline constexpr std::size_t kMostPassedKeys = 1000;

// The cell as a constant.
Result<Constant> constant_at(const Values& column, Row row);

// Starts `list` with an input for each column that has a term, and gives what Terms::copy() needs to use them.
// The column of a quotient has it packed.
std::map<TermId, TermId> as_inputs(const Terms& terms, std::span<const TermId> columns, std::vector<Term>& list);

struct Windows {
  std::vector<WindowPlan> plans;
  std::vector<TermId> results;  // Of their calls, in order.
};
// Appends the terms that the windows take to `columns`, which the plans then name.
Windows plan_windows(const Context& context, std::span<const TermId> windows, std::vector<TermId>& columns);

}  // namespace th::query
