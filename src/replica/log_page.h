#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/level.h"
#include "base/types.h"

namespace th {

// Where a reader is in one group's log.
struct LogCursor {
  GroupId group;
  std::optional<LogIndex> after;  // Nothing only asks how far the log is committed.
  std::uint64_t sum = 0;          // If given, the LogPage::sum of that entry. Another history of the log has another.
  Since<2, bool> is_of_backup;
};

struct LoggedCommand {
  LogIndex index;
  Epoch epoch;
  std::int64_t time_us = 0;
  Bytes bytes;
};

// The commands among the committed entries after one index, up to another.
struct LogPage {
  GroupId group;
  LogIndex after;
  LogIndex through;
  std::vector<LoggedCommand> commands;
  bool complete = false;  // No further committed entry is of the epoch that was asked for, or of an earlier one.
  std::uint64_t sum = 0;  // Of entry `through`, if the page has any entry.
};

}  // namespace th
