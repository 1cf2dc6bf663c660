#pragma once

// What `new` draws on. malloc() would start by growing the memory by a page, which the runtime must then wipe for every
// invocation. So the first allocations are cut from a block that fits the rest of the first pages, and is never reused.

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>

#include "tallyhost/detail/host.h"
#include "tallyhost/detail/turn_heap.h"

namespace tallyhost::detail {

struct FirstBlock {
  std::array<char, 55 << 10> bytes;
  std::size_t used_bytes;
};
inline FirstBlock first_block;

// The alignment is a power of two.
inline void* allocate(std::size_t size_bytes, std::size_t alignment) {
  if (TurnHeap* const heap = TurnHeap::current()) return heap->allocate(size_bytes, alignment);
  size_bytes = std::max<std::size_t>(size_bytes, 1);
  char* const next = first_block.bytes.data() + first_block.used_bytes;
  const std::size_t padding = -reinterpret_cast<std::uintptr_t>(next) & (alignment - 1);
  if (std::uint64_t{padding} + size_bytes <= first_block.bytes.size() - first_block.used_bytes) {
    first_block.used_bytes += padding + size_bytes;
    return next + padding;
  }
  void* memory = nullptr;
  if (posix_memalign(&memory, std::max(alignment, sizeof memory), size_bytes) != 0)
    fail("out of memory", abi::Failure::memory);
  return memory;
}

inline void release(void* memory) {
  if (TurnHeap* const heap = TurnHeap::current()) return heap->release(memory);
  const auto offset = reinterpret_cast<std::uintptr_t>(memory) - reinterpret_cast<std::uintptr_t>(&first_block.bytes);
  if (offset >= first_block.bytes.size()) std::free(memory);
}

}  // namespace tallyhost::detail
