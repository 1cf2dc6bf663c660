#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <memory>
#include <new>
#include <utility>
#include <vector>

#include "tallyhost/detail/host.h"

namespace tallyhost::detail {

// The memory of a StableVector. It knows no type, so it is compiled once: see service.h.
class StableBlocks {
 public:
  StableBlocks() = default;
  StableBlocks(const StableBlocks&) = delete;
  StableBlocks& operator=(const StableBlocks&) = delete;
  [[gnu::noinline]] ~StableBlocks() {
    for (const auto& [first, alignment] : runs_) ::operator delete(first, alignment);
  }

  std::size_t size() const { return blocks_.size(); }
  void* const* data() const { return blocks_.data(); }

  [[gnu::noinline]] void grow_to(std::size_t blocks, std::size_t block_bytes, std::align_val_t alignment) {
    const std::size_t wanted = std::max(blocks - size(), size() / 2);
    if (wanted > SIZE_MAX / block_bytes) fail("out of memory", abi::Failure::memory);
    char* const first = static_cast<char*>(::operator new(wanted * block_bytes, alignment));
    runs_.emplace_back(first, alignment);
    blocks_.reserve(size() + wanted);
    for (std::size_t i = 0; i < wanted; ++i) blocks_.push_back(first + i * block_bytes);
  }

  void swap(StableBlocks& other) noexcept {
    blocks_.swap(other.blocks_);
    runs_.swap(other.runs_);
  }

 private:
  std::vector<void*> blocks_;
  std::vector<std::pair<void*, std::align_val_t>> runs_;  // Each allocation.
};

// A vector whose elements never move, so a reference lasts until its element is removed, also when the vector is moved.
// Unlike a std::deque, a short one is small: services keep a Map for each of many keys.
//
// Elements lie in blocks of equal size, which are allocated several at a time.
template <class T>
class StableVector {
  static constexpr std::size_t block_size() { return std::bit_floor(std::clamp<std::size_t>(256 / sizeof(T), 1, 4)); }

 public:
  // Indexes the elements until the vector grows. A loop can keep it in a register.
  struct View {
    void* const* blocks;
    T& operator[](std::size_t i) const { return static_cast<T*>(blocks[i / block_size()])[i % block_size()]; }
  };

  StableVector() = default;
  StableVector(const StableVector& other) {
    reserve(other.size_);
    for (std::size_t i = 0; i < other.size_; ++i) emplace_back(other[i]);
  }
  StableVector(StableVector&& other) noexcept { swap(other); }
  StableVector& operator=(StableVector other) noexcept {
    swap(other);
    return *this;
  }
  ~StableVector() { clear(); }

  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  View view() const { return {blocks_.data()}; }
  T& operator[](std::size_t i) { return view()[i]; }
  const T& operator[](std::size_t i) const { return view()[i]; }

  template <class... Parts>
  void emplace_back(Parts&&... parts) {
    reserve(size_ + 1);
    std::construct_at(std::addressof(view()[size_]), std::forward<Parts>(parts)...);
    ++size_;
  }
  void grow_to(std::size_t size) {
    reserve(size);
    const View all = view();
    for (std::size_t i = size_; i < size; ++i) std::construct_at(std::addressof(all[i]));
    size_ = std::max(size_, size);
  }
  void reserve(std::size_t size) {
    if (size > blocks_.size() * block_size()) [[unlikely]] {
      blocks_.grow_to((size - 1) / block_size() + 1, block_size() * sizeof(T),
                      std::align_val_t{std::max(alignof(T), alignof(std::max_align_t))});
    }
  }
  // Keeps the memory.
  void clear() {
    for (; size_ > 0; --size_) std::destroy_at(std::addressof(view()[size_ - 1]));
  }

  void swap(StableVector& other) noexcept {
    blocks_.swap(other.blocks_);
    std::swap(size_, other.size_);
  }

 private:
  StableBlocks blocks_;
  std::size_t size_ = 0;
};

}  // namespace tallyhost::detail
