#pragma once

// Measures: what a partition function adds to and the runtime merges. They stand alone in a Partial, in a std::array,
// in a struct with TH_FIELDS, or under each key of a tally. A null adds nothing.
//
// Each measure is one column of abi/partial.h. It has kColumn, and cell() and set_cell() if that is dense, or
// entries() and set_entry() if it is sparse. Counts and integer sums also have add_rows(), for rows summed elsewhere.

#include <array>
#include <cstdint>
#include <optional>
#include <ranges>

#include "tallyhost/abi/partial.h"
#include "tallyhost/fields.h"
#include "tallyhost/slice.h"

namespace tallyhost {
namespace detail {

template <class T>
concept Measure = requires { T::kColumn; };
template <class T>
concept AnySlice = abi::shape::is<T, Slice>;

// Adds one cell to a measure or to every measure of a struct.
template <class Target, class Cell>
[[gnu::always_inline]] inline void feed(Target& target, const Cell& cell) {
  static_assert(!Measure<Cell>, "a measure takes values, and not another measure");
  static_assert(!std::ranges::range<Cell> || Stringy<Cell> || AnySlice<Cell>,
                "a measure takes one value or a Slice: add the elements of a container one by one");
  if constexpr (AnySlice<Cell>) {
    for (const auto each : cell) feed(target, each);
  } else if constexpr (std::is_same_v<Cell, std::nullopt_t>) {
    return;
  } else if constexpr (Optional<Cell>) {
    if (cell) feed(target, *cell);
  } else if constexpr (requires { target.add_one(cell); }) {
    target.add_one(cell);
  } else {
    static_assert(Record<Target>, "this measure does not take a value of this type");
    std::apply([&](auto&... members) { (feed(members, cell), ...); }, target.th_fields());
  }
}

// Gives a measure add() and += for a value, an optional or a whole Slice.
template <class Self>
class Addable {
 public:
  template <class Given>
  void add(const Given& given) {
    Self& self = static_cast<Self&>(*this);
    if constexpr (!AnySlice<Given>) {
      feed(self, given);
    } else if constexpr (const auto& cells = SliceAccess::cells(given); requires { self.add_all(cells); }) {
      self.add_all(cells);
    } else {
      for (std::size_t row = 0; row < cells.size(); ++row) feed(self, cells[row]);
    }
  }
  template <class Given>
  void operator+=(const Given& given) {
    add(given);
  }
};

// Whether a measure of T takes a Given. One that is no T after all, such as -1 for an unsigned, ends the call.
template <class Given, class T>
concept Fits =
    std::is_same_v<Given, T> || (std::integral<T> && std::integral<Given> && sizeof(Given) <= sizeof(T)) ||
    (std::is_same_v<T, std::int64_t> && AnyInt<Given>) || (std::floating_point<T> && std::is_arithmetic_v<Given>);

// Two 64-bit cells in one vector register.
using Pair = long long __attribute__((vector_size(16), may_alias));

// Whether every value is at least -bound and below bound, which is a power of two.
template <class T>
bool all_within(const Cells<T>& values, std::uint64_t bound) {
  if (const abi::Extremes* given = values.extremes()) {
    return given->lowest >= -static_cast<std::int64_t>(bound) && given->highest < static_cast<std::int64_t>(bound);
  }
  std::uint64_t bits = 0;
#pragma clang loop vectorize(enable) interleave_count(8)
  for (std::size_t row = 0; row < values.size(); ++row) bits |= static_cast<std::uint64_t>(to_int(values[row])) + bound;
  return bits < 2 * bound;
}

}  // namespace detail

// Adds one value to every measure of a struct.
template <detail::Record Measures, class Given>
void add_to_each(Measures& measures, const Given& value) {
  detail::feed(measures, value);
}

// Counts the values that it is given. `++count` counts one.
class Count : public detail::Addable<Count> {
 public:
  static constexpr abi::ColumnHeader kColumn{abi::Merge::sum};

  std::int64_t value() const { return count_; }
  void operator++() { ++count_; }
  void operator++(int) { ++count_; }
  // `count += 5` would count one value; a Sum adds five.
  template <class Given>
  void operator+=(const Given& given) = delete;

