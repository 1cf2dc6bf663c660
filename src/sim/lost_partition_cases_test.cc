#include "sim/test_script.h"

namespace th::sim {
namespace {

using LostPartition = Script;

TEST_P(LostPartition, StatementsThatWaitForItHoldUpNoOthers) {
  const std::vector<NodeId> voters = bed.voters(kGroup);
  const auto has_lost_one = [&](NodeId node) { return node == voters[0] || node == voters[1]; };
  PartitionId sound;
  while (std::ranges::any_of(bed.voters(group_of(sound)), has_lost_one)) sound = sound.next();
  for (const NodeId node : {voters[0], voters[1]}) bed.host(node).crash();
  const std::string of_sound = fmt::format("select count(*) from marks where account = {}", account_in(sound));

  std::vector<Expected> waiting;
  for (; waiting.size() < 100; world.run_for(50ms))
    waiting.push_back(send(query("select count(*) from marks"), kGateway, 60s));
  EXPECT_THAT(await(send(query(of_sound), kGateway, 5s)), HasStatus(200));

  for (const NodeId node : {voters[0], voters[1]}) ASSERT_TRUE(bed.start(node));
  for (const Expected& reply : waiting) EXPECT_THAT(await(reply), HasStatus(200));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostPartition, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace th::sim
