#include "wal/wal.h"

#include <gmock/gmock.h>

#include <set>

#include "fake/world.h"
#include "wal/format.h"

namespace th {
namespace {

using testing::ElementsAre;

// One node that keeps a log.
struct Logger {
  explicit Logger(std::uint64_t seed = 1) : world(seed) { restart(); }

  DiskState restart() {
    host.crash();
    replayed.clear();
    wal = &host.keep(Wal::open(host.boot(), [this](WalPosition, std::string_view record) {
                       replayed.emplace_back(record);
                     }).value());
    return wal->found();
  }

  WalPosition commit(std::string_view record) {
    const WalPosition position = wal->append(record);
    world.await<bool>([this](auto done) { wal->sync([done]() mutable { done(true); }); });
    return position;
  }

  void flip(WalPosition position) {
    disk.flip_bit(wal::segment_path(position.segment), position.offset + sizeof(wal::RecordHeader));
  }

  fake::World world;
  fake::Host& host = world.host(NodeId(1));
  fake::Disk& disk = host.disk();
  Wal* wal = nullptr;
  std::vector<Bytes> replayed;
};

TEST(Wal, ACrashKeepsTheProofAndAPowerLossDoesNot) {
  Logger log;
  EXPECT_EQ(log.wal->found(), DiskState::empty);
  const WalPosition first = log.commit("a");
  log.commit("");
  EXPECT_EQ(log.restart(), DiskState::whole);
  EXPECT_EQ(log.restart(), DiskState::whole);
  EXPECT_EQ(log.wal->read(first), "a");
  log.commit("b");
  log.host.power_loss();
  EXPECT_EQ(log.restart(), DiskState::unproven);
  EXPECT_EQ(log.restart(), DiskState::unproven);
  EXPECT_THAT(log.replayed, ElementsAre("a", "", "b"));
  log.commit("in doubt");
  EXPECT_EQ(log.restart(), DiskState::whole);
}

TEST(Wal, SyncsOfOneTurnShareAWriteAndFinishInOrder) {
  Logger log;
  log.commit("first");
  const std::uint64_t syncs = log.disk.syncs();
  std::vector<int> order;
  for (int number = 0; number < 3; ++number) {
    log.wal->append("x");
    log.wal->sync([&, number] { order.push_back(number); });
  }
  log.world.run_for(1s);
  EXPECT_THAT(order, ElementsAre(0, 1, 2));
  EXPECT_EQ(log.disk.syncs(), syncs + 1);
}

TEST(Wal, AnOldCopyIsUnprovenEvenIfItIsLonger) {
  Logger log;
  log.commit("a");
  const auto early = log.disk.copy();
  for (int count = 0; count < 5; ++count) log.commit("b");
  const auto longer = log.disk.copy();
  log.disk.restore(early);
  EXPECT_EQ(log.restart(), DiskState::unproven);
  log.commit("in doubt");
  log.disk.restore(longer);
  EXPECT_EQ(log.restart(), DiskState::unproven);
}

TEST(Wal, DamageInTheLastBatchCountsAsAnOldDisk) {
  Logger log;
  log.commit("a");
  const WalPosition last = log.commit("b");
  log.flip(last);
  EXPECT_EQ(log.wal->read(last).error().code, Code::corrupt);
  EXPECT_EQ(log.restart(), DiskState::unproven);
  EXPECT_THAT(log.replayed, ElementsAre("a"));
}

TEST(Wal, EveryBitBeforeTheLastBatchIsChecked) {
  Logger log;
  log.commit("a");
  log.restart();
  log.commit("b");
  const WalPosition last = log.commit("c");
  const auto image = log.disk.copy();
  for (const std::string& path : log.disk.paths("log/")) {
    const bool newest = path == wal::segment_path(last.segment);
    const std::uint64_t end = newest ? last.offset - sizeof(wal::BatchHeader) : image.files.at(path)->size();
    for (std::uint64_t offset = 0; offset < end; ++offset) {
      log.disk.restore(image);
      log.disk.flip_bit(path, offset, offset % 8);
      ASSERT_EQ(log.restart(), DiskState::damaged) << path << " at " << offset;
      EXPECT_THAT(log.replayed, ElementsAre());
      EXPECT_EQ(log.disk.paths("log.damaged/").size(), 2);
    }
  }
}

TEST(Wal, SmallBatchesSeldomGrowTheFileAndItsZerosAreNoDamage) {
  Logger log;
  const Bytes record(200, 'x');
  std::set<std::size_t> sizes;
  for (int count = 0; count < 1000; ++count) {
    const std::string path = wal::segment_path(log.commit(record).segment);
    if (count >= 200) sizes.insert(read_file(log.disk.files(), path)->size());
  }
  EXPECT_LE(sizes.size(), 6);
  EXPECT_EQ(log.restart(), DiskState::whole);
  log.commit("last");
  log.host.power_loss();
  EXPECT_EQ(log.restart(), DiskState::unproven);
  EXPECT_EQ(log.replayed.size(), 1001);
}

TEST(Wal, ALostSegmentIsDamage) {
  Logger log;
  const WalPosition first = log.commit("a");
  log.restart();
  log.commit("b");
  ASSERT_TRUE(log.disk.files().remove(wal::segment_path(first.segment)));
  EXPECT_EQ(log.restart(), DiskState::damaged);
}

TEST(Wal, ANewerFormatIsRefusedAndLeftAlone) {
  Logger log;
  const std::string path = wal::segment_path(1);
  const auto header = wal::sealed(wal::SegmentHeader{.version = wal::kFormatVersion + 1, .number = 1});
  ASSERT_TRUE(write_file(log.disk.files(), path, wal::bytes_of(header)));
  log.host.crash();
  EXPECT_EQ(Wal::open(log.host.boot(), [](WalPosition, std::string_view) {}).error().reason, "newer_format");
  EXPECT_THAT(log.disk.paths(), ElementsAre(path));
}

TEST(Wal, DroppedSegmentsAreRecycledAndThenFreed) {
  Logger log;
  log.world.limits().log_segment_bytes = 1_KiB;
  const WalPosition first = log.commit("old");
  for (int count = 0; count < 200; ++count) log.wal->drop_before(log.commit(Bytes(100, 'x')).segment);
  EXPECT_EQ(log.wal->read(first).error().code, Code::not_found);
  EXPECT_GT(probe_counts()["wal.segment_recycled"], 0);
  log.world.run_for(2min);
  EXPECT_LT(log.disk.used_bytes(), 3_KiB);
  EXPECT_EQ(log.restart(), DiskState::whole);
  EXPECT_LT(log.replayed.size(), 10);
}

TEST(Wal, AFullDiskDelaysASync) {
  Logger log;
  log.commit("a");
  log.disk.set_free_bytes(10);
  bool synced = false;
  log.wal->append("b");
  log.wal->sync([&] { synced = true; });
  log.world.run_for(5s);
  EXPECT_FALSE(synced);
  EXPECT_TRUE(log.wal->waiting_for_room());
  log.disk.set_free_bytes(std::nullopt);
  EXPECT_TRUE(log.world.run_until([&] { return synced; }));
  log.restart();
  EXPECT_THAT(log.replayed, ElementsAre("a", "b"));
}

TEST(Wal, AFailedSyncHaltsAndWhatIsThenReplayedIsDurable) {
  Logger log;
  log.commit("a");
  log.disk.fail_next_sync();
  log.wal->append("b");
  log.wal->sync([] { ADD_FAILURE(); });
  log.world.run_for(1s);
  EXPECT_TRUE(log.host.halted());
  EXPECT_EQ(log.restart(), DiskState::whole);
  log.commit("c");
  log.host.power_loss();
  log.restart();
  EXPECT_THAT(log.replayed, ElementsAre("a", "b", "c"));
}

// Records are consecutive numbers, padded at random.
void crash_at_random_points(std::uint64_t seed) {
  Logger log(seed);
  fake::Random& random = log.world.random();
  log.world.limits().log_segment_bytes = 2_KiB;
  log.commit("0");
  std::uint64_t acknowledged = 0;
  std::uint64_t next = 1;
  for (int round = 0; round < 20; ++round) {
    const bool power = random.chance(0.5);
    const auto changes = static_cast<unsigned>(random.between(1, 60));
    power ? log.host.power_loss_at_change(changes) : log.host.crash_at_change(changes);
    const bool proven = round == 0 || log.wal->found() == DiskState::whole;
    while (log.host.up()) {
      const WalPosition position = log.wal->append(std::to_string(next) + Bytes(random.below(900), ' '));
      log.wal->sync([&, number = next++, position] {
        acknowledged = number;
        if (random.chance(0.3)) log.wal->drop_before(position.segment);
      });
      log.world.run_for(random.between(0us, 600us));
    }
    const DiskState found = log.restart();
    ASSERT_TRUE(found == DiskState::whole || found == DiskState::unproven);
    if (power || proven) ASSERT_EQ(found == DiskState::whole, !power);
    ASSERT_FALSE(log.replayed.empty());
    next = std::stoull(log.replayed.front());
    for (const Bytes& record : log.replayed) ASSERT_EQ(std::stoull(record), next++);
    ASSERT_GT(next, acknowledged);
  }
}

TEST(Wal, NoCrashLosesASyncedRecordOrLooksLikeDamage) {
  for (std::uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    crash_at_random_points(seed);
  }
  EXPECT_GT(probe_counts()["wal.torn_tail"], 0);
}

}  // namespace
}  // namespace th
