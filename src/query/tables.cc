#include "query/tables.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include "ingest/formats/bad_input.h"

namespace th::query {
namespace {

std::unexpected<Error> unknown_table(const std::string& name) {
  return fail(Code::not_found, "unknown_table", "there is no table named {}", quoted_text(name));
}

}  // namespace

std::string spell_readable(const Rights& rights) {
  return rights.admin ? " * " : fmt::format(" {} ", fmt::join(rights.read, " "));
}

Result<Table> find_stored_table(const TableName& table, std::string_view readable, const Catalog& catalog) {
  const std::string& name = table.name;
  if (!table.schema.empty()) return unknown_table(fmt::format("{}.{}", table.schema, name));
  const auto is_like = [&](const auto& known) { return absl::EqualsIgnoreCase(known.first, name); };
  auto found = catalog.tables.find(name);
  if (found == catalog.tables.end() && std::ranges::count_if(catalog.tables, is_like) == 1)
    found = std::ranges::find_if(catalog.tables, is_like);
  const bool exists = found != catalog.tables.end();
  if (exists ? !may_read(readable, found->first)
             : !may_read(absl::AsciiStrToLower(std::string(readable)), absl::AsciiStrToLower(name)))
    return fail(Code::forbidden, "no_right", "the caller does not have the right to read {}", quoted_text(name));
  if (!exists) return unknown_table(name);
  return Table{found->first, &found->second.schema};
}

const Layout* find_layout(const TableName& name, std::string_view readable, const Catalog& catalog) {
  for (const Layout& layout : layouts()) {
    if (layout.name == name.name && layout.schema.name == (name.schema.empty() ? kPgCatalog.name : name.schema))
      return find_stored_table(name, readable, catalog) ? nullptr : &layout;
  }
  return nullptr;
}

Result<> check_right(const abi::Request& request, const Catalog& catalog) {
  return check_right(TH_TRY(question_of(request)), catalog);
}

Result<> check_right(const Question& question, const Catalog& catalog) {
  const bool lacks_values = question.parameters.size() < question.parameter_types.size();
  const Statement statement =
      TH_TRY(parse(question.sql, {question.parameters, question.parameter_types, lacks_values}));
  for (const TableName& name : statement.parsed->tables) {
    if (find_layout(name, question.readable, catalog) != nullptr) continue;
    const Result<Table> table = find_stored_table(name, question.readable, catalog);
    if (!table && table.error().code != Code::not_found) return std::unexpected(table.error());
  }
  return {};
}

}  // namespace th::query
