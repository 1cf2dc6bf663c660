#include "raft/raft.h"

#include <gtest/gtest.h>

#include <functional>

namespace th::raft {
namespace {

constexpr Member member(std::uint32_t node) { return {NodeId(node), Incarnation(1)}; }
constexpr Member A = member(1), B = member(2), C = member(3), D = member(4), E = member(5);

// Cores joined by a perfect network and perfect disks, of which a test may switch off any part.
class Group {
 public:
  explicit Group(const std::vector<Member>& voters) {
    for (const Member voter : voters) add(voter).found(voters);
    settle();
  }

  Raft& add(Member who) {
    return cores_.try_emplace(who, who, HardState(), Log(), LogIndex(), ++nonces_).first->second;
  }
  Raft& operator[](Member who) { return cores_.at(who); }

  // Replaces a core by one that starts from what `disk` had.
  void boot(Member who, const Raft& disk, bool in_doubt) {
    HardState state = disk.state();
    state.in_doubt |= in_doubt;
    cores_.insert_or_assign(who, Raft(who, state, disk.log(), LogIndex(), ++nonces_));
  }

  void elect(Member who) {
    for (auto& [other, core] : cores_) core.lose_leader();
    (*this)[who].campaign();
    settle();
  }

  void only(std::vector<Member> reachable) { reachable_ = std::move(reachable); }

  void settle() {
    for (bool moved = true; std::exchange(moved, false);) {
      for (auto& [who, core] : cores_) moved |= step(core);
    }
  }

  void beat() {
    for (int round = 0; round < 2; ++round) {
      for (auto& [who, core] : cores_) core.tick();
      settle();
    }
  }

  Member slow_disk;
  std::uint64_t append_bytes = UINT64_MAX;
  std::function<bool(Member to, const Body&)> drops = [](Member, const Body&) { return false; };

 private:
  bool step(Raft& core) {
    if (core.has_unsaved() && core.self() != slow_disk) core.on_saved(core.begin_save());
    for (Follower& follower : core.followers()) {
      if (!core.has_append_for(follower)) continue;
      core.outbox().push_back({follower.member, core.term(), core.next_append(follower, append_bytes)});
    }
    std::vector<Outgoing> messages = std::exchange(core.outbox(), {});
    for (Outgoing& message : messages) {
      if (auto* const removed = std::get_if<Removed>(&message.body)) removed->whole = core.may_change_members();
      if (!reaches(core.self()) || !reaches(message.to) || drops(message.to, message.body)) continue;
      (*this)[message.to].receive(core.self(), message.term, message.body);
    }
    return !messages.empty();
  }

  bool reaches(Member who) const { return reachable_.empty() || std::ranges::count(reachable_, who) != 0; }

