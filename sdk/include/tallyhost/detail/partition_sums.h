#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "tallyhost/detail/key_index.h"
#include "tallyhost/detail/screen.h"

namespace tallyhost::detail {

// Sums by integer key for one partition after another, when only sums that reach a bar matter. It stands in front of a
// tally's map, as DenseSums does.
//
// A slot's word is (sum - bar) * 256 + stamp. Each partition has a new stamp, so nothing is ever cleared, and a sum
// that crosses the bar changes sign and is noted then, so the table is seldom scanned. Once there is a bar, a Screen
// keeps most rows away from the table.
class PartitionSums {
 public:
  // False, having added nothing, if the sums might not fit a word.
  template <class Key, class Value, class Spill>
  bool add(std::size_t count, Key key, Value value, Spill /*spill*/) {
    std::uint64_t magnitudes = 0;
#pragma clang loop vectorize(enable) interleave_count(8)
    for (std::size_t i = 0; i < count; ++i) magnitudes |= static_cast<std::uint64_t>(value(i)) + kLargestValue;
    if (magnitudes >= 2 * kLargestValue || rows_ + count > kMostRows) return false;
    rows_ += count;
    if (screening_ && rows_ <= Screen::kMostRows) {
      screen_.hold(count, key, value);
    } else {
      release_screen();
      insert(count, key, value);
    }
    return true;
  }

  // Calls spill(key, sum) for every key and empties the table. It takes no more rows of this partition.
  template <class Spill>
  void drain(Spill spill) {
    release_screen();
    rows_ = kMostRows;
    if (live_ == 0) return;
    std::array<std::uint32_t, kBlock> places{};
    for (std::size_t first = 0; first < slots_.size(); first += kBlock) {
      std::size_t found = 0;
      for (std::size_t place = first; place < first + kBlock; ++place) {
        places[found] = static_cast<std::uint32_t>(place);
        found += live(slots_[place]) ? 1 : 0;
      }
      for (std::size_t i = 0; i < found; ++i) spill(slots_[places[i]].key, sum_of(slots_[places[i]]));
    }
    empty();
  }

  // Calls visit(key, sum) for each key whose sum reached the bar, and perhaps others, then empties the table.
  template <class Visit>
  void end_partition(Visit visit) {
    const bool oversized = slots_.size() > kCachedSlots && slots_.size() > 64 * rows_;
    if (screen_.size() != 0) {
      const std::size_t held = screen_.size();
      screen_.drop_below(bar_);
      screen_credit_ += static_cast<std::int64_t>(held / 2) - static_cast<std::int64_t>(screen_.size());
      release_screen();
    }
    screening_ = rows_ <= Screen::kMostRows && screen_credit_ >= 0;
    if (bar_ == 0 || crossings_ > kMostCrossings) {
      drain(visit);
    } else {
      const std::span keys(crossed_.data(), crossings_);
      std::ranges::partial_sort(keys, keys.end());  // A fraction of the code of sort().
      for (const std::int64_t key : std::span(keys.begin(), std::ranges::unique(keys).begin())) {
        visit(key, sum_of(slot_of(key)));
      }
      empty();
    }
    if (oversized) slots_.clear();
    rows_ = 0;
  }

  // Only between partitions.
  void set_bar(std::int64_t bar) {
    bar_ = std::clamp<std::int64_t>(bar, 0, kLargestSum);
    screening_ = screening_ && bar_ > 0;
  }

 private:
  struct Slot {
    std::int64_t key = 0;
    std::int64_t word = 0;
  };

  static constexpr std::uint64_t kLargestValue = std::uint64_t{1} << 33;
  static constexpr std::size_t kMostRows = std::size_t{1} << 20;
  static constexpr std::int64_t kLargestSum = kLargestValue * kMostRows;
  static constexpr std::size_t kMostCrossings = 256;
  static constexpr std::size_t kCachedSlots = 32768;
  static constexpr std::size_t kBlock = 256;
  static constexpr std::size_t kBatchRows = 2048;
  static constexpr std::int64_t kStamps = 256;

  bool live(const Slot& slot) const { return (slot.word & (kStamps - 1)) == stamp_; }
  static std::size_t home(std::int64_t key, std::uint64_t shift) {
    return static_cast<std::size_t>(QuickHash{}(key) >> shift);
  }

