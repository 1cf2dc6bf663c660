#include "ingest/key_reader.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

using RowReads = Script;

TEST_P(RowReads, ALeaderServesTwoLargeOnesAtATime) {
  const NodeId leader = bed.leader(kGroup);
  std::size_t asks = 0;
  drop("count", [&asks](const fake::Packet& packet) {
    asks += is<ReadKey>(packet) ? 1 : 0;
    return false;
  });
  std::size_t answers = 0;
  const auto read_rows = [&](std::uint32_t limit) {
    HttpRequest request = read_key(account_in(kPartition));
    request.target = request.target.substr(0, request.target.find('&')) + fmt::format("&limit={}", limit);
    bed.send(kGateway, std::move(request), 5s, [&](const Reply& reply) { answers += reply && reply->status == 200; });
    world.run_for(100ms);
  };

  bed.host(leader).stall(Pool::storage);
  for (const std::uint32_t limit : {100'000, 100'000, 10}) read_rows(limit);
  EXPECT_EQ(asks, 3);
  read_rows(100'000);
  EXPECT_GT(asks, 4);  // It was turned away.
  bed.host(leader).stall(Pool::storage, false);
  EXPECT_TRUE(world.run_until([&] { return answers == 4; }));
  lift("count");
}

INSTANTIATE_TEST_SUITE_P(Seeds, RowReads, kScriptSeeds);

}  // namespace
}  // namespace th::sim
