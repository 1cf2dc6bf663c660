#include "shard/tree/leading.h"

#include <bit>
#include <cmath>

// Highway compiles the part of this file in HWY_NAMESPACE once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "shard/tree/leading.cc"
#include <hwy/foreach_target.h>
// The order of these two matters.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace th::slices::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Moves the keys that rank above the bar to the front, with their ranks, and returns how many they are.
HWY_INLINE std::size_t keep_above(std::int32_t bar, const std::int32_t* keys, std::size_t size, std::int32_t* ranks,
                                  std::int32_t* kept) {
  const hn::CappedTag<std::int32_t, 16> lanes;
  std::size_t count = 0;
  std::size_t at = 0;
  for (; at + hn::Lanes(lanes) <= size; at += hn::Lanes(lanes)) {
    const auto some = hn::LoadU(lanes, ranks + at);
    const auto above = hn::Gt(some, hn::Set(lanes, bar));
    hn::StoreU(hn::Compress(hn::LoadU(lanes, keys + at), above), lanes, kept + count);
    hn::StoreU(hn::Compress(some, above), lanes, ranks + count);
    count += hn::CountTrue(lanes, above);
  }
  for (; at < size; ++at) {
    kept[count] = keys[at];
    ranks[count] = ranks[at];
    count += ranks[at] > bar ? 1 : 0;
  }
  return count;
}

// A score's rank is the bits of its float, which sort as positive scores do. It finds the bar by bisection, and drops
// the keys that are surely below it on the way, so that all steps together look at each key about three times.
// Returns the bar, and how many keys are above it.
std::pair<std::int32_t, std::size_t> find_leading(std::span<const std::uint32_t> all, const std::int64_t* scores,
                                                  std::uint32_t count, std::int32_t* __restrict ranks,
                                                  std::int32_t* kept) {
  constexpr std::int32_t kFinest = 1 << 17;
  const auto* keys = reinterpret_cast<const std::int32_t*>(all.data());
  std::size_t size = all.size();
  std::int32_t low = std::bit_cast<std::int32_t>(0.25F);
  std::int32_t high = std::bit_cast<std::int32_t>(0.5F);
  for (std::size_t at = 0; at < size; ++at) {
    ranks[at] = std::bit_cast<std::int32_t>(static_cast<float>(scores[keys[at]]));
    high = std::max(high, ranks[at]);
  }
  while (high - low > kFinest) {
    const std::int32_t bar = high - (high - low) / (size > 8 * std::size_t{count} ? 3 : 2);
    std::uint32_t above = 0;
    for (std::size_t at = 0; at < size; ++at) above += ranks[at] > bar ? 1 : 0;
    (above > count ? low : high) = bar;
    if (above <= count || above > size / 2) continue;
    size = keep_above(bar, keys, size, ranks, kept);
    keys = kept;
  }
  return {high, keep_above(high, keys, size, ranks, kept)};
}

}  // namespace th::slices::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace th::slices {
namespace {
HWY_EXPORT(find_leading);
}

std::int64_t append_leading(std::span<const std::uint32_t> keys, std::span<const std::int64_t> scores,
                            std::uint32_t count, TallyRows& leading) {
  const auto scratch = std::make_unique_for_overwrite<std::int32_t[]>(2 * keys.size());
  std::int32_t* const kept = scratch.get() + keys.size();
  const auto [bar, size] = HWY_DYNAMIC_DISPATCH(find_leading)(keys, scores.data(), count, scratch.get(), kept);
  leading.insert(leading.end(), kept, kept + size);
  // A score that was rounded to the bar or less is below the next float.
  return static_cast<std::int64_t>(std::ceil(std::bit_cast<float>(bar + 1)));
}

}  // namespace th::slices
#endif
