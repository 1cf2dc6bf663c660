#pragma once

#include <cstdint>
#include <vector>

#include "tallyhost/abi/partial.h"

namespace tallyhost::detail {

// A sparse column of sums, held as the one run of indexes that has been touched.
class Counters {
 public:
  static constexpr abi::ColumnHeader kColumn{abi::Merge::sum, true};

  void add(std::int32_t index, std::int64_t amount) { at(index).add(amount); }

  // Calls emit(index, value) for each sum that is not zero, in ascending order.
  template <class Emit>
  void entries(Emit&& emit) const {
    for (std::size_t i = 0; i < sums_.size(); ++i) {
      if (sums_[i] != abi::Wide{}) emit(first_ + static_cast<std::int32_t>(i), sums_[i]);
    }
  }
  void set_entry(std::int32_t index, abi::Wide value) { at(index) = value; }

 private:
  abi::Wide& at(std::int32_t index) {
    if (static_cast<std::size_t>(index - first_) >= sums_.size()) [[unlikely]] {
      reach(index);
    }
    return sums_[static_cast<std::size_t>(index - first_)];
  }

  void reach(std::int32_t index) {
    if (sums_.empty()) first_ = index;
    if (index >= first_) return sums_.resize(static_cast<std::size_t>(index - first_) + 1);
    const std::size_t more = std::max(static_cast<std::size_t>(first_ - index), sums_.size() / 2);
    sums_.insert(sums_.begin(), more, abi::Wide{});
    first_ -= static_cast<std::int32_t>(more);
  }

  std::vector<abi::Wide> sums_;
  std::int32_t first_ = 0;
};

}  // namespace tallyhost::detail
