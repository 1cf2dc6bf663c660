#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <mutex>

#include "base/memory_account.h"
#include "partial/slice_partial.h"
#include "shard/tree/page.h"

namespace th::slices {

// What one family's function made of the rows in a range of the order column. Immutable.
struct Slice {
  SlicePartial partial;
  std::uint64_t rows = 0;  // That passed the filters.
};

// All the slices and pages of a node, within one budget. Safe from any thread.
//
// Eviction is a clock. Each use gives a slice a life for each row of work that it saves for each of its
// bytes, and the hand takes one life at each pass.
class SliceStore {
 public:
  struct Key {
    std::uint64_t family = 0;  // 0 for a page.
    std::uint64_t timeline = 0;
    std::uint64_t era = 0;  // Of the rosters, or 0 for whole tallies. For a page, it names the columns and the axis.
    std::int64_t min = 0;
    std::int64_t max = 0;

    bool operator==(const Key&) const = default;
    template <class Hash>
    friend Hash AbslHashValue(Hash hash, const Key& key) {
      return Hash::combine(std::move(hash), key.family, key.timeline, key.era, key.min, key.max);
    }
  };
  struct Found {
    std::shared_ptr<const Slice> slice;  // At most one of these is set.
    std::shared_ptr<const Page> page;
    std::shared_ptr<const Rosters> rosters;  // Of the slice, if they are not its family's.
    std::uint64_t position = 0;
  };

  explicit SliceStore(std::uint64_t budget_bytes);

  Found find(const Key& key);
  // Unless it has one of a later position. Making it again would cost about as much as scanning `cost_rows`; zero keeps
  // the cost that is known.
  void put(const Key& key, Found kept, double cost_rows = 0);
  // Until its next use, it is among the first to go.
  void slight(const Key& key);
  void erase(const Key& key);
  void drop_if(absl::FunctionRef<bool(const Key&)> unwanted);

  // Moves the hand by this share of a turn, so that unused slices go even while there is room. `other_bytes` count
  // against the budget from now on.
  void age(double turns, std::uint64_t other_bytes);
  std::uint64_t size_bytes() const;

 private:
  struct Entry {
    Key key;
    Found found;
    std::uint64_t size_bytes = 0;
    std::uint8_t full_lives = 1;
    std::uint8_t lives = 1;
  };

  void confine(std::uint64_t budget_bytes);
  void step();
  void drop(std::size_t at);

  mutable std::mutex mutex_;
  std::uint64_t budget_bytes_;  // Less than was set, while the node is short of memory.
  std::deque<Entry> entries_;
  absl::flat_hash_map<Key, std::size_t> places_;
  std::size_t hand_ = 0;
  double steps_due_ = 0;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t other_bytes_ = 0;
  MemoryAccount::Cache account_;
};

}  // namespace th::slices
