#pragma once

#include <list>
#include <utility>

#include "partial/base_partial.h"
#include "shard/families.h"
#include "shard/feed.h"

namespace prometheus {
class Counter;
class Gauge;
}  // namespace prometheus

namespace th {

// What one order made of its partitions. Immutable.
struct CachedPartial {
  // `details` are by shard.
  CachedPartial(BasePartial made, TableId table, rows::Range window, std::span<const Feed::Shard> shards,
                std::span<const CoveredDetail> details);

  BasePartial partial;
  std::vector<Feed::Counted> parts;  // By shard.
  rows::Range order;                 // Over all parts.
  std::uint64_t rows = 0;
};

// How an order uses the cache. With neither a base nor `keep`, it does not.
struct Reuse {
  std::shared_ptr<const CachedPartial> base;  // The function gets only the rows that are not in this.
  bool keep = false;                          // The order's partial is wanted as a base.
  rows::Range window;
  Digest family{};
};

// The partials of recent orders of additive stages. Orders are of one family if they differ only in their range of the
// order column. One whose range contains an earlier one's, and little else, builds on that. Loop thread only.
class PartialCache {
 public:
  explicit PartialCache(Env& env);

  Reuse plan(const Job& job, const Targets& targets, std::span<const Feed::Shard> shards);
  // After a planned order that succeeded. `fell_back` if it had to start again, and `made` may be null.
  void learn(const Reuse& planned, bool fell_back, std::uint64_t rows, std::shared_ptr<const CachedPartial> made);

 private:
  struct Entry {
    std::shared_ptr<const CachedPartial> partial;
    Digest family;
    Instant used;
  };
  using Entries = std::list<Entry>;
  struct Family {
    std::vector<Entries::iterator> entries;
    std::uint32_t setbacks = 0;
    bool rest_due = false;

    void set_back(std::uint32_t weight);
    bool take_rest() { return std::exchange(rest_due, false); }
  };

  std::shared_ptr<const CachedPartial> find(Family& family, TableId table, rows::Range wanted,
                                            std::span<const Feed::Shard> shards);
  void drop(Entries::iterator entry);
  void drop_unused_since(Instant when);

  Env& env_;
  Families<Family> families_;
  Entries entries_;  // The most recently used first.
  std::uint64_t size_bytes_ = 0;
  prometheus::Counter& hits_;
  prometheus::Counter& misses_;
  prometheus::Gauge& size_gauge_;
};

}  // namespace th
