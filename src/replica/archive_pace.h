#pragma once

#include <algorithm>
#include <cstdint>

#include "raft/log.h"

namespace th::replica {

// Slows a node's writes of rows before they outrun an archive that is at work. Loads stop first. If the backlog still
// grows, small writes go on at half of the archive's pace, so that it shrinks.
class ArchivePace {
 public:
  // The share of what the log may keep for the archive that is in use. Zero while that is current, or not at work.
  void note_backlog(double share) { share_ = share; }
  // The archive has stored its last reading, and now takes this much.
  void note_read(std::uint64_t size_bytes) { credit_bytes_ = static_cast<std::int64_t>(size_bytes / 2); }

  bool admits(std::uint64_t size_bytes) const {
    return size_bytes >= kLeastBulkBytes ? share_ <= kMostForLoads : share_ <= kMostUnpaced || credit_bytes_ > 0;
  }
  void note_write(std::uint64_t size_bytes) {
    const auto weight = static_cast<std::int64_t>(size_bytes + raft::Log::kEntryOverheadBytes);
    credit_bytes_ = std::max<std::int64_t>(credit_bytes_ - weight, 0);
  }

 private:
  static constexpr std::uint64_t kLeastBulkBytes = 2_KiB;
  static constexpr double kMostForLoads = 0.5;
  static constexpr double kMostUnpaced = 0.75;

  double share_ = 0;
  std::int64_t credit_bytes_ = 0;
};

}  // namespace th::replica
