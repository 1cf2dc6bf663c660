#include "query/sql/syntax.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <pg_query.h>

#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

// A node is an object with one field, whose name is its type.
using Tree = nlohmann::json;
using Kind = Syntax::Kind;

constexpr int kMostDepth = 64;
constexpr std::size_t kMostKeptShapes = 256;  // A usual one takes 5 KiB, and the largest 1 MiB.

// What people call a type of node, a field or a value of an enum.
std::unexpected<Error> beyond(const std::string& name) {
  static const auto* const kNames =
      new std::map<std::string, const char*>{{"A_ArrayExpr", "an array"},
                                             {"A_Indirection", "a subscript"},
                                             {"A_Star", "* outside count(*)"},
                                             {"AEXPR_BETWEEN_SYM", "BETWEEN SYMMETRIC"},
                                             {"AEXPR_ILIKE", "ILIKE"},
                                             {"AEXPR_NOT_BETWEEN_SYM", "BETWEEN SYMMETRIC"},
                                             {"AEXPR_OP_ALL", "ALL"},
                                             {"AEXPR_OP_ANY", "ANY"},
                                             {"AEXPR_SIMILAR", "SIMILAR TO"},
                                             {"CollateClause", "COLLATE"},
                                             {"GroupingFunc", "GROUPING"},
                                             {"GroupingSet", "ROLLUP, CUBE or GROUPING SETS"},
                                             {"JoinExpr", "JOIN"},
                                             {"NamedArgExpr", "a named argument"},
                                             {"RangeFunction", "a function in FROM"},
                                             {"RangeSubselect", "a subquery"},
                                             {"RangeTableSample", "TABLESAMPLE"},
                                             {"RowExpr", "a row of values"},
                                             {"SubLink", "a subquery"},
                                             {"agg_order", "ORDER BY in an aggregate"},
                                             {"agg_within_group", "WITHIN GROUP"},
                                             {"all", "UNION, INTERSECT or EXCEPT"},
                                             {"arrayBounds", "an array"},
                                             {"catalogname", "a table's schema"},
                                             {"colnames", "a list of names after a table"},
                                             {"func_variadic", "VARIADIC"},
                                             {"groupDistinct", "GROUP BY DISTINCT"},
                                             {"intoClause", "INTO"},
                                             {"larg", "UNION, INTERSECT or EXCEPT"},
                                             {"lockingClause", "FOR UPDATE"},
                                             {"over", "a window function (OVER)"},
                                             {"schemaname", "a table's schema"},
                                             {"useOp", "ORDER BY USING"},
                                             {"valuesLists", "VALUES"},
                                             {"windowClause", "WINDOW"},
                                             {"withClause", "WITH"}};
  const auto found = kNames->find(name);
  return unsupported(found != kNames->end() ? found->second : name);
}

// No field is passed over, since it could change the meaning.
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

// Of a function, a type or an operator.
Result<std::string> name_at(const Tree& object, const char* field) {
  const std::span<const Tree> parts = list_at(object, field);
  if (parts.size() != 1 && (parts.size() != 2 || TH_TRY(text_of(parts[0])) != "pg_catalog"))
    return unsupported("a name with a dot");
  return text_of(parts.back());
}

Syntax negated_if(bool negated, Syntax inner) {
  if (!negated) return inner;
  Syntax outer{Kind::negation};
  outer.args.push_back(std::move(inner));
  return outer;
}

class Expressions {
 public:
  Result<Syntax> read(const Tree& node) {
    if (depth_ == kMostDepth) return bad_sql("an expression may be {} deep", kMostDepth);
    if (node.empty()) return beyond("an empty expression");
    ++depth_;
    Result<Syntax> syntax = read(node.begin().key(), node.begin().value());
    --depth_;
    return syntax;
  }

  Result<std::optional<Syntax>> read_if_there(const Tree& object, const char* field) {
    if (!object.contains(field)) return std::nullopt;
    return TH_TRY(read(object.at(field)));
  }