  std::map<Member, Raft> cores_;
  std::vector<Member> reachable_;
  std::uint64_t nonces_ = 0;
};

bool holds(Raft& core, std::string_view command) {
  for (LogIndex index = core.log().last_index(); index > core.log().base().index; index = before(index)) {
    if (*core.log().at(index).payload == command) return true;
  }
  return false;
}

TEST(Raft, APreVoteWithoutAMajorityRaisesNoTerm) {
  Group group({A, B, C});
  group.elect(A);
  group[B].follow(A, group[A].term());
  group[C].campaign();
  group.settle();
  EXPECT_TRUE(group[A].leading());
  EXPECT_EQ(group[C].term(), group[A].term());
}

TEST(Raft, ARescueAsksANodeThatBecomesKnownAfterItsReview) {
  Group group({A, B, C});
  group.add(D);
  group.elect(B);
  group.only({A, D});
  Roster roster{.everyone = {A, D}, .lost = {B, C}, .given_up = {B, C}, .declarations = {{B, C}}};
  group[A].set_roster(roster);
  group.elect(A);  // The review ends, and A would stand at its next try.

  roster.everyone = {A, D, E};
  group[A].set_roster(roster);
  group.elect(A);
  EXPECT_FALSE(group[A].leading());

  roster.everyone = {A, D};
  group[A].set_roster(roster);
  for (int tries = 0; tries < 2; ++tries) group.elect(A);
  EXPECT_TRUE(group[A].leading());
}

TEST(Raft, SeparateDeclarationsDoNotAddUpToARescue) {
  // With two voters, C may have become one in an entry that A lacks.
  for (const std::vector<Member>& voters : {std::vector{A, B, C}, std::vector{A, B}}) {
    Group group(voters);
    group.elect(B);
    group.only({A});
    Roster roster{.holders = {A, B, C}, .everyone = {A}, .lost = {B, C}, .given_up = {B, C}};
    const auto leads_after = [&](std::vector<std::vector<Member>> declarations) {
      roster.declarations = std::move(declarations);
      group[A].set_roster(roster);
      for (int tries = 0; tries < 4; ++tries) group.elect(A);
      return group[A].leading();
    };
    EXPECT_FALSE(leads_after({}));
    EXPECT_FALSE(leads_after({{B, D}, {C, D}}));
    EXPECT_TRUE(leads_after({{B, D}, {C, B}}));
  }
}

TEST(Raft, ARescueNeedsTheWordForEachEarlierDiskThatItsLogHasMissed) {
  const Member old_b{B.node, Incarnation(7)};
  const Member old_d{D.node, Incarnation(7)};
  const Member new_b{B.node, Incarnation(9)};
  Group group({A, B, C});
  group.elect(B);
  group.only({A, D});
  group.add(D);
  Roster roster{.holders = {A, new_b, D}, .replaced = {old_b, B, old_d}};
  const auto leads_after = [&](const std::vector<Member>& declared) {
    roster.given_up = roster.lost = declared;
    roster.declarations = {declared};
    group[A].set_roster(roster);
    for (int tries = 0; tries < 4; ++tries) group.elect(A);
    return group[A].leading();
  };
  EXPECT_FALSE(leads_after({B, new_b, C}));
  EXPECT_EQ(group[A].undeclared(), (std::set{B, new_b, C, old_d}));
  EXPECT_TRUE(leads_after({B, new_b, C, old_d}));
}

TEST(Raft, TwoCandidatesAtOnceDoNotSplitTheVote) {
  Group group({A, B, C});
  group.only({B, C});
  group[C].campaign();
  group[B].campaign();
  group.settle();
  EXPECT_TRUE(group[B].leading());
}

TEST(Raft, NoVoteOrAcknowledgementLeavesBeforeTheSync) {
  Group group({A, B, C});
  group.only({A, B});
  group.slow_disk = B;
  group.elect(A);
  EXPECT_FALSE(group[A].leading());
  group.slow_disk = {};
  group.settle();
  ASSERT_TRUE(group[A].leading());

  for (const Member slow : {A, B}) {
    group.slow_disk = slow;
    const LogIndex index = group[A].propose("x");
    group.beat();
    EXPECT_EQ(group[B].log().last_index(), index);
    EXPECT_LT(group[A].commit(), index);
    group.slow_disk = {};
    group.settle();
    EXPECT_EQ(group[A].commit(), index);
  }
}

TEST(Raft, AnEntryOfAnEarlierTermIsNotCommittedByCounting) {
  Group group({A, B, C});
  group.elect(A);
  group.only({A});
  const LogIndex old = group[A].propose("old");
  group.settle();
  group[A].resign();
  group.only({A, B});
  group.append_bytes = 1;
  group.drops = [&](Member, const Body& body) {
    const auto* append = std::get_if<Append>(&body);
    return append && append->previous.index == old && group[B].log().last_index() == old;
  };
  group.elect(A);
  ASSERT_EQ(group[A].follower(B)->match, old);
  EXPECT_LT(group[A].commit(), old);
  EXPECT_GT(group[A].read_index(), old);
  EXPECT_FALSE(group[A].may_change_members());
}

TEST(Raft, ADeposedLeaderLosesItsUncommittedEntriesAndMembers) {
  Group group({A, B, C});
  group.add(D);
  group.elect(A);
  group.only({A});
  group[A].propose("lost");
  group[A].change_members({{A, B, C}, {D}});
  group.settle();
  group.only({B, C});
  group.elect(B);
  group[B].propose("kept");
  group.only({});
  group.beat();
  EXPECT_FALSE(holds(group[A], "lost"));
  EXPECT_TRUE(holds(group[A], "kept"));
  EXPECT_FALSE(group[A].members().has(D));
}

TEST(Raft, ALearnerCountsTowardsNothing) {
  Group group({A, B, C});
  group.add(D);
  group.elect(A);
  group[A].change_members({{A, B, C}, {D}});
  group.settle();
  group.only({A, D});
  const LogIndex index = group[A].propose("x");
  group.beat();
  EXPECT_FALSE(holds(group[D], "x"));
  group[A].receive(D, group[A].term(), Appended{.match = index});
  EXPECT_LT(group[A].commit(), index);
  group.elect(D);
  EXPECT_EQ(group[D].role(), Role::follower);
}

TEST(Raft, ASyncFromBeforeATruncationVouchesForNothing) {
  Group group({A, B, C});
  Raft& follower = group[C];
  const Position first = follower.log().last();
  follower.receive(A, Term(2), Append{.previous = first, .entries = {{Term(2), false, "x"}}});
  const SaveTicket stale = follower.begin_save();
  follower.receive(B, Term(3), Append{.previous = first, .entries = {{Term(3), false, "y"}}});
  follower.on_saved(stale);
  EXPECT_EQ(follower.durable(), first.index);
  EXPECT_TRUE(follower.outbox().empty());
}

TEST(Raft, AFollowerBehindTheLogAsksForASnapshot) {
  Group group({A, B, C});
  group.only({A, B});
  group.elect(A);
  const LogIndex index = group[A].propose("x");
  group.settle();
  group[A].log().compact_through(index);
  group.only({});
  group.beat();
  ASSERT_EQ(group[C].snapshot_needed(), index);
  EXPECT_TRUE(group[C].install({group[A].term(), group[A].log().base(), group[A].log().configuration()}));
  group.beat();
  EXPECT_EQ(group[A].follower(C)->match, index);
}

TEST(Raft, AVoteThatComesAfterTheNextPreVoteStillElects) {
  Group group({A, B, C});
  group.only({A, B});
  group.drops = [](Member, const Body& body) { return std::holds_alternative<VoteGranted>(body); };
  group.elect(A);
  const Term term = group[A].term();
  group[A].campaign();
  ASSERT_EQ(group[A].role(), Role::pre_candidate);
  group[A].receive(B, term, VoteGranted{});
  EXPECT_TRUE(group[A].leading());
  EXPECT_EQ(group[A].term(), term);
}

TEST(Raft, ALateVoteDoesNotBringBackALeaderThatResigned) {
  Group group({A, B, C});
  group.elect(A);
  group[A].resign();
  group[A].receive(C, group[A].term(), VoteGranted{});
  EXPECT_FALSE(group[A].leading());
}

TEST(Raft, TheLongerLogStandsAsSoonAsAShorterOneDoes) {
  Group group({A, B, C});
  group.elect(A);
  group[C].follow(A, group[A].term());
  group.only({A, C});
  group[A].propose("x");
  group.settle();
  group.only({B, C});
  group.elect(B);
  EXPECT_TRUE(group[C].leading());
}

TEST(Raft, ADeposedLeaderAcceptsItsRemovalDespiteALaterConfigurationOfItsOwn) {
  Group group({A, B, C});
  group.add(D);
  group.elect(A);
  group.only({A});
  for (int count = 0; count < 5; ++count) group[A].propose("lost");
  group[A].change_members({{A, B, C}, {D}});
  group.settle();
  group[A].resign();
  group.only({B, C});
  group.elect(B);
  group[B].change_members({{B, C}});
  group.beat();
  ASSERT_GT(group[A].log().configuration().index, group[B].log().last_index());
  group.only({});
  group[A].ask_if_removed({B});
  group.settle();
  EXPECT_TRUE(group[A].removed_by());
}

TEST(Raft, ARemovedReplicaFollowsATombstoneToTheNewMembers) {
  Group group({A, B, C});
  group.add(D);
  group.elect(A);
  group.only({A, B, D});
  Configuration with_c;
  for (const std::vector<Member>& voters : {std::vector{A, B, C, D}, {A, B, D}}) {
    group[A].change_members({voters});
    group.beat();
    if (voters.size() == 4) with_c = group[A].log().configuration();
  }
  group.only({C, D});
  group[C].receive(B, group[B].term(), Removed{with_c});
  group.settle();
  EXPECT_FALSE(group[C].removed_by()) << "only a leader knows that the group is whole";
  group[A].begin_transfer(D);
  group.only({A, B, D});
  group.beat();
  group.only({C, D});
  for (int tries = 0; tries < 4; ++tries) group.elect(C);  // It inquires among those that it knows, and starts over.
  group[C].receive(B, group[B].term(), Removed{with_c});
  EXPECT_FALSE(group[C].removed_by());
  group.settle();
  EXPECT_TRUE(group[C].removed_by());
}

TEST(Doubt, AReviewOfTheFloorRemembersWhoCalled) {
  Group group({A, B, C});
  group.elect(A);
  HardState state = group[B].state();
  state.floor = {state.term, LogIndex(100)};
  Raft reviewer(B, state, group[B].log(), LogIndex(), 7);
  const auto asks = [&](Member whom) {
    reviewer.outbox().clear();
    for (int tries = 0; tries < 16; ++tries) reviewer.campaign();
    return std::ranges::any_of(reviewer.outbox(), [&](const Outgoing& message) {
      return message.to == whom && std::holds_alternative<Question>(message.body);
    });
  };
  ASSERT_TRUE(asks(A));
  reviewer.receive(D, state.term, PreVote{});
  EXPECT_TRUE(asks(D));
}

// B is elected and returns on an old disk, before any other voter has its entry. `learner_has_it` is how releases that
// sent uncommitted entries to learners may have left the disks.
void lose_an_entry_that_no_voter_has(Group& group, bool learner_has_it) {
  group.add(D);
  group.elect(A);
  group[A].change_members({{A, B, C}, {D}});
  group.settle();
  group.beat();
  group.only({A});
  group[A].change_members({{A, B, C, D}});
  group.settle();
  group.boot(A, group[A], false);
  const Raft old = group[B];
  group.only({B, C, D});
  group.drops = [](Member to, const Body& body) { return to == C && std::holds_alternative<Append>(body); };
  group.elect(B);
  group.beat();
  ASSERT_TRUE(group[B].leading());
  ASSERT_EQ(group[D].log().last(), old.log().last());
  if (learner_has_it) {
    group[D].receive(B, group[B].term(), Append{.previous = old.log().last(), .entries = {{group[B].term()}}});
    group.settle();
    ASSERT_EQ(group[D].log().last().term, group[B].term());
  }

  group.boot(B, old, true);
  group.only({});
  group.drops = [](Member, const Body&) { return false; };
  group.elect(B);
}

bool elects_anyone(Group& group) {
  const auto led = [&] { return group[A].leading() || group[B].leading() || group[C].leading(); };
  for (int round = 0; round < 50 && !led(); ++round) {
    for (const Member candidate : {A, B, C}) {
      if (!led()) group.elect(candidate);
    }
  }
  return led();
}

TEST(Doubt, ALearnerLeavesNoFloorThatNoVoterReaches) {
  Group group({A, B, C});
  ASSERT_NO_FATAL_FAILURE(lose_an_entry_that_no_voter_has(group, false));
  ASSERT_EQ(group[B].state().floor, group[A].log().last());
  EXPECT_TRUE(elects_anyone(group));
}

TEST(Doubt, AFloorThatOnlyALearnerReachesIsLowered) {
  Group group({A, B, C});
  ASSERT_NO_FATAL_FAILURE(lose_an_entry_that_no_voter_has(group, true));
  ASSERT_EQ(group[B].state().floor, group[D].log().last());
  EXPECT_TRUE(elects_anyone(group));
}

// A copy of the disk of A, from when it was the only voter. The original has grown a group since, and cut its log.
class Fork : public testing::Test {
 protected:
  void grow(int restarts) {
    for (int restart = 0; restart < restarts; ++restart) lead_alone();
    for (const Member other : {B, C}) group.add(other);
    group[A].change_members({{A, B}});
    group.beat();
    group[A].change_members({{A, B, C}});
    group.beat();
    for (int election = 0; election < 5; ++election) {
      group.boot(B, group[B], false);
      group.only({B, C});
      group.elect(B);
    }
    ASSERT_TRUE(group[B].leading());
    group[B].log().compact_through(group[B].commit());
    group.only({A});
  }

