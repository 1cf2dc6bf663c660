#include "call/forecasts.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "partial/focus.h"

namespace th {
namespace {

class ForecastsTest : public testing::Test {
 protected:
  static BoundPlan plan(std::int64_t from, std::int64_t country, Bytes args = "k=20") {
    const ScanSpec input{.filters = {{ColumnId(1), abi::Compare::ge, std::vector{from}},
                                     {ColumnId(2), abi::Compare::eq, std::vector{country}}}};
    return {.job = encode(Job{.args = std::move(args), .inputs = {input}})};
  }

  ServiceVersion version_;
  CallScope scope_{.version = &version_};
  Forecasts forecasts_{64_KiB};
};

TEST_F(ForecastsTest, APlanGetsTheLatestForecastOfThePlansMostLikeIt) {
  EXPECT_EQ(forecasts_.find(scope_, plan(0, 1)), "");
  forecasts_.remember(scope_, plan(0, 1), "one");
  forecasts_.remember(scope_, plan(0, 1, "k=5"), "one, five");
  forecasts_.remember(scope_, plan(0, 2), "two");
  forecasts_.remember(scope_, plan(0, 2), "");
  EXPECT_EQ(forecasts_.find(scope_, plan(99, 1)), "one");
  EXPECT_EQ(forecasts_.find(scope_, plan(99, 1, "k=7")), "one, five");
  EXPECT_EQ(forecasts_.find(scope_, plan(99, 3)), "two");
  version_.native[0] = 1;
  EXPECT_EQ(forecasts_.find(scope_, plan(0, 1)), "one") << "after a deploy";
  scope_.flow = flow_of(PrincipalId(), "other", 0);
  EXPECT_EQ(forecasts_.find(scope_, plan(0, 1)), "");
}

TEST_F(ForecastsTest, AWindowThatSlidesKeepsItsOwn) {
  const auto window = [](std::int64_t from, std::int64_t to) {
    const ScanSpec input{.filters = {{ColumnId(1), abi::Compare::ge, std::vector{from}},
                                     {ColumnId(1), abi::Compare::lt, std::vector{to}}}};
    return BoundPlan{.job = encode(Job{.inputs = {input}})};
  };
  forecasts_.remember(scope_, window(9000, 9100), "short");
  forecasts_.remember(scope_, window(8000, 8100), "earlier");
  forecasts_.remember(scope_, window(8100, 9100), "long");
  EXPECT_EQ(forecasts_.find(scope_, window(9005, 9105)), "short");
  EXPECT_EQ(forecasts_.find(scope_, window(8000, 8100)), "earlier");
  EXPECT_EQ(forecasts_.find(scope_, window(7, 7)), "long");
}

TEST_F(ForecastsTest, AGuessIsOnlyForTheSameRowsAndArtifactAndEndsUnlessItIsRenewed) {
  const Bytes guess = with_focus({}, {.openings = {{.floor = 7}}});
  BoundPlan guessed = plan(0, 1);
  forecasts_.remember_guess(scope_, guessed, guess);
  EXPECT_EQ(forecasts_.find(scope_, plan(1, 1)), "");
  EXPECT_EQ(forecasts_.find(scope_, plan(0, 2)), "");
  version_.native[0] = 1;
  EXPECT_EQ(forecasts_.find(scope_, guessed), "");
  version_.native[0] = 0;
  int uses = 0;
  while (uses < 1000 && forecasts_.find(scope_, guessed) == guess) ++uses;
  EXPECT_TRUE(uses > 1 && uses < 1000) << uses;

  forecasts_.remember_guess(scope_, guessed, guess);
  guessed.forecast = forecasts_.find(scope_, guessed);
  EXPECT_EQ(guessed.forecast, guess);
  forecasts_.remember_guess(scope_, guessed, "");
  EXPECT_EQ(forecasts_.find(scope_, guessed), "");
}

TEST_F(ForecastsTest, TopicsOutOfUseAreForgotten) {
  forecasts_.remember(scope_, plan(0, -1), "unused");
  for (std::int64_t country = 0; country < 100; ++country) {
    ASSERT_EQ(forecasts_.find(scope_, plan(0, -2)), country == 0 ? "unused" : "used");
    forecasts_.remember(scope_, plan(0, -2), "used");
    forecasts_.remember(scope_, plan(0, country), Bytes(1000, 'x'));
  }
  forecasts_.remember(scope_, plan(0, -1), Bytes(64_KiB, 'x'));
  EXPECT_EQ(forecasts_.find(scope_, plan(0, -1)), Bytes(1000, 'x'));
}

TEST_F(ForecastsTest, TakingAForecastOutRestoresTheJob) {
  BoundPlan changed = plan(0, 1);
  set_forecast(changed, "keys");
  EXPECT_EQ(decode<Job>(changed.job).value().forecast, "keys");
  set_forecast(changed, {});
  EXPECT_EQ(changed.job, plan(0, 1).job);
}

}  // namespace
}  // namespace th
