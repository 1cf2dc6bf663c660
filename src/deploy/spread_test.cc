#include "deploy/spread.h"

#include <gtest/gtest.h>

#include "deploy/protocol.h"
#include "fake/world.h"

namespace th::deploy {
namespace {

TEST(WarmNodes, NoPatienceForSumsOutlastsTheTimeThatADeployHas) {
  fake::World world;
  world.limits().sums_patience = 1h;
  Env& env = world.boot(NodeId(1));
  Bus& bus = world.host(env.self).make<Bus>(env);
  bus.serve<Warm>([](NodeId /*from*/, const Warm& /*warm*/, Done<Warm::Reply> done) { done(Warm::Reply{true}); });
  std::optional<std::size_t> warmed;
  warm_nodes(env, bus, {env.self}, {.native = Digest{1}, .replaces = Digest{2}}, 0s,
             [&](const Result<std::size_t>& nodes) { warmed = nodes.value(); });
  world.run_for(Limits().sums_patience);
  EXPECT_EQ(warmed, std::nullopt);
  world.run_for(Limits().compile_timeout - Limits().sums_patience);
  EXPECT_EQ(warmed, 1);
}

}  // namespace
}  // namespace th::deploy
