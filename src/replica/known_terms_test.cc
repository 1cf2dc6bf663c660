#include "replica/known_terms.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace th {
namespace {

Member member(std::uint32_t node) { return {NodeId(node), Incarnation(UINT64_MAX - node)}; }

// Node 1 leads every third partition.
KnownTerms terms_of(std::uint32_t partitions) {
  KnownTerms terms{member(1)};
  for (std::uint32_t each = 0; each < partitions; ++each) {
    auto& entry = terms.entries.emplace_back(PartitionId(each), Term(each % 7));
    entry.leader = member(1 + each % 3).incarnation;
    if (each % 3 == 0) entry.voters = {member(1), member(2), member(3 + each % 2)};
  }
  return terms;
}

TEST(KnownTerms, SurvivePacking) {
  for (const std::uint32_t partitions : {0, 1, 100}) {
    EXPECT_EQ(encode(unpack_terms(pack(terms_of(partitions))).value()), encode(terms_of(partitions)));
  }
}

TEST(KnownTerms, AnEntryTakesFewerBytesThanOneIncarnation) { EXPECT_LT(pack(terms_of(100)).size(), 100 * 10); }

TEST(KnownTerms, ThoseThatLackAnIncarnationAreRefused) {
  Bytes bytes = pack(terms_of(0));
  bytes.resize(bytes.size() - abi::kMostVarintBytes);
  bytes.back() = 0;  // The length of the list.
  EXPECT_FALSE(unpack_terms(bytes));
}

}  // namespace
}  // namespace th
