#include "sim/test_script.h"

namespace th::sim {
namespace {

using fake::Packet;

class SlowLink : public Script {
 protected:
  // Passes the matching messages one after another, each when its last byte would have arrived, until the reply comes.
  HttpResponse fetch_through(const Match& link, std::int64_t bytes_per_s, NodeId via, HttpRequest request) {
    hold("link", link);
    const Expected reply = send(std::move(request), via, 20s);
    while (world.run_until([&] { return reply->has_value() || !net.held().empty(); }) && !reply->has_value()) {
      const std::int64_t bytes = std::ssize(net.held().front().bytes);
      passed_bytes += bytes;
      world.run_for(bytes * Duration(1s) / bytes_per_s);
      net.release([first = true](const Packet& /*packet*/) mutable { return std::exchange(first, false); });
    }
    return await(reply);
  }

  // All of one account, and each with a key of its own in the service's tally.
  void insert(std::int64_t count) {
    std::vector<Ledger::Version> rows(count);
    for (std::int64_t row = 0; row < count; ++row)
      rows[row] = {.account = account_in(kPartition),
                   .row = static_cast<Ledger::RowId>(1000 + row),
                   .mark = 56 * (1000 + row) + 55};
    ASSERT_TRUE(stage.insist(put_rows(rows, false)));
  }

  std::int64_t passed_bytes = 0;
};

TEST_P(SlowLink, APartialThatTakesLongerThanAHostMayBeSilentIsSentOnce) {
  insert(60'000);
  const NodeId host = bed.leader(kGroup);
  const auto link = [host](const Packet& it) { return it.from == host && is_gateway(it.to) && it.lane == Lane::calls; };
  constexpr std::int64_t kBytesPerS = 500'000;
  EXPECT_THAT(fetch_through(link, kBytesPerS, kGateway, ask({.accounts = {{account_in(kPartition)}}})), HasStatus(200));
  EXPECT_GT(passed_bytes * Duration(1s) / kBytesPerS, world.limits().give_up_host_after);
  EXPECT_LT(passed_bytes, 60'000 * 20);
}

class Listing : public SlowLink {
 protected:
  static constexpr NodeId kDoor{9};
  static constexpr std::string_view kSql = "select row, repeat('x', 1000) as text from marks order by row";

  void SetUp() override {
    SlowLink::SetUp();
    insert(6000);
    world.limits().transfer_chunk_bytes = 1_MiB;
    whole = await(send(query(kSql), kGateway, 20s));
    ASSERT_EQ(whole.status, 200U) << whole.body;
    drop("watch", [this](const Packet& packet) {
      for (const Order& order : read<Wave>(packet).value_or(Wave()).orders)
        runs += order.legs.empty() && order.targets.partitions[0] == kPartition ? 1 : 0;
      return false;
    });
  }

  HttpResponse whole;
  int runs = 0;
};

TEST_P(Listing, ThatTakesLongerThanACoordinatorMayBeSilentRunsOnce) {
  NodeId coordinator;
  const auto link = [&](const Packet& it) {
    if (!coordinator && is<ToCoordinator>(it)) coordinator = it.to;
    return it.from == coordinator && it.to == kDoor && it.lane == Lane::calls;
  };
  const HttpResponse got = fetch_through(link, 5'000'000, kDoor, query(kSql));
  ASSERT_EQ(got.status, 200U) << got.body;
  EXPECT_TRUE(got.body == whole.body);
  EXPECT_EQ(runs, 1);
}

TEST_P(Listing, WhoseCoordinatorEndsAmidItsPiecesRunsAgain) {
  const auto is_second_piece = [](const Packet& packet) {
    const auto message = read<ToCoordinator>(packet);
    const ReadHeld* const wish = message ? std::get_if<ReadHeld>(&message->wish) : nullptr;
    return wish != nullptr && wish->number == 1;
  };
  hold("piece", is_second_piece);
  const Expected reply = send(query(kSql), kDoor, 20s);
  ASSERT_TRUE(run_until_held(is_second_piece));
  bed.host(net.held().front().to).crash();
  lift("piece");
  const HttpResponse got = await(reply);
  ASSERT_EQ(got.status, 200U) << got.body;
  EXPECT_TRUE(got.body == whole.body);
  EXPECT_EQ(runs, 2);
}

TEST_P(Listing, WhoseCoordinatorLeadsAgainIsNotSplicedFromTwoRuns) {
  const auto asks_for = [](std::uint32_t number) {
    return [number](const Packet& packet) {
      const auto message = read<ToCoordinator>(packet);
      const ReadHeld* const wish = message ? std::get_if<ReadHeld>(&message->wish) : nullptr;
      return wish != nullptr && wish->number == number;
    };
  };
  const HttpRequest asked = query(
      "select row, (select count(*) from marks) as n, repeat('x', 1000) from marks where row between 1000 and 6999 "
      "order by row");
  const HttpResponse before = await(send(asked, kGateway, 20s));
  const auto cut_off = [this](NodeId coordinator) {
    drop("silence", [coordinator](const Packet& it) { return it.from == kDoor && it.to == coordinator; });
  };
  hold("piece", asks_for(1));
  const Expected reply = send(asked, kDoor, 20s);
  ASSERT_TRUE(run_until_held(asks_for(1)));
  const NodeId first = net.held().front().to;
  const NodeId second(first.value % kShape.gateways + 1);
  const GroupId group = read<ToCoordinator>(net.held().front()).value().group;
  write();
  move_leader(group, second);
  cut_off(first);
  const auto asks_second = [=](const Packet& it) { return it.to == second && asks_for(2)(it); };
  hold("piece", asks_second);
  ASSERT_TRUE(run_until_held(asks_second));
  move_leader(group, first);
  cut_off(second);
  const HttpResponse got = await(reply);
  ASSERT_EQ(got.status, 200U) << got.body;
  const HttpResponse after = await(send(asked, kGateway, 20s));
  ASSERT_FALSE(before.body == after.body);
  EXPECT_TRUE(got.body == before.body || got.body == after.body);
}

TEST_P(SlowLink, AReadOfRowsIsAwaitedForLongerEachTime) {
  insert(1000);
  const NodeId host = bed.leader(kGroup);
  int answers = 0;
  // Each takes three seconds, and the first is awaited for two.
  hold("rows", [&](const Packet& packet) {
    if (packet.from != host || packet.bytes.size() < 50'000) return false;
    ++answers;
    world.after(3s, [this, bytes = packet.bytes] { net.release([&](const Packet& it) { return it.bytes == bytes; }); });
    return true;
  });
  HttpRequest request = read_key(account_in(kPartition));
  request.headers.emplace_back("tallyhost-deadline-ms", "20000");
  const auto reply = std::make_shared<std::optional<Reply>>();
  bed.send(kGateway, std::move(request), 30s, [reply](const Reply& got) { *reply = got; });
  EXPECT_THAT(await(reply), HasStatus(200));
  EXPECT_EQ(answers, 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Listing, testing::Values(1));
INSTANTIATE_TEST_SUITE_P(Seeds, SlowLink, testing::Values(1));

}  // namespace
}  // namespace th::sim
