#include "query/plan/subqueries.h"

#include "base/contains.h"
#include "query/plan/filters.h"
#include "query/plan/flow.h"
#include "query/plan/host_joins.h"
#include "query/plan/interval_days.h"
#include "query/plan/planner.h"
#include "query/run/calendar.h"
#include "query/run/join.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using TermIds = std::vector<TermId>;

TermIds both(TermIds some, std::span<const TermId> more) {
  some.insert(some.end(), more.begin(), more.end());
  return some;
}

class Subquery {
 public:
  Subquery(Context& context, Block block, Owner first)
      : context_(context), terms_(context.terms), block_(std::move(block)), inner_(~Owners() << first) {}

  // Takes the conditions that name outer columns out of the block. False unless it can then be planned by itself.
  Result<bool> untie(Syntax::Kind kind) {
    if (kind == Syntax::Kind::exists) {
      block_.outputs.resize(block_.distinct && block_.offset != 0 ? block_.outputs.size() : 0);
      block_.distinct = !block_.outputs.empty();
      block_.sorts.clear();
      if (block_.limit != 0) block_.limit = UINT64_MAX;
    }
    if (kind != Syntax::Kind::scalar) return take_outer_conditions();
    is_one_group_ = block_.is_grouped && block_.keys.empty() && block_.having.empty();
    takes_first_ = block_.limit == 1 && block_.offset == 0;
    if (takes_first_) block_.limit = UINT64_MAX;
    if (!TH_TRY(take_outer_conditions())) return false;
    if (!is_tied()) return true;
    if (block_.distinct || context_.surroundings.remedies().narrows_lookups) return false;
    const Source& source = block_.sources[0];
    const bool lists_rows = takes_first_ && !block_.is_grouped && block_.sources.size() == 1 && source.is_stored();
    const auto is_own = [&](TermId id) { return context_.rests_within(id, only(source.owner)); };
    return !lists_rows || source.is_prepared() || !std::ranges::all_of(block_.where, is_own) ||
           !TH_TRY(has_too_many_rows(context_, source, block_.where));
  }

  Result<TermId> exists() {
    if (block_.limit == 0) return truth(false);
    if (on_.empty()) block_.limit = 1;
    TH_TRY(plan_as_set(on_));
    return has_match(on_);
  }

  // It is null if no row passes, and some row might but for a null.
  Result<TermId> in(const std::string& sign, std::span<const TermId> subjects) {
    if (sign != "=" && !is_tied()) return by_extremes(sign, subjects[0]);
    const TermIds outputs = block_.output_terms();
    TermIds equal;
    TermIds maybe_equal;
    for (std::size_t at = 0; at < subjects.size(); ++at) {
      equal.push_back(TH_TRY(terms_.compare(sign, subjects[at], outputs[at])));
      maybe_equal.push_back(TH_TRY(terms_.coalesce(equal.back(), TH_TRY(truth(true)))));
    }
    TH_TRY(plan_as_set(both(both(on_, equal), outputs)));
    const TermId is_in = TH_TRY(has_match(both(on_, equal)));
    if (equal == maybe_equal) return is_in;
    const TermId may_be_in =
        TH_TRY(subjects.size() == 1 ? meets_null(subjects[0], outputs[0]) : has_match(both(on_, maybe_equal)));
    return terms_.join(Op::any, is_in, TH_TRY(terms_.join(Op::all, may_be_in, TH_TRY(terms_.null()))));
  }

  Result<TermId> scalar() {
    if (!is_tied()) return as_constant(takes_first_ ? 1 : 2);
    const TermId value = block_.outputs[0].term;
    const TermId otherwise = TH_TRY(is_one_group_ ? without_rows(value) : terms_.constant({terms_.type(value)}));
    const TermIds used = both(on_, {&value, 1});
    const bool was_in_lookup = std::exchange(context_.is_in_lookup, true);
    TH_TRY(plan_with(parts_of(used, inner_)));
    context_.is_in_lookup = was_in_lookup;
    const TermId matched = TH_TRY(mark(rows_));
    const TermId result = TH_TRY(terms_.choose(matched, value, otherwise));
    return look_up({takes_first_ ? JoinKind::first : JoinKind::sole, rows_, on_, result}, used);
  }

