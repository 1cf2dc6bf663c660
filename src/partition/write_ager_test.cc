#include "partition/write_ager.h"

#include <gtest/gtest.h>

#include "partition/test_rig.h"

namespace th::rig {
namespace {

constexpr GroupId kGroup = group_of(PartitionId(0));

class Ageing : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(DiskFills, Ageing, testing::Bool());

TEST_P(Ageing, G9_AKeyOutlastsClockStepsAndThenGoesAndThePartitionFallsIdle) {
  fake::World world;
  world.limits().result_retention = 10min;
  fake::Host& host = world.host(NodeId(1));
  Env& env = host.boot();
  auto& bus = host.make<Bus>(env);
  auto& store = host.make<PartitionStore>(env);
  const auto make = [&](GroupId, const std::string& folder, auto replica) {
    return store.make(folder, std::move(replica));
  };
  Replicas& replicas = host.keep(Replicas::open(env, bus, make).value());
  host.make<WriteAger>(env, replicas);
  replicas.found(kGroup, {replicas.self()});
  ASSERT_TRUE(world.run_until([&] { return replicas.leads(kGroup); }));

  const auto propose = [&](const PartitionCommand& command) {
    const auto outcome =
        world.await<Result<Bytes>>([&](auto done) { replicas.propose(kGroup, encode(command), done); });
    return decode<Result<WriteOutcome>>(outcome.value()).value().value();
  };
  const auto version = [&] { return std::static_pointer_cast<Partition>(replicas.machine(kGroup))->version(); };
  const Schema schema{.columns = {{ColumnId(1), "key"}}, .partition_by = ColumnId(1), .primary_key = {ColumnId(1)}};
  propose(PutTable{TableId(1), 1, schema});
  const WriteRows write{{.id = {1}, .keyed = true}, TableId(1), OnConflict::reject, batch_of(schema, {{7}})};
  ASSERT_EQ(propose(write).inserted, 1);

  host.step_wall_clock(48h);
  world.run_for(10min);
  EXPECT_EQ(propose(write).inserted, 1);

  if (GetParam()) host.disk().set_free_bytes(world.limits().disk_reserve_bytes / 2);
  world.run_for(3min);
  EXPECT_FALSE(version()->remembers_writes());
  const LogIndex last = version()->index();
  world.run_for(3min);
  EXPECT_EQ(version()->index(), last);
  host.disk().set_free_bytes(std::nullopt);
  world.run_for(5s);
  EXPECT_EQ(propose(write).duplicates, 1);
}

}  // namespace
}  // namespace th::rig
