#pragma once

#include <array>
#include <span>

#include "query/run/term.h"

namespace th::query {

// Puts the values of groups into buckets, which are fine only where a percentile is thought to lie. A bucket goes by
// its least value, so values keep their order. It is a view of a list with three numbers for each segment, in order:
// the hash of a group, the value from which the segment holds, and how many low bits its buckets ignore.
class Buckets {
 public:
  static constexpr std::int64_t kWholeSegment = 64;
  // As in a group without segments: about sixteen buckets for each doubling.
  static constexpr std::int64_t kUsual = 65;

  struct Bucket {
    std::int64_t least = 0;
    std::int64_t ignored_bits = 0;  // Zero if it has one value.
  };

  Buckets(std::span<const std::int64_t> segments, Type type) : segments_(segments), type_(type) {}

  // Safe on any list.
  Bucket of(std::int64_t group, std::int64_t value) const {
    return at(segments_passed<1>(&group, &value)[0], group, value);
  }

  void replace_by_least(const std::int64_t* groups, std::span<std::int64_t> values) const {
    constexpr std::size_t kAtOnce = 8;
    std::size_t row = 0;
    for (; row + kAtOnce <= values.size(); row += kAtOnce) {
      for (std::size_t own = row; const std::size_t after : segments_passed<kAtOnce>(&groups[row], &values[row])) {
        values[own] = at(after, groups[own], values[own]).least;
        ++own;
      }
    }
    for (; row < values.size(); ++row) values[row] = of(groups[row], values[row]).least;
  }

 private:
  static Int128 place_of(std::int64_t group, std::int64_t value) {
    return Int128{group} << 64 | static_cast<std::uint64_t>(value ^ INT64_MIN);
  }

  // Binary searches without branches, whose loads overlap.
  template <std::size_t kCount>
  std::array<std::size_t, kCount> segments_passed(const std::int64_t* groups, const std::int64_t* values) const {
    std::array<std::size_t, kCount> after{};
    for (std::size_t left = segments_.size() / 3; left > 0; left /= 2) {
      const std::size_t step = left - left / 2;
      for (std::size_t own = 0; own < kCount; ++own) {
        const std::int64_t* const segment = &segments_[3 * (after[own] + step - 1)];
        after[own] += step * std::size_t{place_of(segment[0], segment[1]) <= place_of(groups[own], values[own])};
      }
    }
    return after;
  }

  Bucket at(std::size_t after, std::int64_t group, std::int64_t value) const {
    const bool is_listed = after > 0 && segments_[3 * after - 3] == group;
    const std::int64_t start = is_listed ? segments_[3 * after - 2] : INT64_MIN;
    std::int64_t bits = is_listed ? segments_[3 * after - 1] : kUsual;
    if (bits == kWholeSegment) return {start, bits};
    if (bits < 0 || bits > kWholeSegment) bits = usual_bits(value);
    return {std::max(start, value >> bits << bits), bits};
  }

  std::int64_t usual_bits(std::int64_t value) const {
    constexpr int kKeptBits = 5;
    constexpr int kBitsOfTwelveDays = 40;
    if (type_.is_float()) return std::numeric_limits<double>::digits - kKeptBits;
    if (type_.is_time()) return kBitsOfTwelveDays;
    return std::max(static_cast<int>(std::bit_width<std::uint64_t>(value < 0 ? ~value : value)) - kKeptBits, 0);
  }

  std::span<const std::int64_t> segments_;
  Type type_;
};

}  // namespace th::query
