#pragma once

// Distributions and distinct counts in bounded space. All merge exactly: any split of the rows gives the same answer.

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <optional>
#include <vector>

#include "tallyhost/detail/counters.h"
#include "tallyhost/detail/sortable.h"
#include "tallyhost/measures.h"

namespace tallyhost {

// Exact counts between fixed edges. Histogram<0, 100> has three buckets: below 0, from 0 up to 100, and from 100 on.
// The edges of a decimal are in its units.
template <std::int64_t... Edges>
class Histogram : public detail::Addable<Histogram<Edges...>> {
  static constexpr std::array<std::int64_t, sizeof...(Edges)> kEdges{Edges...};
  static_assert(std::ranges::adjacent_find(kEdges, std::greater_equal<>()) == kEdges.end(), "edges must ascend");

 public:
  static constexpr abi::ColumnHeader kColumn = detail::Counters<std::int64_t>::kColumn;

  struct Bucket {
    std::optional<std::int64_t> from, to;
    std::int64_t count = 0;
    TH_FIELDS(from, to, count)
  };

  std::vector<Bucket> value() const {
    std::vector<Bucket> buckets(kEdges.size() + 1);
    for (std::size_t i = 0; i < kEdges.size(); ++i) buckets[i].to = buckets[i + 1].from = kEdges[i];
    entries(
        [&](std::int32_t index, abi::Wide count) { buckets.at(static_cast<std::size_t>(index)).count = count.low; });
    return buckets;
  }

  template <detail::Ordered Given>
  [[gnu::always_inline]] void add_one(const Given& value) {
    if constexpr (std::floating_point<Given>) {
      counts_.add((0 + ... + (value < static_cast<double>(Edges) ? 0 : 1)), 1);
    } else {
      counts_.add((0 + ... + (detail::to_int(value) < Edges ? 0 : 1)), 1);
    }
  }

  template <class Emit>
  void entries(Emit&& emit) const {
    counts_.entries(emit);
  }
  void set_entry(std::int32_t index, abi::Wide value) { counts_.set_entry(index, value); }

 private:
  detail::Counters<std::int64_t> counts_;
};

// Quantiles to within 0.8% of the value, from 64 buckets for each power of two. Integers up to 127 are exact.
// Each infinity has a bucket, and NaN counts as above every number.
template <class T = std::int64_t>
class ApproxQuantiles : public detail::Addable<ApproxQuantiles<T>> {
  static_assert(detail::Ordered<T>);
  static_assert(!detail::AnyTime<T>, "0.8% of a time is several months: add its distance from a start instead");

 public:
  static constexpr abi::ColumnHeader kColumn = detail::Counters<std::int64_t>::kColumn;

  // Where the exact quantile lies: it is the `rank`-th smallest, from 1, of the values from `lowest` to `highest`.
  struct Bracket {
    T lowest, highest;
    std::int64_t rank;
  };

  std::int64_t count() const {
    std::int64_t total = 0;
    entries([&](std::int32_t /*index*/, abi::Wide count) { total += count.low; });
    return total;
  }

  // About the smallest value that a `fraction` of the values do not exceed, like SQL's percentile_disc.
  std::optional<T> quantile(double fraction) const {
    const std::optional<Bracket> range = bracket(fraction);
    if (!range) return std::nullopt;
    const std::int64_t lowest = place_of(range->lowest);
    if (lowest == 0) return range->lowest;
    return value_at(lowest + (place_of(range->highest) - lowest) / 2);
  }

  std::optional<Bracket> bracket(double fraction) const {
    if (!(fraction >= 0 && fraction <= 1)) fail("a quantile is a fraction from 0 to 1, such as 0.99");
    const std::int64_t total = count();
    if (total == 0) return std::nullopt;
    // 0.07 * 100 is a little over 7 as a double, and must not round up to 8.
    const double place = std::ceil(fraction * static_cast<double>(total) * (1 - 0x1p-50));
    std::int64_t rank = place >= 1 ? static_cast<std::int64_t>(place) : 1;
    std::optional<Bracket> found;
    entries([&](std::int32_t index, abi::Wide count) {
      if (!found && rank <= count.low) found = bracket_of(index, rank);
      rank -= count.low;
    });
    return found;
  }

