#include "cli/export/where.h"

#include <absl/cleanup/cleanup.h>
#include <pg_query.h>

#include <nlohmann/json.hpp>

#include "ingest/formats/bad_input.h"
#include "ingest/formats/cells.h"
#include "ingest/formats/column_names.h"

namespace th::exports {
namespace {

using Tree = nlohmann::json;
using abi::Compare;
using Kind = ConditionStep::Kind;

constexpr std::string_view kOpening = "select where ";
// The parser's printer recurses once for each operator of a chain such as 1+1+1, with no bound of its own.
constexpr std::size_t kMostOperatorBytes = 12'000;
constexpr std::size_t kMostTextBytes = 100_KiB;

template <class... Arguments>
std::unexpected<Error> refuse(fmt::format_string<Arguments...> why, Arguments&&... arguments) {
  return fail(Code::bad_request, "bad_condition", why, std::forward<Arguments>(arguments)...);
}

std::unexpected<Error> beyond(std::string_view what) {
  return refuse(
      "{} is not supported; compare columns with constants by = <> < <= > >= IN, BETWEEN and IS NULL, and "
      "join those with AND, OR and NOT",
      what);
}

// A node is an object with one field, whose name is its type.
std::string describe(const Tree& node) {
  const std::map<std::string, const char*> names{{"FuncCall", "a function"},
                                                 {"SQLValueFunction", "a function"},
                                                 {"SubLink", "a subquery"},
                                                 {"A_Expr", "arithmetic"},
                                                 {"ColumnRef", "a column in that place"},
                                                 {"A_Const", "a constant in that place"},
                                                 {"TypeCast", "this cast"},
                                                 {"CaseExpr", "CASE"},
                                                 {"BooleanTest", "IS TRUE or IS FALSE"}};
  const auto name = names.find(node.begin().key());
  return name != names.end() ? name->second : node.begin().key();
}

class Translator {
 public:
  Translator(std::string_view statement, const Schema& schema, const ReadOptions& options)
      : statement_(statement), schema_(schema), names_(schema), cells_(options) {}

  Condition finish() && { return std::move(steps_); }

  // A NOT moves down to the tests, which keeps SQL's meaning for nulls.
  Result<> add(const Tree& node, bool negated) {
    if (++visited_ > 4 * kMostConditionTests) return too_long();
    if (node.contains("BoolExpr")) return add_joined(node.at("BoolExpr"), negated);
    if (node.contains("A_Expr")) return add_comparison(node.at("A_Expr"), negated);
    if (node.contains("NullTest")) {
      const Tree& test = node.at("NullTest");
      const bool wants_null = (test.at("nulltesttype") == "IS_NULL") != negated;
      return push({Kind::test, TH_TRY(column(test.at("arg"))), wants_null ? Compare::is_null : Compare::not_null});
    }
    const std::uint32_t position = TH_TRY(column(node));
    if (schema_.columns[position].type != ColumnType::boolean) return beyond(describe(node));
    return push({Kind::test, position, Compare::eq, std::vector<std::int64_t>{1}, negated});
  }

 private:
  static std::unexpected<Error> too_long() { return refuse("it may have up to {} comparisons", kMostConditionTests); }

  Result<> push(ConditionStep step) {
    if (steps_.size() + 1 == 2 * kMostConditionTests) return too_long();
    steps_.push_back(std::move(step));
    return {};
  }

  Result<> add_joined(const Tree& joined, bool negated) {
    const Tree& terms = joined.at("args");
    if (joined.at("boolop") == "NOT_EXPR") return add(terms.at(0), !negated);
    for (const Tree& term : terms) {
      TH_TRY(add(term, negated));
      if (&term != &terms.front())
        TH_TRY(push({(joined.at("boolop") == "AND_EXPR") != negated ? Kind::all : Kind::any}));
    }
    return {};
  }

  Result<> add_comparison(const Tree& comparison, bool negated) {
    const std::string kind = comparison.at("kind");
    const std::string sign = comparison.at("name").back().at("String").at("sval");
    if (!comparison.contains("lexpr")) return beyond("arithmetic");
    const Tree& left = comparison.at("lexpr");
    const Tree& right = comparison.at("rexpr");
    if (kind == "AEXPR_IN" || kind == "AEXPR_BETWEEN" || kind == "AEXPR_NOT_BETWEEN") {
      const std::span<const Tree> items = right.at("List").at("items").get_ref<const Tree::array_t&>();
      if (kind == "AEXPR_IN") return add_test(left, Compare::in, items, negated != (sign == "<>"));
      const bool outside = negated != (kind == "AEXPR_NOT_BETWEEN");
      TH_TRY(add_test(left, Compare::ge, items.first(1), outside));
      TH_TRY(add_test(left, Compare::le, items.last(1), outside));
      return push({outside ? Kind::any : Kind::all});
    }
    if (kind != "AEXPR_OP") return beyond(kind.substr(kind.rfind('_') + 1));
    using enum Compare;
    // With the column on the left, and on the right.
    const std::map<std::string, std::pair<Compare, Compare>> signs{{"=", {eq, eq}}, {"<>", {ne, ne}}, {"<", {lt, gt}},
                                                                   {">", {gt, lt}}, {"<=", {le, ge}}, {">=", {ge, le}}};
    if (!signs.contains(sign)) return beyond("the operator " + sign);
    if (right.contains("ColumnRef")) return add_test(right, signs.at(sign).second, {&left, 1}, negated);
    return add_test(left, signs.at(sign).first, {&right, 1}, negated);
  }

