#include "os/process/control_group.h"

#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <thread>
#include <vector>

namespace th {
namespace {

namespace fs = std::filesystem;

// Whatever is not a positive number, such as "max" or -1, means no cap.
void tighten(std::optional<std::uint64_t>& cap, std::int64_t value) {
  if (value > 0) cap = std::min<std::uint64_t>(value, cap.value_or(value));
}

void read_folder(const fs::path& folder, ControlGroupCaps& caps) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (std::int64_t bytes = 0; std::ifstream(folder / name) >> bytes) tighten(caps.memory_bytes, bytes);
  }
  std::int64_t quota_us = 0;
  std::int64_t period_us = 0;
  if (!(std::ifstream(folder / "cpu.max") >> quota_us >> period_us)) {
    std::ifstream(folder / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(folder / "cpu.cfs_period_us") >> period_us;
  }
  if (quota_us > 0 && period_us > 0) tighten(caps.cores, (quota_us + period_us - 1) / period_us);
}

}  // namespace

// A line is "number:controllers:path". Version 2 names no controllers, and version 1 mounts a folder named after them.
// A container may see its own group as the root, and then the rest of the path does not exist.
ControlGroupCaps read_control_groups(const fs::path& membership, const fs::path& mounts) {
  ControlGroupCaps caps;
  std::ifstream lines(membership);
  for (std::string line; std::getline(lines, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    fs::path folder = mounts / fields[1];
    read_folder(folder, caps);
    for (const fs::path& part : fs::path(fields[2]).relative_path()) read_folder(folder /= part, caps);
  }
  return caps;
}

unsigned available_cores() {
  cpu_set_t allowed;
  const unsigned cores =
      sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : std::thread::hardware_concurrency();
  return std::max<unsigned>(1, std::min<std::uint64_t>(cores, read_control_groups().cores.value_or(cores)));
}

std::uint64_t available_memory_bytes() {
  const std::uint64_t machine = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  return std::min(machine, read_control_groups().memory_bytes.value_or(machine));
}

}  // namespace th
