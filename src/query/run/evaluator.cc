#include "query/run/evaluator.h"

#include <algorithm>
#include <ranges>

#include "partial/column_loops.h"
#include "query/run/calendar.h"
#include "query/run/call_step.h"
#include "query/run/packing_step.h"
#include "query/run/quotient_step.h"
#include "query/run/term_loops.h"
#include "query/run/text_step.h"

namespace th::query {
namespace {

constexpr std::uint64_t kUnitsOfACell = 4;
constexpr std::uint64_t kUnitsOfAFraction = 20;
constexpr std::uint64_t kUnitsOfALongFraction = 500;
constexpr std::uint64_t kMostTextBytes = 64_MiB;  // Of one batch.

bool is_quotient(const Term& term) { return term.type.kind == Kind::quotient; }

// An exact number that is divided by a constant and then rounded, as in floor(amount / 50). It needs no fraction.
struct Scaling {
  TermId dividend = 0;
  std::int64_t factor = 1;
  Int128 divisor = 1;
};

// The product of a dividend and a factor fits only for rows.
template <class Number>
std::optional<Scaling> scaling_of(const Term& term, std::span<const Term> terms) {
  constexpr int kMostShift = 18;
  if (sizeof(Number) != sizeof(std::int64_t) || term.op != Op::round || term.type.kind != Kind::exact) return {};
  const Term& quotient = terms[term.args[0]];
  if (quotient.op != Op::divide || !is_quotient(quotient) || term.high.low != term.type.scale) return {};
  const Term& over = terms[quotient.args[0]];
  const Term& under = terms[quotient.args[1]];
  const int shift = under.type.scale + term.type.scale - over.type.scale;
  if (over.type.kind != Kind::exact || under.type.kind != Kind::exact || under.op != Op::constant ||
      under.low.value() <= 0 || under.low.value() > INT64_MAX || std::abs(shift) > kMostShift)
    return {};
  return Scaling{quotient.args[0], static_cast<std::int64_t>(power_of_ten(shift)),
                 under.low.value() * power_of_ten(-shift)};
}

// Computes one term for one batch.
template <class Number>
class Step {
 public:
  Step(const Term& term, std::span<const Term> terms, std::span<const Cells<Number>> cells, std::span<Number> values,
       std::uint8_t* flags)
      : term_(term), values_(values), flags_(flags) {
    for (std::size_t at = 0; at < term.args.size(); ++at) {
      args_[at] = cells[term.args[at]];
      types_[at] = terms[term.args[at]].type;
    }
  }

  // Gives whether it may have set a flag.
  bool run() {
    const auto& [a, b, c] = args_;
    if (has_loop(term_, types_[0])) {
      const bool has_flags = run_loop(term_, Operands<Number>{args_, types_[0], values_, flags_});
      // A QuotientStep reads them.
      if (!has_flags && (term_.type.is_float() || types_[0].is_float())) std::fill_n(flags_, values_.size(), 0);
      return has_flags;
    }
    std::transform(a.flags, a.flags + values_.size(), b.flags, flags_, std::bit_or<std::uint8_t>());
    has_flags_ = a.may_have_flags() || b.may_have_flags();
    if (term_.op == Op::listed) {
      fill([&](std::size_t at) {
        return std::binary_search(term_.list.begin(), term_.list.end(), comparable(a.values[at], types_[0]));
      });
    } else if (term_.type.is_float()) {
      on_reals(a.values, b.values);
    } else if (types_[0].is_float()) {
      std::ranges::fill(values_, 0);  // A QuotientStep follows.
    } else {
      on_integers(a.values, b.values);
    }
    return has_flags_;
  }

  // The same for a term that is a Scaling.
  bool run(const Scaling& scaling, Cells<Number> dividends) {
    std::copy_n(dividends.flags, values_.size(), flags_);
    has_flags_ = dividends.may_have_flags();
    round(dividends.values, scaling.factor, scaling.divisor);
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
    Number* const values = values_.data();
    std::uint8_t* const flags = flags_;
    const Type type = term_.type;
    std::uint8_t all = 0;
    for (std::size_t at = 0, rows = values_.size(); at < rows; ++at) {
      Int128 result = 0;
      std::uint8_t own = flags[at];
      if (own == 0) own = compute(at, result);
      if (own == 0 && !fits<Number>(result, type)) own = kOverflow;
      values[at] = own == 0 ? static_cast<Number>(result) : 0;
      all |= flags[at] = own;
    }
    has_flags_ |= all != 0;
  }

