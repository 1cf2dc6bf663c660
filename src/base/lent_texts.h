#pragma once

#include <cstdint>

namespace th {

class Lexicon;

// The strings of a chunk's column where they lie in their block, so that no row's string is hashed or copied on its way
// to a `row` function. In a buffer that no guest sees, an abi::ChunkColumn whose `codes` are kMark has one of these at
// `bounds`. A null then has the code of an empty string. If there are more than UINT16_MAX codes, they have 32 bits.
struct LentTexts {
  static constexpr std::uint32_t kMark = UINT32_MAX;

  bool are_wide() const { return codes > UINT16_MAX; }

  const std::uint32_t* bounds = nullptr;
  const char* text = nullptr;
  std::uint32_t codes = 0;
  // Chunks with one edition have the same strings in all their lent columns. It is never 0.
  std::uint64_t edition = 0;
  const Lexicon* lexicon = nullptr;  // If they lie in one.
};

}  // namespace th
