#pragma once

#include <cstring>

#include "replica/state_machine.h"

// A command enters the log behind the epoch and the time of day at which its leader took it. See
// docs/internals/formats/replica-records.md.
namespace th::replica {

// Entries of format 4 and earlier have no stamp. They start with the small number of their kind.
inline constexpr char kStampMark = '\xff';
inline constexpr std::size_t kStampBytes = 1 + sizeof(Epoch) + sizeof(std::int64_t);

inline Bytes stamp(Epoch epoch, std::int64_t time_us, std::string_view command) {
  Bytes entry;
  entry.reserve(kStampBytes + command.size());
  entry.assign(kStampBytes, kStampMark);
  std::memcpy(&entry[1], &epoch.value, sizeof epoch.value);
  std::memcpy(&entry[1 + sizeof epoch.value], &time_us, sizeof time_us);
  return std::move(entry.append(command));
}

inline bool is_stamped(std::string_view entry) { return entry.size() >= kStampBytes && entry.front() == kStampMark; }

// For an entry that is no membership. The command points into it.
inline Command unstamp(LogIndex index, std::string_view entry) {
  if (!is_stamped(entry)) return {index, entry};
  Command command{index, entry.substr(kStampBytes)};
  std::memcpy(&command.epoch.value, &entry[1], sizeof command.epoch.value);
  return command;
}

// Zero without a stamp.
inline std::int64_t stamped_time_us(std::string_view entry) {
  std::int64_t time_us = 0;
  if (is_stamped(entry)) std::memcpy(&time_us, &entry[1 + sizeof(Epoch)], sizeof time_us);
  return time_us;
}

}  // namespace th::replica
