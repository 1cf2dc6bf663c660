#include "shard/run/versions.h"

#include "shard/host/pins.h"
#include "shard/host/test_host.h"

namespace th {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

constexpr TableId kOtherTable{2};
constexpr std::uint32_t kNames = 10;

Bytes one_row(std::int64_t id) {
  return rig::batch_of(schema(),
                       {{std::int64_t{0}, id, kSpan, std::int64_t{1000}, std::string("new"), {}, rig::Real::of(0)}});
}

// Orders that a running tally serves, on a timeline that follows the partitions by itself.
class LaterVersions : public testing::Test {
 protected:
  LaterVersions() {
    host.apply(PutTable{kOtherTable, 1, schema()});
    job.ranks.clear();
    job.orderings = {{.keep = 5000}};
    for (int order = 0; order < 3; ++order) run(host.setup_for(job, host.versions()));
  }

  OrderRun::Outcome run(const OrderRun::Setup& setup) {
    return host.world().await<OrderRun::Outcome>([&](auto done) { runner.run(setup, done); });
  }
  OrderRun::Outcome run_pinned(const Versions& fenced, PlanPin pin) {
    OrderRun::Setup setup = host.setup_for(job, fenced);
    setup.order.pin.set(kPinningLevel, std::move(pin));
    std::vector<Covered> covered;
    for (const PartitionId partition : setup.order.targets.partitions) covered.push_back({partition, term});
    auto pin_outcome = pins.apply(setup, covered);
    OrderRun::Outcome outcome = run(setup);
    pin_outcome(outcome);
    return outcome;
  }
  void write(TableId table) {
    host.apply(WriteRows{{}, table, OnConflict::replace, one_row(++last_id)});
    host.world().run_for(3s);
  }
  void expect_rows_of(const OrderRun::Outcome& outcome, const Versions& versions) {
    OrderRun::Setup plain = host.setup_for(job, versions);
    plain.plain = true;
    EXPECT_TRUE(Host::seen(outcome, job).partial == Host::seen(run(plain), job).partial);
  }

  Host host{1};
  bool leads = true;
  Job job = Host::job_for(kNames, R"("k":1)");
  OrderRunner simple{host.env(), host.scheduler(), [this](PartitionId id) { return host.versions()[id.value]; },
                     [this](PartitionId) { return leads; }};
  ReuseComparison comparison{host.env(), host.scheduler()};
  CompositeRunner runner{host.env(), host.scheduler(), simple, comparison};
  Pins pins{host.env().loop};
  Term term{1};
  std::int64_t last_id = 1'000'000;
};

TEST_F(LaterVersions, AnOrderThatHasWaitedCountsNoPartOfATransaction) {
  const Versions fenced = host.versions();
  ApplyChanges first_batch{kTable, {1, 1}, 1};
  first_batch.batch.changes = {{RowChange::Kind::put, 0, {1, 1}}};
  first_batch.batch.rows = one_row(last_id);
  first_batch.ends_in_transaction.set(kStagingLevel, true);
  host.apply(first_batch);
  ASSERT_FALSE(host.versions()[0]->check_whole(kTable));
  host.world().run_for(3s);
  expect_rows_of(run(host.setup_for(job, fenced)), fenced);
}

TEST_F(LaterVersions, AnOrderThatHasWaitedCountsNothingThatItsNodeHasAppliedAsAFollower) {
  const Versions fenced = host.versions();
  leads = false;
  write(kTable);
  expect_rows_of(run(host.setup_for(job, fenced)), fenced);
  leads = true;
  EXPECT_TRUE(run(host.setup_for(job, host.versions())).reused);
}

TEST_F(LaterVersions, AFirstPlanPinsTheVersionThatItHasMovedTo) {
  const Versions fenced = host.versions();
  write(kTable);
  const Versions read = host.versions();
  const OrderRun::Outcome first = run_pinned(fenced, {PinId(1)});
  EXPECT_TRUE(first.reused);
  expect_rows_of(first, read);
  write(kTable);
  const OrderRun::Outcome last = run_pinned(host.versions(), {PinId(1), true, {kTable}});
  expect_rows_of(last, read);
  EXPECT_EQ(first.details[0].index, read[0]->index());
  EXPECT_EQ(last.details[0].index, read[0]->index());
}

TEST_F(LaterVersions, OnlyALastPlanMovesAndOnlyWhileTheEarlierTablesStandStill) {
  const Versions pinned = host.versions();
  run_pinned(pinned, {PinId(1)});
  write(kTable);
  expect_rows_of(run_pinned(host.versions(), {PinId(1), false, {kOtherTable}}), pinned);
  const OrderRun::Outcome moved = run_pinned(host.versions(), {PinId(1), true, {kOtherTable}});
  EXPECT_TRUE(moved.reused);
  expect_rows_of(moved, host.versions());
  write(kOtherTable);
  expect_rows_of(run_pinned(host.versions(), {PinId(1), true, {kOtherTable}}), pinned);
}

TEST_F(LaterVersions, APinEndsWithItsTermAndAtItsDeadline) {
  run_pinned(host.versions(), {PinId(1)});
  write(kTable);
  term = term.next();
  EXPECT_EQ(run_pinned(host.versions(), {PinId(1)}).details[0].index, host.versions()[0]->index());
  const std::weak_ptr<const PartitionVersion> pinned = host.versions()[0];
  write(kTable);
  EXPECT_FALSE(pinned.expired());
  host.world().run_for(1min);
  EXPECT_TRUE(pinned.expired());
}

}  // namespace
}  // namespace th
