#include "sim/test_script.h"

namespace th::sim {
namespace {

using fake::Packet;

class Twins : public Script {
 protected:
  Twins() { world.limits().relay_from_hosts = 3; }

  static Match consensus_of(NodeId node) {
    return [node](const Packet& it) { return it.lane == Lane::consensus && (it.from == node) != (it.to == node); };
  }
};

// The old leader and the bystander both know only the old term, and would make a majority of witnesses.
TEST_P(Twins, WitnessesPassNoLeaderWhoseFolderHasRunElsewhere) {
  write();
  const std::vector<NodeId> voters = bed.voters(kGroup);
  const NodeId old = voters[0];
  const NodeId bystander = voters[1];
  // A host's report fails as a whole, so no other partition may give it away.
  for (GroupId other = kGroup.next(); other.value < bed.group_count(); other = other.next()) {
    if (bed.leader(other) == old) move_leader(other, bed.voters(other)[1]);
  }
  world.run_for(1s);
  drop("blind", [](const Packet& it) { return is<cluster::Leaders>(it) && is_gateway(it.to); });
  drop("deaf", [](const Packet& it) { return is<cluster::Sweep>(it) && is_gateway(it.to); });
  drop("bystander", [=](const Packet& it) { return consensus_of(bystander)(it) && !consensus_of(old)(it); });
  Task thaw = bed.freeze_and_copy(old);
  ASSERT_TRUE(bed.start(old));
  ASSERT_TRUE(world.run_until([&] { return bed.node(old)->replicas().status(kGroup)->awaited.empty(); }));
  drop("bystander", consensus_of(bystander));
  ASSERT_TRUE(world.run_until([&] { return static_cast<bool>(bed.leader(kGroup)); }));
  write(bed.leader(kGroup));

  drop("old", consensus_of(old));
  world.run_for(5ms);  // What is under way reaches the copy.
  restart(voters[2]);  // If it leads, it would say so, and the coordinator would refuse any earlier term.
  thaw();
  bed.host(old).freeze_clock();
  const std::uint64_t failed = probe_counts()["witnesses.failed"];
  std::vector<Expected> replies(8);
  for (Expected& reply : replies) reply = send(stage.callers.prepare({}));
  world.run_for(600ms);
  for (const char* rule : {"blind", "deaf", "bystander", "old"}) lift(rule);
  bed.host(old).freeze_clock(false);
  for (const Expected& reply : replies) EXPECT_THAT(await(reply), HasStatus(200));
  EXPECT_GT(probe_counts()["witnesses.failed"], failed);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Twins, kScriptSeeds);

}  // namespace
}  // namespace th::sim
