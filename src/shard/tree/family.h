#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>

#include "rows/column/packed.h"
#include "rows/column/scan_spec.h"
#include "shard/run/protocol.h"
#include "shard/tree/grain.h"
#include "shard/tree/slice.h"

namespace th::slices {

// The jobs that differ only in their window and a little in their ranks, and so share slices. It also holds what their
// orders have shown about the best way to slice them; none of that has any effect on an answer. Safe from any thread.
class Family {
 public:
  // A filter that passes one run of the rows, once they are sorted by its column.
  struct Axis {
    BoundFilter filter;
    std::uint32_t position = 0;
    std::shared_ptr<Family> wider;  // Without that filter.
  };

  // Who pays for its memory and its disk: a hash of the principal that asked for it first.
  using Account = std::uint16_t;
  // Ids are even, and ascend with `serial`. The next is that of a family's whole().
  static std::uint64_t id_of(std::uint64_t serial, Account account) { return (serial << 16 | account) << 1; }
  static Account account_in(std::uint64_t id) { return static_cast<Account>(id >> 1); }

  struct Identity {
    std::uint64_t id = 0;
    Digest digest{};            // Of all that decides its slices.
    Digest function{};          // Of all that but its filters.
    std::uint64_t filters = 0;  // A hash of those alone.
    std::shared_ptr<const Form> form;
    ScanSpec input;                      // Without a window.
    std::vector<std::uint32_t> columns;  // The positions of those that it reads or filters by, ascending.
    std::optional<Axis> axis;
  };

  explicit Family(Identity identity) : is_(std::move(identity)) {}

  std::uint64_t id() const { return is_.id; }
  const Digest& digest() const { return is_.digest; }
  const Digest& function() const { return is_.function; }
  std::uint64_t filters() const { return is_.filters; }
  const Form& form() const { return *is_.form; }
  const ScanSpec& input() const { return is_.input; }
  std::span<const std::uint32_t> columns() const { return is_.columns; }
  const Axis* axis() const { return is_.axis ? &*is_.axis : nullptr; }
  // The same, but with no top abridged.
  std::shared_ptr<Family> whole();
  Grain& grain() { return grain_; }
  // Its own, and that of its whole() if there is one.
  void list_grains(std::vector<Grain*>& grains);

  // Nothing is made ahead for more than this many times the window that was asked.
  static constexpr std::uint32_t kMostWidening = 64;
  // A question that is asked once or twice is not worth keeping, or making on every replica.
  static constexpr std::uint32_t kOrdersToRepeat = 3;
  // Returns how many there were before.
  std::uint64_t count_orders(std::uint32_t orders = 1) { return orders_.fetch_add(orders); }
  bool repeats() const { return orders_ >= kOrdersToRepeat; }
  // One call is several orders on a host that stands in for others or rehearses. Returns whether an order has the last
  // one's window but other partitions, and so is not to be counted.
  bool is_of_the_same_call(std::uint32_t window_hash, PartitionId first) {
    const std::uint64_t last = last_order_;
    const std::uint64_t order = std::uint64_t{window_hash} << 32 | first.value;
    if (last != order && last >> 32 == window_hash) return true;
    last_order_ = order;
    return false;
  }
  // True the first time. See Families::kin_of().
  bool is_new_on_the_menu() { return !is_on_the_menu_ && !is_on_the_menu_.exchange(true); }

  // While its slices do not fit the store, its orders scan.
  static constexpr Duration kRest = 30s;
  bool rests(Instant now) const { return now < rests_until_.load(); }
  void rest(Instant now) { rests_until_ = now + kRest; }
  // The same for the making of slices ahead, which may be for partitions that others lead.
  bool rests_ahead(Instant now) const { return rests(now) || now < rests_ahead_until_.load(); }
  void rest_ahead(Instant now) { rests_ahead_until_ = now + kRest; }
  // An attempt that ran for long and then out of time. After two in a row the family rests, since a plain run has all
  // the workers. Attempts that ran side by side count as one, as a pause of the process ends them all.
  void note_overrun(Instant began, Instant ended);
  void note_answer() { overruns_ = 0; }

