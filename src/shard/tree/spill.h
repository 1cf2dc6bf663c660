#pragma once

#include <array>

#include "sandbox/columns.h"
#include "tallyhost/detail/key_index.h"

namespace th::slices {

// Spares a top that is abridged already the rows of keys that cannot be exact anyway. It bounds them instead, by the
// sums of their gains in buckets by hash. That takes a fifth of the time of tallying them and dropping them again. Keys
// that are chosen to collide only raise the bound. One thread.
class Spill {
 public:
  // The rows that gain more than `most_gain` are kept, and so are those of the keys that keep() is given first.
  explicit Spill(std::int64_t most_gain);
  void keep(std::int64_t key) { sieve_.bits[Sieve::bit_of(key) / 64] |= std::uint64_t{1} << (Sieve::bit_of(key) % 64); }

  struct Rows {
    std::span<const std::int64_t> keys;
    std::span<const std::int64_t> values;
  };
  // Returns the rows that are kept, which last until the next call.
  Rows sift(Rows rows);

  // No key has gained more from the other rows. It is 0 only if there were none.
  std::int64_t bound() const;

  // The rest of what is public is for the vector loop.

  // They stay in the CPU's first cache. The rows of two leaves then put eight into each.
  static constexpr std::size_t kBuckets = 2048;

  struct Sieve {
    // With 250 exact keys, one other key in 60 is kept as well.
    static constexpr int kBits = 14;
    static std::uint64_t bit_of(std::int64_t key) {
      return static_cast<std::uint64_t>(key) * tallyhost::detail::QuickHash::kOdd >> (64 - kBits);
    }

    std::int64_t most_gain;
    std::array<std::uint64_t, (1 << kBits) / 64> bits{};
  };
  struct Parted {
    std::array<std::int64_t, Emitted::kMostRows> keys;
    std::array<std::int64_t, Emitted::kMostRows> values;
    std::array<std::int64_t, Emitted::kMostRows> spilt;  // A row's gain times kBuckets, plus its bucket.
  };

 private:
  Sieve sieve_;
  std::uint64_t spilt_rows_ = 0;
  std::array<std::int64_t, kBuckets> gains_{};
  Parted parted_;
};

}  // namespace th::slices
