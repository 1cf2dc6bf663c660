#include "shard/tree/spill.h"

#include <algorithm>

#include "base/check.h"
#include "partial/column_loops.h"

// Highway compiles the part of this file in HWY_NAMESPACE once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "shard/tree/spill.cc"
#include <hwy/foreach_target.h>
// The order of these two matters.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace th::slices::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Without a branch, since whether a row is kept is a coin toss. Returns how many are.
std::size_t part_rows(Spill::Rows rows, const Spill::Sieve& __restrict sieve, Spill::Parted& __restrict parted) {
  constexpr std::int64_t kKept = -1;
  const std::int64_t* const keys = rows.keys.data();
  const std::int64_t* const values = rows.values.data();
  const std::uint64_t* const bits = sieve.bits.data();
  std::int64_t* const spilt = parted.spilt.data();
  const std::size_t size = rows.keys.size();
  const std::int64_t most_gain = sieve.most_gain;
  for (std::size_t row = 0; row < size; ++row) {
    const std::uint64_t bit = Spill::Sieve::bit_of(keys[row]);
    const std::int64_t gain = values[row];
    const auto kept = static_cast<std::int64_t>(bits[bit / 64] >> (bit % 64) & 1) | std::int64_t{gain > most_gain};
    spilt[row] =
        static_cast<std::int64_t>(std::max<std::int64_t>(gain, 0) * Spill::kBuckets + bit % Spill::kBuckets) | -kept;
  }
  const hn::ScalableTag<std::int64_t> lanes;
  std::size_t count = 0;
  std::size_t row = 0;
  for (; row + hn::Lanes(lanes) <= size; row += hn::Lanes(lanes)) {
    const auto marks = hn::LoadU(lanes, spilt + row);
    const auto kept = hn::Eq(marks, hn::Set(lanes, kKept));
    hn::StoreU(hn::Compress(hn::LoadU(lanes, keys + row), kept), lanes, &parted.keys[count]);
    hn::StoreU(hn::Compress(hn::LoadU(lanes, values + row), kept), lanes, &parted.values[count]);
    hn::StoreU(hn::Compress(marks, hn::Not(kept)), lanes, spilt + row - count);
    count += hn::CountTrue(lanes, kept);
  }
  for (; row < size; ++row) {
    parted.keys[count] = keys[row];
    parted.values[count] = values[row];
    spilt[row - count] = spilt[row];
    count += spilt[row] == kKept ? 1 : 0;
  }
  return count;
}

}  // namespace th::slices::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace th::slices {
namespace {

HWY_EXPORT(part_rows);

// No bucket overflows within these two.
constexpr std::int64_t kMostGain = std::int64_t{1} << 38;
constexpr std::uint64_t kMostSpiltRows = std::uint64_t{1} << 24;

}  // namespace

Spill::Spill(std::int64_t most_gain) : sieve_{std::min(most_gain, kMostGain)} {}

Spill::Rows Spill::sift(Rows rows) {
  TH_CHECK(rows.keys.size() == rows.values.size() && rows.keys.size() <= Emitted::kMostRows);
  if (spilt_rows_ > kMostSpiltRows) return rows;
  const std::size_t count = HWY_DYNAMIC_DISPATCH(part_rows)(rows, sieve_, parted_);
  for (const std::uint64_t spilt : std::span(parted_.spilt).first(rows.keys.size() - count))
    gains_[spilt % kBuckets] += static_cast<std::int64_t>(spilt / kBuckets);
  spilt_rows_ += rows.keys.size() - count;
  return {std::span(parted_.keys).first(count), std::span(parted_.values).first(count)};
}

std::int64_t Spill::bound() const {
  return spilt_rows_ == 0 ? 0 : std::max<std::int64_t>(extremes_of(gains_).highest, 1);
}

}  // namespace th::slices
#endif
