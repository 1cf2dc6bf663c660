#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

#include "tallyhost/detail/column_state.h"
#include "tallyhost/detail/host.h"

namespace tallyhost {

class Text;

namespace detail {

// The characters of any kind of string, to be used at once.
template <class String>
std::string_view borrow(const String& string) {
  if constexpr (std::is_same_v<String, Text>) {
    return string.in_chunk();
  } else {
    return string;
  }
}

}  // namespace detail

// A cell of a string column. Using it after the next chunk of rows has arrived ends the call.
class Text {
 public:
  Text(std::string_view view, std::uint64_t id, detail::ColumnState& column) : view_(view), id_(id), column_(&column) {}

  // A view lasts until partition() returns. For that, the column's strings of this chunk stay in memory as long.
  std::string_view view() const { return column_->lasting(in_chunk()); }
  operator std::string_view() const { return view(); }

  // These keep nothing in memory.
  std::string str() const { return std::string(in_chunk()); }
  std::size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  bool starts_with(std::string_view part) const { return in_chunk().starts_with(part); }
  bool ends_with(std::string_view part) const { return in_chunk().ends_with(part); }
  bool contains(std::string_view part) const { return in_chunk().find(part) != std::string_view::npos; }
  bool operator==(std::string_view other) const { return in_chunk() == other; }
  bool operator==(const Text& other) const { return in_chunk() == other.in_chunk(); }

  // Never zero, and within an invocation equal only for equal strings. Lets a map skip hashing.
  std::uint64_t id() const { return id_; }
  bool is_partition_key() const { return column_->is_partition; }

 private:
  template <class String>
  friend std::string_view detail::borrow(const String& string);

  std::string_view in_chunk() const {
    if (detail::ChunkId{id_} < column_->id) [[unlikely]] {
      fail("a Text was kept past its chunk of rows: keep its str() or view() instead");
    }
    return view_;
  }

  std::string_view view_;
  std::uint64_t id_;
  detail::ColumnState* column_;
};

}  // namespace tallyhost
