#include "ingest/key_reader.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

class RowReads : public Script {
 protected:
  HttpRequest read_up_to(std::uint32_t limit) {
    HttpRequest request = read_key(account_in(kPartition));
    request.target = request.target.substr(0, request.target.find('&')) + fmt::format("&limit={}", limit);
    return request;
  }
};

TEST_P(RowReads, ALeaderServesTwoLargeOnesAtATime) {
  const NodeId leader = bed.leader(kGroup);
  std::size_t asks = 0;
  drop("count", [&asks](const fake::Packet& packet) {
    asks += is<ReadKey>(packet) ? 1 : 0;
    return false;
  });
  std::size_t answers = 0;
  const auto read_rows = [&](std::uint32_t limit, NodeId door) {
    bed.send(door, read_up_to(limit), 5s, [&](const Reply& reply) { answers += reply && reply->status == 200; });
    world.run_for(100ms);
  };

  bed.host(leader).stall(Pool::storage);
  for (const std::uint32_t limit : {100'000, 100'000, 10}) read_rows(limit, kGateway);
  EXPECT_EQ(asks, 3);
  const auto is_third = [&](NodeId node) { return node != leader && node != kGateway; };
  const std::vector<NodeId> nodes = bed.nodes();
  read_rows(100'000, *std::ranges::find_if(nodes, is_third));
  world.run_for(600ms);
  EXPECT_GT(asks, 4);  // It was turned away.
  bed.host(leader).stall(Pool::storage, false);
  EXPECT_TRUE(world.run_until([&] { return answers == 4; }));
  lift("count");
}

TEST_P(RowReads, ThoseThatWaitAreServedInTurn) {
  constexpr std::size_t kReads = 80;
  constexpr std::size_t kPlaces = 16;
  std::vector<std::uint32_t> limits;  // Of the requests to the leader.
  drop("watch", [&limits](const fake::Packet& packet) {
    if (const auto request = read<ReadKey>(packet)) limits.push_back(request->limit);
    return false;
  });
  std::vector<std::uint32_t> sent;
  std::size_t answers = 0;
  bed.host(bed.leader(kGroup)).stall(Pool::storage);
  while (sent.size() < kReads) {
    bed.send(kGateway, read_up_to(sent.emplace_back(sent.size() + 1)), 5s,
             [&](const Reply& reply) { answers += reply && reply->status == 200; });
    world.run_for(20ms);
  }
  EXPECT_EQ(limits.size(), kPlaces);
  bed.host(bed.leader(kGroup)).stall(Pool::storage, false);
  EXPECT_TRUE(world.run_until([&] { return answers == kReads; }));
  EXPECT_EQ(limits, sent);
  lift("watch");
}

TEST_P(RowReads, TheTurnOfOneWhoseClientHasGoneGoesToTheNewest) {
  std::vector<std::uint32_t> asked;
  drop("watch", [&asked](const fake::Packet& packet) {
    if (const auto request = read<ReadKey>(packet)) asked.push_back(request->limit - 20'000);
    return false;
  });
  std::size_t answers = 0;
  const auto gone = std::make_shared<std::atomic<bool>>();
  bed.host(bed.leader(kGroup)).stall(Pool::storage);
  for (std::uint32_t number = 1; number <= 7; ++number) {
    HttpRequest request = read_up_to(20'000 + number);
    if (number == 3 || number == 4) request.given_up = gone;
    bed.send(kGateway, std::move(request), 5s, [&](const Reply& reply) { answers += reply.has_value(); });
    world.run_for(20ms);
  }
  *gone = true;
  bed.host(bed.leader(kGroup)).stall(Pool::storage, false);
  EXPECT_TRUE(world.run_until([&] { return answers == 7; }));
  EXPECT_EQ(asked, (std::vector<std::uint32_t>{1, 2, 7, 5, 6}));
  lift("watch");
}

TEST_P(RowReads, ALineThatStandsStillSaysThatNoLeaderAnswered) {
  drop("reads", [](const fake::Packet& packet) { return read<ReadKey>(packet).has_value(); });
  std::vector<std::string> bodies;
  for (int count = 0; count < 5; ++count)
    bed.send(kGateway, read_up_to(100'000), 6s,
             [&](const Reply& reply) { bodies.push_back(reply ? reply->body : ""); });
  ASSERT_TRUE(world.run_until([&] { return bodies.size() == 5; }));
  for (const std::string& body : bodies) EXPECT_TRUE(body.contains("no_leader")) << body;
  lift("reads");
}

TEST_P(RowReads, OneThatTheLeaderKeepsTurningAwaySaysOverloaded) {
  const NodeId leader = bed.leader(kGroup);
  bed.host(leader).stall(Pool::storage);
  for (int count = 0; count < 2; ++count) bed.send(leader, read_up_to(100'000), 6s, [](const Reply&) {});
  world.run_for(100ms);
  std::optional<std::string> body;
  HttpRequest request = read_up_to(100'000);
  request.headers.emplace_back("tallyhost-deadline-ms", "1200");
  bed.send(kGateway, std::move(request), 6s, [&](const Reply& reply) { body = reply ? reply->body : ""; });
  ASSERT_TRUE(world.run_until([&] { return body.has_value(); }));
  EXPECT_TRUE(body->contains("overloaded")) << *body;
  bed.host(leader).stall(Pool::storage, false);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RowReads, kScriptSeeds);

}  // namespace
}  // namespace th::sim
