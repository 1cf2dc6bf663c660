// Upgrades node by node. One process has one set of formats, so these show when the level rises, and who is refused.
// tests/upgrades/test_node_by_node.py runs two programs whose formats differ.

#include "sim/nemesis.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

using testing::HasSubstr;

const Release kOld{"1.0.0", 1, 1};
const Release kNew{"2.0.0", 1, 2};
const Release kNewest{"3.0.0", 2, 3};

HttpRequest finish() { return {"POST", "/v1/cluster/upgrade"}; }

class Upgrading : public Script {
 protected:
  static constexpr NodeId kLast{kShape.nodes};

  Upgrading() { bed.default_release = kOld; }

  Result<> install(NodeId node, const Release& release) {
    bed.host(node).crash();
    bed.release(node) = release;
    return bed.start(node);
  }

  void roll(const Release& release, NodeId left_out = {}) {
    for (const NodeId node : bed.nodes()) {
      if (node == left_out) continue;
      ASSERT_TRUE(install(node, release));
      ASSERT_TRUE(bed.run_until_healthy(30s));
    }
  }

  HttpResponse fetch(const HttpRequest& request) { return bed.fetch(kGateway, request).value_or(HttpResponse{0}); }

  bool all_at(Level level) {
    return std::ranges::all_of(bed.nodes(), [&](NodeId id) { return !bed.node(id) || bed.level(id) == level; });
  }

  void finish_upgrade() {
    ASSERT_THAT(fetch(finish()), HasStatus(200));
    ASSERT_TRUE(world.run_until([&] { return all_at(2); }, 10s));
  }

  std::string why_halted(NodeId node) {
    world.run_until([&] { return bed.host(node).halted().has_value(); }, 10s);
    return bed.host(node).halted().value_or(Error()).detail;
  }
};

TEST_P(Upgrading, TheLevelRisesOnlyOnTheOperatorsWordAndWithEveryNode) {
  roll(kNew, kLast);
  EXPECT_THAT(fetch(get("/v1/cluster")).body, HasSubstr("Still on the old release: node 9"));
  EXPECT_THAT(fetch(finish()).body, HasSubstr("old_program"));
  roll(kNew);
  EXPECT_THAT(fetch(get("/v1/cluster")).body, HasSubstr("tallyhost upgrade finish"));
  EXPECT_TRUE(all_at(1));
  finish_upgrade();
  EXPECT_THAT(install(kLast, kOld).error().detail, HasSubstr("too old"));
  EXPECT_TRUE(install(kLast, kNewest));
  EXPECT_TRUE(bed.run_until_healthy(30s));
  write();
  EXPECT_THAT(call(), HasStatus(200));
}

TEST_P(Upgrading, ANodeThatIsDownMayBeGettingTheOldProgramBack) {
  roll(kNew);
  bed.host(kLast).crash();
  EXPECT_THAT(fetch(finish()).body, HasSubstr("nodes_silent"));
  ASSERT_TRUE(install(kLast, kOld));
  roll(kOld, kLast);
  EXPECT_THAT(fetch(finish()), HasStatus(200));
  EXPECT_TRUE(all_at(1));
}

TEST_P(Upgrading, ANodeThatWasGivenUpHoldsNothingBackAndIsRefusedWithItsOldProgram) {
  roll(kNew, kLast);
  bed.host(kLast).crash();
  const auto is_dead = [&] { return bed.node(kGateway)->cluster().catalog()->find(kLast)->state == NodeState::dead; };
  ASSERT_TRUE(world.run_until(is_dead, 2 * world.limits().replace_absent_after));
  finish_upgrade();
  EXPECT_THAT(fetch(get("/v1/cluster")).body, HasSubstr("too old for the cluster: node 9"));
  ASSERT_TRUE(bed.start(kLast));
  EXPECT_THAT(why_halted(kLast), HasSubstr("too old"));
  ASSERT_TRUE(install(kLast, kNew));
  EXPECT_TRUE(bed.run_until_healthy(60s));
}

