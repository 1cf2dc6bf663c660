#include "call/early_retries.h"

#include <gtest/gtest.h>

namespace th {
namespace {

constexpr Instant kStart{1h};

TEST(EarlyRetries, ARetryIsEarlyUntilRetryAfterHasPassed) {
  EarlyRetries retries;
  retries.note_refusal(1, kStart);
  EXPECT_TRUE(retries.is_early(1, kStart + EarlyRetries::kRetryAfter - 1us));
  EXPECT_FALSE(retries.is_early(1, kStart + EarlyRetries::kRetryAfter));
  EXPECT_FALSE(retries.is_early(2, kStart));
}

TEST(EarlyRetries, TheLatestRefusalCounts) {
  EarlyRetries retries;
  retries.note_refusal(1, kStart);
  retries.note_refusal(1, kStart + 1500ms);
  EXPECT_TRUE(retries.is_early(1, kStart + 2s));
}

TEST(EarlyRetries, ARefusalOutlivesTheSpanInWhichItWasNoted) {
  EarlyRetries retries;
  retries.note_refusal(1, kStart);
  retries.note_refusal(2, kStart + 900ms);
  retries.note_refusal(3, kStart + 1100ms);
  EXPECT_TRUE(retries.is_early(2, kStart + 1800ms));
}

TEST(EarlyRetries, AFloodOfRefusalsForgetsTheOldest) {
  constexpr std::uint64_t kFlood = 250'000;
  EarlyRetries retries;
  for (std::uint64_t call = 1; call <= kFlood; ++call) retries.note_refusal(call, kStart);
  EXPECT_FALSE(retries.is_early(1, kStart));
  EXPECT_TRUE(retries.is_early(kFlood, kStart));
}

}  // namespace
}  // namespace th