  // A copy never has proof of its disk, and nor has a node that reboots.
  void lead_alone(bool in_doubt = true) {
    group.boot(A, group[A], in_doubt);
    for (int tries = 0; tries < 3; ++tries) group.elect(A);
    group.beat();
    ASSERT_TRUE(group[A].leading());
  }

  void meet() {
    group.boot(A, group[A], true);
    group.only({});
    group[A].set_roster({.holders = {A, B, C}});
    group[A].campaign();
    group.beat();
    group.beat();
  }

  void SetUp() override {
    lead_alone();
    copy.emplace(group[A]);
  }

  Group group{{A}};
  std::optional<Raft> copy;
};

TEST_F(Fork, IsNoneIfTheCopyHasNotLed) {
  grow(3);
  group.boot(A, *copy, false);
  meet();
  EXPECT_FALSE(group[A].state().set_aside);
  EXPECT_TRUE(group[A].snapshot_needed());
}

TEST_F(Fork, IsSeenAfterARebootThoughTheLogIsCut) {
  grow(0);
  group.boot(A, *copy, false);
  lead_alone();
  const Log& log = group[B].log();
  EXPECT_TRUE(group[A].contradicts(log.base(), log.configuration()));
  meet();
  EXPECT_TRUE(group[A].state().set_aside);
}

TEST_F(Fork, IsSeenThoughBothSidesLedAloneInTheSameTerm) {
  grow(1);
  group.boot(A, *copy, false);
  lead_alone();
  meet();
  EXPECT_TRUE(group[A].state().set_aside);
}

TEST_F(Fork, ThatLeadsInAHigherTermSetsNoVoterAside) {
  grow(0);
  group.boot(A, *copy, false);
  while (group[A].term() <= group[B].term()) lead_alone();
  group[A].change_members({{A}, {C}});
  group.only({A, C});
  group.beat();
  EXPECT_FALSE(group[C].state().set_aside);
  EXPECT_LT(group[C].term(), group[A].term());
}

TEST_F(Fork, ThatLeadsInTheSameTermDoesNotSetTheLeaderAside) {
  grow(0);
  group[B].follow(A, group[B].term());
  EXPECT_TRUE(group[B].leading());
}

TEST_F(Fork, IsNoneHoweverOftenTheOriginalHasRestartedAndAfterManyReboots) {
  for (int restart = 0; restart < 1000; ++restart) lead_alone(/*in_doubt=*/false);
  grow(200);
  group.boot(A, *copy, false);
  meet();
  EXPECT_FALSE(group[A].state().set_aside);
  EXPECT_TRUE(group[A].snapshot_needed());
}

TEST_F(Fork, IsSeenThoughItRestartedBetweenItsDoubtAndItsElection) {
  grow(0);
  group.boot(A, *copy, true);
  group[A].set_roster({});
  group[A].set_roster({});
  ASSERT_FALSE(group[A].state().in_doubt);
  lead_alone(/*in_doubt=*/false);
  meet();
  EXPECT_TRUE(group[A].state().set_aside);
}

// B alone is left of the sound group. The fork has taken an empty disk for its second voter, or it has not.
class ForkBesideOneDisk : public Fork, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    Fork::SetUp();
    grow(0);
    group[B].resign();
    group.boot(A, *copy, false);
    while (group[A].term() <= group[B].term()) lead_alone();
    group.add(D);
    group.only({A, D});
    if (GetParam()) group[A].change_members({{A, D}});
    group.beat();
    group.only({A, B, D});
  }
};
INSTANTIATE_TEST_SUITE_P(Grown, ForkBesideOneDisk, testing::Bool());

