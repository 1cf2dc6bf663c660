#include "archive/standby/promotion.h"

#include <gtest/gtest.h>

namespace th::archive {
namespace {

// The mark has been left, and the head stands still.
class Silence : public testing::Test {
 protected:
  Silence() {
    primary_.level = kStandbyLevel;
    read(0s);
    promotion_.note_mark(now_);
  }

  // Gives whether the promotion ends after a reading that begins this much later.
  bool read(Duration later) {
    now_ += later;
    promotion_.note_head(stretch_, now_, now_, /*is_asked=*/true);
    return promotion_.next(stretch_, primary_, /*awaits_primary=*/true) == Promotion::Step::end;
  }

  Duration time_to_end() {
    const Instant began = now_;
    while (!read(250ms) && now_ - began < 10min) {
    }
    return now_ - began;
  }

  const Stretch stretch_{.end = Stretch::End(), .written = Epoch(1), .is_latest = true};
  Catalog primary_;
  Promotion promotion_;
  Instant now_ = Instant() + 1h;
};

TEST_F(Silence, OfFifteenSecondsIsDeath) { EXPECT_EQ(time_to_end(), 15s); }

TEST_F(Silence, BeginsAtThePrimarysLastAnswer) {
  for (int second = 0; second < 100; ++second) {
    ASSERT_FALSE(read(1s));
    promotion_.note_life(now_);
  }
  EXPECT_EQ(time_to_end(), 15s);
}

TEST_F(Silence, IsNotTheTimeInWhichTheStandbyStoodStill) {
  for (int second = 0; second < 20; ++second) {
    ASSERT_FALSE(read(1s));
    promotion_.note_life(now_);
  }
  ASSERT_FALSE(read(20s));
  EXPECT_GE(time_to_end(), 10s);
}

TEST_F(Silence, OfAPrimaryThatCannotBeAskedIsNotThatTimeEither) { EXPECT_FALSE(read(20s)); }

TEST_F(Silence, EndsAlsoOnALinkWhoseReadingsAreFarApart) {
  int readings = 1;
  while (!read(30s) && readings < 100) ++readings;
  EXPECT_LE(readings, 5);
}

}  // namespace
}  // namespace th::archive
