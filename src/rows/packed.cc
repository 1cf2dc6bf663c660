#include "rows/packed.h"

#include "rows/kernels.h"

namespace th::rows {
namespace {

template <class T>
void store_offsets(std::span<const std::int64_t> values, std::int64_t base, std::byte* out) {
  std::ranges::transform(values, reinterpret_cast<T*>(out), [base](std::int64_t value) {
    return static_cast<T>(static_cast<std::uint64_t>(value) - static_cast<std::uint64_t>(base));
  });
}

template <class T>
void store_picked(const Packed& from, std::span<const std::uint32_t> rows, std::byte* out) {
  std::ranges::transform(rows, reinterpret_cast<T*>(out), [in = from.as<T>()](std::uint32_t row) { return in[row]; });
}

}  // namespace

Range Range::of(std::span<const std::int64_t> values) { return range_of(values.data(), values.size()); }

Packed pack(std::span<const std::int64_t> values, Buffer& storage) {
  if (values.empty()) return {};
  const Range range = Range::of(values);
  const auto bytes = static_cast<unsigned>((std::bit_width(range.spread()) + 7) / 8);
  if (bytes == 0) return {.base = range.min};
  const auto width = static_cast<std::uint8_t>(std::bit_ceil(bytes));
  const std::int64_t base = width == 8 ? 0 : range.min;
  storage = Buffer(values.size() * width);
  if (width == 1) store_offsets<std::uint8_t>(values, base, storage.data());
  if (width == 2) store_offsets<std::uint16_t>(values, base, storage.data());
  if (width == 4) store_offsets<std::uint32_t>(values, base, storage.data());
  if (width == 8) store_offsets<std::uint64_t>(values, base, storage.data());
  return {storage.data(), base, width};
}

Packed pick(const Packed& from, std::span<const std::uint32_t> rows, Buffer& storage) {
  if (from.width == 0) return from;
  Buffer picked(rows.size() * from.width);
  if (from.width == 1) store_picked<std::uint8_t>(from, rows, picked.data());
  if (from.width == 2) store_picked<std::uint16_t>(from, rows, picked.data());
  if (from.width == 4) store_picked<std::uint32_t>(from, rows, picked.data());
  if (from.width == 8) store_picked<std::uint64_t>(from, rows, picked.data());
  storage = std::move(picked);
  return {storage.data(), from.base, from.width};
}

}  // namespace th::rows
