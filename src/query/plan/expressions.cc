#include "query/plan/expressions.h"

#include "base/contains.h"
#include "query/plan/array_terms.h"
#include "query/plan/catalog_functions.h"
#include "query/plan/functions.h"
#include "query/plan/series.h"
#include "query/plan/time_arithmetic.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using Form = Syntax::Kind;
using Names = std::initializer_list<std::string_view>;

constexpr std::size_t kVisitsOfANode = 50;

// Whether PostgreSQL gives it a type with fractions, whatever its arguments.
bool may_have_fraction(const Syntax& value) {
  if (value.kind == Form::cast) return value.name == "numeric";
  return value.kind == Form::function &&
         contains(Names{"round", "trunc", "floor", "ceil", "ceiling", "sign", "div", "extract", "date_part"},
                  value.name);
}

int bits_of_cast(std::string_view type) {
  return type == "int2" ? 16 : type == "int4" ? 32 : type == "int8" || type == "oid" ? 64 : 128;
}

}  // namespace

Result<TermId> ExpressionBinder::bind(const Syntax& value, Place place) {
  TH_TRY(context_.visit(kVisitsOfANode));
  if (context_.depth >= kMostDepth)
    return bad_sql("with its aliases written out, an expression may be {} deep", kMostDepth);
  const int depth = context_.depth++;
  const Path path{&value, place.path};
  place.path = &path;
  Result<TermId> term = bind_by_kind(value, place);
  context_.depth = depth;
  if (term && context_.purpose == Purpose::type_parameters && terms_.type(*term) == Type() && may_have_fraction(value))
    return terms_.arithmetic('*', *term, TH_TRY(terms_.constant(some_value(Type(), 128))));
  return term;
}

Result<TermId> ExpressionBinder::bind_by_kind(const Syntax& value, Place place) {
  if (const std::optional<TermId> key = TH_TRY(bind_by_sets(value, place))) return *key;
  if (names_column(value)) return bind_name(value, place);
  return value.kind == Form::column       ? bind_name(value, place)
         : value.select                   ? bind_subquery(value, place)
         : value.kind == Form::in         ? bind_in(value, place)
         : value.kind == Form::quantified ? bind_quantified(value, place)
         : value.kind == Form::function   ? bind_function(value, place)
                                          : bind_other(value, place);
}

Result<std::vector<TermId>> ExpressionBinder::bind_all(std::span<const Syntax> values, Place place) {
  std::vector<TermId> terms;
  for (const Syntax& value : values) terms.push_back(TH_TRY(bind(value, place)));
  return terms;
}

// That of a literal, or of an exact number after a minus. It takes no term.
std::optional<Constant> ExpressionBinder::spelled_constant(const Syntax& value) {
  const bool negated = value.kind == Form::sign && value.name == "-" && value.args.size() == 1;
  const Syntax& literal = negated ? value.args[0] : value;
  if (literal.kind != Form::literal) return std::nullopt;
  Result<Constant> constant = literal_at(literal);
  if (!constant || (negated && constant->type.kind != Kind::exact)) return std::nullopt;
  if (negated) constant->value = constant->value.transform(std::negate());
  return *std::move(constant);
}

// In a long chain, `x = 1 or x = 2` becomes a list, and so does `x <> 1 and x <> 2`. Each comparison would take three
// terms or four.
Result<TermId> ExpressionBinder::bind_links(Op op, std::span<const Syntax> chain, Place place) {
  if (chain.size() > Terms::kMostOddItems) return bind_as_lists(op, chain, place, Subjects::any);
  return join(op, TH_TRY(bind_all(chain, place)));
}

Result<TermId> ExpressionBinder::bind_chain(Op op, std::span<const Syntax> chain, Place place) {
  const TermId term = TH_TRY(bind_links(op, chain, place));
  chain_lengths_.try_emplace(term, chain.size());
  if (chain.size() <= Terms::kMostOddItems || !place.clause.empty() || is_part_of_key(term) || grouped(term))
    return term;
  // The parser drops the brackets of `(a or b) or c`, so the first links together may be a key.
  std::size_t in_key = 0;
  std::vector<TermId> links;
  for (const TermId key : keys()) {
    const auto length = chain_lengths_.find(key);
    if (length == chain_lengths_.end() || length->second <= in_key || length->second >= chain.size()) continue;
    if (bind_links(op, chain.first(length->second), place) != key) continue;
    in_key = length->second;
    links = {key};
  }
  // After GROUP BY x = 1, a group has a value for that comparison, but none for x.
  return bind_as_lists(op, chain.subspan(in_key), place, Subjects::of_groups, std::move(links));
}

