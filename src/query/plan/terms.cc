#include "query/plan/terms.h"

#include <absl/strings/ascii.h>

#include "ingest/formats/bad_input.h"
#include "query/plan/interval_days.h"
#include "query/plan/time_arithmetic.h"
#include "query/run/calendar.h"
#include "query/run/evaluator.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using abi::Wide;

constexpr Type kBoolean{Kind::boolean};
constexpr Type kReal{Kind::real};
constexpr Type kQuotient{Kind::quotient};
// For one operation on constants, of which the dearest is a LIKE.
constexpr Allowance kFoldingAllowance{.budget = {.cpu_ms = 20}, .time_left = 1h};

Term term_of(Constant constant) {
  if (!constant.value) return {Op::null, constant.type, /*nullable=*/true};
  Term term{.op = Op::constant,
            .type = constant.type,
            .low = Wide::of(*constant.value),
            .high = {constant.months, constant.days}};
  if (constant.type.kind == Kind::text) term.texts = {std::move(constant.text)};
  if (constant.is_unknown()) term.list = {constant.parameter, constant.bits};
  term.nullable = constant.is_unknown();
  return term;
}

// Whether one is compared with a constant of the other's type without being converted.
bool has_place_for(Type type, Type constant, bool has_zone) {
  const bool is_on_its_clock = !has_zone || (type.kind == Kind::time) == (constant.kind == Kind::time);
  return (type.is_time() && constant.is_time() && is_on_its_clock) ||
         (type.kind == Kind::real && constant.is_number()) ||
         (type.kind == constant.kind && type.kind <= Kind::boolean);
}

// The least integer of the type that is not below a constant, and the greatest that is not above it.
std::pair<Int128, Int128> place_of(const Constant& constant, Type type) {
  Int128 value = comparable(constant.value.value_or(0), constant.type);
  if (type == kReal && constant.type != kReal) {
    value = ordered(nearest_real(value, constant.type.scale));
  } else if (constant.type.scale > type.scale) {
    const Int128 unit = power_of_ten(constant.type.scale - type.scale);
    return {-floor_divide(-value, unit), floor_divide(value, unit)};
  } else if (constant.type.scale < type.scale) {
    const Int128 factor = power_of_ten(type.scale - constant.type.scale);
    value = std::max(value, -value) > kUnbounded / factor ? (value < 0 ? -kUnbounded : kUnbounded) : value * factor;
  }
  return {value, value};
}

// A word such as `today` as the time that it means.
std::string spelled_out(std::string time, absl::Time now, absl::TimeZone zone) {
  const std::string word = absl::AsciiStrToLower(time);
  if (word == "now") return absl::FormatTime("%Y-%m-%d %H:%M:%E6S%Ez", now, zone);
  if (word != "today" && word != "yesterday" && word != "tomorrow") return time;
  return absl::FormatCivilTime(absl::ToCivilDay(now, zone) + (word == "today" ? 0 : word == "tomorrow" ? 1 : -1));
}

// Beside what read_as() takes: an infinity, and a time that ends with the name of its zone.
Result<Constant> read_time(Constant constant, Type type, Zone zone) {
  Result<Constant> time = read_as(constant, type.kind, zone);
  if (time) return time;
  const std::string word = absl::AsciiStrToLower(std::string(trimmed(constant.text)));
  if (word == "infinity" || word == "-infinity") return Constant{type, (word[0] == '-' ? -1 : 1) * (kUnbounded / 2)};
  const std::size_t gap = constant.text.rfind(' ');
  if (gap == std::string::npos) return time;
  const Result<absl::TimeZone> named = find_zone(constant.text.substr(gap + 1));
  constant.text.resize(gap);
  return named ? read_as(std::move(constant), type.kind, transitions_of(*named)) : time;
}

}  // namespace

std::unexpected<Error> mismatch(std::string_view what, Type a, Type b) {
  return bad_sql("{} cannot take {} and {}", what, name_of(a), name_of(b));
}

std::unexpected<Error> months_only_as_constants() {
  return unsupported("an interval of months or years that is not a constant added to a time");
}

std::unexpected<Error> infinity_only_as_a_bound() {
  return unsupported("an infinite time that is not only compared with");
}

