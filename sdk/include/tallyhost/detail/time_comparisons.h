#pragma once

// Notes how each comparison of times comes out, while a function runs with a time that was rounded. See fine_times.h.

#include <algorithm>
#include <chrono>
#include <compare>
#include <cstdint>
#include <type_traits>
#include <utility>

namespace tallyhost::detail {

class TimeComparisons {
 public:
  void begin() { hash_ = 1; }
  // A hash of the outcomes since begin(), in their order.
  std::uint64_t end() { return std::exchange(hash_, 0); }

  __attribute__((no_sanitize("integer"))) void note(int outcome) {
    if (hash_ != 0) [[unlikely]] {
      const std::uint64_t mixed = (hash_ + static_cast<std::uint64_t>(2 * outcome)) * 0x9E3779B97F4A7C15;
      hash_ = (mixed ^ mixed >> 32) | 1;
    }
  }

  // Runs a function without noting its comparisons.
  auto aside(const auto& function) {
    const std::uint64_t kept = end();
    const auto result = function();
    hash_ = kept;
    return result;
  }

 private:
  std::uint64_t hash_ = 0;  // Zero while nothing is noted.
};
inline constinit TimeComparisons time_comparisons;

// The library's own condition is repeated, so that the operators below are preferred to all of its own.
template <class Count, class Unit, class OtherCount, class OtherUnit>
concept ComparesMicroseconds = std::three_way_comparable<std::common_type_t<Count, OtherCount>> &&
                               (std::is_same_v<Unit, std::micro> || std::is_same_v<OtherUnit, std::micro>);

template <class Outcome>
constexpr Outcome noted(Outcome outcome) {
  if (std::is_constant_evaluated()) return outcome;
  if constexpr (std::is_same_v<Outcome, bool>) {
    time_comparisons.note(outcome ? 1 : 0);
  } else {
    time_comparisons.note(outcome < 0 ? 2 : outcome > 0 ? 3 : 4);
  }
  return outcome;
}

template <class T>
concept InMicroseconds =
    std::is_same_v<T, std::chrono::microseconds> || std::is_same_v<T, std::chrono::sys_time<std::chrono::microseconds>>;

template <class T>
constexpr auto unnoted(const T& time) {
  if constexpr (std::is_same_v<T, std::chrono::microseconds>) {
    return time.count();
  } else {
    return time.time_since_epoch().count();
  }
}

template <class To>
concept CoarserUnit = std::is_integral_v<typename To::rep> && std::ratio_greater_v<typename To::period, std::micro>;

// The comparisons within a rounding may differ though its result does not, so the result is noted in their place. That
// is done only from `lowest` to `highest`. Elsewhere the rounding just cuts digits, as a cast does, which is not noted.
constexpr auto noted_result(const auto& round, std::int64_t lowest, std::int64_t highest) {
  if (std::is_constant_evaluated()) return round();
  const auto result = time_comparisons.aside(round);
  time_comparisons.note(static_cast<int>(std::clamp<std::int64_t>(result.count(), lowest, highest) & 0xFFFF));
  return result;
}

}  // namespace tallyhost::detail

namespace std::chrono {  // NOLINT(cert-dcl58-cpp)

#define TH_NOTE_FOR_DURATIONS(Outcome, op)                                                                  \
  template <class Count, class Unit, class OtherCount, class OtherUnit>                                     \
    requires tallyhost::detail::ComparesMicroseconds<Count, Unit, OtherCount, OtherUnit>                    \
  constexpr Outcome operator op(const duration<Count, Unit>& a, const duration<OtherCount, OtherUnit>& b) { \
    using Common = common_type_t<duration<Count, Unit>, duration<OtherCount, OtherUnit>>;                   \
    return tallyhost::detail::noted(Common(a).count() op Common(b).count());                                \
  }
// The library compares two times by <=> on their durations. Its outcome may differ where that of >= does not.
#define TH_NOTE(op)                                                                                       \
  TH_NOTE_FOR_DURATIONS(bool, op)                                                                         \
  template <class Clock, class Since, class OtherSince>                                                   \
    requires is_same_v<Clock, system_clock>                                                               \
  constexpr bool operator op(const time_point<Clock, Since>& a, const time_point<Clock, OtherSince>& b) { \
    return a.time_since_epoch() op b.time_since_epoch();                                                  \
  }
TH_NOTE(==)
TH_NOTE(<)
TH_NOTE(<=)
TH_NOTE(>)
TH_NOTE(>=)
TH_NOTE_FOR_DURATIONS(auto, <=>)
#undef TH_NOTE
#undef TH_NOTE_FOR_DURATIONS

// Another spelling of the unit reaches the library's own function.
#define TH_NOTE_RESULT(name, lowest, highest)                                                   \
  template <tallyhost::detail::CoarserUnit To>                                                  \
  constexpr To name(const microseconds& length) {                                               \
    const duration<microseconds::rep, ratio<2, 2'000'000>> same(length.count());                \
    return tallyhost::detail::noted_result([same] { return name<To>(same); }, lowest, highest); \
  }                                                                                             \
  template <tallyhost::detail::CoarserUnit To>                                                  \
  constexpr sys_time<To> name(const sys_time<microseconds>& time) {                             \
    return sys_time<To>(name<To>(time.time_since_epoch()));                                     \
  }
TH_NOTE_RESULT(floor, INT64_MIN, 0)
TH_NOTE_RESULT(ceil, 0, INT64_MAX)
TH_NOTE_RESULT(round, INT64_MIN, INT64_MAX)
#undef TH_NOTE_RESULT

}  // namespace std::chrono

// If a rounding changes which of two times is chosen, they are equal in one run, so either choice is right there.
namespace std {  // NOLINT(cert-dcl58-cpp)

template <class T>
  requires tallyhost::detail::InMicroseconds<T>
constexpr const T& min(const T& a, const T& b) {
  return tallyhost::detail::unnoted(b) < tallyhost::detail::unnoted(a) ? b : a;
}

template <class T>
  requires tallyhost::detail::InMicroseconds<T>
constexpr const T& max(const T& a, const T& b) {
  return tallyhost::detail::unnoted(a) < tallyhost::detail::unnoted(b) ? b : a;
}

template <class T>
  requires tallyhost::detail::InMicroseconds<T>
constexpr const T& clamp(const T& value, const T& lowest, const T& highest) {
  return tallyhost::detail::unnoted(value) < tallyhost::detail::unnoted(lowest) ? lowest : std::min(value, highest);
}

}  // namespace std
