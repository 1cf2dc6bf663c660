#include "query/plan/sources.h"

#include "ingest/formats/bad_input.h"
#include "query/plan/binder.h"
#include "query/plan/dependent.h"
#include "query/plan/derived.h"
#include "query/plan/interval_days.h"
#include "query/plan/recursion.h"
#include "query/plan/series.h"
#include "query/plan/windows.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using Names = std::vector<Scope::Name>;
using Value = decltype(Scope::Name::value);
using Outputs = std::vector<Block::Output>;

bool is_left(const From& from) { return from.join == From::Join::left || from.join == From::Join::swapped; }

class SourceBinder {
 public:
  SourceBinder(Context& context, ExpressionBinder& binder, UseOfRows use, Block& block, Scope& scope)
      : context_(context), terms_(context.terms), binder_(binder), use_(use), block_(block), scope_(scope) {}

  Result<> add(const From& from, bool is_alone) {
    if (from.join == From::Join::comma) first_joined_ = scope_.tables();
    const std::size_t first_own = scope_.tables();
    TH_TRY(from.function           ? add_function(from)
           : !from.selects.empty() ? add_selects(from, is_alone)
           : from.recursion != 0   ? add_last_step(from)
                                   : add_table(from));
    const bool is_bracket = !from.selects.empty() && from.selects[0]->is_bracket;
    if (!is_left(from) && !is_bracket) scope_.note_table_in_every_row();
    const std::vector<TermId> on = TH_TRY(bind_conditions(from, first_own));
    std::ranges::copy(on, std::back_inserter(is_left(from) ? block_.sources.back().on : block_.where));
    return {};
  }

  Result<> add_full_join(const From& left, const From& right) {
    std::array<Block, 2> sides;
    Outside outside(context_, scope_, /*sees_tables=*/false);
    for (std::size_t at = 0; const From* const from : {&left, &right})
      sides[at++] = TH_TRY(bind_select(context_, *from->selects[0], scope_.has_outside() ? &outside : nullptr));
    if (outside.is_used()) return unsupported("an outer column in a side of a FULL JOIN");
    const std::array outputs{sides[0].outputs, sides[1].outputs};
    const Source& source =
        block_.sources.emplace_back(TH_TRY(full_join_source(context_, std::move(sides[0]), std::move(sides[1]))));
    const std::vector<Value> values(source.columns.begin(), source.columns.end());
    TH_TRY(name_outputs(left, outputs[0], values));
    const std::size_t first_own = scope_.tables();
    TH_TRY(name_outputs(right, outputs[1], std::span(values).subspan(outputs[0].size())));
    std::vector<TermId> on = TH_TRY(bind_conditions(right, first_own));
    if (!std::ranges::all_of(on, [&](TermId id) { return context_.rests_within(id, only(source.owner)); }))
      return unsupported("a subquery or an outer column in the condition of a FULL JOIN");
    block_.sources.back().full_on = std::move(on);
    return {};
  }

  Result<> finish() {
    if (block_.sources.empty() || block_.sources[0].is_left || is_lateral(context_, block_.sources[0]))
      block_.sources.insert(block_.sources.begin(), {TH_TRY(context_.new_owner())});
    return {};
  }

 private:
  // Of the join with the tables from `first_own` on.
  Result<std::vector<TermId>> bind_conditions(const From& from, std::size_t first_own) {
    if (from.join == From::Join::swapped) {
      scope_.swap_tables(first_joined_, first_own);
      first_own = first_joined_ + scope_.tables() - first_own;
    }
    std::vector<TermId> on;
    for (const std::string& name : from.is_natural ? scope_.common_names(first_joined_, first_own) : from.using_names)
      on.push_back(TH_TRY(bind_using(name, first_own, from.join)));
    if (from.on) on.push_back(TH_TRY(terms_.condition(TH_TRY(binder_.bind(*from.on, {"ON"})), "ON")));
    return on;
  }

  Result<TermId> bind_using(const std::string& name, std::size_t first_right, From::Join join) {
    const Syntax column{Syntax::Kind::column, name};
    const Scope::Found left = TH_TRY(scope_.find(column, first_joined_, first_right));
    const Scope::Found right = TH_TRY(scope_.find(column, first_right));
    if (left.column == nullptr || right.column == nullptr)
      return bad_sql("USING needs a column {} on both sides", quoted_text(name));
    const TermId own = TH_TRY(scope_.term_of(left));
    const TermId other = TH_TRY(scope_.term_of(right));
    right.column->is_merged = true;
    if (join == From::Join::swapped) left.column->joint = other;
    if (join == From::Join::full) left.column->joint = TH_TRY(terms_.coalesce(own, other));
    return terms_.compare("=", own, other);
  }