std::optional<Term> complement_of(const Term& test) {
  const Int128 low = test.low.value();
  const Int128 high = test.high.value();
  if (test.op != Op::within || (low > -kUnbounded && high < kUnbounded)) return std::nullopt;
  Term rest = test;
  rest.low = Wide::of(low <= -kUnbounded ? high + 1 : -kUnbounded);
  rest.high = Wide::of(low <= -kUnbounded ? kUnbounded : low - 1);
  return rest;
}

Terms::Terms(Level level, absl::TimeZone zone, std::int64_t now_us, Type type_for_dates)
    : level_(level), zone_(zone), now_(absl::FromUnixMicros(now_us)), type_for_dates_(type_for_dates) {
  if (zone != absl::UTCTimeZone()) transitions_ = transitions_of(zone);
  if (transitions_.size() == 1 && zone.At(absl::UnixEpoch()).offset == 0) transitions_.clear();
}

std::optional<Constant> Terms::constant_at(TermId id) const {
  const Term& term = terms_[id];
  if (term.op == Op::null) return Constant{term.type};
  if (term.op != Op::constant) return std::nullopt;
  return Constant{term.type,
                  term.low.value(),
                  term.texts.empty() ? "" : term.texts[0],
                  term.high.low,
                  term.high.carry,
                  static_cast<std::uint32_t>(term.list.empty() ? 0 : term.list[0]),
                  static_cast<int>(term.list.empty() ? 0 : term.list[1])};
}

bool Terms::is_infinite(TermId id) const {
  return terms_[id].op == Op::constant && Constant{type(id), terms_[id].low.value()}.is_infinite();
}

void Terms::forget_after(std::size_t count) {
  terms_.resize(count);
  facts_.resize(count);
}

void Terms::note_origin(const Term& input, TermId origin) {
  if (input.type.kind == Kind::interval) origins_[input.low.low].push_back(origin);
}

std::span<const TermId> Terms::origins_of(const Term& input) const {
  const auto found = origins_.find(input.low.low);
  return found != origins_.end() ? found->second : std::span<const TermId>();
}

Result<TermId> Terms::add(Term term) {
  const auto is_nullable = [this](TermId arg) { return terms_[arg].nullable; };
  const auto has_months = [this](TermId arg) { return terms_[arg].op == Op::constant && terms_[arg].high.low != 0; };
  if (std::ranges::any_of(term.args, has_months)) return months_only_as_constants();
  if (std::ranges::any_of(term.args, std::bind_front(&Terms::is_infinite, this))) return infinity_only_as_a_bound();
  const bool survives_first = term.op == Op::is_null || term.op == Op::coalesce || term.op == Op::choose;
  term.nullable |= std::ranges::any_of(std::span(term.args).subspan(survives_first ? 1 : 0), is_nullable);
  if (!term.args.empty() && term.type != kQuotient && !has_unknown_days(term) &&
      facts_of(term, terms_, facts_).is_fixed)
    term = TH_TRY(fold(std::move(term)));
  if (const auto found = std::ranges::find(terms_, term); found != terms_.end())
    return static_cast<TermId>(found - terms_.begin());
  if (terms_.size() == kMostTerms) return bad_sql("it is too long: it may have {} different terms", kMostTerms);
  facts_.push_back(facts_of(term, terms_, facts_));
  terms_.push_back(std::move(term));
  return static_cast<TermId>(terms_.size() - 1);
}

Result<Term> Terms::fold(Term term) const {
  std::vector<Term> list;
  std::map<TermId, TermId> copied;
  Term root = term;
  for (TermId& arg : root.args) arg = copy(arg, list, copied);
  list.push_back(std::move(root));
  if (std::ranges::any_of(copied, [this](const auto& each) { return is_unknown(each.first); })) {
    std::vector<int> bits;
    for (const Term& each : list) bits.push_back(std::min(bits_of(each, list, bits), 128));
    return term_of(some_value(term.type, bits.back()));
  }
  Meter meter(kFoldingAllowance);
  const auto last = static_cast<TermId>(list.size() - 1);
  Evaluator<Int128> evaluator(list, {&last, 1}, meter);
  Dictionaries dictionaries;
  TH_TRY(evaluator.run({}, 1, dictionaries));
  const Cells<Int128> cell = evaluator[last];
  const Type result = list.back().type;
  if ((*cell.flags & kOverflow) != 0) {
    // It fails only where its value is used, and even IS NULL has to look at it.
    term.nullable = true;
    return term;
  }
  if (*cell.flags != 0) return term_of({result});
  if (result.kind != Kind::text) return term_of({result, *cell.values});
  return term_of({result, 0, std::string(dictionaries.texts()[static_cast<std::int64_t>(*cell.values)])});
}

