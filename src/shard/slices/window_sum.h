#pragma once

#include "shard/slices/bands.h"
#include "shard/slices/pager.h"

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
  };
  // Where it stopped. Nothing of the work is lost.
  struct Stall {
    std::int64_t order = 0;  // No slice after this is missing.
    std::shared_ptr<Timeline> timeline;
  };

  WindowSum(Shelf& shelf, Setup setup);

  // Abridges tops from now on, if the family has any. It may first have to sample the scope.
  Result<> abridge(const Scope& scope, Range window);
  void stop_abridging() { rosters_ = nullptr; }
  const Rosters* rosters() const { return rosters_.get(); }

  // After an error, either stall() is set or the window cannot be had from slices.
  Result<Slice> sum(const Scope& scope, Range window);
  // See fixed_windows.cc. `whole` is a sum() without rosters.
  Result<std::optional<Slice>> recall(const Scope& scope, Range window);
  void remember(const Scope& scope, Range window, const Slice& whole);
  // Only makes the slices that sum() needs.
  Result<> prepare(const Scope& scope, Range window);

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

  SliceStore::Key key_of(const Scope& scope, Range range) const;
  bool is_worth_keeping(double rows) const;
  Result<> add_inside(const Scope& scope, Range range, Level level, int tiers, Terms& sum);
  Result<bool> add_neighbour(const Scope& scope, Range inside, Level level, Terms& terms);
  Result<> cover(const Scope& scope, Range range, Level level, Terms& terms);
  Result<> add_slices(const Scope& scope, Range slices, Level level, Terms& terms);
  Result<> add_slice(const Scope& scope, Range range, Level level, Terms& sum);
  Result<bool> add_kept(const Scope& scope, Range range, Terms& terms);
  Result<Shared> patched(const Scope& scope, const Shared& old, ChangeLog::Patch patch, const Rosters* rosters);
  Shared keep(const Scope& scope, Range range, Slice made, double rows, double cost_rows);
  Result<Slice> add_up(const Scope& scope, Terms terms, Range banded = {});
  Result<Slice> plus(const Slice& base, const Slice& further, const Rosters* rosters) const;

  Shelf& shelf_;
  const Sizes& sizes_;
  const Setup setup_;
  const ScanSpec& input_;
  StageRunner runner_;
  Pager pager_{shelf_};
  double edge_rows_ = sizes_.edge;  // Smaller slices are not used.
  std::shared_ptr<const Rosters> rosters_;
  std::vector<Scope> member_scopes_;
  std::optional<Slice> blank_;  // Of no rows.
  bool slides_ = false;         // The family has had a window of just this length before.
  double spent_rows_ = 0;
  std::optional<Stall> stall_;
};

}  // namespace th::slices
