#include "query/run/ratio.h"

#include <ranges>

namespace th::query {
namespace {

// The symbols of a packed quotient. A term below kLongTerm is one of them. Any other is kLongTerm, the number of its
// digits in two symbols, and those digits. The end stands for an infinite term.
constexpr unsigned kSymbolBits = 6;
constexpr unsigned kEnd = (1U << kSymbolBits) - 1;
constexpr unsigned kLongTerm = kEnd - 1;

template <class Integer>
void pack(std::string& out, bool is_negative, Integer over, Integer under) {
  unsigned flip = is_negative ? kEnd : 0;
  const auto put = [&](unsigned symbol) { out += static_cast<char>('0' + (symbol ^ flip)); };
  out += is_negative ? '0' : '1';
  for (; under != 0; flip ^= kEnd) {
    const Integer term = over >= under && over - under < under ? Integer(1) : over / under;
    over -= term * under;
    std::swap(over, under);
    unsigned digits = 1;
    if (term >= kLongTerm) {
      for (Integer rest = term >> kSymbolBits; rest != 0; rest >>= kSymbolBits) ++digits;
      for (const unsigned symbol : {kLongTerm, digits >> kSymbolBits, digits & kEnd}) put(symbol);
    }
    while (digits-- > 0) put(static_cast<unsigned>(term >> (kSymbolBits * digits) & kEnd));
  }
  put(kEnd);
}

template <class Integer, class TimesPlus>
Ratio<Integer> unpack(std::string_view text, TimesPlus times_plus) {
  const bool is_negative = text.starts_with('0');
  unsigned flip = is_negative ? kEnd : 0;
  std::size_t at = 1;
  const auto take = [&] { return at < text.size() ? (static_cast<unsigned>(text[at++] - '0') & kEnd) ^ flip : kEnd; };
  Ratio<Integer> last{1, 0};
  Ratio<Integer> before{0, 1};
  for (unsigned symbol = take(); symbol != kEnd; flip ^= kEnd, symbol = take()) {
    Integer term = symbol == kLongTerm ? 0 : symbol;
    unsigned digits = symbol == kLongTerm ? take() << kSymbolBits : 0;
    for (digits += symbol == kLongTerm ? take() : 0; digits > 0 && at < text.size(); --digits)
      term = times_plus(term, kEnd + 1, take());
    before = std::exchange(
        last, Ratio<Integer>{times_plus(term, last.over, before.over), times_plus(term, last.under, before.under)});
  }
  return {is_negative ? -last.over : last.over, last.under};
}

}  // namespace

// A quotient of 62 or 63 bits, whose last one tells of any remainder, rounds as the exact one does.
double nearest_to(const Ratio<Long>& a) {
  if (a.over == 0) return 0;
  Long over = abs(a.over);
  Long under = abs(a.under);
  const int shift = 62 + static_cast<int>(msb(under)) - static_cast<int>(msb(over));
  (shift > 0 ? over : under) <<= static_cast<unsigned>(std::abs(shift));
  Long whole;
  Long rest;
  divide_qr(over, under, whole, rest);
  const std::uint64_t bits = static_cast<std::uint64_t>(whole) | (rest == 0 ? 0U : 1U);
  return std::ldexp(static_cast<double>(bits), -shift) * a.over.sign() * a.under.sign();
}

unsigned bits_of(const Ratio<Long>& a) { return msb(std::max(abs(a.over), a.under)) + 1; }

Ratio<Long> scaled(Ratio<Long> a, int exponent) {
  (exponent > 0 ? a.over : a.under) *= Long(1) << static_cast<unsigned>(std::abs(exponent));
  return a;
}

Ratio<Long> ratio_of(double number) {
  constexpr int kBits = std::numeric_limits<double>::digits;
  int exponent = 0;
  const auto digits = static_cast<std::int64_t>(std::ldexp(std::frexp(number, &exponent), kBits));
  return scaled({digits, 1}, exponent - kBits);
}

Ratio<Long> ratio_of_limbs(std::span<const Int128> limbs) {
  constexpr unsigned kLimbBits = 32;
  Long units = 0;
  for (const Int128 limb : limbs | std::views::reverse) units = units * (std::int64_t{1} << kLimbBits) + limb;
  return {units, Long(1) << 1074U};
}

void append_packed(std::string& out, std::int64_t over, std::int64_t under) {
  pack<std::uint64_t>(out, over < 0, std::abs(over), under);
}

void append_packed(std::string& out, const Ratio<Long>& a) {
  if (bits_of(a) >= 128) return pack<Long>(out, a.over < 0, abs(a.over), a.under);
  pack<__uint128_t>(out, a.over < 0, static_cast<Int128>(abs(a.over)), static_cast<Int128>(a.under));
}

std::optional<Ratio<Int128>> unpack_short(std::string_view text) {
  bool fits = true;
  const Ratio<Int128> a = unpack<Int128>(text, [&](Int128 x, Int128 y, Int128 plus) {
    fits &= !__builtin_mul_overflow(x, y, &x) && !__builtin_add_overflow(x, plus, &x);
    return fits ? x : 0;
  });
  return fits ? std::optional(a) : std::nullopt;
}

Ratio<Long> unpack(std::string_view text) {
  if (const std::optional<Ratio<Int128>> a = unpack_short(text)) return {a->over, a->under};
  return unpack<Long>(text, [](const Long& x, const Long& y, const Long& plus) { return x * y + plus; });
}

}  // namespace th::query
