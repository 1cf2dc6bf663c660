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
  std::array<std::vector<Found>, 2> found;  // The loose ones count only if there are no others.
  for (std::size_t at = first; at < std::min(end, tables_.size()); ++at) {
    if (!name.owner.empty() && !absl::EqualsIgnoreCase(name.owner, tables_[at].alias)) continue;
    const Found own = TH_TRY(find_in(tables_[at], name.name));
    if (own.column != nullptr && (!own.column->is_merged || !name.owner.empty()))
      found[own.is_loose ? 1 : 0].push_back(own);
  }
  const std::vector<Found>& best = found[found[0].empty() ? 1 : 0];
  if (best.size() > 1) return ambiguous(name.name);
  return best.empty() ? Found() : best[0];
}

Result<TermId> Scope::find_outside(const Syntax& name) {
  const bool has_owner = name.owner.empty() || has_table(name.owner);
  if (outer_ != nullptr && (name.owner.empty() || !has_owner)) {
    const Found found = TH_TRY(outer_->find(name));
    return found.column != nullptr ? term_of(*found.column) : outer_->find_outside(name);
  }
  if (!has_owner) return no_table(name.owner);
  return bad_sql("the table has no column {}; text goes in single quotes", quoted_text(name.name));
}

Result<TermId> Scope::term_of(const Name& column) {
  if (const Term* const input = std::get_if<Term>(&column.value)) return terms_.add(*input);
  return std::get<TermId>(column.value);
}

Result<std::vector<Block::Output>> Scope::all_columns(const std::string& owner) {
  if (tables_.empty()) return bad_sql("* needs a table in FROM");
  if (!owner.empty() && !has_table(owner)) return no_table(owner);
  std::vector<Block::Output> all;
  for (const Named& table : tables_) {
    for (const Name& column : table.columns) {
      if (owner.empty() ? !column.is_merged : absl::EqualsIgnoreCase(table.alias, owner))
        all.push_back({column.name, TH_TRY(term_of(column)), column.declared});
    }
  }
  return all;
}

}  // namespace th::query