TermId Terms::copy(TermId id, std::vector<Term>& list, std::map<TermId, TermId>& copied) const {
  if (const auto found = copied.find(id); found != copied.end()) return found->second;
  // The float of a plain division is spared the work on its exact value.
  const TermId inner = terms_[id].op == Op::to_real && type(id) == kReal ? terms_[id].args[0] : id;
  const bool is_plain =
      terms_[inner].op == Op::divide && type(terms_[inner].args[0]).kind == Kind::exact && !copied.contains(inner);
  Term term = terms_[is_plain ? inner : id];
  term.type = type(id);
  for (TermId& arg : term.args) arg = copy(arg, list, copied);
  list.push_back(std::move(term));
  return copied[id] = static_cast<TermId>(list.size() - 1);
}

Result<TermId> Terms::constant(Constant constant) {
  if (constant.text.size() > abi::kMaxStringBytes) return bad_sql("a string may have {} bytes", abi::kMaxStringBytes);
  if (!has_zone()) constant.days = 0;
  if (!is_packed(constant.type) || !constant.value || constant.is_unknown()) return add(term_of(std::move(constant)));
  constant.type = kText;
  return unpacked(TH_TRY(add(term_of(std::move(constant)))));
}

Result<TermId> Terms::call(Function function, std::vector<TermId> args, std::string_view what, Term rest) {
  const std::string_view letters = signature_of(function);
  for (std::size_t at = 0; at < args.size(); ++at) {
    const std::optional<Type> wanted = type_of_letter(letters[at]);
    if (letters[at] == 'a' && type(args[at]).kind != Kind::text) args[at] = TH_TRY(convert(args[at], kText, what));
    if (wanted) args[at] = TH_TRY(wanted->is_time() ? time(args[at], what) : convert(args[at], *wanted, what));
  }
  rest.op = Op::call;
  if (rest.type.kind != Kind::local_time) rest.type = type_of_letter(letters.back()).value_or(rest.type);
  rest.args = std::move(args);
  rest.low = {std::to_underlying(function)};
  TH_TRY(check_expression(rest, level_));
  return add(std::move(rest));
}

Result<TermId> Terms::retype(TermId id, Type type) {
  return add({.op = Op::multiply, .type = type, .args = {id, TH_TRY(integer(1))}});
}

Result<TermId> Terms::cell_if_float(TermId id) {
  return type(id).is_float() ? add({.op = Op::add, .args = {TH_TRY(integer(0)), id}}) : id;
}

Result<TermId> Terms::with_one_zero(TermId id) {
  return type(id).is_float() ? arithmetic('+', id, TH_TRY(integer(0))) : id;
}

Result<TermId> Terms::as_quotient_if_float(TermId id) {
  if (type(id) != kReal) return id;
  return add({.op = Op::to_real, .type = kQuotient, .args = {id}, .low = {1}, .high = {is_packed(kQuotient) ? 1 : 0}});
}

Result<TermId> Terms::packed(TermId id) {
  if (!is_packed(type(id))) return id;
  return add({.op = Op::call, .type = kText, .args = {id}, .low = {std::to_underlying(Function::pack_quotient)}});
}

Result<TermId> Terms::unpacked(TermId id) {
  return call(Function::unpack_quotient, {id}, "a quotient", {.type = kQuotient});
}

Result<TermId> Terms::local(TermId id, std::string_view what) {
  id = TH_TRY(time(id, what));
  if (!has_zone() || type(id).kind != Kind::time) return id;
  return call(Function::to_local, {id}, "a time zone", {.type = kLocalTime, .list = transitions_});
}

Result<> Terms::check_hosts_know_zones(TermId id, std::string_view what) const {
  if (!has_zone() || level_ >= kPinningLevel || !facts_[id].is_of_row) return {};
  return fail(Code::bad_request, "unsupported_sql", "outside UTC, {} is not supported until the upgrade has finished",
              what);
}

