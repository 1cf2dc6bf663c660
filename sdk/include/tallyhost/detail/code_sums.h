#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>
#include <string>

#include "tallyhost/measures.h"

namespace tallyhost::detail {

inline constexpr std::size_t kLanes = 8;
inline constexpr int kSumBits = 51;
inline constexpr std::int64_t kOneRow = std::int64_t{1} << kSumBits;
using Lanes = std::array<std::int64_t, kLanes>;

// Not inlined, so that each load has a constant offset from an argument, which costs no instruction.
template <std::size_t Rows, class V>
[[gnu::noinline]] void add_to_lanes(const std::uint16_t* codes, const V* values, Lanes* words) {
#pragma clang loop unroll(full)
  for (std::size_t i = 0; i < Rows; ++i) words[codes[i]][i % kLanes] += to_int(values[i]) + kOneRow;
}

// Calls total(code, count, sum) for each string of one chunk that has rows, without looking at the strings. False,
// having done nothing, if there are too many strings or a value is too large.
//
// One word holds a count above a sum, so a row costs one addition. Neighbouring rows use different copies of the word,
// so that a run of one string does not wait on its own stores.
template <class V, class Total>
bool sum_by_code(const Cells<std::string> keys, const Cells<V> values, Total total) {
  constexpr std::size_t kMostCodes = 256;
  constexpr std::size_t kBatch = 32;
  if (keys.distinct() > kMostCodes || !all_within(values, kOneRow / 2 / abi::kChunkRows / 2)) return false;

  std::array<Lanes, kMostCodes> words;
  std::fill_n(words.begin(), keys.distinct(), Lanes{});
  std::size_t row = 0;
  for (; row + kBatch <= keys.size(); row += kBatch)
    add_to_lanes<kBatch>(keys.codes() + row, values.data() + row, words.data());
  for (; row < keys.size(); ++row) words[keys.codes()[row]][row % kLanes] += to_int(values[row]) + kOneRow;

  for (std::size_t code = 0; code < keys.distinct(); ++code) {
    const std::int64_t word = std::accumulate(words[code].begin(), words[code].end(), std::int64_t{0});
    const std::int64_t count = (word + kOneRow / 2) >> kSumBits;
    if (count != 0) total(code, count, word - count * kOneRow);
  }
  return true;
}

}  // namespace tallyhost::detail
