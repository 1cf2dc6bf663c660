#include "query/plan/headings.h"

namespace th::query {
namespace {

using Form = Syntax::Kind;

constexpr std::uint8_t kWidestPrecision = 38;

// Nothing if only a type or a keyword would name it.
std::optional<std::string> own_name_of(const Syntax& value) {
  if (value.kind == Form::column || value.kind == Form::function || value.kind == Form::field) return value.name;
  if (value.kind == Form::array) return "array";
  if (value.kind == Form::exists) return "exists";
  if (value.kind == Form::cast || value.kind == Form::subscript) return own_name_of(value.args[0]);
  if (value.kind == Form::choice || value.kind == Form::choice_by) return own_name_of(value.args.back());
  if (value.kind != Form::scalar || value.select->items.empty()) return std::nullopt;
  const Select::Item& item = value.select->items[0];
  return item.alias.empty() ? postgres_name_of(item.value) : item.alias;
}

Heading::Sort sort_of(Type type) {
  using enum Heading::Sort;
  if (type.kind == Kind::exact) return type.scale == 0 ? int64 : decimal;
  return type.is_float()                  ? float64
         : type.kind == Kind::boolean     ? boolean
         : type.kind == Kind::date        ? date
         : type.is_time()                 ? timestamp
         : type.kind == Kind::interval    ? interval
         : type.kind == Kind::time_of_day ? time
                                          : string;
}

// The same integer, by way of one that passes 64 bits where this passes 32.
Result<TermId> checked_for_32_bits(Terms& terms, TermId id) {
  const TermId factor = TH_TRY(terms.integer(Int128{1} << 32));
  const TermId moved = TH_TRY(terms.add({.op = Op::multiply, .type = {Kind::time}, .args = {id, factor}}));
  return terms.call(Function::whole_quotient, {moved, factor}, "a cast to integer");
}

}  // namespace

Oid oid_of(Type type) {
  if (type == kVector) return oid::kInt2Vector;
  if (type == kOids) return find_pg_type(oid::kOid)->array;
  if (is_array(type)) return find_pg_type(oid_of(element_of(type)))->array;
  if (type == kJson) return oid::kJson;
  if (type.kind == Kind::local_time) return oid::kTimestamp;
  // In the order of Heading::Sort.
  constexpr std::array kOids{oid::kInt4, oid::kInt8,        oid::kNumeric, oid::kFloat8,   oid::kBool,
                             oid::kText, oid::kTimestampTz, oid::kDate,    oid::kInterval, oid::kTime};
  return kOids.at(std::to_underlying(sort_of(type)));
}

std::string postgres_name_of(const Syntax& value) {
  const bool is_choice = value.kind == Form::choice || value.kind == Form::choice_by;
  return own_name_of(value).value_or(value.kind == Form::cast ? value.name : is_choice ? "case" : "?column?");
}

Oid declared_type_of(const Syntax& value) {
  if (value.kind == Form::sign && value.args.size() == 1) return declared_type_of(value.args[0]);
  if (value.kind != Form::cast || value.is_array) return 0;
  if (value.name == "float4") return oid::kFloat4;
  if (value.name == "int2" || value.name == "int4") return oid::kInt4;
  return value.name == "int8" ? oid::kInt8 : value.name == "numeric" ? oid::kNumeric : 0;
}

Result<Heading> heading_of(Context& context, Block::Output& output) {
  using enum Heading::Sort;
  const Type type = context.terms.type(output.term);
  if (type.kind != Kind::exact) {
    const bool is_narrower = type.kind == Kind::real && output.declared == oid::kFloat4;
    Heading heading{.name = output.name, .sort = sort_of(type), .oid = is_narrower ? output.declared : oid_of(type)};
    if (const Type element = element_of(type); is_array(type))
      heading.array_type = Heading{"", sort_of(element), kWidestPrecision, element.scale}.type_name() + "[]";
    return heading;
  }
  const Column* const origin = context.input_of(output.term).origin;
  if (origin != nullptr && origin->type == ColumnType::decimal)
    return Heading{output.name, decimal, origin->precision, type.scale, oid::kNumeric};
  const int bits = context.bits_of(output.term);
  const bool is_short = bits <= 32 && (origin != nullptr || context.surroundings.session() != nullptr);
  if (output.declared == oid::kInt4 && !is_short) output.term = TH_TRY(checked_for_32_bits(context.terms, output.term));
  if (output.declared == oid::kInt4 || (type.scale == 0 && is_short && output.declared == 0))
    return Heading{.name = output.name, .sort = int32, .oid = oid::kInt4};
  if (output.declared == oid::kInt8 && bits > 64)
    output.term = TH_TRY(context.terms.retype(TH_TRY(context.terms.retype(output.term, {Kind::time})), Type()));
  if (output.declared == oid::kInt8 || (type.scale == 0 && bits <= 64 && output.declared == 0))
    return Heading{.name = output.name, .sort = int64, .oid = oid::kInt8};
  return Heading{output.name, decimal, kWidestPrecision, type.scale, oid::kNumeric};
}

// A driver may cut a fraction off to fit the type, so an integer is asked for only beside what PostgreSQL types as one.
Oid oid_of(Context& context, const Placeholders::Found& parameter) {
  const Type type = parameter.type.value_or(kText);
  if (parameter.cast != 0) return parameter.cast;
  if (type != Type() && type != array_of(Type())) return oid_of(type);
  int bits = 0;
  for (const TermId id : parameter.neighbours) {
    if (const int own = context.bits_of(id); own > 64 || !context.terms.constant_at(id)) bits = std::max(bits, own);
  }
  if (bits > 64) return oid_of(type == Type() ? Terms::kAnyNumber : array_of(Terms::kAnyNumber));
  return type == Type() && bits > 0 && bits <= 32 ? oid::kInt4 : oid_of(type);
}

}  // namespace th::query