Result<TermId> ExpressionBinder::bind_as_lists(Op op, std::span<const Syntax> chain, Place place, Subjects subjects,
                                               std::vector<TermId> links) {
  const bool any = op == Op::any;
  std::map<TermId, std::vector<std::vector<Constant>>> lists;  // By subject.
  for (const Syntax& link : chain) {
    const bool compares = link.kind == Form::sign && link.name == (any ? "=" : "<>") && link.args.size() == 2;
    const std::size_t side = compares && spelled_constant(link.args[0]) ? 0 : 1;
    std::optional<Constant> item = compares ? spelled_constant(link.args[side]) : std::nullopt;
    const TermId subject = item ? TH_TRY(bind(link.args[1 - side], place)) : 0;
    if (!item || terms_.constant_at(subject)) {
      links.push_back(TH_TRY(bind(link, place)));
      continue;
    }
    if (subjects == Subjects::of_groups && !grouped(subject)) {
      links.push_back(TH_TRY(grouped(TH_TRY(bind(link, place)))));
      continue;
    }
    auto& own = lists[subject];
    if (own.empty() || own.back().size() == Terms::kMostOddItems) own.emplace_back();
    own.back().push_back(*std::move(item));
  }
  for (auto& [subject, own] : lists) {
    for (std::vector<Constant>& items : own) {
      const TermId list = TH_TRY(terms_.listed(subject, std::move(items)));
      links.push_back(any ? list : TH_TRY(terms_.negate(list)));
    }
  }
  return join(op, links);
}

Result<TermId> ExpressionBinder::bind_function(const Syntax& call, Place place) {
  if (call.over) return bind_window_call(call, place);
  if (is_aggregate(call.name)) return bind_aggregate_call(call, place, OfNone::null);
  if (call.name == "coalesce" && call.args.size() == 2 && call.args[0].kind == Form::function &&
      call.args[0].name == "sum" && !call.args[0].over && call.args[1].kind == Form::literal) {
    // Hosts can rank by a sum that is never null.
    const Constant otherwise = TH_TRY(literal_at(call.args[1]));
    if (otherwise.type == Type() && otherwise.value == 0) return bind_aggregate_call(call.args[0], place, OfNone::zero);
  }
  if (call.distinct || call.filtered) return unsupported("the aggregate " + call.name);
  if (contains(Names{"extract", "date_part"}, call.name) && call.args.size() == 2 &&
      call.args[1].kind == Form::function && call.args[1].name == "age" && call.args[1].args.size() == 2)
    return bind({Form::function, "part_of_age", {call.args[0], call.args[1].args[0], call.args[1].args[1]}}, place);
  if (is_series(call.name)) return bind_series_call(call);
  const bool takes_texts = contains(Names{"concat", "concat_ws", "format", "quote_literal"}, call.name);
  std::vector<TermId> args = TH_TRY(bind_all(call.args, place));
  if (takes_texts) args = TH_TRY(as_texts(std::move(args)));
  if (const std::optional<TermId> term = TH_TRY(call_catalog_function(context_, call.name, args))) return *term;
  return call_function(terms_, call.name, args, context_.now_us);
}

Result<std::vector<TermId>> ExpressionBinder::as_texts(std::vector<TermId> ids) {
  for (TermId& id : ids) id = TH_TRY(to_text(terms_, id));
  return ids;
}

Result<TermId> ExpressionBinder::bind_cast(const Syntax& value, Place place) {
  if (value.is_array) return bind_array_cast(value, place);
  // It may have more digits than an exact number.
  if (const std::span<const Literal> number = context_.text.literals_of(value.args[0].number);
      value.name == "float8" && number.size() == 1 && number[0].text.size() > kMostDigits)
    return terms_.constant(TH_TRY(read_as({kText, 0, number[0].text}, Kind::real)));
  return apply_cast(value, TH_TRY(bind_all(value.args, place)));
}

// A client is asked for the very type to which it casts a parameter.
void ExpressionBinder::note_cast(const Syntax& value, const Constant& subject, Type type) {
  const auto* const named = std::ranges::find(kPgTypes, value.name, &PgType::name);
  if (named != kPgTypes.end())
    terms_.placeholders().note_type(subject, type, is_array(type) ? named->array : named->oid);
}

