#include "shard/host/test_host.h"

namespace th::slices {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

// Tops of accounts, of integers that are close together or far apart, and of strings. Some sums fit no cell.
TEST(WholeSum, GivesWhatAScanGivesOnFlatData) {
  constexpr std::array<std::uint32_t, 3> kRoutes{1, 13, 14};
  constexpr std::array<std::int64_t, 4> kLargest{20, 1905, std::int64_t{1} << 27, INT64_MAX};
  for (std::uint64_t seed = 0; seed < 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed + 1);
    host.world().limits().slice_rows = host.random().one_of<std::uint32_t>({64, 512});
    const std::int64_t largest = kLargest[seed % 4];
    const auto add = [&] { host.insert_with(host.clock(), host.below(largest) - largest / 1000); };
    for (int row = 0; row < 4 * kSpan; ++row) add();
    for (int step = 0; step < 60 && !HasFailure(); ++step) {
      add();
      while (host.random().chance(0.5)) host.erase(host.below(host.clock()));
      host.world().run_for(300ms);
      const std::int64_t from = step % 3 == 0 ? kSpan + step : host.below(host.clock());
      const std::int64_t to = from + (step % 3 == 0 ? 4 * kSpan : host.below(host.clock()));
      Job job = Host::job_for(kRoutes[seed % 3], fmt::format(R"("k":2,"from":{},"to":{})", from, to));
      job.wants_receipt = step % 10 == 9;
      host.expect_same_with_runner(job, host.versions());
    }
  }
  for (const char* probe : {"slices.added_in_cells", "slices.known_to_be_flat"})
    EXPECT_GT(probe_counter(probe), 0) << probe;
}

}  // namespace
}  // namespace th::slices
