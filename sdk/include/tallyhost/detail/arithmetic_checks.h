#pragma once

// What the checks of -fsanitize in flags.txt call: arithmetic that would lose a value in silence ends the call, with
// its place in the source. The structures are those of the compiler's own runtime, which a guest does not have.

#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <cwchar>
#include <optional>
#include <string>

#include "tallyhost/detail/exactly.h"

#ifdef __wasm__

namespace tallyhost::detail {

struct CheckedPlace {
  const char* file;
  std::uint32_t line;
  std::uint32_t column;
};

struct CheckedType {
  std::uint16_t kind;
  std::uint16_t shape;  // Twice the logarithm of its bits, plus one if it is signed.

  std::uint32_t bits() const { return 1U << (shape >> 1); }
  bool is_signed() const { return (shape & 1) != 0; }
  // Of either sign. Its name follows, as in "'size_t' (aka 'unsigned long')" or "'unsigned int'".
  [[gnu::always_inline]] bool is_long() const {
    if (bits() != 32) return false;
    const char* const name = reinterpret_cast<const char*>(this + 1);
    const std::size_t size = __builtin_strlen(name);
    return name[size - (name[size - 1] == ')' ? 3 : 2)] == 'g';
  }
};

struct CheckedOperation {
  CheckedPlace place;
  const CheckedType* type;
};

struct CheckedConversion {
  CheckedPlace place;
  const CheckedType* from;
  const CheckedType* to;
};

[[noreturn, gnu::noinline]] inline void fail_at_line(const char* file, std::uint32_t line, const char* what,
                                                     abi::Failure failure) {
  fail(std::string(file != nullptr ? file : "") + ':' + std::to_string(line) + ": " + what, failure);
}

// The compiler takes the data of a check for constant only if its address goes nowhere.
[[noreturn, gnu::always_inline]] inline void fail_at(const CheckedPlace* place, const char* what,
                                                     abi::Failure failure = abi::Failure::overflow) {
  fail_at_line(place->file, place->line, what, failure);
}

// The latest size_t that went below zero: its line, and then its bits. It is a global of the module, since `row` can
// write no memory. Unless it is volatile, the compiler tries to read half of it, and fails.
[[maybe_unused]] static volatile std::uint64_t __attribute__((address_space(1))) latest_negative;

[[gnu::always_inline]] inline void note_negative(std::uint32_t line, std::uint32_t size) {
  latest_negative = std::uint64_t{line} << 32 | size;
}

// Whether a size that is almost 2^32 stands for a negative number, and is not a total that has grown so far.
[[gnu::always_inline]] inline bool is_negative(std::uint32_t line, std::uint32_t size) {
  const std::uint64_t latest = latest_negative;
  return latest >> 32 == line && size >= static_cast<std::uint32_t>(latest) && size > INT32_MAX;
}

// Whether an unsigned number has grown too large for a long, and does not stand for a negative one or for npos. Once
// a size_t has gone below zero, any may, since further subtractions from it are not seen.
[[gnu::always_inline]] inline bool outgrows_long(const CheckedType* type, std::uint32_t value) {
  if (value <= INT32_MAX) return false;
  const auto latest = static_cast<std::uint32_t>(latest_negative);
  return !type->is_long() || (value < SIZE_MAX - UINT16_MAX && latest <= INT32_MAX);
}

// As in `int change = after - before`, of wider unsigned numbers.
[[gnu::always_inline]] inline bool is_negative_that_fits(const CheckedConversion* what, std::uintptr_t from) {
  Int128 value = static_cast<std::int32_t>(from);
  if (what->from->bits() == 64) value = *reinterpret_cast<const std::int64_t*>(from);
  if (what->from->bits() == 128) value = *reinterpret_cast<const Int128*>(from);
  return value < 0 && value >= -(Int128{1} << (what->to->bits() - 1));
}

template <Number Whole>
long checked_long(Whole whole) {
  if (!fits<long>(whole))
    fail("a long has 32 bits here: use llround(), llrint(), atoll() or strtoll()", abi::Failure::overflow);
  return static_cast<long>(whole);
}

// A negative number wraps, as all unsigned arithmetic does.
inline unsigned long checked_unsigned_long(std::int64_t whole) {
  if (whole > UINT32_MAX || whole < -std::int64_t{UINT32_MAX}) checked_long(whole);
  return static_cast<unsigned long>(whole);
}

template <class Long, class Given>
constexpr Long checked_default(Given given) {
  Long fitted = 0;
  if (__builtin_add_overflow(given, 0, &fitted))
    fail("the operand of value_or() does not fit its type; a long has 32 bits here", abi::Failure::overflow);
  return fitted;
}

}  // namespace tallyhost::detail