TEST_P(ForkBesideOneDisk, IsSetAsideWhenItIsAskedForItsVote) {
  group[B].campaign();
  group.settle();
  EXPECT_TRUE(group[A].state().set_aside);
  EXPECT_FALSE(group[B].state().set_aside);
}

TEST_P(ForkBesideOneDisk, IsSetAsideWhenItSendsItsEntries) {
  group[A].change_members({group[A].members().voters, {B}});
  group.beat();
  EXPECT_TRUE(group[A].state().set_aside);
  EXPECT_FALSE(group[B].state().set_aside);
}

TEST_P(ForkBesideOneDisk, GoesOnIfItKnowsThatTheOthersWereDeclaredLost) {
  group[A].set_roster({.lost = {B, C}});
  group[B].campaign();
  group.settle();
  EXPECT_TRUE(group[A].leading());
}

// The fork is A and D, and B alone is left of the sound group. Once A was declared lost, D would go on by itself.
class FollowerOfAFork : public ForkBesideOneDisk {};
INSTANTIATE_TEST_SUITE_P(Grown, FollowerOfAFork, testing::Values(true));

TEST_P(FollowerOfAFork, IsSetAsideWithItsLeader) {
  group[B].campaign();
  group.settle();
  EXPECT_TRUE(group[D].state().set_aside);
  EXPECT_FALSE(group[B].state().set_aside);
}

