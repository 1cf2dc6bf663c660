#include "shard/host/composite_run.h"

#include "shard/host/test_host.h"

namespace th {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

TEST(CompositeRun, ATallyAndItsLabelsAreOfOneSnapshotThoughALaterOrderRanFirst) {
  constexpr std::uint32_t kViaItself = 11;
  Host host(1);
  OrderRunner runner(host.env(), host.scheduler(), [&](PartitionId id) { return host.versions()[id.value]; });
  OwnPieces pieces;
  Job job = Host::job_for(kViaItself, R"("k":1)");
  const std::vector<abi::Stage>& stages = program()->manifest().stages;
  const auto reader = std::ranges::find(stages, "TallyVia", &abi::Stage::name);
  ASSERT_NE(reader, stages.end());
  job.references = {{0, static_cast<std::uint32_t>(reader - stages.begin()),
                     bind_scan(kTable, schema(), reader->inputs[0], {}).value()}};
  const auto answer_from = [&](const Versions& versions, bool plain) {
    OrderRun::Setup setup = host.setup_for(job, versions);
    setup.plain = plain;
    const auto outcome = host.world().await<OrderRun::Outcome>([&](auto done) {
      run_composite(host.env(), host.scheduler(), pieces, std::bind_front(&OrderRunner::run, &runner), setup, done);
    });
    return std::pair(settle({&outcome.disclosure.value(), 1}, job.budget).value().partial, outcome.reused);
  };

  const Versions earlier = host.versions();
  host.insert(0);
  for (int order = 0; order < 3; ++order) answer_from(host.versions(), /*plain=*/false);
  EXPECT_EQ(answer_from(earlier, /*plain=*/false), std::pair(answer_from(earlier, /*plain=*/true).first, true));
}

}  // namespace
}  // namespace th
