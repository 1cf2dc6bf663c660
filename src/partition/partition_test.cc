#include "partition/partition.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

#include "base/background_testing.h"
#include "base/metrics.h"
#include "partition/test_rig.h"

namespace th::rig {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr TableId kTable(3);
constexpr ColumnId kKey(1), kTime(2), kNote(3);

Schema events() {
  return {.columns = {{kKey, "key", ColumnType::int64},
                      {kTime, "time", ColumnType::timestamp},
                      {kNote, "note", ColumnType::string}},
          .partition_by = kKey,
          .order_by = kTime,
          .primary_key = {kKey, kTime}};
}

Row event(std::int64_t key, std::int64_t time, std::string note = "a") { return {key, time, std::move(note)}; }

WriteId id(std::uint64_t number, bool keyed, std::uint64_t fingerprint = 0) {
  fake::Random random(number);
  return {std::bit_cast<decltype(WriteId::id)>(std::array{random.next(), random.next()}), keyed, fingerprint};
}

class PartitionTest : public testing::Test {
 protected:
  void SetUp() override { boot(); }

  // Starts again from the last checkpoint.
  void boot() {
    const Checkpoint stored = replica ? replica->stored() : Checkpoint();
    if (host.up()) host.power_loss();
    env = &host.boot();
    store.emplace(*env);
    replica.emplace(*env, *store, "p");
    ASSERT_TRUE(replica->restore(stored));
    if (!stored.index) ASSERT_TRUE(replica->apply(PutTable{kTable, 1, events()}));
  }

  Result<WriteOutcome> write(const Rows& rows, OnConflict on_conflict = OnConflict::reject, WriteId write = {}) {
    return replica->apply(WriteRows{write, kTable, on_conflict, batch_of(events(), rows)});
  }

  void fill(std::int64_t from, std::int64_t to) {
    Rows rows;
    for (std::int64_t time = from; time < to; ++time) rows.push_back(event(time % 10, time));
    ASSERT_EQ(write(rows)->inserted, to - from);
  }

  std::shared_ptr<const PartitionVersion> version() { return replica->partition().version(); }
  Result<Rows> read(const PartitionVersion& from) const { return scan(from, all_columns, events()); }
  Result<Rows> read() { return read(*version()); }
  std::size_t blocks() { return replica->partition().blocks().size(); }

  void age(Duration span) {
    for (; span > 0s; span -= 10s) {
      ASSERT_TRUE(replica->apply(AgeWrites{Duration(10s).count(), Duration(1h).count(), Duration(1min).count()}));
    }
  }

  // Does the replica's part as time passes.
  void run_for(Duration span) {
    for (; span > 0s; span -= 100ms) {
      world.run_for(100ms);
      if (replica->host().wants_checkpoint) ASSERT_TRUE(replica->checkpoint());
    }
  }

