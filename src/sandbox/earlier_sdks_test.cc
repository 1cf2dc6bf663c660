#include "sandbox/earlier_sdks.h"

#include <gtest/gtest.h>

#include "tallyhost/abi/rank.h"

namespace th {
namespace {

bool passes(abi::Ranking ranking, std::uint32_t keep, const std::vector<abi::Wide>& minima) {
  Bytes partial;
  const auto append = [&](std::string_view bytes) { partial += bytes; };
  abi::PartialWriter<decltype(append)> out(1, append);
  out.tally({.name = "best", .ranking = ranking, .keep = keep}, 1, minima.size(),
            [](std::size_t row) { return static_cast<std::int64_t>(row); }, {});
  out.column(abi::Merge::min, minima.size(), [&](std::size_t row) { return minima[row]; });
  return check_earliest_ranking(partial).has_value();
}

TEST(EarlierSdks, OnlyATopThatAKeyWithoutAValueCanSpoilIsRefused) {
  using enum abi::Ranking;
  EXPECT_FALSE(passes(none, 1, {{5}, abi::kNoMinimum}));
  EXPECT_FALSE(passes(local, 1, {abi::kNoMinimum}));
  EXPECT_TRUE(passes(local, 2, {abi::kNoMinimum}));
  EXPECT_TRUE(passes(local, 1, {{5}, {7}}));
  EXPECT_TRUE(passes(none, abi::kKeepAll, {{5}, abi::kNoMinimum}));
}

}  // namespace
}  // namespace th
