#pragma once

#include "shard/tree/bands.h"
#include "shard/tree/pager.h"
#include "shard/tree/row_sum.h"

namespace th::slices {

// One worker's turn at the partial of a window. It takes the slices that there are, brings them to the scope's moment,
// and makes and keeps those that are missing, the newest first. One thread.
class WindowSum {
 public:
  struct Setup {
    Family& family;
    const Program& program;
    const abi::Budget& budget;
    Instant deadline;
    double allowance_rows = 0;   // It stops once it has read this many for new slices.
    const Band* band = nullptr;  // Its rows are added to the family's.
    rows::PassingPages* shared_pages = nullptr;
    bool stands_by =
        false;  // No order has asked for the window here, so the children of its slices are not needed yet.
  };
  // The slice at which it stopped, which has to be made from rows. No later one is missing, and no work is lost.
  struct Stall {
    std::shared_ptr<Timeline> timeline;
    Range leaf;
    double rows = 0;  // About.

    bool operator==(const Stall& other) const {
      return timeline == other.timeline && leaf.min == other.leaf.min && leaf.max == other.leaf.max;
    }
  };

  // `scope` tells how large the table is.
  WindowSum(Shelf& shelf, const Scope& scope, Setup setup);

  // Abridges tops from now on, if the family has any. It may first have to sample the scope.
  Result<> abridge(const Scope& scope, Range window);
  void stop_abridging() { rosters_ = nullptr; }
  const Rosters* rosters() const { return rosters_.get(); }

  // After an error, either stall() is set or the window cannot be had from slices.
  Result<Slice> sum(const Scope& scope, Range window);
  // See fixed_windows.cc. `whole` is a sum() without rosters.
  Result<std::optional<Slice>> recall(const Scope& scope, Range window, std::span<const abi::Rank> ranks);
  void remember(const Scope& scope, Range window, std::span<const abi::Rank> ranks, const Slice& whole);
  void forget(const Scope& scope, Range window);
  // Only makes the slices that sum() needs.
  Result<> prepare(const Scope& scope, Range window);
  // For a caller who makes a stall's leaf by itself. There is nothing to begin if it is made.
  Result<std::optional<RowSum>> begin_leaf(const Scope& scope, Range leaf);
  Result<> end_leaf(const Scope& scope, Range leaf, RowSum& rows);
  // Whether that caller is to make the leaf's children instead, which have about this many rows each.
  bool wants_fine_slices(double rows) const {
    return fine_ && rows >= Sizes::kRowsLikeAnInvocation && is_worth_keeping(rows);
  }

  const Scope& member_scope(const Scope& scope, std::size_t member);
  const std::optional<Stall>& stall() const { return stall_; }
  std::uint64_t rows_read() const { return runner_.rows(); }

 private:
  using Shared = std::shared_ptr<const Slice>;
  // What a range adds up from.
  struct Terms {
    absl::InlinedVector<Shared, 16> slices;
    Stretches newer;  // Rows that the slices lack.
    absl::InlinedVector<Range, 2> edges;
  };

  SliceStore::Key key_of(const Scope& scope, Range range, bool abridged) const;
  bool is_worth_keeping(double rows) const;
  bool is_quick_to_scan(double rows) const;
  Level lowest_base_level(const Moment& moment) const;
  std::size_t owners_of(const Moment& moment, Level level) const;
  Result<> add_inside(const Scope& scope, Range range, Level level, int tiers, Terms& sum);
  Result<bool> add_neighbour(const Scope& scope, Range inside, Level level, Terms& terms);
  Result<> cover(const Scope& scope, Range range, Level level, Terms& terms);
  Result<> add_slices(const Scope& scope, Range slices, Level level, Terms& terms);
  Result<> add_slice(const Scope& scope, Range range, Level level, Terms& sum);
  Result<bool> add_kept(const Scope& scope, Range range, Terms& terms);
  std::pair<SliceStore::Key, SliceStore::Found> find(const Scope& scope, Range range) const;
  Result<Shared> patched(const Scope& scope, const Shared& old, ChangeLog::Patch patch, const Rosters* rosters);
  void slight_children(const Scope& scope, Range range, Level level);
  Shared keep(const Scope& scope, Range range, Slice made, double rows, double cost_rows);
  Result<Slice> add_up(const Scope& scope, Terms terms, Range banded = {});
  Result<Slice> plus(const Slice& base, const Slice& further, const Rosters* rosters) const;

  Shelf& shelf_;
  const Sizes& sizes_;
  const Setup setup_;
  const ScanSpec& input_;
  rows::PassingPages own_pages_{rows::PassingPages::Holding::none};
  StageRunner runner_;
  Pager pager_{shelf_};
  const bool fine_ = !setup_.stands_by && sizes_.many >= Sizes::kRowsLikeAnInvocation &&
                     setup_.family.deserves_fine_slices(shelf_.odd_windows);
  double edge_rows_ = sizes_.edge;  // Smaller slices are not used.
  std::shared_ptr<const Rosters> rosters_;
  std::vector<Scope> member_scopes_;
  std::optional<Slice> blank_;  // Of no rows.
  bool slides_ = false;         // The family has had a window of just this length before.
  // Whole tallies of a short window, in a family whose longer ones are abridged. A second tree of slices for those
  // would take more memory than the first, so it has nothing above the leaves, and those only if they are small.
  bool scans_ = false;
  double spent_rows_ = 0;
  std::optional<Stall> stall_;
};

}  // namespace th::slices