  Result<> name_columns(const From& from, Names names, const Schema* schema = nullptr) {
    if (from.column_names.size() > names.size())
      return bad_sql("{} has only {} columns to name", quoted_text(from.alias), names.size());
    for (std::size_t at = 0; at < from.column_names.size(); ++at) names[at].name = from.column_names[at];
    return scope_.add_table(from.alias, std::move(names), from.column_names.empty() ? schema : nullptr);
  }

  // They have the values of `columns`, unless they were flattened. A join in brackets gives several tables.
  Result<> name_outputs(const From& from, const Outputs& outputs, std::span<const Value> columns = {}) {
    Names names;
    for (std::size_t at = 0; at < outputs.size(); ++at) {
      const Block::Output& output = outputs[at];
      Scope::Name name{output.name, output.term, output.declared, output.is_merged};
      name.marks_rows = from.selects[0]->is_bracket ? output.marks_rows : !terms_[output.term].nullable;
      if (!columns.empty()) name.value = columns[at];
      output.is_joint ? void(names.back().joint = TH_TRY(scope_.term_of(name))) : names.push_back(std::move(name));
      if (from.selects[0]->is_bracket && (at + 1 == outputs.size() || outputs[at + 1].table != output.table))
        TH_TRY(scope_.add_table(output.table, std::exchange(names, {}), nullptr));
    }
    return from.selects[0]->is_bracket ? Result<>() : name_columns(from, std::move(names));
  }

  Result<> add_table(const From& from) {
    const Table table = TH_TRY(context_.surroundings.find_table(from.table));
    Source& source = block_.sources.emplace_back(
        Source{.owner = TH_TRY(context_.new_owner()), .table = table, .is_left = is_left(from)});
    Names names;
    const auto add_column = [&](std::string name, Type type, bool nullable, Context::Input input) {
      input.owner = source.owner;
      source.columns.push_back(context_.numbered({Op::input, type, nullable || source.is_left}, input));
      names.push_back({.name = std::move(name), .value = source.columns.back(), .marks_rows = !nullable});
    };
    if (table.memory != nullptr) {
      for (std::size_t at = 0; const std::string& name : table.memory->names)
        add_column(name, table.memory->rows[at++].type, /*nullable=*/true,
                   {.is_oid = name.ends_with("id"), .bits = 32});
      return name_columns(from, std::move(names));
    }
    for (const Column& column : table.schema->columns) {
      const bool is_numeric = column.type == ColumnType::decimal && context_.purpose == Purpose::type_parameters;
      add_column(column.name, type_of(column.type, column.scale), column.nullable,
                 {.stored = &column,
                  .origin = &column,
                  .is_partition_key = column.id == table.schema->partition_by,
                  .bits = column.type == ColumnType::int32 ? 32
                          : is_numeric                     ? 128
                                                           : 64});
    }
    return name_columns(from, std::move(names), table.schema);
  }

  Result<> add_last_step(const From& from) {
    std::vector<std::string> written;
    Source& source = block_.sources.emplace_back(TH_TRY(last_step_source(context_, from.recursion, written)));
    source.is_left = is_left(from);
    Names names;
    for (std::string& name : written) names.push_back({std::move(name), source.columns[names.size()]});
    return name_columns(from, std::move(names));
  }

  // Any that is no series gives one row.
  Result<> add_function(const From& from) {
    if (is_left(from)) {
      const From inner{.function = from.function, .has_ordinality = from.has_ordinality, .alias = from.alias};
      From outer = from;
      outer.selects = {std::make_shared<const Select>(Select{.items = {{{Syntax::Kind::star}}}, .from = {inner}})};
      return add_selects(outer, /*is_alone=*/false);
    }
    const Syntax& call = *from.function;
    const Place place{"FROM"};
    Names names{{from.alias}, {"ordinality", TH_TRY(terms_.integer(1))}};
    if (call.kind == Syntax::Kind::function && is_series(call.name)) {
      const std::vector<TermId> args = TH_TRY(binder_.bind_all(call.args, place));
      block_.sources.push_back(TH_TRY(series_source(context_, TH_TRY(series_size(terms_, call.name, args)))));
      const TermId ordinal = TH_TRY(terms_.add(block_.sources.back().columns[0]));
      names[0].value = TH_TRY(series_value(terms_, call.name, args, ordinal));
      names[1].value = ordinal;
    } else {
      names[0].value = TH_TRY(binder_.bind(call, place));
    }
    names.resize(from.has_ordinality ? 2 : 1);
    return name_columns(from, std::move(names));
  }

  Result<std::vector<Block>> bind_branches(const From& from, Outside& outside) {
    const bool has_outside = from.is_lateral || (scope_.has_outside() && !from.is_named);
    if (from.recursion != 0) return bind_recursion(context_, from, has_outside ? &outside : nullptr);
    std::vector<Block> branches;
    for (const auto& select : from.selects)
      branches.push_back(TH_TRY(bind_select(context_, *select, has_outside ? &outside : nullptr)));
    return branches;
  }

