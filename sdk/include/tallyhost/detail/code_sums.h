#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>

#include "tallyhost/measures.h"

namespace tallyhost::detail {

// Calls total(code, count, sum) for each string of one chunk that has rows, without looking at the strings. False,
// having done nothing, if there are too many strings or a value is too large.
//
// One word holds a count above a sum, so a row costs one addition. Neighbouring rows use different copies of the word,
// so that a run of one string does not wait on its own stores.
template <class V, class Total>
bool sum_by_code(const Slice<std::string> keys, const Slice<V> values, Total total) {
  constexpr std::size_t kMostCodes = 256;
  constexpr std::size_t kLanes = 4;
  constexpr std::size_t kBatch = 8;
  constexpr int kSumBits = 51;
  constexpr std::int64_t kOneRow = std::int64_t{1} << kSumBits;
  if (keys.distinct() > kMostCodes || !all_within(values, kOneRow / 2 / abi::kChunkRows / 2)) return false;

  std::array<std::array<std::int64_t, kLanes>, kMostCodes> words;
  std::fill_n(words.begin(), keys.distinct(), std::array<std::int64_t, kLanes>{});
  std::size_t row = 0;
  for (; row + kBatch <= keys.size(); row += kBatch) {
    const std::uint16_t* const codes = keys.codes() + row;
    const V* const batch = values.data() + row;
#pragma clang loop unroll(full)
    for (std::size_t i = 0; i < kBatch; ++i) words[codes[i]][i % kLanes] += to_int(batch[i]) + kOneRow;
  }
  for (; row < keys.size(); ++row) words[keys.codes()[row]][0] += to_int(values[row]) + kOneRow;

  for (std::size_t code = 0; code < keys.distinct(); ++code) {
    const std::int64_t word = words[code][0] + words[code][1] + words[code][2] + words[code][3];
    const std::int64_t count = (word + kOneRow / 2) >> kSumBits;
    if (count != 0) total(code, count, word - count * kOneRow);
  }
  return true;
}

}  // namespace tallyhost::detail