  Result<> add_test(const Tree& subject, Compare compare, std::span<const Tree> constants, bool negated) {
    const std::uint32_t position = TH_TRY(column(subject));
    const Column& tested = schema_.columns[position];
    abi::Values list =
        TH_TRY(tested.type == ColumnType::string    ? values<std::string, std::string_view>(tested, constants)
               : tested.type == ColumnType::float64 ? values<double>(tested, constants)
                                                    : values<std::int64_t>(tested, constants));
    return push({Kind::test, position, compare, std::move(list), negated});
  }

  template <class Kept, class Read = Kept>
  Result<abi::Values> values(const Column& tested, std::span<const Tree> constants) {
    std::vector<Kept> list;
    for (const Tree& node : constants) {
      // As in DATE '2026-01-31'. Any other cast could change the value.
      const bool is_typed = tested.type == ColumnType::timestamp && node.contains("TypeCast");
      const Tree& bare = is_typed ? node.at("TypeCast").at("arg") : node;
      if (!bare.contains("A_Const")) return beyond(describe(bare));
      const Tree& constant = bare.at("A_Const");
      const std::string text = TH_TRY(text_of(constant));
      if (is_typed && !keeps_time(node.at("TypeCast").at("typeName"), text)) return beyond(describe(node));
      if (tested.type == ColumnType::string && !constant.contains("sval"))
        return refuse("{} is a string, so put {} in single quotes", tested.name, text);
      const Result<Value> value = cells_.read_number(tested, text);
      if (!value) return refuse("for {}, {}", tested.name, value.error().detail);
      list.emplace_back(std::get<Read>(*value));
    }
    return list;
  }

  static bool keeps_time(const Tree& type, std::string_view text) {
    const std::string name = type.at("names").back().at("String").at("sval");
    return !type.contains("typmods") && (name.starts_with("timestamp") || (name == "date" && !text.contains(':')));
  }

  Result<std::string> text_of(const Tree& constant) const {
    if (constant.contains("sval")) return constant.at("sval").value("sval", "");
    if (constant.contains("fval")) return constant.at("fval").value("fval", "");
    if (constant.contains("boolval")) return constant.at("boolval").value("boolval", false) ? "true" : "false";
    if (constant.contains("isnull")) return refuse("no row passes a comparison with NULL; use IS NULL");
    if (!constant.contains("ival")) return beyond("a string of bits");
    if (constant.at("ival").contains("ival")) return constant.at("ival").at("ival").dump();
    // This release of the parser prints no integer below 1, so that comes from the statement.
    std::string_view rest = statement_.substr(constant.at("location").get<std::size_t>());
    const bool negative = rest.starts_with('-');
    if (negative) rest = trimmed(rest.substr(1));
    const std::string_view digits = rest.substr(0, rest.find_first_not_of("0123456789"));
    if (digits.empty()) return beyond("arithmetic");
    return fmt::format("{}{}", negative ? "-" : "", digits);
  }

  Result<std::uint32_t> column(const Tree& node) const {
    if (!node.contains("ColumnRef")) return beyond(describe(node));
    const Tree& parts = node.at("ColumnRef").at("fields");
    if (parts.size() != 1 || !parts[0].contains("String")) return beyond("a name with a dot or a star");
    const std::string name = parts[0].at("String").at("sval");
    if (const std::optional<std::size_t> position = names_.find(name)) return static_cast<std::uint32_t>(*position);
    return refuse("the table has no column {}; text goes in single quotes", quoted_text(name));
  }

  std::string_view statement_;
  const Schema& schema_;
  ColumnNames names_;
  CellReader cells_;
  Condition steps_;
  std::size_t visited_ = 0;
};

}  // namespace

Result<Condition> parse_where(const std::string& text, const Schema& schema, const ReadOptions& options) {
  const auto in_operator = [](char each) { return std::string_view("+-*/<>=~!@#%^&|`?:").contains(each); };
  if (text.size() > kMostTextBytes || std::cmp_greater(std::ranges::count_if(text, in_operator), kMostOperatorBytes))
    return refuse("it is too long");
  const std::string statement = std::string(kOpening) + text;
  const PgQueryParseResult parsed = pg_query_parse(statement.c_str());
  const absl::Cleanup free_parsed = [&parsed] { pg_query_free_parse_result(parsed); };
  if (parsed.error != nullptr) return refuse("{}", parsed.error->message);
  const Tree tree = Tree::parse(parsed.parse_tree, nullptr, /*allow_exceptions=*/false);
  if (tree.is_discarded()) return refuse("it is not UTF-8");
  const Tree& select = tree.at("stmts").at(0).at("stmt").at("SelectStmt");
  const std::size_t known = select.count("whereClause") + select.count("limitOption") + select.count("op");
  if (tree.at("stmts").size() != 1 || select.size() != known) return beyond("anything after the condition");
  Translator translator(statement, schema, options);
  TH_TRY(translator.add(select.at("whereClause"), false));
  return std::move(translator).finish();
}

}  // namespace th::exports
