#pragma once

#ifdef __wasm_simd128__
#include <wasm_simd128.h>
#endif

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <utility>
#include <vector>

#include "tallyhost/abi/partial.h"
#include "tallyhost/detail/host.h"

namespace tallyhost::detail {

// Zeros that live as long as the instance. Fresh pages are zero already, and those never touched cost little.
template <class T>
T* fresh_zeros(std::size_t count) {
#ifdef __wasm__
  constexpr std::size_t kPageBytes = 65536;
  // At its first call, wasi-libc's malloc() takes all memory up to the current end as its heap. That must come first.
  void* volatile first_use = std::malloc(1);
  std::free(first_use);
  const std::size_t first = __builtin_wasm_memory_grow(0, (count * sizeof(T) + kPageBytes - 1) / kPageBytes);
  if (first == SIZE_MAX) fail("out of memory", abi::Failure::memory);
  return reinterpret_cast<T*>(first * kPageBytes);
#else
  static std::vector<std::vector<T> > blocks;
  return blocks.emplace_back(count).data();
#endif
}

// Sums for one range of integer keys in four bytes each, so that a large tally stays in cache. It stands in front of a
// tally's map, which gets whatever does not fit through spill(key, amount). A cell is zero until its key is met, and
// then twice the sum plus one.
class DenseSums {
 public:
  // Its memory is never freed, so only the tallies of a Partial, which are few, may open one.
  void allow() { next_try_rows_ = kFewestRows; }
  bool open() const { return span_ != 0; }

  // Adds value(i) to key(i). False, having added nothing, if the rows are too few or their keys too far apart.
  template <class Key, class Value, class Spill>
  bool add(std::size_t count, Key key, Value value, Spill spill) {
    if (!open() && !try_to_open(count, key)) return false;
    std::size_t misfits = 0;
    for (std::size_t i = 0; (i = add_while_fitting(i, count, key, value)) < count; ++i, ++misfits) {
      spill(key(i), take(key(i)));
      spill(key(i), value(i));
    }
    if (misfits > count / 8 + 16) drain(spill);
    return true;
  }

  // Spills everything and closes for good.
  template <class Spill>
  void drain(Spill spill) {
    next_try_rows_ = UINT64_MAX;
    if (!open()) return;
    for (std::size_t i = 0, size = list(); i < size; ++i) spill(key(i), sum(i));
  }

  // No key in range needs more bytes than this one.
  abi::Wide widest_key() const {
    const auto first = static_cast<std::int64_t>(base_);
    const auto last = static_cast<std::int64_t>(base_ + span_ - 1);
    return {last < first ? INT64_MAX : std::max(~first, last)};
  }

  // Removes a key and returns its sum, or zero.
  std::int64_t take(std::int64_t key) {
    const std::uint64_t cell = static_cast<std::uint64_t>(key) - base_;
    return cell < span_ ? std::exchange(cells_[cell], 0) >> 1 : 0;
  }

  // Counts the keys that were met, and closes. key() and sum() then give them, in order of key.
  std::size_t list() {
    std::size_t size = 0;
    std::vector<std::uint64_t> blocks(span_ / kBlock);
    for (std::size_t i = 0; i < blocks.size(); ++i) {
      blocks[i] = met_in_block(cells_ + i * kBlock);
      size += static_cast<std::size_t>(std::popcount(blocks[i]));
    }
    std::uint32_t* place = places_ = fresh_zeros<std::uint32_t>(size + kBatch);
    for (std::uint32_t i = 0; i < blocks.size(); ++i) {
      // Whole batches, as a loop of the exact length would be mispredicted. The next block overwrites the excess.
      std::uint32_t* const end = place + std::popcount(blocks[i]);
      for (std::uint64_t met = blocks[i]; met != 0; place += kBatch) {
        for (std::size_t j = 0; j < kBatch; ++j, met &= met - 1) place[j] = i * kBlock + std::countr_zero(met);
      }
      place = end;
    }
    span_ = 0;
    return size;
  }
  std::int64_t key(std::size_t i) const { return static_cast<std::int64_t>(base_ + places_[i]); }
  std::int64_t sum(std::size_t i) const { return cells_[places_[i]] >> 1; }

