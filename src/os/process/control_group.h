#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace th {

// The tightest caps of a process's control groups and their ancestors, in either version of the kernel's interface.
struct ControlGroupCaps {
  std::optional<std::uint64_t> cores;
  std::optional<std::uint64_t> memory_bytes;
};

ControlGroupCaps read_control_groups(const std::filesystem::path& membership = "/proc/self/cgroup",
                                     const std::filesystem::path& mounts = "/sys/fs/cgroup");

// What this process may use, by the machine, its affinity and its control groups.
unsigned available_cores();
std::uint64_t available_memory_bytes();

}  // namespace th
