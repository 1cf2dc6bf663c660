#include "base/check.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

using fake::Packet;
using testing::HasSubstr;

// Each case holds a statement's second plan back, and writes a row meanwhile.
class Pinned : public Script {
 protected:
  static constexpr std::string_view kTwice =
      "select (select count(*) from marks where amount >= -1000000000) - "
      "(select count(*) from marks where bucket >= -1000000000) as gap";

  Expected start(std::string_view sql) {
    const auto is_later_plan = [first = std::make_shared<Bytes>()](const Packet& packet) {
      const std::vector<Order> orders = read<Wave>(packet).value_or(Wave()).orders;
      if (!orders.empty() && first->empty()) *first = orders[0].job;
      return !orders.empty() && orders[0].job != *first;
    };
    hold("later plan", is_later_plan);
    Expected reply = send(query(sql), kGateway, 20s);
    EXPECT_TRUE(run_until_held(is_later_plan));
    return reply;
  }

  std::string finish(const Expected& reply) {
    lift("later plan");
    net.release([](const Packet& /*packet*/) { return true; });
    const HttpResponse response = await(reply);
    EXPECT_THAT(response, HasStatus(200));
    return response.body;
  }

  static std::uint64_t restarts() { return probe_counts()["call_lost_its_pin"]; }
};

TEST_P(Pinned, TwoPlansReadOneVersionWithoutStartingOver) {
  for (const unsigned relay_from_hosts : {48, 3}) {
    world.limits().relay_from_hosts = relay_from_hosts;
    const std::uint64_t before = restarts();
    const Expected reply = start(kTwice);
    write();
    EXPECT_THAT(finish(reply), HasSubstr(R"("gap":0)"));
    EXPECT_EQ(restarts(), before);
  }
}

TEST_P(Pinned, AStatementStartsOverIfANewLeaderLacksItsVersion) {
  const Expected reply = start(kTwice);
  write();
  bed.host(bed.leader(kGroup)).crash();
  EXPECT_THAT(finish(reply), HasSubstr(R"("gap":0)"));
}

TEST_P(Pinned, TwoTablesOfOnePartitionAreReadAtOneMoment) {
  ASSERT_TRUE(stage.insist(create_table("copies")));
  const Expected reply =
      start("select (select count(*) from marks where row = 7000) - (select count(*) from copies) as gap");
  for (const std::string_view table : {"marks", "copies"})
    ASSERT_TRUE(stage.insist(put_rows({{.account = account_in(kPartition), .row = 7000}}, false, table)));
  EXPECT_THAT(finish(reply), HasSubstr(R"("gap":0)"));
}

TEST_P(Pinned, HostsAreToldOfTheEndAndAStatementOfOnePlanPinsNothing) {
  std::set<std::pair<NodeId, PinId>> pins;
  std::size_t most = 0;
  drop("watch", [&](const Packet& packet) {
    const Wave wave = read<Wave>(packet).value_or(Wave());
    for (const Order& order : wave.orders) {
      if (order.pin->id) pins.emplace(packet.to, order.pin->id);
    }
    most = std::max(most, pins.size());
    for (const PinId id : *wave.unpins) pins.erase({packet.to, id});
    return false;
  });
  EXPECT_THAT(await(send(query("select bucket, count(*) from marks group by 1"), kGateway, 20s)), HasStatus(200));
  EXPECT_EQ(most, 0U);
  EXPECT_THAT(await(send(query(kTwice), kGateway, 20s)), HasStatus(200));
  EXPECT_GT(most, 0U);
  EXPECT_TRUE(world.run_until([&] { return pins.empty(); }, 1s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Pinned, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace th::sim
