#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include "query/plan/array_terms.h"
#include "query/plan/builtins.h"
#include "query/plan/functions.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

// One match can take this many steps for each byte of a cell.
constexpr std::size_t kMostPatternBytes = 256;

Result<std::string> pattern_at(const Terms& terms, TermId id, std::string_view function) {
  std::string pattern = TH_TRY(text_at(terms, id, fmt::format("the pattern of {}", function)));
  if (pattern.size() <= kMostPatternBytes) return pattern;
  return bad_sql("the pattern of {} may have {} bytes", function, kMostPatternBytes);
}

// The arguments, of which the one at `place` is a space unless it is given.
Result<std::vector<TermId>> with_space(const Invocation& call, std::size_t place) {
  std::vector<TermId> args(call.args.begin(), call.args.end());
  if (args.size() == place) args.push_back(TH_TRY(text_constant(call.terms, " ")));
  return args;
}

Result<TermId> trim(const Invocation& call) {
  std::vector<TermId> args = TH_TRY(with_space(call, 1));
  if (call.name != "rtrim") args[0] = TH_TRY(call.terms.call(Function::ltrim, args, call.name));
  return call.name == "ltrim" ? args[0] : call.terms.call(Function::rtrim, args, call.name);
}

Result<TermId> pad(const Invocation& call) {
  return call.terms.call(call.name == "lpad" ? Function::lpad : Function::rpad, TH_TRY(with_space(call, 2)), call.name);
}

Result<TermId> contains(const Invocation& call) {
  return call.terms.within(TH_TRY(plain_call<Function::strpos>(call)), 1, kUnbounded);
}

// Nulls are left out. A separator goes before each of the others, and is then cut from the start.
Result<TermId> concat(const Invocation& call) {
  Terms& terms = call.terms;
  const bool separates = call.name == "concat_ws";
  const TermId empty = TH_TRY(text_constant(terms, ""));
  TermId joined = empty;
  for (TermId part : call.args.subspan(separates ? 1 : 0)) {
    if (separates) part = TH_TRY(terms.call(Function::concat, {call.args[0], part}, call.name));
    part = TH_TRY(terms.coalesce(part, empty));
    joined = joined == empty ? part : TH_TRY(terms.call(Function::concat, {joined, part}, call.name));
  }
  if (!separates) return joined;
  const TermId cut = TH_TRY(terms.call(Function::length, {call.args[0]}, call.name));
  const TermId start = TH_TRY(terms.arithmetic('+', cut, TH_TRY(terms.integer(1))));
  return terms.call(Function::substring, {joined, start, TH_TRY(terms.integer(INT32_MAX))}, call.name);
}

// Its flags are the argument at `place`, if there is one.
Result<TermId> by_expression(const Invocation& call, Function function, std::string rewrite, std::size_t place) {
  std::string flags = call.args.size() > place ? TH_TRY(text_at(call.terms, call.args[place], "the flags")) : "";
  if (call.name.ends_with('*')) flags = "i";
  if (flags.find_first_not_of(function == Function::regexp_replace ? "gi" : "i") != std::string::npos)
    return unsupported(fmt::format("{} with these flags", call.name));
  std::string expression =
      (flags.contains('i') ? "(?i)" : "") + TH_TRY(pattern_at(call.terms, call.args[1], call.name));
  return call.terms.call(function, {call.args[0]}, call.name,
                         {.high = {flags.contains('g') ? 1 : 0}, .texts = {std::move(expression), std::move(rewrite)}});
}

Result<TermId> matches(const Invocation& call) {
  const TermId does = TH_TRY(by_expression(call, Function::matches, "", 2));
  return call.name.starts_with('!') ? call.terms.negate(does) : does;
}

Result<TermId> regexp_extract(const Invocation& call) {
  const std::int64_t group = call.args.size() < 3 ? 0 : TH_TRY(whole_number(call.terms, call.args[2], 9, "a group"));
  return by_expression(call, Function::regexp_extract, fmt::format("\\{}", group), 3);
}

// The groups of the first match, or all of it if the expression has none. One that has no part in a match is null.
Result<std::vector<TermId>> groups_of(const Invocation& call) {
  Terms& terms = call.terms;
  const re2::RE2 expression(TH_TRY(pattern_at(terms, call.args[1], call.name)), re2::RE2::Quiet);
  const int count = std::max(expression.NumberOfCapturingGroups(), 0);
  if (count > 9) return unsupported(call.name + " with over nine groups");
  std::vector<TermId> groups;
  for (int group = std::min(count, 1); group <= count; ++group) {
    const std::string name = fmt::format("\\{}", group);
    const TermId is_there = TH_TRY(by_expression(call, Function::matches, name, 2));
    groups.push_back(TH_TRY(
        terms.choose(is_there, TH_TRY(by_expression(call, Function::regexp_extract, name, 2)), TH_TRY(terms.null()))));
  }
  return groups;
}