TEST_P(FollowerOfAFork, IsSetAsideByASoundReplicaThatMeetsItLater) {
  group.only({B, D});
  group[B].ask_if_removed({D});
  group.settle();
  EXPECT_TRUE(group[D].state().set_aside);
  EXPECT_FALSE(group[B].state().set_aside);
}

TEST_P(FollowerOfAFork, StaysIfItKnowsThatTheOthersWereDeclaredLost) {
  group[D].set_roster({.lost = {B, C}});
  group.only({B, D});
  group[B].ask_if_removed({D});
  group.settle();
  EXPECT_FALSE(group[D].state().set_aside);
}

TEST_F(Fork, ThatHasGrownTakesNoGroupThatHasLeftItsNodes) {
  grow(0);
  group.boot(A, *copy, false);
  lead_alone();
  group.add(D);
  group.only({A, D});
  group[A].change_members({{A, D}});
  group.beat();
  group.only({B, C});
  group[B].change_members({{B, C}});
  group.beat();
  for (const Member who : {A, B, C, D}) group[who].set_roster({.holders = {B, C}});
  group.only({});
  group[A].change_members({{A, D}, {B, C}});
  group.beat();
  EXPECT_TRUE(group[A].state().set_aside);
  EXPECT_TRUE(group[B].leading());
  EXPECT_FALSE(group[C].state().set_aside);
}

