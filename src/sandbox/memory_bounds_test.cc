// What a service can make a node hold outside of its instances.

#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/memory_account.h"
#include "sandbox/guest_messages.h"
#include "sandbox/testdata/unruly.h"

namespace th {
namespace {

TEST(MemoryBounds, APlanIsRefusedBeforeItsListsAreMade) {
  const abi::Manifest manifest{.stages = {{}}};
  const auto with_keys = [&](std::size_t count) {
    return read_decision(encode(abi::Decision(abi::Plan{.keys = std::vector<std::string>(count)})), manifest);
  };
  EXPECT_TRUE(with_keys(100'000).has_value());
  const Result<abi::Decision> refused = with_keys(1'000'000);
  ASSERT_FALSE(refused.has_value());
  EXPECT_EQ(refused.error().reason, "plan_bytes");
}

// In a process of its own, since the bound is the process's.
TEST(MemoryBoundsDeathTest, ServicesTakeAQuarterOfTheMemoryAtMost) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto load_until_refused = [] {
    MemoryAccount::of_process().set_bound(256_MiB, [] {});
    std::vector<std::shared_ptr<const Program>> loaded;
    const auto load = [](char name) { return Program::load(unruly::native_code() + Bytes(10_MiB, name)); };
    for (char name = 0; name < 6; ++name) loaded.push_back(load(name).value());
    const bool refused = load('x').error().reason == "service_memory";
    loaded.pop_back();
    std::_Exit(refused && load('x') ? 0 : 1);
  };
  EXPECT_EXIT(load_until_refused(), testing::ExitedWithCode(0), "");
}

TEST(MemoryBoundsDeathTest, ServicesThatAreDeployedAlreadyMayTakeHalf) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto load_until_refused = [] {
    MemoryAccount::of_process().set_bound(256_MiB, [] {});
    std::vector<std::shared_ptr<const Program>> loaded;
    const auto load = [](char name) {
      return Program::load(unruly::native_code() + Bytes(10_MiB, name), Tenure::deployed);
    };
    for (char name = 0; name < 12; ++name) loaded.push_back(load(name).value());
    std::_Exit(load('x').error().reason == "service_memory" ? 0 : 1);
  };
  EXPECT_EXIT(load_until_refused(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace th
