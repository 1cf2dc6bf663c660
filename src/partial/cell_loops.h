#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "base/result.h"
#include "tallyhost/abi/partial.h"

// Vector loops over the cells of a top. Each that adds is false if a cell passes 64 bits, and the cells are then junk.
namespace th {

// `sign` is 1 or -1. There is a value for each cell, of at most 8 bytes.
bool add_exactly(const abi::Ints& values, int sign, std::span<std::int64_t> cells);
bool add_exactly(std::span<const std::int64_t> values, std::span<std::int64_t> cells);

// False if some cell and its value are both other than zero.
bool add_disjoint(std::span<const std::int64_t> values, std::span<std::int64_t> cells);

// Each value has two bytes, and is shifted left by at most 47 bits.
bool add_scaled(std::string_view bytes, std::uint32_t shift, int sign, std::span<std::int64_t> cells);

// The place of the first such cell, or their count.
std::size_t first_at_least(std::span<const std::int64_t> cells, std::int64_t least);
// A *mark* is a byte of 0 or 1, and there is one for each cell. This sets those of such cells, and leaves the others.
void mark_at_least(std::span<const std::int64_t> cells, std::int64_t least, std::span<std::uint8_t> marks);
// Of the cells without a mark, or zero if that is more.
std::int64_t highest_unmarked(std::span<const std::int64_t> cells, std::span<const std::uint8_t> marks);
// Adds the marks to all, and leaves only those that were not there. False if none is left.
bool move_new_marks(std::span<std::uint8_t> marks, std::span<std::uint8_t> all);

// A *run* is a byte with the width of its values, and then those. The second takes one from untrusted bytes.
void append_run(std::span<const std::int64_t> values, Bytes& out);
std::optional<abi::Ints> take_run(std::string_view& bytes, std::size_t count);

// A *floating byte* has four bits of exponent and four of mantissa. With a shift that a whole list shares, it stands
// for a range of values that is at most a sixteenth wide, or 2^-18 of the list's largest.
inline constexpr std::uint32_t kMostFloatingShift = 44;

// Appends a byte for each value, and returns their shift. No value is negative.
std::uint32_t append_floating(std::span<const std::int64_t> values, Bytes& out);
// Adds the most that each byte can stand for, or subtracts the least. So upper bounds stay upper bounds.
bool add_floating(std::string_view bytes, std::uint32_t shift, int sign, std::span<std::int64_t> cells);

}  // namespace th
