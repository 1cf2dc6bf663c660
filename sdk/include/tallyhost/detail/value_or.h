#pragma once

// value_or() converts its operand by a cast, which no sanitizer looks at. These end the call if the value is lost.

#include "tallyhost/detail/marked_optional.h"

#ifdef __wasm__

namespace tallyhost::detail {

[[noreturn]] void fail_value_or();  // In arithmetic_checks.h.

template <class T, class Given>
constexpr T value_or_operand(Given given) {
  T fitted{};
  if constexpr (std::is_floating_point_v<Given>) {
    fitted = static_cast<T>(given);
    if (static_cast<Given>(fitted) != given) fail_value_or();
  } else if (__builtin_add_overflow(given, 0, &fitted)) {
    fail_value_or();
  }
  return fitted;
}

}  // namespace tallyhost::detail

#define TH_CHECK_VALUE_OR_ON(T, Given, self)                                                     \
  template <>                                                                                    \
  template <>                                                                                    \
  constexpr T std::optional<T>::value_or<Given>(std::add_rvalue_reference_t<Given> other) self { \
    return has_value() ? **this : tallyhost::detail::value_or_operand<T>(other);                 \
  }
#define TH_CHECK_VALUE_OR_OF(T, Given) TH_CHECK_VALUE_OR_ON(T, Given, const&) TH_CHECK_VALUE_OR_ON(T, Given, &&)
#define TH_CHECK_VALUE_OR(T, Wider) \
  TH_CHECK_VALUE_OR_OF(T, Wider) TH_CHECK_VALUE_OR_OF(T, Wider&) TH_CHECK_VALUE_OR_OF(T, const Wider&)
#define TH_CHECK_64_BITS(T) TH_CHECK_VALUE_OR(T, __int128) TH_CHECK_VALUE_OR(T, double)
#define TH_CHECK_32_BITS(T) TH_CHECK_64_BITS(T) TH_CHECK_VALUE_OR(T, long long) TH_CHECK_VALUE_OR(T, unsigned long long)
#define TH_CHECK_16_BITS(T) \
  TH_CHECK_32_BITS(T)       \
  TH_CHECK_VALUE_OR(T, int) \
  TH_CHECK_VALUE_OR(T, unsigned) TH_CHECK_VALUE_OR(T, long) TH_CHECK_VALUE_OR(T, unsigned long)
#define TH_CHECK_8_BITS(T) TH_CHECK_16_BITS(T) TH_CHECK_VALUE_OR(T, short) TH_CHECK_VALUE_OR(T, unsigned short)
TH_CHECK_8_BITS(signed char)
TH_CHECK_8_BITS(unsigned char)
TH_CHECK_16_BITS(short)
TH_CHECK_16_BITS(unsigned short)
TH_CHECK_32_BITS(int)
TH_CHECK_32_BITS(unsigned)
TH_CHECK_32_BITS(long)
TH_CHECK_32_BITS(unsigned long)
TH_CHECK_64_BITS(long long)
TH_CHECK_64_BITS(unsigned long long)
#undef TH_CHECK_8_BITS
#undef TH_CHECK_16_BITS
#undef TH_CHECK_32_BITS
#undef TH_CHECK_64_BITS
#undef TH_CHECK_VALUE_OR
#undef TH_CHECK_VALUE_OR_OF
#undef TH_CHECK_VALUE_OR_ON

#endif
