#pragma once

#include <cstring>

#include "base/hash.h"

namespace th {

// For sieves and buckets, in which texts that collide only cost time. Its upper bits are the good ones. An id of 8 to
// 32 bytes takes a third of the time of a checksum().
inline std::uint64_t quick_hash(std::string_view text) {
  const std::size_t size = text.size();
  if (size < 8 || size > 32) return checksum(text);
  std::uint64_t hash = size;
  const std::size_t step = std::min<std::size_t>(size - 8, 8);
  for (const std::size_t at : {std::size_t{0}, step, size - 8 - step, size - 8}) {
    std::uint64_t word = 0;
    std::memcpy(&word, text.data() + at, sizeof word);
    hash = ((hash ^ hash >> 32) + word) * 0x9e3779b97f4a7c15;
  }
  return hash;
}

}  // namespace th