  void on_reals(const Number* a, const Number* b) {
    const auto each = [&](auto compute) {
      fill([&](std::size_t at) { return cell_of(compute(real_of(a[at]), b != nullptr ? real_of(b[at]) : 0)); });
    };
    if (term_.op == Op::to_real && types_[0].is_float()) return fill([&](std::size_t at) { return a[at]; });
    if (!types_[0].is_float()) {
      const int scale = types_[0].scale - types_[1].scale;
      return fill([&](std::size_t at) {
        return flags_[at] != 0 ? 0 : cell_of(nearest_real(a[at], scale, b != nullptr ? b[at] : 1));
      });
    }
    if (term_.op == Op::remainder) return each([](double x, double y) { return std::fmod(x, y); });
    const auto rounding = static_cast<Rounding>(term_.low.low);
    const auto unit = static_cast<double>(power_of_ten(static_cast<int>(term_.high.low)));
    each([=](double x, double /*none*/) {
      if (rounding != Rounding::nearest) return rounding == Rounding::down ? std::floor(x) : std::ceil(x);
      return std::isfinite(x * unit) ? std::round(x * unit) / unit : x;
    });
  }

  void on_integers(const Number* a, const Number* b) {
    switch (term_.op) {
      case Op::remainder:
        return fill_checked([&](std::size_t at, Int128& result) {
          if (b[at] != 0 && b[at] != -1) result = a[at] % b[at];
          return b[at] == 0 ? kNull : 0;
        });
      case Op::round:
        return round(a, 1, power_of_ten(types_[0].scale - term_.type.scale));
      default:
        return on_times(a);
    }
  }

  void round(const Number* a, std::int64_t factor, Int128 unit) {
    const auto rounding = static_cast<Rounding>(term_.low.low);
    if constexpr (std::is_same_v<Number, std::int64_t>) {
      if (std::max(magnitude_of(extremes_of({a, values_.size()}), factor), unit) < Division::kExactBelow)
        return divide_all({factor, static_cast<std::int64_t>(unit), rounding}, {a, values_.size()}, values_.data());
    }
    fill_checked([&](std::size_t at, Int128& result) {
      const Int128 value = Int128{a[at]} * factor;
      result = rounding == Rounding::down ? floor_divide(value, unit)
               : rounding == Rounding::up ? -floor_divide(-value, unit)
                                          : (value + (value < 0 ? -unit : unit) / 2) / unit;
      return 0;
    });
  }

