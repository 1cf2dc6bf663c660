#pragma once

#include "archive/standby/route.h"
#include "archive/standby/steps.h"
#include "catalog/history.h"

namespace th::archive {

// What a standby has, or will have once it has taken a Cut.
struct Position {
  std::uint32_t fill = 0;
  StandbyCursor cursor;
  StepSender::Counts counts;
  std::shared_ptr<const Catalog> primary;
  bool is_at_point = true;  // Otherwise the groups are of no common moment, and the cursor's time is an earlier one.
};

// The next part of an archive.
struct Cut {
  std::optional<Span> new_base;  // If the standby must be filled from that. The rest is empty then.
  // The steps of one round are of different groups. Partitions come first, so no result precedes its rows.
  std::vector<std::vector<GroupStep>> rounds;
  Position reached;
  Epoch written;            // Of the head.
  bool is_latest = false;   // The archive has no more.
  bool is_the_end = false;  // Nor will it, as the primary has handed over.
};

// Fails unless the archive is still the one with this id. Both block.
Result<Head> read_followed_head(ObjectStore& store, std::uint64_t label);
// It reads a bounded number of segments, and passes over none. `level` is the standby's.
Result<Cut> read_cut(ObjectStore& store, std::uint64_t label, Position from, Level level, bool awaits_end);

Result<> check_level_of(const Catalog& primary, Level level);

}  // namespace th::archive
