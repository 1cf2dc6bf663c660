#include "query/plan/scope.h"

#include <absl/strings/match.h>

#include "ingest/formats/bad_input.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

std::unexpected<Error> ambiguous(const std::string& name) {
  return bad_sql("{} fits several columns; put its table before it, or name one with AS", quoted_text(name));
}

std::unexpected<Error> no_table(const std::string& alias) {
  return bad_sql("no table in FROM is called {}", quoted_text(alias));
}

}  // namespace

Result<> Outside::open_domain() {
  const Owner owner = TH_TRY(context_.new_owner());
  domain_ = {owner, TH_TRY(context_.add_input({Op::input}, {.owner = owner, .bits = 32}))};
  return {};
}

Result<TermId> Outside::find(const Syntax& name) {
  const Scope::Found found = sees_tables_ ? TH_TRY(scope_.find(name)) : Scope::Found();
  if (found.column == nullptr) return pass_in(TH_TRY(scope_.find_outside(name, sees_tables_)));
  const TermId column = TH_TRY(scope_.term_of(found));
  return pass_in(sets_ != nullptr ? sets_->find({spell_column(column, found.column->name)}).value_or(column) : column);
}

Result<TermId> Outside::pass_in(TermId outer) {
  if (context_.terms.facts(outer).is_fixed) return outer;
  is_used_ = true;
  if (!domain_) return outer;
  const auto place = static_cast<std::size_t>(std::ranges::find(domain_->outer, outer) - domain_->outer.begin());
  if (place == domain_->outer.size()) {
    const Context::Input input{
        .owner = domain_->owner, .origin = context_.input_of(outer).origin, .bits = context_.bits_of(outer)};
    domain_->outer.push_back(outer);
    domain_->columns.push_back(
        TH_TRY(context_.add_input({Op::input, context_.terms.type(outer), context_.terms[outer].nullable}, input)));
    context_.terms.note_origin(context_.terms[domain_->columns.back()], outer);
  }
  return domain_->columns[place];
}

bool Outside::sees(const Syntax& name) const { return scope_.sees(name, sees_tables_); }

void Scope::swap_tables(std::size_t first, std::size_t middle) {
  std::vector<Named> swapped;
  for (const auto [from, to] : {std::pair(0UZ, first), {middle, tables_.size()}, {first, middle}})
    std::ranges::move(std::span(tables_).subspan(from, to - from), std::back_inserter(swapped));
  tables_ = std::move(swapped);
}

std::vector<std::string> Scope::common_names(std::size_t first, std::size_t middle) {
  std::vector<std::string> names;
  for (const Named& table : std::span(tables_).subspan(first, middle - first)) {
    for (const Name& column : table.columns) {
      const Result<Found> other = find({Syntax::Kind::column, column.name}, middle);
      if (!column.is_merged && (!other || (other->column != nullptr && !other->is_loose))) names.push_back(column.name);
    }
  }
  return names;
}

bool Scope::has_table(const std::string& alias) const {
  return std::ranges::any_of(tables_, [&](const Named& table) { return absl::EqualsIgnoreCase(table.alias, alias); });
}

Result<> Scope::add_table(std::string alias, std::vector<Name> columns, const Schema* schema) {
  if (!alias.empty() && has_table(alias))
    return bad_sql("two tables in FROM are called {}; name one with AS", quoted_text(alias));
  Named& table = tables_.emplace_back(std::move(alias), std::move(columns));
  if (schema != nullptr) table.loose.emplace(*schema);
  return {};
}

Result<Scope::Found> Scope::find_in(Named& table, const std::string& name) {
  if (table.loose) {
    const std::optional<std::size_t> position = table.loose->find(name);
    if (!position) return Found();
    return Found{&table.columns[*position], !absl::EqualsIgnoreCase(table.columns[*position].name, name)};
  }
  const bool is_exact = std::ranges::count(table.columns, name, &Name::name) != 0;
  Found found;
  for (Name& column : table.columns) {
    if (is_exact ? column.name != name : !absl::EqualsIgnoreCase(column.name, name)) continue;
    if (std::exchange(found.column, &column) != nullptr) return ambiguous(name);
  }
  return found;
}

