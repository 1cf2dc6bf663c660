#include "query/plan/filters.h"

#include <set>

#include "base/contains.h"
#include "query/run/calendar.h"
#include "rows/column/scan_spec.h"

namespace th::query {
namespace {

using enum abi::Compare;
using Filters = std::vector<abi::Filter>;

abi::Values values_of(const Column& column, std::vector<std::int64_t> numbers) {
  if (column.type != ColumnType::float64) return numbers;
  std::vector<double> reals;
  std::ranges::transform(numbers, std::back_inserter(reals), real_of);
  return reals;
}

Filters range_filters(const Column& column, Int128 low, Int128 high) {
  // A table has no infinity and no NaN.
  const std::int64_t most =
      column.type == ColumnType::float64 ? ordered(std::numeric_limits<double>::max()) : INT64_MAX;
  const std::int64_t least = column.type == ColumnType::float64 ? -most : INT64_MIN;
  const auto filter = [&](abi::Compare compare, Int128 value) {
    return abi::Filter{column.name, compare, values_of(column, {static_cast<std::int64_t>(value)})};
  };
  if (std::max<Int128>(low, least) > std::min<Int128>(high, most)) return {{column.name, in}};
  if (low == high) return {filter(eq, low)};
  Filters filters;
  if (low > least) filters.push_back(filter(ge, low));
  if (high < most) filters.push_back(filter(le, high));
  if (filters.empty()) filters.push_back({column.name, not_null});
  return filters;
}

// For a pattern such as '41%'.
Filters prefix_filters(const Column& column, std::string_view pattern) {
  if (pattern.size() < 2 || pattern.find_first_of("%_") != pattern.size() - 1 || pattern.back() != '%') return {};
  const std::string prefix(pattern.substr(0, pattern.size() - 1));
  std::string after = prefix;
  if (static_cast<unsigned char>(after.back()++) >= 0x7f) return {};
  return {{column.name, ge, std::vector{prefix}}, {column.name, lt, std::vector{after}}};
}

// In UTC, an instant and its local time have one cell.
TermId without_casts_of_times(const Terms& terms, TermId id) {
  while (terms[id].op == Op::multiply && terms.type(id).is_time() && terms.type(terms[id].args[0]).is_time() &&
         terms.constant_at(terms[id].args[1]).value_or(Constant()).value == 1)
    id = terms[id].args[0];
  return id;
}

// A range of buckets as one of their times, so that `ts::date = '2026-01-31'` is a window.
Term without_buckets(const Terms& terms, Term test) {
  if (!test.args.empty()) test.args[0] = without_casts_of_times(terms, test.args[0]);
  while (test.op == Op::within && terms[test.args[0]].op == Op::bucket) {
    const Term& bucket = terms[test.args[0]];
    const Int128 step = bucket.low.low;
    const auto next_start = [&](Int128 time) {
      return bucket.high.low + (floor_divide(time - bucket.high.low, step) + 1) * step;
    };
    test.args = {without_casts_of_times(terms, bucket.args[0])};
    test.low = abi::Wide::of(next_start(test.low.value() - 1));
    test.high = abi::Wide::of(next_start(test.high.value()) - 1);
  }
  return test;
}

// Those that together say the same as the condition, or none.
Filters filters_for(const Context& context, TermId condition) {
  const Terms& terms = context.terms;
  bool is_negated = false;
  for (; terms[condition].op == Op::negation; is_negated = !is_negated) condition = terms[condition].args[0];
  const std::optional<Term> rest = is_negated ? complement_of(terms[condition]) : std::nullopt;
  is_negated &= !rest;
  Term test = without_buckets(terms, rest ? *rest : terms[condition]);
  const bool is_flipped = test.op == Op::less && terms[test.args[0]].op == Op::constant;
  const Column* const stored = context.input_of(test.args.empty() ? condition : test.args[is_flipped ? 1 : 0]).stored;
  if (stored == nullptr) return {};
  const Column& column = *stored;
  if (test.op == Op::input) return range_filters(column, is_negated ? 0 : 1, is_negated ? 0 : 1);
  if (test.op == Op::is_null) return {{column.name, is_negated ? not_null : is_null}};
  if (test.op == Op::less) {
    const Term& other = terms[test.args[is_flipped ? 0 : 1]];
    if (other.op != Op::constant || other.type.kind != Kind::text) return {};
    return {{column.name, is_flipped ? (is_negated ? le : gt) : (is_negated ? ge : lt), other.texts}};
  }
  Filters filters;
  if (test.op == Op::like) filters = prefix_filters(column, test.texts[0]);
  if (test.op == Op::within) filters = range_filters(column, test.low.value(), test.high.value());
  if (test.op == Op::listed) {
    filters.push_back({column.name, test.list.size() + test.texts.size() == 1 ? eq : in,
                       test.texts.empty() ? values_of(column, std::move(test.list)) : std::move(test.texts)});
  }
  if (!is_negated) return filters;
  if (filters.size() != 1 || filters[0].compare != eq) return {};
  filters[0].compare = ne;
  return filters;
}

// As `x AND NULL`, or false.
bool is_never_true(const Terms& terms, TermId id) {
  const Term& term = terms[id];
  return term.op == Op::null || (term.op == Op::constant && term.low.low == 0) ||
         (term.op == Op::all && terms[term.args[1]].op == Op::null);
}

}  // namespace

std::vector<TermId> conjuncts_of(const Terms& terms, std::span<const TermId> conditions,
                                 std::span<const TermId> whole) {
  std::vector<TermId> conjuncts;
  std::vector<TermId> unread(conditions.rbegin(), conditions.rend());
  for (std::set<TermId> seen; !unread.empty();) {
    const TermId id = unread.back();
    unread.pop_back();
    if (!seen.insert(id).second) continue;
    const Term& term = terms[id];
    const bool splits = !contains(whole, id);
    if (splits && term.op == Op::all) {
      unread.insert(unread.end(), term.args.rbegin(), term.args.rend());
    } else if (splits && (term.op == Op::any || term.op == Op::coalesce) && is_never_true(terms, term.args[1])) {
      unread.push_back(term.args[0]);
    } else if (term.op != Op::constant || term.low.low == 0) {
      conjuncts.push_back(id);
    }
  }
  return conjuncts;
}

Result<std::optional<TermId>> all_of(Terms& terms, std::span<const TermId> conditions) {
  std::optional<TermId> all;
  for (const TermId condition : conditions) all = all ? TH_TRY(terms.join(Op::all, *all, condition)) : condition;
  return all;
}

Result<std::optional<TermId>> push_filters(Context& context, std::span<const TermId> conditions, const Schema& schema,
                                           abi::Plan& plan) {
  const Column& key = *schema.find(schema.partition_by);
  Filters& pushed = plan.filters.emplace_back();
  std::vector<TermId> rest;
  for (const TermId condition : conjuncts_of(context.terms, conditions)) {
    Filters filters = context.terms.constant_at(condition) ? Filters{{key.name, in}} : filters_for(context, condition);
    if (filters.empty() || pushed.size() + filters.size() > kMaxFilters) {
      rest.push_back(condition);
    } else if (abi::Filter& first = filters[0]; plan.filters.size() == 1 && !plan.keys && first.column == key.name &&
                                                (first.compare == eq || first.compare == in)) {
      plan.keys = std::move(first.values);
      if (key.type == ColumnType::string && plan.keys->index() == 0) plan.keys = std::vector<std::string>();
    } else {
      std::ranges::move(filters, std::back_inserter(pushed));
    }
  }
  // So that the order in which they were written makes no other family of slices.
  std::ranges::stable_sort(pushed, {}, &abi::Filter::column);
  return all_of(context.terms, rest);
}

}  // namespace th::query
