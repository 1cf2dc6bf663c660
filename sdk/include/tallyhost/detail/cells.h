#pragma once

// The cells of one column of the current chunk, for the SDK's own loops. Unlike a Slice, they check nothing.

#include <cstdint>
#include <optional>
#include <string>

#include "tallyhost/detail/column_state.h"
#include "tallyhost/values.h"

namespace tallyhost::detail {

template <class T>
class Cells {
 public:
  Cells() = default;
  explicit Cells(ColumnState& column) : values_(array_at<T>(column.chunk, column.layout->values)), rows_(column.rows) {}

  std::size_t size() const { return rows_; }
  T operator[](std::size_t row) const { return values_[row]; }

 private:
  const T* values_ = nullptr;
  std::uint32_t rows_ = 0;
};

// Strings come as codes into the chunk's own dictionary.
template <>
class Cells<std::string> {
 public:
  Cells() = default;
  explicit Cells(ColumnState& column)
      : column_(&column),
        chunk_(column.chunk),
        codes_(array_at<std::uint16_t>(chunk_, column.layout->values)),
        bounds_(array_at<std::uint32_t>(chunk_, column.layout->bounds)),
        rows_(column.rows),
        id_(column.id) {}

  std::size_t size() const { return rows_; }
  Text operator[](std::size_t row) const {
    const std::uint32_t* const bounds = bounds_ + codes_[row];
    return {{chunk_ + bounds[0], bounds[1] - bounds[0]}, *column_, static_cast<std::uint64_t>(id_) + codes_[row]};
  }

 private:
  ColumnState* column_ = nullptr;
  const char* chunk_ = nullptr;
  const std::uint16_t* codes_ = nullptr;
  const std::uint32_t* bounds_ = nullptr;
  std::uint32_t rows_ = 0;
  ChunkId id_{};
};

template <class T>
class Cells<std::optional<T>> {
 public:
  Cells() = default;
  explicit Cells(ColumnState& column) : values_(column) {
    if (column.layout->nulls != 0) nulls_ = column.chunk + column.layout->nulls;
  }

  std::size_t size() const { return values_.size(); }
  auto operator[](std::size_t row) const {
    return nulls_ != nullptr && nulls_[row] != 0 ? std::nullopt : std::optional(values_[row]);
  }

 private:
  Cells<T> values_;
  const char* nulls_ = nullptr;
};

}  // namespace tallyhost::detail
