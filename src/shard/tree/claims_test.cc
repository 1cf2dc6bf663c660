#include "shard/tree/claims.h"

#include <gtest/gtest.h>

namespace th::slices {
namespace {

TEST(Claims, AKeyHasOneHolderAtATime) {
  Claims claims;
  {
    const Claims::Claim first(claims, {.name = 1});
    EXPECT_TRUE(first.is_held());
    for (int loser = 0; loser < 2; ++loser) EXPECT_FALSE(Claims::Claim(claims, {.name = 1}).is_held());
    EXPECT_TRUE(Claims::Claim(claims, {.name = 2}).is_held());
  }
  EXPECT_TRUE(Claims::Claim(claims, {.name = 1}).is_held());
}

}  // namespace
}  // namespace th::slices
