#include "sim/requests.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

class Forecasts : public Script {
 protected:
  // The status of a top-2 call under this cap, when every coordinator has a forecast of the top `last_k`.
  unsigned status_under(std::uint64_t call_bytes, std::size_t last_k) {
    world.limits().default_budget.call_bytes = 1_MiB;
    for (int i = 0; i < 20; ++i) EXPECT_THAT(call({.k = last_k}), HasStatus(200));
    world.limits().default_budget.call_bytes = call_bytes;
    // Not through the callers, who expect no call to pass a cap.
    const auto reply = std::make_shared<std::optional<Reply>>();
    bed.send(kGateway, ask({.k = 2}), 10s, [reply](const Reply& got) { *reply = got; });
    return await(reply).status;
  }
};

TEST_P(Forecasts, NeverPutACallOverACap) {
  std::vector<std::int64_t> accounts(600);
  for (std::int64_t& account : accounts) account = static_cast<std::int64_t>(bed.random().below(Stage::kAccounts));
  stage.writers.insert(accounts);
  ASSERT_TRUE(stage.finish_writes());
  unsigned saved = 0;
  for (std::uint64_t cap = 1_KiB; cap < 3_KiB; cap += 64) {
    // A forecast of fewer winners is ignored.
    const unsigned unaided = status_under(cap, 1);
    const std::uint64_t before = probe_counts()["forecast_withdrawn"];
    const unsigned aided = status_under(cap, 20);
    EXPECT_TRUE(aided == 200 || (aided == 422 && unaided == 422)) << cap << ": " << aided << ", " << unaided;
    saved += aided == 200 && probe_counts()["forecast_withdrawn"] > before ? 1 : 0;
  }
  EXPECT_GT(saved, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Forecasts, kScriptSeeds);

}  // namespace
}  // namespace th::sim
