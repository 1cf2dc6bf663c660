#include "sim/test_script.h"

namespace th::sim {
namespace {

class Keeping : public Script {
 protected:
  static constexpr std::int64_t kThreshold = -0x4142434445464748;

  void SetUp() override {
    world.limits().slice_rows = 4;
    Script::SetUp();
  }

  bool has_saved_it(NodeId node) {
    return read_file(bed.host(node).disk().files(), "cluster/habits").value_or("").contains(encode(kThreshold));
  }
};

TEST_P(Keeping, RecipesAreSavedWithinARoundThatNeverEnds) {
  const NodeId host = bed.leader(kGroup);
  for (int i = 0; i < 4; ++i) ASSERT_THAT(call({.least_amount = kThreshold}), HasStatus(200));
  bed.host(host).stall(Pool::scan, true);
  ASSERT_FALSE(has_saved_it(host));
  EXPECT_TRUE(world.run_until([&] { return has_saved_it(host); }, 1min));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Keeping, testing::Values(1));

}  // namespace
}  // namespace th::sim