// Beside a node that runs the old program, the handshake halts the new one. See peer_network_test.cc.
TEST_P(Upgrading, AStoppedClusterMaySkipARelease) {
  write();
  for (const NodeId node : bed.nodes()) bed.host(node).crash();
  for (const NodeId node : bed.nodes()) ASSERT_TRUE(install(node, kNewest));
  ASSERT_TRUE(bed.run_until_healthy(30s));
  EXPECT_TRUE(all_at(kNewest.oldest));
  write();
  EXPECT_THAT(call(), HasStatus(200));
  EXPECT_THAT(install(kLast, kOld).error().detail, HasSubstr("too old"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Upgrading, testing::Values(1, 2));

// An operator who swaps programs both ways and tries to finish, at any moment and among all other faults.
class RashUpgrade : public testing::TestWithParam<std::uint64_t> {
 protected:
  void every(Duration gap, const std::function<void()>& action) {
    world.after(random.between(0us, 2 * gap), [=, this] {
      if (ended) return;
      action();
      every(gap, action);
    });
  }

  void swap_program() {
    const NodeId node = random.pick(bed.nodes());
    const Release& other = random.chance(0.85) ? kNew : kOld;
    if (bed.host(node).paused() || std::exchange(bed.release(node), other) == other) return;
    if (other == kNew) upgraded.insert(node);
    bed.host(node).crash();
  }

  // No node may use the new formats while one that counts has only ever had the old program.
  void check_levels() {
    for (const NodeId id : bed.nodes()) {
      Node* const node = bed.node(id);
      if (node == nullptr || bed.level(id) == 1) continue;
      EXPECT_TRUE(asked);
      if (std::exchange(risen, true)) continue;
      for (const auto& [other, info] : node->cluster().catalog()->nodes)
        EXPECT_TRUE(dismissed(info.state) || upgraded.contains(other)) << other.value;
    }
  }

  Stage stage{GetParam(), Shape()};
  Testbed& bed = stage.bed;
  fake::World& world = bed.world();
  fake::Random& random = bed.random();
  std::set<NodeId> upgraded;
  bool asked = false;
  bool risen = false;
  bool ended = false;
};

TEST_P(RashUpgrade, LosesNothingAndEnds) {
  bed.default_release = kOld;
  ASSERT_TRUE(stage.set_up());
  Nemesis nemesis(bed, stage.counts);
  every(300ms, [&] {
    if (stage.writers.pending() < 8) stage.writers.insert({static_cast<std::int64_t>(random.below(Stage::kAccounts))});
    if (stage.callers.pending() < 8) stage.callers.persist(stage.callers.prepare({}), 5);
  });
  every(1s, [&] { swap_program(); });
  every(2s, [&] {
    asked = true;
    bed.send(random.pick(bed.nodes()), finish(), 10s, [](const Reply& /*reply*/) {});
  });
  every(20ms, [&] { check_levels(); });
  nemesis.start();
  world.run_for(40s);
  ended = true;

  bed.default_release = kNew;
  for (const NodeId node : bed.nodes()) bed.release(node) = kNew;
  nemesis.stop();
  world.run_until([&] { return !nemesis.busy(); }, 60s);
  for (const NodeId node : bed.nodes()) bed.host(node).crash();
  ASSERT_TRUE(bed.run_until_healthy(60s)) << bed.ailment().value_or("");
  const auto finished = [&] {
    return bed.fetch(bed.nodes().front(), finish()).value_or(HttpResponse{0}).status == 200;
  };
  // A node that the nemesis has switched off is declared lost at the operator's next look.
  for (int tries = 0; tries < 30 && !finished(); ++tries) world.run_for(1s);
  world.run_for(5s);
  for (const NodeId node : bed.nodes()) EXPECT_EQ(bed.level(node), 2) << node.value;
  EXPECT_TRUE(stage.finish_writes());
  const Callers::CallNumber last = stage.callers.prepare({});
  stage.callers.persist(last, 10);
  EXPECT_TRUE(world.run_until([&] { return stage.callers.published(last); }, 30s));
  EXPECT_EQ(bed.verdict().violation(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, RashUpgrade, testing::Range<std::uint64_t>(1, 41));

}  // namespace
}  // namespace th::sim
