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
  explicit Cells(ColumnState& column)
      : chunk_(column.chunk),
        layout_(column.layout),
        values_(array_at<T>(chunk_, layout_->values)),
        rows_(column.rows) {}

  std::size_t size() const { return rows_; }
  T operator[](std::size_t row) const { return values_[row]; }
  const T* data() const { return values_; }

  // Null unless the runtime gave them. It goes on giving those of 64-bit integers for as long as this is called.
  const abi::Extremes* extremes() const {
    if (layout_ == nullptr || !Countable<T> || sizeof(T) != 8) return nullptr;
    const_cast<abi::ChunkColumn*>(layout_)->codes = 1;
    return layout_->bounds != 0 ? array_at<abi::Extremes>(chunk_, layout_->bounds) : nullptr;
  }

 private:
  const char* chunk_ = nullptr;
  const abi::ChunkColumn* layout_ = nullptr;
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
        distinct_(column.layout->codes),
        first_id_(static_cast<std::uint64_t>(column.id)) {}

  std::size_t size() const { return rows_; }
  Text operator[](std::size_t row) const { return text(codes_[row]); }

  // Codes are below distinct(). Some may have no row.
  std::uint32_t distinct() const { return distinct_; }
  const std::uint16_t* codes() const { return codes_; }
  Text text(std::size_t code) const {
    return {{chunk_ + bounds_[code], bounds_[code + 1] - bounds_[code]}, first_id_ + code, *column_};
  }

 private:
  ColumnState* column_ = nullptr;
  const char* chunk_ = nullptr;
  const std::uint16_t* codes_ = nullptr;
  const std::uint32_t* bounds_ = nullptr;
  std::uint32_t rows_ = 0;
  std::uint32_t distinct_ = 0;
  std::uint64_t first_id_ = 0;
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
