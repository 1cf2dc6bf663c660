#pragma once

#include <deque>
#include <mutex>
#include <set>

#include "partial/slice_partial.h"
#include "rows/column/packed.h"
#include "rows/column/shape.h"
#include "shard/run/protocol.h"
#include "shard/tree/sizes.h"

namespace th::slices {

// A job, taken apart into its window of the order column and all else.
struct Question {
  // The first filter that is a bound on one side of a number.
  struct Threshold {
    std::size_t filter = 0;  // Among the input's.
    std::uint32_t position = 0;
    rows::Range passing;
  };

  // Nothing if the job does not fit the table, which a plain run then reports.
  static std::optional<Question> of(const Job& job, const rows::Shape& shape, const Sizes& sizes);
  // What `name` is to be, given the other members.
  Bytes name_for(const Job& job) const;

  rows::Range window = rows::Range::all();
  ScanSpec input;                // Without the window.
  std::vector<abi::Rank> ranks;  // Rounded up, so that tops of like sizes share their slices.
  Bytes name;                    // The same for all the jobs of a family.
  std::optional<Threshold> threshold;
};

// The jobs that differ only in their window and a little in their ranks, and so share slices. It also holds what their
// orders have shown about the best way to slice them; none of that has any effect on an answer. Safe from any thread.
class Family {
 public:
  Family(std::uint64_t id, const Job& job, const Question& question, const rows::Shape& shape, const Sizes& sizes);

  std::uint64_t id() const { return id_; }
  const Job& job() const { return job_; }
  TableId table() const { return job_.inputs[0].table; }
  // The positions of the columns that it reads or filters by, ascending.
  std::span<const std::uint32_t> columns() const { return columns_; }

  // How large a slice of about this many rows was last time, or 0.
  std::uint64_t slice_bytes(bool abridged, double rows) const { return slice_bytes_[abridged ? 1 : 0][octave(rows)]; }
  void note_slice(bool abridged, double rows, std::uint64_t bytes) {
    slice_bytes_[abridged ? 1 : 0][octave(rows)] = bytes;
  }
  // The share of the rows that pass its filters.
  double selectivity() const { return selectivity_; }
  void note_selectivity(double share) { selectivity_ = share; }

  // An *odd* window is long, is asked for once, and ends inside a leaf, whose rows it then has to read. `all` counts
  // those of all the node's families. The few families with a good share of them get the children of their leaves too.
  void note_odd_window(std::uint64_t all);
  bool deserves_fine_slices(std::uint64_t all) const;

  // While its slices do not fit the store, its orders scan.
  bool rests(Instant now) const { return now < rests_until_.load(); }
  void rest_until(Instant end) { rests_until_ = end; }
  // An attempt that ran for long and then out of time. After two in a row the family rests, since a plain run has all
  // the workers. Attempts that ran side by side count as one, as a pause of the process ends them all.
  void note_overrun(Instant began, Instant ended);
  void note_answer() { overruns_ = 0; }

  // Whether an order with about this many matching rows should abridge its tops. Counts the order.
  bool should_abridge(double rows, rows::Range window);
  // An order of this window is about to be repeated, because it abridged in vain. The repeat does not.
  void keep_whole(rows::Range window);
  // True from the first sample of its tops, and false from a failure over a long window until the next success.
  bool abridges_long_windows() const { return abridges_long_; }
  void note_success(double rows) {
    if (rows >= sizes_.turn) abridges_long_ = true;
  }
  enum class Failure : std::uint8_t { mended, too_large_to_mend };
  // Abridged tops of that size did not prove the answer.
  void note_failure(double rows, Failure failure);

  struct Seeding {
    std::shared_ptr<const Rosters> rosters;
    std::vector<PartitionId> unsampled;  // The rosters may be used for the partitions only if this is empty.
  };
  Seeding rosters_for(std::span<const PartitionId> partitions);
  // The sample is of `seeding.unsampled` alone. It does nothing if the rosters have changed meanwhile.
  void seed(const Seeding& seeding, const SlicePartial& sample);
  // From the whole tallies of an order with this many matching rows. Returns whether the window's abridged slices lack
  // keys that it has learnt.
  bool learn(const SlicePartial& whole, std::span<const abi::Rank> ranks, double rows);

 private:
  // Tables by size have an entry for each power of two.
  static constexpr std::size_t kOctaves = 64;
  static std::size_t octave(double rows);
  std::optional<Rosters> better_rosters(const Rosters& old, const SlicePartial& whole, std::span<const abi::Rank> ranks,
                                        double rows) const;

  const std::uint64_t id_;
  const Sizes sizes_;
  Job job_;
  std::vector<std::uint32_t> columns_;
  std::array<std::array<std::atomic<std::uint64_t>, kOctaves>, 2> slice_bytes_{};
  std::atomic<double> selectivity_ = 1;
  std::atomic<Instant> rests_until_;
  std::atomic<std::uint64_t> odd_windows_ = 0;
  std::atomic<std::uint64_t> all_odd_before_ = 0;  // Its first.
  std::atomic<bool> abridges_long_ = false;
  std::atomic<int> overruns_ = 0;

  std::mutex mutex_;  // Guards the rest.
  Instant overran_at_;
  std::array<int, kOctaves> doubts_{};
  std::deque<rows::Range> kept_whole_;  // The latest few.
  std::shared_ptr<const Rosters> rosters_;
  std::set<PartitionId> sampled_;
  std::vector<PartitionId> last_served_;  // All among those.
  bool owes_lesson_ = true;
};

}  // namespace th::slices
