#pragma once

// A Bloom filter of a block's primary keys. A key touches one line, and each line carries its own checksum, so a single
// key can be tested with one small read.

#include <span>

#include "base/result.h"

namespace th::rows::key_filter {

inline constexpr std::size_t kLineBytes = 64;

// Appends the filter of these hashes and returns its number of lines.
std::uint32_t append(std::span<const std::uint64_t> hashes, Bytes& out);

constexpr std::uint32_t line_of(std::uint64_t hash, std::uint32_t lines) {
  return static_cast<std::uint32_t>(((hash >> 32) * lines) >> 32);
}

// Whether these lines, the first of which has the number `first`, are undamaged.
bool intact(std::string_view lines, std::uint32_t first);
bool may_hold(const char* line, std::uint64_t hash);

}  // namespace th::rows::key_filter