Result<Constant> Terms::read(Constant constant, Type type) const {
  if (constant.type != kText || !constant.value || type.kind == Kind::unknown) return constant;
  if (constant.is_unknown()) {
    if (type.kind == Kind::quotient || (type.kind == Kind::exact && type.scale != 0)) type = kAnyNumber;
    placeholders_.note_type(constant, type);
    return type == kText ? constant : some_value(type);
  }
  if (type.kind == Kind::text) {
    std::optional<std::string> text =
        is_array(type) ? read_array(constant.text, kText, type, transitions_) : std::move(constant.text);
    if (!text) return bad_sql("{} is not {}, such as '{{1,2}}'", quoted_text(constant.text), name_of(type));
    return Constant{.type = type, .value = 0, .text = *std::move(text)};
  }
  if (!type.is_time()) return read_as(std::move(constant), type.kind);
  constant.text = spelled_out(std::move(constant.text), now_, zone_);
  return read_time(std::move(constant), type, transitions_);
}

Result<TermId> Terms::reread(TermId id, Type type) {
  if (terms_[id].op != Op::constant || this->type(id) != kText || (type == kText && !is_unknown(id))) return id;
  return constant(TH_TRY(read(constant_at(id).value_or(Constant()), type)));
}

void Terms::note_neighbours(std::span<const TermId> ids) const {
  for (const TermId id : ids) {
    if (!is_unknown(id)) continue;
    const Constant placeholder = constant_at(id).value_or(Constant());
    for (const TermId other : ids) {
      if (type(other) == Type()) placeholders_.note_neighbour(placeholder, other);
    }
  }
}

Result<std::vector<TermId>> Terms::reread_together(std::span<const TermId> ids) {
  note_neighbours(ids);
  Type wanted{Kind::unknown};
  for (const TermId id : ids) wanted = type_for_quoted(wanted, type(id));
  std::vector<TermId> read;
  for (const TermId id : ids) read.push_back(TH_TRY(reread(id, wanted)));
  return read;
}

Result<TermId> Terms::convert(TermId id, Type type, std::string_view what) {
  id = TH_TRY(reread(id, type));
  const Type from = this->type(id);
  if (from == type) return id;
  if (from.kind == Kind::unknown) return constant({type});
  if (is_infinite(id) && type.is_time()) return constant({type, terms_[id].low.value()});
  // Its value may have fewer digits.
  if (is_unknown(id) && from.kind == Kind::exact && type.kind == Kind::exact && from.scale > type.scale)
    return constant(some_value(type, 128));
  if (type == kQuotient && from.kind == Kind::exact && terms_[id].op == Op::constant &&
      terms_[id].low.value() != terms_[id].low.low)
    return long_constant(terms_[id].low.value(), from);
  if (type.is_float() && (from.kind == Kind::exact || from == kQuotient))
    return add({.op = Op::to_real, .type = type, .args = {id}, .low = {1}});
  if (has_zone() && from.is_time() && type.kind == Kind::time)
    return call(Function::from_local, {id}, "a time zone", {.list = transitions_});
  if (has_zone() && from == kInstant && type == kLocalTime) return local(id, what);
  if (from.is_time() && (type == kInstant || type == kLocalTime)) return retype(id, type);
  if (is_array(from) && is_array(type)) return convert_elements(id, type, what);
  const bool rescales = from.kind == Kind::exact && type.kind == Kind::exact && from.scale < type.scale;
  if (!rescales) return bad_sql("{} takes {}, and not {}", what, name_of(type), name_of(from));
  const TermId factor = TH_TRY(integer(power_of_ten(type.scale - from.scale)));
  return add({.op = Op::multiply, .type = type, .args = {id, factor}});
}

Result<TermId> Terms::convert_elements(TermId id, Type type, std::string_view what) {
  const bool needs_zone = this->type(id) == array_of(kInstant) || type == array_of(kInstant);
  if (needs_zone) TH_TRY(check_hosts_know_zones(id, what));
  return call(Function::to_array, {id}, what, {.type = type, .list = needs_zone ? transitions_ : Transitions()});
}

// A row's cell has 64 bits, so the quotient is put together from two.
Result<TermId> Terms::long_constant(Int128 units, Type type) {
  const Int128 base = power_of_ten(kMostCellDigits);
  const TermId high = TH_TRY(convert(TH_TRY(constant({type, units / base})), kQuotient, "a constant"));
  return arithmetic('+', TH_TRY(arithmetic('*', high, TH_TRY(integer(base)))), TH_TRY(constant({type, units % base})));
}

Result<TermId> Terms::number(TermId id, std::string_view what) {
  id = TH_TRY(reread(id, kAnyNumber));
  if (type(id).is_number()) return id;
  if (type(id).kind == Kind::unknown) return constant({Type()});
  return bad_sql("{} takes a number, and not {}", what, name_of(type(id)));
}