  // Computes one result for each period. False if they are too many.
  template <class ResultAt>
  bool by_table(const std::int64_t* times, Division by_periods, std::int64_t periods, ResultAt result_at) {
    if (std::cmp_greater(periods, values_.size() / 4)) return false;
    std::array<std::int64_t, abi::kChunkRows / 4>
        results;  // NOLINT(*-member-init): only those of the periods are read.
    for (std::int64_t period = 0; period < periods; ++period) {
      const std::int64_t start = by_periods.origin + period * by_periods.divisor;
      const Int128 result = result_at(start, start);
      if (!fits<Number>(result, term_.type)) return false;
      results[period] = static_cast<std::int64_t>(result);
    }
    by_periods.unit = 1;
    divide_all(by_periods, {times, values_.size()}, values_.data());
    for (std::int64_t& value : values_) value = results[value - by_periods.origin];
    return true;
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
    const auto result_at = [&](std::int64_t time_us, Int128 start) -> Int128 {
      return term_.op == Op::bucket ? start : is_part ? part_of(time_us, part) : month_bucket_of(time_us, parameter);
    };
    Int128 start = -kUnbounded;
    Int128 last = 0;
    if constexpr (std::is_same_v<Number, std::int64_t>) {
      // Often a whole batch lies in one period, or in a few.
      const auto [least, most] = extremes_of({a, values_.size()});
      start = origin + floor_divide<Int128>(least - origin, step) * step;
      last = result_at(least, start);
      if (most < start + step && fits<Number>(last, term_.type))
        return void(std::ranges::fill(values_, static_cast<Number>(last)));
      if (start > INT64_MIN / 2 && std::max<Int128>(most - start, step) < Division::kExactBelow) {
        const Division by_periods{.divisor = step, .origin = static_cast<std::int64_t>(start), .unit = step};
        if (term_.op == Op::bucket) return divide_all(by_periods, {a, values_.size()}, values_.data());
        if (by_table(a, by_periods, (most - by_periods.origin) / step + 1, result_at)) return;
      }
    }
    fill_checked([&](std::size_t at, Int128& result) {
      const auto time_us = static_cast<std::int64_t>(a[at]);
      if (time_us < start || time_us >= start + step) {
        start = origin + floor_divide<Int128>(time_us - origin, step) * step;
        last = result_at(time_us, start);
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
  return fail(
      Code::budget, "overflow",
      "a value of the query passes 120 bits, or 64 where it sorts rows, or a function or a cast has no result "
      "for it, as for a division by zero, the root of a negative number, an infinity in JSON, or a string of "
      "over 4096 bytes; or the answer depends on the last digits of a very long quotient, such as a sum with many "
      "divisors, which rounding it to fewer digits or dividing as double precision avoids");
}

std::unexpected<Error> list_too_long() {
  return fail(Code::budget, "cpu", "a list is too long for what the query does with it; use its rows instead");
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
Evaluator<Number>::Evaluator(std::span<const Term> terms, std::span<const TermId> outputs, Meter& meter)
    : terms_(terms),
      meter_(meter),
      cells_(terms.size()),
      calls_(terms.size()),
      packings_(terms.size()),
      tests_(terms.size()) {
  std::vector<bool> is_needed(terms.size());
  for (const TermId output : outputs) is_needed[output] = true;
  for (auto id = static_cast<TermId>(terms.size()); id-- > 0;) {
    if (!is_needed[id]) continue;
    needed_.push_back(id);
    const std::optional<Scaling> scaling = scaling_of<Number>(terms[id], terms);
    for (const TermId arg : scaling ? std::span(&scaling->dividend, 1) : terms[id].args) is_needed[arg] = true;
  }
  std::ranges::reverse(needed_);
  for (const TermId id : needed_) {
    const Term& term = terms[id];
    if (term.op == Op::constant && term.type.kind == Kind::text) constants_.append(term.texts[0]);
    if (PackingStep<Number>::applies(term))
      packings_[id] = std::make_unique<PackingStep<Number>>(term, fractions_, meter);
    if (term.op == Op::call && !packings_[id]) calls_[id] = std::make_unique<CallStep<Number>>(term, terms, meter);
    if (TextStep<Number>::applies(term, terms)) tests_[id] = std::make_unique<TextStep<Number>>(term, meter);
  }
}

template <class Number>
Evaluator<Number>::~Evaluator() = default;

template <class Number>
Result<bool> Evaluator<Number>::run_call(std::size_t id, std::span<Number> values, std::uint8_t* flags, Fraction* exact,
                                         Dictionaries& dictionaries) {
  const bool has_flags = TH_TRY(calls_[id] ? calls_[id]->run(cells_, values, flags, dictionaries)
                                           : packings_[id]->run(cells_, values, flags, exact, dictionaries));
  text_bytes_ += calls_[id] ? calls_[id]->text_bytes() : packings_[id]->text_bytes();
  if (text_bytes_ <= kMostTextBytes) return has_flags;
  return fail(Code::budget, "memory", "the query's functions make over {} bytes of strings at a time", kMostTextBytes);
}

template <class Number>
void Evaluator<Number>::make_room(std::size_t rows) {
  room_ = std::bit_ceil(rows);
  const auto terms = needed_ | std::views::transform([this](TermId id) -> const Term& { return terms_[id]; });
  const std::size_t computed = needed_.size() - std::ranges::count(terms, Op::input, &Term::op);
  values_ = std::make_unique_for_overwrite<Number[]>(computed * room_);
  flags_ = std::make_unique_for_overwrite<std::uint8_t[]>(computed * room_);
  exact_.resize(std::ranges::count_if(terms, is_quotient) * room_);
}

template <class Number>
Result<> Evaluator<Number>::run(std::span<const Cells<Number>> inputs, std::size_t rows, Dictionaries& dictionaries) {
  const bool has_grown = rows > room_;
  if (has_grown) make_room(rows);
  fractions_.clear();
  text_bytes_ = 0;
  std::uint32_t next_code = dictionaries.add(constants_);
  for (std::size_t used = 0, quotients = 0; const TermId id : needed_) {
    const Term& term = terms_[id];
    if (term.op == Op::input) {
      cells_[id] = inputs[term.low.low];
      continue;
    }
    const std::span<Number> values(&values_[used], term.args.empty() ? room_ : rows);
    std::uint8_t* const flags = &flags_[std::exchange(used, used + room_)];
    if (term.args.empty() && term.texts.empty() && !has_grown) continue;
    Fraction* const exact = is_quotient(term) && !term.args.empty() ? &exact_[room_ * quotients++] : nullptr;
    bool has_flags = false;
    const std::optional<Scaling> scaling = scaling_of<Number>(term, terms_);
    if (term.args.empty()) {
      const Int128 value = term.texts.empty() ? term.low.value() : next_code++;
      has_flags = term.op == Op::null || value != static_cast<Number>(value);
      std::ranges::fill(values, static_cast<Number>(value));
      if (has_flags) std::fill_n(flags, room_, term.op == Op::null ? kNull : kOverflow);
    } else if (term.op == Op::call) {
      has_flags = TH_TRY(run_call(id, values, flags, exact, dictionaries));
    } else if (tests_[id]) {
      has_flags = TH_TRY(tests_[id]->run(cells_, values, flags, dictionaries.texts()));
      text_bytes_ += tests_[id]->size_bytes();
    } else {
      Step<Number> step(term, terms_, cells_, values, flags);
      has_flags = scaling ? step.run(*scaling, cells_[scaling->dividend]) : step.run();
    }
    if (!scaling && QuotientStep<Number>::applies(term, terms_)) {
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
