#pragma once

#include "base/result.h"

// The one place that says what an error of this node's storage means for its data.
namespace th {

// The reason of a Code::io for which the process lacked descriptors or memory.
inline constexpr const char* kShortage = "shortage";
// The reason of a Code::corrupt for a read that the device refused again and again.
inline constexpr const char* kBadSector = "bad_sector";

// How the system words EIO.
inline constexpr std::string_view kRefusedRead = "Input/output error";

// Whether the device itself refused to open or read a file.
inline bool is_refused_read(const Error& error) { return error.detail.contains(kRefusedRead); }

enum class DiskFault : std::uint8_t {
  shortage,  // It says nothing about the data, so the work waits for as long as it lasts.
  doubtful,  // It may pass. If it keeps coming, it counts as damage.
  damage,
};

inline DiskFault classify(const Error& error) {
  if (error.code == Code::disk_full || error.reason == kShortage) return DiskFault::shortage;
  return error.code == Code::io || error.code == Code::unavailable ? DiskFault::doubtful : DiskFault::damage;
}

// Whether no wrong byte was seen, so that the files may yet turn out to be whole.
inline bool only_unreadable(const Error& error) {
  return classify(error) != DiskFault::damage || error.reason == kBadSector || error.reason == "io";
}

}  // namespace th
