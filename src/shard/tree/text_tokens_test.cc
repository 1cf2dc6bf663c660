#include "shard/host/test_host.h"

namespace th::slices {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

constexpr std::uint32_t kSpellings = 12;
constexpr std::uint32_t kLabels = 14;

struct Ledger {
  std::int64_t labels;
  std::uint64_t row_cache_bytes;
  int steps;
};

// Each rare label has one row, and a third of all rows have busy ones.
void compare_with_scans(std::uint64_t seed, Ledger ledger) {
  SCOPED_TRACE(seed);
  Host host(seed, 0, ledger.row_cache_bytes);
  Limits& limits = host.world().limits();
  limits.row_cache_bytes = 16_KiB;  // The table then counts as large.
  limits.memory_table_rows = 4096;
  limits.block_rows = 65'536;  // Small blocks are cached whole, with their own strings.
  limits.slice_rows = 8192;
  const auto add = [&](std::int64_t label) {
    host.insert_labelled(host.clock(), label == 1 ? "" : fmt::format("{:-<{}}{}", "", label % 31, label));
  };
  for (std::int64_t label = 0; label < ledger.labels; ++label) {
    add(label);
    if (label % 2 == 0) add(host.below(1 + host.below(1 + host.below(100))));
  }
  host.merge_blocks();
  const std::uint64_t spilt_before = probe_counter("slices.spilt");
  for (int step = 0; step < ledger.steps && !testing::Test::HasFailure(); ++step) {
    host.erase(host.below(host.clock()));
    add(host.below(100));
    const std::int64_t from = step < 2 ? 0 : host.below(host.clock());
    const std::int64_t to = step < 2 ? host.clock() : from + host.below(host.clock());
    const std::string filter = step % 5 == 4 ? R"(,"lowest_grade":95)" : step % 7 == 6 ? R"(,"label":"--2")" : "";
    const std::string arguments = fmt::format(R"("k":2,"from":{},"to":{}{})", from, to, filter);
    EXPECT_TRUE(
        host.expect_same_with_runner(Host::job_for(step % 3 == 2 ? kLabels : kSpellings, arguments), host.versions())
            .disclosure);
  }
  EXPECT_GT(probe_counter("slices.spilt"), spilt_before);
}

TEST(TextTokens, GiveWhatAScanGivesWhetherOrNotTheLexiconsHaveRoom) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed)
    compare_with_scans(seed, {40'000, seed % 2 == 0 ? 1_GiB : 12_MiB, 30});
}

TEST(TextTokens, GiveWhatAScanGivesWithCodesOfMoreThan16Bits) { compare_with_scans(5, {80'000, 1_GiB, 16}); }

}  // namespace
}  // namespace th::slices
