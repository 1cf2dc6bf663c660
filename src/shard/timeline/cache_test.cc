#include "shard/timeline/cache.h"

#include <gtest/gtest.h>

#include "base/limits.h"
#include "fake/world.h"

namespace th::timeline {
namespace {

// Nine of its entries fit, with their keys.
class TimelineCache : public testing::Test {
 protected:
  static constexpr std::uint64_t kEntryBytes = 100_KiB;
  static constexpr std::uint64_t kBoundBytes = 10 * kEntryBytes;

  TimelineCache() { world.limits().partial_cache_bytes = kBoundBytes; }

  void put(std::uint64_t timeline, Cache::Entry entry = {.size_bytes = kEntryBytes}) {
    world.run_for(1ms);
    cache.put({timeline}, std::move(entry));
  }
  bool has(std::uint64_t timeline) const { return !cache.find({timeline}).empty(); }

  fake::World world{1};
  Cache cache{world.boot(NodeId(1))};
};

TEST_F(TimelineCache, StaysWithinItsBoundAndKeepsTheLatest) {
  for (std::uint64_t timeline = 1; timeline <= 100; ++timeline) {
    put(timeline);
    EXPECT_LE(cache.size_bytes(), kBoundBytes);
  }
  put(101, {.size_bytes = kBoundBytes});
  for (std::uint64_t timeline = 1; timeline <= 101; ++timeline)
    EXPECT_EQ(has(timeline), timeline >= 92 && timeline <= 100) << timeline;
}

TEST_F(TimelineCache, AFloodEvictsOnlyWhatItsOwnPrincipalHasUsedOnce) {
  put(1, {.size_bytes = kEntryBytes, .payer = PrincipalId(1)});
  put(2, {.size_bytes = kEntryBytes, .payer = PrincipalId(2), .is_proven = true});
  for (std::uint64_t timeline = 3; timeline <= 100; ++timeline)
    put(timeline, {.size_bytes = kEntryBytes, .payer = PrincipalId(2)});
  EXPECT_TRUE(has(1));
  EXPECT_TRUE(has(2));
  EXPECT_FALSE(has(3));
}

TEST_F(TimelineCache, HoldsNothingThatIsIdleOrHasEnded) {
  put(1, {.size_bytes = kEntryBytes, .idle_life = 1min});
  put(2, {.size_bytes = kEntryBytes, .idle_life = 1h});
  world.run_for(2min);
  cache.tidy([](std::uint64_t) { return false; });
  EXPECT_FALSE(has(1));
  EXPECT_TRUE(has(2));
  cache.tidy([](std::uint64_t timeline) { return timeline == 2; });
  EXPECT_EQ(cache.size_bytes(), 0);
}

}  // namespace
}  // namespace th::timeline
