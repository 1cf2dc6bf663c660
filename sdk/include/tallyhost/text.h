#pragma once

#include <bit>
#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

#include "tallyhost/detail/column_state.h"
#include "tallyhost/detail/host.h"
#include "tallyhost/detail/turn_heap.h"

namespace tallyhost {
namespace detail {

// One column of an input of row() or key().
struct TurnCell {
  std::uint32_t input = 0;
  std::uint32_t column = 0;
  std::uint64_t row = 0;  // How many rows of the key have passed.
  char* copy = nullptr;   // Room for the current string, which serves all rows of a key.
  std::uint32_t copy_bytes = 0;
};

struct TextAccess;

[[noreturn, gnu::noinline, gnu::cold]] inline void fail_text_past_row() {
  fail_in_function("kept a Text past its row: keep its str() or view() instead");
}

}  // namespace detail

// A cell of a string column. It lasts for its row in row() and key(), and for its chunk of rows in partition(). Using
// it later ends the call.
class Text {
 public:
  Text(std::string_view view, detail::ColumnState& column, std::uint64_t id)
      : view_(view), made_at_(id), column_(&column) {}
  explicit Text(detail::TurnCell& cell) : made_at_(cell.row), cell_(&cell) {}

  // A view lasts until the function returns, and its characters stay in memory as long.
  std::string_view view() const {
    if (column_ != nullptr) return column_->lasting(borrow());
    return copy_to(static_cast<char*>(detail::TurnHeap::current()->allocate(size(), 1)));
  }
  operator std::string_view() const { return view(); }

  // These keep nothing in memory.
  [[gnu::always_inline]] std::string str() const {
    if (column_ != nullptr) return std::string(borrow());
    std::string copy(size(), '\0');
    copy_to(copy.data());
    return copy;
  }
  [[gnu::always_inline]] std::size_t size() const {
    return column_ != nullptr ? view_.size() : host::text_size(cell().input, cell().column);
  }
  bool empty() const { return size() == 0; }
  bool starts_with(std::string_view part) const { return borrow().starts_with(part); }
  bool ends_with(std::string_view part) const { return borrow().ends_with(part); }
  bool contains(std::string_view part) const { return borrow().find(part) != std::string_view::npos; }
  [[gnu::always_inline]] bool operator==(std::string_view other) const {
    if (column_ != nullptr) return borrow() == other;
    return host::text_equals(cell().input, cell().column, other.data(), static_cast<std::uint32_t>(other.size())) != 0;
  }
  bool operator==(const Text& other) const { return *this == other.borrow(); }

 private:
  friend detail::TextAccess;

  [[gnu::always_inline]] detail::TurnCell& cell() const {
    if (made_at_ != cell_->row) detail::fail_text_past_row();
    return *cell_;
  }

  [[gnu::always_inline]] std::string_view copy_to(char* room) const {
    host::text_copy(cell().input, cell().column, room);
    return {room, size()};
  }

  [[gnu::always_inline]] std::string_view borrow() const {
    if (column_ == nullptr) {
      if (cell_->copy == nullptr || size() > cell_->copy_bytes) {
        cell_->copy_bytes = static_cast<std::uint32_t>(std::bit_ceil(size()));
        cell_->copy = static_cast<char*>(detail::TurnHeap::current()->allocate(cell_->copy_bytes, 1));
      }
      return copy_to(cell_->copy);
    }
    if (detail::ChunkId{made_at_} < column_->id) [[unlikely]] {
      fail("a Text was kept past its chunk of rows: keep its str() or view() instead");
    }
    return view_;
  }

  std::string_view view_;                  // In partition().
  std::uint64_t made_at_;                  // Its id in partition(), and otherwise its row.
  detail::ColumnState* column_ = nullptr;  // In partition().
  detail::TurnCell* cell_ = nullptr;       // In row() and key().
};

namespace detail {

// The SDK's way into a Text.
struct TextAccess {
  static std::string_view borrow(const Text& text) { return text.borrow(); }
  [[gnu::always_inline]] static void copy(const Text& text, char* to) {
    text.column_ != nullptr ? void(text.borrow().copy(to, text.size())) : void(text.copy_to(to));
  }
  // Only in partition(). Never zero, and equal only for equal strings. Lets a map skip hashing.
  static std::uint64_t id(const Text& text) { return text.made_at_; }
  // Only in row() and key().
  [[gnu::always_inline]] static const TurnCell& cell(const Text& text) { return text.cell(); }
};

// The characters of any kind of string, to be used before the next row.
template <class String>
std::string_view borrow(const String& string) {
  if constexpr (std::is_same_v<String, Text>) {
    return TextAccess::borrow(string);
  } else {
    return string;
  }
}

}  // namespace detail
}  // namespace tallyhost
