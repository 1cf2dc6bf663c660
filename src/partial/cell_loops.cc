#include "partial/cell_loops.h"

// Highway compiles the part of this file in HWY_NAMESPACE once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "partial/cell_loops.cc"
#include <hwy/foreach_target.h>
// The order of these two matters.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace th::HWY_NAMESPACE {

// The result is negative if the cell has overflowed.
template <int kSign>
HWY_INLINE std::int64_t add_to(std::int64_t& cell, std::int64_t value) {
  const std::int64_t before = cell;
  const auto step = static_cast<std::uint64_t>(value);
  cell = static_cast<std::int64_t>(static_cast<std::uint64_t>(before) + (kSign > 0 ? step : 0 - step));
  return (before ^ cell) & (kSign > 0 ? value ^ cell : before ^ value);
}

template <int kSign, class Stored>
HWY_INLINE bool add_each(const char* __restrict bytes, std::int64_t* __restrict cells, std::size_t count) {
  std::int64_t overflows = 0;
  for (std::size_t at = 0; at < count; ++at) {
    Stored value;
    std::memcpy(&value, bytes + at * sizeof value, sizeof value);
    overflows |= add_to<kSign>(cells[at], value);
  }
  return overflows >= 0;
}

template <int kSign>
HWY_INLINE bool add_of_width(std::uint8_t width, const char* bytes, std::span<std::int64_t> cells) {
  if (width == 1) return add_each<kSign, std::int8_t>(bytes, cells.data(), cells.size());
  if (width == 2) return add_each<kSign, std::int16_t>(bytes, cells.data(), cells.size());
  if (width == 4) return add_each<kSign, std::int32_t>(bytes, cells.data(), cells.size());
  return add_each<kSign, std::int64_t>(bytes, cells.data(), cells.size());
}

bool add_ints(std::uint8_t width, const char* bytes, int sign, std::span<std::int64_t> cells) {
  return sign > 0 ? add_of_width<1>(width, bytes, cells) : add_of_width<-1>(width, bytes, cells);
}

bool add_units(const char* __restrict bytes, std::int64_t unit, std::span<std::int64_t> all) {
  std::int64_t* __restrict const cells = all.data();
  std::int64_t overflows = 0;
  for (std::size_t at = 0; at < all.size(); ++at) {
    std::int16_t value = 0;
    std::memcpy(&value, bytes + at * sizeof value, sizeof value);
    overflows |= add_to<1>(cells[at], value * unit);
  }
  return overflows >= 0;
}

std::uint32_t round_down(std::span<const std::int64_t> values, std::uint8_t* __restrict out) {
  constexpr int kRangeBits = 19;
  std::uint64_t any = 0;
  for (const std::int64_t value : values) any |= static_cast<std::uint64_t>(value);
  const auto shift = static_cast<std::uint32_t>(std::bit_width(any >> kRangeBits));
  for (std::size_t at = 0; at < values.size(); ++at) {
    // From 16 on, the byte is the exponent of a float, less 130, and its first four bits of mantissa.
    const auto value = static_cast<std::int32_t>(static_cast<std::uint64_t>(values[at]) >> shift);
    const std::int32_t code = (std::bit_cast<std::int32_t>(static_cast<float>(value)) >> 19) - (130 << 4);
    out[at] = static_cast<std::uint8_t>(value < 16 ? value : code);
  }
  return shift;
}

template <int kSign>
HWY_INLINE bool add_each_floating(const std::uint8_t* __restrict codes, std::uint32_t shift,
                                  std::int64_t* __restrict cells, std::size_t count) {
  constexpr std::uint32_t kUp = kSign > 0 ? 1 : 0;  // The most is one below the least of the next byte.
  std::int64_t overflows = 0;
  for (std::size_t at = 0; at < count; ++at) {
    const std::uint32_t code = codes[at] + kUp;
    const auto large = static_cast<std::int32_t>(std::bit_cast<float>((code + (130 << 4)) << 19));
    const std::uint32_t least = code < 16 ? code : static_cast<std::uint32_t>(large);
    overflows |= add_to<kSign>(cells[at], static_cast<std::int64_t>((std::uint64_t{least} << shift) - kUp));
  }
  return overflows >= 0;
}

bool add_rounded(const char* bytes, std::uint32_t shift, int sign, std::span<std::int64_t> cells) {
  const auto* const codes = reinterpret_cast<const std::uint8_t*>(bytes);
  return sign > 0 ? add_each_floating<1>(codes, shift, cells.data(), cells.size())
                  : add_each_floating<-1>(codes, shift, cells.data(), cells.size());
}

std::size_t find_first(std::span<const std::int64_t> cells, std::int64_t least) {
  const hwy::HWY_NAMESPACE::ScalableTag<std::int64_t> tag;
  std::size_t at = 0;
  while (at + Lanes(tag) <= cells.size() && AllTrue(tag, Lt(LoadU(tag, &cells[at]), Set(tag, least)))) at += Lanes(tag);
  while (at < cells.size() && cells[at] < least) ++at;
  return at;
}

void mark_each(std::span<const std::int64_t> cells, std::int64_t least, std::uint8_t* __restrict marks) {
  for (std::size_t at = 0; at < cells.size(); ++at) marks[at] |= cells[at] >= least ? 1 : 0;
}

std::int64_t highest_of_rest(std::span<const std::int64_t> cells, const std::uint8_t* marks) {
  std::int64_t highest = 0;
  for (std::size_t at = 0; at < cells.size(); ++at)
    highest = std::max(highest, cells[at] & (std::int64_t{marks[at]} - 1));
  return highest;
}

