// The members of ExpressionBinder for IN, ANY, ALL and arrays.

#include "ingest/formats/bad_input.h"
#include "query/plan/array_terms.h"
#include "query/plan/catalog_functions.h"
#include "query/plan/expressions.h"
#include "query/plan/functions.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using Form = Syntax::Kind;

Result<std::vector<Constant>> constants_of(Context& context, std::uint32_t parameter) {
  std::vector<Constant> items;
  for (const Literal& literal : context.text.literals_of(parameter)) {
    TH_TRY(context.visit(1 + literal.text.size() / 64));
    items.push_back(TH_TRY(constant_of(literal)));
  }
  return items;
}

// Those of a quoted constant stay quoted.
Result<std::vector<Constant>> elements_of(Context& context, const Constant& array) {
  const std::optional<Elements> elements = read_elements(array.text);
  if (!elements) return bad_sql("{} is not an array, such as '{{1,2}}'", quoted_text(array.text));
  TH_TRY(context.visit(elements->size()));
  const Type type = is_array(array.type) ? element_of(array.type) : kText;
  std::vector<Constant> items;
  for (const std::optional<std::string>& text : *elements)
    items.push_back(text ? TH_TRY(context.terms.read({kText, 0, *text}, type)) : Constant());
  return items;
}

}  // namespace

Result<ExpressionBinder::Items> ExpressionBinder::bind_items(const Syntax& array, Type subject, Place place) {
  // A constant is not made a term, so it may be of any length. Its elements get the type of the subject.
  const Syntax& bare = array.kind == Form::cast && array.is_array ? array.args[0] : array;
  if (bare.kind == Form::literal) {
    std::vector<Constant> items = TH_TRY(constants_of(context_, bare.number));
    if (context_.text.is_array(bare.number)) return items;
    if (items.size() != 1 || items[0].type != kText) return bad_sql("ANY and ALL take an array or a subquery");
    const auto* const cast = std::ranges::find(kPgTypes, array.name, &PgType::name);
    if (items[0].parameter != 0 && &bare != &array && cast != kPgTypes.end())
      context_.cast_parameters[items[0].parameter] = cast->array;
    if (items[0].parameter != 0) items[0] = TH_TRY(terms_.read(items[0], array_of(subject)));
    return elements_of(context_, items[0]);
  }
  const TermId id = TH_TRY(as_array(terms_, TH_TRY(bind(array, place)), "ANY", subject));
  const Constant constant = terms_.constant_at(id).value_or(Constant());
  return constant.value ? Items(TH_TRY(elements_of(context_, constant))) : id;
}

Result<TermId> ExpressionBinder::bind_in(const Syntax& value, Place place) {
  const TermId subject = TH_TRY(object_number(context_, TH_TRY(bind(value.args[0], place))));
  if (value.name == "any") {
    Items items = TH_TRY(bind_items(value.args[1], terms_.type(subject), place));
    if (const TermId* const array = std::get_if<TermId>(&items)) return is_element(terms_, subject, *array);
    return is_among(subject, std::get<0>(std::move(items)), {});
  }
  std::vector<Constant> items;
  std::vector<TermId> others;
  for (const Syntax& item : std::span(value.args).subspan(1)) {
    if (item.kind == Form::literal) {
      std::ranges::move(TH_TRY(constants_of(context_, item.number)), std::back_inserter(items));
      continue;
    }
    const TermId term = TH_TRY(object_number(context_, TH_TRY(bind(item, place))));
    std::optional<Constant> constant = terms_.constant_at(term);
    constant ? items.push_back(*std::move(constant)) : others.push_back(term);
  }
  return is_among(subject, std::move(items), others);
}

Result<TermId> ExpressionBinder::is_among(TermId subject, std::vector<Constant> items, std::span<const TermId> others) {
  if (items.empty() && others.empty()) return bind_word("false");
  Type type = terms_.type(subject);
  for (const TermId other : others) type = type_for_quoted(type, terms_.type(other));
  for (const Constant& item : items) type = type_for_quoted(type, item.type);
  for (Constant& item : items) item = TH_TRY(terms_.read(std::move(item), type));
  subject = TH_TRY(terms_.reread(subject, type));
  TermId any = TH_TRY(terms_.listed(subject, std::move(items)));
  for (const TermId other : others)
    any = TH_TRY(terms_.join(Op::any, any, TH_TRY(terms_.compare("=", subject, other))));
  return any;
}

Result<TermId> ExpressionBinder::bind_quantified(const Syntax& value, Place place) {
  const TermId subject = TH_TRY(bind(value.args[0], place));
  std::vector<TermId> elements;
  if (value.args[1].kind == Form::array) {
    elements = TH_TRY(bind_all(value.args[1].args, place));
  } else {
    Items items = TH_TRY(bind_items(value.args[1], terms_.type(subject), place));
    if (items.index() != 0) return unsupported(value.name + " before an array that is not constant");
    for (Constant& item : std::get<0>(items)) elements.push_back(TH_TRY(terms_.constant(std::move(item))));
  }
  std::vector<TermId> tests{TH_TRY(bind_word(value.is_of_all ? "true" : "false"))};
  for (const TermId element : elements) tests.push_back(TH_TRY(bind_sign(value.name, {subject, element})));
  return join(value.is_of_all ? Op::all : Op::any, tests);
}

// A parameter that was given as a list.
Result<TermId> ExpressionBinder::bind_list(const Syntax& value) {
  Elements elements;
  for (const Literal& literal : context_.text.literals_of(value.number)) elements.emplace_back(literal.text);
  Type type{Kind::unknown};
  for (const Constant& item : TH_TRY(constants_of(context_, value.number))) {
    if (type.kind == Kind::unknown || item.type.kind > type.kind ||
        (item.type.kind == type.kind && item.type.scale > type.scale))
      type = item.type;
  }
  std::string text;
  append_array(text, elements);
  return terms_.convert(TH_TRY(text_constant(terms_, std::move(text))), array_of(type), "a list");
}

Result<TermId> ExpressionBinder::bind_array_cast(const Syntax& value, Place place) {
  const auto cast_of = [&](const Syntax& element) {
    Syntax cast{.kind = Form::cast, .name = value.name, .args = {element}, .owner = value.owner};
    cast.args.insert(cast.args.end(), value.args.begin() + 1, value.args.end());
    return bind(cast, place);
  };
  const Type type = terms_.type(TH_TRY(cast_of({Form::word, "null"})));
  const bool keeps_scale = value.name == "numeric" && value.args.size() == 1;
  const TermId id = TH_TRY(bind(value.args[0], place));
  const Type from = terms_.type(id);
  if ((from == kVector && type == Type()) || (keeps_scale && is_array(from) && element_of(from).kind == Kind::exact))
    return id;
  if (keeps_scale) return unsupported("a cast to numeric[] without a scale");
  if (from != kText || terms_.constant_at(id)) return terms_.convert(id, array_of(type), "a cast to an array");
  return terms_.call(Function::to_array, {id}, "a cast to an array", {.type = array_of(type)});
}

Result<TermId> ExpressionBinder::bind_field(const std::string& name, TermId record) {
  if (terms_.type(record) != kPlacedElement || (name != "x" && name != "n")) return unsupported("a field of a record");
  return element_at(terms_, record, TH_TRY(terms_.integer(name == "x" ? 1 : 2)));
}

}  // namespace th::query
