#include "query/plan/recursion.h"

#include "query/plan/binder.h"
#include "query/plan/planner.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

constexpr int kBitsOfAnInteger = 64;

bool is_integer(Context& context, TermId id) {
  return context.terms.type(id) == Type() && context.bits_of(id) <= kBitsOfAnInteger;
}

// As in PostgreSQL, the first select says the type.
Result<TermId> as_type_of(Context& context, TermId first, TermId id) {
  Terms& terms = context.terms;
  id = TH_TRY(terms.convert(id, terms.type(first), "a column whose type the first part of WITH RECURSIVE has set"));
  if (!is_integer(context, first) || is_integer(context, id)) return id;
  // A time overflows beyond 64 bits.
  return terms.retype(TH_TRY(terms.retype(id, {Kind::time})), Type());
}

// A `numeric` without a scale gains digits with the steps, so it is kept as a quotient.
bool outgrows(const Terms& terms, const Select& start, std::size_t column, Type first, Type step) {
  const Syntax* const value = column < start.items.size() ? &start.items[column].value : nullptr;
  const bool is_cast = value != nullptr && value->kind == Syntax::Kind::cast;
  const bool lacks_scale = is_cast ? value->name == "numeric" && value->args.size() == 1 : first.scale > 0;
  return first.kind == Kind::exact && lacks_scale && terms.is_packed({Kind::quotient}) &&
         (step.kind == Kind::quotient || (step.kind == Kind::exact && step.scale > first.scale));
}

// Each step goes on with the rows of its own binding.
Result<> tie_to_binding(Context& context, Block& step, std::uint32_t recursion, const Domain& domain) {
  const auto last = std::ranges::find(step.sources, recursion, &Source::recursion);
  if (last == step.sources.end() || last->is_left) return unsupported("a recursive name in that place");
  step.where.push_back(
      TH_TRY(context.terms.compare("=", TH_TRY(context.terms.add(last->columns.back())), domain.number)));
  return {};
}

}  // namespace

Result<std::vector<Block>> bind_recursion(Context& context, const From& from, Outside* outside) {
  Block start = TH_TRY(bind_select(context, *from.selects[0], outside));
  std::vector<StepColumn> columns;
  for (Block::Output& output : start.outputs) {
    if (context.terms.type(output.term).kind == Kind::unknown) output.term = TH_TRY(context.terms.constant({kText}));
    StepColumn& column = columns.emplace_back(output.name, context.terms.type(output.term));
    if (is_integer(context, output.term)) column.bits = kBitsOfAnInteger;
  }
  const bool is_dependent = outside != nullptr && outside->domain();
  if (is_dependent) columns.emplace_back();
  context.steps[from.recursion] = columns;
  Block step = TH_TRY(bind_select(context, *from.selects[1], outside));
  for (std::size_t at = 0; at < std::min(start.outputs.size(), step.outputs.size());) {
    Type& type = context.steps[from.recursion][at].type;
    if (!outgrows(context.terms, *from.selects[0], at, type, context.terms.type(step.outputs[at].term))) {
      ++at;
      continue;
    }
    type = {Kind::quotient};
    start.outputs[at].term = TH_TRY(context.terms.convert(start.outputs[at].term, type, "WITH RECURSIVE"));
    step = TH_TRY(bind_select(context, *from.selects[1], outside));
    at = 0;
  }
  for (std::size_t at = 0; at < std::min(start.outputs.size(), step.outputs.size()); ++at) {
    TermId& term = step.outputs[at].term;
    term = TH_TRY(as_type_of(context, start.outputs[at].term, term));
  }
  if (is_dependent) TH_TRY(tie_to_binding(context, step, from.recursion, outside->domain().value_or(Domain())));
  return std::vector{std::move(start), std::move(step)};
}

Result<Source> last_step_source(Context& context, std::uint32_t recursion, std::vector<std::string>& names) {
  Source source{.owner = TH_TRY(context.new_owner()), .recursion = recursion};
  for (const auto& [name, type, bits] : context.steps.at(recursion)) {
    if (!name.empty()) names.push_back(name);
    source.columns.push_back(
        context.numbered({Op::input, type, /*nullable=*/true}, {.owner = source.owner, .bits = bits}));
  }
  return source;
}

Result<Flow> plan_recursion(Context& context, Source& source) {
  std::vector<Tree> trees;
  for (Block& branch : source.branches) trees.push_back(TH_TRY(plan_block(context, std::move(branch))).tree);
  Flow flow{trees.empty() ? make_tree(LastStep{source.recursion})
                          : make_tree(RecursePlan{source.recursion, source.operation == SetOperation::unite}, trees)};
  for (const Term& column : source.columns) flow.columns.push_back(TH_TRY(context.terms.add(column)));
  return flow;
}

}  // namespace th::query
