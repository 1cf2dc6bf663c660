#pragma once

// Measures: what a stage adds to and the runtime merges. They stand alone in a Partial, in a std::array,
// in a struct with TH_FIELDS, or under each key of a tally. A null adds nothing.
//
// Each measure is one column of abi/partial.h. It has kColumn, and cell() and set_cell() if that is dense, or
// entries() and set_entry() if it is sparse. In row() and key() it may be remote: see detail/emit.h.

#include <array>
#include <cstdint>
#include <optional>
#include <ranges>

#include "tallyhost/abi/partial.h"
#include "tallyhost/detail/emit.h"
#include "tallyhost/fields.h"
#include "tallyhost/slice.h"

namespace tallyhost {
namespace detail {

template <class T>
concept Measure = requires { T::kColumn; };
template <class T>
concept AnySlice = abi::shape::is<T, Slice>;

// A struct may derive from a measure or a tally, to add functions. Members that it added would never be merged.
template <class T>
constexpr void check_adds_no_member() {
  static_assert(sizeof(T) == sizeof(typename T::SdkClass),
                "a struct that derives from a measure or a tally cannot add members: make its "
                "base a member too, and list all in TH_FIELDS(...)");
}

// Adds one cell to a measure or to every measure of a struct.
template <class Target, class Cell>
[[gnu::always_inline]] inline void feed(Target& target, const Cell& cell) {
  static_assert(!Measure<Cell>, "a measure takes values, and not another measure");
  static_assert(!std::ranges::range<Cell> || Stringy<Cell> || AnySlice<Cell>,
                "a measure takes one value or a Slice: add the elements of a container one by one");
  if constexpr (AnySlice<Cell>) {
    const auto cells = SliceAccess::cells(cell);
    for (std::size_t row = 0; row < cells.size(); ++row) feed(target, cells[row]);
  } else if constexpr (std::is_same_v<Cell, std::nullopt_t>) {
    return;
  } else if constexpr (Optional<Cell>) {
    if (cell) feed(target, *cell);
  } else if constexpr (requires { target.add_one(cell); }) {
    if constexpr (Measure<Target>) check_adds_no_member<Target>();
    target.add_one(cell);
  } else {
    static_assert(Record<Target>, "this measure does not take a value of this type");
    [&]<std::size_t... I>(std::index_sequence<I...>) __attribute__((always_inline)) {
      (feed(std::get<I>(target.th_fields()), cell), ...);
    }(std::make_index_sequence<Target::th_names().size()>{});
  }
}

// Gives a measure add() and += for a value, an optional or a whole Slice.
template <class Self>
class Addable {
 public:
  using SdkClass = Self;

  template <class Given>
  [[gnu::always_inline]] void add(const Given& given) {
    feed(static_cast<Self&>(*this), given);
  }
  template <class Given>
  [[gnu::always_inline]] void operator+=(const Given& given) {
    add(given);
  }
};

// Whether a measure of T takes a Given. One that is no T after all, such as -1 for an unsigned, ends the call.
template <class Given, class T>
concept Fits =
    std::is_same_v<Given, T> || (std::integral<T> && std::integral<Given> && sizeof(Given) <= sizeof(T)) ||
    (std::is_same_v<T, std::int64_t> && AnyInt<Given>) || (std::floating_point<T> && std::is_arithmetic_v<Given>);

}  // namespace detail

// Adds one value to every measure of a struct.
template <detail::Record Measures, class Given>
[[gnu::always_inline]] inline void add_to_each(Measures& measures, const Given& value) {
  detail::feed(measures, value);
}

// Counts the values that it is given. `++count` counts one.
class Count : public detail::Addable<Count> {
 public:
  static constexpr abi::ColumnHeader kColumn{abi::Merge::sum};

  std::int64_t value() const {
    detail::check_readable(this);
    return count_;
  }
  [[gnu::always_inline]] void operator++() { detail::is_remote(this) ? detail::emit(this, 1) : void(++count_); }
  [[gnu::always_inline]] void operator++(int) { ++*this; }
  // `count += 5` would count one value; a Sum adds five.
  template <class Given>
  void operator+=(const Given& given) = delete;

  template <class Given>
  [[gnu::always_inline]] void add_one(const Given& /*value*/) {
    ++*this;
  }
  abi::Wide cell() const { return {count_}; }
  void set_cell(abi::Wide cell) { count_ = cell.low; }

 private:
  std::int64_t count_ = 0;
};

// An exact sum of integers, decimals or durations, in 128 bits. float_sum.h has Sum<double>.
template <class T = std::int64_t>
class Sum : public detail::Addable<Sum<T>> {
  static_assert(detail::Countable<T> && !detail::AnyTime<T>, "a Sum is of integers, decimals, durations or doubles");

 public:
  static constexpr abi::ColumnHeader kColumn{abi::Merge::sum};

  auto value() const {
    detail::check_readable(this);
    if constexpr (detail::AnyDecimal<T>) {
      return Decimal<T::kScale, Int128>{sum_.value()};
    } else {
      return sum_.value();
    }
  }
  // The sum as a T. One that does not fit ends the call with `budget`.
  T narrow() const {
    detail::check_readable(this);
    if (!detail::fits<detail::CountOf<T>>(sum_.value())) fail("a sum does not fit its type", abi::Failure::overflow);
    return detail::from_count<T>(sum_.value());
  }

  template <detail::Fits<T> Given>
  [[gnu::always_inline]] void add_one(const Given& value) {
    const std::int64_t amount = detail::to_int(value);
    detail::is_remote(this) ? detail::emit(this, amount) : sum_.add(amount);
  }
  abi::Wide cell() const { return sum_; }
  void set_cell(abi::Wide cell) { sum_ = cell; }

 private:
  abi::Wide sum_;
};

namespace detail {

template <class T, abi::Merge Kind>
class Extreme : public Addable<Extreme<T, Kind>> {
  static_assert(Ordered<T>, "Min and Max are of numbers, decimals, times or durations");

 public:
  static constexpr abi::ColumnHeader kColumn{Kind};

  // Empty if nothing was added.
  std::optional<T> value() const {
    check_readable(this);
    return seen_ ? std::optional<T>(from_ordered<T>(best_)) : std::nullopt;
  }

  template <Fits<T> Given>
  [[gnu::always_inline]] void add_one(const Given& value) {
    const std::int64_t ordered = to_ordered(exactly<T>(value));
    if (is_remote(this)) return emit(this, ordered);
    best_ = kLowest ? std::min(best_, ordered) : std::max(best_, ordered);
    seen_ = true;
  }
  // Nothing is a value beyond 64 bits that loses to every other.
  abi::Wide cell() const { return seen_ ? abi::Wide{best_} : abi::Wide{0, kLowest ? 1 : -1}; }
  void set_cell(abi::Wide cell) {
    seen_ = cell.carry == 0;
    if (seen_) best_ = cell.low;
  }

 private:
  static constexpr bool kLowest = Kind == abi::Merge::min;

  std::int64_t best_ = kLowest ? INT64_MAX : INT64_MIN;
  bool seen_ = false;
};

}  // namespace detail

template <class T = std::int64_t>
using Min = detail::Extreme<T, abi::Merge::min>;
template <class T = std::int64_t>
using Max = detail::Extreme<T, abi::Merge::max>;

}  // namespace tallyhost
