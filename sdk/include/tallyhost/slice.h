#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "tallyhost/abi/chunk.h"
#include "tallyhost/values.h"

namespace tallyhost {
namespace detail {

inline std::uint64_t next_text_id = 1;

template <class T>
const T* array_at(const char* chunk, std::size_t offset) {
  return reinterpret_cast<const T*>(chunk + offset);
}

template <class Self>
class Indexed {
 public:
  struct Iterator {
    const Self* self;
    std::size_t row;
    auto operator*() const { return (*self)[row]; }
    void operator++() { ++row; }
    bool operator==(const Iterator&) const = default;
  };
  Iterator begin() const { return {static_cast<const Self*>(this), 0}; }
  Iterator end() const { return {static_cast<const Self*>(this), static_cast<const Self*>(this)->size()}; }
};

}  // namespace detail

// One column of the current chunk. It is valid until the next chunk is read.
template <class T>
class Slice : public detail::Indexed<Slice<T>> {
 public:
  Slice() = default;
  Slice(const char* chunk, std::size_t column, std::uint32_t rows, std::uint64_t /*first_text_id*/)
      : chunk_(chunk), layout_(detail::array_at<abi::ChunkColumn>(chunk, 0) + column), rows_(rows) {
    values_ = detail::array_at<T>(chunk, layout_->values);
  }

  std::size_t size() const { return rows_; }
  T operator[](std::size_t row) const { return values_[row]; }
  const T* data() const { return values_; }

  // Null unless the runtime gave them. It goes on giving those of 64-bit integers for as long as this is called.
  const abi::Extremes* extremes() const {
    if (layout_ == nullptr || !detail::Countable<T> || sizeof(T) != 8) return nullptr;
    const_cast<abi::ChunkColumn*>(layout_)->codes = 1;
    return layout_->bounds != 0 ? detail::array_at<abi::Extremes>(chunk_, layout_->bounds) : nullptr;
  }

 private:
  const char* chunk_ = nullptr;
  const abi::ChunkColumn* layout_ = nullptr;
  const T* values_ = nullptr;
  std::uint32_t rows_ = 0;
};

// Strings come as codes into the chunk's own dictionary.
template <>
class Slice<std::string> : public detail::Indexed<Slice<std::string>> {
 public:
  Slice() = default;
  Slice(const char* chunk, std::size_t column, std::uint32_t rows, std::uint64_t first_text_id)
      : chunk_(chunk), rows_(rows), first_text_id_(first_text_id) {
    const abi::ChunkColumn& layout = detail::array_at<abi::ChunkColumn>(chunk, 0)[column];
    codes_ = detail::array_at<std::uint16_t>(chunk, layout.values);
    bounds_ = detail::array_at<std::uint32_t>(chunk, layout.bounds);
    distinct_ = layout.codes;
  }

  std::size_t size() const { return rows_; }
  Text operator[](std::size_t row) const { return text(codes_[row]); }

  // Codes are below distinct(). Some may have no row.
  std::uint32_t distinct() const { return distinct_; }
  const std::uint16_t* codes() const { return codes_; }
  Text text(std::size_t code) const {
    return {{chunk_ + bounds_[code], bounds_[code + 1] - bounds_[code]}, first_text_id_ + code};
  }

 private:
  const char* chunk_ = nullptr;
  const std::uint16_t* codes_ = nullptr;
  const std::uint32_t* bounds_ = nullptr;
  std::uint32_t rows_ = 0;
  std::uint32_t distinct_ = 0;
  std::uint64_t first_text_id_ = 0;
};

template <class T>
class Slice<std::optional<T>> : public detail::Indexed<Slice<std::optional<T>>> {
 public:
  Slice() = default;
  Slice(const char* chunk, std::size_t column, std::uint32_t rows, std::uint64_t first_text_id)
      : values_(chunk, column, rows, first_text_id) {
    const std::uint32_t nulls = detail::array_at<abi::ChunkColumn>(chunk, 0)[column].nulls;
    if (nulls != 0) nulls_ = chunk + nulls;
  }

  std::size_t size() const { return values_.size(); }
  auto operator[](std::size_t row) const {
    return nulls_ != nullptr && nulls_[row] != 0 ? std::nullopt : std::optional(values_[row]);
  }

 private:
  Slice<T> values_;
  const char* nulls_ = nullptr;
};

}  // namespace tallyhost
