#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "rows/column/packed.h"

namespace th::rows {

// Some rows of a block or a memory table, as a bitmap that grows when needed.
class RowSet {
 public:
  bool contains(std::uint32_t row) const { return ((word(row / 64) >> (row % 64)) & 1) != 0; }
  std::uint32_t size() const { return size_; }
  // The lowest row that is no member.
  std::uint32_t first_gap() const;
  void add(std::uint32_t row);
  // Sets with the same bytes are equal.
  std::string_view bytes() const { return {reinterpret_cast<const char*>(words_.data()), words_.size() * 8}; }

  // Clears the bits that stand for members in a mask of the run.
  void clear_from(Run run, std::uint64_t* mask) const;
  // The same for a run of places, whose rows `row_at` gives.
  template <class RowAt>
  void clear_from(Run places, std::uint64_t* mask, RowAt row_at) const {
    for (std::uint32_t first = places.begin; first < places.end; first += 64) {
      std::uint64_t bits = 0;
      for (std::uint32_t place = std::min(first + 64, places.end); place-- > first;)
        bits = bits << 1 | static_cast<std::uint64_t>(may_contain(row_at(place)));
      for (std::uint64_t left = bits; left != 0; left &= left - 1) {
        const int bit = std::countr_zero(left);
        bits ^= static_cast<std::uint64_t>(!contains(row_at(first + bit))) << bit;
      }
      *mask++ &= ~bits;
    }
  }

  // Appends `first` plus each member.
  void list(std::uint32_t first, std::vector<std::uint32_t>& rows) const;
  // Its members that the other set lacks, ascending.
  std::vector<std::uint32_t> beyond(const RowSet& other) const;
  // The lengths of the gaps between members and of the stretches of members, in turn.
  std::vector<std::uint32_t> stretches() const;
  // The reverse. False if they pass `rows`.
  bool add_stretches(std::span<const std::uint32_t> lengths, std::uint32_t rows);

 private:
  std::uint64_t word(std::size_t index) const { return index < words_.size() ? words_[index] : 0; }
  bool may_contain(std::uint32_t row) const {
    return ((used_words_[row / 64 / 64 % used_words_.size()] >> (row / 64 % 64)) & 1) != 0;
  }

  std::vector<std::uint64_t> words_;
  std::uint32_t size_ = 0;
  // A bit for each word that has a member. The rows of one key lie all over a block, and each would miss the CPU's
  // cache.
  std::array<std::uint64_t, 32> used_words_{};
};

// The deleted rows of a block or a memory table; null if there are none. Shared by versions, so changed by copying.
using DeadRows = std::shared_ptr<const RowSet>;

inline bool is_dead(const DeadRows& dead, std::uint32_t row) { return dead && dead->contains(row); }
inline std::uint32_t count_dead(const DeadRows& dead) { return dead ? dead->size() : 0; }

}  // namespace th::rows
