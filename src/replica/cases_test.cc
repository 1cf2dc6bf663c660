// Faults that have lost data or served stale reads in similar systems, each with the right outcome.

#include <gmock/gmock.h>

#include "env/key_value.h"
#include "replica/fixture_test.h"
#include "replica/protocol.h"

namespace th::replica::test {
namespace {

template <class Body>
bool carries(const fake::Packet& packet) {
  if (packet.kind() != Batch::kKind.number) return false;
  abi::Reader reader(packet.bytes);
  reader.get<std::uint16_t>();
  reader.get<Bus::Ticket>();
  reader.get<Epoch>();
  for (abi::Reader items(reader.get<Batch>().items); !items.rest().empty();) {
    if (std::holds_alternative<Body>(items.get<Item>().body)) return true;
  }
  return false;
}

class Cases : public testing::Test {
 protected:
  void SetUp() override { nodes.found(kGroup, {A, B, C}); }

  fake::Host& host(NodeId node) { return nodes.world.host(node); }

  void commit_on_a_and_b_only(const Bytes& command) {
    net.isolate(C);
    ASSERT_TRUE(nodes.propose(A, command));
  }

  void expect_no_leader_until_a_returns(const Bytes& command) {
    net.heal();
    EXPECT_FALSE(nodes.world.run_until([&] { return static_cast<bool>(nodes.leader()); }, 10s));
    nodes.boot(A);
    EXPECT_TRUE(nodes.serves(command));
  }

  // Has the node write a checkpoint, and returns its newest file.
  std::string checkpoint(NodeId node) {
    nodes.world.run_for(500ms);
    nodes.machine(node)->host().request_checkpoint();
    nodes.world.run_for(500ms);
    return host(node).disk().paths("groups/").at(0);
  }