TEST_F(Fork, ThatIsLedByTheDiskThatJoinedItGivesWayToMoreVoters) {
  grow(0);
  group.boot(A, *copy, false);
  lead_alone();
  group.add(D);
  group.only({A, D});
  group[A].change_members({{A, D}});
  group.beat();
  group[A].begin_transfer(D);
  group.beat();
  ASSERT_TRUE(group[D].may_change_members());
  group.only({A, C, D});
  group[D].change_members({{A, D}, {C}});
  group.beat();
  EXPECT_TRUE(group[D].state().set_aside);
  EXPECT_FALSE(group[C].state().set_aside);
}

// Nothing tells which of two such histories is right, so the cluster lets none grow unless the operator vouches for an
// old copy: see OldCopies.FromAnOnlyNodeAdmitNoEmptyNodes.
TEST_F(Fork, AsLargeAsTheGroupRaisesTheAlarmAndOverwritesNothing) {
  grow(0);
  group.boot(A, *copy, false);
  while (group[A].term() <= group[B].term()) lead_alone();
  for (const Member other : {D, E}) group.add(other);
  group.only({A, D, E});
  for (const std::vector<Member>& voters : {std::vector{A, D}, {A, D, E}}) {
    group[A].change_members({voters});
    group.beat();
  }
  group[A].begin_transfer(D);
  group.beat();
  const Position last = group[C].log().last();
  group.only({A, C, D, E});
  group[D].change_members({{A, D, E}, {C}});
  group.beat();
  EXPECT_TRUE(group[C].state().set_aside);
  EXPECT_EQ(group[C].log().last(), last);
}

TEST(Raft, ALearnerKeepsUpWithALeaderWhoseRescueTookTheCommitIndexBack) {
  Group group({A, B, C});
  group.elect(B);
  group.add(D).receive(B, group[B].term(),
                       Append{.previous = {group[B].term(), LogIndex(100)}, .commit = LogIndex(100)});
  group.only({A, D});
  group[A].set_roster({.lost = {B, C}, .given_up = {B, C}, .declarations = {{B, C}}});
  for (int tries = 0; tries < 3; ++tries) group.elect(A);
  ASSERT_TRUE(group[A].may_change_members());
  group[A].change_members({{A}, {D}});
  for (int beats = 0; beats < 5; ++beats) group.beat();
  EXPECT_TRUE(group[D].keeps_up());
}

