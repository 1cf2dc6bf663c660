#include <gtest/gtest.h>

#include "sim/requests.h"
#include "sim/stage.h"

namespace th::sim {
namespace {

// The parameter is relay_from_hosts.
class ACutBetweenTwoZones : public testing::TestWithParam<std::uint64_t> {};

// Calls are so few that the coordinators have forgotten the cut when the next comes.
TEST_P(ACutBetweenTwoZones, CostsALoneCallLessThanItsDeadline) {
  constexpr std::uint32_t kZones = 3;
  constexpr NodeId kDoor{3};  // In the zone that reaches both.
  Stage stage(1, {.nodes = 51, .gateways = 3, .partitions = 96, .zones = kZones});
  stage.bed.world().limits().relay_from_hosts = GetParam();
  ASSERT_TRUE(stage.set_up());
  Testbed& bed = stage.bed;
  bed.world().run_for(10s);
  for (const NodeId a : bed.nodes()) {
    for (const NodeId b : bed.nodes()) {
      if (a.value % kZones == 1 && b.value % kZones == 2) bed.net().cut(a, b);
    }
  }
  for (std::uint32_t turn = 0; turn < 6; ++turn) {
    bed.world().run_for(2s);
    std::optional<Reply> reply;
    stage.callers.send(stage.callers.prepare({}), kDoor, 800ms, [&](const Reply& got) { reply = got; });
    ASSERT_TRUE(bed.world().run_until([&] { return reply.has_value(); }));
    EXPECT_EQ(reply.value_or(std::nullopt).value_or(HttpResponse{.status = 0}).status, 200) << "call " << turn;
  }
  EXPECT_EQ(bed.verdict().violation(), "");
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRelays, ACutBetweenTwoZones, testing::Values(48, Limits().relay_from_hosts));

}  // namespace
}  // namespace th::sim
