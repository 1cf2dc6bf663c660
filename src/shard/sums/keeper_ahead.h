#pragma once

#include <mutex>

#include "shard/sums/keeper_families.h"
#include "shard/sums/shelf.h"

namespace th::sums {

// Makes the sums of the blocks that compaction has rewritten before they take the place of the old ones, so that no
// call has to scan them. It is made before the replicas, and does nothing until the keeper has families. Safe from any
// thread.
class Ahead {
 public:
  // The shelf outlives all calls of make().
  void set(Shelf& shelf, std::shared_ptr<const Families> families) {
    const std::lock_guard lock(mutex_);
    shelf_ = &shelf;
    families_.swap(families);
  }

  // It blocks. After a failure the keeper makes them later.
  void make(PartitionId partition, const rows::Shape& shape,
            std::span<const std::shared_ptr<const rows::Block>> blocks) {
    std::unique_lock lock(mutex_);
    Shelf* const shelf = shelf_;
    const std::shared_ptr<const Families> families = families_;
    lock.unlock();
    if (!families || !families->tables.contains(shape.table)) return;
    std::ignore =
        shelf->open({partition, shape.table})->make_ahead(shape, blocks, families->tables.at(shape.table).families);
  }

 private:
  std::mutex mutex_;
  Shelf* shelf_ = nullptr;
  std::shared_ptr<const Families> families_;
};

}  // namespace th::sums
