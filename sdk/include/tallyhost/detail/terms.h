#pragma once

// What a top's measure() returns, and the scores and conditions that are written with it.

#include <optional>

#include "tallyhost/abi/messages.h"
#include "tallyhost/measures.h"

namespace tallyhost::detail {

// The type of the values that a measure is compared with.
template <class AnyMeasure>
struct UnitOf : std::type_identity<std::int64_t> {};
template <class T>
struct UnitOf<Sum<T>> : std::conditional<std::integral<T>, std::int64_t, T> {};
template <class T, abi::Merge Kind>
struct UnitOf<Extreme<T, Kind>> : std::type_identity<T> {};

template <class T>
concept Rankable = Measure<T> && (!T::kColumn.sparse || Ordered<decltype(std::declval<T>().value())>);
template <class T>
concept ExactSum = !T::kColumn.sparse && T::kColumn.merge == abi::Merge::sum;

// Where a measure lies.
struct Place {
  const void* top = nullptr;
  std::uint32_t measure = 0;
  std::uint32_t window = 0;
  bool sparse = false;
};

struct Scoring {
  abi::Formula formula;
  Place first, second;
};

struct Requirement {
  Place place;
  abi::Compare compare;
  std::optional<std::int64_t> value;  // Without one, every key passes.
};

template <class Of>
struct Term {
  Place place;

  // The same measure in another of the plan's windows, which count from 0.
  Term in_window(std::int64_t window) const {
    if (window < 0 || window >= abi::kMaxWindows) fail("in_window() takes a number from 0 to 15");
    return {{place.top, place.measure, static_cast<std::uint32_t>(window), place.sparse}};
  }

  operator Scoring() const { return {abi::Formula::first, place, place}; }

  template <class Other>
  Scoring operator-(Term<Other> other) const {
    static_assert(
        ExactSum<Of> && ExactSum<Other> && std::is_same_v<typename UnitOf<Of>::type, typename UnitOf<Other>::type>,
        "a difference is of Counts or of Sums of one type of integer or decimal");
    return {abi::Formula::difference, place, other.place};
  }
  template <class Other>
  Scoring operator/(Term<Other> other) const {
    static_assert(ExactSum<Of> && ExactSum<Other>, "a ratio is of Counts, or Sums of integers or decimals");
    return {abi::Formula::ratio, place, other.place};
  }

  Requirement operator==(const auto& value) const { return require(abi::Compare::eq, value); }
  Requirement operator!=(const auto& value) const { return require(abi::Compare::ne, value); }
  Requirement operator<(const auto& value) const { return require(abi::Compare::lt, value); }
  Requirement operator<=(const auto& value) const { return require(abi::Compare::le, value); }
  Requirement operator>(const auto& value) const { return require(abi::Compare::gt, value); }
  Requirement operator>=(const auto& value) const { return require(abi::Compare::ge, value); }

 private:
  template <class Given>
  Requirement require(abi::Compare compare, const Given& value) const {
    if constexpr (Optional<Given>) {
      return value ? require(compare, *value) : Requirement{place, compare, std::nullopt};
    } else {
      return {place, compare, to_ordered(exactly<typename UnitOf<Of>::type>(value))};
    }
  }
};

}  // namespace tallyhost::detail