Result<TermId> Terms::time(TermId id, std::string_view what) {
  return type(id).is_time() ? id : convert(id, {Kind::time}, what);
}

Result<std::pair<TermId, TermId>> Terms::unify(TermId a, TermId b, std::string_view what) {
  note_neighbours(std::array{a, b});
  a = TH_TRY(reread(a, type(b)));
  b = TH_TRY(reread(b, type(a)));
  const Type one = type(a);
  const Type other = type(b);
  Type common = one.kind == Kind::unknown ? other : one;
  if (one.is_number() && other.is_number()) {
    common = one == kReal || other == kReal           ? kReal
             : one == kQuotient || other == kQuotient ? kQuotient
                                                      : Type{Kind::exact, std::max(one.scale, other.scale)};
  } else if (one.is_time() && other.is_time()) {
    common = one == other ? one : one == kInstant || other == kInstant ? kInstant : kLocalTime;
  } else if (one != other && one.kind != Kind::unknown && other.kind != Kind::unknown) {
    return mismatch(what, one, other);
  }
  a = TH_TRY(convert(a, common, what));
  return std::pair(a, TH_TRY(convert(b, common, what)));
}

Result<TermId> Terms::arithmetic(char sign, TermId a, TermId b) {
  const std::string_view what(&sign, 1);
  const auto is_of_time = [this](TermId id) { return type(id).is_time() || type(id).kind == Kind::interval; };
  if (is_of_time(a) || is_of_time(b)) return time_arithmetic(*this, sign, a, b);
  a = TH_TRY(number(a, what));
  b = TH_TRY(number(b, what));
  return unguarded_arithmetic(sign, a, sign == '/' || sign == '%' ? TH_TRY(unless_zero(b, a)) : b);
}

bool Terms::is_scaled_down(TermId id) const {
  const Term& term = terms_[id];
  return term.op == Op::divide && type(term.args[0]).kind == Kind::exact && terms_[term.args[1]].op == Op::constant &&
         terms_[term.args[1]].low.value() > 0;
}

// It is made of terms that the hosts of level 3 know too.
Result<TermId> Terms::failure(Type type) {
  const TermId zero = TH_TRY(integer(0));
  const TermId fails = TH_TRY(within(TH_TRY(call(Function::whole_quotient, {zero, zero}, "a division")), 0, 0));
  const TermId none = TH_TRY(constant({type}));
  return choose(fails, none, none);
}

// A null may be divided by zero.
Result<TermId> Terms::unless_zero(TermId divisor, TermId dividend) {
  if (facts_[divisor].is_never_zero) return divisor;
  divisors_.push_back(divisor);
  TermId fails = TH_TRY(compare("=", divisor, TH_TRY(integer(0))));
  if (terms_[dividend].nullable) fails = TH_TRY(join(Op::all, fails, TH_TRY(negate(TH_TRY(is_null(dividend))))));
  return choose(fails, TH_TRY(failure(type(divisor))), divisor);
}

Result<TermId> Terms::unguarded_arithmetic(char sign, TermId a, TermId b) {
  const std::string_view what(&sign, 1);
  // A rounded quotient and a rate soon have more digits than a row's cell, so their product is a quotient again.
  const auto outgrows = [this](TermId one, TermId other) {
    return facts_[one].is_divided && facts_[one].is_of_row && type(one).kind == Kind::exact && type(other).scale > 0;
  };
  if (sign == '*' && (outgrows(a, b) || outgrows(b, a))) a = TH_TRY(convert(a, kQuotient, what));
  if (type(a).kind == Kind::exact && type(b).kind == Kind::exact && (sign == '*' || sign == '/')) {
    if (sign == '/') return add({.op = Op::divide, .type = kQuotient, .args = {a, b}, .low = {1}});
    const int scale = type(a).scale + type(b).scale;
    if (scale > kMostDigits) return bad_sql("a product may have {} digits after the point", kMostDigits);
    return add({.op = Op::multiply, .type = {Kind::exact, static_cast<std::uint8_t>(scale)}, .args = {a, b}});
  }
  std::tie(a, b) = TH_TRY(unify(a, b, what));
  const auto op = static_cast<Op>(std::to_underlying(Op::add) + std::string_view("+-*/%").find(sign));
  const bool is_never_zero = terms_[b].op == Op::constant && comparable(terms_[b].low.value(), type(b)) != 0;
  const Wide heeds_sign{op == Op::divide && !is_never_zero ? 1 : 0};
  return add({op, type(a), /*nullable=*/false, {a, b}, heeds_sign});
}

