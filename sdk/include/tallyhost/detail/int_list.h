#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "tallyhost/abi/partial.h"

namespace tallyhost::detail {

// Integers in pieces that never move and have no room to spare, since all of an instance's memory must be wiped.
class IntList {
 public:
  bool empty() const { return size_ == 0; }
  std::size_t size() const { return size_; }
  abi::IntPieces pieces() const { return {views_}; }

  // The caller fills the `count` places.
  std::int64_t* extend(std::size_t count) {
    std::int64_t* const values = owned_.emplace_back(std::make_unique_for_overwrite<std::int64_t[]>(count)).get();
    views_.emplace_back(values, count);
    size_ += count;
    return values;
  }

 private:
  std::vector<std::unique_ptr<std::int64_t[]>> owned_;
  std::vector<std::span<const std::int64_t>> views_;
  std::size_t size_ = 0;
};

}  // namespace tallyhost::detail
