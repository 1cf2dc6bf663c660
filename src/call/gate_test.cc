#include "call/gate.h"

#include <gtest/gtest.h>

namespace th {
namespace {

using enum Gate::Verdict;

std::vector<PartitionId> ids(std::initializer_list<std::uint32_t> numbers) {
  std::vector<PartitionId> all;
  for (const std::uint32_t number : numbers) all.emplace_back(number);
  return all;
}

std::vector<Covered> at_epoch(std::uint64_t epoch, std::initializer_list<std::uint32_t> numbers) {
  std::vector<Covered> all;
  for (const PartitionId partition : ids(numbers)) all.push_back({partition, Term(epoch)});
  return all;
}

TEST(Gate, CoverageThatIsNotExactBreaksAnAssertion) {
  const auto reason_for = [](std::initializer_list<std::vector<Covered>> replies) {
    std::vector<std::shared_ptr<const Report>> reports;
    for (const auto& covered : replies) reports.push_back(std::make_shared<Report>(Report{.covered = covered}));
    const Result<> checked = check_coverage(ids({1, 2, 4}), reports);
    return checked ? "none" : checked.error().reason;
  };
  EXPECT_EQ(reason_for({at_epoch(1, {4}), at_epoch(1, {1, 2})}), "none");
  EXPECT_EQ(reason_for({at_epoch(1, {1, 2})}), "broken_assertion");
  EXPECT_EQ(reason_for({at_epoch(1, {1, 2}), at_epoch(2, {2})}), "broken_assertion");
  EXPECT_EQ(reason_for({at_epoch(1, {1, 2, 3})}), "broken_assertion");
  EXPECT_EQ(reason_for({at_epoch(1, {1, 2, 9})}), "broken_assertion");
}

TEST(Gate, G1_OldLeadersMergedReplyAfterTheNewOnesIsDroppedWhole) {
  Gate gate(ids({1, 2}), 4);
  EXPECT_EQ(gate.offer(ids({2}), at_epoch(2, {2})), taken);
  EXPECT_EQ(gate.offer(ids({1, 2}), at_epoch(1, {1, 2})), overlap);
  EXPECT_FALSE(gate.filled(PartitionId(1)));
  EXPECT_EQ(gate.offer(ids({1}), at_epoch(1, {1})), taken);
  EXPECT_TRUE(gate.complete());
}

TEST(Gate, G1_NewLeadersReplyAfterTheOldOnesIsDropped) {
  Gate gate(ids({1, 2}), 4);
  EXPECT_EQ(gate.offer(ids({1, 2}), at_epoch(1, {1, 2})), taken);
  EXPECT_EQ(gate.offer(ids({2}), at_epoch(2, {2})), overlap);
  EXPECT_TRUE(gate.complete());
}

TEST(Gate, G3_StaysShutWhileOneSlotIsEmpty) {
  Gate gate(ids({0, 1, 3}), 4);
  EXPECT_EQ(gate.offer(ids({0, 1, 3}), at_epoch(1, {0, 3})), taken);
  EXPECT_FALSE(gate.complete());
}

TEST(Gate, DropsAReplyThatCoversWhatWasNotAsked) {
  Gate gate(ids({1, 2}), 4);
  EXPECT_EQ(gate.offer(ids({1}), at_epoch(1, {1, 2})), unasked);
  EXPECT_EQ(gate.offer(ids({1, 2}), at_epoch(1, {1, 1})), unasked);
  EXPECT_EQ(gate.offer(ids({3}), at_epoch(1, {3})), unasked);
  EXPECT_FALSE(gate.filled(PartitionId(1)));
}

TEST(Gate, AnEvictedSlotTakesNoOlderEpoch) {
  Gate gate(ids({1}), 4);
  ASSERT_EQ(gate.offer(ids({1}), at_epoch(5, {1})), taken);
  gate.evict(at_epoch(5, {1}));
  EXPECT_FALSE(gate.complete());
  EXPECT_EQ(gate.offer(ids({1}), at_epoch(4, {1})), stale_epoch);
  EXPECT_EQ(gate.offer(ids({1}), at_epoch(5, {1})), taken);
  EXPECT_TRUE(gate.complete());
}

}  // namespace
}  // namespace th
