#include "os/process/control_group.h"

#include <fstream>

#include "os/loop/test_support.h"

namespace th {
namespace {

ControlGroupCaps caps_with(std::initializer_list<std::pair<const char*, const char*>> files) {
  const test::TempFolder root;
  for (const auto& [name, text] : files) {
    std::filesystem::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text;
  }
  return read_control_groups(root / "membership", root.path());
}

TEST(ControlGroup, AServiceIsHeldByItsOwnCapsAndItsSlices) {
  const ControlGroupCaps caps = caps_with({{"membership", "0::/system.slice/a:b.service\n"},
                                           {"system.slice/memory.max", "4096\n"},
                                           {"system.slice/cpu.max", "max 100000\n"},
                                           {"system.slice/a:b.service/memory.max", "max\n"},
                                           {"system.slice/a:b.service/memory.high", "8192\n"},
                                           {"system.slice/a:b.service/cpu.max", "150000 100000\n"},
                                           {"user.slice/memory.max", "1\n"}});
  EXPECT_EQ(caps.memory_bytes, 4096U);
  EXPECT_EQ(caps.cores, 2U);
}

TEST(ControlGroup, AVersionOneContainerSeesItsGroupAsTheRoot) {
  const ControlGroupCaps caps = caps_with({{"membership", "4:memory:/docker/1\n2:cpu,cpuacct:/docker/1\n0::/\n"},
                                           {"memory/memory.limit_in_bytes", "8192\n"},
                                           {"cpu,cpuacct/cpu.cfs_quota_us", "300000\n"},
                                           {"cpu,cpuacct/cpu.cfs_period_us", "100000\n"}});
  EXPECT_EQ(caps.memory_bytes, 8192U);
  EXPECT_EQ(caps.cores, 3U);
}

TEST(ControlGroup, NoQuotaIsNoCap) {
  const ControlGroupCaps caps =
      caps_with({{"membership", "1:cpu:/\n"}, {"cpu/cpu.cfs_quota_us", "-1\n"}, {"cpu/cpu.cfs_period_us", "100000\n"}});
  EXPECT_FALSE(caps.cores);
  EXPECT_FALSE(caps.memory_bytes);
}

}  // namespace
}  // namespace th
