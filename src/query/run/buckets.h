#pragma once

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
    std::size_t after = 0;
    for (std::size_t count = segments_.size() / 3; count > 0;) {
      const std::size_t middle = after + count / 2;
      const bool is_passed = std::pair(segments_[3 * middle], segments_[3 * middle + 1]) <= std::pair(group, value);
      after = is_passed ? middle + 1 : after;
      count = is_passed ? (count - 1) / 2 : count / 2;
    }
    const bool is_listed = after > 0 && segments_[3 * after - 3] == group;
    const std::int64_t start = is_listed ? segments_[3 * after - 2] : INT64_MIN;
    std::int64_t bits = is_listed ? segments_[3 * after - 1] : kUsual;
    if (bits == kWholeSegment) return {start, bits};
    if (bits < 0 || bits > kWholeSegment) bits = usual_bits(value);
    return {std::max(start, value >> bits << bits), bits};
  }

 private:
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
