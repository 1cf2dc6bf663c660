#pragma once

#include <mutex>

#include "rows/version/table_version.h"
#include "shard/timeline/change_log.h"

namespace th::sums {

// The rows that have lately entered or left one table of one replica, by the positions of its journal. It takes them in
// when it is asked, holds no version, and never waits for the disk. Safe from any thread.
class Trail {
 public:
  using Patch = timeline::ChangeLog::Patch;

  // It knows nothing before this version.
  Trail(std::uint64_t id, const rows::TableVersion& version);

  // The node never gives out one twice.
  std::uint64_t id() const { return id_; }
  // What turns the rows of these orders at the position `from` into those of the version, which has its journal and may
  // be the earlier. Nothing if some are not known. `columns` are positions, ascending.
  std::optional<Patch> patch(std::uint64_t from, const rows::TableVersion& version, rows::Range orders,
                             std::span<const std::uint32_t> columns, Instant now);
  std::uint64_t size_bytes() const { return size_bytes_; }

 private:
  void catch_up(const rows::TableVersion& version, Instant now);

  const std::uint64_t id_;
  std::atomic<std::uint64_t> size_bytes_ = 0;

  std::mutex mutex_;  // Guards the rest.
  rows::Journal::Reader reader_;
  timeline::ChangeLog log_;
  std::uint64_t position_;
  std::uint64_t live_rows_;  // At that position.
  Instant trimmed_at_;
};

}  // namespace th::sums
