#include "call/early_retries.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

using testing::HasSubstr;

// Every coordinator is full of calls that wait for their hosts, and has just refused `refused` through kEntry.
class EarlyRetry : public Script {
 protected:
  static constexpr NodeId kEntry{9};
  static constexpr NodeId kOtherEntry{8};
  static constexpr std::uint64_t kRoom = 8;

  void SetUp() override {
    Script::SetUp();
    world.limits().running_calls = kRoom;
    hold("waves", is<Wave>);
    for (NodeId gateway = kGateway; is_gateway(gateway); gateway = gateway.next()) {
      for (std::uint64_t count = 0; count < kRoom; ++count) send(stage.callers.prepare({}, /*keyed=*/false), gateway);
    }
    world.run_for(20ms);
    drop("count", [this](const fake::Packet& it) {
      forwarded += is<ToCoordinator>(it) ? 1 : 0;
      return false;
    });
    refused = stage.callers.prepare({});
    ASSERT_THAT(await(send(refused, kEntry)).body, HasSubstr("overloaded"));
    ASSERT_EQ(std::exchange(forwarded, 0), 1);
  }

  void end_overload() {
    lift("waves");
    net.release();
  }

  CallNumber refused = 0;
  unsigned forwarded = 0;
};

TEST_P(EarlyRetry, IsHeldUntilItsDeadlineAtNoCostToTheCoordinator) {
  const Duration sent_at = world.elapsed();
  const HttpResponse response = await(send(refused, kEntry, 300ms));
  EXPECT_THAT(response, HasStatus(503));
  EXPECT_THAT(response.body, HasSubstr("before Retry-After"));
  EXPECT_GE(world.elapsed() - sent_at, 300ms);
  EXPECT_EQ(forwarded, 0);
}

TEST_P(EarlyRetry, GoesOnOnceTheRouteHasStoppedRefusing) {
  const Expected retry = send(refused, kEntry);
  world.run_for(100ms);
  EXPECT_EQ(forwarded, 0);
  end_overload();
  EXPECT_THAT(await(retry), HasStatus(200));
}

TEST_P(EarlyRetry, ThroughAnotherNodeIsHeldThereAfterOneRefusal) {
  ASSERT_THAT(await(send(refused, kOtherEntry)).body, HasSubstr("overloaded"));
  const Expected retry = send(refused, kOtherEntry);
  world.run_for(100ms);
  EXPECT_EQ(forwarded, 1);
  EXPECT_FALSE(retry->has_value());
  end_overload();
  EXPECT_THAT(await(retry), HasStatus(200));
}

TEST_P(EarlyRetry, DoesNotHoldUpANewCall) {
  send(refused, kEntry);
  const Expected other = send(stage.callers.prepare({}), kEntry);
  world.run_for(20ms);
  EXPECT_TRUE(other->has_value());
  EXPECT_EQ(forwarded, 1);
}

TEST_P(EarlyRetry, IsNotHeldIfItWaitedForRetryAfter) {
  world.run_for(EarlyRetries::kRetryAfter);
  ASSERT_THAT(await(send(stage.callers.prepare({}), kEntry)).body, HasSubstr("overloaded"));
  send(refused, kEntry);
  world.run_for(20ms);
  EXPECT_EQ(forwarded, 2);
}

TEST_P(EarlyRetry, IsHeldOnAllConnectionsThatMayStayAndNotAtAllBeyond) {
  world.limits().http_connections = 8;
  std::vector<Expected> retries(10);
  for (Expected& retry : retries) retry = send(refused, kEntry);
  const auto held = [&] { return std::ranges::count_if(retries, [](const Expected& it) { return !it->has_value(); }); };
  world.run_for(50ms);
  EXPECT_EQ(held(), 8);
  ASSERT_THAT(await(send(stage.callers.prepare({}), kEntry)).body, HasSubstr("overloaded"));
  world.run_for(world.limits().call_wait_target - 40ms);
  EXPECT_EQ(held(), 8);
}

INSTANTIATE_TEST_SUITE_P(Seeds, EarlyRetry, kScriptSeeds);

}  // namespace
}  // namespace th::sim
