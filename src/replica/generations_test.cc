// A node runs on a copy of its folder on another machine, and returns to the original, whose boot memory is intact.

#include "replica/fixture_test.h"
#include "replica/known_terms.h"
#include "replica/records.h"
#include "replica/replay.h"
#include "wal/wal.h"

namespace th::replica::test {
namespace {

class Moved : public testing::Test {
 protected:
  void SetUp() override { nodes.found(kGroup, {A, B, C}); }

  fake::Host& host(NodeId node) { return nodes.world.host(node); }

  fake::Host::Machine move(NodeId node) {
    fake::Host::Machine original = host(node).move_to_copy();
    nodes.boot(node);
    EXPECT_TRUE(nodes.await_caught_up(node));
    nodes.world.run_for(100ms);  // For the end of its doubt to be synced.
    return original;
  }

  void move_back(NodeId node, const fake::Host::Machine& original) {
    host(node).move_back(original);
    nodes.boot(node);
  }

  // Only A and B's copy hold the write, so the original must not make a majority with the third voter.
  void expect_write_survives(const fake::Host::Machine& original, NodeId third) {
    ASSERT_EQ(nodes.await_leader(), A);
    net.isolate(third);
    ASSERT_TRUE(nodes.propose(A, "one"));
    host(A).crash();
    nodes.restart(third);
    move_back(B, original);
    net.heal();
    EXPECT_FALSE(nodes.await_leader());
    nodes.boot(A);
    EXPECT_TRUE(nodes.serves("one"));
    EXPECT_TRUE(nodes.await_command(B, "one"));
  }

  Nodes nodes;
  fake::Net& net = nodes.world.net();
};

TEST_F(Moved, TheOriginalCannotElect) { expect_write_survives(move(B), C); }

TEST_F(Moved, TheOriginalCannotElectThoughItRebootedAfterTheCopyWasMade) {
  const fake::Disk::Image copy = host(B).disk().copy();
  for (int reboot = 0; reboot < 3; ++reboot) move(B);
  const fake::Host::Machine original = host(B).move_to_copy();
  nodes.roll_back(B, copy);
  ASSERT_TRUE(nodes.await_caught_up(B));
  expect_write_survives(original, C);
}

TEST_F(Moved, AVoterThatRolledBackLearnsOfTheCopyAgain) {
  const fake::Disk::Image before = host(C).disk().copy();
  const fake::Host::Machine original = move(B);
  nodes.roll_back(C, before);
  ASSERT_TRUE(nodes.await_caught_up(C));
  expect_write_survives(original, C);
}

TEST_F(Moved, AVoterThatNeverMetTheCopyKnowsOfIt) {
  const fake::Host::Machine original = move(B);
  nodes.boot(D);
  net.cut(B, D);
  ASSERT_TRUE(nodes.await_voters({A, B, D}));
  nodes.world.run_for(1s);
  expect_write_survives(original, D);
}

TEST_F(Moved, TheOriginalConfirmsNoDeposedLeader) {
  const fake::Host::Machine original = move(B);
  host(A).pause();
  net.isolate(A);
  ASSERT_TRUE(nodes.write("one"));
  net.isolate(C);
  move_back(B, original);

  const auto voters = unpack_terms(nodes[A].testify()).value().entries.at(0).voters;
  const auto is_counted = [&] { return std::ranges::count(voters, unpack_terms(nodes[B].testify())->witness); };
  EXPECT_FALSE(is_counted());
  net.heal(A, B);
  host(A).resume();
  EXPECT_FALSE(nodes.fence(A).passed);
  EXPECT_FALSE(nodes.propose(A, "stale"));
}

TEST_F(Moved, ARestartOfTheCopyWaitsForNoOne) {
  move(B);
  host(C).power_loss();
  for (const NodeId node : {B, A}) {
    nodes.restart(node);
    EXPECT_TRUE(nodes.write("one"));
  }
}

TEST(Generations, AnOnlyVoterReadsBackFewMembershipsAfterManyReboots) {
  constexpr std::size_t kReboots = 30;
  Nodes nodes;
  nodes.found(kGroup, {A});
  ASSERT_TRUE(nodes.write("one"));
  for (std::size_t reboot = 0; reboot < kReboots; ++reboot) {
    std::ignore = nodes.world.host(A).move_to_copy();
    nodes.boot(A);
    ASSERT_TRUE(nodes.serves("one"));
    nodes.world.run_for(2s);
  }
  ASSERT_GE(nodes[A].status(kGroup).value().members.reigns.size(), kReboots);

  nodes.world.host(A).crash();
  Replay replay;
  const auto take = [&](WalPosition at, std::string_view record) { replay.take({at.segment, at.offset}, record); };
  nodes.world.host(A).keep(Wal::open(nodes.world.boot(A), take).value());
  EXPECT_LE(std::ranges::count_if(replay.groups.at(kGroup).entries, &raft::Entry::is_membership), 3);
}

TEST(Generations, ALogOfFormatOneOpensWhole) {
  Nodes nodes;
  const Member self{A, Incarnation(7)};
  const Base base{{Term(1), LogIndex(1)}, {LogIndex(1), {.voters = {self, {B, Incarnation(9)}}}}, {LogIndex(1)}};
  Env& env = nodes.world.boot(A);
  Wal& wal = nodes.world.host(A).keep(Wal::open(env, [](WalPosition, std::string_view) {}).value());
  wal.append(encode(Record(NodeRecord{.format = 1, .incarnation = self.incarnation, .was_unproven = true})));
  wal.append(encode(Record(BaseRecord{kGroup, {Term(1)}, base})));
  nodes.world.await<bool>([&](auto done) { wal.sync([done]() mutable { done(true); }); });

  nodes.restart(A);
  EXPECT_EQ(nodes.member(A), self);
  EXPECT_TRUE(nodes[A].status(kGroup).value().awaited.empty());
}

}  // namespace
}  // namespace th::replica::test