 private:
  Result<Syntax> read(const std::string& type, const Tree& node) {
    if (type == "ParamRef") return Syntax{.kind = Kind::literal, .number = node.value("number", 0U)};
    if (type == "ColumnRef") return read_column(list_at(node, "fields"));
    if (type == "A_Const") return read_word(node);
    if (type == "A_Expr") return read_operation(node);
    if (type == "FuncCall") return read_function(node);
    if (type == "TypeCast") return read_cast(node);
    if (type == "CaseExpr") return read_choice(node);
    if (type == "BooleanTest") return read_truth_test(node);
    if (type == "CoalesceExpr") return with({Kind::function, "coalesce"}, node, {"args"});
    if (type == "MinMaxExpr")
      return with({Kind::function, node.at("op") == "IS_LEAST" ? "least" : "greatest"}, node, {"args"});
    if (type == "NullTest")
      return negated_if(node.at("nulltesttype") != "IS_NULL", TH_TRY(with({Kind::is_null}, node, {"arg"})));
    if (type == "SQLValueFunction") {
      const std::string name = node.at("op");
      return Syntax{Kind::function, absl::AsciiStrToLower(name.substr(name.find('_') + 1))};
    }
    if (type != "BoolExpr") return beyond(type);
    const Tree& joint = node.at("boolop");
    return with({joint == "AND_EXPR" ? Kind::all : joint == "OR_EXPR" ? Kind::any : Kind::negation}, node, {"args"});
  }

  // Appends the expressions in these fields, each of which has one, a list, or none.
  Result<Syntax> with(Syntax syntax, const Tree& node, std::initializer_list<const char*> fields) {
    for (const char* const field : fields) {
      if (!node.contains(field)) continue;
      const Tree& value = node.at(field);
      for (const Tree& one : value.is_array()         ? list_at(node, field)
                             : value.contains("List") ? list_at(value.at("List"), "items")
                                                      : std::span(&value, 1))
        syntax.args.push_back(TH_TRY(read(one)));
    }
    return syntax;
  }

  static Result<Syntax> read_column(std::span<const Tree> parts) {
    if (parts.size() > 2) return beyond("schemaname");
    Syntax column{Kind::column, TH_TRY(text_of(parts.back()))};
    if (parts.size() == 2) column.owner = TH_TRY(text_of(parts.front()));
    return column;
  }

  // The grammar makes up a few numbers, such as the 1 of FETCH FIRST ROW ONLY.
  static Result<Syntax> read_word(const Tree& node) {
    if (node.contains("isnull")) return Syntax{Kind::word, "null"};
    if (node.contains("sval")) return Syntax{Kind::word, node.at("sval").value("sval", "")};
    if (!node.contains("boolval")) return unsupported("a number that is only implied");
    return Syntax{Kind::word, node.at("boolval").value("boolval", false) ? "true" : "false"};
  }

  Result<Syntax> read_operation(const Tree& node) {
    const std::string kind = node.at("kind");
    const std::string sign = TH_TRY(name_at(node, "name"));
    const auto make = [&](Syntax syntax, bool negated) -> Result<Syntax> {
      return negated_if(negated, TH_TRY(with(std::move(syntax), node, {"lexpr", "rexpr"})));
    };
    if (kind == "AEXPR_OP") return make({Kind::sign, sign}, false);
    if (kind == "AEXPR_IN") return make({Kind::in}, sign == "<>");
    if (kind == "AEXPR_LIKE") return make({Kind::like}, sign == "!~~");
    if (kind == "AEXPR_NULLIF") return make({Kind::function, "nullif"}, false);
    if (kind == "AEXPR_BETWEEN" || kind == "AEXPR_NOT_BETWEEN") return make({Kind::between}, kind.contains("NOT"));
    if (kind == "AEXPR_DISTINCT" || kind == "AEXPR_NOT_DISTINCT")
      return make({Kind::is_distinct}, kind.contains("NOT"));
    return beyond(kind);
  }

