#include "query/plan/sources.h"

#include "ingest/formats/bad_input.h"
#include "query/plan/binder.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using Names = std::vector<Scope::Name>;

class SourceBinder {
 public:
  SourceBinder(Context& context, ExpressionBinder& binder, Block& block, Scope& scope)
      : context_(context), terms_(context.terms), binder_(binder), block_(block), scope_(scope) {}

  Result<> add(const From& from, bool may_lend_groups) {
    const bool is_left = from.join == From::Join::left;
    if (from.join == From::Join::comma) first_joined_ = scope_.tables();
    const Table table = from.selects.empty() ? TH_TRY(context_.surroundings.find_table(from.table)) : Table();
    Names names = TH_TRY(from.selects.empty() ? add_table(table, is_left) : add_selects(from, may_lend_groups));
    if (from.column_names.size() > names.size())
      return bad_sql("{} has only {} columns to name", quoted_text(from.alias), names.size());
    for (std::size_t at = 0; at < from.column_names.size(); ++at) names[at].name = from.column_names[at];
    TH_TRY(scope_.add_table(from.alias, std::move(names), from.column_names.empty() ? table.schema : nullptr));
    std::vector<TermId> on;
    for (const std::string& name : from.using_names) on.push_back(TH_TRY(bind_using(name)));
    if (from.on) on.push_back(TH_TRY(terms_.condition(TH_TRY(binder_.bind(*from.on, {"ON"})), "ON")));
    std::ranges::copy(on, std::back_inserter(is_left ? block_.sources.back().on : block_.where));
    return {};
  }

  Result<> finish() {
    if (block_.sources.empty() || block_.sources[0].is_left)
      block_.sources.insert(block_.sources.begin(), {TH_TRY(context_.new_owner())});
    return {};
  }

 private:
  Result<TermId> bind_using(const std::string& name) {
    const Syntax column{Syntax::Kind::column, name};
    const std::size_t last = scope_.tables() - 1;
    Scope::Name* const left = TH_TRY(scope_.find(column, first_joined_, last)).column;
    Scope::Name* const right = TH_TRY(scope_.find(column, last)).column;
    if (left == nullptr || right == nullptr) return bad_sql("USING needs a column {} on both sides", quoted_text(name));
    right->is_merged = true;
    const TermId own = TH_TRY(scope_.term_of(*left));
    return terms_.compare("=", own, TH_TRY(scope_.term_of(*right)));
  }

  void add_column(Names& names, std::string name, Type type, bool nullable, Context::Input input) {
    Source& source = block_.sources.back();
    input.owner = source.owner;
    source.columns.push_back(context_.numbered({Op::input, type, nullable || source.is_left}, input));
    names.push_back({std::move(name), source.columns.back()});
  }

  Result<Names> add_table(const Table& table, bool is_left) {
    block_.sources.push_back({.owner = TH_TRY(context_.new_owner()), .table = table, .is_left = is_left});
    Names names;
    if (table.memory != nullptr) {
      for (std::size_t at = 0; const std::string& name : table.memory->names)
        add_column(names, name, table.memory->rows[at++].type, /*nullable=*/true, {.bits = 64});
      return names;
    }
    for (const Column& column : table.schema->columns) {
      add_column(names, column.name, type_of(column.type, column.scale), column.nullable,
                 {.stored = &column,
                  .origin = &column,
                  .is_partition_key = column.id == table.schema->partition_by,
                  .bits = column.type == ColumnType::int32 ? 32 : 64});
    }
    return names;
  }

  Result<Names> add_selects(const From& from, bool may_lend_groups) {
    std::vector<Block> branches;
    for (const auto& select : from.selects) branches.push_back(TH_TRY(bind_select(context_, *select)));
    const bool is_left = from.join == From::Join::left;
    Block& first = branches[0];
    if (branches.size() == 1 && !is_left && first.takes_conditions() && !first.distinct &&
        (!first.is_grouped || may_lend_groups))
      return flatten(std::move(first), may_lend_groups);
    const auto has_others = [&](const Block& branch) { return branch.outputs.size() != first.outputs.size(); };
    if (std::ranges::any_of(branches, has_others))
      return bad_sql("the parts of a UNION or of VALUES must have the same number of columns");
    block_.sources.push_back({.owner = TH_TRY(context_.new_owner()), .is_left = is_left});
    std::vector<Type> types;
    for (std::size_t at = 0; at < first.outputs.size(); ++at) types.push_back(TH_TRY(unify(branches, at)));
    Names names;
    for (std::size_t at = 0; at < types.size(); ++at) add_output(names, branches, at, types[at]);
    block_.sources.back().branches = std::move(branches);
    return names;
  }

  // Converts one column of all branches to the type that holds them all.
  Result<Type> unify(std::span<Block> branches, std::size_t column) {
    std::vector<TermId> own;
    for (const Block& branch : branches) own.push_back(branch.outputs[column].term);
    own = TH_TRY(terms_.reread_together(own));
    Type type = terms_.type(own[0]);
    for (const TermId id : own) {
      if (terms_.type(id) == type) continue;
      const TermId so_far = TH_TRY(terms_.constant({type}));
      type = terms_.type(TH_TRY(terms_.unify(so_far, id, "UNION")).first);
    }
    for (std::size_t at = 0; at < own.size(); ++at)
      branches[at].outputs[column].term = TH_TRY(terms_.convert(own[at], type, "UNION"));
    return type;
  }

  void add_output(Names& names, std::span<const Block> branches, std::size_t column, Type type) {
    Context::Input input{.origin = context_.input_of(branches[0].outputs[column].term).origin, .bits = 0};
    bool nullable = false;
    for (const Block& branch : branches) {
      const TermId id = branch.outputs[column].term;
      nullable |= terms_[id].nullable;
      input.bits = std::max(input.bits, context_.bits_of(id));
      if (context_.input_of(id).origin != input.origin) input.origin = nullptr;
    }
    add_column(names, branches[0].outputs[column].name, type, nullable, input);
    const Oid declared = branches[0].outputs[column].declared;
    const auto agrees = [&](const Block& branch) { return branch.outputs[column].declared == declared; };
    if (std::ranges::all_of(branches, agrees)) names.back().declared = declared;
  }

  // An order that the outer SELECT does not change is kept.
  Names flatten(Block inner, bool is_alone) {
    Names names;
    for (Block::Output& output : std::exchange(inner.outputs, {}))
      names.push_back({std::move(output.name), output.term, output.declared});
    std::erase_if(inner.sources, [](const Source& source) { return source.is_unit(); });
    if (is_alone) {
      block_ = std::move(inner);
      return names;
    }
    std::ranges::move(inner.sources, std::back_inserter(block_.sources));
    std::ranges::copy(inner.where, std::back_inserter(block_.where));
    return names;
  }

  Context& context_;
  Terms& terms_;
  ExpressionBinder& binder_;
  Block& block_;
  Scope& scope_;
  std::size_t first_joined_ = 0;  // The table after the last comma.
};

}  // namespace

Result<> bind_sources(Context& context, ExpressionBinder& binder, std::span<const From> from, bool has_own_groups,
                      Block& block, Scope& scope) {
  SourceBinder sources(context, binder, block, scope);
  for (const From& table : from) TH_TRY(sources.add(table, from.size() == 1 && !has_own_groups));
  return sources.finish();
}

}  // namespace th::query