Result<Scope::Found> Scope::find(const Syntax& name, std::size_t first, std::size_t end) {
  std::array<std::vector<Found>, 2> found;  // The loose ones count only if no scope has others.
  for (std::size_t at = first; at < std::min(end, tables_.size()); ++at) {
    if (!name.owner.empty() && !absl::EqualsIgnoreCase(name.owner, tables_[at].alias)) continue;
    Found own = TH_TRY(find_in(tables_[at], name.name));
    if (own.column != nullptr && name.owner.empty()) own.joint = own.column->joint;
    if (own.column != nullptr && (!own.column->is_merged || !name.owner.empty()))
      found[own.is_loose ? 1 : 0].push_back(own);
  }
  const bool may_be_outer = outer_ != nullptr && name.owner.empty() && first == 0 && end == SIZE_MAX;
  const bool is_loose = found[0].empty() && !found[1].empty() && !(may_be_outer && outer_->sees(name));
  const std::vector<Found>& best = found[is_loose ? 1 : 0];
  if (best.size() > 1) return ambiguous(name.name);
  return best.empty() ? Found() : best[0];
}

bool Scope::sees(const Syntax& name, bool sees_tables) {
  const auto is_named = [&](const Name& column) { return absl::EqualsIgnoreCase(column.name, name.name); };
  const auto has_it = [&](const Named& table) { return std::ranges::any_of(table.columns, is_named); };
  return (sees_tables && std::ranges::any_of(tables_, has_it)) || (outer_ != nullptr && outer_->sees(name));
}

Result<TermId> Scope::find_outside(const Syntax& name, bool sees_tables) {
  ++uses_.outer;
  const bool has_owner = name.owner.empty() || (sees_tables && has_table(name.owner));
  if (outer_ != nullptr && (name.owner.empty() || !has_owner)) return outer_->find(name);
  if (!has_owner) return no_table(name.owner);
  return bad_sql("the table has no column {}; text goes in single quotes", quoted_text(name.name));
}

Result<TermId> Scope::term_of(const Name& column) {
  if (const Term* const input = std::get_if<Term>(&column.value)) return terms_.add(*input);
  return std::get<TermId>(column.value);
}

Result<TermId> Scope::term_of(const Found& found) {
  ++uses_.own;
  return found.joint ? *found.joint : term_of(*found.column);
}

Result<TermId> Scope::mark_of_rows(const std::string& owner) {
  ++uses_.own;
  const auto table =
      std::ranges::find_if(tables_, [&](const Named& each) { return absl::EqualsIgnoreCase(each.alias, owner); });
  if (table == tables_.end()) return no_table(owner);
  if (table->is_in_every_row) return terms_.integer(1);
  const auto mark = std::ranges::find_if(table->columns, &Name::marks_rows);
  if (mark != table->columns.end()) return term_of(*mark);
  return unsupported("count(name.*) of a subquery in an outer join whose columns may all be null");
}

Result<std::vector<Block::Output>> Scope::all_columns(const std::string& owner) {
  if (tables_.empty()) return bad_sql("* needs a table in FROM");
  if (!owner.empty() && !has_table(owner)) return no_table(owner);
  std::vector<Block::Output> all;
  for (const Named& table : tables_) {
    for (const Name& column : table.columns) {
      if (owner.empty() ? !column.is_merged : absl::EqualsIgnoreCase(table.alias, owner))
        all.push_back(
            {column.name, owner.empty() && column.joint ? *column.joint : TH_TRY(term_of(column)), column.declared});
    }
  }
  return all;
}

Result<std::vector<Block::Output>> Scope::all_names() {
  std::vector<Block::Output> all;
  for (const Named& table : tables_) {
    for (const Name& column : table.columns) {
      all.push_back(
          {column.name, TH_TRY(term_of(column)), column.declared, table.alias, column.is_merged, column.marks_rows});
      if (column.joint) all.push_back({.term = *column.joint, .table = table.alias, .is_joint = true});
    }
  }
  return all;
}

}  // namespace th::query