Result<TermId> regexp_match(const Invocation& call) {
  Terms& terms = call.terms;
  const TermId groups = TH_TRY(make_array(terms, TH_TRY(groups_of(call))));
  return terms.choose(TH_TRY(by_expression(call, Function::matches, "", 2)), groups, TH_TRY(terms.null()));
}

Result<TermId> substring(const Invocation& call) {
  const Constant second = call.terms.constant_at(call.args[1]).value_or(Constant());
  const bool is_place = second.type != kText || second.parameter != 0 || call.terms.read(second, Type());
  if (!is_place && call.args.size() == 2 && call.name == "substring") return TH_TRY(groups_of(call))[0];
  const TermId count = call.args.size() == 3 ? call.args[2] : TH_TRY(call.terms.integer(INT32_MAX));
  return call.terms.call(Function::substring, {call.args[0], call.args[1], count}, call.name);
}

Result<TermId> overlay(const Invocation& call) {
  Terms& terms = call.terms;
  const TermId start = TH_TRY(terms.convert(call.args[2], Type(), call.name));
  const TermId count =
      call.args.size() == 4 ? call.args[3] : TH_TRY(terms.call(Function::length, {call.args[1]}, call.name));
  // Both have no result before the first place.
  const auto from_one = [&](TermId place) -> Result<TermId> {
    return terms.call(Function::whole_quotient,
                      {place, TH_TRY(terms.retype(TH_TRY(terms.within(place, 1, kUnbounded)), Type()))}, call.name);
  };
  const TermId before = TH_TRY(terms.arithmetic('-', TH_TRY(from_one(start)), TH_TRY(terms.integer(1))));
  const TermId after = TH_TRY(from_one(TH_TRY(terms.arithmetic('+', start, count))));
  return concatenated(
      terms, std::array{TH_TRY(terms.call(Function::left, {call.args[0], before}, call.name)), call.args[1],
                        TH_TRY(terms.call(Function::substring, {call.args[0], after, TH_TRY(terms.integer(INT32_MAX))},
                                          call.name))});
}

// The grammar turns SIMILAR TO into ~ with this.
Result<TermId> similar_to_expression(const Invocation& call) {
  // An escape or a class in brackets, which are kept, or else one character.
  static const re2::LazyRE2 kPart{R"((?s)(\\.|\[\^?\]?(?:\[:\w+:\]|\\.|[^\]])*\]|.))"};
  const std::string pattern = TH_TRY(pattern_at(call.terms, call.args[0], "SIMILAR TO"));
  std::string expression = "(?s)^(?:";
  re2::StringPiece rest = pattern;
  for (std::string part; re2::RE2::Consume(&rest, *kPart, &part);) {
    if (part == "." || part == "^" || part == "$") expression += '\\';
    expression += part == "%" ? ".*" : part == "_" ? "." : part;
  }
  return text_constant(call.terms, expression + ")$");
}

Result<TermId> regexp_replace(const Invocation& call) {
  return by_expression(call, Function::regexp_replace, TH_TRY(pattern_at(call.terms, call.args[2], call.name)), 3);
}

Result<std::string> like_as_expression(std::string_view pattern, char escape) {
  std::string expression = "(?s)^";
  for (std::size_t at = 0; at < pattern.size(); ++at) {
    const bool is_escaped = pattern[at] == escape;
    if (is_escaped && ++at == pattern.size()) return bad_sql("the pattern of LIKE ends with its escape");
    if (!is_escaped && (pattern[at] == '%' || pattern[at] == '_')) {
      expression += pattern[at] == '%' ? ".*" : ".";
      continue;
    }
    if (absl::ascii_ispunct(pattern[at])) expression += '\\';
    expression += pattern[at];
  }
  return expression + '$';
}

Result<TermId> quote_literal(Terms& terms, TermId text) {
  const TermId quote = TH_TRY(text_constant(terms, "'"));
  const TermId doubled =
      TH_TRY(terms.call(Function::replace, {text, quote, TH_TRY(text_constant(terms, "''"))}, "quote_literal"));
  return concatenated(terms, std::array{quote, doubled, quote});
}

// With %s, %I, %L and %%.
Result<TermId> format(const Invocation& call) {
  Terms& terms = call.terms;
  const std::string pattern = TH_TRY(text_at(terms, call.args[0], "the pattern of format"));
  std::vector<TermId> parts;
  std::size_t used = 1;
  for (std::string_view rest = pattern; true; rest.remove_prefix(2)) {
    const std::string_view plain = rest.substr(0, rest.find('%'));
    rest.remove_prefix(plain.size());
    parts.push_back(TH_TRY(text_constant(terms, std::string(plain) + (rest.starts_with("%%") ? "%" : ""))));
    if (rest.empty()) return concatenated(terms, parts);
    if (rest.starts_with("%%")) continue;
    if (rest.size() < 2 || !std::string_view("sIL").contains(rest[1])) return unsupported("this pattern of format");
    if (used == call.args.size()) return bad_sql("format has too few arguments");
    const TermId value = call.args[used++];
    const TermId part = TH_TRY(rest[1] == 'I'   ? terms.call(Function::quote_ident, {value}, call.name)
                               : rest[1] == 'L' ? quote_literal(terms, value)
                                                : value);
    parts.push_back(TH_TRY(terms.coalesce(part, TH_TRY(text_constant(terms, rest[1] == 'L' ? "NULL" : "")))));
  }
}

