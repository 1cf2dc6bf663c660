#include "rows/column/partition_hash.h"

#include <gtest/gtest.h>

#include <set>

#include "rows/column/schema.h"

namespace th {
namespace {

TEST(Overlap, NamesExactlyThePartitionsThatShareKeys) {
  for (const auto [count, other] : {std::pair(1U, 7U), {7U, 1U}, {12U, 24U}, {24U, 12U}, {12U, 31U}, {31U, 5U}}) {
    std::vector<std::set<PartitionId>> shared(count);
    for (std::int64_t key = 0; key < 20'000; ++key)
      shared[partition_for(key, count).value].insert(partition_for(key, other));
    for (PartitionId partition; partition.value < count; partition = partition.next()) {
      const auto [first, last] = overlap(partition, count, other);
      EXPECT_EQ(first, *shared[partition.value].begin());
      EXPECT_EQ(last, *shared[partition.value].rbegin());
    }
  }
}

}  // namespace
}  // namespace th
