#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

namespace tallyhost::detail {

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
    T* const* blocks;
    T& operator[](std::size_t i) const { return blocks[i / block_size()][i % block_size()]; }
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
  ~StableVector() {
    clear();
    for (const auto& [first, count] : runs_) std::allocator<T>().deallocate(first, count);
  }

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
      add_run(size);
    }
  }
  // Keeps the memory.
  void clear() {
    for (; size_ > 0; --size_) std::destroy_at(std::addressof(view()[size_ - 1]));
  }

  void swap(StableVector& other) noexcept {
    blocks_.swap(other.blocks_);
    runs_.swap(other.runs_);
    std::swap(size_, other.size_);
  }

 private:
  [[gnu::noinline]] void add_run(std::size_t size) {
    const std::size_t wanted = std::max((size - 1) / block_size() + 1 - blocks_.size(), blocks_.size() / 2);
    T* const first = std::allocator<T>().allocate(wanted * block_size());
    runs_.emplace_back(first, wanted * block_size());
    blocks_.reserve(blocks_.size() + wanted);
    for (std::size_t i = 0; i < wanted; ++i) blocks_.push_back(first + i * block_size());
  }

  std::vector<T*> blocks_;
  std::vector<std::pair<T*, std::size_t>> runs_;  // Each allocation, with its number of elements.
  std::size_t size_ = 0;
};

}  // namespace tallyhost::detail