  Nodes nodes;
  fake::Net& net = nodes.world.net();
};

TEST_F(Cases, R1_WipedDiskCannotElect) {
  commit_on_a_and_b_only("one");
  host(A).crash();
  const Member before = nodes.member(B);
  nodes.roll_back(B, {});
  EXPECT_NE(nodes.member(B), before);
  expect_no_leader_until_a_returns("one");
  ASSERT_TRUE(nodes.await_voters({A, B, C}));
  EXPECT_TRUE(nodes.await_command(B, "one"));
}

TEST_F(Cases, R2_CopyOfAStoppedNodeCannotElect) {
  host(B).crash();
  const auto copy = host(B).disk().copy();
  nodes.boot(B);
  commit_on_a_and_b_only("one");
  host(A).crash();
  nodes.roll_back(B, copy);
  nodes.world.run_for(1s);
  EXPECT_THAT(nodes[B].status(kGroup)->awaited, testing::Contains(A));
  expect_no_leader_until_a_returns("one");
}

TEST_F(Cases, R2_CopyOfARunningNodeCannotElect) {
  const auto copy = host(B).disk().copy();
  commit_on_a_and_b_only("one");
  host(A).crash();
  nodes.roll_back(B, copy);
  expect_no_leader_until_a_returns("one");
}

TEST_F(Cases, R2_CopyFromBeforeTheGroupCannotElect) {
  const GroupId later = kGroup.next();
  const auto copy = host(B).disk().copy();
  nodes.found(later, {A, B, C});
  net.isolate(C);
  ASSERT_TRUE(nodes.propose(A, "one", later));
  host(A).crash();
  nodes.roll_back(B, copy);
  nodes.world.run_for(1s);
  nodes.restart(B);
  nodes[B].found(later, nodes.members({A, B, C}));
  net.heal();
  EXPECT_FALSE(nodes.await_leader(later));
  nodes.boot(A);
  EXPECT_TRUE(nodes.serves("one", later));
}

TEST_F(Cases, R2_TheOperatorCanDeclareTheAwaitedNodeLost) {
  ASSERT_TRUE(nodes.write("one"));
  host(A).power_loss();
  host(B).power_loss();
  nodes.boot(B);
  ASSERT_FALSE(nodes.await_leader());
  nodes[B].set_lost({nodes.member(A)});
  EXPECT_TRUE(nodes.serves("one"));
}

TEST_F(Cases, R3_PowerLossEverywhereKeepsWhatWasAcknowledged) {
  for (int round = 0; round < 20; ++round) {
    const Bytes command = std::to_string(round);
    ASSERT_TRUE(nodes.write(command));
    for (const NodeId node : {A, B, C}) host(node).power_loss();
    const Duration start = nodes.world.elapsed();
    for (const NodeId node : {A, B, C}) nodes.boot(node);
    ASSERT_TRUE(nodes.serves(command));
    EXPECT_LT(nodes.world.elapsed() - start, 500ms);
  }
}

TEST_F(Cases, R4_AFlippedBitAnywhereInTheLogIsRepaired) {
  for (const std::string_view target : {"middle", "last"}) {
    for (const char* command : {"first", "middle", "later", "last"}) ASSERT_TRUE(nodes.write(command));
    ASSERT_TRUE(nodes.await_command(B, "last"));
    nodes.world.run_for(1s);
    host(B).crash();
    unsigned flipped = 0;
    for (const std::string& path : host(B).disk().paths("log/")) {
      const std::size_t offset = read_file(host(B).disk().files(), path)->rfind(target);
      if (offset == Bytes::npos) continue;
      host(B).disk().flip_bit(path, offset);
      ++flipped;
    }
    ASSERT_GT(flipped, 0);
    nodes.boot(B);
    ASSERT_TRUE(nodes.await_voters({A, B, C}));
    ASSERT_TRUE(nodes.await_caught_up(B));
    nodes.world.run_for(1s);
    EXPECT_EQ(nodes.machine(B)->commands(), nodes.machine(A)->commands());
  }
}

TEST(Scrub, R4_DamageInTheLogIsLeftBehindBeforeARestartMeetsIt) {
  for (const bool deleted : {false, true}) {
    Nodes nodes;
    nodes.world.limits().scrub_interval = 5s;
    const GroupId idle = kGroup.next();
    for (const GroupId group : {kGroup, idle}) nodes.found(group, {A, B, C});
    ASSERT_TRUE(nodes.write(Bytes(5000, 'x')));
    ASSERT_TRUE(nodes.write("one"));
    fake::Disk& disk = nodes.world.host(B).disk();
    const std::string path = disk.paths("log/").at(0);
    if (deleted) {
      ASSERT_TRUE(disk.files().remove(path));
    } else {
      disk.flip_bit(path, 3000);
    }
    nodes.world.run_for(10s);
    ASSERT_TRUE(nodes.up(B));
    const Member before = nodes.member(B);
    nodes.world.host(A).crash();
    nodes.restart(B);
    EXPECT_EQ(nodes.member(B), before);
    EXPECT_TRUE(nodes.serves("one"));
    EXPECT_TRUE(nodes.write("two", idle));
  }
}

TEST(Scrub, ASoundLogIsLeftAlone) {
  Nodes nodes;
  nodes.world.limits().scrub_interval = 100ms;
  nodes.found(kGroup, {A, B, C});
  const auto paths = nodes.world.host(A).disk().paths();
  for (int count = 0; count < 500; ++count) ASSERT_TRUE(nodes.write(Bytes(300, 'x')));
  nodes.world.run_for(3s);
  EXPECT_EQ(nodes.world.host(A).disk().paths(), paths);
}

TEST_F(Cases, R4_ASourceThatIsGoneDoesNotLengthenTheWaitForAnother) {
  ASSERT_TRUE(nodes.write("one"));
  std::vector<Duration> asked_at;
  net.intercept([&](const fake::Packet& packet) {
    if (packet.kind() != OpenSnapshot::kKind.number) return fake::Verdict::deliver;
    asked_at.push_back(nodes.world.elapsed());
    return fake::Verdict::drop;
  });
  nodes.machine(C)->host().report_damage({Code::corrupt, "checksum", "a test says so"});
  ASSERT_TRUE(nodes.world.run_until([&] { return asked_at.size() == 4; }));
  EXPECT_LT(asked_at[2] - asked_at[1], 6s);   // The second source's first turn.
  EXPECT_GE(asked_at[3] - asked_at[2], 10s);  // The first source's second.
  net.intercept(nullptr);
  EXPECT_TRUE(nodes.await_command(C, "one"));
}

TEST_F(Cases, R4_ADamagedCheckpointIsRepairedAtBoot) {
  ASSERT_TRUE(nodes.write("one"));
  host(B).disk().flip_bit(checkpoint(B), 2);
  nodes.restart(B);
  EXPECT_EQ(nodes.machine(B), nullptr);
  EXPECT_TRUE(nodes.await_command(B, "one"));
  nodes.world.run_for(1s);
  net.isolate(B);
  nodes.restart(B);
  EXPECT_TRUE(nodes.machine(B)->has("one"));
}

TEST_F(Cases, R4_ADamagedLeaderStopsServingAndIsRepaired) {
  ASSERT_TRUE(nodes.write("one"));
  net.intercept([](const fake::Packet& packet) {
    return packet.lane == Lane::bulk ? fake::Verdict::hold : fake::Verdict::deliver;
  });
  nodes.machine(A)->host().report_damage({Code::corrupt, "checksum", "a block is damaged"});
  nodes.world.run_for(1ms);
  EXPECT_FALSE(nodes.fence(A).passed);
  EXPECT_TRUE(nodes.write("two"));
  net.intercept(nullptr);
  net.release();
  EXPECT_TRUE(nodes.await_command(A, "one"));
  EXPECT_TRUE(nodes.await_command(A, "two"));
}

TEST_F(Cases, R4_ASourceThatSendsABadFileIsRepairedToo) {
  ASSERT_TRUE(nodes.write("one"));
  host(A).disk().flip_bit(checkpoint(A), 2);
  nodes.machine(B)->host().report_damage({Code::corrupt, "checksum", "a block is damaged"});
  nodes.world.run_for(5s);
  for (const NodeId node : {A, B}) {
    net.isolate(node);
    nodes.restart(node);
    ASSERT_NE(nodes.machine(node), nullptr);
    EXPECT_TRUE(nodes.machine(node)->has("one"));
  }
}

TEST_F(Cases, R4_AWriteThatOnlyDamagedReplicasHoldSurvives) {
  commit_on_a_and_b_only("one");
  for (const NodeId node : {A, B}) nodes.machine(node)->host().report_damage({Code::corrupt, "checksum", "damaged"});
  nodes.world.run_for(1s);
  net.heal();
  EXPECT_TRUE(nodes.serves("one"));
}

TEST_F(Cases, R4_AFailedApplyIsDoneAgain) {
  nodes.machine(B)->next_apply_fails = Error{Code::io, "read", "the disk hiccuped"};
  ASSERT_TRUE(nodes.write("one"));
  ASSERT_TRUE(nodes.await_command(B, "one"));
  EXPECT_EQ(nodes.machine(B)->commands().size(), 1);
}

TEST_F(Cases, R5_AVoteOutlivesAnAppendAndARestart) {
  // Both B and C stand in the same term. A's vote goes to B, and C's request is held back.
  net.intercept([](const fake::Packet& packet) {
    return carries<raft::Vote>(packet) ? fake::Verdict::hold : fake::Verdict::deliver;
  });
  net.cut(B, C);
  nodes.restart(A);
  nodes[A].set_willing_to_lead(false);
  const auto asks = [&](NodeId node) {
    return std::ranges::any_of(net.held(), [&](const fake::Packet& packet) { return packet.from == node; });
  };
  ASSERT_TRUE(nodes.world.run_until([&] { return asks(B) && asks(C); }));
  ASSERT_EQ(nodes[B].hint(kGroup).term, nodes[C].hint(kGroup).term);
  host(C).pause();
  net.release([](const fake::Packet& packet) { return packet.from == B && packet.to == A; });
  ASSERT_EQ(nodes.await_leader(), B);
  ASSERT_TRUE(nodes.propose(B, "one"));

  nodes.restart(A);
  bool granted = false;
  net.intercept([&](const fake::Packet& packet) {
    granted |= carries<raft::VoteGranted>(packet);
    return fake::Verdict::deliver;
  });
  net.release([](const fake::Packet& packet) { return packet.from == C && packet.to == A; });
  host(C).resume();
  nodes.world.run_for(100ms);
  EXPECT_FALSE(granted);
  EXPECT_FALSE(nodes[C].leads(kGroup));
}

TEST_F(Cases, R6_TheUpToDateFollowerTakesOver) {
  nodes.world.run_for(5s);
  net.cut(A, B);
  ASSERT_TRUE(nodes.propose(A, "one"));
  nodes.world.run_for(1s);
  net.cut(A, C);
  EXPECT_TRUE(nodes.world.run_until([&] { return nodes[C].leads(kGroup); }, 300ms));
  EXPECT_TRUE(nodes.serves("one"));
}

TEST_F(Cases, R6_ALeaderThatCannotHearIsReplaced) {
  nodes.world.run_for(5s);
  net.cut_one_way(B, A);
  net.cut_one_way(C, A);
  EXPECT_TRUE(nodes.world.run_until([&] { return nodes.leader() && nodes.leader() != A; }, 300ms));
}

TEST_F(Cases, R6_ALeaderWithNoTwoWayLinkIsReplaced) {
  net.cut_one_way(A, B);
  net.cut_one_way(C, A);
  EXPECT_TRUE(nodes.world.run_until([&] { return nodes.leader() && nodes.leader() != A; }, 600ms));
}

TEST_F(Cases, R7_ARemovedReplicaGivesNoVote) {
  nodes.boot(D);
  nodes.boot(E);
  net.isolate(C);
  ASSERT_TRUE(nodes.await_voters({A, D, E}));
  ASSERT_TRUE(nodes.world.run_until([&] { return nodes[B].groups().empty(); }));
  ASSERT_TRUE(nodes.write("one"));
  nodes.world.run_for(1s);
  nodes.restart(B);
  nodes[B].found(kGroup, nodes.members({A, B, C}));
  net.heal(B, C);
  EXPECT_FALSE(nodes.world.run_until([&] { return nodes[C].leads(kGroup) || nodes[B].leads(kGroup); }, 10s));
  EXPECT_TRUE(nodes[B].groups().empty());
}

TEST_F(Cases, R8_ARetryIsNotAcknowledgedOnTheStrengthOfAnUncommittedCopy) {
  net.isolate(A);
  std::vector<Result<Bytes>> outcomes;
  for (int attempt = 0; attempt < 2; ++attempt) {
    nodes[A].propose(kGroup, "one", [&](Result<Bytes> outcome) { outcomes.push_back(std::move(outcome)); });
    nodes.world.run_for(50ms);
  }
  nodes.world.run_for(1s);
  ASSERT_EQ(outcomes.size(), 2);
  for (const Result<Bytes>& outcome : outcomes) EXPECT_EQ(outcome.error().code, Code::unavailable);
  nodes.restart(A);
  net.heal();
  ASSERT_TRUE(nodes.write("two"));
  ASSERT_TRUE(nodes.await_command(A, "two"));
  EXPECT_FALSE(nodes.machine(A)->has("one"));
}

TEST_F(Cases, R9_FullDisksRefuseRowsFirstAndRecover) {
  const GroupId results = result_group(0);
  nodes.found(results, {A, B, C});
  host(A).disk().set_free_bytes(64_MiB);
  nodes.world.run_for(1s);
  EXPECT_TRUE(nodes.write("one"));
  for (const NodeId node : {B, C}) host(node).disk().set_free_bytes(64_MiB);
  nodes.world.run_for(1s);
  EXPECT_EQ(nodes.propose(nodes.leader(), "refused").error().code, Code::disk_full);
  EXPECT_TRUE(nodes.write("result", results));
  nodes.restart(nodes.leader());
  EXPECT_TRUE(nodes.serves("one"));
  for (const NodeId node : {A, B, C}) host(node).disk().set_free_bytes(std::nullopt);
  EXPECT_TRUE(nodes.write("two"));
  EXPECT_TRUE(nodes.await_command(A, "two"));
  EXPECT_FALSE(nodes.machine(A)->has("refused"));
}

TEST_F(Cases, R9_DisksWithNoRoomAtAllAcknowledgeNothing) {
  for (const NodeId node : {A, B, C}) host(node).disk().set_free_bytes(0);
  EXPECT_FALSE(nodes.propose(A, Bytes(20_MiB, 'x')));
  for (const NodeId node : {A, B, C}) host(node).disk().set_free_bytes(std::nullopt);
  EXPECT_TRUE(nodes.write("one"));
}

TEST_F(Cases, R9_ASourceThatStoodStillAndThenHadNoRoomDelaysTheNextCopyLittle) {
  const GroupId results = result_group(0);
  nodes.found(results, {A, B, C});
  ASSERT_TRUE(nodes.write(Bytes(5000, 'x'), results));
  host(A).stall(Pool::spare);
  nodes.machine(C, results)->host().report_damage({Code::corrupt, "checksum", "a flipped bit"});
  nodes.world.run_for(4500ms);
  host(A).disk().set_free_bytes(0);
  host(A).stall(Pool::spare, false);
  nodes.world.run_for(100ms);
  host(A).disk().set_free_bytes(std::nullopt);
  ASSERT_FALSE(nodes.machine(C, results));
  EXPECT_TRUE(nodes.world.run_until([&] { return nodes.machine(C, results) != nullptr; }, 15s));
}

TEST_F(Cases, ACopyIsInstalledAtTheLastEntryThatItHolds) {
  const GroupId results = result_group(0);
  nodes.found(results, {A, B, C});
  ASSERT_TRUE(nodes.write("one", results));
  for (const NodeId lender : {A, B}) {
    nodes.machine(lender, results)->saves_later_entries = true;
    host(lender).stall(Pool::spare);
  }
  nodes.machine(C, results)->host().report_damage({Code::corrupt, "checksum", "a flipped bit"});
  nodes.world.run_for(1s);
  ASSERT_TRUE(nodes.write("two", results));
  nodes.world.run_for(1s);
  ASSERT_FALSE(nodes.machine(C, results));
  for (const NodeId lender : {A, B}) host(lender).stall(Pool::spare, false);
  nodes.world.run_for(5s);
  ASSERT_TRUE(nodes.machine(C, results));
  EXPECT_EQ(nodes.machine(C, results)->commands(), (std::vector<Bytes>{"one", "two"}));
}

TEST_F(Cases, R9_AFailedSyncHaltsTheNode) {
  net.isolate(C);
  host(B).disk().fail_next_sync("log/");
  EXPECT_FALSE(nodes.propose(A, "one"));
  EXPECT_TRUE(host(B).halted());
  nodes.boot(B);
  EXPECT_TRUE(nodes.write("two"));
}

TEST_F(Cases, R10_OneDeadReplicaAndOneRestartKeepServing) {
  ASSERT_TRUE(nodes.write("one"));
  host(C).power_loss();
  for (const NodeId node : {A, B}) {
    nodes.restart(node);
    EXPECT_TRUE(nodes.serves("one"));
    EXPECT_TRUE(nodes.write("two"));
  }
}

TEST_F(Cases, R11_AnOldDiskTakesNothingFromADeposedLeader) {
  const auto shorter = host(C).disk().copy();
  ASSERT_TRUE(nodes.write("zero"));
  nodes.world.run_for(100ms);
  const auto longer = host(C).disk().copy();
  host(A).pause();
  net.isolate(A);
  ASSERT_TRUE(nodes.write("one"));
  ASSERT_EQ(nodes.leader(), B);

  // A still believes that it leads, and C has forgotten that it does not.
  net.isolate(B);
  nodes.roll_back(C, shorter);
  net.heal(A, C);
  host(A).resume();
  EXPECT_FALSE(nodes.propose(A, "stale"));

  // C hears from both, but gets no entries, and restarts.
  net.intercept([](const fake::Packet& packet) {
    const bool useful = carries<raft::Append>(packet) || carries<raft::PreVote>(packet);
    return packet.from == B && useful ? fake::Verdict::drop : fake::Verdict::deliver;
  });
  net.heal(B, C);
  ASSERT_TRUE(nodes.world.run_until([&] { return nodes[C].status(kGroup)->awaited.empty(); }));
  nodes.world.run_for(10ms);
  net.isolate(B);
  nodes.restart(C);
  EXPECT_FALSE(nodes.await_leader());
  nodes.roll_back(C, longer);
  EXPECT_FALSE(nodes.await_leader());

  net.intercept(nullptr);
  net.heal();
  EXPECT_TRUE(nodes.serves("one"));
}

TEST_F(Cases, R11_AFloorThatNoLogReachesIsLowered) {
  ASSERT_TRUE(nodes.write("one"));
  nodes.world.run_for(1s);
  const auto copy = host(A).disk().copy();
  net.isolate(A);
  nodes[A].propose(kGroup, "only on A", [](const auto&) {});
  nodes.world.run_for(10ms);
  for (const NodeId node : {A, B, C}) host(node).power_loss();
  net.heal();
  for (const NodeId node : {A, B, C}) nodes.boot(node);
  nodes.world.run_for(20ms);
  ASSERT_TRUE(nodes[B].status(kGroup)->awaited.empty() && nodes[C].status(kGroup)->awaited.empty() && !nodes.leader());
  nodes.roll_back(A, copy);
  EXPECT_TRUE(nodes.serves("one"));
  EXPECT_GT(probe_counts()["raft.floor_lowered"], 0);
}

TEST(CasesOfFive, R12_ALostVoteIsNotGivenTwice) {
  Nodes nodes;
  fake::Net& net = nodes.world.net();
  nodes.found(kGroup, {A, D, E, B, C});
  nodes.world.run_for(1s);
  const auto copy = nodes.world.host(B).disk().copy();

  // D wins with the votes of B and C, and then no one hears from it.
  net.cut(D, A);
  net.cut(D, E);
  for (const NodeId node : {A, B, C}) net.cut(E, node);
  nodes.world.host(A).crash();
  ASSERT_EQ(nodes.await_leader(), D);
  net.heal();
  net.isolate(D);
  net.isolate(C);
  nodes.roll_back(B, copy);
  nodes.boot(A);
  // A, B and E are a majority, and none of them has heard of D's term.
  EXPECT_FALSE(nodes.world.run_until([&] { return nodes.leader() && nodes.leader() != D; }, 5s));
  for (const NodeId node : {A, B, E}) net.heal(C, node);
  EXPECT_TRUE(nodes.write("one"));
  nodes.world.run_for(1s);
  EXPECT_EQ(nodes[B].status(kGroup)->awaited, std::vector{D});
}

TEST_F(Cases, G5_HeldEchoesPassNoLaterFence) {
  net.intercept(
      [](const fake::Packet& packet) { return packet.to == A ? fake::Verdict::hold : fake::Verdict::deliver; });
  nodes[A].fence({kGroup}, 10s, [](const auto&) {});
  nodes.world.run_for(60ms);
  host(A).pause();
  net.isolate(A);
  const std::size_t before_the_pause = net.held().size();
  ASSERT_GT(before_the_pause, 0);
  ASSERT_TRUE(nodes.write("one"));
  host(A).resume();
  ASSERT_TRUE(nodes[A].leads(kGroup));
  const auto outcome = nodes.world.await<std::vector<Fenced>>([&](auto done) {
    nodes[A].fence({kGroup}, 10s, done);
    net.release([&, seen = std::size_t{0}](const fake::Packet&) mutable { return ++seen <= before_the_pause; });
  });
  EXPECT_FALSE(outcome.front().passed);
}

TEST_F(Cases, G6_ALeaderThatHandedOverPassesNoFence) {
  nodes[A].transfer(kGroup, B);
  net.cut_one_way(B, A);
  net.cut_one_way(C, A);
  ASSERT_TRUE(nodes.world.run_until([&] { return nodes[B].leads(kGroup); }));
  ASSERT_TRUE(nodes.propose(B, "one"));
  ASSERT_TRUE(nodes[A].leads(kGroup));
  EXPECT_FALSE(nodes.fence(A).passed);
  EXPECT_TRUE(nodes.fence(B).passed);
}

TEST_F(Cases, G7_FormerVotersConfirmNoFence) {
  nodes.boot(D);
  nodes.boot(E);
  // B and C never learn that they were replaced, and would gladly confirm A.
  net.isolate(C);
  ASSERT_TRUE(nodes.await_voters({A, B, D}));
  net.isolate(B);
  ASSERT_TRUE(nodes.await_voters({A, D, E}));
  nodes.world.run_for(100ms);
  host(A).pause();
  net.isolate(A);
  ASSERT_TRUE(nodes.write("one"));
  net.heal(A, B);
  net.heal(A, C);
  host(A).resume();
  ASSERT_TRUE(nodes[A].leads(kGroup));
  EXPECT_FALSE(nodes.fence(A).passed);
}

TEST_F(Cases, G9_ALeaderWhoseClockStandsPassesNoFence) {
  nodes.world.run_for(1s);
  host(A).freeze_clock();
  net.isolate(A);
  nodes.world.run_for(1s);
  ASSERT_TRUE(nodes.write("one"));
  bool passed = false;
  nodes[A].fence({kGroup}, 1s, [&](const std::vector<Fenced>& outcomes) { passed = outcomes.front().passed; });
  nodes.world.run_for(1s);
  ASSERT_TRUE(nodes[A].leads(kGroup));
  EXPECT_FALSE(passed);
}

TEST_F(Cases, AFenceWaitsForNoSyncAndAsksOnePeer) {
  for (const NodeId node : {A, B, C}) host(node).stall(Pool::log);
  nodes[A].propose(kGroup, Bytes(1_MiB, 'x'), [](const auto&) {});
  nodes.world.run_for(200ms);
  const std::uint64_t before = net.messages_sent();
  for (int fence = 0; fence < 100; ++fence) ASSERT_TRUE(nodes.fence(A).passed);
  EXPECT_LT(net.messages_sent() - before, 2 * 100 + 30);  // The rest are heartbeats.
}

TEST_F(Cases, AFenceWaitsForAnEntryOnlyAfterItsDeadline) {
  for (const NodeId node : {B, C}) host(node).stall(Pool::log);
  nodes[A].propose(kGroup, "one", [](const auto&) {}, false, nodes.now(A) + 200ms);
  EXPECT_TRUE(nodes.fence(A).passed);
  nodes.world.run_for(200ms);
  EXPECT_FALSE(nodes.fence(A).passed);
  host(B).stall(Pool::log, false);
  EXPECT_TRUE(nodes.fence(A).passed);
  EXPECT_TRUE(nodes.machine(A)->has("one"));
}

TEST_F(Cases, AFenceTurnsToAnotherPeerWhenTheFirstIsLate) {
  for (const NodeId node : {B, C}) {
    host(node).pause();
    const Duration start = nodes.world.elapsed();
    EXPECT_TRUE(nodes.fence(A).passed);
    EXPECT_LT(nodes.world.elapsed() - start, 30ms);
    host(node).resume();
  }
}

TEST_F(Cases, AFenceForWhatWasAcknowledgedWaitsForABacklogOnlyAfterItsDeadline) {
  const auto passes = [this] {
    const auto fence = [this](auto done) {
      nodes[A].fence({kGroup}, 100ms, done, Majority::asked_here, Reach::acknowledged);
    };
    return nodes.world.await<std::vector<Fenced>>(fence).front().passed;
  };
  ASSERT_TRUE(nodes.fence(A).passed);
  host(A).stall(Pool::apply);
  bool acknowledged = false;
  nodes[A].propose(kGroup, "one", [&](const auto&) { acknowledged = true; }, false, nodes.now(A) + 300ms);
  nodes.world.run_for(100ms);
  EXPECT_TRUE(passes());
  EXPECT_FALSE(acknowledged);
  nodes.world.run_for(200ms);
  EXPECT_FALSE(passes());
  host(A).stall(Pool::apply, false);
  EXPECT_TRUE(passes());
  EXPECT_TRUE(nodes.machine(A)->has("one"));
}

// A call compares the version that it reads with this index, as the machine may start again once more after it passed.
TEST(OnlyReplica, AFenceThatBeginsDuringARestoreNamesAnIndexThatCoversWhatWasAcknowledged) {
  Nodes nodes;
  nodes.found(kGroup, {A});
  ASSERT_TRUE(nodes.propose(A, "one"));
  const LogIndex acknowledged = nodes.fence(A).index;
  nodes.machine(A)->host().report_damage({Code::corrupt, kSetAside, "another group's bytes"});
  nodes.world.run_for(10ms);
  ASSERT_FALSE(nodes.machine(A));
  const auto fence = [&](auto done) { nodes[A].fence({kGroup}, 2s, done, Majority::asked_here, Reach::acknowledged); };
  const Fenced fenced = nodes.world.await<std::vector<Fenced>>(fence).front();
  EXPECT_TRUE(fenced.passed);
  EXPECT_GE(fenced.index, acknowledged);
}

TEST_F(Cases, AFenceWaitsUntilWhatWasCommittedIsApplied) {
  host(A).stall(Pool::apply);
  nodes[A].propose(kGroup, "one", [](const auto&) {});
  nodes.world.run_for(100ms);
  EXPECT_FALSE(nodes.fence(A).passed);
  host(A).stall(Pool::apply, false);
  EXPECT_TRUE(nodes.fence(A).passed);
  EXPECT_TRUE(nodes.machine(A)->has("one"));
}

}  // namespace
}  // namespace th::replica::test
