#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "base/memory_account.h"
#include "rows/version/table_version.h"
#include "shard/sums/cells.h"
#include "shard/sums/top_sum.h"

namespace prometheus {
class Gauge;
}

namespace th::sums {

class Trail;

// What the live rows of one window of one family come to, in one version of each of some partitions.
struct KeptWindow {
  struct Mark {
    std::uint64_t trail = 0;  // Zero if the window lacks this partition's rows.
    std::uint64_t position = 0;
    std::uint64_t rows = 0;  // That match.
  };

  std::size_t size_bytes() const;
  // A copy for more partitions. `has` says which of them are its own, in their order.
  std::unique_ptr<KeptWindow> among(std::span<const bool> has) const;
  bool is_whole() const { return std::ranges::all_of(marks, &Mark::trail); }

  rows::Range window;
  std::uint64_t reach = 0;             // If its two ends have to move farther than this, stored sums cost less.
  bool is_proven = false;              // A second order has had use of it.
  bool slides = false;                 // Some order has moved its ends.
  absl::InlinedVector<Mark, 4> marks;  // By shard.
  Bytes legend;
  std::vector<Int128> values;               // The legend's sums, and then its peaks.
  std::shared_ptr<const TopLayout> layout;  // These two are empty without tops.
  TopSum::State tops;
};

// The windows that a host has lately added up. An order takes the nearest of its family, moves it to its own ends and
// versions by the rows that differ, and puts it back. So "the last 30 days" reads a few dozen rows and no record, and
// the more calls there are the fewer. Each is exact for the positions that it names, so none is ever out of date: at
// worst its trails no longer lead to an order's versions. Safe from any thread.
class KeptWindows {
 public:
  // Where the windows of one family in some partitions are.
  struct Place {
    std::uint64_t name = 0;
    std::uint64_t family = 0;
    absl::InlinedVector<std::shared_ptr<Trail>, 8> trails;  // By shard.
    std::uint64_t trail_bytes = 0;                          // See Trail::Request.
    Instant read_since;
  };

  explicit KeptWindows(Env& env);

  bool is_on() const;
  // The tables are by shard, and none was outdated before `read_since`. Nothing if a purge has come since then.
  std::optional<Place> find(std::uint64_t family, std::span<const rows::TableVersion* const> tables,
                            Instant read_since);
  // Null unless one is within its reach. No other order gets it until it is put back.
  std::unique_ptr<KeptWindow> take(const Place& place, rows::Range window);
  // A copy of one that has at least half of the place's partitions, or null. So a host that gains a partition adds up
  // only that one, and still has its own windows when it has given the partition back.
  std::unique_ptr<KeptWindow> copy_part(const Place& place, rows::Range window);
  void put(const Place& place, std::unique_ptr<KeptWindow> kept);
  // Drops all, and takes no more that are of earlier versions.
  void purge();
  std::uint64_t size_bytes() const;

 private:
  using Ends = std::pair<std::int64_t, std::int64_t>;
  // It has all that a search or an eviction looks at.
  struct Slot {
    std::uint64_t reach = 0;
    Instant wanted_until;
    std::size_t size_bytes = 0;
    std::unique_ptr<KeptWindow> kept;
  };
  // Those of one place.
  struct Windows {
    // The few whose ends moved most lately. They get most orders, and a search of the tree misses the CPU's cache.
    std::vector<std::pair<Ends, Slot>> sliding;
    absl::btree_map<Ends, Slot> resting;
  };
  struct Followed {
    std::shared_ptr<Trail> trail;
    Instant used;
  };

  // Some partitions that orders have lately had.
  struct Set {
    std::uint64_t name = 0;
    std::vector<std::uint64_t> trails;
  };

  std::uint64_t capacity_bytes() const;
  void tend();
  std::vector<Place> parts_of(const Place& place);
  // These need the lock.
  void tend_soon();
  void note_set(const Place& place);
  std::uint64_t trails_bytes() const;
  void fit_trails(std::uint64_t size_bytes);
  bool was_seen(rows::Range window);
  static Slot take_nearest(Windows& windows, Ends ends);
  void shrink_to(std::uint64_t size_bytes);
  void drop_unwanted_by(Instant instant);

  Env& env_;
  Timer next_tending_;
  prometheus::Gauge& size_gauge_;

  mutable std::mutex mutex_;                                                       // Guards the rest.
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, Windows> windows_;  // By family and name.
  absl::flat_hash_map<const rows::Journal*, Followed> trails_;
  std::vector<Set> sets_;  // The latest first.
  Instant purged_at_ = Instant::min();
  std::array<std::uint32_t, 8192> seen_{};  // Hashes of the ends of windows, whatever their families.
  std::uint64_t last_trail_ = 0;
  std::uint64_t windows_bytes_ = 0;
  std::uint64_t confined_bytes_ = UINT64_MAX;
  bool is_tended_ = false;
  MemoryAccount::Cache account_;
};

}  // namespace th::sums
