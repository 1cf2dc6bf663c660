#include "shard/sums/making_queue.h"

#include "shard/host/test_host.h"

namespace th::sums {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

TEST(MakingQueue, AnOrderWaitsAboutAsLongAsItsScanWouldTakeAndNeverScansInVain) {
  Host host(1);
  const Shelf shelf(host.env());
  const MakingQueue queue(host.env(), shelf);
  host.world().run_for(2s);
  const Instant now = host.env().loop.now();
  const std::uint64_t rows_in_100_ms = 10'000'000ULL * host.env().executor.width(Pool::scan);
  const auto patience = [&](std::uint64_t rows, bool is_coming) -> std::optional<Duration> {
    MakingQueue::Wait wait;
    if (!queue.must_wait(rows, is_coming, now + 800ms, wait)) return std::nullopt;
    return wait.scans_from.value() - now;
  };
  EXPECT_EQ(patience(rows_in_100_ms, /*is_coming=*/false), std::nullopt) << "nothing is being made";
  EXPECT_EQ(patience(1000, true), std::nullopt);
  EXPECT_EQ(patience(rows_in_100_ms, true), 200ms);
  EXPECT_EQ(patience(5 * rows_in_100_ms, true), 300ms);
  EXPECT_EQ(patience(9 * rows_in_100_ms, true), 800ms);
}

}  // namespace
}  // namespace th::sums
