#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "tallyhost/abi/partial.h"
#include "tallyhost/detail/emit.h"

namespace tallyhost::detail {

// A sparse column of sums, whose memory follows the values that were added and not the distance between their indexes.
// A Cell is a std::int64_t for counts, or an abi::Wide for sums that may overflow one.
//
// Sums lie in one dense run of indexes, where adding is a single step. An addition outside the run is a *miss*. Each
// miss pays for a few more cells, and is listed as a *stray* until the misses have paid for a run that reaches it. For
// example, the indexes 3 and 900 are two strays, but a thousand additions between them end up in a run of 898 cells.
template <class Cell>
class Counters {
 public:
  static constexpr abi::ColumnHeader kColumn{abi::Merge::sum, true};

  // In a remote measure (emit.h), this is its first member.
  [[gnu::always_inline]] void add(std::int32_t index, std::int64_t amount) {
    is_remote(this) ? detail::emit(this, index, amount) : increase(at(index), amount);
  }

  // Calls emit(index, value) for each sum that is not zero, in ascending order.
  template <class Emit>
  void entries(Emit&& emit) const {
    check_readable(this);
    if (!are_strays_sorted() && TurnHeap::current() != nullptr) {
      const Counters own = *this;  // This may be a global, to which row() and key() cannot write.
      own.sort_strays();
      return own.entries(emit);
    }
    const auto give = [&](std::int32_t index, Cell sum) {
      if (sum != Cell{}) emit(index, abi::Wide{sum});
    };
    if (strays_.size() > 1) sort_strays();
    auto stray = strays_.begin();
    for (; stray != strays_.end() && stray->index < first_; ++stray) give(stray->index, stray->sum);
    for (std::size_t i = 0; i < run_.size(); ++i) give(first_ + static_cast<std::int32_t>(i), run_[i]);
    for (; stray != strays_.end(); ++stray) give(stray->index, stray->sum);
  }
  // The index has no sum yet.
  void set_entry(std::int32_t index, abi::Wide value) {
    if constexpr (std::is_same_v<Cell, abi::Wide>) {
      at(index) = value;
    } else {
      at(index) = value.low;
    }
  }

 private:
  // The first misses pay for this many cells each, since clearing and reading them is no dearer than sorting one stray.
  static constexpr std::size_t kCellsAMiss = 16;
  // Those misses pay for the 4,096 buckets of 64 powers of two, which hold any integers. Later ones pay for one cell.
  static constexpr std::size_t kFirstMisses = 4096 / kCellsAMiss;

  struct Stray {
    Cell sum;
    std::int32_t index;
  };

  static void increase(std::int64_t& sum, std::int64_t amount) { sum += amount; }
  static void increase(abi::Wide& sum, auto amount) { sum.add(amount); }

  // A cell of the run, or that of a new stray.
  Cell& at(std::int32_t index) {
    const auto place = static_cast<std::size_t>(index - first_);
    if (place >= run_.size()) [[unlikely]] {
      return miss(index);
    }
    return run_[place];
  }

  [[gnu::noinline]] Cell& miss(std::int32_t index) {
    ++misses_;
    if (strays_.size() == strays_.capacity()) {
      if (take_in(index)) return run_[static_cast<std::size_t>(index - first_)];
      if (strays_.size() >= kFirstMisses) sort_strays();
      strays_.reserve(std::max<std::size_t>(2 * strays_.size(), 4));
    }
    strays_.push_back({Cell{}, index});
    return strays_.back().sum;
  }

  // Widens the run over all strays and `index`, if the misses have paid for that.
  bool take_in(std::int32_t index) {
    if (run_.empty()) first_ = index;
    std::int32_t lowest = std::min(first_, index);
    std::int32_t highest = std::max(first_ + static_cast<std::int32_t>(run_.size()) - 1, index);
    for (const Stray& stray : strays_) {
      lowest = std::min(lowest, stray.index);
      highest = std::max(highest, stray.index);
    }
    if (static_cast<std::size_t>(highest - lowest) >= std::min(misses_, kFirstMisses) * kCellsAMiss + misses_) {
      return false;
    }
    if (lowest < first_) {
      const std::size_t more = std::max(static_cast<std::size_t>(first_ - lowest), run_.size() / 2);
      run_.insert(run_.begin(), more, Cell{});
      first_ -= static_cast<std::int32_t>(more);
    }
    run_.resize(static_cast<std::size_t>(highest - first_) + 1);
    for (const Stray& stray : strays_) increase(run_[static_cast<std::size_t>(stray.index - first_)], stray.sum);
    strays_ = std::vector<Stray>();
    return true;
  }

  bool are_strays_sorted() const {
    return std::ranges::adjacent_find(strays_, std::greater_equal<>(), &Stray::index) == strays_.end();
  }

  // Leaves one stray for each index, in ascending order.
  [[gnu::noinline]] void sort_strays() const {
    if (are_strays_sorted()) return;
    std::ranges::sort(strays_, {}, &Stray::index);
    auto last = strays_.begin();
    for (auto next = last + 1; next != strays_.end(); ++next) {
      if (next->index == last->index) {
        increase(last->sum, next->sum);
      } else {
        *++last = *next;
      }
    }
    strays_.erase(last + 1, strays_.end());
  }

  std::vector<Cell> run_;
  std::int32_t first_ = 0;  // The index of the run's first cell.
  std::size_t misses_ = 0;
  mutable std::vector<Stray> strays_;  // All outside the run, in any order and with repeats.
};

}  // namespace tallyhost::detail
