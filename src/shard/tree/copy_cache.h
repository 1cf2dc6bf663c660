#pragma once

#include <absl/container/flat_hash_map.h>

#include "shard/tree/copy_keeper.h"
#include "shard/tree/families.h"
#include "shard/tree/standing.h"

namespace th {

// What one order made of a table copy. Immutable.
struct CopyPartial {
  RunningPartial partial;
  rows::CopyBookmark mark;
  std::uint64_t rows = 0;
  // Set once its leaders have fallen short. Shared by all the partials that have the same ones.
  std::shared_ptr<std::atomic<bool>> spoiled;
};

// How an order is to be run on a table copy.
struct CopyPlan {
  rows::Selection selection;
  CopyKeeper::Copy copy;
  std::shared_ptr<const CopyPartial> base;  // The function gets only the rows that are not in this.
  Digest family{};
  std::shared_ptr<Standing> standing;
  std::optional<rows::Removals> outdated_by;  // Set, in place of the base, if that turned out to have lost rows.
};

// The partials of recent orders that ran on table copies. Orders are of one family if they differ only in their box
// (rows/scan/copy_scan.h). Each builds on the largest partial of its family that lies inside its box, and its own
// partial is kept in turn if that saved too little. Loop thread only.
class CopyCache {
 public:
  explicit CopyCache(Env& env);

  // For a job that can_reuse(). Nothing if the order is to scan its partitions. A plan
  // whose copy is only `coming` has no rows to run on.
  std::optional<CopyPlan> plan(const Job& job, const Targets& targets, std::span<const Feed::Shard> shards,
                               const std::shared_ptr<const void>& pinned);
  CopyKeeper& keeper() { return keeper_; }
  // After a planned order that succeeded.
  void learn(const CopyPlan& plan, std::shared_ptr<const CopyPartial> made);

 private:
  struct Entry {
    std::uint64_t copy = 0;
    rows::Box box;
    std::uint64_t rows = 0;
    Instant used;
    double worth = 0;  // The rows that it had to read, and so may save, for each of its bytes.
    std::shared_ptr<const CopyPartial> partial;  // Null tells orders that contain the box to start afresh.

    auto place() const { return std::pair(copy, box.order.min); }
  };
  struct Family {
    std::vector<Entry> entries;  // By place, but for the last few.
    std::size_t unsorted = 0;
    std::shared_ptr<Standing> standing = std::make_shared<Standing>();

    bool take_rest() const { return standing->take_rest(); }
    Entry* largest_in(const rows::Box& box, std::uint64_t copy);
    void sort();
  };

  std::shared_ptr<const CopyPartial> find(Family& family, const rows::Box& box, std::uint64_t copy);
  void charge(const Entry& entry, int sign);
  void drop_if(Family& family, absl::FunctionRef<bool(const Entry&)> unwanted);
  void drop_unused_since(Instant when);
  void make_room(std::span<Family* const> families);

  Env& env_;
  CopyKeeper keeper_;
  Families<Family> families_;
  std::uint64_t size_bytes_ = 0;
  absl::flat_hash_map<const void*, int> sharers_;  // How many entries hold each thing that partials share.
  prometheus::Counter& hits_;
  prometheus::Counter& misses_;
  prometheus::Gauge& size_gauge_;
};

}  // namespace th