  // Contains the windows of its urgent chores in the Builder.
  rows::Range being_built() const;
  void note_chore(int change, rows::Range window);

  // Whether leaves are worth making with their blocks.
  bool wants_leaves() const { return repeats() && has_small_leaves_ && grain_.rows() == 0; }
  void note_large_leaf() { has_small_leaves_ = false; }

  // One of its windows is added up from trees, and is this number among those of all families.
  void note_visit(std::uint64_t number);
  // Whether it has lately had so many of those that its blocks are worth a Ladder each.
  bool wants_ladders() const;

  // An order of this window is about to be repeated, because it abridged in vain. The repeat does not.
  void keep_whole(rows::Range window);
  bool keeps_whole(rows::Range window) const;

  // Whether the abridged slices of windows about this long have lately been far from proving their tops, time after
  // time.
  bool is_flat(double rows, Instant now) const;
  void note_flat(double rows, Instant now);
  void note_clear(double rows);
  // After a few flat tops of a million rows in a row, or those of its wider family, no more abridged slices are made.
  // That lasts until a whole tally of so many is_steep().
  bool is_flat_throughout() const;
  void note_large_top(bool is_flat) { flat_large_tops_ = is_flat ? std::clamp<int>(flat_large_tops_, 0, 100) + 1 : 0; }
  void note_steep() { note_large_top(false); }

  // The leaders of one of its largest slices, of a partition or of the sheets. New slices list them too, since under a
  // rare filter a winner is not among the best of every block. May be null.
  static constexpr PartitionId kSheets{UINT32_MAX};
  std::shared_ptr<const Bytes> leaders(PartitionId partition) const;
  void note_slice(PartitionId partition, const Slice& slice);

  bool has_loaded(PartitionId partition) {
    const std::lock_guard lock(loading_);
    return loaded_.contains(partition);
  }
  void note_unloaded(PartitionId partition) {
    const std::lock_guard lock(loading_);
    loaded_.erase(partition);
  }
  // Calls `load` unless that was done lately, and returns whether it was. Other callers wait meanwhile.
  bool load_once(PartitionId partition, Instant now, absl::FunctionRef<void()> load);

 private:
  // Ladders take half a byte a row for a top, and repay their making once each block has been cut about 25 times.
  static constexpr double kMostVisitsApart = 12;

  struct Leaders {
    std::shared_ptr<const Bytes> keys;
    std::uint64_t most_rows = 0;
  };

  struct Flatness {
    int times = 0;  // In a row.
    Instant at;
  };

  const Identity is_;
  std::atomic<std::uint64_t> orders_ = 0;
  std::atomic<std::uint64_t> last_order_ = 0;
  std::atomic<Instant> rests_until_;
  std::atomic<Instant> rests_ahead_until_;
  std::atomic<int> overruns_ = 0;
  std::atomic<std::uint64_t> last_visit_ = 0;
  std::atomic<double> visits_apart_ = 3 * kMostVisitsApart;
  std::atomic<int> flat_large_tops_ = -1;  // Before the first.
  std::atomic<bool> has_small_leaves_ = true;
  std::atomic<bool> is_on_the_menu_ = false;
  Grain grain_{is_.id % 2 == 1};

  std::mutex loading_;  // Guards the next.
  std::map<PartitionId, Instant> loaded_;

  mutable std::mutex mutex_;  // Guards the rest.
  Instant overran_at_;
  int chores_ = 0;
  rows::Range being_built_;
  std::deque<rows::Range> kept_whole_;  // The latest few.
  std::map<int, Flatness> flatness_;    // By the size of the window.
  std::map<PartitionId, Leaders> leaders_;
  std::shared_ptr<Family> whole_;
};

}  // namespace th::slices
