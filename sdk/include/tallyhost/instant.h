#pragma once

// A time as a client names it, to the nanosecond. Cells count microseconds, and no rounding to those is right for both
// `ts <= t` and `ts >= t`. So an Instant keeps its digits, and becomes a Time only where the service says which way.

#include <chrono>
#include <compare>
#include <concepts>
#include <cstdint>

#include "tallyhost/values.h"

namespace tallyhost {
namespace detail {

// 64 bits of nanoseconds hold 292 years, and clients ask for "all time" from the year 1 to 9999.
using Nanoseconds = std::chrono::duration<Int128, std::nano>;

struct Span;

template <class A, class B>
concept SpanOperands = (std::is_same_v<A, Span> || std::is_same_v<B, Span>) && std::is_convertible_v<A, Nanoseconds> &&
                       std::is_convertible_v<B, Nanoseconds>;

template <class T>
concept Factor = Integer<T> || AnyInt<T>;

// The exact time between two Instants. Code that was written for Times would take its count for microseconds, so it
// has none, and nor has what is computed from it.
struct Span : Nanoseconds {
  Int128 count() const
      __attribute__((unavailable("name the unit, as in std::chrono::floor<std::chrono::microseconds>(span).count()")));

  friend Span operator-(Span span) { return {-Nanoseconds(span)}; }
  friend Span operator*(Span span, Factor auto factor) { return {Nanoseconds(span) * count_of(factor)}; }
  friend Span operator*(Factor auto factor, Span span) { return span * factor; }
  friend Span operator/(Span span, Factor auto divisor) { return {Nanoseconds(span) / count_of(divisor)}; }
  template <class A, SpanOperands<A> B>
  friend Span operator+(A a, B b) {
    return {Nanoseconds(a) + Nanoseconds(b)};
  }
  template <class A, SpanOperands<A> B>
  friend Span operator-(A a, B b) {
    return {Nanoseconds(a) - Nanoseconds(b)};
  }
  template <class A, SpanOperands<A> B>
  friend Span operator%(A a, B b) {
    return {Nanoseconds(a) % Nanoseconds(b)};
  }
  template <class A, SpanOperands<A> B>
  friend std::int64_t operator/(A a, B b) {
    return exact_number<std::int64_t>(Nanoseconds(a) / Nanoseconds(b));
  }
};

}  // namespace detail

class Instant {
 public:
  Instant() = default;
  constexpr Instant(Time time) : floor_(time) {}
  template <std::convertible_to<Time::duration> Coarser>
  constexpr Instant(std::chrono::sys_time<Coarser> time) : floor_(time) {}

  // The latest Time that is not after it, and the earliest that is not before it.
  constexpr Time floor() const { return floor_; }
  Time ceil() const { return rest_ns_ == 0 ? floor_ : (*this + Time::duration(1)).floor_; }

  friend auto operator<=>(const Instant&, const Instant&) = default;

  template <detail::Integer Count, class Unit>
  Instant& operator+=(std::chrono::duration<Count, Unit> length) {
    using Microseconds = std::chrono::duration<Int128, std::micro>;
    const auto whole = std::chrono::floor<Microseconds>(length);
    const auto rest_ns = rest_ns_ + static_cast<std::int32_t>(detail::Nanoseconds(length - whole).count());
    floor_ = detail::from_count<Time>((floor_.time_since_epoch() + whole).count() + rest_ns / kNanosecondsInOne);
    rest_ns_ = rest_ns % kNanosecondsInOne;
    return *this;
  }
  template <detail::Integer Count, class Unit>
  Instant& operator-=(std::chrono::duration<Count, Unit> length) {
    return *this += -std::chrono::duration<Int128, Unit>(length);
  }
  template <detail::Integer Count, class Unit>
  friend Instant operator+(Instant instant, std::chrono::duration<Count, Unit> length) {
    return instant += length;
  }
  template <detail::Integer Count, class Unit>
  friend Instant operator+(std::chrono::duration<Count, Unit> length, Instant instant) {
    return instant += length;
  }
  template <detail::Integer Count, class Unit>
  friend Instant operator-(Instant instant, std::chrono::duration<Count, Unit> length) {
    return instant -= length;
  }
  friend detail::Span operator-(const Instant& to, const Instant& from) {
    return {to.since_epoch() - from.since_epoch()};
  }

 private:
  static constexpr std::int32_t kNanosecondsInOne = 1000;

  detail::Nanoseconds since_epoch() const { return floor_.time_since_epoch() + detail::Nanoseconds(rest_ns_); }

  Time floor_;
  std::int32_t rest_ns_ = 0;  // Below kNanosecondsInOne, and not negative.
};

namespace detail {

inline Instant operator+(Time time, Span span) { return Instant(time) + span; }
inline Instant operator-(Time time, Span span) { return Instant(time) - span; }

}  // namespace detail
}  // namespace tallyhost
