#include "query/plan/array_terms.h"

#include "query/plan/builtins.h"
#include "query/plan/functions.h"
#include "query/plan/interval_days.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

Result<TermId> size_of(const Invocation& call) {
  return call.terms.call(Function::array_size, {TH_TRY(as_array(call.terms, call.args[0], call.name))}, call.name);
}

// Null for an empty array, which has no dimension.
Result<TermId> dimension(const Invocation& call) {
  Terms& terms = call.terms;
  const TermId size = TH_TRY(size_of(call));
  if (call.args.size() == 2 && whole_number(terms, call.args[1], 1, "") != 1)
    return unsupported("an array of several dimensions");
  const int lower = lower_bound_of(terms.type(call.args[0]));
  const TermId value =
      TH_TRY(call.name == "array_lower"   ? terms.integer(lower)
             : call.name == "array_upper" ? terms.arithmetic('+', size, TH_TRY(terms.integer(lower - 1)))
                                          : size);
  return terms.choose(TH_TRY(terms.within(size, 1, kUnbounded)), value, TH_TRY(terms.null()));
}

// See Function::find_element.
Result<TermId> find(Terms& terms, TermId value, TermId array) {
  array = TH_TRY(as_array(terms, array, "ANY", terms.type(value)));
  const Type common =
      terms.type(TH_TRY(terms.unify(value, TH_TRY(terms.constant({element_of(terms.type(array))})), "ANY")).first);
  if (array_of(common) != array_of(element_of(terms.type(array))))
    array = TH_TRY(terms.convert(array, array_of(common), "ANY"));
  return terms.call(Function::find_element, {TH_TRY(terms.convert(value, common, "ANY")), array}, "ANY");
}

Result<TermId> position(const Invocation& call) {
  Terms& terms = call.terms;
  TermId place = TH_TRY(find(terms, call.args[1], call.args[0]));
  if (terms[call.args[1]].nullable && terms.level() >= kPinningLevel) {
    const TermId array = TH_TRY(as_array(terms, call.args[0], call.name, terms.type(call.args[1])));
    place = TH_TRY(terms.choose(
        TH_TRY(terms.is_null(call.args[1])),
        TH_TRY(terms.call(Function::find_element, {TH_TRY(terms.integer(0)), array}, call.name, {.high = {1}})),
        place));
  }
  const TermId index =
      TH_TRY(terms.arithmetic('+', place, TH_TRY(terms.integer(lower_bound_of(terms.type(call.args[0])) - 1))));
  return terms.choose(TH_TRY(terms.within(place, 1, kUnbounded)), index, TH_TRY(terms.null()));
}

// A null array counts as an empty one, and a value that is no array as one element.
Result<TermId> concat(const Invocation& call) {
  Terms& terms = call.terms;
  const Type known = terms.type(call.args[is_array(terms.type(call.args[0])) ? 0 : 1]);
  std::vector<TermId> both;
  for (const TermId arg : call.args) {
    const bool is_whole = is_array(terms.type(arg)) || terms.type(arg).kind == Kind::unknown ||
                          (terms.type(arg) == kText && terms.constant_at(arg));
    both.push_back(
        TH_TRY(is_whole ? as_array(terms, arg, call.name, element_of(known)) : make_array(terms, {&arg, 1})));
  }
  const auto [a, b] = TH_TRY(terms.unify(both[0], both[1], call.name));
  if (terms.type(a) == kVector) return unsupported("|| of vectors");
  const TermId joined = TH_TRY(terms.call(Function::concat_arrays, {a, b}, call.name, {.type = terms.type(a)}));
  return terms.coalesce(joined, TH_TRY(terms.coalesce(a, b)));
}

Result<TermId> slice(const Invocation& call) {
  const TermId array = TH_TRY(as_array(call.terms, call.args[0], "a slice"));
  if (call.terms.type(array) == kVector) return unsupported("a slice of a vector");
  return call.terms.call(Function::slice, {array, call.args[1], call.args[2]}, "a slice",
                         {.type = call.terms.type(array)});
}

