#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <limits>
#include <memory>
#include <span>

namespace th::rows {

// The integers from min to max, both included. Starts empty.
struct Range {
  std::int64_t min = std::numeric_limits<std::int64_t>::max();
  std::int64_t max = std::numeric_limits<std::int64_t>::min();

  static constexpr Range all() { return {Range().max, Range().min}; }
  static Range of(std::span<const std::int64_t> values);

  bool empty() const { return min > max; }
  // max - min, which may not fit a signed integer.
  std::uint64_t spread() const { return static_cast<std::uint64_t>(max) - static_cast<std::uint64_t>(min); }
  bool contains(std::int64_t value) const { return min <= value && value <= max; }
  bool contains(Range other) const { return min <= other.min && other.max <= max; }
  Range operator&(Range other) const { return {std::max(min, other.min), std::min(max, other.max)}; }
  Range operator|(Range other) const { return {std::min(min, other.min), std::max(max, other.max)}; }
  bool overlaps(Range other) const { return !(*this & other).empty(); }
  void include(std::int64_t value) { *this = *this | Range{value, value}; }
};

// Rows from begin up to, but not including, end.
struct Run {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  std::uint32_t size() const { return end - begin; }
  Run first(std::uint32_t rows) const { return {begin, begin + std::min(size(), rows)}; }
  Run operator&(Run other) const {
    return {std::max(begin, other.begin), std::max({begin, other.begin, std::min(end, other.end)})};
  }
  bool operator==(const Run&) const = default;
};

// Vector code may read and write this far past the last value of an array.
inline constexpr std::size_t kVectorSlackBytes = 64;

// A hint to the CPU, which is safe at any address.
inline void prefetch(const void* start, std::size_t size_bytes) {
  constexpr std::uintptr_t kLineBytes = 64;
  if (start == nullptr || size_bytes == 0) return;
  const auto address = reinterpret_cast<std::uintptr_t>(start);
  for (std::uintptr_t line = address & ~(kLineBytes - 1); line < address + size_bytes; line += kLineBytes) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));  // NOLINT(performance-no-int-to-ptr)
  }
}

// Memory with slack at its end, zeroed unless it comes from to_overwrite().
class Buffer {
 public:
  Buffer() = default;
  explicit Buffer(std::size_t size_bytes)
      : size_bytes_(size_bytes + kVectorSlackBytes), bytes_(std::make_unique<std::byte[]>(size_bytes_)) {}

  static Buffer to_overwrite(std::size_t size_bytes) {
    Buffer buffer;
    buffer.size_bytes_ = size_bytes + kVectorSlackBytes;
    buffer.bytes_ = std::make_unique_for_overwrite<std::byte[]>(buffer.size_bytes_);
    return buffer;
  }

  // Forgets its content if it has to grow.
  void make_room(std::size_t size_bytes) {
    if (size_bytes_ < size_bytes + kVectorSlackBytes) *this = to_overwrite(size_bytes);
  }

  std::byte* data() const { return bytes_.get(); }
  std::size_t size_bytes() const { return size_bytes_; }

 private:
  std::size_t size_bytes_ = 0;
  std::unique_ptr<std::byte[]> bytes_;
};

// Integers stored as unsigned offsets from a base, all of one width. It does not own them.
struct Packed {
  const std::byte* data = nullptr;
  std::int64_t base = 0;
  std::uint8_t width = 0;  // In bytes: 0 (every value is the base), 1, 2, 4 or 8.

  template <class T>
  const T* as() const {
    return reinterpret_cast<const T*>(data);
  }

  std::int64_t operator[](std::size_t row) const {
    const std::uint64_t offset = width == 8   ? as<std::uint64_t>()[row]
                                 : width == 4 ? as<std::uint32_t>()[row]
                                 : width == 2 ? as<std::uint16_t>()[row]
                                 : width == 1 ? as<std::uint8_t>()[row]
                                              : 0;
    return static_cast<std::int64_t>(static_cast<std::uint64_t>(base) + offset);
  }

  void prefetch(Run run) const {
    rows::prefetch(data + std::size_t{run.begin} * width, std::size_t{run.size()} * width);
  }
};

// Calls `visit` with a value of the unsigned type of this width.
template <class Visit>
void with_type_of(std::uint8_t width, Visit visit) {
  if (width == 1) visit(std::uint8_t{});
  if (width == 2) visit(std::uint16_t{});
  if (width == 4) visit(std::uint32_t{});
  if (width == 8) visit(std::uint64_t{});
}

// Room in `storage` for this many values of the range, at the least width that holds them.
Packed make_room(Range range, std::size_t count, Buffer& storage);

// Stores the values in `storage` at the least width that holds them. At width 8 the base is 0.
Packed pack(std::span<const std::int64_t> values, Buffer& storage);

// Stores these rows of `from` in `storage`, which may be the one that holds `from`.
Packed pick(const Packed& from, std::span<const std::uint32_t> rows, Buffer& storage);

// Stores the row of `from` that each of the first `count` codes names. The codes are at most 4 bytes wide.
Packed look_up(const Packed& from, const Packed& codes, std::uint32_t count, Buffer& storage);

// Floats are stored as integers that sort the same way, so that one kind of filter serves both. Its own inverse.
constexpr std::int64_t flip_float_bits(std::int64_t bits) {
  return bits < 0 ? bits ^ std::numeric_limits<std::int64_t>::max() : bits;
}
constexpr std::int64_t number_of(double value) { return flip_float_bits(std::bit_cast<std::int64_t>(value)); }

// Writes one number into `buffer`, which `packed` views. Its width is 1, 4 or 8.
inline void store(const Packed& packed, const Buffer& buffer, std::size_t row, std::int64_t number) {
  const std::uint64_t offset = Range{packed.base, number}.spread();
  if (packed.width == 8) {
    reinterpret_cast<std::uint64_t*>(buffer.data())[row] = offset;
  } else if (packed.width == 4) {
    reinterpret_cast<std::uint32_t*>(buffer.data())[row] = static_cast<std::uint32_t>(offset);
  } else {
    buffer.data()[row] = static_cast<std::byte>(offset);
  }
}

}  // namespace th::rows
