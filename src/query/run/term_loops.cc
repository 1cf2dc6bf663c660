#include "query/run/term_loops.h"

// Highway compiles the part of this file in HWY_NAMESPACE once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/run/term_loops.cc"
#include <hwy/foreach_target.h>
// The order of these two matters.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace th::query::HWY_NAMESPACE {

using Flags = const std::uint8_t*;

template <class Out, class Compute>
void fill(Out* HWY_RESTRICT out, std::size_t rows, Compute compute) {
  for (std::size_t at = 0; at < rows; ++at) out[at] = static_cast<Out>(compute(at));
}

// A float's zero loses its sign if `zero` is kNegativeZero.
template <class Number>
void test(const Term& term, const Number* a, const Number* b, Number zero, std::span<Number> out) {
  const auto plain = [zero](Number cell) { return cell == zero ? 0 : cell; };
  if (term.op == Op::less) return fill(out.data(), out.size(), [=](auto at) { return plain(a[at]) < plain(b[at]); });
  if (term.op == Op::equal) return fill(out.data(), out.size(), [=](auto at) { return plain(a[at]) == plain(b[at]); });
  if (term.op == Op::negation) return fill(out.data(), out.size(), [=](auto at) { return plain(a[at]) == 0; });
  constexpr bool kIsNarrow = sizeof(Number) == sizeof(std::int64_t);
  const Int128 low = kIsNarrow ? std::max<Int128>(term.low.value(), INT64_MIN) : term.low.value();
  const Int128 high = kIsNarrow ? std::min<Int128>(term.high.value(), INT64_MAX) : term.high.value();
  const auto [least, most] = low <= high ? std::pair<Number, Number>(low, high) : std::pair<Number, Number>(1, 0);
  fill(out.data(), out.size(), [=](auto at) {
    const Number cell = plain(a[at]);
    return (cell >= least) & (cell <= most);
  });
}

template <class Number, class Overflows>
bool compute_checked(Type type, const Operands<Number>& of, Overflows overflows) {
  const Cells<Number> a = of.args[0];
  const Cells<Number> b = of.args[1];
  Number* HWY_RESTRICT const values = of.values.data();
  std::uint8_t* HWY_RESTRICT const flags = of.flags;
  std::uint8_t all = 0;
  for (std::size_t at = 0, rows = of.values.size(); at < rows; ++at) {
    Number result = 0;
    const bool has_overflown = overflows(a.values[at], b.values[at], &result) || !fits<Number>(result, type);
    const std::uint8_t given = a.flags[at] | b.flags[at];
    const std::uint8_t own = given != 0 ? given : has_overflown ? kOverflow : 0;
    values[at] = own == 0 ? result : 0;
    all |= flags[at] = own;
  }
  return all != 0;
}

template <class Number>
void compute_reals(Op op, const Number* a, const Number* b, std::span<Number> out) {
  const auto each = [=](auto compute) {
    fill(out.data(), out.size(), [=](auto at) { return cell_of(compute(real_of(a[at]), real_of(b[at]))); });
  };
  if (op == Op::add) return each(std::plus());
  if (op == Op::subtract) return each(std::minus());
  op == Op::multiply ? each(std::multiplies()) : each(std::divides());
}

template <class Number>
void join(Cells<Number> a, Cells<Number> b, Number decisive, const Operands<Number>& of, bool has_flags) {
  Number* const values = of.values.data();
  const auto decides = [=](Cells<Number> one, std::size_t at) {
    return (one.flags[at] == 0) & (one.values[at] == decisive);
  };
  fill(values, of.values.size(), [=](auto at) { return (decides(a, at) | decides(b, at)) ? decisive : 1 - decisive; });
  if (!has_flags) return;
  fill(of.flags, of.values.size(), [=](auto at) {
    const std::uint8_t given = a.flags[at] | b.flags[at];
    return values[at] == decisive ? 0 : given;
  });
}

// Takes `then` where `holds`. An overflow in the flags of `test` stays.
template <class Number, class Holds>
void choose(Holds holds, Flags test, Cells<Number> then, Cells<Number> otherwise, const Operands<Number>& of,
            bool has_flags) {
  const auto pick = [=](std::size_t at, auto one, auto other) { return holds(at) ? one : other; };
  fill(of.values.data(), of.values.size(), [=](auto at) { return pick(at, then.values[at], otherwise.values[at]); });
  if (has_flags)
    fill(of.flags, of.values.size(),
         [=](auto at) { return pick(at, then.flags[at], otherwise.flags[at]) | (test[at] & kOverflow); });
}