  Result<> add_selects(const From& from, bool is_alone) {
    Outside outside(context_, scope_, from.is_lateral);
    std::vector<Block> branches = TH_TRY(bind_branches(from, outside));
    const bool may_lend_groups = is_alone && !use_.changes_them;
    if (branches.size() == 1 && !may_lend_groups && !is_left(from) && !outside.is_used())
      TH_TRY(groups_as_windows(context_, branches[0]));
    if (Block& first = branches[0]; branches.size() == 1 && !is_left(from) && first.takes_conditions() &&
                                    !first.distinct && (!first.is_grouped || may_lend_groups) &&
                                    (first.sorts.empty() || !use_.shows_order))
      return name_outputs(from, flatten(std::move(first), may_lend_groups));
    if (outside.is_used()) {
      TH_TRY(outside.open_domain());
      branches = TH_TRY(bind_branches(from, outside));
    }
    Outputs outputs = branches[0].outputs;
    for (const Block& branch : branches) {
      for (std::size_t at = 0; at < std::min(outputs.size(), branch.outputs.size()); ++at) {
        if (outputs[at].declared != branch.outputs[at].declared) outputs[at].declared = 0;
        // From here on its term says only whether it may be null.
        if (terms_[branch.outputs[at].term].nullable) outputs[at].term = branch.outputs[at].term;
      }
    }
    const std::map<std::size_t, std::size_t> days = TH_TRY(add_days(from, branches));
    Source& source = block_.sources.emplace_back(
        TH_TRY(outside.domain() ? dependent_source(context_, std::move(branches), *outside.domain(), is_left(from))
                                : derived_source(context_, std::move(branches), is_left(from))));
    source.operation = from.operation;
    source.recursion = from.recursion;
    std::vector<Value> values(source.columns.begin(), source.columns.end());
    for (const auto [column, of_days] : days) {
      const TermId length_us = TH_TRY(terms_.retype(TH_TRY(terms_.add(source.columns[column])), Type()));
      values[column] = TH_TRY(as_interval(terms_, length_us, TH_TRY(terms_.add(source.columns[of_days]))));
    }
    return name_outputs(from, outputs, values);
  }

  // Intervals whose lengths do not tell their days get a further column, unless that would tell equal rows apart. Gives
  // its place by theirs.
  Result<std::map<std::size_t, std::size_t>> add_days(const From& from, std::span<Block> branches) {
    std::map<std::size_t, std::size_t> places;
    const std::size_t width = branches[0].outputs.size();
    const auto is_plain = [&](const Block& branch) { return !branch.distinct && branch.outputs.size() == width; };
    if (from.recursion != 0 || from.operation != SetOperation::union_all || !std::ranges::all_of(branches, is_plain))
      return places;
    for (std::size_t at = 0; at < width; ++at) {
      std::vector<TermId> own;
      for (const Block& branch : branches) own.push_back(branch.outputs[at].term);
      const auto is_interval = [this](TermId id) { return terms_.type(id).kind == Kind::interval; };
      if (!std::ranges::all_of(own, is_interval) || lengths_tell_days(terms_, own)) continue;
      std::vector<TermId> days;
      for (const TermId id : own) {
        if (const std::optional<TermId> known = TH_TRY(days_of(terms_, id))) days.push_back(*known);
      }
      if (days.size() != own.size()) continue;
      places[at] = branches[0].outputs.size();
      for (std::size_t branch = 0; branch < days.size(); ++branch)
        branches[branch].outputs.push_back({"", days[branch]});
    }
    return places;
  }

  // An order that the outer SELECT does not change is kept.
  Outputs flatten(Block inner, bool is_alone) {
    Outputs outputs = std::exchange(inner.outputs, {});
    std::erase_if(inner.sources, [](const Source& source) { return source.is_unit(); });
    if (is_alone) {
      block_ = std::move(inner);
      return outputs;
    }
    std::ranges::move(inner.sources, std::back_inserter(block_.sources));
    std::ranges::copy(inner.where, std::back_inserter(block_.where));
    return outputs;
  }

  Context& context_;
  Terms& terms_;
  ExpressionBinder& binder_;
  const UseOfRows use_;
  Block& block_;
  Scope& scope_;
  std::size_t first_joined_ = 0;  // The table after the last comma.
};

}  // namespace

Result<> bind_sources(Context& context, ExpressionBinder& binder, std::span<const From> from, UseOfRows use,
                      Block& block, Scope& scope) {
  SourceBinder sources(context, binder, use, block, scope);
  if (from.size() == 2 && from[1].join == From::Join::full) return sources.add_full_join(from[0], from[1]);
  for (const From& table : from) TH_TRY(sources.add(table, from.size() == 1));
  return sources.finish();
}

}  // namespace th::query
