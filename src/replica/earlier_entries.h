#pragma once

#include "raft/log.h"

namespace th::replica {

// Committed entries that a start found before a group's checkpoint. Raft has no use for them, but an archive that is a
// second behind does, for as long as the log's files have them.
struct EarlierEntries {
  LogIndex after;
  std::vector<raft::Entry> entries;  // Without their payloads.

  LogIndex last() const { return LogIndex(after.value + entries.size()); }
  const raft::Entry& at(LogIndex index) const { return entries.at(index.value - after.value - 1); }

  void add(LogIndex index, raft::Entry entry) {
    if (index != last().next()) *this = {raft::before(index)};
    entries.emplace_back(std::move(entry)).payload = nullptr;
  }

  void drop_before(std::uint64_t segment) {
    const auto kept = std::ranges::find_if(entries, [&](const auto& entry) { return entry.place.segment >= segment; });
    if (kept == entries.begin()) return;
    *this = {LogIndex(after.value + (kept - entries.begin())), {kept, entries.end()}};
  }
};

}  // namespace th::replica