Result<TermId> ExpressionBinder::apply_cast(const Syntax& value, std::vector<TermId> args) {
  if (contains(Names{"text", "varchar", "name", "char", "bpchar"}, value.name)) {
    const TermId text = TH_TRY(to_text(terms_, args[0]));
    const bool is_one = value.name == "char" || !value.owner.empty();
    if (args.size() == 1 && !is_one) return text;
    return terms_.call(Function::left, {text, is_one ? TH_TRY(terms_.integer(1)) : args[1]}, "a cast to varchar");
  }
  if (value.name.starts_with("reg")) return object_name(context_, value.name, args[0]);
  args[0] = TH_TRY(object_number(context_, args[0]));
  if (!value.owner.empty()) return interval_of(args[0], value.owner);
  if (terms_.is_unknown(args[0])) {
    const Constant subject = terms_.constant_at(args[0]).value_or(Constant());
    args[0] = TH_TRY(terms_.constant(some_value(subject.type, subject.bits)));
    const TermId id = TH_TRY(cast(terms_, value.name, args));
    note_cast(value, subject, terms_.type(id));
    return terms_.constant(some_value(terms_.type(id), bits_of_cast(value.name)));
  }
  return cast(terms_, value.name, args);
}

Result<Constant> ExpressionBinder::literal_at(const Syntax& value) {
  const std::span<const Literal> literals = context_.text.literals_of(value.number);
  if (literals.size() != 1) return bad_sql("a list can only follow a value and IN or = ANY");
  TH_TRY(context_.visit(literals[0].text.size() / 64));
  return context_.constant_at(value.number, literals[0]);
}

// No term can hold the product, so it is bound together with the time that it is added to.
Result<std::optional<TermId>> ExpressionBinder::bind_multiple_of_months(const Syntax& value, Place place) {
  if (value.kind != Form::sign || value.args.size() != 2 || (value.name != "+" && value.name != "-"))
    return std::nullopt;
  const Syntax& product = value.args[1];
  if (product.kind != Form::sign || product.name != "*" || product.args.size() != 2) return std::nullopt;
  const auto is_interval = [](const Syntax& one) { return one.kind == Form::cast && one.name == "interval"; };
  const std::size_t side = is_interval(product.args[0]) ? 0 : 1;
  if (!is_interval(product.args[side])) return std::nullopt;
  const std::vector<TermId> factors = TH_TRY(bind_all(product.args, place));
  if (terms_.constant_at(factors[side]).value_or(Constant()).months == 0 || terms_.constant_at(factors[1 - side]))
    return std::nullopt;
  return shift_by_multiple(terms_, value.name[0], TH_TRY(bind(value.args[0], place)), factors[1 - side], factors[side]);
}

Result<TermId> ExpressionBinder::bind_other(const Syntax& value, Place place) {
  if (value.kind == Form::literal && context_.text.is_array(value.number)) return bind_list(value);
  if (value.kind == Form::literal) return terms_.constant(TH_TRY(literal_at(value)));
  if (value.kind == Form::star) return unsupported("* in that place");
  if (value.kind == Form::word) return bind_word(value.name);
  if (value.kind == Form::all || value.kind == Form::any)
    return bind_chain(value.kind == Form::all ? Op::all : Op::any, value.args, place);
  if (value.kind == Form::cast) return bind_cast(value, place);
  if (const std::optional<TermId> shifted = TH_TRY(bind_multiple_of_months(value, place))) return *shifted;
  if (value.kind == Form::array) return make_array(terms_, TH_TRY(bind_elements(value.args, place)));
  const std::vector<TermId> args = TH_TRY(bind_all(value.args, place));
  if (value.kind == Form::sign && value.name == "||") {
    if (std::ranges::any_of(args, [this](TermId id) { return is_array(terms_.type(id)); }))
      return call_function(terms_, "array_cat", args, context_.now_us);
    return bind_sign(value.name, TH_TRY(as_texts(args)));
  }
  switch (value.kind) {
    case Form::subscript:
      return args.size() == 2 ? subscript(terms_, args[0], args[1]) : call_function(terms_, "array_slice", args, 0);
    case Form::field:
      return bind_field(value.name, args[0]);
    case Form::sign:
      return bind_sign(value.name, args);
    case Form::negation:
      return terms_.negate(args[0]);
    case Form::between: {
      // PostgreSQL makes two comparisons of it, each with its own type.
      const std::vector<TermId> read =
          context_.surroundings.session() != nullptr ? args : TH_TRY(terms_.reread_together(args));
      const TermId from = TH_TRY(terms_.compare(">=", read[0], read[1]));
      return terms_.join(Op::all, from, TH_TRY(terms_.compare("<=", read[0], read[2])));
    }
    case Form::like:
      return bind_like(args, /*ignores_case=*/value.name.ends_with('*'));
    case Form::is_null:
      return terms_.is_null(args[0]);
    case Form::is_true:
      return is_true(TH_TRY(terms_.condition(args[0], "IS TRUE")));
    case Form::is_distinct:
      return is_distinct(args[0], args[1]);
    case Form::choice:
      return choose(std::nullopt, args);
    default:
      return choose(args[0], std::span(args).subspan(1));
  }
}

