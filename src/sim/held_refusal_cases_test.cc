#include "sim/test_script.h"

namespace th::sim {
namespace {

using testing::HasSubstr;

// The hosts are silent, so every call that starts stays.
class HeldRefusal : public Script {
 protected:
  static constexpr NodeId kEntry{9};
  static constexpr std::size_t kBurst = 64;

  void SetUp() override {
    Script::SetUp();
    hold("waves", is<Wave>);
    drop("count", [this](const fake::Packet& it) {
      forwarded += is<ToCoordinator>(it) ? 1 : 0;
      return false;
    });
  }

  void fill(NodeId door, std::size_t calls) {
    for (std::size_t count = 0; count < calls; ++count) send(stage.callers.prepare({}, /*keyed=*/false), door, 800ms);
    world.run_for(20ms);
    forwarded = 0;
  }

  Expected send_new(Duration deadline = 800ms) { return send(stage.callers.prepare({}), kEntry, deadline); }

  void end_overload() {
    lift("waves");
    net.release();
  }

  unsigned forwarded = 0;
};

TEST_P(HeldRefusal, ComesAtTheDeadlineAndCostsTheCoordinatorNothing) {
  fill(kEntry, kBurst);
  const Duration sent_at = world.elapsed();
  const HttpResponse response = await(send_new(300ms));
  EXPECT_THAT(response, HasStatus(503));
  EXPECT_THAT(response.body, HasSubstr("overloaded"));
  EXPECT_GE(world.elapsed() - sent_at, 300ms);
  EXPECT_EQ(forwarded, 0);
}

TEST_P(HeldRefusal, OfACallThatRanOutOfTimeComesNoSoonerThanItsDeadline) {
  const Duration sent_at = world.elapsed();
  EXPECT_THAT(await(send_new(100ms)), HasStatus(504));
  EXPECT_GE(world.elapsed() - sent_at, 100ms);
}

TEST_P(HeldRefusal, TurnsIntoAnAnswerIfTheOverloadEnds) {
  fill(kEntry, kBurst);
  const Expected call = send_new();
  world.run_for(60ms);
  EXPECT_EQ(forwarded, 0);
  end_overload();
  EXPECT_THAT(await(call), HasStatus(200));
}

TEST_P(HeldRefusal, OfAFullCoordinatorIsAskedForOnce) {
  world.limits().running_calls = 8;
  for (NodeId gateway = kGateway; is_gateway(gateway); gateway = gateway.next()) fill(gateway, 8);
  const Duration sent_at = world.elapsed();
  EXPECT_THAT(await(send_new()).body, HasSubstr("is coordinating 8 calls"));
  EXPECT_GE(world.elapsed() - sent_at, world.limits().call_wait_target);
  EXPECT_EQ(forwarded, 1);
}

TEST_P(HeldRefusal, ComesAfterHalfOfTheDeadlineIfItsConnectionIsNeeded) {
  fill(kEntry, kBurst);
  world.limits().http_connections = 8;
  std::vector<Expected> calls(10);
  const auto held = [&] { return std::ranges::count_if(calls, [](const Expected& it) { return !it->has_value(); }); };
  for (Expected& call : calls) call = send_new();
  world.run_for(410ms);
  EXPECT_EQ(held(), 10);
  calls.push_back(send_new());
  world.run_for(50ms);
  EXPECT_EQ(held(), 7);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HeldRefusal, kScriptSeeds);

}  // namespace
}  // namespace th::sim