 private:
  bool are_inner(std::span<const TermId> ids) const {
    return std::ranges::all_of(ids, std::bind_front(&Subquery::is_inner, this));
  }
  bool is_tied() const { return !on_.empty() || !are_inner(block_.output_terms()); }
  bool is_inner(TermId id) const { return context_.rests_within(id, inner_); }
  bool is_outer(TermId id) const { return context_.rests_within(id, ~inner_); }
  Result<TermId> truth(bool value) { return terms_.constant({{Kind::boolean}, value ? 1 : 0}); }

  // The largest parts of the terms that rest on these owners alone. A quotient stays exact if it is computed last.
  TermIds parts_of(std::span<const TermId> used, Owners owners) const {
    TermIds parts;
    context_.walk(used, [&](TermId id) {
      const Term& term = terms_[id];
      const bool is_whole = term.op == Op::input || term.op == Op::aggregate || contains(block_.keys, id);
      if (!context_.rests_within(id, owners) ||
          (!is_whole && (term.type.kind == Kind::quotient || term.op == Op::constant)))
        return true;
      if (context_.owners_of(id).any()) parts.push_back(id);
      return false;
    });
    return parts;
  }

  // They become the condition of a join. Rows are grouped first, so those of WHERE must be equalities, whose inner
  // sides become further keys.
  Result<bool> take_outer_conditions() {
    TermIds rest = both(both(block_.sort_terms(), block_.keys), block_.qualify);
    const bool may_get_keys = (!block_.keys.empty() || is_one_group_) && !block_.certain;
    for (TermIds* const conditions : {&block_.where, &block_.having}) {
      for (const TermId condition : conjuncts_of(terms_, std::exchange(*conditions, {}), block_.keys)) {
        (is_inner(condition) ? *conditions : on_).push_back(condition);
        if (is_inner(condition) || !block_.is_grouped || conditions != &block_.where) continue;
        auto sides = sides_of_equality(terms_, condition);
        if (sides && !is_inner(sides->first)) std::swap(sides->first, sides->second);
        if (!sides || !is_inner(sides->first) || !is_outer(sides->second) || !may_get_keys) return false;
        if (!contains(block_.keys, sides->first)) block_.keys.push_back(sides->first);
      }
    }
    for (const Block::Aggregated& each : block_.aggregates) rest.push_back(each.aggregate.term);
    for (const Source& source : block_.sources) rest = both(both(std::move(rest), source.on), source.outer_terms());
    return are_inner(rest) && (!is_tied() || (!block_.has_windows && !block_.is_limited()));
  }

  // The least and the greatest value, the number of values, and that of rows.
  Result<const Relation*> find_extremes() {
    const TermId value = block_.outputs[0].term;
    const TermId one = TH_TRY(terms_.integer(1));
    const std::array<Aggregate, 4> wanted{
        {{Fold::min, value}, {Fold::max, value}, {Fold::count, value}, {Fold::count, one}}};
    if (block_.is_grouped || !block_.takes_conditions()) {
      TH_TRY(plan_with(std::array{value, one}));
      push(rows_, GroupPlan{.aggregates = {{Fold::min, 0}, {Fold::max, 0}, {Fold::count, 0}, {Fold::count, 1}}});
      return context_.surroundings.rows_of(rows_.tree);
    }
    const Owner owner = TH_TRY(context_.new_owner());
    block_ = {.sources = std::move(block_.sources), .where = std::move(block_.where), .is_grouped = true};
    TermIds results;
    for (const Aggregate& aggregate : wanted) {
      const Term result{Op::aggregate, aggregate.fold == Fold::count ? Type() : terms_.type(value), /*nullable=*/true};
      results.push_back(TH_TRY(context_.add_input(result, {.owner = owner})));
      block_.aggregates.push_back({aggregate, results.back()});
    }
    TH_TRY(plan_with(results));
    return context_.surroundings.rows_of(rows_.tree);
  }

  // Some value passes if the least or the greatest does.
  Result<TermId> by_extremes(const std::string& sign, TermId subject) {
    const Type type = terms_.type(block_.outputs[0].term);
    TH_TRY(check_order(terms_, block_.outputs[0].term));
    const Relation* const found = TH_TRY(find_extremes());
    TermIds tests;
    for (const std::size_t column : {0, 1}) {
      if (sign != "<>" && sign.starts_with('<') == (column == 0)) continue;
      Constant extreme = found != nullptr ? TH_TRY(constant_at((*found)[column], 0)) : Constant();
      extreme.type = type;
      tests.push_back(TH_TRY(terms_.compare(sign, subject, TH_TRY(terms_.constant(std::move(extreme))))));
    }
    if (found != nullptr && (*found)[3].cells[0] == 0) return truth(false);
    if (found != nullptr && (*found)[2].cells[0] != (*found)[3].cells[0]) tests.push_back(TH_TRY(terms_.null()));
    TermId any = tests[0];
    for (const TermId test : std::span(tests).subspan(1)) any = TH_TRY(terms_.join(Op::any, any, test));
    return any;
  }

