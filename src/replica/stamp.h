#pragma once

#include <cstring>

#include "replica/state_machine.h"

// A command enters the log behind the epoch at which its leader took it. See docs/formats/replica-records.md.
namespace th::replica {

// Entries of format 4 and earlier have no stamp. They start with the small number of their kind.
inline constexpr char kStampMark = '\xff';
inline constexpr std::size_t kStampBytes = 1 + sizeof(Epoch);

inline Bytes stamp(Epoch epoch, std::string_view command) {
  Bytes entry;
  entry.reserve(kStampBytes + command.size());
  entry.assign(kStampBytes, kStampMark);
  std::memcpy(&entry[1], &epoch.value, sizeof epoch.value);
  return std::move(entry.append(command));
}

// For an entry that is no membership. The command points into it.
inline Command unstamp(LogIndex index, std::string_view entry) {
  if (entry.size() < kStampBytes || entry.front() != kStampMark) return {index, entry};
  Command command{index, entry.substr(kStampBytes)};
  std::memcpy(&command.epoch.value, &entry[1], sizeof command.epoch.value);
  return command;
}

}  // namespace th::replica
