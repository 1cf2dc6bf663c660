#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <memory>
#include <vector>

#include "sandbox/columns.h"
#include "tallyhost/detail/key_index.h"

namespace th::slices {

// Finds the leading keys of a top's rows, and a bound for all others, without entering them all in a table.
//
// A key's hash gives it a *slot*. The first key to come there owns it, and is summed. Under Zipf's law those are most
// of the leaders, with half of the rows. The rows of other keys are *spilt*: they are set aside, and the slot only adds
// up their gains. In the end, those of the fullest slots are looked at again. Keys that are chosen to collide only cost
// time and raise the bound. One thread.
class Spill {
 public:
  struct Rows {
    std::span<const std::int64_t> keys;
    std::span<const std::int64_t> values;
  };
  // Takes up to Emitted::kMostRows at once, and the number of entries that each stands for. Keys may repeat.
  using Taker = absl::FunctionRef<void(Rows, std::span<const std::int64_t> counts)>;

  // For about this many rows.
  explicit Spill(double rows);

  // Each row counts as 1 or -1 entries. False, having done nothing, if the values are too large or the rows too many.
  bool add(Rows rows, int count);

  // The rest follow the last add().

  // The keys with these hashes have got at most this much each.
  struct Leader {
    std::uint64_t first_hash;
    std::uint64_t last_hash;
    std::int64_t sum;
  };
  // About `count` of them, which is the same at each call.
  std::span<const Leader> leaders(std::uint32_t count);

  // A few other keys are chosen with them.
  void choose(std::int64_t key) { choose({hash_of(key), hash_of(key)}); }
  void choose(Leader leader);
  bool is_chosen(std::int64_t key) const { return (chosen_[bit_of(key) / 64] >> (bit_of(key) % 64) & 1) != 0; }
  // Hands over all that the chosen keys have got. No other key's sum is above the result, which is 0 only if none has
  // got anything.
  std::int64_t hand_over(Taker take) const;

  std::uint64_t size_bytes() const { return spilt_.size() * sizeof(Page); }

  // The rest of what is public is for the vector loops.

  static constexpr std::uint64_t hash_of(std::int64_t key) {
    return static_cast<std::uint64_t>(key) * tallyhost::detail::QuickHash::kOdd;
  }
  // Room for as many rows as are read.
  struct Room {
    std::int64_t* keys;
    std::int64_t* values;
  };

 private:
  // A slot has this many bits in `chosen_`, as a power of two. With 300 chosen keys of 32,000 rows, one other key in
  // 200 is chosen with them.
  static constexpr int kFinerBits = 5;

  struct Cell {
    std::int64_t sum = 0;
    std::int64_t count = 0;
  };
  struct Page {
    static constexpr std::size_t kRows = 3 * Emitted::kMostRows;

    std::size_t size;
    int count;
    std::array<std::int64_t, kRows> keys;
    std::array<std::int64_t, kRows> values;
  };

  std::uint64_t bit_of(std::int64_t key) const { return hash_of(key) >> (shift_ - kFinerBits); }

  std::vector<std::int64_t> owners_;  // By slot, from the first batch on. The key 0 owns its own if no other does.
  const int shift_;                   // From a hash to its slot.
  std::vector<Cell> cells_;           // For each slot, that of its owner and then that of the spilt gains.
  std::vector<std::uint64_t> chosen_;
  std::vector<std::unique_ptr<Page>> spilt_;
  std::uint64_t rows_ = 0;
  std::vector<Leader> leaders_;
};

// About the lowest number, from 0 up, that at most `count` of these are above.
std::int64_t bar_for(std::span<const std::int64_t> merits, std::uint32_t count);

}  // namespace th::slices
