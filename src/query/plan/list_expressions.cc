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
    items.push_back(TH_TRY(context.constant_at(parameter, literal)));
  }
  return items;
}

// Those of a quoted constant stay quoted.
Result<std::vector<Constant>> elements_of(Context& context, const Constant& array) {
  const Type type = is_array(array.type) ? element_of(array.type) : kText;
  if (array.is_unknown()) return std::vector{some_value(type)};
  const std::optional<Elements> elements = read_elements(array.text);
  if (!elements) return bad_sql("{} is not an array, such as '{{1,2}}'", quoted_text(array.text));
  TH_TRY(context.visit(elements->size()));
  std::vector<Constant> items;
  for (const std::optional<std::string>& text : *elements)
    items.push_back(text ? TH_TRY(context.terms.read({kText, 0, *text}, type)) : Constant());
  return items;
}

// Whether it is a literal, perhaps with casts, that stands for other than one item of a list.
bool is_list(const Lifted& text, const Syntax& item) {
  if (item.kind == Form::cast) return is_list(text, item.args[0]);
  return item.kind == Form::literal && !text.is_array(item.number) && text.literals_of(item.number).size() != 1;
}

}  // namespace

Result<std::vector<Constant>> ExpressionBinder::cast_each(const Syntax& cast, std::vector<Constant> items,
                                                          Place place) {
  constexpr std::size_t kVisitsOfACast = 20;
  if (cast.name == "uuid") return items;
  std::vector<TermId> args = TH_TRY(bind_all(std::span(cast.args).subspan(1), place));
  args.insert(args.begin(), TH_TRY(terms_.null()));
  const Type type = terms_.type(TH_TRY(apply_cast(cast, args)));
  const bool has_size = args.size() > 1 || !cast.owner.empty() || cast.name == "char" || cast.name == "float4";
  for (Constant& item : items) {
    if (!has_size && !is_object_name(type)) {
      note_cast(cast, item, cast.name == "numeric" ? Terms::kAnyNumber : type);
      item = TH_TRY(terms_.read(std::move(item), type));
      if (item.type == type || (cast.name == "numeric" && item.type.kind == Kind::exact)) continue;
    }
    TH_TRY(context_.visit(kVisitsOfACast));
    const std::optional<Constant> result = TH_TRY(context_.compute([&]() -> Result<TermId> {
      args[0] = TH_TRY(terms_.constant(item));
      return object_number(context_, TH_TRY(apply_cast(cast, args)));
    }));
    if (!result) return bad_sql("an item of a list is not {}", name_of(type));
    item = *result;
  }
  return items;
}

// Of an array, or else of an item of a list, if they are written out. They are not made terms, so they may be of any
// number. Quoted ones without a cast stay quoted.
Result<std::optional<std::vector<Constant>>> ExpressionBinder::listed_constants(const Syntax& value, bool is_array,
                                                                                Type subject, Place place) {
  if (value.kind == Form::cast && value.is_array == is_array) {
    const Syntax& inner = value.args[0];
    if (const std::span<const Literal> one = context_.text.literals_of(inner.number);
        is_array && one.size() == 1 && !context_.text.is_array(inner.number))
      note_cast(value, TH_TRY(context_.constant_at(inner.number, one[0])), array_of(subject));
    std::optional<std::vector<Constant>> items = TH_TRY(listed_constants(inner, is_array, kText, place));
    if (items) items = TH_TRY(cast_each(value, *std::move(items), place));
    return items;
  }
  if (value.kind == Form::array && is_array) {
    if (value.args.empty() || !is_list(context_.text, value.args[0])) return std::nullopt;
    std::optional<std::vector<Constant>> items = TH_TRY(listed_constants(value.args[0], false, subject, place));
    if (items && value.args.size() > 1) items->emplace_back();  // Only a null follows a list.
    return items;
  }
  if (value.kind != Form::literal) return std::nullopt;
  std::vector<Constant> items = TH_TRY(constants_of(context_, value.number));
  if (!is_array || context_.text.is_array(value.number)) return items;
  if (items.size() != 1 || items[0].type.kind != Kind::text) return bad_sql("ANY and ALL take an array or a subquery");
  if (items[0].is_unknown()) terms_.placeholders().note_type(items[0], array_of(subject));
  return elements_of(context_, items[0]);
}

