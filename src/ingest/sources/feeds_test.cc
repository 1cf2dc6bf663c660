#include "ingest/sources/feeds.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace th {
namespace {

TEST(Feeds, AFencedPartitionHidesNoOtherFailure) {
  const std::vector<Result<Bytes>> outcomes{encode(Result<ChangesOutcome>(feed_fenced())),
                                            encode(Result<ChangesOutcome>()),
                                            fail(Code::unavailable, "no_leader", "it has no leader")};
  ChangesOutcome total;
  EXPECT_EQ(add_outcomes(total, outcomes).error().reason, "no_leader");
  EXPECT_EQ(add_outcomes(total, std::span(outcomes).first(2)).error().reason, kSourceFenced);
}

}  // namespace
}  // namespace th