constexpr std::array kBuiltins{
    Builtin{"format", 1, SIZE_MAX, format},
    Builtin{"initcap", 1, 1, plain_call<Function::initcap>},
    Builtin{"ascii", 1, 1, plain_call<Function::code_point>},
    Builtin{"chr", 1, 1, plain_call<Function::character>},
    Builtin{"overlay", 3, 4, overlay},
    Builtin{"regexp_match", 2, 3, regexp_match},
    Builtin{"similar_to_escape", 1, 1, similar_to_expression},
    Builtin{"md5", 1, 1, plain_call<Function::md5>},
    Builtin{"translate", 3, 3, plain_call<Function::translate>},
    Builtin{"quote_ident", 1, 1, plain_call<Function::quote_ident>},
    Builtin{"quote_literal", 1, 1, [](const Invocation& call) { return quote_literal(call.terms, call.args[0]); }},
    Builtin{"length char_length character_length", 1, 1, plain_call<Function::length>},
    Builtin{"octet_length strlen", 1, 1, plain_call<Function::octet_length>},
    Builtin{"strpos position instr", 2, 2, plain_call<Function::strpos>},
    Builtin{"contains", 2, 2, contains},
    Builtin{"starts_with", 2, 2, plain_call<Function::starts_with>},
    Builtin{"ends_with", 2, 2, plain_call<Function::ends_with>},
    Builtin{"upper", 1, 1, plain_call<Function::upper>},
    Builtin{"lower", 1, 1, plain_call<Function::lower>},
    Builtin{"reverse", 1, 1, plain_call<Function::reverse>},
    Builtin{"||", 2, 2, plain_call<Function::concat>},
    Builtin{"concat", 1, SIZE_MAX, concat},
    Builtin{"concat_ws", 2, SIZE_MAX, concat},
    Builtin{"substring substr", 2, 3, substring},
    Builtin{"left", 2, 2, plain_call<Function::left>},
    Builtin{"right", 2, 2, plain_call<Function::right>},
    Builtin{"btrim trim ltrim rtrim", 1, 2, trim},
    Builtin{"lpad rpad", 2, 3, pad},
    Builtin{"split_part", 3, 3, plain_call<Function::split_part>},
    Builtin{"replace", 3, 3, plain_call<Function::replace>},
    Builtin{"repeat", 2, 2, plain_call<Function::repeat>},
    Builtin{"regexp_like regexp_matches ~ ~* !~ !~*", 2, 3, matches},
    Builtin{"regexp_extract", 2, 4, regexp_extract},
    Builtin{"regexp_replace", 3, 4, regexp_replace},
};

}  // namespace

std::span<const Builtin> text_functions() { return kBuiltins; }

Result<TermId> text_constant(Terms& terms, std::string value) { return terms.constant({kText, 0, std::move(value)}); }

Result<TermId> concatenated(Terms& terms, std::span<const TermId> parts) {
  TermId joined = parts[0];
  for (const TermId part : parts.subspan(1)) joined = TH_TRY(terms.call(Function::concat, {joined, part}, "||"));
  return joined;
}

Result<TermId> like(Terms& terms, std::span<const TermId> args, bool ignores_case) {
  if (terms[args[1]].op == Op::null) return terms.constant({{Kind::boolean}});
  TermId subject = TH_TRY(terms.convert(args[0], {Kind::text}, "LIKE"));
  const TermId pattern = ignores_case ? TH_TRY(terms.call(Function::lower, {args[1]}, "ILIKE")) : args[1];
  if (ignores_case) subject = TH_TRY(terms.call(Function::lower, {subject}, "ILIKE"));
  const std::string escape = args.size() == 3 ? TH_TRY(text_at(terms, args[2], "ESCAPE")) : "";
  if (escape.size() > 1 || (!escape.empty() && !absl::ascii_ispunct(escape[0])))
    return unsupported("an ESCAPE that is not one punctuation mark");
  if (!terms.constant_at(pattern))
    return terms.call(Function::is_like, {subject, pattern, TH_TRY(text_constant(terms, escape))},
                      "LIKE with a column as its pattern");
  std::string written = TH_TRY(pattern_at(terms, pattern, "LIKE"));
  // Databases disagree on whether it escapes.
  if (args.size() == 2 && written.contains('\\'))
    return unsupported("a backslash in the pattern of LIKE, without ESCAPE,");
  if (escape.empty() || !written.contains(escape))
    return terms.add({.op = Op::like, .type = {Kind::boolean}, .args = {subject}, .texts = {std::move(written)}});
  return terms.call(Function::matches, {subject}, "ESCAPE",
                    {.texts = {TH_TRY(like_as_expression(written, escape[0])), ""}});
}

}  // namespace th::query