bool add_apart(std::span<const std::int64_t> values, std::int64_t* __restrict cells) {
  std::int64_t both = 0;
  for (std::size_t at = 0; at < values.size(); ++at) {
    both |= values[at] & (cells[at] != 0 ? -1 : 0);
    cells[at] |= values[at];
  }
  return both == 0;
}

bool move_marks(std::uint8_t* __restrict marks, std::uint8_t* __restrict all, std::size_t count) {
  std::uint8_t any = 0;
  for (std::size_t at = 0; at < count; ++at) {
    any |= marks[at] &= all[at] ^ 1;
    all[at] |= marks[at];
  }
  return any != 0;
}

}  // namespace th::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
#include "base/check.h"
#include "partial/column_loops.h"

namespace th {
namespace {

HWY_EXPORT(add_ints);
HWY_EXPORT(add_units);
HWY_EXPORT(round_down);
HWY_EXPORT(add_rounded);
HWY_EXPORT(find_first);
HWY_EXPORT(mark_each);
HWY_EXPORT(highest_of_rest);
HWY_EXPORT(add_apart);
HWY_EXPORT(move_marks);

template <class Stored>
void append_as(std::span<const std::int64_t> values, Bytes& out) {
  out.push_back(sizeof(Stored));
  out.resize(out.size() + values.size() * sizeof(Stored));
  char* next = out.data() + out.size() - values.size() * sizeof(Stored);
  for (const std::int64_t value : values) {
    std::memcpy(next, &value, sizeof(Stored));  // The low bytes come first.
    next += sizeof(Stored);
  }
}

}  // namespace

void append_run(std::span<const std::int64_t> values, Bytes& out) {
  const Extremes range = values.empty() ? Extremes() : extremes_of(values);
  const std::int64_t most = std::max(range.highest, ~range.lowest);
  if (most > INT32_MAX) return append_as<std::int64_t>(values, out);
  if (most > INT16_MAX) return append_as<std::int32_t>(values, out);
  most > INT8_MAX ? append_as<std::int16_t>(values, out) : append_as<std::int8_t>(values, out);
}

std::optional<abi::Ints> take_run(std::string_view& bytes, std::size_t count) {
  const auto width = static_cast<std::uint8_t>(bytes.empty() ? 0 : bytes.front());
  if (!std::has_single_bit(width) || width > sizeof(std::int64_t) || bytes.size() <= count * width) return std::nullopt;
  const abi::Ints values(width, bytes.substr(1, count * width));
  bytes.remove_prefix(1 + count * width);
  return values;
}

bool add_exactly(const abi::Ints& values, int sign, std::span<std::int64_t> cells) {
  TH_CHECK(values.size() == cells.size() && values.width() <= sizeof cells[0]);
  return HWY_DYNAMIC_DISPATCH(add_ints)(values.width(), values.bytes().data(), sign, cells);
}

bool add_exactly(std::span<const std::int64_t> values, std::span<std::int64_t> cells) {
  return add_exactly({sizeof values[0], {reinterpret_cast<const char*>(values.data()), values.size_bytes()}}, 1, cells);
}

bool add_scaled(std::string_view bytes, std::uint32_t shift, int sign, std::span<std::int64_t> cells) {
  TH_CHECK(bytes.size() == 2 * cells.size() && shift < 48);
  return HWY_DYNAMIC_DISPATCH(add_units)(bytes.data(), sign * (std::int64_t{1} << shift), cells);
}

std::size_t first_at_least(std::span<const std::int64_t> cells, std::int64_t least) {
  return HWY_DYNAMIC_DISPATCH(find_first)(cells, least);
}

void mark_at_least(std::span<const std::int64_t> cells, std::int64_t least, std::span<std::uint8_t> marks) {
  TH_CHECK(marks.size() == cells.size());
  HWY_DYNAMIC_DISPATCH(mark_each)(cells, least, marks.data());
}

std::int64_t highest_unmarked(std::span<const std::int64_t> cells, std::span<const std::uint8_t> marks) {
  TH_CHECK(marks.size() == cells.size());
  return HWY_DYNAMIC_DISPATCH(highest_of_rest)(cells, marks.data());
}

bool add_disjoint(std::span<const std::int64_t> values, std::span<std::int64_t> cells) {
  TH_CHECK(values.size() == cells.size());
  return HWY_DYNAMIC_DISPATCH(add_apart)(values, cells.data());
}

bool move_new_marks(std::span<std::uint8_t> marks, std::span<std::uint8_t> all) {
  TH_CHECK(marks.size() == all.size());
  return HWY_DYNAMIC_DISPATCH(move_marks)(marks.data(), all.data(), marks.size());
}

std::uint32_t append_floating(std::span<const std::int64_t> values, Bytes& out) {
  out.resize(out.size() + values.size());
  auto* const codes = reinterpret_cast<std::uint8_t*>(out.data() + out.size() - values.size());
  return HWY_DYNAMIC_DISPATCH(round_down)(values, codes);
}

bool add_floating(std::string_view bytes, std::uint32_t shift, int sign, std::span<std::int64_t> cells) {
  TH_CHECK(bytes.size() == cells.size() && shift <= kMostFloatingShift);
  return HWY_DYNAMIC_DISPATCH(add_rounded)(bytes.data(), shift, sign, cells);
}

}  // namespace th
#endif
