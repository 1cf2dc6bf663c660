#include "results/retention.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace th {
namespace {

CallOrder call(std::uint64_t serial) { return {Term(1), serial}; }

TEST(Retention, ASlowCallHoldsBackOnlyTheCallsAfterIt) {
  Retention retention;
  const auto age = [&](std::int64_t elapsed) { retention.age({elapsed, 60, 1000}, call(4)); };
  age(10);
  EXPECT_TRUE(retention.results.exclude(call(3)));
  age(10);
  age(49);
  EXPECT_EQ(retention.results.passed, CallOrder());
  age(1);
  EXPECT_EQ(retention.results.passed, call(2));
  age(10);
  EXPECT_EQ(retention.results.passed, call(4));
}

TEST(Retention, NoResultOrTombstoneEndsEarlyAndNoneStaysMuchLonger) {
  constexpr std::int64_t kResult = 10'000;
  constexpr std::int64_t kTombstone = 50'000;
  constexpr std::int64_t kLongestTick = 100;
  std::mt19937 random(1);
  Retention retention;
  std::map<CallOrder, std::int64_t> published;  // The clock just after the next AgeResults.
  std::map<CallOrder, std::int64_t> expired;
  CallOrder newest = call(100);
  for (int step = 0; step < 20'000; ++step) {
    const CallOrder next = call(newest.serial + 6 - random() % 10);
    const bool fresh = next > retention.results.passed && !published.contains(next);
    if (fresh) retention.results.exclude(next);
    newest = std::max(newest, next);
    retention.age({static_cast<std::int64_t>(random() % kLongestTick), kResult, kTombstone}, newest);
    const std::int64_t now = retention.clock_us;
    if (fresh) published[next] = now;

    for (auto first = published.begin(); first != published.end() && first->first <= retention.results.passed;) {
      ASSERT_GE(now - first->second, kResult);
      ASSERT_LE(now - first->second, kResult * 6 / 5);
      expired[first->first] = now;
      first = published.erase(first);
    }
    for (auto first = expired.begin(); first != expired.end() && first->first <= retention.tombstones.passed;) {
      ASSERT_GE(now - first->second, kTombstone);
      ASSERT_LE(now - first->second, kTombstone * 11 / 10);
      first = expired.erase(first);
    }
    ASSERT_LE(retention.results.rungs.size() + retention.tombstones.rungs.size(), 140);
  }
  EXPECT_GT(retention.tombstones.passed, call(1000));
}

TEST(CallIds, HaveOneSpelling) {
  const CallId id{result_group(23), Term(300), 0xabc};
  EXPECT_EQ(to_string(id), "18-12c-0000000000000abc");
  EXPECT_EQ(parse_call_id(to_string(id)), id);
  for (const char* const text : {"", "--", "18-12C-0000000000000abc", "18-012c-0000000000000abc", "18-12c-abc",
                                 "00-12c-0000000000000abc", "19-12c-0000000000000abc", "18-12c-0000000000000abc-"}) {
    EXPECT_EQ(parse_call_id(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace th
