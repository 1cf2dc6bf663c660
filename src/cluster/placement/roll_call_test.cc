#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

constexpr std::uint32_t kHost = 5;
constexpr std::uint32_t kGateway = 8;

// The parameter is cut off, and gets back all links but the one between the host and the gateway.
class AfterACut : public testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override {
    bed.gateways = {7, 8, 9};
    ASSERT_TRUE(bed.start(9, 24));
    led = bed.led_by(GetParam());
    bed.world.net().isolate(NodeId(GetParam()));
    bed.world.run_for(3s);
    bed.world.net().heal();
    bed.world.net().cut(NodeId(kHost), NodeId(kGateway));
    bed.world.run_for(15s);
  }

  bool leads_within(Duration time) {
    return bed.eventually([this] { return bed.led_by(GetParam()) == led; }, time);
  }

  TestBed bed;
  std::size_t led = 0;
};

TEST_P(AfterACut, ANodeLeadsAgainOnceItsLastLinkIsBack) {
  EXPECT_EQ(bed.led_by(GetParam()), 0);
  bed.world.net().heal();
  EXPECT_TRUE(leads_within(2s));
}

TEST_P(AfterACut, OrInTheEndWithoutIt) { EXPECT_TRUE(leads_within(20s)); }

INSTANTIATE_TEST_SUITE_P(AHostAndAGateway, AfterACut, testing::Values(kHost, kGateway));

}  // namespace
}  // namespace th::cluster