  fake::World world;
  fake::Host& host = world.host(NodeId(1));
  Env* env = nullptr;
  std::optional<PartitionStore> store;
  std::optional<Replica> replica;
  ScanSpec all_columns{kTable, {kKey, kTime, kNote}};
};

TEST_F(PartitionTest, AConflictStoresNothingAndNamesItsRows) {
  ASSERT_TRUE(write({event(1, 1)}));
  const auto outcome = write({event(2, 2), event(1, 1, "b"), event(1, 1), event(2, 2, "c")});
  EXPECT_EQ(outcome, (WriteOutcome{.conflicts = 2, .conflicting_rows = {1, 3}}));
  EXPECT_THAT(*read(), ElementsAre(event(1, 1)));
}

TEST_F(PartitionTest, RowsOfOneBatchCountInTurn) {
  const Rows rows{event(1, 1, "a"), event(1, 1, "a"), event(1, 1, "b")};
  EXPECT_EQ(write(rows, OnConflict::skip), (WriteOutcome{.inserted = 1, .duplicates = 1, .skipped = 1}));
  EXPECT_THAT(*read(), ElementsAre(event(1, 1, "a")));
  EXPECT_EQ(write(rows, OnConflict::replace), (WriteOutcome{.duplicates = 2, .replaced = 1}));
  EXPECT_THAT(*read(), ElementsAre(event(1, 1, "b")));
}

TEST_F(PartitionTest, ABadBatchIsRefusedWhole) {
  EXPECT_EQ(write({event(1, 1), {2, 2, {}}}).error().code, Code::bad_request);
  EXPECT_EQ(replica->apply(WriteRows{{}, kTable, OnConflict::reject, Bytes("\x01\x02\x00\x80", 4)}).error().code,
            Code::bad_request);
  EXPECT_THAT(*read(), IsEmpty());
}

TEST_F(PartitionTest, AWriteThatOutrunsItsNewColumnCanBeSentAgain) {
  Schema wider = events();
  wider.columns.push_back({.id = ColumnId(4), .name = "more", .nullable = true});
  const WriteRows early{id(1, true), kTable, OnConflict::reject, batch_of(wider, {{1, 1, "a", 5}})};
  EXPECT_TRUE(replica->apply(early).error().retryable());
  EXPECT_EQ(scan(*version(), {kTable, {ColumnId(4)}}, wider).error().code, Code::unavailable);
  ASSERT_TRUE(replica->apply(PutTable{kTable, 2, wider}));
  ASSERT_TRUE(replica->apply(PutTable{kTable, 1, events()}));
  EXPECT_EQ(replica->apply(early)->inserted, 1);
}

TEST_F(PartitionTest, AReadTellsATableThatIsYetToComeFromADroppedOne) {
  const TableId later(kTable.value + 1);
  const auto read_later = [&] { return scan(*version(), {later, {ColumnId(1)}}, events()); };
  EXPECT_EQ(read_later().error().code, Code::unavailable);
  ASSERT_TRUE(replica->apply(PutTable{later, 1, events()}));
  EXPECT_THAT(*read_later(), IsEmpty());
  ASSERT_TRUE(replica->apply(DropTable{later}));
  EXPECT_EQ(read_later().error().code, Code::not_found);
  ASSERT_TRUE(replica->checkpoint());
  boot();
  EXPECT_EQ(read_later().error().code, Code::not_found);
}

TEST_F(PartitionTest, AnExpiryThatFollowsADropIsNoFaultOfTheReplica) {
  ASSERT_TRUE(replica->apply(DropTable{kTable}));
  const auto applied = replica->try_apply(ExpireRows{kTable, 1});
  ASSERT_TRUE(applied);
  EXPECT_EQ(applied->error().code, Code::not_found);
}

TEST_F(PartitionTest, U5_ADroppedTableTakesNoWriteAndNeverReturns) {
  fill(0, 100);
  ASSERT_TRUE(replica->checkpoint());
  ASSERT_TRUE(replica->apply(DropTable{kTable}));
  run_for(1s);
  EXPECT_THAT(host.disk().paths("p/"), IsEmpty());
  boot();
  EXPECT_EQ(replica->apply(PutTable{kTable, 2, events()}).error().code, Code::not_found);
  EXPECT_EQ(write({event(1, 1)}).error().code, Code::not_found);
  EXPECT_EQ(read().error().code, Code::not_found);
}

TEST_F(PartitionTest, AKeyedWriteAppliesOnceEvenAfterItsRowsAreDeleted) {
  ASSERT_TRUE(write({event(1, 1)}, OnConflict::reject, id(1, true, 77)));
  EXPECT_EQ(replica->apply(DeleteRows{{}, kTable, std::vector<std::int64_t>{1}})->deleted, 1);
  ASSERT_TRUE(replica->checkpoint());
  boot();
  EXPECT_EQ(write({event(1, 1)}, OnConflict::reject, id(1, true, 77)), WriteOutcome{.inserted = 1});
  EXPECT_EQ(write({event(2, 2)}, OnConflict::reject, id(1, true, 78)).error().code, Code::key_reused);
  EXPECT_THAT(*read(), IsEmpty());
}

TEST_F(PartitionTest, WriteIdsLastTheirRetentionAndThenGo) {
  const auto is_remembered = [&](bool keyed) {
    return write({event(keyed ? 1 : 2, 1)}, OnConflict::reject, id(1, keyed))->inserted == 1;
  };
  ASSERT_TRUE(is_remembered(true) && is_remembered(false));
  age(1min);
  EXPECT_TRUE(is_remembered(false));
  age(59min);
  EXPECT_TRUE(is_remembered(true));
  EXPECT_FALSE(is_remembered(false));
  age(3min);
  EXPECT_FALSE(version()->remembers_writes());
  EXPECT_FALSE(is_remembered(true));
}

TEST_F(PartitionTest, ManyKeyedWritesAreRememberedInBoundedMemory) {
  world.limits().new_rows_bytes = 256_KiB;
  world.limits().row_cache_bytes = 1;
  boot();
  constexpr std::int64_t kWrites = 20'000;
  for (std::int64_t number = 0; number < kWrites; ++number) {
    ASSERT_EQ(write({event(1, number)}, OnConflict::reject, id(number, true))->inserted, 1);
    if (number % 1000 == 999) run_for(500ms);
  }
  EXPECT_LE(replica->partition().unsaved_bytes(), world.limits().new_rows_bytes);
  for (std::int64_t number = 0; number < kWrites; number += 997) {
    EXPECT_EQ(write({event(1, number)}, OnConflict::reject, id(number, true))->inserted, 1);
  }
}

TEST_F(PartitionTest, AVersionKeepsItsRowsThroughWritesCompactionAndCheckpoints) {
  world.limits().memory_table_rows = 16;
  fill(0, 100);
  ASSERT_TRUE(replica->checkpoint());
  fill(100, 105);
  const auto old = version();
  fill(105, 200);
  ASSERT_TRUE(replica->apply(DeleteRows{{}, kTable, std::vector<std::int64_t>{1, 2}}));
  run_for(1s);
  ASSERT_TRUE(replica->checkpoint());
  EXPECT_EQ(blocks(), 1);
  EXPECT_EQ(read(*old)->size(), 105);
  EXPECT_EQ(read()->size(), 160);
}

TEST_F(PartitionTest, TheCacheStaysWithinItsBound) {
  world.limits() = {.row_cache_bytes = 64_KiB, .memory_table_rows = 1000, .block_rows = 1000};
  boot();
  fill(0, 100'000);
  ASSERT_TRUE(replica->checkpoint());
  EXPECT_EQ(read()->size(), 100'000);
  const double cached_bytes = env->metrics.gauge("row_cache_bytes", "").Value();
  EXPECT_GT(cached_bytes, 0);
  EXPECT_LE(cached_bytes, 64_KiB);
}

TEST_F(PartitionTest, AShortWindowOfALargeNewBlockCachesOnlyItsPages) {
  world.limits().memory_table_rows = 100'000;
  boot();
  fill(0, 100'000);
  ASSERT_TRUE(replica->checkpoint());
  boot();
  ASSERT_EQ(blocks(), 1);
  const auto cached_bytes_after_reading = [&](std::int64_t from) {
    all_columns.filters = {{kTime, abi::Compare::ge, std::vector{from}}};
    EXPECT_EQ(read()->size(), 100'000 - from);
    return env->metrics.gauge("row_cache_bytes", "").Value();
  };
  const double of_a_short_window = cached_bytes_after_reading(96'000);
  EXPECT_GT(of_a_short_window, 0);
  EXPECT_GT(cached_bytes_after_reading(10'000), 5 * of_a_short_window);
}

TEST_F(PartitionTest, WhatOnlyWritesLoadedSoonLeavesTheCache) {
  fill(0, 10'000);
  ASSERT_EQ(write({event(5, 5)})->duplicates, 1);
  const prometheus::Gauge& cached_bytes = env->metrics.gauge("row_cache_bytes", "");
  EXPECT_GT(cached_bytes.Value(), 0);
  run_for(10s);
  EXPECT_EQ(cached_bytes.Value(), 0);
}

TEST_F(PartitionTest, ARestartANewKeyAndANarrowScanReadNoOldBlock) {
  fill(0, 10'000);
  ASSERT_TRUE(replica->checkpoint());
  for (const std::string& path : host.disk().paths("p/")) host.disk().flip_bit(path, 0);
  boot();
  ASSERT_TRUE(write({event(1, 10'000)}));
  all_columns.filters = {{kTime, abi::Compare::ge, std::vector<std::int64_t>{10'000}}};
  EXPECT_THAT(*read(), ElementsAre(event(1, 10'000)));
  EXPECT_THAT(replica->host().damage, IsEmpty());
}

TEST_F(PartitionTest, R4_AFlippedBitAnywhereInABlockIsReportedAndNeverRead) {
  fill(0, 50);
  ASSERT_TRUE(replica->checkpoint());
  const CheckpointFile file = replica->stored().files.at(0);
  for (std::uint64_t offset = 0; offset < file.size_bytes; ++offset) {
    host.disk().flip_bit(replica->path(file), offset, offset % 8);
    ASSERT_TRUE(replica->restore(replica->stored()));
    EXPECT_EQ(read().error().code, Code::corrupt);
    EXPECT_EQ(
        replica->try_apply(WriteRows{{}, kTable, OnConflict::reject, batch_of(events(), {event(1, 1)})}).error().code,
        Code::corrupt);
    EXPECT_EQ(std::exchange(replica->host().damage, {}).size(), 2);
    host.disk().flip_bit(replica->path(file), offset, offset % 8);
  }
}

TEST_F(PartitionTest, R4_ADamagedKeyFilterNeverLetsADuplicateIn) {
  fill(0, 10'000);
  run_for(1s);
  ASSERT_TRUE(replica->checkpoint());
  const CheckpointFile file = replica->stored().files.at(0);
  for (std::uint64_t back = 1; back < 20'000; back += 64)
    host.disk().flip_bit(replica->path(file), file.size_bytes - back - 20);
  boot();
  EXPECT_EQ(
      replica->try_apply(WriteRows{{}, kTable, OnConflict::reject, batch_of(events(), {event(5, 5)})}).error().code,
      Code::corrupt);
}

TEST_F(PartitionTest, R4_TheScrubFindsDamageThatNoCallReads) {
  fill(0, 1000);
  ASSERT_TRUE(replica->checkpoint());
  world.run_for(1min);
  EXPECT_THAT(replica->host().damage, IsEmpty());
  host.disk().flip_bit(replica->path(replica->stored().files.at(0)), 200);
  world.run_for(world.limits().scrub_interval);
  EXPECT_EQ(replica->host().damage.size(), 1);
}

TEST_F(PartitionTest, TheScrubAndTidyMergesWaitForRoomInTheBudget) {
  FakeBudget budget;
  budget.room = false;
  for (int first = 0; first < 3000; first += 300) fill(first, first + 300);
  ASSERT_TRUE(replica->checkpoint());
  const auto total = [&](const char* name) { return env->metrics.counter(name, "").Value(); };
  world.run_for(1min);
  EXPECT_EQ(total("scrubbed_bytes_total") + total("compacted_rows_total"), 0);
  budget.room = true;
  world.run_for(1s);
  ASSERT_TRUE(replica->checkpoint());
  world.run_for(2 * world.limits().scrub_interval);
  EXPECT_GT(total("compacted_rows_total"), 0);
  EXPECT_GT(total("scrubbed_bytes_total"), 0);
}

TEST_F(PartitionTest, AMissingBlockIsDamage) {
  fill(0, 1000);
  ASSERT_TRUE(replica->checkpoint());
  ASSERT_TRUE(host.disk().files().remove(replica->path(replica->stored().files.at(0))));
  world.run_for(1min);
  EXPECT_EQ(replica->host().damage.size(), 1);
  EXPECT_EQ(replica->restore(replica->stored()).error().code, Code::corrupt);
}

TEST_F(PartitionTest, AVersionFromBeforeASnapshotIsUnavailableAndNotDamaged) {
  fill(0, 1000);
  ASSERT_TRUE(replica->checkpoint());
  const auto old = version();
  ASSERT_TRUE(replica->restore({}));
  for (int tries = 0; tries < 2; ++tries) {
    EXPECT_EQ(read(*old).error().code, Code::unavailable);
    world.run_for(1min);
  }
  EXPECT_THAT(replica->host().damage, IsEmpty());
}

TEST_F(PartitionTest, R9_AFailedCheckpointLeavesNoFileAndALaterOneCoversIt) {
  fill(0, 5000);
  host.disk().set_free_bytes(6000);
  EXPECT_EQ(replica->checkpoint().error().code, Code::disk_full);
  EXPECT_THAT(host.disk().paths("p/"), IsEmpty());
  host.disk().set_free_bytes(std::nullopt);
  ASSERT_TRUE(replica->checkpoint());
  boot();
  EXPECT_EQ(read()->size(), 5000);
}

TEST_F(PartitionTest, DeletedRowsLeaveTheDiskWithinAScrubInterval) {
  world.limits().scrub_interval = 20s;
  ASSERT_TRUE(write({event(1, 1, "kept"), event(2, 2, "secret"), event(3, 3, "kept")}));
  ASSERT_TRUE(replica->checkpoint());
  const auto on_disk = [&] {
    return std::ranges::any_of(host.disk().paths("p/"),
                               [&](const auto& path) { return read_file(env->disk, path)->contains("secret"); });
  };
  ASSERT_TRUE(on_disk());
  ASSERT_TRUE(replica->apply(DeleteRows{{}, kTable, std::vector<std::int64_t>{2}}));
  run_for(21s);
  EXPECT_FALSE(on_disk());
  EXPECT_THAT(*read(), UnorderedElementsAre(event(1, 1, "kept"), event(3, 3, "kept")));
}

TEST_F(PartitionTest, DeletesThatGoOnInTheFirstAndLastBlockKeepTheScrubFromNoOther) {
  world.limits().scrub_bytes_per_s = 512_KiB;
  const std::int64_t block_rows = world.limits().block_rows;
  const std::int64_t secret = block_rows * 3 / 2;
  for (std::int64_t first = 0; first < 3 * block_rows; first += block_rows) {
    Rows rows;
    for (std::int64_t id = first; id < first + block_rows; ++id)
      rows.push_back(event(id, id, id == secret ? "secret" : "kept"));
    ASSERT_TRUE(write(rows) && replica->checkpoint());
  }
  const auto on_disk = [&] {
    return std::ranges::any_of(host.disk().paths("p/"),
                               [&](const auto& path) { return read_file(env->disk, path)->contains("secret"); });
  };
  run_for(5s);
  ASSERT_TRUE(replica->apply(DeleteRows{{}, kTable, std::vector{secret}}) && replica->checkpoint() && on_disk());
  for (std::int64_t id = 1; id <= 40; ++id) {
    ASSERT_TRUE(replica->apply(DeleteRows{{}, kTable, std::vector{id, 3 * block_rows - id}}));
    run_for(1s);
  }
  EXPECT_FALSE(on_disk());
}

TEST_F(PartitionTest, AGroupedScanIsRefusedAboveItsCap) {
  world.limits().grouped_rows = 100;
  all_columns.grouped = true;
  fill(0, 100);
  EXPECT_EQ(read()->size(), 100);
  fill(100, 101);
  EXPECT_EQ(read().error().code, Code::budget);
}

TEST_F(PartitionTest, AScanRefusesKeysOfAnotherTypeAndATinyBuffer) {
  fill(0, 10);
  const abi::Values texts = std::vector<std::string>{"1"};
  EXPECT_EQ(scan(*version(), all_columns, events(), &texts).error().code, Code::bad_request);
  Scanner scanner(all_columns);
  const auto current = version();
  ASSERT_TRUE(scanner.open(*current, nullptr));
  EXPECT_EQ(scanner.next(ChunkBuffer(0).bytes()).error().code, Code::bad_request);
}

TEST_F(PartitionTest, AnotherReplicasHeatLoadsWhatItsScansRead) {
  world.limits() = {.memory_table_rows = 100, .block_rows = 100};
  boot();
  fill(0, 300);
  ASSERT_TRUE(replica->checkpoint());
  EXPECT_THAT(replica->partition().heat(), IsEmpty());
  const ScanSpec spec{kTable, {kNote}, {{kTime, abi::Compare::ge, std::vector<std::int64_t>{150}}}};
  const abi::Values keys = std::vector<std::int64_t>{3};
  const auto loads = [&] { return env->metrics.counter("row_cache_loads_total", "").Value(); };
  const double before_scan = loads();
  ASSERT_EQ(scan(*version(), spec, events(), &keys)->size(), 15);
  const double needed = loads() - before_scan;
  const Bytes heat = replica->partition().heat();

  boot();
  const double before_warming = loads();
  replica->partition().warm("not a heat");
  replica->partition().warm(heat);
  EXPECT_EQ(loads() - before_warming, needed);
  EXPECT_EQ(scan(*version(), spec, events(), &keys)->size(), 15);
  EXPECT_EQ(loads() - before_warming, needed);
}

// Each entry adds one row and replaces another, so a version's index gives its number of rows.
TEST_F(PartitionTest, ScansSeeWholeEntriesWhileOtherThreadsWriteAndCompact) {
  world.limits() = {.row_cache_bytes = 16_KiB, .memory_table_rows = 64, .block_rows = 500};
  boot();
  ASSERT_TRUE(write({event(0, 0)}));
  const abi::Values keys = std::vector<std::int64_t>{0, 1, 2};
  std::vector<std::jthread> threads;
  threads.emplace_back([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) replica->partition().compact(rows::Effort::purge);
  });
  for (const abi::Values* wanted : {&keys, static_cast<const abi::Values*>(nullptr)}) {
    threads.emplace_back([&, wanted](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const auto seen = version();
        EXPECT_EQ(scan(*seen, all_columns, events(), wanted)->size(), seen->index().value - 1);
      }
    });
  }
  for (std::int64_t time = 1; time < 10'000; ++time) {
    const std::int64_t earlier = time / 2;
    ASSERT_TRUE(
        write({event(time % 3, time), event(earlier % 3, earlier, fmt::format("{}", time))}, OnConflict::replace));
  }
}

}  // namespace
}  // namespace th::rig
