#include "cli/export/where.h"

#include "ingest/formats/bad_input.h"
#include "ingest/formats/cells.h"
#include "ingest/formats/column_names.h"
#include "query/sql/syntax.h"

namespace th::exports {
namespace {

using abi::Compare;
using query::Literal;
using query::Syntax;
using Form = Syntax::Kind;
using Kind = ConditionStep::Kind;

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

std::unexpected<Error> beyond(const Syntax& node) {
  const std::map<Form, const char*> names{{Form::column, "a column in that place"},
                                          {Form::literal, "a constant in that place"},
                                          {Form::word, "a constant in that place"},
                                          {Form::function, "a function"},
                                          {Form::cast, "this cast"},
                                          {Form::sign, "arithmetic"},
                                          {Form::like, "LIKE"},
                                          {Form::is_true, "IS TRUE or IS FALSE"},
                                          {Form::is_distinct, "IS DISTINCT FROM"},
                                          {Form::choice, "CASE"},
                                          {Form::choice_by, "CASE"},
                                          {Form::scalar, "a subquery"},
                                          {Form::exists, "a subquery"},
                                          {Form::in_select, "a subquery"}};
  return beyond(names.contains(node.kind) ? names.at(node.kind) : "a condition in that place");
}

class Translator {
 public:
  Translator(const query::Lifted& text, const Schema& schema, const ReadOptions& options)
      : text_(text), schema_(schema), names_(schema), cells_(options) {}

  Condition finish() && { return std::move(steps_); }

  // A NOT moves down to the tests, which keeps SQL's meaning for nulls.
  Result<> add(const Syntax& node, bool negated) {
    const std::span<const Syntax> args = node.args;
    switch (node.kind) {
      case Form::negation:
        return add(args[0], !negated);
      case Form::all:
      case Form::any:
        return add_joined(args, (node.kind == Form::all) != negated ? Kind::all : Kind::any, negated);
      case Form::sign:
        return add_comparison(node.name, args, negated);
      case Form::in:
        if (!node.name.empty() || args.size() == 1) return beyond("ANY or ALL");
        return add_test(args[0], Compare::in, args.subspan(1), negated);
      case Form::between:
        TH_TRY(add_test(args[0], Compare::ge, args.subspan(1, 1), negated));
        TH_TRY(add_test(args[0], Compare::le, args.last(1), negated));
        return push({negated ? Kind::any : Kind::all});
      case Form::is_null:
        return push({Kind::test, TH_TRY(column(args[0])), negated ? Compare::not_null : Compare::is_null});
      default: {
        const std::uint32_t position = TH_TRY(column(node));
        if (schema_.columns[position].type != ColumnType::boolean) return beyond(node);
        return push({Kind::test, position, Compare::eq, std::vector<std::int64_t>{1}, negated});
      }
    }
  }

 private:
  Result<> push(ConditionStep step) {
    if (steps_.size() + 1 == 2 * kMostConditionTests)
      return refuse("it may have up to {} comparisons", kMostConditionTests);
    steps_.push_back(std::move(step));
    return {};
  }

  Result<> add_joined(std::span<const Syntax> terms, Kind joint, bool negated) {
    for (const Syntax& term : terms) {
      TH_TRY(add(term, negated));
      if (&term != &terms.front()) TH_TRY(push({joint}));
    }
    return {};
  }

  Result<> add_comparison(const std::string& sign, std::span<const Syntax> sides, bool negated) {
    if (sides.size() != 2) return beyond("arithmetic");
    using enum Compare;
    // With the column on the left, and on the right.
    const std::map<std::string, std::pair<Compare, Compare>> signs{{"=", {eq, eq}}, {"<>", {ne, ne}}, {"<", {lt, gt}},
                                                                   {">", {gt, lt}}, {"<=", {le, ge}}, {">=", {ge, le}}};
    if (!signs.contains(sign)) return beyond("the operator " + sign);
    if (sides[1].kind == Form::column) return add_test(sides[1], signs.at(sign).second, sides.first(1), negated);
    return add_test(sides[0], signs.at(sign).first, sides.last(1), negated);
  }

  Result<> add_test(const Syntax& subject, Compare compare, std::span<const Syntax> constants, bool negated) {
    const std::uint32_t position = TH_TRY(column(subject));
    const Column& tested = schema_.columns[position];
    std::vector<Literal> literals;
    for (const Syntax& node : constants) TH_TRY(append_literals(tested, node, literals));
    if (compare != Compare::in && literals.size() != 1) return beyond("a list in that place");
    abi::Values list =
        TH_TRY(tested.type == ColumnType::string    ? values<std::string, std::string_view>(tested, literals)
               : tested.type == ColumnType::float64 ? values<double>(tested, literals)
                                                    : values<std::int64_t>(tested, literals));
    return push({Kind::test, position, compare, std::move(list), negated});
  }

  Result<> append_literals(const Column& tested, const Syntax& node, std::vector<Literal>& literals) const {
    if (node.kind == Form::word && node.name == "null")
      return refuse("no row passes a comparison with NULL; use IS NULL");
    if (node.kind == Form::word) {
      literals.push_back({false, node.name});
      return {};
    }
    const bool is_negative = node.kind == Form::sign && node.name == "-" && node.args.size() == 1;
    // As in DATE '2026-01-31'. Any other cast could change the value.
    const bool is_typed = node.kind == Form::cast && tested.type == ColumnType::timestamp && node.args.size() == 1;
    const Syntax& bare = is_negative || is_typed ? node.args[0] : node;
    if (bare.kind != Form::literal) return beyond(is_negative ? node : bare);
    for (Literal literal : text_.literals_of(bare.number)) {
      const bool keeps_time =
          node.name.starts_with("timestamp") || (node.name == "date" && !literal.text.contains(':'));
      if ((is_typed && !keeps_time) || (is_negative && literal.is_text)) return beyond(node);
      if (is_negative) literal.text.insert(0, 1, '-');
      literals.push_back(std::move(literal));
    }
    return {};
  }

  template <class Kept, class Read = Kept>
  Result<abi::Values> values(const Column& tested, std::span<const Literal> literals) {
    std::vector<Kept> list;
    for (const auto& [is_text, text] : literals) {
      if (tested.type == ColumnType::string && !is_text)
        return refuse("{} is a string, so put {} in single quotes", tested.name, text);
      const Result<Value> value = cells_.read_number(tested, text);
      if (!value) return refuse("for {}, {}", tested.name, value.error().detail);
      list.emplace_back(std::get<Read>(*value));
    }
    return list;
  }

  Result<std::uint32_t> column(const Syntax& node) const {
    if (node.kind != Form::column) return beyond(node);
    if (!node.owner.empty()) return beyond("a name with a dot");
    if (const std::optional<std::size_t> position = names_.find(node.name))
      return static_cast<std::uint32_t>(*position);
    return refuse("the table has no column {}; text goes in single quotes", quoted_text(node.name));
  }

  const query::Lifted& text_;
  const Schema& schema_;
  ColumnNames names_;
  CellReader cells_;
  Condition steps_;
};

}  // namespace

Result<Condition> parse_where(const std::string& text, const Schema& schema, const ReadOptions& options) {
  const query::Statement statement = TH_TRY(query::parse("select where " + text));
  const query::Select& select = *statement.parsed->select;
  if (!select.where || !select.groups.empty() || select.having || !select.sorts.empty() || select.limit ||
      select.offset)
    return beyond("anything after the condition");
  Translator translator(statement.text, schema, options);
  TH_TRY(translator.add(*select.where, false));
  return std::move(translator).finish();
}

}  // namespace th::exports