  std::int64_t sum_of(const Slot& slot) const { return (slot.word >> 8) + bar_; }

  void empty() {
    crossings_ = 0;
    live_ = 0;
    if (++stamp_ < kStamps) return;
    std::ranges::fill(slots_, Slot{});
    stamp_ = 1;
  }

  Slot& slot_of(std::int64_t key) {
    std::size_t place = home(key, shift_);
    while (live(slots_[place]) && slots_[place].key != key) place = (place + 1) & (slots_.size() - 1);
    return slots_[place];
  }

  void release_screen() {
    for (std::size_t first = 0; first < screen_.size(); first += kBatchRows) {
      const auto key = [keys = screen_.keys() + first](std::size_t i) { return keys[i]; };
      const auto value = [values = screen_.values() + first](std::size_t i) { return values[i]; };
      insert(std::min(kBatchRows, screen_.size() - first), key, value);
    }
    screen_.clear();
  }

  template <class Key, class Value>
  void insert(std::size_t count, Key key, Value value) {
    if (2 * (live_ + count) > slots_.size()) grow((live_ < kCachedSlots ? 3 : 2) * (live_ + count));
    add_small(count, key, value);
    // Collisions cost more than anything else here, so the table gets sparser as the rows pay for it.
    unpaid_rows_ += count;
    const bool crowded = 8 * live_ > slots_.size() && slots_.size() < kCachedSlots;
    if (crowded && unpaid_rows_ > 2 * slots_.size()) grow(slots_.size() + 1);
  }

  // No branch depends on whether a key is new, which no processor can predict.
  template <class Key, class Value>
  [[gnu::noinline]] void add_small(std::size_t count, Key key, Value value) {
    Slot* const slots = slots_.data();
    const std::uint64_t shift = shift_;
    const std::size_t mask = slots_.size() - 1;
    const std::int64_t stamp = stamp_;
    const std::int64_t fresh = stamp - bar_ * kStamps;
    std::int64_t repeats = 0;
    for (std::size_t i = 0; i < count; ++i) {
      const std::int64_t wanted = key(i);
      std::size_t place = home(wanted, shift);
      std::int64_t live = 0;
      for (;; place = (place + 1) & mask) {
        // All ones or all zeros. Any shift from 8 up will do, and with a constant the compiler would branch on it.
        live = (((slots[place].word ^ stamp) & (kStamps - 1)) - 1) >> shift;
        if (((slots[place].key ^ wanted) & live) == 0) [[likely]] {
          break;
        }
      }
      const std::int64_t before = fresh ^ ((slots[place].word ^ fresh) & live);
      const std::int64_t after = before + value(i) * kStamps;
      slots[place] = {wanted, after};
      repeats -= live;
      if ((before & ~after) < 0) [[unlikely]] {
        crossed_[crossings_++ % kMostCrossings] = wanted;
      }
    }
    live_ += count - static_cast<std::size_t>(repeats);
  }

  [[gnu::noinline]] void grow(std::size_t slots) {
    const std::size_t size = std::bit_ceil(std::max(slots, kBlock));
    unpaid_rows_ = 0;
    const std::vector<Slot> old = std::exchange(slots_, std::vector<Slot>(size));
    shift_ = static_cast<std::uint8_t>(64 - std::countr_zero(size));
    for (const Slot& slot : old) {
      if (live(slot)) slot_of(slot.key) = slot;
    }
  }

  Screen screen_;
  bool screening_ = false;
  std::int64_t screen_credit_ = Screen::kMostRows;  // Runs out if the screen lets most rows through.

  std::vector<Slot> slots_;
  std::array<std::int64_t, kMostCrossings> crossed_{};  // Keys, some more than once.
  std::size_t crossings_ = 0;
  std::int64_t bar_ = 0;  // Zero while every key matters.
  std::int64_t stamp_ = 1;
  std::size_t live_ = 0;
  std::size_t rows_ = 0;  // Of this partition.
  std::size_t unpaid_rows_ = 0;
  std::uint8_t shift_ = 0;
};

}  // namespace tallyhost::detail