 private:
  static constexpr std::uint64_t kLimit = 1 << 30;
  static constexpr std::uint64_t kMostCells = 1 << 22;
  static constexpr std::uint64_t kFewestRows = 256;
  static constexpr std::uint64_t kCellsPerRow = 16;
  static constexpr std::size_t kBlock = 64;
  static constexpr std::size_t kBatch = 8;

  // Covers the range of this chunk's keys, once the rows so far are enough to pay for that.
  template <class Key>
  bool try_to_open(std::size_t count, Key key) {
    rows_ += count;
    if (rows_ < next_try_rows_) return false;
    std::int64_t lowest = INT64_MAX;
    std::int64_t highest = INT64_MIN;
    for (std::size_t i = 0; i < count; ++i) {
      lowest = std::min(lowest, key(i));
      highest = std::max(highest, key(i));
    }
    const std::uint64_t spread = static_cast<std::uint64_t>(highest) - static_cast<std::uint64_t>(lowest);
    next_try_rows_ = spread < kMostCells ? spread / kCellsPerRow : UINT64_MAX;
    if (rows_ < next_try_rows_) return false;
    next_try_rows_ = UINT64_MAX;
    const std::uint64_t margin = spread / std::min<std::size_t>(count / 8 + 1, 64);
    base_ = static_cast<std::uint64_t>(lowest) - margin;
    span_ = (static_cast<std::size_t>(spread + 2 * margin) / kBlock + 1) * kBlock;
    cells_ = fresh_zeros<std::int32_t>(span_);
    // Brings the cells into the cache in order, which is quicker than missing on each line by chance.
    for (std::size_t i = 0; i < span_; i += 16) static_cast<volatile std::int32_t*>(cells_)[i] = 0;
    return true;
  }

  template <class Key, class Value>
  [[gnu::noinline]] std::size_t add_while_fitting(std::size_t i, std::size_t count, Key key, Value value) {
    std::int32_t* const cells = cells_;
    const std::uint64_t base = base_;
    const std::uint64_t span = span_;
    for (; i < count; ++i) {
      const std::uint64_t cell = static_cast<std::uint64_t>(key(i)) - base;
      if (cell >= span) break;
      const std::uint64_t sum = static_cast<std::uint64_t>(cells[cell] >> 1) + static_cast<std::uint64_t>(value(i));
      if (sum + kLimit >= 2 * kLimit) break;
      cells[cell] = static_cast<std::int32_t>(2 * sum + 1);
    }
    return i;
  }

  static std::uint64_t met_in_block(const std::int32_t* cells) {
    std::uint64_t met = 0;
#ifdef __wasm_simd128__
    for (std::size_t i = 0; i < kBlock; i += 16) {
      const auto half = [&](std::size_t at) {
        return wasm_i16x8_narrow_i32x4(wasm_v128_load(cells + at), wasm_v128_load(cells + at + 4));
      };
      const v128_t bytes = wasm_i8x16_narrow_i16x8(half(i), half(i + 8));
      met |= std::uint64_t{wasm_i8x16_bitmask(wasm_i8x16_eq(bytes, wasm_i8x16_splat(0))) ^ 0xffffU} << i;
    }
#else
    for (std::size_t i = 0; i < kBlock; ++i) met |= std::uint64_t{cells[i] != 0} << i;
#endif
    return met;
  }

  std::int32_t* cells_ = nullptr;
  std::uint32_t* places_ = nullptr;
  std::uint64_t base_ = 0;
  std::size_t span_ = 0;
  std::uint64_t rows_ = 0;
  std::uint64_t next_try_rows_ = UINT64_MAX;
};

}  // namespace tallyhost::detail
