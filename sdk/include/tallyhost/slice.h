#pragma once

#include <cstddef>

#include "tallyhost/detail/cells.h"

namespace tallyhost {

template <class T>
class Slice;

namespace detail {

// The SDK's way into a Slice.
struct SliceAccess {
  template <class T>
  static const Cells<T>& cells(const Slice<T>& slice) {
    if (slice.column_ != nullptr && slice.column_->id != slice.id_) [[unlikely]] {
      fail("a Slice was kept past its chunk of rows: copy its values instead");
    }
    return slice.cells_;
  }

  // Equal for slices of one input.
  template <class T>
  static const char* chunk(const Slice<T>& slice) {
    return slice.column_ != nullptr ? slice.column_->chunk : nullptr;
  }

  template <class T>
  static bool is_partition_column(const Slice<T>& slice) {
    return slice.column_ != nullptr && slice.column_->is_partition;
  }
};

}  // namespace detail

// One column of the current chunk. Reading it after the next chunk has arrived ends the call.
template <class T>
class Slice {
 public:
  Slice() = default;
  explicit Slice(detail::ColumnState& column) : cells_(column), column_(&column), id_(column.id) {}

  std::size_t size() const { return cells_.size(); }
  auto operator[](std::size_t row) const {
    if (row >= size()) [[unlikely]] {
      fail("a Slice has no such row");
    }
    return detail::SliceAccess::cells(*this)[row];
  }

  struct Iterator;
  Iterator begin() const { return {*this, 0}; }
  Iterator end() const { return {*this, size()}; }

  const T* data() const __attribute__((unavailable("a pointer into a Slice could outlive its chunk: use slice[row]")));

 private:
  friend detail::SliceAccess;

  detail::Cells<T> cells_;
  detail::ColumnState* column_ = nullptr;
  detail::ChunkId id_{};
};

template <class T>
struct Slice<T>::Iterator {
  Slice slice;
  std::size_t row;
  auto operator*() const { return slice[row]; }
  void operator++() { ++row; }
  bool operator==(const Iterator& other) const { return row == other.row; }
};

}  // namespace tallyhost