  template <detail::Fits<T> Given>
  [[gnu::always_inline]] void add_one(const Given& given) {
    // Rounding an integer to a double is well within the error.
    const std::int64_t ordered =
        place_of(kFloat && detail::Integer<Given> ? static_cast<T>(given) : detail::exactly<T>(given));
    const auto bits = static_cast<std::uint64_t>(ordered);
    const std::int32_t bucket = bucket_of(ordered < 0 ? ~bits + (kFloat ? 0 : 1) : bits);
    if (detail::is_remote(this))
      return detail::emit(this, ordered == 0 ? 0 : ordered < 0 ? -bucket - 1 : bucket + 1, 1);
    if (ordered == 0) return void(++zeros_);
    (ordered < 0 ? negative_ : positive_).add(bucket, 1);
  }

  // Index 0 counts zeros, and bucket b is index b + 1, negated for negative values.
  template <class Emit>
  void entries(Emit&& emit) const {
    detail::check_readable(this);
    std::vector<std::pair<std::int32_t, abi::Wide>> below;
    negative_.entries([&](std::int32_t bucket, abi::Wide count) { below.emplace_back(-bucket - 1, count); });
    for (; !below.empty(); below.pop_back()) emit(below.back().first, below.back().second);
    if (zeros_ != 0) emit(0, abi::Wide{zeros_});
    positive_.entries([&](std::int32_t bucket, abi::Wide count) { emit(bucket + 1, count); });
  }
  void set_entry(std::int32_t index, abi::Wide count) {
    if (index == 0) zeros_ = count.low;
    if (index != 0) (index < 0 ? negative_ : positive_).set_entry(std::abs(index) - 1, count);
  }

 private:
  static constexpr bool kFloat = std::floating_point<T>;
  static constexpr int kBits = 6;

  // Values as integers in their order, with zero at zero.
  static std::int64_t place_of(const T& value) {
    if constexpr (kFloat) {
      return detail::to_ordered(value);
    } else {
      return detail::to_int(value);
    }
  }
  // The nearest T, since the last bucket may reach beyond the type.
  static T value_at(Int128 place) {
    const auto narrow = static_cast<std::int64_t>(std::clamp<Int128>(place, INT64_MIN, INT64_MAX));
    if constexpr (kFloat) {
      return detail::from_ordered<T>(narrow);
    } else {
      using Count = detail::CountOf<T>;
      if (detail::fits<Count>(narrow)) return detail::from_int<T>(narrow);
      return detail::from_count<T>(narrow < 0 ? std::numeric_limits<Count>::min() : std::numeric_limits<Count>::max());
    }
  }

  // A magnitude is an integer's absolute value, or the bits of a double's.
  static std::int32_t bucket_of(std::uint64_t magnitude) {
    if constexpr (kFloat) return static_cast<std::int32_t>(magnitude >> (52 - kBits));
    const int shift = std::max(static_cast<int>(std::bit_width(magnitude)) - kBits - 1, 0);
    return (shift << kBits) + static_cast<std::int32_t>(magnitude >> shift);
  }
  static Int128 first_magnitude(std::int32_t bucket) {
    if constexpr (kFloat) return std::max(Int128{bucket} << (52 - kBits), Int128{1});
    const int shift = std::max((bucket >> kBits) - 1, 0);
    return Int128{bucket - (shift << kBits)} << shift;
  }
  static Bracket bracket_of(std::int32_t index, std::int64_t rank) {
    if (index == 0) return {value_at(0), value_at(0), rank};
    const auto value = [index](Int128 magnitude) {
      return value_at(index > 0 ? magnitude : -magnitude - (kFloat ? 1 : 0));
    };
    const T near = value(first_magnitude(std::abs(index) - 1));
    if constexpr (kFloat) {
      if (!std::isfinite(near)) return {near, near, rank};
    }
    const T far = value(first_magnitude(std::abs(index)) - 1);
    return index > 0 ? Bracket{near, far, rank} : Bracket{far, near, rank};
  }

  detail::Counters<std::int64_t> negative_;
  detail::Counters<std::int64_t> positive_;
  std::int64_t zeros_ = 0;
};

// The number of distinct values, with a standard error of 1.6%: HyperLogLog with 4,096 registers.
class ApproxDistinct : public detail::Addable<ApproxDistinct> {
 public:
  static constexpr abi::ColumnHeader kColumn{abi::Merge::max, true};

