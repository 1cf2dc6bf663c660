#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <map>
#include <mutex>

#include "base/memory_account.h"
#include "shard/tree/family.h"
#include "shard/tree/outline.h"
#include "shard/tree/sheet.h"
#include "shard/tree/slice.h"

namespace th::slices {

// A slice, a sheet or a running partial, and what it is of beyond its key. Immutable.
struct Kept {
  template <class Other>
  const Other& as() const {
    return static_cast<const Other&>(*other);
  }

  Slice slice;
  // Of a part of a tree, its Outline::Part::stamp. Of a window or a stack, its position on the timeline. Of a block or
  // a run of a sheet, that sheet's serial number.
  std::uint64_t stamp = 0;
  DeadList dead;  // Of a part or a leaf.
  Range window;
  bool has_leaves = false;  // Of a block: they were made with it.
  bool is_coarse = false;   // Of a group: some of its blocks got no slices.
  std::unique_ptr<const Keepable> other;
};
using Shared = std::shared_ptr<const Kept>;

// All the slices and sheets of a node, within one budget. Safe from any thread.
//
// Each entry is charged to its family's account, and is *on trial* until a family that repeats has used it. When the
// store is full, the account with the most bytes on trial loses its oldest, unless all those take less than an eighth
// of the budget. So a stream of new questions pushes out nothing that is in use. After kFleetingAges most go even
// while there is room, or the sums of windows that never repeat would take it all from the page cache.
//
// Otherwise the account with the most proven bytes loses one, by a generalised clock. A use gives an entry a life for
// each row of work that it saves for each of its bytes, and the hand takes one life at each pass.
//
// Proven leaves take a sixth of the budget at most. Each is seldom used and can be read from a file, so
// more would only take the page cache from the blocks, of which the same windows need four reads.
//
// Sheets and what is made of them are *fleeting*: they go after kFleetingAges without a use, even while there is room.
// Windows slide on and never come back to them, and they take hundreds of bytes a row.
class SliceStore {
 public:
  enum class Kind : std::uint8_t {
    part,
    leaf,
    ladder,
    window,
    whole_window,
    stack,
    block_of_sheet,
    run_of_sheet,
    roster,
    step_sums,
    followed
  };
  enum class Use : std::uint8_t { lasting, in_passing };

  struct Key {
    Kind kind = Kind::part;
    std::uint64_t family = 0;  // 0 for a sheet.
    std::uint64_t owner = 0;   // The partition of a part or a leaf, and otherwise the timeline.
    std::uint64_t name = 0;
    std::uint64_t detail = 0;

    // Of a part of a tree, or with a run, of that leaf of it.
    static Key in_tree(std::uint64_t family, PartitionId partition, std::uint64_t part, rows::Run leaf = {}) {
      return {leaf.end != 0 ? Kind::leaf : Kind::part, family, partition.value, part,
              std::uint64_t{leaf.begin} << 32 | leaf.end};
    }

    bool operator==(const Key&) const = default;
    template <class Hash>
    friend Hash AbslHashValue(Hash hash, const Key& key) {
      return Hash::combine(std::move(hash), key.kind, key.family, key.owner, key.name, key.detail);
    }
  };

  // A minute, of seconds in which the store was used. No sheet repays its making with fewer uses.
  static constexpr std::uint64_t kFleetingAges = 60;

  explicit SliceStore(std::uint64_t budget_bytes);

  // Null if there is none.
  Shared find(const Key& key, Use use);
  // A hint to the CPU, so that the misses of finding these overlap.
  void prefetch(absl::Span<const Key> keys) const;
  // Making it again would cost about as much as scanning `cost_rows`.
  Shared put(const Key& key, Kept kept, double cost_rows, Use use);

  void drop(const Key& key);
  void drop_on_trial(std::span<const Key> keys);
  void drop_if(absl::FunctionRef<bool(const Key&)> unwanted);
  // Moves the hand by this share of a turn, so that unused entries go even while there is room. `other_bytes` count
  // against the budget from now on.
  void age(double turns, std::uint64_t other_bytes);
  // Rises with every kFleetingAges.
  std::uint64_t epoch() const { return ages_ / kFleetingAges; }
  std::uint64_t size_bytes() const;

 private:
  struct Clock;
  struct Entry {
    Key key;
    Shared kept;
    Clock* clock = nullptr;
    std::uint64_t size_bytes = 0;
    std::uint8_t full_lives = 1;
    std::uint8_t lives = 1;
    std::uint32_t used_at = 0;  // In ages, like the next.
    std::uint32_t entered_at = 0;
  };
  using Place = std::list<Entry>::iterator;

  struct Clock {
    Use use = Use::in_passing;
    bool has_leaves = false;   // Proven ones, and nothing else.
    std::list<Entry> entries;  // The hand is at the front.
    std::uint64_t size_bytes = 0;
    double steps_due = 0;
  };

  Clock& clock_of(const Key& key, Use use);
  void note_use(Place entry);
  void confine(std::uint64_t budget_bytes);
  bool exceeds(std::uint64_t budget_bytes) const;
  void make_room(std::uint64_t budget_bytes);
  void step(Clock& clock);
  void drop(Place entry);

  mutable std::mutex mutex_;
  std::uint64_t budget_bytes_;  // Less than was set, while the node is short of memory.
  std::map<std::tuple<Family::Account, Use, bool>, Clock> clocks_;
  absl::flat_hash_map<Key, Place> places_;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t leaf_bytes_ = 0;
  std::uint64_t other_bytes_ = 0;
  std::atomic<std::uint32_t> ages_ = 0;
  bool was_used_ = false;  // In this age.
  absl::flat_hash_set<Key> fleeting_;
  MemoryAccount::Cache account_;
};

}  // namespace th::slices
