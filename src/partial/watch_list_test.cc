#include "partial/watch_list.h"

#include <gtest/gtest.h>

#include <random>

#include "partial/key_set.h"

namespace th {
namespace {

Bytes list_of(const std::vector<std::int64_t>& keys) {
  Bytes bytes;
  TallyWriter(1, {&bytes}).tally({}, 0, keys.size(), [&](std::size_t at) { return keys[at]; }, {});
  return bytes;
}

TEST(WatchList, GivesWatchedKeysTheirOwnSlotsAndAllOthersTheirBuckets) {
  for (const std::uint32_t size : {0U, 1U, 2U, 5U, 256U, 257U, WatchList::kMostKeys}) {
    for (const std::uint64_t stride : {std::uint64_t{1}, std::uint64_t{1} << 48, std::uint64_t{0x2545f4914f6cdd1d}}) {
      std::vector<std::int64_t> keys(2 * size + 9);
      for (std::size_t at = 0; at < keys.size(); ++at) keys[at] = static_cast<std::int64_t>((at - size / 2) * stride);
      const std::uint32_t bits = size % 11;
      const WatchList list = WatchList::make(list_of({keys.begin(), keys.begin() + size}), bits).value();
      TallyRows slots(keys.size());
      list.place(keys, slots.data());
      for (std::uint32_t at = 0; at < keys.size(); ++at)
        ASSERT_EQ(slots[at], at < size ? at : size + bucket_of(keys[at], bits)) << size << ' ' << stride;
    }
  }
}

TEST(WatchList, PlacesByteKeys) {
  KeySet keys(abi::KeyKind::bytes);
  for (const std::string_view key : {"a", "", "a longer key"}) keys.insert(key);
  const WatchList list = WatchList::make(keys.encode(first_rows(3)), 4).value();
  TallyRows slots(3);
  list.place(std::array<std::string_view, 3>{"", "b", "a longer key"}, slots.data());
  EXPECT_EQ(slots, (TallyRows{1, 3 + bucket_of(id_of("b"), 4), 2}));
}

// Hosts of different releases add their buckets up, and files keep them.
TEST(WatchList, BucketsAreFixedAndNest) {
  EXPECT_EQ(bucket_of(1, 16), 0x9e37);
  EXPECT_EQ(id_of("key"), static_cast<std::int64_t>(checksum("key")));
  for (std::uint32_t bits = 0; bits < kMostBucketBits; ++bits)
    EXPECT_EQ(bucket_of(-77, bits + 1) / 2, bucket_of(-77, bits));
}

TEST(WatchList, RefusesBadLists) {
  EXPECT_FALSE(WatchList::make(list_of({4, 5, 4}), 3));
  EXPECT_FALSE(WatchList::make(list_of({4}), kMostBucketBits + 1));
  EXPECT_FALSE(WatchList::make("", 3));
  EXPECT_FALSE(WatchList::make("junk", 3));
}

}  // namespace
}  // namespace th
