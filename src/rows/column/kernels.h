#pragma once

// The vector loops of a scan, picked at run time for the CPU. They may read and write kVectorSlackBytes past the end
// of an array of values.

#include "rows/column/packed.h"

namespace th::rows {

// A mask has one bit for each row of a run, lowest first, and zeros after the last.
constexpr std::uint32_t mask_words(std::uint32_t rows) { return (rows + 63) / 64; }
void fill_mask(std::uint32_t rows, std::uint64_t* mask);
std::uint32_t count_mask(std::uint32_t rows, const std::uint64_t* mask);

// Calls `visit` with the position of each set bit.
template <class Visit>
void for_each_set(std::uint32_t rows, const std::uint64_t* mask, Visit visit) {
  for (std::uint32_t word = 0; word < mask_words(rows); ++word) {
    for (std::uint64_t bits = mask[word]; bits != 0; bits &= bits - 1) visit(word * 64 + std::countr_zero(bits));
  }
}

// Clears the set bits at whose position `passes` is false.
template <class Test>
void keep_if(std::uint32_t rows, std::uint64_t* mask, Test passes) {
  for_each_set(rows, mask, [&](std::uint32_t at) { mask[at / 64] ^= std::uint64_t{!passes(at)} << (at % 64); });
}

// Clear the bits of the rows whose value is outside, or inside, the range.
void keep_inside(const Packed& values, Run run, Range range, std::uint64_t* mask);
void keep_outside(const Packed& values, Run run, Range range, std::uint64_t* mask);

// Writes the values of the run, or with a mask only those of its set bits, as integers of `out_width` bytes. That is
// at least values.width.
void copy_values(const Packed& values, Run run, const std::uint64_t* mask, std::uint8_t out_width, std::byte* out);

// For a mask with few set bits, this pair is quicker, and reads only the cache lines that hold their values. The first
// writes the row of each set bit, and may write kVectorSlackBytes more.
void list_set(Run run, const std::uint64_t* mask, std::uint32_t* rows);
void copy_listed(const Packed& values, std::span<const std::uint32_t> rows, std::uint8_t out_width, std::byte* out);

// Values that are packed from the lowest bit up, as offsets from a base. Reading them may read kVectorSlackBytes more.
struct Frame {
  const char* packed = nullptr;
  std::int64_t base = 0;
  std::uint32_t bits = 0;  // 0 to 56, or 64.
  std::uint32_t count = 0;

  std::uint64_t most_offset() const { return bits == 64 ? ~std::uint64_t{0} : (std::uint64_t{1} << bits) - 1; }
  std::int64_t operator[](std::size_t at) const {
    std::uint64_t word = 0;
    std::memcpy(&word, packed + at * bits / 8, sizeof word);
    return static_cast<std::int64_t>(static_cast<std::uint64_t>(base) + ((word >> (at * bits % 8)) & most_offset()));
  }
};

// Writes the values of one frame after another, less `base`, as integers of `out_width` bytes. No frame is wider.
void unpack_frames(std::span<const Frame> frames, std::int64_t base, std::uint8_t out_width, std::byte* out);

// Replaces each byte by that entry of the table, which has at most 256.
void translate_bytes(std::span<const std::uint8_t> table, std::span<std::uint8_t> bytes);

// The highest of the first `count` offsets from the base.
std::uint64_t highest_offset(const Packed& values, std::uint32_t count);
Range range_of(const std::int64_t* values, std::size_t count);

}  // namespace th::rows
