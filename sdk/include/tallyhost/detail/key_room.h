#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <string_view>

namespace tallyhost::detail {

// Room for the bytes of one key. A short one stays on the stack, where a std::string has only ten bytes.
class KeyRoom {
 public:
  [[gnu::always_inline]] KeyRoom() : bytes_(short_.data()) {}
  KeyRoom(const KeyRoom&) = delete;
  KeyRoom& operator=(const KeyRoom&) = delete;

  operator std::string_view() const { return {bytes_, size_}; }
  char* data() { return bytes_; }
  std::size_t size() const { return size_; }
  void clear() { size_ = 0; }
  // Further bytes have any value.
  [[gnu::always_inline]] void resize(std::size_t size) {
    if (size > capacity_) [[unlikely]] {
      capacity_ = 2 * size;
      long_ = copy_of(*this, capacity_);
      bytes_ = long_.get();
    }
    size_ = size;
  }

 private:
  static constexpr std::size_t kShortBytes = 64;

  [[gnu::noinline]] static std::unique_ptr<char[]> copy_of(std::string_view bytes, std::size_t capacity) {
    auto copy = std::make_unique_for_overwrite<char[]>(capacity);
    bytes.copy(copy.get(), bytes.size());
    return copy;
  }

  std::array<char, kShortBytes> short_;
  char* bytes_;
  std::size_t size_ = 0;
  std::size_t capacity_ = kShortBytes;
  std::unique_ptr<char[]> long_;
};

}  // namespace tallyhost::detail
