#pragma once

// A chunk of rows as the runtime writes it into a guest's buffer: one ChunkColumn for each column of the input, then
// the data. Offsets count from the start of the buffer, which is aligned to kChunkAlignment, as is every array.

#include <cstdint>

namespace tallyhost::abi {

inline constexpr std::uint32_t kChunkRows = 2048;  // The most rows in a chunk.
inline constexpr std::uint32_t kChunkAlignment = 64;
inline constexpr std::uint32_t kMaxStringBytes = 4096;

// A buffer of this size always takes at least one row. The runtime fits as many as it can.
constexpr std::uint32_t chunk_buffer_bytes(std::uint32_t columns) { return columns * (kChunkRows * 8 + 512) + 512; }

struct ChunkColumn {
  // One value a row: i32 (int32), i64 (int64, timestamp, decimal), f64, u8 (boolean), or for a string a u16 code.
  std::uint32_t values;
  // One byte a row, 1 where it is null and the value is zero. The offset is 0 if no row is null.
  std::uint32_t nulls;
  // Strings only. Code c is the bytes from offset bounds[c] up to bounds[c + 1]. Codes hold for this chunk alone,
  // distinct codes are distinct strings, and there may be codes that no row uses.
  std::uint32_t codes;
  std::uint32_t bounds;  // u32[codes + 1]. Both are 0 for other types.
};

}  // namespace tallyhost::abi
