#include "query/run/estimate.h"

#include <fmt/format.h>

#include <charconv>

namespace th::query {
namespace {

// No symbol of a packed value.
constexpr char kBeforeError = '~';
// No ordinary string ends with it.
constexpr std::string_view kAfterError = "\x1f~";
// So that what is cut stays within the bits of a fraction.
constexpr int kFinestGrid = -960;

// Errors are computed in floats, whose own rounding must not lower them.
double raised(double error) { return error * (1 + 0x1p-40) + std::numeric_limits<double>::min(); }

double size_of(const Ratio<Long>& a) { return std::fabs(nearest_to(a)); }

bool is_zero(const Estimate& a) { return a.error == 0 && a.value.over == 0; }

bool is_same(const Estimate& a, const Estimate& b) {
  return a.error == b.error && a.value.over * b.value.under == b.value.over * a.value.under;
}

std::optional<Estimate> remainder_of(const Estimate& a, const Estimate& b) {
  std::optional<Estimate> times = combined(Op::divide, a, b);
  if (!times || times->value.under == 0) return times;
  const auto whole = rounded(*times, times->value.over < 0 ? Rounding::up : Rounding::down, 1);
  const std::optional<Estimate> taken = whole ? combined(Op::multiply, Estimate{*whole}, b) : std::nullopt;
  return taken ? combined(Op::subtract, a, *taken) : std::nullopt;
}

}  // namespace

Estimate cut(const Estimate& a, int bits) {
  const double size = size_of(a.value);
  if (size == 0 || !std::isfinite(size)) return a.value.over == 0 ? Estimate{{0, 1}, a.error} : a;
  const int grid = std::max(std::ilogb(size * (1 + 0x1p-20)) - bits, kFinestGrid);
  const double step = std::ldexp(1, grid);
  return {scaled(rounded(scaled(a.value, -grid), Rounding::nearest, Long(1)), grid),
          std::max(step, raised(a.error + step / 2))};
}

std::optional<Estimate> combined(Op op, const Estimate& a, const Estimate& b) {
  if (a.error == 0 && b.error == 0) return Estimate{combined(op, a.value, b.value)};
  if (op == Op::remainder) return remainder_of(a, b);
  if (op == Op::divide && is_zero(b)) return Estimate{};
  if (op == Op::divide && size_of(b.value) <= 2 * b.error) return std::nullopt;
  if ((op == Op::subtract || op == Op::divide) && is_same(a, b)) return Estimate{{op == Op::divide ? 1 : 0, 1}};
  if (op == Op::add && is_same(a, {{-b.value.over, b.value.under}, b.error})) return Estimate{{0, 1}};
  if ((op == Op::multiply || op == Op::divide) && (is_zero(a) || is_zero(b))) return Estimate{{0, 1}};
  const Ratio<Long> value = combined(op, a.value, b.value);
  const double error = raised(op == Op::multiply ? size_of(a.value) * b.error + (size_of(b.value) + b.error) * a.error
                              : op == Op::divide ? (a.error + size_of(value) * b.error) / (size_of(b.value) - b.error)
                                                 : a.error + b.error);
  return std::isfinite(error) ? std::optional(Estimate{value, error}) : std::nullopt;
}

std::optional<Ratio<Long>> rounded(const Estimate& a, Rounding rounding, const Long& unit) {
  if (a.error == 0) return rounded(a.value, rounding, unit);
  const Ratio<Long> error = ratio_of(a.error);
  const Ratio<Long> least = rounded(combined(Op::subtract, a.value, error), rounding, unit);
  const Ratio<Long> most = rounded(combined(Op::add, a.value, error), rounding, unit);
  return least.over == most.over ? std::optional(least) : std::nullopt;
}

std::optional<std::strong_ordering> compare(const Estimate& a, const Estimate& b) {
  const Ratio<Long> gap = combined(Op::subtract, a.value, b.value);
  const double error = a.error + b.error;
  if (error != 0 && size_of(gap) <= raised(error) && !is_same(a, b)) return std::nullopt;
  return gap.over.sign() <=> 0;
}

bool has_float(const Estimate& a) {
  return a.error == 0 || a.value.over == 0 || a.error <= size_of(a.value) * std::numeric_limits<double>::epsilon();
}

void append_packed(std::string& out, const Estimate& a) {
  append_packed(out, a.value);
  if (a.error != 0) fmt::format_to(std::back_inserter(out), "{}{}{}", kBeforeError, a.error, kAfterError);
}

std::optional<Estimate> unpack_estimate(std::string_view text) {
  const std::size_t end = std::min(text.find(kBeforeError), text.size());
  Estimate a{unpack(text.substr(0, end))};
  if (end != text.size()) std::from_chars(text.begin() + end + 1, text.end(), a.error);
  return a.value.under != 0 && a.error >= 0 && std::isfinite(a.error) ? std::optional(a) : std::nullopt;
}

bool has_error(std::string_view packed) { return packed.ends_with(kAfterError); }

}  // namespace th::query
