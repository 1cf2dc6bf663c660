#include "raft/next_members.h"

#include <gtest/gtest.h>

#include <array>

#include "base/contains.h"

namespace th::raft {
namespace {

constexpr Member member(std::uint32_t node) { return {NodeId(node), Incarnation(1)}; }
constexpr Member A1 = member(1), B1 = member(2), C1 = member(3), A2 = member(4), B2 = member(5), C2 = member(6);

std::string_view zone_of(Member who) {
  constexpr std::array<std::string_view, 3> kZones{"c", "a", "b"};
  return kZones.at(who.node.value % kZones.size());
}

// The newcomers become ready one at a time, each only when nothing else is left to do.
void move(Member leader, const std::vector<Member>& wanted, const std::vector<Member>& order) {
  Membership members{.voters = {A1, B1, C1}};
  std::vector<Member> ready = members.voters;
  for (int steps = 0; members != Membership{.voters = wanted}; ++steps) {
    ASSERT_LT(steps, 20);
    const NextMembers next = next_members(members, leader, wanted, [&](Member who) {
      return Prospect{.live = true, .ready = contains(ready, who), .zone = zone_of(who)};
    });
    if (next.leader_in_way) {
      leader = next.members.voters.front();
    } else if (next.members == members) {
      ready.push_back(order.at(ready.size() - 3));
    }
    members = next.members;
    for (const std::string_view zone : {"a", "b", "c"}) {
      EXPECT_TRUE(members.is_quorum([&](Member voter) { return zone_of(voter) != zone; })) << "without zone " << zone;
    }
  }
}

TEST(NextMembers, AMoveOutlivesAnyZoneAtEveryStep) {
  std::vector order{A2, B2, C2};
  for (bool more = true; more; more = std::ranges::next_permutation(order).found) {
    for (const Member leader : {A1, B1, C1}) {
      move(leader, {A2, B2, C2}, order);
      move(leader, {A1, B2, C2}, order);
      move(leader, {C1, A2, B1}, order);
    }
  }
}

TEST(NextMembers, ANewcomerThatFallsSilentGivesTheSeatBack) {
  const Membership swapping{.voters = {A2, B1, C1, A1}, .swap = Swap{A1, A2}};
  const NextMembers next = next_members(swapping, B1, {A2, B1, C1}, [](Member who) { return Prospect{who != A2}; });
  EXPECT_EQ(next.members, (Membership{.voters = {B1, C1, A1}, .learners = {A2}}));
}

TEST(Membership, ASharedSeatNeedsBothItsVoters) {
  const Membership swapping{.voters = {A1, A2, B1, C1}, .swap = Swap{A1, A2}};
  const auto decide = [&](const std::vector<Member>& those) {
    return swapping.is_quorum([&](Member voter) { return contains(those, voter); });
  };
  EXPECT_TRUE(decide({B1, C1}));
  EXPECT_TRUE(decide({A1, A2, B1}));
  EXPECT_FALSE(decide({A1, B1}));
  EXPECT_FALSE(decide({A2, C1}));
  EXPECT_FALSE(decide({A1, A2}));
}

}  // namespace
}  // namespace th::raft