  Result<Syntax> read_function(const Tree& node) {
    TH_TRY(allow_only(node, {"funcname", "funcformat", "args", "agg_star", "agg_distinct", "agg_filter"}));
    const std::string name = TH_TRY(name_at(node, "funcname"));
    if (name == "timezone") return unsupported("AT TIME ZONE");
    if (name == "like_escape") return unsupported("ESCAPE");
    if (node.contains("agg_star") && name != "count") return beyond("A_Star");
    return with({.kind = Kind::function,
                 .name = name,
                 .distinct = node.contains("agg_distinct"),
                 .filtered = node.contains("agg_filter")},
                node, {"args", "agg_filter"});
  }

  Result<Syntax> read_cast(const Tree& node) {
    const Tree& type = node.at("typeName");
    TH_TRY(allow_only(type, {"names", "typmods", "typemod"}));
    const std::string name = TH_TRY(name_at(type, "names"));
    Syntax cast = TH_TRY(with({Kind::cast, name}, node, {"arg"}));
    if (name != "interval" || !type.contains("typmods")) return with(std::move(cast), type, {"typmods"});
    // The grammar has a bit for each unit.
    const std::map<int, const char*> units{{2, "month"},   {4, "year"},      {8, "day"},
                                           {1024, "hour"}, {2048, "minute"}, {4096, "second"}};
    const auto unit = units.find(type.value("/typmods/0/A_Const/ival/ival"_json_pointer, 0));
    if (unit == units.end() || type.at("typmods").size() != 1) return unsupported("this kind of interval");
    cast.owner = unit->second;
    return cast;
  }

  Result<Syntax> read_choice(const Tree& node) {
    Syntax choice = TH_TRY(with({node.contains("arg") ? Kind::choice_by : Kind::choice}, node, {"arg"}));
    for (const Tree& branch : list_at(node, "args"))
      choice = TH_TRY(with(std::move(choice), branch.at("CaseWhen"), {"expr", "result"}));
    choice.args.push_back(TH_TRY(read_if_there(node, "defresult")).value_or(Syntax{Kind::word, "null"}));
    return choice;
  }

  Result<Syntax> read_truth_test(const Tree& node) {
    const std::string test = node.at("booltesttype");
    Syntax syntax{test.ends_with("UNKNOWN") ? Kind::is_null : Kind::is_true};
    syntax.args.push_back(negated_if(test.ends_with("FALSE"), TH_TRY(read(node.at("arg")))));
    return negated_if(test.contains("_NOT_"), std::move(syntax));
  }

  int depth_ = 0;
};

Result<> read_table(std::span<const Tree> from, Select& select) {
  if (from.empty()) return {};
  if (from.size() > 1) return beyond("JoinExpr");
  const Tree& table = *TH_TRY(open(from[0], "RangeVar"));
  TH_TRY(allow_only(table, {"relname", "alias", "inh", "relpersistence"}));
  select.table = table.at("relname");
  if (!table.contains("alias")) return {};
  select.table_alias = table.at("alias").at("aliasname");
  return allow_only(table.at("alias"), {"aliasname"});
}

Result<Select> read_select(const Tree& node) {
  TH_TRY(allow_only(node, {"distinctClause", "targetList", "fromClause", "whereClause", "groupClause", "havingClause",
                           "sortClause", "limitOffset", "limitCount", "limitOption", "op"}));
  if (node.at("limitOption") == "LIMIT_OPTION_WITH_TIES") return unsupported("WITH TIES");
  Expressions expressions;
  Select select{.distinct = node.contains("distinctClause")};
  if (select.distinct && !node.at("distinctClause").at(0).empty()) return unsupported("DISTINCT ON");
  TH_TRY(read_table(list_at(node, "fromClause"), select));
  for (const Tree& target : list_at(node, "targetList")) {
    const Tree& item = target.at("ResTarget");
    Syntax value = TH_TRY(expressions.read(item.at("val")));
    select.items.push_back({std::move(value), item.value("name", "")});
  }
  for (const Tree& group : list_at(node, "groupClause")) select.groups.push_back(TH_TRY(expressions.read(group)));
  for (const Tree& clause : list_at(node, "sortClause")) {
    const Tree& sort = clause.at("SortBy");
    TH_TRY(allow_only(sort, {"node", "sortby_dir", "sortby_nulls"}));
    Syntax value = TH_TRY(expressions.read(sort.at("node")));
    select.sorts.push_back(
        {std::move(value), sort.at("sortby_dir") == "SORTBY_DESC", sort.at("sortby_nulls") == "SORTBY_NULLS_FIRST"});
  }
  select.where = TH_TRY(expressions.read_if_there(node, "whereClause"));
  select.having = TH_TRY(expressions.read_if_there(node, "havingClause"));
  select.limit = TH_TRY(expressions.read_if_there(node, "limitCount"));
  select.offset = TH_TRY(expressions.read_if_there(node, "limitOffset"));
  return select;
}

