#include "query/run/evaluator.h"

#include <algorithm>

#include "query/run/calendar.h"
#include "query/run/call_step.h"
#include "query/run/quotient_step.h"

namespace th::query {
namespace {

constexpr std::uint64_t kUnitsOfACell = 4;
constexpr std::uint64_t kUnitsOfAFraction = 20;
constexpr std::uint64_t kUnitsOfALongFraction = 500;
constexpr std::uint64_t kMostTextBytes = 64_MiB;  // Of one batch.

bool is_quotient(const Term& term) { return term.type.kind == Kind::quotient; }

// % stands for any characters, and _ for one.
bool is_like(std::string_view text, std::string_view pattern) {
  const auto after_character = [text](std::size_t at) {
    for (++at; at < text.size() && (text[at] & 0xc0) == 0x80;) ++at;
    return at;
  };
  std::size_t place = 0;
  std::size_t retry_place = 0;  // After the last %, or zero.
  std::size_t retry_at = 0;
  for (std::size_t at = 0; at < text.size();) {
    if (place < pattern.size() && pattern[place] == '%') {
      retry_place = ++place;
      retry_at = at;
    } else if (place < pattern.size() && (pattern[place] == '_' || pattern[place] == text[at])) {
      at = pattern[place++] == '_' ? after_character(at) : at + 1;
    } else if (retry_place != 0) {
      place = retry_place;
      at = retry_at = after_character(retry_at);
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('%', place) == std::string_view::npos;
}

// Computes one term for one batch.
template <class Number>
class Step {
 public:
  Step(const Term& term, std::span<const Term> terms, std::span<const Cells<Number>> cells, std::span<Number> values,
       std::uint8_t* flags, EmittedTexts texts, Meter& meter)
      : term_(term), values_(values), flags_(flags), texts_(texts), meter_(meter) {
    for (std::size_t at = 0; at < term.args.size(); ++at) {
      args_[at] = cells[term.args[at]];
      types_[at] = terms[term.args[at]].type;
    }
  }

  // Gives whether it may have set a flag.
  Result<bool> run() {
    const auto& [a, b, c] = args_;
    if (term_.op == Op::choose) return choose(a, b, c);
    if (term_.op == Op::coalesce) return coalesce(a, b);
    if (term_.op == Op::all || term_.op == Op::any) return join(a, b, /*decisive=*/term_.op == Op::any ? 1 : 0);
    for (std::size_t at = 0; at < values_.size(); ++at) flags_[at] = a.flags[at] | b.flags[at];
    has_flags_ = a.may_have_flags() || b.may_have_flags();
    if (term_.op == Op::is_null) {
      fill([&](std::size_t at) { return flags_[at] == kNull; });
      for (std::size_t at = 0; at < values_.size(); ++at) flags_[at] &= kOverflow;
    } else if (types_[0].kind == Kind::text) {
      TH_TRY(on_texts());
    } else if (term_.type.kind == Kind::boolean && types_[0].is_float()) {
      test(Reals{a.values}, Reals{b.values});
    } else if (term_.type.kind == Kind::boolean) {
      test(a.values, b.values);
    } else if (term_.type.is_float()) {
      on_reals(a.values, b.values);
    } else if (types_[0].is_float()) {
      std::ranges::fill(values_, 0);  // A QuotientStep follows.
    } else {
      on_integers(a.values, b.values);
    }
    return has_flags_;
  }

 private:
  template <class Compute>
  void fill(Compute compute) {
    Number* const out = values_.data();
    for (std::size_t at = 0, rows = values_.size(); at < rows; ++at) out[at] = static_cast<Number>(compute(at));
  }

  // `compute(at, result)` gives a flag, or else zero.
  template <class Compute>
  void fill_checked(Compute compute) {
    for (std::size_t at = 0; at < values_.size(); ++at) {
      Int128 result = 0;
      if (flags_[at] == 0) flags_[at] = compute(at, result);
      if (flags_[at] == 0 && !fits<Number>(result, term_.type)) flags_[at] = kOverflow;
      values_[at] = flags_[at] == 0 ? static_cast<Number>(result) : 0;
      has_flags_ |= flags_[at] != 0;
    }
  }

  bool choose(Cells<Number> condition, Cells<Number> then, Cells<Number> otherwise) {
    const auto holds = [&](std::size_t at) { return condition.flags[at] == 0 && condition.values[at] != 0; };
    fill([&](std::size_t at) { return holds(at) ? then.values[at] : otherwise.values[at]; });
    for (std::size_t at = 0; at < values_.size(); ++at)
      flags_[at] = (holds(at) ? then.flags[at] : otherwise.flags[at]) | (condition.flags[at] & kOverflow);
    return condition.may_have_flags() || then.may_have_flags() || otherwise.may_have_flags();
  }

  bool coalesce(Cells<Number> first, Cells<Number> otherwise) {
    fill([&](std::size_t at) { return first.flags[at] == kNull ? otherwise.values[at] : first.values[at]; });
    for (std::size_t at = 0; at < values_.size(); ++at)
      flags_[at] = first.flags[at] == kNull ? otherwise.flags[at] : first.flags[at];
    return first.may_have_flags() || otherwise.may_have_flags();
  }

  bool join(Cells<Number> a, Cells<Number> b, Number decisive) {
    for (std::size_t at = 0; at < values_.size(); ++at) {
      const bool is_decided =
          (a.flags[at] == 0 && a.values[at] == decisive) | (b.flags[at] == 0 && b.values[at] == decisive);
      values_[at] = is_decided ? decisive : 1 - decisive;
      flags_[at] = is_decided ? 0 : a.flags[at] | b.flags[at];
    }
    return a.may_have_flags() || b.may_have_flags();
  }

  struct Reals {
    const Number* cells;
    Number operator[](std::size_t at) const { return comparable(cells[at], {Kind::real}); }
  };

  template <class Values>
  void test(Values a, Values b) {
    const Int128 low = term_.low.value();
    const Int128 high = term_.high.value();
    switch (term_.op) {
      case Op::within:
        return fill([=](std::size_t at) {
          const Number value = a[at];
          return (value >= low) & (value <= high);
        });
      case Op::listed:
        return fill([&](std::size_t at) { return std::binary_search(term_.list.begin(), term_.list.end(), a[at]); });
      case Op::less:
        return fill([=](std::size_t at) { return a[at] < b[at]; });
      case Op::equal:
        return fill([=](std::size_t at) { return a[at] == b[at]; });
      default:
        return fill([=](std::size_t at) { return a[at] == 0; });
    }
  }

  // A test of one string is made once for each code, unless the codes are far more than the rows.
  Result<> on_texts() {
    constexpr std::uint8_t kUntested = 2;
    const bool remembers = term_.args.size() == 1 && texts_.size() <= 32 * values_.size();
    std::vector<std::uint8_t> by_code(remembers ? texts_.size() : 0, kUntested);
    for (std::size_t at = 0; at < values_.size(); ++at) {
      const auto code = static_cast<std::size_t>(args_[0].values[at]);
      std::uint8_t passes = flags_[at] != 0 ? 0 : remembers ? by_code[code] : kUntested;
      if (passes == kUntested) passes = TH_TRY(test_text(at)) ? 1 : 0;
      if (remembers && flags_[at] == 0) by_code[code] = passes;
      values_[at] = passes;
    }
    return {};
  }

  Result<bool> test_text(std::size_t at) {
    const std::string_view text = texts_[static_cast<std::int64_t>(args_[0].values[at])];
    TH_TRY(meter_.spend((text.size() + 1) * (term_.op == Op::like ? term_.texts[0].size() : 1)));
    if (term_.op == Op::like) return is_like(text, term_.texts[0]);
    if (term_.op == Op::listed) return std::binary_search(term_.texts.begin(), term_.texts.end(), text);
    const std::string_view other = texts_[static_cast<std::int64_t>(args_[1].values[at])];
    return term_.op == Op::less ? text < other : text == other;
  }

  void on_reals(const Number* a, const Number* b) {
    const auto each = [&](auto compute) {
      fill([&](std::size_t at) { return cell_of(compute(real_of(a[at]), b != nullptr ? real_of(b[at]) : 0)); });
    };
    if (term_.op == Op::to_real && types_[0].is_float()) return fill([&](std::size_t at) { return a[at]; });
    if (!types_[0].is_float()) {
      const int scale = types_[0].scale - types_[1].scale;
      return fill([&](std::size_t at) { return cell_of(nearest_real(a[at], scale, b != nullptr ? b[at] : 1)); });
    }
    if (term_.op == Op::add) return each(std::plus());
    if (term_.op == Op::subtract) return each(std::minus());
    if (term_.op == Op::multiply) return each(std::multiplies());
    if (term_.op == Op::divide) return each(std::divides());
    if (term_.op == Op::remainder) return each([](double x, double y) { return std::fmod(x, y); });
    const auto rounding = static_cast<Rounding>(term_.low.low);
    const auto unit = static_cast<double>(power_of_ten(static_cast<int>(term_.high.low)));
    each([=](double x, double /*none*/) {
      if (rounding != Rounding::nearest) return rounding == Rounding::down ? std::floor(x) : std::ceil(x);
      return std::isfinite(x * unit) ? std::round(x * unit) / unit : x;
    });
  }

  void on_integers(const Number* a, const Number* b) {
    const auto checked = [&](auto overflows) {
      fill_checked([&](std::size_t at, Int128& result) {
        Number narrow = 0;
        const bool has_overflown = overflows(a[at], b[at], &narrow);
        result = narrow;
        return has_overflown ? kOverflow : 0;
      });
    };
    switch (term_.op) {
      case Op::add:
        return checked([](Number x, Number y, Number* out) { return __builtin_add_overflow(x, y, out); });
      case Op::subtract:
        return checked([](Number x, Number y, Number* out) { return __builtin_sub_overflow(x, y, out); });
      case Op::multiply:
        return checked([](Number x, Number y, Number* out) { return __builtin_mul_overflow(x, y, out); });
      case Op::remainder:
        return fill_checked([&](std::size_t at, Int128& result) {
          if (b[at] != 0 && b[at] != -1) result = a[at] % b[at];
          return b[at] == 0 ? kNull : 0;
        });
      case Op::round:
        return round(a, power_of_ten(types_[0].scale - term_.type.scale));
      default:
        return on_times(a);
    }
  }

  void round(const Number* a, Int128 unit) {
    const auto rounding = static_cast<Rounding>(term_.low.low);
    fill_checked([&](std::size_t at, Int128& result) {
      const Int128 value = a[at];
      result = rounding == Rounding::down ? floor_divide(value, unit)
               : rounding == Rounding::up ? -floor_divide(-value, unit)
                                          : (value + (value < 0 ? -unit : unit) / 2) / unit;
      return 0;
    });
  }

  // Rows mostly come in order of time, so the last one's result mostly holds for the next.
  void on_times(const Number* a) {
    const std::int64_t parameter = term_.low.low;
    const auto part = static_cast<TimePart>(parameter);
    const bool is_part = term_.op == Op::part_of_time;
    const std::int64_t step = term_.op == Op::bucket              ? parameter
                              : is_part && part < TimePart::hour  ? kSecondUs
                              : is_part && part == TimePart::hour ? kHourUs
                                                                  : kDayUs;
    const Int128 origin = term_.high.low;
    Int128 start = -kUnbounded;
    Int128 last = 0;
    fill_checked([&](std::size_t at, Int128& result) {
      const auto time_us = static_cast<std::int64_t>(a[at]);
      if (time_us < start || time_us >= start + step) {
        start = origin + floor_divide<Int128>(time_us - origin, step) * step;
        last = term_.op == Op::bucket ? start : is_part ? part_of(time_us, part) : month_bucket_of(time_us, parameter);
      }
      result = last;
      return 0;
    });
  }

  const Term& term_;
  std::array<Cells<Number>, 3> args_;
  std::array<Type, 3> types_;
  const std::span<Number> values_;
  std::uint8_t* const flags_;
  const EmittedTexts texts_;
  Meter& meter_;
  bool has_flags_ = false;
};

// Whether the types and parameters suit the operation, as far as Step relies on that.
bool suits(const Term& term, std::span<const Type> args, std::span<const Type> inputs) {
  const Int128 low = term.low.value();
  const Kind kind = term.type.kind;
  const bool is_test = kind == Kind::boolean;
  switch (term.op) {
    case Op::input:
      return low >= 0 && low < inputs.size() && inputs[term.low.low] == term.type;
    case Op::constant:
      return term.texts.size() == (kind == Kind::text ? 1 : 0);
    case Op::null:
      return true;
    case Op::to_real:
      return term.type.is_float() && args[0].is_number();
    case Op::round:
      return term.type.is_number() && term.high.low >= 0 && term.high.low <= kMostDigits &&
             (args[0].kind == Kind::quotient || (args[0].kind == kind && args[0].scale >= term.type.scale));
    case Op::within:
    case Op::negation:
      return is_test && args[0].kind != Kind::text;
    case Op::like:
      return is_test && args[0].kind == Kind::text && term.texts.size() == 1;
    case Op::listed:
    case Op::is_null:
      return is_test;
    case Op::bucket:
    case Op::month_bucket:
      return term.type.is_time() && args[0].is_time() && term.low.low > 0 && term.low.low < INT64_MAX / 2;
    case Op::part_of_time:
      return kind == Kind::exact && args[0].is_time();
    case Op::less:
    case Op::equal:
    case Op::all:
    case Op::any:
      return is_test && (args[0].kind == Kind::text) == (args[1].kind == Kind::text);
    case Op::coalesce:
      return args[0] == term.type && args[1] == term.type;
    case Op::choose:
      return args[1] == term.type && args[2] == term.type;
    case Op::call:
      return is_sound_call(term, args.first(term.args.size()));
    default:
      return term.op >= Op::add && term.op <= Op::remainder && kind != Kind::text && !is_test &&
             args[0].kind != Kind::text && (term.op != Op::divide || term.type.is_float());
  }
}

}  // namespace

std::unexpected<Error> overflow() {
  return fail(Code::budget, "overflow",
              "a value of the query passes 120 bits, or 64 where it sorts rows, or a function or a cast has no result "
              "for it, as for a division by zero, the root of a negative number, or a string of over 4096 bytes");
}

std::uint64_t fraction_bytes(std::span<const Term> terms, std::size_t rows) {
  return std::ranges::count_if(terms, is_quotient) * rows * sizeof(Fraction);
}

bool are_sound(std::span<const Term> terms, std::span<const Type> inputs) {
  for (std::size_t at = 0; const Term& term : terms) {
    const bool has_args = term.op == Op::call ? term.args.size() <= 3 : term.args.size() == arity_of(term.op);
    if (!has_args || (term.type.kind != Kind::text && term.type.scale > kMostDigits)) return false;
    std::array<Type, 3> args;
    for (std::size_t place = 0; place < term.args.size(); ++place) {
      if (term.args[place] >= at) return false;
      args[place] = terms[term.args[place]].type;
    }
    if (!suits(term, args, inputs)) return false;
    ++at;
  }
  return terms.size() <= kMostTerms;
}

template <class Number>
Evaluator<Number>::Evaluator(std::span<const Term> terms, Meter& meter)
    : terms_(terms), meter_(meter), cells_(terms.size()) {
  for (const Term& term : terms) {
    if (term.op == Op::constant && term.type.kind == Kind::text) constants_.append(term.texts[0]);
    calls_.push_back(term.op == Op::call ? std::make_unique<CallStep<Number>>(term, terms, meter) : nullptr);
  }
}

template <class Number>
Evaluator<Number>::~Evaluator() = default;

template <class Number>
Result<bool> Evaluator<Number>::run_call(std::size_t id, std::span<Number> values, std::uint8_t* flags,
                                         Dictionaries& dictionaries) {
  const bool has_flags = TH_TRY(calls_[id]->run(cells_, values, flags, dictionaries));
  if ((text_bytes_ += calls_[id]->text_bytes()) <= kMostTextBytes) return has_flags;
  return fail(Code::budget, "memory", "the query's functions make over {} bytes of strings at a time", kMostTextBytes);
}

template <class Number>
void Evaluator<Number>::make_room(std::size_t rows) {
  room_ = std::bit_ceil(rows);
  const std::size_t computed = terms_.size() - std::ranges::count(terms_, Op::input, &Term::op);
  values_ = std::make_unique_for_overwrite<Number[]>(computed * room_);
  flags_ = std::make_unique_for_overwrite<std::uint8_t[]>(computed * room_);
  exact_.resize(std::ranges::count_if(terms_, is_quotient) * room_);
}

template <class Number>
Result<> Evaluator<Number>::run(std::span<const Cells<Number>> inputs, std::size_t rows, Dictionaries& dictionaries) {
  const bool has_grown = rows > room_;
  if (has_grown) make_room(rows);
  fractions_.clear();
  text_bytes_ = 0;
  std::uint32_t next_code = dictionaries.add(constants_);
  for (std::size_t id = 0, used = 0, quotients = 0; id < terms_.size(); ++id) {
    const Term& term = terms_[id];
    if (term.op == Op::input) {
      cells_[id] = inputs[term.low.low];
      continue;
    }
    const std::span<Number> values(&values_[used], term.args.empty() ? room_ : rows);
    std::uint8_t* const flags = &flags_[std::exchange(used, used + room_)];
    if (term.args.empty() && term.texts.empty() && !has_grown) continue;
    bool has_flags = false;
    if (term.args.empty()) {
      const Int128 value = term.texts.empty() ? term.low.value() : next_code++;
      has_flags = term.op == Op::null || value != static_cast<Number>(value);
      std::ranges::fill(values, static_cast<Number>(value));
      if (has_flags) std::fill_n(flags, room_, term.op == Op::null ? kNull : kOverflow);
    } else if (term.op == Op::call) {
      has_flags = TH_TRY(run_call(id, values, flags, dictionaries));
    } else {
      has_flags = TH_TRY(Step<Number>(term, terms_, cells_, values, flags, dictionaries.texts(), meter_).run());
    }
    Fraction* const exact = is_quotient(term) && !term.args.empty() ? &exact_[room_ * quotients++] : nullptr;
    if (QuotientStep<Number>::applies(term, terms_)) {
      const std::size_t longs = fractions_.long_count();
      has_flags |= QuotientStep<Number>(term, terms_, cells_, {values, flags, exact}, fractions_).run();
      TH_TRY(meter_.spend(rows * kUnitsOfAFraction + (fractions_.long_count() - longs) * kUnitsOfALongFraction));
    }
    cells_[id] = {values.data(), has_flags ? flags : kNoFlags.data(), exact != nullptr ? exact : kNoFractions.data()};
    TH_TRY(meter_.spend(rows * kUnitsOfACell));
  }
  return {};
}

template class Evaluator<std::int64_t>;
template class Evaluator<Int128>;

}  // namespace th::query
