#pragma once

// Notes how each comparison of times comes out, while a function runs with a time that was rounded. See fine_times.h.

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

}  // namespace std::chrono
