#include "shard/host/test_host.h"

namespace th::sums {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

// While sums are being made, only a few orders at a time may scan over 500,000 rows.
TEST(UnmadeScans, AnOrderFreesItsPlaceAlsoIfItsFallbackDropsTheCallback) {
  Host host(1);
  host.world().limits().block_rows = 131072;
  host.world().limits().memory_table_rows = 65536;
  for (std::int64_t first = kSpan; first < 700'000; first += 65536) {
    std::vector<rig::Row> rows;
    for (std::int64_t id = first; id < first + 65536; ++id)
      rows.push_back({std::int64_t{0}, id, id, std::int64_t{1}, std::string(), {}, rig::Real::of(0)});
    host.apply(WriteRows{{}, kTable, OnConflict::replace, rig::batch_of(schema(), rows)});
  }
  host.make_cold();
  const Versions versions = host.versions();
  TestMenu menu(host.env(), program());
  SumRunner runner(host.env(), host.scheduler());
  runner.attach(menu.demand(), [&] { return menu.menu(); });
  const Job job = Host::job_for(0, R"("k":1)");
  menu.list(job, versions, /*watches=*/false);
  menu.keep(runner.shelf(), PartitionId(1), *versions[1]->find(kTable));

  const Instant start = host.env().loop.now();
  for (unsigned order = 0; order <= host.env().executor.width(Pool::scan); ++order) {
    bool scans = false;
    runner.run(
        host.setup_for(job, versions), [](const OrderRun::Outcome& /*outcome*/) { ADD_FAILURE(); },
        [&](const OrderRun::Setup& /*setup*/, SumRunner::Done /*done*/) { scans = true; });
    ASSERT_TRUE(host.world().run_until([&] { return scans; }));
  }
  EXPECT_LT(host.env().loop.now() - start, 200ms) << "an order has waited for a place";
}

}  // namespace
}  // namespace th::sums