// D joined in entries that A missed, and was itself away when A went on alone.
TEST(Raft, ARescuedGroupDoesNotGiveWayToAReplicaThatMissedTheRescue) {
  Group group({A, B, C});
  group.add(D);
  group.elect(B);
  group.only({B, C, D});
  group[B].change_members({.voters = {A, B, C, D}, .swap = Swap{C, D}});
  group.beat();
  group[B].change_members({{A, B, D}});
  for (int beats = 0; beats < 3; ++beats) group.beat();
  group.only({A});
  group[A].set_roster({.lost = {B, C}, .given_up = {B, C}, .declarations = {{B, C}}});
  for (int tries = 0; tries < 3; ++tries) group.elect(A);
  ASSERT_TRUE(group[A].leading());
  group.only({A, D});
  group[D].lose_leader();
  group[D].ask_if_removed({A});
  group.settle();
  EXPECT_TRUE(group[A].leading());
}

TEST_F(Fork, IsAssumedIfTheLeaderNoLongerKnowsTheReign) {
  grow(300);
  group.boot(A, *copy, false);
  lead_alone();
  meet();
  EXPECT_TRUE(group[A].state().set_aside);
  EXPECT_FALSE(group[C].state().set_aside);
}

TEST(Raft, AVoterThatWasLeavingRescuesTheGroupForAHolderThatMissedTheMove) {
  Group group({A, B, C});
  group.add(D);
  group.elect(A);
  group.only({A, C, D});
  group[A].propose("one");
  group[A].change_members({.voters = {A, B, C, D}, .swap = Swap{C, D}});
  group.beat();
  group[A].change_members({{A, B, D}});
  group.beat();

  group.only({B, C});
  for (const Member who : {B, C})
    group[who].set_roster(
        {.holders = {A, B, D}, .everyone = {A, B, D}, .lost = {A, D}, .given_up = {A, D}, .declarations = {{A, D}}});
  for (int tries = 0; tries < 3; ++tries) group.elect(C);
  ASSERT_TRUE(group[C].leading());
  EXPECT_EQ(group[B].members().voters, (std::vector{B, C}));
  EXPECT_TRUE(holds(group[B], "one"));
}

TEST(Doubt, AnOldDiskFromBeforeAPromotionBesideTwoVotersLosesNothing) {
  for (const bool b_hears_of_it : {false, true}) {
    SCOPED_TRACE(b_hears_of_it);
    Group group({A, B});
    group.add(D);
    group.elect(A);
    group[A].change_members({{A, B}, {D}});
    group.settle();
    group.beat();
    const Raft old = group[A];
    if (!b_hears_of_it) group.only({A, D});
    group[A].change_members({{A, B, D}});
    group.settle();
    group.only({A, D});
    const LogIndex index = group[A].propose("x");
    group.beat();
    const bool committed = group[A].commit() >= index;
    EXPECT_TRUE(committed || !b_hears_of_it);

    group.boot(A, old, true);
    const auto led = [&] { return group[A].leading() || group[B].leading() || group[D].leading(); };
    for (const std::vector<Member>& reachable : {std::vector{A, B}, std::vector{A, B, D}}) {
      group.only(reachable);
      for (int round = 0; round < 50 && !led(); ++round) group.elect(reachable[round % reachable.size()]);
    }
    EXPECT_TRUE(led());
    for (const Member one : {A, B, D}) EXPECT_TRUE(!committed || !group[one].leading() || holds(group[one], "x"));
  }
}

TEST(Raft, ANewThirdVoterMakesAQuorumBeforeAnyoneKnowsThatItsPromotionIsCommitted) {
  Group group({A, B});
  group.add(D);
  group.elect(A);
  group[A].change_members({{A, B}, {D}});
  group.beat();
  group[A].change_members({{A, B, D}});
  group.beat();
  group.boot(B, group[B], false);  // Forgets what is committed.
  group.only({B, D});
  group.elect(B);
  ASSERT_TRUE(group[B].leading());
  const LogIndex index = group[B].propose("x");
  group.beat();
  EXPECT_GE(group[B].commit(), index);
}

