#include "call/witnesses.h"

#include <gtest/gtest.h>

#include "fake/world.h"

namespace th {
namespace {

constexpr PartitionId kPartition{3};

Member member(std::uint32_t node, std::uint64_t life = 1) { return {NodeId(node), Incarnation(life)}; }

// Node 1 has reported on the partition in term 5, in the second poll.
class WitnessesTest : public testing::Test {
 protected:
  WitnessesTest() { hold(poll); }

  void hold(Witnesses::Opened in) {
    witnesses.hold(std::make_shared<Report>(Report{.covered = {{kPartition, Term(5)}}}), in, env.loop.now());
  }

  void testify(Member witness, std::uint64_t term, PollId in, std::vector<Member> voters = {}) {
    witnesses.take({{}, in, pack(KnownTerms{witness, {{kPartition, Term(term), std::move(voters)}}})});
    witnesses.review();
  }
  void lead(PollId in) { testify(member(1), 5, in, {member(1), member(2), member(3)}); }

  fake::World world;
  std::optional<bool> passed;
  Env& env = world.boot(NodeId(9));
  Witnesses witnesses{env, [this](const std::shared_ptr<Report>&, bool verdict) { passed = verdict; }};
  Witnesses::Opened earlier = witnesses.open_poll();
  Witnesses::Opened poll = witnesses.open_poll();
  Witnesses::Opened later = witnesses.open_poll();
};

TEST_F(WitnessesTest, TheLeaderAndOneFollowerOfThreePassAReport) {
  lead(poll.id);
  EXPECT_EQ(passed, std::nullopt);
  testify(member(3), 4, later.id);
  EXPECT_EQ(passed, true);
}

TEST_F(WitnessesTest, TheLeaderMustNameItsVotersAfterTheCall) {
  lead(earlier.id);
  testify(member(2), 5, poll.id);
  testify(member(3), 5, poll.id);
  EXPECT_EQ(passed, std::nullopt);
  testify(member(1), 5, poll.id, {member(1), member(4), member(5)});
  EXPECT_EQ(passed, std::nullopt);
  testify(member(4), 5, poll.id);
  EXPECT_EQ(passed, true);
}

TEST_F(WitnessesTest, EarlierPollsHigherTermsStrangersAndRepeatsCountForNothing) {
  lead(poll.id);
  lead(later.id);
  testify(member(2), 5, earlier.id);
  testify(member(2), 5, later.id.next());
  testify(member(2, 7), 5, poll.id);
  testify(member(4), 5, poll.id);
  testify(member(3), 6, poll.id);
  EXPECT_EQ(passed, std::nullopt);
  world.run_for(1s);
  witnesses.review();
  EXPECT_EQ(passed, false);
}

TEST_F(WitnessesTest, AReportThatIsSlowerThanAHandOverPassesOnlyInItsOwnPoll) {
  lead(poll.id);
  testify(member(2), 5, poll.id);
  testify(member(2), 6, later.id, {member(1), member(2), member(3)});
  for (const Witnesses::Opened& in : {poll, later}) {
    passed.reset();
    hold(in);
    witnesses.review();
    EXPECT_EQ(passed, in.id == poll.id);
  }
}

TEST_F(WitnessesTest, ANewerLeaderFailsAReportAtOnce) {
  lead(poll.id);
  testify(member(2), 6, poll.id, {member(1), member(2), member(3)});
  EXPECT_EQ(passed, false);
}

}  // namespace
}  // namespace th