Result<TermId> has_elements(const Invocation& call) {
  Terms& terms = call.terms;
  const Type known = element_of(terms.type(call.args[is_array(terms.type(call.args[0])) ? 0 : 1]));
  std::vector<TermId> both;
  for (const TermId arg : call.args) both.push_back(TH_TRY(as_array(terms, arg, call.name, known)));
  const auto null_in = [&](TermId array) { return terms.constant({element_of(terms.type(array))}); };
  const Type common =
      terms.type(TH_TRY(terms.unify(TH_TRY(null_in(both[0])), TH_TRY(null_in(both[1])), call.name)).first);
  for (TermId& array : both) array = TH_TRY(terms.convert(array, array_of(common), call.name));
  if (call.name == "<@") std::swap(both[0], both[1]);
  return terms.call(Function::has_elements, both, call.name, {.high = {call.name == "&&" ? 1 : 0}});
}

// For count(DISTINCT (a, b)): a text that only equal rows share.
Result<TermId> row_key(const Invocation& call) {
  std::vector<TermId> parts;
  for (const TermId arg : call.args)
    parts.insert(parts.end(), {TH_TRY(element_term(call.terms, TH_TRY(call.terms.packed(arg)))),
                               TH_TRY(text_constant(call.terms, ","))});
  return concatenated(call.terms, parts);
}

Result<TermId> join(const Invocation& call) {
  Terms& terms = call.terms;
  TermId array = TH_TRY(as_array(terms, call.args[0], call.name));
  if (terms.type(array) == array_of(kInstant) && terms.has_zone())
    array = TH_TRY(terms.convert(array, array_of(kText), call.name));
  return terms.call(Function::join_elements, {array, call.args[1]}, call.name);
}

template <Function Called>
Result<TermId> to_strings(const Invocation& call) {
  return call.terms.call(Called, {call.args.begin(), call.args.end()}, call.name, {.type = array_of(kText)});
}

// A separator that is null splits nothing, like one that is empty.
Result<TermId> split(const Invocation& call) {
  const std::array args{call.args[0], TH_TRY(call.terms.coalesce(call.args[1], TH_TRY(text_constant(call.terms, ""))))};
  return to_strings<Function::split_to_array>({call.terms, call.name, args});
}

Result<TermId> json_object(const Invocation& call) {
  Terms& terms = call.terms;
  if (call.args.size() % 2 != 0) return bad_sql("{} takes pairs of a key and a value", call.name);
  std::vector<TermId> parts;
  for (std::size_t at = 0; at < call.args.size(); ++at) {
    if (is_array(terms.type(call.args[at]))) return unsupported("an array in " + call.name);
    const TermId value = at % 2 == 0 ? TH_TRY(to_text(terms, call.args[at])) : call.args[at];
    const TermId json = TH_TRY(terms.call(Function::to_json, {value}, call.name, {.type = kText}));
    parts.push_back(TH_TRY(text_constant(terms, at == 0 ? "{" : at % 2 == 0 ? ", " : " : ")));
    parts.push_back(TH_TRY(terms.coalesce(json, TH_TRY(text_constant(terms, "null")))));
  }
  parts.push_back(TH_TRY(text_constant(terms, "}")));
  return terms.call(Function::relabel, {TH_TRY(concatenated(terms, parts))}, call.name, {.type = kJson});
}

constexpr std::array kBuiltins{
    Builtin{"cardinality", 1, 1, size_of},
    Builtin{"array_length array_lower array_upper", 1, 2, dimension},
    Builtin{"array_position", 2, 2, position},
    Builtin{"array_cat", 2, 2, concat},
    Builtin{"array_slice", 3, 3, slice},
    Builtin{"@> <@ &&", 2, 2, has_elements},
    Builtin{"(row)", 1, SIZE_MAX, row_key},
    Builtin{"array_to_string", 2, 2, join},
    Builtin{"string_to_array", 2, 2, split},
    Builtin{"parse_ident", 1, 1, to_strings<Function::parse_ident>},
    Builtin{"json_build_object", 2, SIZE_MAX, json_object},
};

}  // namespace