  Result<> plan_with(std::span<const TermId> columns) {
    block_.outputs.clear();
    for (const TermId column : columns) block_.outputs.push_back({"", column});
    rows_ = TH_TRY(plan_block(context_, block_));
    return {};
  }

  // It does not matter how often a row occurs, so hosts send each once.
  Result<> plan_as_set(std::span<const TermId> used) {
    if (block_.distinct && block_.is_limited()) return plan_with(block_.output_terms());
    const TermIds columns = parts_of(used, inner_);
    block_.distinct = false;
    if (!block_.is_limited()) block_.sorts.clear();
    if (!block_.is_grouped && !block_.has_windows && !block_.is_limited()) {
      columns.empty() ? void(block_.limit = 1) : void(block_.is_grouped = true);
      block_.keys = block_.carried = columns;
      for (const TermId column : columns) {
        if (terms_.type(column).is_float()) block_.keys.push_back(TH_TRY(terms_.cell_if_float(column)));
      }
      const auto is_own = [this](TermId id) { return context_.rests_within(id, only(block_.sources[0].owner)); };
      is_plain_ = block_.sources.size() == 1 && std::ranges::all_of(both(block_.where, columns), is_own);
    }
    return plan_with(columns);
  }

  Result<TermId> meets_null(TermId subject, TermId output) {
    const TermId output_is_null = TH_TRY(terms_.is_null(output));
    const TermId subject_is_null = TH_TRY(terms_.is_null(subject));
    const TermId one = TH_TRY(has_match(both(on_, {&output_is_null, 1})));
    return terms_.join(Op::any, one, TH_TRY(has_match(both(on_, {&subject_is_null, 1}))));
  }

  // Whether some row passes all the conditions. It is never null.
  Result<TermId> has_match(std::span<const TermId> conditions) {
    TermIds inner;
    TermIds outer;
    TermIds mixed;
    for (const TermId id : conjuncts_of(terms_, conditions, rows_.columns)) {
      if (terms_.constant_at(id)) return truth(false);
      (is_outer(id) ? outer : is_inner(id) ? inner : mixed).push_back(id);
    }
    // The join would divide also for the outer rows that fail their own conditions.
    if (may_fail(context_, mixed)) mixed = both(std::move(mixed), outer);
    Flow rows = rows_;
    TH_TRY(filter(context_, rows, inner));
    std::shared_ptr<const HostJoin> on_hosts;
    if (is_plain_)
      on_hosts = TH_TRY(match_on_hosts(context_, block_.sources[0], both(both(block_.where, inner), mixed)));
    outer.push_back(TH_TRY(match(std::move(rows), mixed, std::move(on_hosts))));
    const TermId all = TH_TRY(all_of(terms_, outer)).value_or(0);
    return terms_.coalesce(all, TH_TRY(truth(false)));
  }

  Result<TermId> match(Flow rows, const TermIds& on, std::shared_ptr<const HostJoin> on_hosts) {
    if (on.empty()) {
      push(rows, SortPlan{.limit = 1});
      const Relation* const first = context_.surroundings.rows_of(rows.tree);
      return truth(first != nullptr && first->rows != 0);
    }
    auto sides = on.size() == 1 ? sides_of_equality(terms_, on[0]) : std::nullopt;
    if (sides && !is_outer(sides->first)) std::swap(sides->first, sides->second);
    if (!on_hosts && sides && is_outer(sides->first) && is_inner(sides->second)) {
      if (const auto list = TH_TRY(as_list(context_, sides->first, rows, sides->second, kMostListedValues)))
        return *list;
    }
    const TermId matched = TH_TRY(mark(rows));
    return look_up({JoinKind::first, std::move(rows), on, matched, std::move(on_hosts)}, on);
  }