// Unlike 0 - x, it turns the sign of a float's zero.
Result<TermId> Terms::opposite(TermId id) {
  if (type(id).is_float() || type(id).kind == Kind::interval) return arithmetic('*', TH_TRY(integer(-1)), id);
  return arithmetic('-', TH_TRY(integer(0)), id);
}

Result<TermId> Terms::round(TermId id, Rounding rounding, int digits) {
  if (type(id).kind == Kind::exact && type(id).scale <= digits) return id;
  const Type exact{Kind::exact, static_cast<std::uint8_t>(digits)};
  return round_to(type(id) == kReal ? kReal : exact, id, rounding, digits);
}

Result<TermId> Terms::to_exact(TermId id, int scale) {
  const Type exact{Kind::exact, static_cast<std::uint8_t>(scale)};
  if (type(id) == kQuotient) return round_to(exact, id, Rounding::nearest, scale);
  return convert(TH_TRY(round(id, Rounding::nearest, scale)), exact, "a cast");
}

Result<TermId> Terms::round_to(Type type, TermId id, Rounding rounding, int digits) {
  return add({.op = Op::round, .type = type, .args = {id}, .low = {std::to_underlying(rounding)}, .high = {digits}});
}

Result<TermId> Terms::within(TermId id, Int128 low, Int128 high) {
  return add({.op = Op::within, .type = kBoolean, .args = {id}, .low = Wide::of(low), .high = Wide::of(high)});
}

Result<TermId> Terms::compare(std::string_view sign, TermId a, TermId b) {
  if (sign == "<>") return negate(TH_TRY(compare("=", a, b)));
  if (sign == "<=" || sign == ">=") {
    const TermId beyond = TH_TRY(compare(sign == "<=" ? ">" : "<", a, b));
    std::optional<Term> rest = complement_of(terms_[beyond]);
    return rest ? add(*std::move(rest)) : negate(beyond);
  }
  // So that a scan can apply `score > 1 / 3`.
  if (type(a).is_float() && type(b).is_float()) std::tie(a, b) = TH_TRY(unify(a, b, "a comparison"));
  note_neighbours(std::array{a, b});
  if (type(b).is_time()) a = TH_TRY(reread(a, type(b)));
  const bool is_flipped = is_infinite(a) || (constant_at(a) && !constant_at(b));
  if (is_flipped) std::swap(a, b);
  const bool is_less = (sign == "<") != is_flipped;
  b = TH_TRY(reread(b, type(a)));
  if (has_zone() && type(a).kind == Kind::time && type(b).is_time()) b = TH_TRY(convert(b, type(a), "a comparison"));
  if (sign != "=" && is_array(type(a))) return unsupported("the order of arrays");
  const Constant fixed = is_unknown(b) ? Constant() : constant_at(b).value_or(Constant());
  if (fixed.value && has_place_for(type(a), fixed.type, has_zone() && !fixed.is_infinite())) {
    const auto [low, high] = place_of(fixed, type(a));
    return sign == "=" ? within(a, low, high)
           : is_less   ? within(a, -kUnbounded, low - 1)
                       : within(a, high + 1, kUnbounded);
  }
  std::tie(a, b) = TH_TRY(unify(a, b, "a comparison"));
  if (sign != "=") return add({.op = Op::less, .type = kBoolean, .args = {is_less ? a : b, is_less ? b : a}});
  if (fixed.value && type(a).kind == Kind::text && type(a) == fixed.type) return listed(a, {fixed});
  return add({.op = Op::equal, .type = kBoolean, .args = {a, b}});
}

