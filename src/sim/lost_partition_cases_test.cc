#include "base/contains.h"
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

TEST_P(LostPartition, StatementsThatWaitForItKeepNoPins) {
  std::set<std::pair<NodeId, PinId>> pins;
  std::size_t most = 0;
  const std::vector<NodeId> voters = bed.voters(kGroup);
  for (const NodeId node : {voters[0], voters[1]}) bed.host(node).crash();
  drop("watch", [&](const fake::Packet& packet) {
    const Wave wave = read<Wave>(packet).value_or(Wave());
    for (const Order& order : wave.orders) {
      if (order.pin->id && !contains(voters, packet.to)) pins.emplace(packet.to, order.pin->id);
    }
    most = std::max(most, pins.size());
    for (const PinId id : *wave.unpins) pins.erase({packet.to, id});
    return false;
  });
  const Expected reply =
      send(query("select count(*) from marks where row > (select avg(row) from marks)"), kGateway, 60s);
  world.run_for(10s);
  EXPECT_GT(most, 0U);
  EXPECT_TRUE(pins.empty());
  lift("watch");
  for (const NodeId node : {voters[0], voters[1]}) ASSERT_TRUE(bed.start(node));
  EXPECT_THAT(await(reply), HasStatus(200));
}

TEST_P(LostPartition, StatementsThatWaitForItTakeHalfOfTheConnectionsAtMost) {
  world.limits().http_connections = 80;
  const std::vector<NodeId> voters = bed.voters(kGroup);
  for (const NodeId node : {voters[0], voters[1]}) bed.host(node).crash();
  std::vector<Expected> sent;
  for (; sent.size() < 100; world.run_for(200ms))
    sent.push_back(send(query("select count(*) from marks"), kGateway, 60s));
  world.run_for(5s);
  EXPECT_LE(std::ranges::count_if(sent, [](const Expected& reply) { return !reply->has_value(); }), 40);
  for (const NodeId node : {voters[0], voters[1]}) ASSERT_TRUE(bed.start(node));
  for (const Expected& reply : sent) EXPECT_THAT(await(reply).status, testing::AnyOf(200U, 503U));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostPartition, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace th::sim
