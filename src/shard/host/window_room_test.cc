#include "shard/host/window_room.h"

#include <gtest/gtest.h>

namespace th {
namespace {

class Windows : public testing::Test {
 protected:
  Windows() {
    account_.set_bound(512_MiB, [] {});
  }

  // As a scan of the order would.
  Result<> scan(const WindowRoom& room, std::uint64_t size_bytes) {
    const auto holder = std::make_shared<MemoryAccount::Holder>(room.holder());
    const MemoryAccount::Scope scope(holder);
    return MemoryAccount::Lease(account_).grow_to(size_bytes);
  }

  std::optional<Code> refusal_of_scan(std::uint64_t size_bytes) {
    const Result<> outcome = scan(room_, size_bytes);
    return outcome ? std::nullopt : std::optional(outcome.error().code);
  }

  MemoryAccount account_;
  WindowRoom::Turns turns_;
  WindowRoom room_{turns_, Instant(10s), nullptr, account_};
};

TEST_F(Windows, ALoneOrderKeepsItsWindowsHoweverLittleRoomIsLeft) {
  account_.review([] { return 200_MiB; });
  room_.hold(200_MiB);
  EXPECT_TRUE(room_.reserve(8, 12).has_value());
  EXPECT_EQ(account_.leased_bytes(), 200_MiB);
}

TEST_F(Windows, ALoneOrderThatOutgrowsTheNodeIsRefusedForGoodHoweverLittleRoomIsLeft) {
  account_.review([] { return 200_MiB; });
  room_.hold(300_MiB);
  EXPECT_TRUE(refusal_of_scan(60_MiB) == Code::budget);
}

TEST_F(Windows, SmallWindowsMakeNoRefusalFinal) {
  room_.hold(10_MiB);
  account_.review([] { return 400_MiB; });
  EXPECT_TRUE(refusal_of_scan(100_MiB) == Code::unavailable);
}

TEST_F(Windows, AScanDoesNotWaitForWhatItsOrderHasReserved) {
  room_.hold(20_MiB);
  ASSERT_TRUE(room_.reserve(3, 12).has_value());
  account_.review([] { return 170_MiB; });
  EXPECT_TRUE(scan(room_, 60_MiB).has_value());
}

TEST_F(Windows, AScanIsRefusedForGoodOnlyForItsOwnWindows) {
  room_.hold(200_MiB);
  EXPECT_TRUE(scan(room_, 150_MiB).has_value());
  EXPECT_TRUE(refusal_of_scan(160_MiB) == Code::budget);
  MemoryAccount::Lease other_work(account_);
  ASSERT_TRUE(other_work.grow_to(40_MiB).has_value());
  EXPECT_TRUE(refusal_of_scan(150_MiB) == Code::unavailable);
  EXPECT_TRUE(refusal_of_scan(160_MiB) == Code::budget);
}

TEST_F(Windows, OrdersTakeTurnsByWhatTheyWillNeed) {
  WindowRoom second(turns_, Instant(11s), nullptr, account_);
  room_.hold(10_MiB);
  second.hold(10_MiB);
  ASSERT_TRUE(room_.reserve(1, 8).has_value());
  EXPECT_FALSE(second.reserve(1, 8).has_value());
  second.hold(0);
  room_.release();
  EXPECT_TRUE(second.reserve(0, 8).has_value());
}

TEST_F(Windows, NewOrdersDoNotPassAnEarlierOneThatWasRefused) {
  MemoryAccount::Lease other_work(account_);
  other_work.count(100_MiB);
  ASSERT_TRUE(refusal_of_scan(250_MiB) == Code::unavailable);
  room_.note_refusal();
  ASSERT_FALSE(room_.reserve(0, 2).has_value());
  for (const Duration deadline : {9s, 11s}) {
    WindowRoom other(turns_, Instant(deadline), nullptr, account_);
    other.hold(2_MiB);
    EXPECT_EQ(other.reserve(1, 8).has_value(), deadline < 10s);
    other.release();
  }
}

TEST_F(Windows, ALaterCallGivesUpWhatAnEarlierOneWaitsFor) {
  const auto call = std::make_shared<MemoryAccount::Holder>();
  WindowRoom later(turns_, Instant(11s), call, account_);
  MemoryAccount::Lease kept(account_);
  {
    const MemoryAccount::Scope scope(call);
    kept.count(150_MiB);
  }
  EXPECT_FALSE(later.must_give_way());
  ASSERT_TRUE(refusal_of_scan(200_MiB) == Code::unavailable);
  room_.note_refusal();
  EXPECT_FALSE(room_.reserve(0, 2).has_value());
  EXPECT_TRUE(later.must_give_way());
  EXPECT_FALSE(room_.must_give_way());
  kept.shrink_to(0);
  EXPECT_TRUE(room_.reserve(0, 2).has_value());
}

}  // namespace
}  // namespace th