  // Ertl's improved estimator ("New cardinality estimation algorithms for HyperLogLog sketches", 2017), which needs no
  // switch for small counts. Its term for saturated registers is left out, as 64-bit hashes do not get there.
  std::int64_t value() const {
    double empty = kRegisters;
    double harmonic = 0;
    entries([&](std::int32_t /*index*/, abi::Wide rank) {
      --empty;
      harmonic += std::ldexp(1.0, -static_cast<int>(rank.low));
    });
    if (empty == kRegisters) return 0;
    double power = empty / kRegisters;
    double sigma = power;
    for (int step = 0; step < 64; ++step) {
      power *= power;
      sigma += std::ldexp(power, step);
    }
    constexpr double kAlpha = 0.7213475204444817;  // 1 / (2 ln 2)
    return std::llround(kAlpha * kRegisters * kRegisters / (harmonic + kRegisters * sigma));
  }

  template <class Given>
    requires(detail::Ordered<Given> || detail::Stringy<Given>)
  [[gnu::always_inline]] void add_one(const Given& value) {
    std::uint64_t hash = 0;
    if constexpr (detail::Ordered<Given>) {
      hash = mix(bits_of(value));
    } else {
      const std::string_view text = detail::borrow(value);
      for (std::string_view rest = text; !rest.empty(); rest.remove_prefix(std::min<std::size_t>(8, rest.size()))) {
        std::uint64_t word = 0;
        std::memcpy(&word, rest.data(), std::min<std::size_t>(8, rest.size()));
        hash = mix(hash ^ word);
      }
      hash = mix(hash ^ text.size());
    }
    const auto index = static_cast<std::int32_t>(hash >> (64 - kBits));
    const int rank = std::countl_zero(hash << kBits | 1) + 1;
    detail::is_remote(this) ? detail::emit(this, index, rank) : raise(static_cast<std::uint32_t>(index), rank);
  }

  template <class Emit>
  void entries(Emit&& emit) const {
    detail::check_readable(this);
    for (const std::uint32_t entry : few_) emit(static_cast<std::int32_t>(entry >> 8), abi::Wide{entry & 0xff});
    for (std::size_t i = 0; i < all_.size(); ++i) {
      if (all_[i] != 0) emit(static_cast<std::int32_t>(i), abi::Wide{all_[i]});
    }
  }
  void set_entry(std::int32_t index, abi::Wide rank) {
    raise(static_cast<std::uint32_t>(index) % kRegisters, static_cast<int>(rank.low));
  }

 private:
  static constexpr int kBits = 12;
  static constexpr std::uint32_t kRegisters = 1 << kBits;
  static constexpr std::size_t kFew = 64;

  // The output function of SplitMix64.
  static std::uint64_t mix(std::uint64_t bits) {
    bits += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  // The same for one integer in any width, and for one time or duration in any unit.
  template <class Given>
  static std::uint64_t bits_of(const Given& value) {
    if constexpr (std::floating_point<Given>) {
      return static_cast<std::uint64_t>(detail::to_ordered(value));
    } else if constexpr (std::is_convertible_v<Given, Time>) {
      return static_cast<std::uint64_t>(detail::to_int(detail::exactly<Time>(value)));
    } else if constexpr (std::is_convertible_v<Given, Time::duration>) {
      return static_cast<std::uint64_t>(detail::to_int(detail::exactly<Time::duration>(value)));
    } else {
      const auto count = detail::count_of(value);
      const auto low = static_cast<std::uint64_t>(count);
      if (detail::fits<std::int64_t>(count) || detail::fits<std::uint64_t>(count)) return low;
      return mix(static_cast<std::uint64_t>(static_cast<__uint128_t>(count) >> 64)) ^ low;
    }
  }

  void raise(std::uint32_t index, int rank) {
    if (!all_.empty()) return void(all_[index] = std::max(all_[index], static_cast<std::uint8_t>(rank)));
    const std::uint32_t entry = index << 8 | static_cast<std::uint8_t>(rank);
    const auto place = std::ranges::lower_bound(few_, index << 8);
    if (place != few_.end() && *place >> 8 == index) return void(*place = std::max(*place, entry));
    few_.insert(place, entry);
    if (few_.size() <= kFew) return;
    all_.resize(kRegisters);
    for (const std::uint32_t each : std::exchange(few_, {})) all_[each >> 8] = static_cast<std::uint8_t>(each);
  }

  std::vector<std::uint32_t> few_;  // Register and rank, sorted, while most keys of a tally need little memory.
  std::vector<std::uint8_t> all_;
};

}  // namespace tallyhost