std::span<const Builtin> array_functions() { return kBuiltins; }

Result<TermId> as_array(Terms& terms, TermId id, std::string_view what, Type element) {
  if (is_array(terms.type(id))) return id;
  if (terms.constant_at(id)) return terms.convert(id, array_of(element), what);
  return bad_sql("{} takes an array, and not {}", what, name_of(terms.type(id)));
}

Result<TermId> element_term(Terms& terms, TermId value) {
  if (is_array(terms.type(value))) return unsupported("an array of several dimensions");
  const TermId text = TH_TRY(terms.call(Function::to_element, {value}, "an array"));
  return terms.coalesce(text, TH_TRY(text_constant(terms, "NULL")));
}

Result<TermId> make_array(Terms& terms, std::span<const TermId> elements) {
  const std::vector<TermId> read = TH_TRY(terms.reread_together(elements));
  Type type{Kind::unknown};
  for (const TermId id : read)
    type = terms.type(TH_TRY(terms.unify(TH_TRY(terms.constant({type})), id, "ARRAY")).first);
  std::vector<TermId> parts{TH_TRY(text_constant(terms, "{"))};
  for (const TermId id : read) {
    if (parts.size() > 1) parts.push_back(TH_TRY(text_constant(terms, ",")));
    parts.push_back(TH_TRY(element_term(terms, TH_TRY(terms.convert(id, type, "ARRAY")))));
  }
  parts.push_back(TH_TRY(text_constant(terms, "}")));
  return terms.call(Function::relabel, {TH_TRY(concatenated(terms, parts))}, "an array", {.type = array_of(type)});
}

int lower_bound_of(Type array) { return array == kVector ? 0 : 1; }

Result<TermId> element_at(Terms& terms, TermId array, TermId place) {
  constexpr std::string_view kWhat = "a subscript";
  const Type type = element_of(terms.type(array));
  const TermId is_there = TH_TRY(terms.call(Function::has_element, {array, place}, kWhat));
  const TermId text = TH_TRY(
      terms.choose(is_there, TH_TRY(terms.call(Function::element, {array, place}, kWhat)), TH_TRY(terms.null())));
  if (type == kText) return text;
  const TermId value = TH_TRY(terms.call(Function::from_text, {text}, kWhat, {.type = type}));
  // An array has only the lengths of intervals.
  if (type.kind != Kind::interval || !terms.has_zone()) return value;
  return as_interval(terms, TH_TRY(terms.retype(value, Type())), std::nullopt);
}

Result<TermId> subscript(Terms& terms, TermId array, TermId index) {
  if (!is_array(terms.type(array)))
    return bad_sql("a subscript follows an array, and not {}", name_of(terms.type(array)));
  const TermId shift = TH_TRY(terms.integer(1 - lower_bound_of(terms.type(array))));
  return element_at(terms, array,
                    TH_TRY(terms.arithmetic('+', TH_TRY(terms.convert(index, Type(), "a subscript")), shift)));
}

Result<TermId> is_element(Terms& terms, TermId value, TermId array) {
  array = TH_TRY(as_array(terms, array, "ANY", terms.type(value)));
  const TermId place = TH_TRY(find(terms, value, array));
  const TermId is_found = TH_TRY(terms.choose(TH_TRY(terms.within(place, -1, -1)), TH_TRY(terms.null()),
                                              TH_TRY(terms.within(place, 1, kUnbounded))));
  const TermId has_any = TH_TRY(terms.within(TH_TRY(terms.call(Function::array_size, {array}, "ANY")), 1, kUnbounded));
  return terms.join(Op::all, has_any, is_found);
}

}  // namespace th::query