Result<TermId> ExpressionBinder::bind_word(const std::string& word) {
  if (word == "null") return terms_.null();
  if (word == "true" || word == "false") return terms_.constant({{Kind::boolean}, word == "true" ? 1 : 0});
  return terms_.constant({{Kind::text}, 0, word});
}

// For a client of PostgreSQL, a backslash escapes.
Result<TermId> ExpressionBinder::bind_like(std::vector<TermId> args, bool ignores_case) {
  if (args.size() == 2 && context_.surroundings.session() != nullptr)
    args.push_back(TH_TRY(text_constant(terms_, "\\")));
  return like(terms_, args, ignores_case);
}

Result<TermId> ExpressionBinder::bind_sign(const std::string& sign, std::vector<TermId> args) {
  if (args.size() == 2 && contains(Names{"~~", "~~*", "!~~", "!~~*"}, sign)) {
    const TermId is_like = TH_TRY(bind_like(args, /*ignores_case=*/sign.ends_with('*')));
    return sign.starts_with('!') ? terms_.negate(is_like) : is_like;
  }
  if (std::ranges::any_of(args, [this](TermId id) { return terms_.type(id).is_number(); })) {
    for (TermId& arg : args) arg = TH_TRY(object_number(context_, arg));
  }
  if (args.size() == 1 && sign == "+") return terms_.number(args[0], sign);
  if (args.size() == 1 && sign == "-") return terms_.opposite(args[0]);
  if (args.size() == 2 && contains(Names{"+", "-", "*", "/", "%"}, sign))
    return terms_.arithmetic(sign[0], args[0], args[1]);
  if (args.size() == 2 && contains(Names{"=", "<>", "<", "<=", ">", ">="}, sign))
    return terms_.compare(sign, args[0], args[1]);
  if (args.size() == 2 &&
      contains(Names{"||", "^", "~", "~*", "!~", "!~*", "&", "|", "<<", ">>", "@>", "<@", "&&"}, sign))
    return call_function(terms_, sign, args, context_.now_us);
  return unsupported("the operator " + sign);
}

// As in INTERVAL '7' DAY.
Result<TermId> ExpressionBinder::interval_of(TermId count, const std::string& unit) {
  const std::int64_t number = TH_TRY(whole_number(terms_, count, INT32_MAX, "an interval"));
  return terms_.constant(TH_TRY(read_as({{Kind::text}, 0, fmt::format("{} {}", number, unit)}, Kind::interval)));
}

Result<TermId> ExpressionBinder::join(Op op, std::span<const TermId> args) {
  TermId joined = args[0];
  for (const TermId arg : args.subspan(1)) joined = TH_TRY(terms_.join(op, joined, arg));
  return joined;
}

Result<TermId> ExpressionBinder::is_true(TermId condition) {
  return terms_.coalesce(condition, TH_TRY(bind_word("false")));
}

Result<TermId> ExpressionBinder::is_distinct(TermId a, TermId b) {
  const TermId a_is_null = TH_TRY(terms_.is_null(a));
  const TermId one_is_null = TH_TRY(terms_.compare("<>", a_is_null, TH_TRY(terms_.is_null(b))));
  return terms_.coalesce(TH_TRY(terms_.compare("<>", a, b)), one_is_null);
}

Result<TermId> ExpressionBinder::choose(std::optional<TermId> subject, std::span<const TermId> args) {
  std::vector<TermId> results;
  for (std::size_t at = 1; at < args.size(); at += 2) results.push_back(args[at]);
  results.push_back(args.back());
  results = TH_TRY(terms_.reread_together(results));
  TermId result = results.back();
  for (std::size_t end = args.size() - 1; end > 0; end -= 2) {
    const TermId condition = subject ? TH_TRY(terms_.compare("=", *subject, args[end - 2])) : args[end - 2];
    result = TH_TRY(terms_.choose(condition, results[end / 2 - 1], result));
  }
  return result;
}

}  // namespace th::query