  // Adds a column that is true, and so null where a join has found no row.
  Result<TermId> mark(Flow& rows) {
    const TermId yes = TH_TRY(truth(true));
    const std::uint32_t column = TH_TRY(append(context_, rows, {&yes, 1}));
    return rows.columns[column] = TH_TRY(context_.add_column({Kind::boolean}));
  }

  Result<TermId> look_up(Lookup lookup, std::span<const TermId> used) {
    Term term{Op::input, terms_.type(lookup.result), /*nullable=*/true, parts_of(used, ~inner_)};
    return add_lookup(context_, std::move(lookup), std::move(term));
  }

  Result<TermId> without_rows(TermId value) {
    std::map<TermId, TermId> replaced;
    for (const auto& [aggregate, result] : block_.aggregates)
      replaced[result] = TH_TRY(of_no_rows(terms_, aggregate, result));
    return context_.rewrite(value, replaced);
  }

  Result<TermId> as_constant(std::uint64_t most_rows) {
    const TermId output = block_.outputs[0].term;
    const Type type = terms_.type(output);
    block_.limit = std::min(block_.limit, most_rows);
    const bool hides_days = type.kind == Kind::interval && !lengths_tell_days(terms_, {output});
    const std::optional<TermId> days = hides_days ? TH_TRY(days_of(terms_, output)) : std::nullopt;
    const std::size_t column_of_days = block_.outputs.size();
    if (days) {
      block_.outputs.push_back(block_.outputs[0]);
      block_.outputs.back().term = *days;
    }
    const Relation* const rows = context_.surroundings.rows_of(TH_TRY(plan_block(context_, std::move(block_))).tree);
    if (context_.purpose != Purpose::run) return terms_.constant(some_value(type, context_.bits_of(output)));
    if (rows != nullptr && rows->rows > 1) return several_rows();
    if (rows != nullptr && rows->rows == 1 && ((*rows)[0].flags[0] & kOverflow) != 0) return terms_.failure(type);
    Constant value = rows != nullptr && rows->rows == 1 ? TH_TRY(constant_at((*rows)[0], 0)) : Constant();
    value.type = type;
    if (type.kind != Kind::interval || !value.value) return terms_.constant(std::move(value));
    if (days) {
      value.days = static_cast<std::int64_t>(TH_TRY(constant_at((*rows)[column_of_days], 0)).value.value_or(0));
    } else if (!hides_days) {
      value.days = days_of_value(terms_, output, *value.value);
    } else if (*value.value / kDayUs != 0) {
      return as_interval(terms_, TH_TRY(terms_.integer(*value.value)), std::nullopt);
    }
    return terms_.constant(std::move(value));
  }

  Context& context_;
  Terms& terms_;
  Block block_;
  const Owners inner_;
  TermIds on_;  // The conditions that name outer columns.
  Flow rows_;
  bool is_one_group_ = false;
  bool takes_first_ = false;
  bool is_plain_ = false;  // Its rows are those of one source that pass its WHERE, and it has no lookup.
};

}  // namespace

Result<std::optional<TermId>> subquery_term(Context& context, const Syntax& value, std::span<const TermId> subjects,
                                            Block block, Owner first) {
  TH_TRY(check_width(value, subjects, block));
  Subquery subquery(context, std::move(block), first);
  if (!TH_TRY(subquery.untie(value.kind))) return std::nullopt;
  if (value.kind == Syntax::Kind::in_select) return subquery.in(value.name, subjects);
  return value.kind == Syntax::Kind::exists ? subquery.exists() : subquery.scalar();
}

Result<> check_width(const Syntax& value, std::span<const TermId> subjects, const Block& block) {
  if (value.kind == Syntax::Kind::scalar && block.outputs.size() != 1)
    return bad_sql("a subquery that stands for one value must have one column");
  if (value.kind == Syntax::Kind::in_select && subjects.size() != block.outputs.size())
    return bad_sql("IN compares {} values with a subquery of {} columns", subjects.size(), block.outputs.size());
  return {};
}

Result<TermId> add_lookup(Context& context, Lookup lookup, Term term) {
  const Context::Input input{.owner = TH_TRY(context.new_owner()), .bits = context.bits_of(lookup.result)};
  const TermId id = TH_TRY(context.add_input(std::move(term), input));
  context.terms.note_origin(context.terms[id], lookup.result);
  context.lookups.emplace(id, std::move(lookup));
  return id;
}

}  // namespace th::query
