#include "fake/world.h"

#include <gmock/gmock.h>

#include <set>

namespace th::fake {
namespace {

using testing::ElementsAre;

constexpr NodeId kA{1};
constexpr NodeId kB{2};

struct Inbox : Network::Receiver {
  explicit Inbox(Env& env) { env.network.listen(*this); }
  void on_message(NodeId /*from*/, std::string_view message) override { seen.emplace_back(message); }
  void on_reset(NodeId /*peer*/, Lane /*lane*/) override { seen.emplace_back("reset"); }
  std::vector<std::string> seen;
};

struct Pair {
  explicit Pair(std::uint64_t seed = 1) : world(seed) {}
  void send(Bytes message) { a.network.send(kB, Lane::calls, std::move(message)); }

  World world;
  Env& a = world.boot(kA);
  Env& b = world.boot(kB);
  Inbox at_a{a};
  Inbox at_b{b};
};

TEST(World, TheSameSeedGivesTheSameRun) {
  const auto run = [](std::uint64_t seed) {
    Pair pair(seed);
    pair.world.net().conditions = {.loss = 0.2, .duplication = 0.2, .reordering = 0.5};
    for (int number = 0; number < 50; ++number) pair.send(std::to_string(number));
    pair.world.run_for(1s);
    return pair.at_b.seen;
  };
  EXPECT_EQ(run(7), run(7));
  EXPECT_NE(run(7), run(8));
}

TEST(World, APausedProcessSeesMessagesBeforeTimers) {
  Pair pair;
  pair.b.loop.start_timer(1us, [&] { pair.at_b.seen.emplace_back("timer"); });
  pair.world.host(kB).pause();
  pair.send("1");
  pair.send("2");
  pair.world.run_for(1s);
  EXPECT_THAT(pair.at_b.seen, ElementsAre());
  pair.world.host(kB).resume();
  pair.world.run_for(1s);
  EXPECT_THAT(pair.at_b.seen, ElementsAre("1", "2", "timer"));
}

TEST(World, AFrozenClockDelaysTimers) {
  Pair pair;
  const Instant start = pair.a.loop.now();
  std::optional<Duration> waited;
  pair.a.loop.start_timer(1s, [&] { waited = pair.a.loop.now() - start; });
  pair.world.host(kA).freeze_clock();
  pair.world.run_for(5s);
  pair.world.host(kA).freeze_clock(false);
  ASSERT_TRUE(pair.world.run_until([&] { return waited.has_value(); }));
  EXPECT_EQ(waited, 1s);
  EXPECT_EQ(pair.world.elapsed(), 6s);
}

TEST(World, ACrashResetsConnectionsAndAPowerLossIsSilent) {
  for (const bool power : {false, true}) {
    Pair pair;
    pair.send("1");
    pair.world.run_for(1s);
    power ? pair.world.host(kB).power_loss() : pair.world.host(kB).crash();
    pair.world.run_for(1s);
    EXPECT_EQ(pair.at_a.seen.size(), power ? 0 : 1);
  }
}

TEST(World, HeldMessagesCrossALaterCut) {
  Pair pair;
  pair.world.net().intercept([](const Packet& it) { return it.bytes == "1" ? Verdict::hold : Verdict::deliver; });
  pair.send("1");
  pair.send("2");
  pair.world.run_for(1s);
  pair.world.net().cut_one_way(kA, kB);
  pair.send("3");
  pair.world.net().release();
  pair.world.run_for(1s);
  EXPECT_THAT(pair.at_b.seen, ElementsAre("2", "1"));
}

TEST(World, TheLogPoolKeepsItsOrder) {
  Pair pair;
  std::vector<int> order;
  for (int number = 0; number < 4; ++number) pair.a.executor.post(Pool::log, [&, number] { order.push_back(number); });
  pair.world.run_for(1s);
  EXPECT_THAT(order, ElementsAre(0, 1, 2, 3));
}

TEST(Disk, APowerLossKeepsWhatWasSyncedAndMayTearTheRest) {
  std::set<Bytes> outcomes;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Disk disk(seed);
    ASSERT_TRUE(write_file(disk.files(), "file", "old"));
    ASSERT_TRUE((*disk.files().open("file", FileSystem::Mode::update))->write(3, "new"));
    disk.lose_power();
    outcomes.insert(*read_file(disk.files(), "file"));
    EXPECT_TRUE(read_file(disk.files(), "file")->starts_with("old"));
  }
  EXPECT_THAT(outcomes, testing::IsSupersetOf({"old", "oldn", "oldnew"}));
}

TEST(Disk, ReplacingAFileIsAtomicWhereverThePowerFails) {
  std::set<Bytes> outcomes;
  for (unsigned seed = 0; seed < 200; ++seed) {
    World world(seed);
    Env& env = world.boot(kA);
    ASSERT_TRUE(write_file(env.disk, "file", "old"));
    world.host(kA).power_loss_at_change(1 + seed % 5);
    EXPECT_FALSE(write_file(env.disk, "file", "new"));
    outcomes.insert(*read_file(world.boot(kA).disk, "file"));
  }
  EXPECT_THAT(outcomes, ElementsAre("new", "old"));
}

TEST(Disk, APowerLossKeepsAPrefixOfTheBatches) {
  std::set<Bytes> outcomes;
  for (unsigned seed = 0; seed < 50; ++seed) {
    World world(seed);
    KeyValueStore& store = world.boot(kA).key_values;
    ASSERT_TRUE(store.write({{"key", "1"}}) && store.flush() && store.write({{"key", "2"}}));
    world.host(kA).power_loss();
    outcomes.insert(world.boot(kA).key_values.get("key")->value_or("none"));
  }
  EXPECT_THAT(outcomes, ElementsAre("1", "2"));
}

TEST(Disk, AFullDiskRefusesGrowthOnly) {
  Disk disk(1);
  const auto file = *disk.files().open("file", FileSystem::Mode::create);
  ASSERT_TRUE(file->write(0, "1234"));
  disk.set_free_bytes(0);
  EXPECT_TRUE(file->write(0, "4321"));
  EXPECT_EQ(file->write(4, "5").error().code, Code::disk_full);
}

}  // namespace
}  // namespace th::fake
