#include "shard/tree/shortlist.h"

#include "partial/quick_hash.h"

// Highway compiles the part of this file in HWY_NAMESPACE once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "shard/tree/shortlist.cc"
#include <hwy/foreach_target.h>
// The order of these two matters.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace th::slices::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

void find_buckets(const abi::Ints& keys, int shift, std::uint16_t* buckets) {
  keys.visit([shift, buckets, size = keys.size()](auto key) {
    const int by = shift;
    std::uint16_t* __restrict const out = buckets;
    for (std::size_t row = 0, end = size; row < end; ++row)
      out[row] = static_cast<std::uint16_t>(Spill::hash_of(static_cast<std::int64_t>(key(row))) >> by);
  });
}

std::size_t rows_above(std::span<const std::uint16_t> buckets, const std::int64_t* gains, std::int64_t bar,
                       std::uint32_t* __restrict rows) {
  for (std::size_t row = 0; row < buckets.size(); ++row) rows[row] = gains[buckets[row]] > bar ? 1 : 0;
  const hn::ScalableTag<std::uint32_t> lanes;
  std::size_t count = 0;
  std::uint32_t row = 0;
  for (; row + hn::Lanes(lanes) <= buckets.size(); row += hn::Lanes(lanes)) {
    const auto above = hn::TestBit(hn::LoadU(lanes, rows + row), hn::Set(lanes, 1));
    hn::CompressBlendedStore(hn::Iota(lanes, 0) + hn::Set(lanes, row), above, lanes, rows + count);
    count += hn::CountTrue(lanes, above);
  }
  for (; row < buckets.size(); ++row) {
    const std::uint32_t above = rows[row];
    rows[count] = row;
    count += above;
  }
  return count;
}

std::int64_t highest_up_to(std::span<const std::int64_t> gains, std::int64_t bar) {
  std::int64_t highest = 0;
  for (const std::int64_t gain : gains) highest = std::max(highest, gain > bar ? 0 : gain);
  return highest;
}

}  // namespace th::slices::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace th::slices {
namespace {

HWY_EXPORT(find_buckets);
HWY_EXPORT(rows_above);
HWY_EXPORT(highest_up_to);

// About four entries.
constexpr std::size_t kBytesOfABucket = 64;
constexpr std::size_t kFewestBuckets = 256;
// They fit the CPU's first cache.
constexpr std::size_t kMostBuckets = 4096;

}  // namespace

Shortlist::Shortlist(std::size_t size_bytes)
    : gains_(std::bit_ceil(std::clamp(size_bytes / kBytesOfABucket, kFewestBuckets, kMostBuckets))) {
  buckets_.reserve(size_bytes / sizeof(std::int64_t));
}

void Shortlist::weigh(const abi::TallyView& tally, std::int64_t floor) {
  const std::size_t size = tally.size();
  buckets_.resize(buckets_.size() + size);
  std::uint16_t* const buckets = buckets_.data() + buckets_.size() - size;
  if (tally.header.key_kind == abi::KeyKind::integer) {
    HWY_DYNAMIC_DISPATCH(find_buckets)(tally.keys, shift(), buckets);
  } else {
    for (std::size_t row = 0; row < size; ++row)
      buckets[row] = static_cast<std::uint16_t>(quick_hash(tally.bytes_key(row)) >> shift());
  }
  const auto add = [&](auto doubt) {
    tally.columns[0].values.visit([=, gains = gains_.data()](auto score) {
      for (std::size_t row = 0; row < size; ++row) {
        const auto upper =
            std::clamp(static_cast<std::int64_t>(score(row)), -kFull, +kFull) + static_cast<std::int64_t>(doubt(row));
        std::int64_t& gain = gains[buckets[row]];
        gain = std::min(gain + std::max<std::int64_t>(upper - floor, 0), +kFull);
      }
    });
  };
  floor != 0 ? tally.columns.back().values.visit(add) : add([](std::size_t /*row*/) { return 0; });
}

std::uint64_t Shortlist::hash_of(const KeySet& keys, std::uint32_t key) {
  return keys.kind() == abi::KeyKind::integer ? Spill::hash_of(keys.integer(key)) : quick_hash(keys.text(key));
}

void Shortlist::weigh(Spill::Leader leader) {
  for (std::uint64_t bucket = leader.first_hash >> shift(); bucket <= leader.last_hash >> shift(); ++bucket)
    gains_[bucket] = std::min(gains_[bucket] + std::clamp<std::int64_t>(leader.sum, 0, kFull), kFull);
}

std::int64_t Shortlist::choose(std::uint32_t count) {
  bar_ = std::min(bar_for(gains_, count), kMostBar);
  // If there is room for all that gain anything, there is no need to leave any key out.
  if (bar_ == 0) bar_ = -1;
  return HWY_DYNAMIC_DISPATCH(highest_up_to)(gains_, bar_);
}

std::span<const std::uint32_t> Shortlist::pick(std::size_t rows) {
  picked_.resize(std::max(picked_.size(), rows));
  const std::span buckets = std::span(buckets_).subspan(std::exchange(passed_, passed_ + rows), rows);
  return {picked_.data(), HWY_DYNAMIC_DISPATCH(rows_above)(buckets, gains_.data(), bar_, picked_.data())};
}

}  // namespace th::slices
#endif
