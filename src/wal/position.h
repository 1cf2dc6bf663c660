#pragma once

#include <compare>
#include <cstdint>

namespace th {

struct WalPosition {
  std::uint64_t segment = 0;
  std::uint64_t offset = 0;
  auto operator<=>(const WalPosition&) const = default;
};

// What opening a log found out about the disk.
enum class DiskState : std::uint8_t {
  empty,     // There was no log.
  whole,     // The proof in boot memory shows that everything ever acknowledged is here.
  unproven,  // It reads well, but may be an old copy or have lost its tail.
  damaged,   // Damage before the tail. The old files were set aside, and the log is now empty.
};

}  // namespace th
