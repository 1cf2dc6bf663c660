#pragma once

#include <optional>
#include <vector>

#include "rows/column/packed.h"

namespace th::rows {

// The latest ranges of the order column from which rows were removed. Cheap to copy, and copies are safe from any
// thread.
class Removals {
 public:
  static constexpr std::size_t kRemembered = 256;

  // How many ranges were ever added.
  std::uint64_t count() const { return count_; }
  void add(std::span<const Range> orders);

  // Those that were added after there had been this many. Nothing if some of them are forgotten.
  std::optional<std::span<const Range>> since(std::uint64_t count) const;
  // Whether none of those touches these orders.
  bool spare(Range orders, std::uint64_t since_count) const;

 private:
  std::shared_ptr<const std::vector<Range>> latest_;
  std::uint64_t count_ = 0;
};

}  // namespace th::rows
