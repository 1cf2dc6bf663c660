#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>

#include "tallyhost/abi/partial.h"

namespace tallyhost::detail {

// A growing array that, unlike a vector, leaves new room unwritten.
class IntList {
 public:
  bool empty() const { return size_ == 0; }
  std::size_t size() const { return size_; }
  std::int64_t operator[](std::size_t i) const { return values_[i]; }
  abi::Ints ints() const {
    return {sizeof(std::int64_t), {reinterpret_cast<const char*>(values_.get()), size_ * sizeof(std::int64_t)}};
  }

  // The caller fills the `count` places.
  std::int64_t* extend(std::size_t count) {
    if (size_ + count > capacity_) {
      capacity_ = 4 * (size_ + count);
      auto larger = std::make_unique_for_overwrite<std::int64_t[]>(capacity_);
      std::copy_n(values_.get(), size_, larger.get());
      values_ = std::move(larger);
    }
    size_ += count;
    return values_.get() + size_ - count;
  }

 private:
  std::unique_ptr<std::int64_t[]> values_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

}  // namespace tallyhost::detail
