#include "query/sql/expression_reader.h"

#include <absl/strings/ascii.h>

#include <map>

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "query/sql/refusal.h"

namespace th::query::parse_tree {
namespace {

using Kind = Syntax::Kind;
using Names = std::initializer_list<std::string_view>;

Syntax negated_if(bool negated, Syntax inner) {
  if (!negated) return inner;
  Syntax outer{Kind::negation};
  outer.args.push_back(std::move(inner));
  return outer;
}

// The grammar wraps a pattern and its escape in a call.
Syntax with_escape(Syntax like) {
  if (like.args[1].kind != Kind::function || like.args[1].name != "like_escape" || like.args[1].args.size() != 2)
    return like;
  std::vector<Syntax> both = std::move(like.args[1].args);
  like.args[1] = std::move(both[0]);
  like.args.push_back(std::move(both[1]));
  return like;
}

Result<Syntax> read_column(std::span<const Tree> parts) {
  if (parts.size() == 3 && contains(Names{"public", "pg_catalog", "information_schema"}, TH_TRY(text_of(parts[0]))))
    parts = parts.subspan(1);
  if (parts.size() > 2) return unsupported("a schema before a column");
  Syntax column{Kind::star};
  if (!parts.back().contains("A_Star")) column = {Kind::column, TH_TRY(text_of(parts.back()))};
  if (parts.size() == 2) column.owner = TH_TRY(text_of(parts.front()));
  return column;
}

// The grammar makes up a few numbers.
Result<Syntax> read_word(const Tree& node) {
  if (node.contains("isnull")) return Syntax{Kind::word, "null"};
  if (node.contains("sval")) return Syntax{Kind::word, node.at("sval").value("sval", "")};
  if (!node.contains("boolval")) return unsupported("a number that is only implied");
  return Syntax{Kind::word, node.at("boolval").value("boolval", false) ? "true" : "false"};
}

// As rows compare: by the first values that differ.
Syntax compare_rows(const std::string& sign, std::span<const Syntax> one, std::span<const Syntax> other) {
  const auto test = [&](std::string how, std::size_t at) {
    return Syntax{Kind::sign, std::move(how), {one[at], other[at]}};
  };
  if (sign == "=" || sign == "<>" || one.size() == 1) {
    Syntax each{sign == "<>" ? Kind::any : Kind::all};
    for (std::size_t at = 0; at < one.size(); ++at) each.args.push_back(test(sign, at));
    return each;
  }
  const Syntax later{Kind::all, "", {test("=", 0), compare_rows(sign, one.subspan(1), other.subspan(1))}};
  return {Kind::any, "", {test(sign.substr(0, 1), 0), later}};
}

// ARRAY(S) is (SELECT array_agg(c) FROM (S) AS s (c)), but for an S without rows.
Syntax array_of_rows(std::shared_ptr<const Select> rows) {
  const Syntax list{Kind::function, "array", {{Kind::column, "element"}}};
  const Select outer{.items = {{list}}, .from = {{.selects = {std::move(rows)}, .column_names = {"element"}}}};
  return {.kind = Kind::scalar, .select = std::make_shared<const Select>(outer)};
}

// percentile_cont(ARRAY[0.5, 0.9]) is an array of percentiles, or null where those are.
Syntax for_each_fraction(Syntax call) {
  if (!call.name.starts_with("percentile_") || call.args.size() < 2 || call.args[1].kind != Kind::array ||
      call.args[1].args.empty())
    return call;
  Syntax all{Kind::array};
  for (Syntax& fraction : std::exchange(call.args[1].args, {}))
    all.args.emplace_back(call).args[1] = std::move(fraction);
  const Syntax has_none{Kind::is_null, "", {all.args[0]}};
  return {Kind::choice, "", {has_none, {Kind::word, "null"}, std::move(all)}};
}

}  // namespace

Result<Syntax> ExpressionReader::read(const Tree& node) {
  if (depth_ == kMostDepth) return bad_sql("an expression may be {} deep", kMostDepth);
  if (node.empty()) return beyond("an empty expression");
  if (++nodes_ > Lifted::kMostShapeBytes) return bad_sql("it is too long, with its windows written out");
  ++depth_;
  Result<Syntax> syntax = read(node.begin().key(), node.begin().value());
  --depth_;
  return syntax;
}

Result<std::optional<Syntax>> ExpressionReader::read_if_there(const Tree& object, const char* field) {
  if (!object.contains(field)) return std::nullopt;
  return TH_TRY(read(object.at(field)));
}

Result<Syntax> ExpressionReader::read(const std::string& type, const Tree& node) {
  if (type == "ParamRef") return Syntax{.kind = Kind::literal, .number = node.value("number", 0U)};
  if (type == "ColumnRef") return read_column(list_at(node, "fields"));
  if (type == "A_Const") return read_word(node);
  if (type == "A_Expr") return read_operation(node);
  if (type == "FuncCall") return read_function(node);
  if (type == "TypeCast") return read_cast(node);
  if (type == "SubLink") return read_sublink(node);
  if (type == "CaseExpr") return read_choice(node);
  if (type == "BooleanTest") return read_truth_test(node);
  if (type == "A_ArrayExpr") return with({Kind::array}, node, {"elements"});
  if (type == "A_Indirection") return read_indirection(node);
  if (type == "CollateClause") return read_collated(node);
  if (type == "GroupingFunc") return with({Kind::function, "grouping"}, node, {"args"});
  if (type == "CoalesceExpr") return with({Kind::function, "coalesce"}, node, {"args"});
  if (type == "MinMaxExpr")
    return with({Kind::function, node.at("op") == "IS_LEAST" ? "least" : "greatest"}, node, {"args"});
  if (type == "NullTest")
    return negated_if(node.at("nulltesttype") != "IS_NULL", TH_TRY(with({Kind::is_null}, node, {"arg"})));
  if (type == "SQLValueFunction") {
    const std::string name = node.at("op");
    if (name == "SVFOP_USER") return Syntax{Kind::column, "user"};
    return Syntax{
        .kind = Kind::function, .name = absl::AsciiStrToLower(name.substr(name.find('_') + 1)), .is_keyword = true};
  }
  if (type != "BoolExpr") return beyond(type);
  const Tree& joint = node.at("boolop");
  return with({joint == "AND_EXPR" ? Kind::all : joint == "OR_EXPR" ? Kind::any : Kind::negation}, node, {"args"});
}

// Appends the expressions in these fields, each of which has one, a list, or none.
Result<Syntax> ExpressionReader::with(Syntax syntax, const Tree& node, std::initializer_list<const char*> fields) {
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

Result<Syntax> ExpressionReader::read_operation(const Tree& node) {
  const std::string kind = node.at("kind");
  const std::string sign = TH_TRY(name_at(node, "name"));
  const auto make = [&](Syntax syntax, bool negated) -> Result<Syntax> {
    return negated_if(negated, TH_TRY(with(std::move(syntax), node, {"lexpr", "rexpr"})));
  };
  if (node.contains("/lexpr/RowExpr"_json_pointer)) return read_row_test(node, kind, sign);
  if (kind == "AEXPR_OP" || kind == "AEXPR_SIMILAR") return make({Kind::sign, sign}, false);
  if (kind == "AEXPR_IN") return make({Kind::in}, sign == "<>");
  if (kind == "AEXPR_OP_ANY" || kind == "AEXPR_OP_ALL") return read_array_test(node, sign, kind.ends_with("ALL"));
  if (kind == "AEXPR_LIKE" || kind == "AEXPR_ILIKE")
    return negated_if(sign.starts_with('!'), with_escape(TH_TRY(make({Kind::like, sign}, false))));
  if (kind == "AEXPR_NULLIF") return make({Kind::function, "nullif"}, false);
  if (kind == "AEXPR_BETWEEN" || kind == "AEXPR_NOT_BETWEEN") return make({Kind::between}, kind.contains("NOT"));
  if (kind.ends_with("BETWEEN_SYM")) {
    Syntax either{Kind::any, "", {TH_TRY(make({Kind::between}, false)), TH_TRY(make({Kind::between}, false))}};
    std::swap(either.args[1].args[1], either.args[1].args[2]);
    return negated_if(kind.contains("NOT"), std::move(either));
  }
  if (kind == "AEXPR_DISTINCT" || kind == "AEXPR_NOT_DISTINCT") return make({Kind::is_distinct}, kind.contains("NOT"));
  return beyond(kind);
}

Result<Syntax> ExpressionReader::read_function(const Tree& node) {
  TH_TRY(allow_only(node, {"funcname", "funcformat", "args", "agg_star", "agg_distinct", "agg_filter", "over",
                           "agg_order", "agg_within_group"}));
  const std::size_t before = nodes_;
  const std::string name = TH_TRY(name_at(node, "funcname"));
  if (node.contains("agg_star") && name != "count") return beyond("A_Star");
  if (name == "make_interval") return read_interval(node);
  std::shared_ptr<const Over> over;
  if (node.contains("over")) over = std::make_shared<const Over>(TH_TRY(read_over(node.at("over"))));
  Syntax call{.kind = Kind::function,
              .name = name,
              .distinct = node.contains("agg_distinct"),
              .filtered = node.contains("agg_filter"),
              .over = std::move(over)};
  if (!node.contains("agg_within_group")) {
    call.sorts = TH_TRY(read_sorts(node, "agg_order"));
    if (!call.sorts.empty() && name != "string_agg" && name != "array_agg") return unsupported("ORDER BY in " + name);
  } else {
    if (!name.starts_with("percentile_") && name != "mode") return unsupported("WITHIN GROUP after " + name);
    for (SortClause& sort : TH_TRY(read_sorts(node, "agg_order"))) {
      call.descending = sort.descending;
      call.args.push_back(std::move(sort.value));
    }
  }
  if (name == "count" && list_at(node, "args").size() == 1 && node.contains("/args/0/RowExpr"_json_pointer)) {
    call.args.push_back(TH_TRY(with({Kind::function, "(row)"}, node.at("args").at(0).at("RowExpr"), {"args"})));
    return with(std::move(call), node, {"agg_filter"});
  }
  call = TH_TRY(with(std::move(call), node, {"args", "agg_filter"}));
  // Every copy of a value counts towards the statement's size.
  if (name.starts_with("percentile_") && call.args.size() > 1 && call.args[1].kind == Kind::array)
    nodes_ += (nodes_ - before) * (call.args[1].args.size() + 1);
  if (nodes_ > Lifted::kMostShapeBytes) return bad_sql("it is too long, with its percentiles written out");
  return for_each_fraction(std::move(call));
}

// make_interval(days => x, hours => y) is x * interval '1 day' + y * interval '1 hour'.
Result<Syntax> ExpressionReader::read_interval(const Tree& node) {
  constexpr std::array<std::string_view, 7> kUnits{"years", "months", "weeks", "days", "hours", "mins", "secs"};
  const auto interval = [](std::string text) {
    return Syntax{Kind::cast, "interval", {{Kind::word, std::move(text)}}};
  };
  const std::span<const Tree> args = list_at(node, "args");
  if (args.size() > kUnits.size()) return bad_sql("make_interval cannot take {} arguments", args.size());
  Syntax sum = interval("0s");
  for (std::size_t at = 0; at < args.size(); ++at) {
    const bool is_named = args[at].contains("NamedArgExpr");
    const std::string unit(is_named ? args[at].at("NamedArgExpr").value("name", "") : std::string(kUnits[at]));
    if (!contains(kUnits, unit)) return bad_sql("make_interval has no argument {}", quoted_text(unit));
    Syntax part{Kind::sign,
                "*",
                {TH_TRY(read(is_named ? args[at].at("NamedArgExpr").at("arg") : args[at])), interval("1 " + unit)}};
    sum = at == 0 ? std::move(part) : Syntax{Kind::sign, "+", {std::move(sum), std::move(part)}};
  }
  return sum;
}

Result<Syntax> ExpressionReader::read_cast(const Tree& node) {
  const Tree& type = node.at("typeName");
  TH_TRY(allow_only(type, {"names", "typmods", "typemod", "arrayBounds"}));
  const std::string name = TH_TRY(name_at(type, "names"));
  Syntax cast = TH_TRY(with({Kind::cast, name}, node, {"arg"}));
  cast.is_array = type.contains("arrayBounds");
  // The grammar gives `char` the size 1.
  if (name == "bpchar" && type.contains("/typmods/0/A_Const"_json_pointer)) cast.owner = "1";
  if (name == "bpchar" && !cast.owner.empty()) return cast;
  if (name != "interval" || !type.contains("typmods")) return with(std::move(cast), type, {"typmods"});
  // The grammar has a bit for each unit.
  const std::map<int, const char*> units{{2, "month"},   {4, "year"},      {8, "day"},
                                         {1024, "hour"}, {2048, "minute"}, {4096, "second"}};
  const auto unit = units.find(type.value("/typmods/0/A_Const/ival/ival"_json_pointer, 0));
  if (unit == units.end() || type.at("typmods").size() != 1) return unsupported("this kind of interval");
  cast.owner = unit->second;
  return cast;
}

Result<Syntax> ExpressionReader::read_choice(const Tree& node) {
  Syntax choice = TH_TRY(with({node.contains("arg") ? Kind::choice_by : Kind::choice}, node, {"arg"}));
  for (const Tree& branch : list_at(node, "args"))
    choice = TH_TRY(with(std::move(choice), branch.at("CaseWhen"), {"expr", "result"}));
  choice.args.push_back(TH_TRY(read_if_there(node, "defresult")).value_or(Syntax{Kind::word, "null"}));
  return choice;
}

Result<Syntax> ExpressionReader::read_truth_test(const Tree& node) {
  const std::string test = node.at("booltesttype");
  Syntax syntax{test.ends_with("UNKNOWN") ? Kind::is_null : Kind::is_true};
  syntax.args.push_back(negated_if(test.ends_with("FALSE"), TH_TRY(read(node.at("arg")))));
  return negated_if(test.contains("_NOT_"), std::move(syntax));
}

// `x = ANY(ARRAY[1, 2])` is a list.
Result<Syntax> ExpressionReader::read_array_test(const Tree& node, const std::string& sign, bool is_of_all) {
  Syntax test =
      TH_TRY(with({.kind = Kind::quantified, .name = sign, .is_of_all = is_of_all}, node, {"lexpr", "rexpr"}));
  if (sign != (is_of_all ? "<>" : "=")) return test;
  Syntax list{Kind::in, "any", std::move(test.args)};
  if (list.args[1].kind == Kind::array) {
    std::vector<Syntax> items = std::move(list.args[1].args);
    list.name.clear();
    list.args.pop_back();
    std::ranges::move(items, std::back_inserter(list.args));
  }
  return negated_if(is_of_all, std::move(list));
}

Result<Syntax> ExpressionReader::read_row_test(const Tree& node, const std::string& kind, const std::string& sign) {
  constexpr std::size_t kMostValues = 16;
  const bool is_list = kind == "AEXPR_IN";
  if (!is_list && (kind != "AEXPR_OP" || !contains(Names{"=", "<>", "<", "<=", ">", ">="}, sign)))
    return beyond("RowExpr");
  const Tree& right = node.at("rexpr");
  Syntax any{Kind::any};
  for (const Tree& row : is_list ? list_at(*TH_TRY(open(right, "List")), "items") : std::span(&right, 1)) {
    if (!row.contains("RowExpr")) return beyond("RowExpr");
    // Every copy of a value counts towards the statement's size.
    const std::size_t before = nodes_;
    const std::vector<Syntax> subjects = TH_TRY(read_all(node.at("lexpr").at("RowExpr"), "args"));
    const std::vector<Syntax> values = TH_TRY(read_all(row.at("RowExpr"), "args"));
    if (values.size() != subjects.size() || values.empty() || values.size() > kMostValues)
      return bad_sql("rows that are compared must have the same number of values, up to {}", kMostValues);
    nodes_ += nodes_ - before;
    any.args.push_back(compare_rows(is_list ? "=" : sign, subjects, values));
  }
  return negated_if(is_list && sign == "<>", std::move(any));
}

Result<Syntax> ExpressionReader::read_indirection(const Tree& node) {
  const std::span<const Tree> steps = list_at(node, "indirection");
  if (steps.size() != 1) return unsupported("an array of several dimensions");
  if (steps[0].contains("String")) return with({Kind::field, TH_TRY(text_of(steps[0]))}, node, {"arg"});
  const Tree& index = *TH_TRY(open(steps[0], "A_Indices"));
  Syntax subscript = TH_TRY(with({Kind::subscript}, node, {"arg"}));
  if (index.contains("is_slice"))
    subscript.args.push_back(TH_TRY(read_if_there(index, "lidx")).value_or(Syntax{Kind::word, "1"}));
  subscript.args.push_back(
      TH_TRY(read_if_there(index, "uidx")).value_or(Syntax{Kind::word, std::to_string(INT32_MAX)}));
  return subscript;
}

// All of these order strings by their bytes.
Result<Syntax> ExpressionReader::read_collated(const Tree& node) {
  const std::string name = TH_TRY(name_at(node, "collname"));
  if (!contains(Names{"default", "C", "POSIX", "ucs_basic"}, name)) return unsupported("the collation " + name);
  return read(node.at("arg"));
}

Result<Syntax> ExpressionReader::read_sublink(const Tree& node) {
  const std::string kind = node.at("subLinkType");
  Syntax link{.kind = Kind::in_select, .select = TH_TRY(read_subquery(node.at("subselect")))};
  if (kind == "ARRAY_SUBLINK") return array_of_rows(std::move(link.select));
  if (kind == "EXPR_SUBLINK" || kind == "EXISTS_SUBLINK") {
    link.kind = kind == "EXPR_SUBLINK" ? Kind::scalar : Kind::exists;
    return link;
  }
  const bool is_of_all = kind == "ALL_SUBLINK";
  if (!is_of_all && kind != "ANY_SUBLINK") return beyond(kind);
  // All rows pass a test if none passes its opposite.
  const std::map<std::string, std::string> opposites{{"=", "<>"}, {"<>", "="}, {"<", ">="},
                                                     {">=", "<"}, {">", "<="}, {"<=", ">"}};
  const std::string sign = node.contains("operName") ? TH_TRY(name_at(node, "operName")) : "=";
  if (!opposites.contains(sign)) return unsupported(sign + " before a subquery");
  link.name = is_of_all ? opposites.at(sign) : sign;
  const Tree& subject = node.at("testexpr");
  if (subject.contains("RowExpr") && link.name != "=") return beyond("RowExpr");
  return negated_if(is_of_all,
                    TH_TRY(subject.contains("RowExpr") ? with(std::move(link), subject.at("RowExpr"), {"args"})
                                                       : with(std::move(link), node, {"testexpr"})));
}

Result<std::vector<Syntax>> ExpressionReader::read_all(const Tree& object, const char* field) {
  return TH_TRY(with({}, object, {field})).args;
}

Result<std::vector<SortClause>> ExpressionReader::read_sorts(const Tree& object, const char* field) {
  std::vector<SortClause> sorts;
  for (const Tree& clause : list_at(object, field)) {
    const Tree& sort = clause.at("SortBy");
    TH_TRY(allow_only(sort, {"node", "sortby_dir", "sortby_nulls"}));
    Syntax value = TH_TRY(read(sort.at("node")));
    sorts.push_back(
        {std::move(value), sort.at("sortby_dir") == "SORTBY_DESC", sort.at("sortby_nulls") == "SORTBY_NULLS_FIRST"});
  }
  return sorts;
}

}  // namespace th::query::parse_tree
