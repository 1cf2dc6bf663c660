#pragma once

#include "partition/upkeep.h"

namespace th {

// Frees what a nearly full disk can do without: first the derived files, and then the rows that were deleted or have
// expired. Nothing else would, since a node that refuses writes has no reason for a checkpoint. Runs on Pool::storage.
// However much is free, it closes the files that stay open from time to time, so that removed ones give up their room.
class DiskRelief : public std::enable_shared_from_this<DiskRelief> {
 public:
  explicit DiskRelief(std::shared_ptr<Upkeep> upkeep) : upkeep_(std::move(upkeep)) {}

  void start();

 private:
  void look();

  std::shared_ptr<Upkeep> upkeep_;
  std::size_t next_partition_ = 0;
  std::uint64_t looks_ = 0;
};

}  // namespace th