// value_or() converts by a cast, which the compiler does not check. Where a long has 64 bits, these lose nothing.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define TH_CHECK_VALUE_OR_ON(Long, Given, self)                                                        \
  template <>                                                                                          \
  template <>                                                                                          \
  constexpr Long std::optional<Long>::value_or<Given>(std::add_rvalue_reference_t<Given> other) self { \
    return has_value() ? **this : tallyhost::detail::checked_default<Long>(other);                     \
  }
#define TH_CHECK_VALUE_OR_OF(Long, Given) \
  TH_CHECK_VALUE_OR_ON(Long, Given, const&) TH_CHECK_VALUE_OR_ON(Long, Given, &&)
#define TH_CHECK_VALUE_OR(Long, Wide) \
  TH_CHECK_VALUE_OR_OF(Long, Wide)    \
  TH_CHECK_VALUE_OR_OF(Long, const Wide) TH_CHECK_VALUE_OR_OF(Long, Wide&) TH_CHECK_VALUE_OR_OF(Long, const Wide&)
TH_CHECK_VALUE_OR(long, std::int64_t)
TH_CHECK_VALUE_OR(long, std::uint64_t)
TH_CHECK_VALUE_OR(long, __int128_t)
TH_CHECK_VALUE_OR(long, __uint128_t)
TH_CHECK_VALUE_OR(unsigned long, std::int64_t)
TH_CHECK_VALUE_OR(unsigned long, std::uint64_t)
TH_CHECK_VALUE_OR(unsigned long, __int128_t)
TH_CHECK_VALUE_OR(unsigned long, __uint128_t)
#undef TH_CHECK_VALUE_OR
#undef TH_CHECK_VALUE_OR_OF
#undef TH_CHECK_VALUE_OR_ON
// NOLINTEND(bugprone-macro-parentheses)

// Weak, so that each source file of a service may define them.
// NOLINTBEGIN(misc-definitions-in-headers,bugprone-reserved-identifier,readability-identifier-naming)
#define TH_HANDLER(name) extern "C" __attribute__((weak)) void __ubsan_handle_##name
#define TH_ON_OVERFLOW(name, what)                                                                         \
  TH_HANDLER(name##_abort)(const tallyhost::detail::CheckedPlace* place, std::uintptr_t, std::uintptr_t) { \
    tallyhost::detail::fail_at(place, what);                                                               \
  }
TH_ON_OVERFLOW(add_overflow, "a sum does not fit its type; a long has 32 bits here")
TH_ON_OVERFLOW(sub_overflow, "a difference does not fit its type; a long has 32 bits here")
TH_ON_OVERFLOW(mul_overflow, "a product does not fit its type; a long has 32 bits here")
TH_ON_OVERFLOW(divrem_overflow, "a quotient does not fit its type")
TH_ON_OVERFLOW(shift_out_of_bounds, "a shift is wider than its type; a long has 32 bits here")
TH_HANDLER(negate_overflow_abort)(const tallyhost::detail::CheckedPlace* place, std::uintptr_t) {
  tallyhost::detail::fail_at(place, "a negated number does not fit its type");
}
TH_HANDLER(float_cast_overflow_abort)(const tallyhost::detail::CheckedPlace* place, std::uintptr_t) {
  tallyhost::detail::fail_at(place, "a floating-point number does not fit the integer that it is converted to");
}
TH_HANDLER(out_of_bounds_abort)(const tallyhost::detail::CheckedPlace* place, std::uintptr_t) {
  tallyhost::detail::fail_at(place, "an index is outside its array", tallyhost::abi::Failure::trap);
}

