#include "shard/tree/grain.h"

#include <gtest/gtest.h>

#include <deque>

namespace th::slices {
namespace {

TEST(Grain, IsFinestWhileAllFitAndThenGoesByTheRootOfBytesForAUse) {
  const Sizes sizes{Limits()};
  std::deque<Grain> grains;
  std::vector<Grain*> all;
  const auto add = [&](int uses, std::size_t slice_bytes) -> Grain& {
    Grain& grain = *all.emplace_back(&grains.emplace_back());
    for (int use = 0; use < uses; ++use) grain.note_use(1e8);
    grain.note_slice(slice_bytes);
    return grain;
  };
  const Grain& busy = add(100'000, 3000);
  const Grain& usual = add(63, 3000);
  const Grain& rare = add(15, 3000);
  const Grain& large = add(63, 13'000);
  EXPECT_LT(Grain::apportion(all, 5e8, sizes).value(), 5e7);
  for (const Grain& grain : grains) EXPECT_EQ(grain.rows(), 0);

  for (int i = 0; i < 1000; ++i) add(15, 3000);
  EXPECT_FALSE(Grain::apportion(all, 5e8, sizes));
  EXPECT_EQ(busy.rows(), 0);
  EXPECT_GT(usual.rows(), 2 * sizes.block);
  EXPECT_NEAR(rare.rows() / usual.rows(), 2, 0.01);
  EXPECT_NEAR(large.rows() / usual.rows(), 2, 0.01);

  const double before = usual.rows();
  Grain::apportion(all, 6e8, sizes);
  EXPECT_EQ(usual.rows(), before);
  Grain::apportion(all, 1e10, sizes);
  EXPECT_EQ(rare.rows(), 0);
}

TEST(Grain, ThatIsSettledKeepsItsLeavesThroughACrowdAndARestart) {
  const Sizes sizes{Limits()};
  std::deque<Grain> grains;
  std::vector<Grain*> all;
  const auto add = [&](int count) {
    while (count-- > 0) all.emplace_back(&grains.emplace_back())->note_use(4e8);
  };
  add(50);
  EXPECT_EQ(grains[0].memo().uses, 0);
  for (int second = 0; second < 60; ++second) {
    for (Grain& grain : grains) grain.age(1s);
  }
  add(200);
  grains[50].set(sizes.turn);
  grains[50].recall(grains[0].memo());
  EXPECT_FALSE(Grain::apportion(all, 7e8, sizes));
  for (std::size_t at = 0; at < grains.size(); ++at) EXPECT_EQ(grains[at].rows() == 0, at <= 50) << at;
}

TEST(Grain, OfWholeTalliesIsCoarseAndLeavesOthersFine) {
  const Sizes sizes{Limits()};
  Grain whole(/*is_bulky=*/true);
  EXPECT_TRUE(Grain::apportion(std::array{&whole}, 1e12, sizes));
  EXPECT_GT(whole.rows(), 2 * sizes.block);

  Grain usual;
  for (Grain* grain : {&whole, &usual}) grain->note_use(1e8);
  whole.note_slice(2_MiB);
  usual.note_slice(3000);
  EXPECT_TRUE(Grain::apportion(std::array{&whole, &usual}, 1e8, sizes));
  EXPECT_GT(whole.rows(), sizes.atom);
  EXPECT_EQ(usual.rows(), 0);
}

}  // namespace
}  // namespace th::slices