// An item that the list cannot hold is compared by itself.
Result<TermId> Terms::listed(TermId id, std::vector<Constant> items) {
  const Type subject = type(id);
  if (facts_[id].is_fixed && std::ranges::any_of(items, &Constant::is_unknown)) return constant(some_value(kBoolean));
  if (subject == kQuotient) return listed_quotient(id, std::move(items));
  Term list{.op = Op::listed, .type = kBoolean, .args = {id}};
  std::vector<Constant> others;
  for (Constant& written : items) {
    Constant item = TH_TRY(read(std::move(written), subject));
    const bool is_span = (subject.kind == Kind::interval || subject.kind == Kind::time_of_day) && item.type == subject;
    const bool has_place = item.value && (is_span ? item.months == 0 : has_place_for(subject, item.type, has_zone()));
    const auto [low, high] = has_place ? place_of(item, subject) : std::pair(kUnbounded, kUnbounded);
    if (item.value && subject.kind == Kind::text && item.type == subject) {
      list.texts.push_back(std::move(item.text));
    } else if (low != static_cast<std::int64_t>(low)) {
      others.push_back(std::move(item));
    } else if (low == high) {
      list.list.push_back(static_cast<std::int64_t>(low));
    }
  }
  const auto tidy = [](auto& values) {
    std::ranges::sort(values);
    values.erase(std::ranges::unique(values).begin(), values.end());
  };
  tidy(list.list);
  tidy(list.texts);
  return or_one_of(TH_TRY(add(std::move(list))), id, std::move(others));
}

// Floats tell decimals of 15 digits apart. So a quotient is such an item if it has the item's float, and no more
// digits after the point. A float among the items is compared as a float.
Result<TermId> Terms::listed_quotient(TermId id, std::vector<Constant> items) {
  int scale = 0;
  for (Constant& item : items) {
    item = TH_TRY(read(std::move(item), kQuotient));
    scale = std::max<int>(scale, item.type.scale);
  }
  std::vector<Constant> decimals;
  std::vector<Constant> floats;
  std::vector<Constant> others;
  for (Constant& item : items) {
    const Int128 units = place_of(item, {Kind::exact, static_cast<std::uint8_t>(scale)}).first;
    const bool is_short = item.value && item.type.kind == Kind::exact && std::max(units, -units) < power_of_ten(15);
    (is_short ? decimals : item.type == kReal ? floats : others).push_back(std::move(item));
  }
  const TermId real = TH_TRY(convert(id, kReal, "IN"));
  const TermId ends = TH_TRY(compare("=", id, TH_TRY(round_to(kQuotient, id, Rounding::nearest, scale))));
  const TermId is_decimal = TH_TRY(join(Op::all, TH_TRY(listed(real, std::move(decimals))), ends));
  return or_one_of(TH_TRY(join(Op::any, is_decimal, TH_TRY(listed(real, std::move(floats))))), id, std::move(others));
}

Result<TermId> Terms::or_one_of(TermId test, TermId id, std::vector<Constant> items) {
  if (std::erase_if(items, [](const Constant& item) { return !item.value; }) != 0) items.emplace_back();
  if (items.size() > kMostOddItems)
    return bad_sql("a list may have {} items that are not of the type before IN, or beyond 64 bits", kMostOddItems);
  for (Constant& item : items)
    test = TH_TRY(join(Op::any, test, TH_TRY(compare("=", id, TH_TRY(constant(std::move(item)))))));
  return test;
}

Result<TermId> Terms::is_null(TermId id) {
  return terms_[id].nullable ? add({.op = Op::is_null, .type = kBoolean, .args = {id}}) : constant({kBoolean, 0});
}

Result<TermId> Terms::negate(TermId id) {
  return add({.op = Op::negation, .type = kBoolean, .args = {TH_TRY(condition(id, "NOT"))}});
}

Result<TermId> Terms::join(Op op, TermId a, TermId b) {
  a = TH_TRY(condition(a, op == Op::all ? "AND" : "OR"));
  b = TH_TRY(condition(b, op == Op::all ? "AND" : "OR"));
  return add({.op = op, .type = kBoolean, .args = {a, b}});
}

Result<TermId> Terms::choose(TermId condition, TermId then, TermId otherwise) {
  condition = TH_TRY(this->condition(condition, "WHEN or FILTER"));
  std::tie(then, otherwise) = TH_TRY(unify(then, otherwise, "CASE"));
  if (const std::optional<Constant> fixed = constant_at(condition); fixed && !fixed->is_unknown())
    return fixed->value.value_or(0) != 0 ? then : otherwise;
  return add({.op = Op::choose, .type = type(then), .args = {condition, then, otherwise}});
}

Result<TermId> Terms::coalesce(TermId first, TermId otherwise) {
  std::tie(first, otherwise) = TH_TRY(unify(first, otherwise, "coalesce"));
  if (!terms_[first].nullable) return first;
  if (terms_[first].op == Op::null && type(first).kind == Kind::interval) return otherwise;
  return add({.op = Op::coalesce, .type = type(first), .args = {first, otherwise}});
}

}  // namespace th::query
