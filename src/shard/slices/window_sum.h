#pragma once

#include "shard/slices/grid.h"
#include "shard/slices/sightings.h"
#include "shard/slices/stage_runner.h"
#include "shard/slices/timeline.h"

namespace th::slices {

// What all of a node's slicing shares. Safe from any thread.
struct Shelf {
  explicit Shelf(Env& node) : env(node), sizes(node.limits), store(node.limits.partial_cache_bytes) {}

  Env& env;
  const Sizes sizes;
  SliceStore store;
  Timelines timelines;
  Sightings sightings;
};

// One worker's turn at the partial of a window. It takes the slices that there are, brings them to the scope's moment,
// and makes and keeps those that are missing, the newest first. One thread.
class WindowSum {
 public:
  struct Setup {
    Family& family;
    const Program& program;
    const abi::Budget& budget;
    Instant deadline;
    double allowance_rows = 0;  // It stops once it has read this many for new slices.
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
  // Only makes the slices that sum() needs.
  Result<> prepare(const Scope& scope, Range window);

  const Scope& member_scope(const Scope& scope, std::size_t member);
  const std::optional<Stall>& stall() const { return stall_; }
  std::uint64_t rows_read() const { return runner_.rows(); }
  bool reused() const { return reused_; }

 private:
  using Shared = std::shared_ptr<const Slice>;
  // What a range adds up from.
  struct Terms {
    absl::InlinedVector<Shared, 2> slices;
    absl::InlinedVector<Range, 2> edges;
  };

  SliceStore::Key key_of(const Scope& scope, Range range) const;
  bool is_worth_keeping(double rows) const;
  Result<Shared> inside(const Scope& scope, Range range);
  Result<> cover(const Scope& scope, Range range, Level level, Terms& terms);
  Result<> add_slices(const Scope& scope, Range slices, Level level, Terms& terms);
  Result<Shared> slice(const Scope& scope, Range range, Level level);
  Result<Shared> find(const Scope& scope, Range range);
  Result<Shared> patched(const Shared& old, const ChangeLog::Patch& patch);
  Shared keep(const Scope& scope, Range range, Slice made, double rows, double cost_rows);
  Result<Slice> add_up(const Scope& scope, const Terms& terms);
  Result<Slice> read(Timeline::Members members, std::span<const Range> ranges, double rows);
  Result<Slice> plus(const Slice& base, const Slice& further, const Rosters* rosters) const;

  Shelf& shelf_;
  const Sizes& sizes_;
  const Setup setup_;
  StageRunner runner_;
  std::shared_ptr<const Rosters> rosters_;
  std::vector<Scope> member_scopes_;
  std::optional<Slice> blank_;  // Of no rows.
  double spent_rows_ = 0;
  std::optional<Stall> stall_;
  bool reused_ = false;
};

}  // namespace th::slices
