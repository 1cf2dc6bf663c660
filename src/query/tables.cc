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

Result<Table> find_stored(const std::string& name, std::string_view readable, const Catalog& catalog) {
  const auto is_like = [&](const auto& table) { return absl::EqualsIgnoreCase(table.first, name); };
  auto found = catalog.tables.find(name);
  if (found == catalog.tables.end() && std::ranges::count_if(catalog.tables, is_like) == 1)
    found = std::ranges::find_if(catalog.tables, is_like);
  const bool exists = found != catalog.tables.end();
  const bool is_listed =
      exists ? readable.contains(fmt::format(" {} ", found->first))
             : absl::AsciiStrToLower(std::string(readable)).contains(fmt::format(" {} ", absl::AsciiStrToLower(name)));
  if (!readable.contains(" * ") && !is_listed)
    return fail(Code::forbidden, "no_right", "the caller does not have the right to read {}", quoted_text(name));
  if (!exists) return unknown_table(name);
  return Table{found->first, &found->second.schema};
}

}  // namespace

std::string spell_readable(const Rights& rights) {
  return rights.admin ? " * " : fmt::format(" {} ", fmt::join(rights.read, " "));
}

Result<Table> find_table(const TableName& name, const Question& question, const Catalog& catalog) {
  const std::string full = fmt::format("{}.{}", name.schema.empty() ? "pg_catalog" : name.schema, name.name);
  if (question.memory && question.memory->contains(full)) return Table{full, nullptr, &question.memory->at(full)};
  if (!name.schema.empty()) return unknown_table(full);
  return find_stored(name.name, question.readable, catalog);
}

Result<> check_right(const abi::Request& request, const Catalog& catalog) {
  const Question question = TH_TRY(question_of(request));
  const Statement statement = TH_TRY(parse(question.sql, {question.parameters, question.parameter_types}));
  for (const TableName& name : statement.parsed->tables) {
    const Result<Table> table = find_table(name, question, catalog);
    if (!table && table.error().code != Code::not_found) return std::unexpected(table.error());
  }
  return {};
}

}  // namespace th::query