template <class Number>
bool run_any(const Term& term, const Operands<Number>& of) {
  const Cells<Number> a = of.args[0];
  const Cells<Number> b = of.args[1];
  const bool has_flags = a.may_have_flags() || b.may_have_flags() || of.args[2].may_have_flags();
  const std::size_t rows = of.values.size();
  if (term.op >= Op::add && term.op <= Op::divide && of.first.is_float()) {
    compute_reals(term.op, a.values, b.values, of.values);
    if (has_flags) fill(of.flags, rows, [=](auto at) { return a.flags[at] | b.flags[at]; });
    return has_flags;
  }
  switch (term.op) {
    case Op::add:
      return compute_checked(term.type, of,
                             [](Number x, Number y, Number* out) { return __builtin_add_overflow(x, y, out); });
    case Op::subtract:
      return compute_checked(term.type, of,
                             [](Number x, Number y, Number* out) { return __builtin_sub_overflow(x, y, out); });
    case Op::multiply:
      return compute_checked(term.type, of,
                             [](Number x, Number y, Number* out) { return __builtin_mul_overflow(x, y, out); });
    case Op::all:
    case Op::any:
      join<Number>(a, b, term.op == Op::any ? 1 : 0, of, has_flags);
      break;
    case Op::choose:
      choose([=](std::size_t at) { return (a.flags[at] == 0) & (a.values[at] != 0); }, a.flags, b, of.args[2], of,
             has_flags);
      break;
    case Op::coalesce:
      choose([=](std::size_t at) { return a.flags[at] != kNull; }, kNoFlags.data(), a, b, of, has_flags);
      break;
    case Op::is_null:
      fill(of.values.data(), rows, [=](auto at) { return a.flags[at] == kNull; });
      if (has_flags) fill(of.flags, rows, [=](auto at) { return a.flags[at] & kOverflow; });
      break;
    default:
      test<Number>(term, a.values, b.values, of.first.is_float() ? kNegativeZero : 0, of.values);
      if (has_flags) fill(of.flags, rows, [=](auto at) { return a.flags[at] | b.flags[at]; });
  }
  return has_flags;
}

bool run_narrow(const Term& term, const Operands<std::int64_t>& operands) { return run_any(term, operands); }

void cells_of_reals_loop(std::span<const double> reals, std::int64_t* out) {
  fill(out, reals.size(), [=](auto at) { return cell_of(reals[at]); });
}

void test_codes_loop(std::span<const std::int64_t> codes, std::int64_t first, std::uint64_t mask, std::int64_t* out) {
  fill(out, codes.size(), [=](auto at) { return mask >> (codes[at] - first) & 1; });
}

void zero_flagged_loop(Cells<std::int64_t> cells, std::span<std::int64_t> out) {
  fill(out.data(), out.size(), [=](auto at) { return cells.values[at] & -std::int64_t{cells.flags[at] == 0}; });
}

void divide_all_loop(const Division& division, std::span<const std::int64_t> values, std::int64_t* out) {
  const Division by = division;
  const std::int64_t half = by.rounding == Rounding::nearest ? by.divisor / 2 : 0;
  const std::int64_t rise = by.rounding == Rounding::up ? by.divisor - 1 : half;
  const std::int64_t fall = by.rounding == Rounding::down ? by.divisor - 1 : half;
  fill(out, values.size(), [=](auto at) {
    const std::int64_t over = values[at] * by.factor - by.origin;
    const double quotient = static_cast<double>(over < 0 ? over - fall : over + rise) / static_cast<double>(by.divisor);
    return by.origin + static_cast<std::int64_t>(quotient) * by.unit;
  });
}

void append_digits_loop(const Digits& digits, Cells<std::int64_t> cells, std::span<std::uint16_t> numbers) {
  const auto [least, shift, values, base] = digits;
  std::uint16_t* HWY_RESTRICT const out = numbers.data();
  for (std::size_t at = 0; at < numbers.size(); ++at) {
    const auto digit = static_cast<std::uint16_t>((cells.values[at] - least) >> shift);
    out[at] =
        static_cast<std::uint16_t>(out[at] * base + (cells.flags[at] == 0 ? digit : values + cells.flags[at] - 1));
  }
}

}  // namespace th::query::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace th::query {
namespace {

HWY_EXPORT(run_narrow);
HWY_EXPORT(cells_of_reals_loop);
HWY_EXPORT(test_codes_loop);
HWY_EXPORT(zero_flagged_loop);
HWY_EXPORT(divide_all_loop);
HWY_EXPORT(append_digits_loop);

}  // namespace

bool has_loop(const Term& term, Type first) {
  using enum Op;
  if (term.op >= add && term.op <= divide && first.is_float()) return term.type.is_float();
  if (term.op == add || term.op == subtract || term.op == multiply) return !term.type.is_float();
  if (term.op == within || term.op == negation || term.op == less || term.op == equal) return first.kind != Kind::text;
  return term.op == is_null || term.op == all || term.op == any || term.op == coalesce || term.op == choose;
}

bool run_loop(const Term& term, const Operands<std::int64_t>& operands) {
  return HWY_DYNAMIC_DISPATCH(run_narrow)(term, operands);
}

bool run_loop(const Term& term, const Operands<Int128>& operands) {
  return HWY_STATIC_DISPATCH(run_any)(term, operands);
}

void cells_of_reals(std::span<const double> reals, std::int64_t* out) {
  HWY_DYNAMIC_DISPATCH(cells_of_reals_loop)(reals, out);
}

void test_codes(std::span<const std::int64_t> codes, std::int64_t first, std::uint64_t mask, std::int64_t* out) {
  HWY_DYNAMIC_DISPATCH(test_codes_loop)(codes, first, mask, out);
}

void zero_flagged(Cells<std::int64_t> cells, std::span<std::int64_t> out) {
  HWY_DYNAMIC_DISPATCH(zero_flagged_loop)(cells, out);
}

void divide_all(const Division& division, std::span<const std::int64_t> values, std::int64_t* out) {
  HWY_DYNAMIC_DISPATCH(divide_all_loop)(division, values, out);
}

void append_digits(const Digits& digits, Cells<std::int64_t> cells, std::span<std::uint16_t> numbers) {
  HWY_DYNAMIC_DISPATCH(append_digits_loop)(digits, cells, numbers);
}

}  // namespace th::query
#endif