Result<std::vector<TermId>> ExpressionBinder::bind_elements(std::span<const Syntax> items, Place place) {
  std::vector<TermId> elements;
  for (const Syntax& item : items) {
    if (!is_list(context_.text, item)) {
      elements.push_back(TH_TRY(bind(item, place)));
      continue;
    }
    for (Constant& constant : TH_TRY(listed_constants(item, false, kText, place)).value_or(std::vector<Constant>()))
      elements.push_back(TH_TRY(terms_.constant(std::move(constant))));
  }
  return elements;
}

Result<ExpressionBinder::Items> ExpressionBinder::bind_items(const Syntax& array, TermId subject_id, Place place) {
  const Type subject = terms_.type(subject_id);
  if (std::optional<std::vector<Constant>> items = TH_TRY(listed_constants(array, true, subject, place))) {
    for (const Literal& literal : context_.text.literals_of(array.number))
      terms_.placeholders().note_neighbour({.parameter = parameter_of(literal)}, subject_id);
    return *std::move(items);
  }
  const TermId id = TH_TRY(as_array(terms_, TH_TRY(bind(array, place)), "ANY", subject));
  const Constant constant = terms_.constant_at(id).value_or(Constant());
  return constant.value ? Items(TH_TRY(elements_of(context_, constant))) : id;
}

Result<TermId> ExpressionBinder::bind_in(const Syntax& value, Place place) {
  const TermId subject = TH_TRY(object_number(context_, TH_TRY(bind(value.args[0], place))));
  if (value.name == "any") {
    Items items = TH_TRY(bind_items(value.args[1], subject, place));
    if (const TermId* const array = std::get_if<TermId>(&items)) return is_element(terms_, subject, *array);
    return is_among(subject, std::get<0>(std::move(items)), {});
  }
  std::vector<Constant> items;
  std::vector<TermId> others;
  for (const Syntax& item : std::span(value.args).subspan(1)) {
    if (item.kind == Form::literal || is_list(context_.text, item)) {
      std::ranges::move(TH_TRY(listed_constants(item, false, kText, place)).value_or(std::vector<Constant>()),
                        std::back_inserter(items));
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
  for (Constant& item : items) {
    terms_.placeholders().note_neighbour(item, subject);
    item = TH_TRY(terms_.read(std::move(item), type));
    if (terms_.type(subject) == kInstant && item.value && item.type.is_time() && item.type != kInstant &&
        !item.is_infinite())
      item = {kInstant,
              ZoneConverter(terms_.transitions(), ZoneConverter::From::local)(static_cast<std::int64_t>(*item.value))};
  }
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
    elements = TH_TRY(bind_elements(value.args[1].args, place));
  } else {
    Items items = TH_TRY(bind_items(value.args[1], subject, place));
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
  std::vector<TermId> args = TH_TRY(bind_all(std::span(value.args).subspan(1), place));
  args.insert(args.begin(), TH_TRY(terms_.null()));
  const Type type = terms_.type(TH_TRY(apply_cast(value, args)));
  const bool keeps_scale = value.name == "numeric" && value.args.size() == 1;
  if (value.args[0].kind == Form::array && !value.args[0].args.empty()) {
    std::vector<TermId> elements = TH_TRY(bind_elements(value.args[0].args, place));
    for (TermId& element : elements) {
      args[0] = element;
      element = TH_TRY(apply_cast(value, args));
    }
    return make_array(terms_, elements);
  }
  const TermId id = TH_TRY(bind(value.args[0], place));
  if (terms_.is_unknown(id)) {
    const Type array = array_of(keeps_scale ? Terms::kAnyNumber : type);
    note_cast(value, terms_.constant_at(id).value_or(Constant()), array);
    return terms_.constant(some_value(array));
  }
  const Type from = terms_.type(id);
  if ((from == kVector && type == Type()) || (keeps_scale && is_array(from) && element_of(from).kind == Kind::exact))
    return id;
  const std::optional<Constant> constant = terms_.constant_at(id);
  if (keeps_scale && !(constant && (!constant->value || constant->text == "{}")))
    return unsupported("a cast to numeric[] without a scale");
  if (from != kText || terms_.constant_at(id)) return terms_.convert(id, array_of(type), "a cast to an array");
  return terms_.convert_elements(id, array_of(type), "a cast to an array");
}

Result<TermId> ExpressionBinder::bind_field(const std::string& name, TermId record) {
  if (terms_.type(record) != kPlacedElement || (name != "x" && name != "n")) return unsupported("a field of a record");
  return element_at(terms_, record, TH_TRY(terms_.integer(name == "x" ? 1 : 2)));
}

}  // namespace th::query