// Names the constant or the name, where the parser names its parameter or its stand-in.
std::unexpected<Error> explain(std::string message, const Lifted& text) {
  const std::size_t sign = message.find("near \"$");
  std::uint32_t parameter = 0;
  if (sign != std::string::npos && absl::SimpleAtoi(message.substr(sign + 7, message.size() - sign - 8), &parameter) &&
      !text.literals_of(parameter).empty())
    message.replace(sign + 5, std::string::npos, quoted_text(text.literals_of(parameter)[0].text));
  if (const std::size_t quote = message.find("near \"\""); quote != std::string::npos) {
    if (const auto name = text.name_behind(message.substr(quote + 7, message.size() - quote - 9)))
      message.replace(quote + 5, std::string::npos, quoted_text(*name));
  }
  return bad_sql("{}", message);
}

// So the parser gets to see none of its other hundred kinds of statement.
Result<> check_start(const std::string& shape) {
  const std::string start = absl::AsciiStrToLower(absl::StripLeadingAsciiWhitespace(shape).substr(0, 20));
  const std::string word = start.substr(0, start.find_first_not_of("abcdefghijklmnopqrstuvwxyz"));
  if (word == "select") return {};
  if (word == "with") return beyond("withClause");
  if (word.empty()) return bad_sql("it must start with SELECT");
  return unsupported(fmt::format("a statement other than SELECT ({})", absl::AsciiStrToUpper(word)));
}

Result<Select> parse_shape(const Lifted& text) {
  TH_TRY(check_start(text.shape()));
  const PgQueryParseResult parsed = pg_query_parse(text.shape_with_stand_ins().c_str());
  const absl::Cleanup free_parsed = [&parsed] { pg_query_free_parse_result(parsed); };
  if (parsed.error != nullptr) return explain(parsed.error->message, text);
  const auto restore_name = [&text](int /*depth*/, Tree::parse_event_t /*event*/, Tree& value) {
    if (value.is_string()) value = text.name_behind(value.get<std::string>()).value_or(value);
    return true;
  };
  const Tree tree = Tree::parse(parsed.parse_tree, restore_name, /*allow_exceptions=*/false);
  if (tree.is_discarded()) return bad_sql("it cannot be read as a SELECT");
  return read_select(*TH_TRY(open(tree.at("stmts").at(0).at("stmt"), "SelectStmt")));
}

}  // namespace

Result<Statement> parse(std::string_view sql) {
  static std::mutex mutex;
  static auto* const kept = new std::map<std::string, std::shared_ptr<const Select>>;
  Statement statement{TH_TRY(Lifted::from(sql))};
  std::unique_lock lock(mutex);
  if (const auto found = kept->find(statement.text.shape()); found != kept->end()) statement.select = found->second;
  lock.unlock();
  if (statement.select) return statement;
  statement.select = std::make_shared<const Select>(TH_TRY(parse_shape(statement.text)));
  lock.lock();
  if (kept->size() == kMostKeptShapes) kept->clear();
  kept->emplace(statement.text.shape(), statement.select);
  return statement;
}

}  // namespace th::query
