#include "query/sql/parse_tree.h"

#include <map>

#include "base/contains.h"
#include "query/sql/refusal.h"

namespace th::query::parse_tree {

std::unexpected<Error> beyond(const std::string& name) {
  static const auto* const kNames =
      new std::map<std::string, const char*>{{"A_Star", "* in that place"},
                                             {"GroupingSet", "ROLLUP, CUBE or GROUPING SETS in that place"},
                                             {"NamedArgExpr", "a named argument"},
                                             {"RangeTableSample", "TABLESAMPLE"},
                                             {"RowExpr", "a row of values in that place"},
                                             {"coldeflist", "a list of a function's columns"},
                                             {"func_variadic", "VARIADIC"},
                                             {"groupDistinct", "GROUP BY DISTINCT"},
                                             {"intoClause", "INTO"},
                                             {"is_rowsfrom", "ROWS FROM"},
                                             {"lockingClause", "FOR UPDATE"},
                                             {"useOp", "ORDER BY USING"},
                                             {"ROWCOMPARE_SUBLINK", "a row of values in that place"},
                                             {"join_using_alias", "a name for USING"}};
  const auto found = kNames->find(name);
  return unsupported(found != kNames->end() ? found->second : name);
}

Result<> allow_only(const Tree& object, std::initializer_list<std::string_view> fields) {
  for (const auto& [name, value] : object.items()) {
    if (name != "location" && !contains(fields, name)) return beyond(name);
  }
  return {};
}

Result<const Tree*> open(const Tree& node, const char* type) {
  if (node.contains(type)) return &node.at(type);
  return beyond(node.empty() ? "an empty expression" : node.begin().key());
}

std::span<const Tree> list_at(const Tree& object, const char* field) {
  return object.contains(field) ? object.at(field).get_ref<const Tree::array_t&>() : std::span<const Tree>();
}

Result<std::string> text_of(const Tree& node) { return TH_TRY(open(node, "String"))->value("sval", ""); }

Result<std::vector<std::string>> texts_at(const Tree& object, const char* field) {
  std::vector<std::string> texts;
  for (const Tree& node : list_at(object, field)) texts.push_back(TH_TRY(text_of(node)));
  return texts;
}

Result<std::string> name_at(const Tree& object, const char* field) {
  const std::span<const Tree> parts = list_at(object, field);
  const std::string schema = parts.size() == 2 ? TH_TRY(text_of(parts[0])) : "";
  if (parts.size() != 1 && schema != "pg_catalog" && schema != "information_schema")
    return unsupported("a name with a dot");
  return text_of(parts.back());
}

}  // namespace th::query::parse_tree