TEST(Doubt, NeedsEveryVoterAndNoEarlierAnswer) {
  Group group({A, B, C, D, E});
  group.elect(A);
  group.boot(B, group[B], true);
  group.only({A, B, C, D});
  group.elect(B);
  EXPECT_EQ(group[B].awaited(), std::vector{E});
  group[B].receive(E, Term(2), Answer{.nonce = 0});
  EXPECT_TRUE(group[B].state().in_doubt);
  group.only({});
  group.elect(B);
  EXPECT_FALSE(group[B].state().in_doubt);
}

TEST(Doubt, AsksVotersThatTheOldDiskNeverHeardOf) {
  Group group({A, B, C});
  group.add(D);
  group.elect(A);
  const Raft old = group[B];
  group[A].change_members({{A, B, C, D}});
  group.settle();
  group.boot(B, old, true);
  group.only({A, B, C});
  group.elect(B);
  EXPECT_EQ(group[B].awaited(), std::vector{D});
}

TEST(Doubt, LeavesAFloorThatBindsTheReplicaItself) {
  Group group({A, B, C});
  group.elect(A);
  const Raft old = group[B];
  group.only({A, B});
  group[A].propose("x");
  group.settle();
  group.boot(B, old, true);
  group.only({});
  group.drops = [](Member, const Body& body) { return std::holds_alternative<Append>(body); };
  group.elect(B);
  ASSERT_EQ(group[B].state().floor, group[A].log().last());
  EXPECT_EQ(group[A].follower(B)->match, LogIndex());

  group.boot(B, group[B], false);
  group.only({B, C});
  for (int round = 0; round < 50; ++round) {
    for (const Member candidate : {B, C}) {
      group.elect(candidate);
      ASSERT_FALSE(group[candidate].leading());
    }
  }
}

TEST(Raft, NoCommitRestsOnAVoterThatHasNotHeardOfItsPromotion) {
  Group group({A, B});
  group.add(D);
  group.elect(A);
  group[A].change_members({{A, B}, {D}});
  group.beat();
  group.only({A, D});
  const LogIndex index = group[A].propose("x");
  group[A].change_members({{A, B, D}});
  group.append_bytes = 1;
  group.drops = [&](Member, const Body& body) { return std::holds_alternative<Append>(body) && holds(group[D], "x"); };
  group.beat();
  ASSERT_EQ(group[A].follower(D)->match, index);
  EXPECT_LT(group[A].commit(), index);
}

TEST(Raft, AFollowerThatALeaderContradictsIsSetAside) {
  Group group({A, B, C});
  group.elect(A);
  for (int beats = 0; beats < 3; ++beats) group.beat();
  const Position committed = group[C].log().last();
  ASSERT_EQ(group[C].commit(), committed.index);
  const Term other = committed.term.next();
  group[C].receive(B, other, Append{.previous = {other, committed.index}, .entries = {{other, false, "x"}}});
  EXPECT_TRUE(group[C].state().set_aside);
  EXPECT_EQ(group[C].log().last(), committed);
}

TEST(Raft, AnOnlyVoterTakesNoSnapshotFromAnotherLeader) {
  Group group({A});
  group.elect(A);
  group[A].receive(B, Term(9), Append{.previous = {Term(9), LogIndex(100)}, .oldest = true});
  EXPECT_TRUE(group[A].state().set_aside);
  EXPECT_FALSE(group[A].snapshot_needed());
}

TEST(Log, EvictsOnlyWhatIsSynced) {
  Log log;
  for (std::uint64_t offset = 0; offset < 3; ++offset) {
    log.append(Entry::of(Term(1), false, "four"));
    log.set_place(log.last_index(), {1, offset});
  }
  log.evict(log.last_index(), {1, 2});
  EXPECT_EQ(log.cached_bytes(), 4);
  EXPECT_FALSE(log.cached_from(LogIndex(2)));
  log.refill({Term(1), LogIndex(2)}, std::make_shared<const Bytes>("four"));
  EXPECT_TRUE(log.cached_from(LogIndex(2)));
  EXPECT_EQ(log.weight(LogIndex(), LogIndex(9)), 3 * (4 + Log::kEntryOverheadBytes));
}

}  // namespace
}  // namespace th::raft
