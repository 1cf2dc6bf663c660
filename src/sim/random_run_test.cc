#include "sim/random_run.h"

#include <gtest/gtest.h>

#include "base/log.h"
#include "sim/scale.h"

namespace th::sim {
namespace {

TEST(RandomRun, TheSameSeedGivesTheSameRun) {
  log::set_sink(log::Level::error, [](log::Level, std::string_view line) {
    if (line.starts_with("invariant")) fmt::print(stderr, "{}\n", line);  // The others are the faults' doing.
  });
  std::uint64_t previous = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    const SeedReport first = run_seed(seed);
    const SeedReport second = run_seed(seed);
    EXPECT_EQ(first.violation, "") << seed;
    EXPECT_EQ(first.digest, second.digest) << seed;
    EXPECT_EQ(first.counts, second.counts) << seed;
    EXPECT_NE(first.digest, std::exchange(previous, first.digest));
  }
}

TEST(Scale, AnIdleNodeSendsAboutAsMuchInALargerCluster) {
  const IdleCost small = measure_idle(12).value();
  const IdleCost large = measure_idle(100).value();
  EXPECT_LT(large.messages_per_s.mean, 2 * small.messages_per_s.mean);
}

}  // namespace
}  // namespace th::sim