  template <class Given>
  void add_one(const Given& /*value*/) {
    ++count_;
  }
  void add_rows(std::int64_t count, std::int64_t /*sum*/) { count_ += count; }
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
    if constexpr (detail::AnyDecimal<T>) {
      return Decimal<T::kScale, Int128>{sum_.value()};
    } else {
      return sum_.value();
    }
  }
  // The sum as a T. One that does not fit ends the call with `budget`.
  T narrow() const {
    if (!detail::fits<detail::CountOf<T>>(sum_.value())) fail("a sum does not fit its type", abi::Failure::overflow);
    return detail::from_count<T>(sum_.value());
  }

  template <detail::Fits<T> Given>
  void add_one(const Given& value) {
    sum_.add(detail::to_int(value));
  }
  template <detail::Fits<T> Given>
  void add_all(const detail::Cells<Given>& values) {
    if (!detail::all_within(values, (std::uint64_t{1} << 62) / abi::kChunkRows)) {
      for (std::size_t row = 0; row < values.size(); ++row) add_one(values[row]);
      return;
    }
    std::int64_t total = 0;
#pragma clang loop vectorize(enable)
    for (std::size_t row = 0; row < values.size(); ++row) total += detail::to_int(values[row]);
    sum_.add(total);
  }
  void add_rows(std::int64_t /*count*/, std::int64_t sum) { sum_.add(sum); }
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
  std::optional<T> value() const { return seen_ ? std::optional<T>(from_ordered<T>(best_)) : std::nullopt; }

  template <Fits<T> Given>
  void add_one(const Given& value) {
    best_ = better(best_, ordered(value));
    seen_ = true;
  }
  template <Fits<T> Given>
  void add_all(const detail::Cells<Given>& values) {
    // The shortcuts compare cells as they lie in the chunk.
    constexpr bool kAsStored = std::is_same_v<Given, T> && Countable<T> && sizeof(T) == 8;
    if (const abi::Extremes* given = kAsStored ? values.extremes() : nullptr) {
      best_ = better(best_, kLowest ? given->lowest : given->highest);
      seen_ = true;
      return;
    }
    // A new extreme soon becomes rare, and testing a block for one is much faster than a chain of selects.
    constexpr std::size_t kBlock = 32;
    std::int64_t best = best_;
    std::size_t row = 0;
    for (; row + kBlock <= values.size(); row += kBlock) {
      if constexpr (kAsStored) {
        if (!any_beyond<kBlock>(values.data() + row, best)) continue;
      }
#pragma clang loop vectorize(disable) unroll_count(4)
      for (std::size_t i = 0; i < kBlock; ++i) best = better(best, ordered(values[row + i]));
    }
    for (; row < values.size(); ++row) best = better(best, ordered(values[row]));
    best_ = best;
    seen_ = seen_ || values.size() != 0;
  }
  // Nothing is a value beyond 64 bits that loses to every other.
  abi::Wide cell() const { return seen_ ? abi::Wide{best_} : abi::Wide{0, kLowest ? 1 : -1}; }
  void set_cell(abi::Wide cell) {
    seen_ = cell.carry == 0;
    if (seen_) best_ = cell.low;
  }

 private:
  static constexpr bool kLowest = Kind == abi::Merge::min;
  static std::int64_t better(std::int64_t a, std::int64_t b) { return kLowest ? std::min(a, b) : std::max(a, b); }
  template <class Given>
  static std::int64_t ordered(const Given& value) {
    return to_ordered(exactly<T>(value));
  }

  template <std::size_t Count>
  static bool any_beyond(const void* values, std::int64_t best) {
    const Pair bar{best, best};
    Pair beyond{};
    for (std::size_t i = 0; i < Count / 2; ++i) {
      const Pair pair = static_cast<const Pair*>(values)[i];
      beyond |= kLowest ? pair < bar : pair > bar;
    }
    return (beyond[0] | beyond[1]) != 0;
  }

  std::int64_t best_ = kLowest ? INT64_MAX : INT64_MIN;
  bool seen_ = false;
};

}  // namespace detail

template <class T = std::int64_t>
using Min = detail::Extreme<T, abi::Merge::min>;
template <class T = std::int64_t>
using Max = detail::Extreme<T, abi::Merge::max>;

}  // namespace tallyhost
