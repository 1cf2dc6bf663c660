#pragma once

// What `new` draws on in row() and key(). It lies in the scratch (abi/shapes.h), which the runtime zeroes after each
// turn, so all zeros is an empty heap.
//
// Blocks are cut one after another, in sizes that are powers of two. A freed block waits for the next request of its
// size, so a loop over a million rows of one key needs no more memory than what it keeps.

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "tallyhost/abi/shapes.h"
#include "tallyhost/detail/host.h"

namespace tallyhost::detail {

struct LateKeys;

class alignas(16) TurnHeap {
 public:
  // Null outside a turn.
  static TurnHeap* current() { return reinterpret_cast<TurnHeap*>(host::scratch()); }

  // The alignment is a power of two.
  void* allocate(std::size_t size_bytes, std::size_t alignment) {
    if (size_bytes > kMostBytes) fail("out of memory", abi::Failure::memory);
    const auto size_class = static_cast<std::uint32_t>(std::bit_width(std::max(size_bytes, sizeof(Header)) - 1));
    if (Header*& first = free_[size_class]; first != nullptr && alignment <= alignof(Header)) {
      return std::exchange(first, first->next_free) + 1;
    }
    const std::uint64_t unaligned = std::uint64_t{used_bytes_} + sizeof(TurnHeap) + sizeof(Header);
    const std::uint64_t begin = unaligned + (-unaligned & (alignment - 1));
    const std::uint64_t end = begin + (std::uint64_t{1} << size_class);
    if (end > kMostBytes) fail("out of memory", abi::Failure::memory);
    host::reserve(static_cast<std::uint32_t>(end));
    used_bytes_ = static_cast<std::uint32_t>(end - sizeof(TurnHeap));
    auto* const block = reinterpret_cast<Header*>(reinterpret_cast<char*>(this) + begin);
    block[-1].size_class = size_class;
    return block;
  }

  void release(void* block) {
    if (block == nullptr) return;
    Header* const header = static_cast<Header*>(block) - 1;
    header->next_free = std::exchange(free_[header->size_class % free_.size()], header);
  }

  // A turn can write to no global, so these are found here.
  LateKeys* late_keys;     // See emit.h.
  std::uint32_t key_mark;  // Only in a stage with several row()s: the key_mark() of the current one's partition column.

 private:
  static constexpr std::uint32_t kMostBytes = 1U << 30;  // The ceiling of the cap `memory_bytes`.

  struct alignas(16) Header {
    Header* next_free;
    std::uint32_t size_class;  // The logarithm of the block's size.
  };

  std::uint32_t used_bytes_;
  std::array<Header*, 32> free_;  // By size class.
};

}  // namespace tallyhost::detail