// These are also called where unsigned numbers wrap, which is an error only in an unsigned long. They are inlined, so
// that nothing is left of them for other types. A value of up to 32 bits is given itself, and not by its address.
#define TH_INLINED_HANDLER(name) extern "C" [[gnu::always_inline, gnu::used]] inline void __ubsan_handle_##name
#define TH_ADVICE "; a long has 32 bits here. Count in std::int64_t; in a hash, cast each term to std::uint32_t"
TH_INLINED_HANDLER(add_overflow)(const tallyhost::detail::CheckedOperation* what, std::uintptr_t a, std::uintptr_t b) {
  if (!what->type->is_long()) return;
  // `find() + 1`, `index + step` with a negative step, and `i - 1 + n` wrap on every machine.
  const bool goes_back = (a == SIZE_MAX && b == 1) || b > SIZE_MAX - UINT16_MAX;
  if (!goes_back && !tallyhost::detail::is_negative(what->place.line, a > b ? a : b))
    tallyhost::detail::fail_at(&what->place, "a sum does not fit a size_t" TH_ADVICE);
}
TH_INLINED_HANDLER(mul_overflow)(const tallyhost::detail::CheckedOperation* what, std::uintptr_t a, std::uintptr_t b) {
  if (!what->type->is_long()) return;
  const std::int64_t product = std::int64_t{static_cast<std::int32_t>(a)} * static_cast<std::int32_t>(b);
  if (!tallyhost::detail::is_negative(what->place.line, a > b ? a : b) || product >= 0 || product < -UINT16_MAX)
    tallyhost::detail::fail_at(&what->place, "a product does not fit a size_t" TH_ADVICE);
  tallyhost::detail::note_negative(what->place.line, static_cast<std::uint32_t>(product));
}
TH_INLINED_HANDLER(sub_overflow)(const tallyhost::detail::CheckedOperation* what, std::uintptr_t a, std::uintptr_t b) {
  const std::int64_t difference = std::int64_t{a} - std::int64_t{b};
  if (what->type->is_long()) tallyhost::detail::note_negative(what->place.line, static_cast<std::uint32_t>(difference));
}
TH_INLINED_HANDLER(negate_overflow)(const tallyhost::detail::CheckedOperation* what, std::uintptr_t a) {
  if (what->type->is_long())
    tallyhost::detail::note_negative(what->place.line, static_cast<std::uint32_t>(-std::int64_t{a}));
}
TH_INLINED_HANDLER(implicit_conversion)(const tallyhost::detail::CheckedConversion* what, std::uintptr_t from,
                                        std::uintptr_t to) {
  const bool makes_size = !what->to->is_signed() && what->to->is_long();
  if (what->from->bits() <= what->to->bits()) {  // Only the sign has changed.
    if (makes_size) tallyhost::detail::note_negative(what->place.line, to);
    if (what->to->is_signed() && what->to->is_long() && tallyhost::detail::outgrows_long(what->from, to))
      tallyhost::detail::fail_at(&what->place, "a number does not fit a long" TH_ADVICE);
    return;
  }
  if (!what->from->is_signed() && !what->to->is_signed() && !makes_size) return;
  if (!what->from->is_signed() && what->to->is_signed() && tallyhost::detail::is_negative_that_fits(what, from)) return;
  // Bytes go between char and int with either sign, as in `c = std::toupper(c)`, and lose nothing.
  const auto value = static_cast<std::int32_t>(from);
  if (what->to->bits() == 8 && what->from->bits() == 32 && value >= INT8_MIN && value <= UINT8_MAX) return;
  if (makes_size) tallyhost::detail::fail_at(&what->place, "a number does not fit a size_t" TH_ADVICE);
  tallyhost::detail::fail_at(&what->place,
                             "a number does not fit the type that it is converted to; a long has 32 bits here");
}
#undef TH_ADVICE
#undef TH_INLINED_HANDLER
#undef TH_ON_OVERFLOW
#undef TH_HANDLER

// C gives these no result for a number that does not fit, so no valid code is refused.
extern "C" __attribute__((weak)) long lround(double value) { return tallyhost::detail::checked_long(round(value)); }
extern "C" __attribute__((weak)) long lroundf(float value) { return tallyhost::detail::checked_long(roundf(value)); }
extern "C" __attribute__((weak)) long lrint(double value) { return tallyhost::detail::checked_long(rint(value)); }
extern "C" __attribute__((weak)) long lrintf(float value) { return tallyhost::detail::checked_long(rintf(value)); }
extern "C" __attribute__((weak)) long lroundl(long double value) {
  return tallyhost::detail::checked_long(roundl(value));
}
extern "C" __attribute__((weak)) long lrintl(long double value) {
  return tallyhost::detail::checked_long(rintl(value));
}
extern "C" __attribute__((weak)) long atol(const char* text) { return tallyhost::detail::checked_long(atoll(text)); }
extern "C" __attribute__((weak)) int atoi(const char* text) { return tallyhost::detail::checked_long(atoll(text)); }
// The library defines these beside strtoll() and wcstoll(), so flags.txt has the linker send their callers here.
extern "C" __attribute__((weak)) long __wrap_strtol(const char* text, char** end, int base) {
  return tallyhost::detail::checked_long(strtoll(text, end, base));
}
extern "C" __attribute__((weak)) unsigned long __wrap_strtoul(const char* text, char** end, int base) {
  return tallyhost::detail::checked_unsigned_long(strtoll(text, end, base));
}
extern "C" __attribute__((weak)) long __wrap_wcstol(const wchar_t* text, wchar_t** end, int base) {
  return tallyhost::detail::checked_long(wcstoll(text, end, base));
}
extern "C" __attribute__((weak)) unsigned long __wrap_wcstoul(const wchar_t* text, wchar_t** end, int base) {
  return tallyhost::detail::checked_unsigned_long(wcstoll(text, end, base));
}
// NOLINTEND(misc-definitions-in-headers,bugprone-reserved-identifier,readability-identifier-naming)

#endif
