#include "shard/tree/spill.h"

#include <algorithm>

#include "base/check.h"
#include "partial/column_loops.h"
#include "tallyhost/detail/key_index.h"

namespace th::slices {
namespace {

// No bucket overflows within these two.
constexpr std::int64_t kMostGain = std::int64_t{1} << 38;
constexpr std::uint64_t kMostSpiltRows = std::uint64_t{1} << 24;

std::uint64_t hash_of(std::int64_t key) { return static_cast<std::uint64_t>(key) * tallyhost::detail::QuickHash::kOdd; }

}  // namespace

Spill::Spill(const KeySet& kept, Sign sign, std::int64_t most_gain)
    : sign_(sign == Sign::added ? 1 : -1), most_gain_(std::min(most_gain, kMostGain)) {
  for (const std::int64_t key : kept.integers()) {
    const std::uint64_t bit = hash_of(key) >> (64 - kSieveBits);
    sieve_[bit / 64] |= std::uint64_t{1} << (bit % 64);
  }
}

// Without a branch, since whether a row is kept is a coin toss.
Spill::Rows Spill::sift(Rows rows) {
  TH_CHECK(rows.keys.size() == rows.values.size() && rows.keys.size() <= keys_.size());
  if (spilt_rows_ > kMostSpiltRows) return rows;
  const auto [sign, most_gain] = std::pair(sign_, most_gain_);
  std::size_t count = 0;
  for (std::size_t row = 0; row < rows.keys.size(); ++row) {
    const std::int64_t key = keys_[count] = rows.keys[row];
    const std::int64_t value = values_[count] = rows.values[row];
    const std::uint64_t bit = hash_of(key) >> (64 - kSieveBits);
    const std::int64_t gain = std::max(value, -INT64_MAX) * sign;
    const std::int64_t kept =
        static_cast<std::int64_t>(sieve_[bit / 64] >> (bit % 64) & 1) | std::int64_t{gain > most_gain};
    gains_[bit % kBuckets] += gain & ~(gain >> 63) & (kept - 1);
    count += kept;
  }
  spilt_rows_ += rows.keys.size() - count;
  return {std::span(keys_).first(count), std::span(values_).first(count)};
}

std::int64_t Spill::bound() const {
  return spilt_rows_ == 0 ? 0 : std::max<std::int64_t>(extremes_of(gains_).highest, 1);
}

}  // namespace th::slices
