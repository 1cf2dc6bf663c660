#include "shard/host/test_host.h"

namespace th::slices {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

// One of the two columns has nulls.
TEST(TreeSum, MakesANewThresholdFromAStricterOne) {
  constexpr std::array<std::uint32_t, 5> kRoutes{0, 1, 3, 7, 10};
  for (std::uint64_t seed = 1; seed <= 10 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    Limits& limits = host.world().limits();
    limits.memory_table_rows = 16;
    limits.block_rows = limits.slice_rows = 64;
    for (int row = 0; row < 2 * kSpan; ++row) host.insert(0);
    for (int step = 0; step < 20; ++step) {
      host.erase(host.below(host.clock()));
      const std::string filter = seed % 2 == 0 ? fmt::format(R"("least":{})", host.below(40) - 20)
                                               : fmt::format(R"("lowest_grade":{})", host.below(100));
      const std::string arguments = fmt::format(R"("k":2,"from":{},{})", host.below(kSpan), filter);
      host.expect_same_with_runner(Host::job_for(kRoutes[seed % 5], arguments), host.versions());
    }
  }
  EXPECT_GT(probe_counter("slices.made_from_a_stricter_one"), 0);
}

}  // namespace
}  // namespace th::slices
