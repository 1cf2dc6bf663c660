#pragma once

#include <cstdint>

namespace th {

// The strings of a chunk's column where they lie in their block, so that no row's string is hashed or copied on its way
// to a `row` function. In a buffer that no guest sees, an abi::ChunkColumn whose `codes` are kMark has one of these at
// `bounds`. A null then has the code of an empty string.
struct LentTexts {
  static constexpr std::uint32_t kMark = UINT32_MAX;

  const std::uint32_t* bounds = nullptr;
  const char* text = nullptr;
  std::uint32_t codes = 0;
  // Chunks with one edition have the same strings in all their lent columns. It is never 0.
  std::uint64_t edition = 0;
};

}  // namespace th
