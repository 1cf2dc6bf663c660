#include "rows/column/packed.h"

#include "rows/column/kernels.h"

namespace th::rows {
namespace {

template <class T>
void store_offsets(std::span<const std::int64_t> values, std::int64_t base, std::byte* out) {
  std::ranges::transform(values, reinterpret_cast<T*>(out), [base](std::int64_t value) {
    return static_cast<T>(static_cast<std::uint64_t>(value) - static_cast<std::uint64_t>(base));
  });
}

template <class T, class Code>
void store_picked(const T* __restrict in, const Code* __restrict codes, std::size_t count, T* __restrict out) {
#pragma GCC unroll 8
  for (std::size_t at = 0; at < count; ++at) out[at] = in[codes[at]];
}

}  // namespace

Range Range::of(std::span<const std::int64_t> values) { return range_of(values.data(), values.size()); }

Packed make_room(Range range, std::size_t count, Buffer& storage) {
  const auto bytes = static_cast<unsigned>((std::bit_width(range.spread()) + 7) / 8);
  if (bytes == 0) return {.base = range.min};
  const auto width = static_cast<std::uint8_t>(std::bit_ceil(bytes));
  storage = Buffer::to_overwrite(count * width);
  return {storage.data(), width == 8 ? 0 : range.min, width};
}

Packed pack(std::span<const std::int64_t> values, Buffer& storage) {
  if (values.empty()) return {};
  const Packed packed = make_room(Range::of(values), values.size(), storage);
  with_type_of(packed.width, [&]<class T>(T) { store_offsets<T>(values, packed.base, storage.data()); });
  return packed;
}

Packed pick(const Packed& from, std::span<const std::uint32_t> rows, Buffer& storage) {
  const Packed codes{reinterpret_cast<const std::byte*>(rows.data()), 0, sizeof rows[0]};
  return look_up(from, codes, static_cast<std::uint32_t>(rows.size()), storage);
}

Packed look_up(const Packed& from, const Packed& codes, std::uint32_t count, Buffer& storage) {
  if (from.width == 0 || codes.width == 0) return {.base = from[codes.base]};
  Buffer picked = Buffer::to_overwrite(std::size_t{count} * from.width);
  with_type_of(from.width, [&]<class T>(T) {
    with_type_of(codes.width, [&]<class Code>(Code) {
      store_picked(from.as<T>() + codes.base, codes.as<Code>(), count, reinterpret_cast<T*>(picked.data()));
    });
  });
  storage = std::move(picked);
  return {storage.data(), from.base, from.width};
}

}  // namespace th::rows
