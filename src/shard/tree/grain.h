#pragma once

#include <atomic>
#include <mutex>
#include <span>

#include "shard/tree/sizes.h"

namespace th::slices {

// How coarsely one family's trees are sliced. A part with up to rows() is an *atom*: its slice is made straight from
// its rows, and none is kept of the parts inside it. Twice the grain takes half the memory, and has edges twice as
// long. It may change at any time, and has no effect on an answer. Safe from any thread.
class Grain {
 public:
  explicit Grain(bool is_bulky = false) : is_bulky_(is_bulky) {}

  double rows() const { return rows_.load(std::memory_order_relaxed); }
  void set(double rows) { rows_ = rows; }
  // Of the whole tallies of a top. Adding an atom up from its parts would cost more than reading its rows for it alone.
  bool is_bulky() const { return is_bulky_; }

  // A window was added up from its trees. They have this many rows from that window's start on.
  void note_use(double covered_rows);
  double covered_rows() const { return covered_rows_; }
  void cover(double rows) { covered_rows_ = std::max(covered_rows(), rows); }
  void note_slice(std::size_t size_bytes);
  // Its family has been standing for this much longer.
  void age(Duration passed);
  // A *settled* grain has had the time to get its slices. It keeps its leaves while the disk has room for them, and
  // seldom gets finer, since either change would cost a pass over all rows sooner or later.
  bool is_settled() const;

  // What a restart or another node needs to go on with the same slices. Without uses if it is not settled.
  struct Memo {
    std::uint64_t rows = 0;
    std::uint64_t uses = 0;  // Rounded, so that it seldom changes.
  };
  Memo memo();
  // Unless it is settled.
  void recall(Memo memo);

  // If all can have a slice of each block, it gives them the grain 0 and returns the bytes of that. Otherwise the
  // grains fill the budget and have the shortest edges over all uses, so each goes by the root of its bytes for a use.
  // Those that are settled at 0 stay there.
  static std::optional<double> apportion(std::span<Grain* const> grains, double budget_bytes, const Sizes& sizes);

 private:
  struct Claim;

  void move_towards(double best_rows);

  const bool is_bulky_;
  std::atomic<double> rows_ = 0;
  std::mutex mutex_;  // Guards changes of the rest.
  double uses_ = 0;
  std::atomic<Duration> age_{};
  std::atomic<double> covered_rows_ = 0;
  std::atomic<double> slice_bytes_ = 0;  // Of late.
};

}  // namespace th::slices
