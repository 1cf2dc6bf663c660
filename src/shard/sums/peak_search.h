#pragma once

#include "shard/sums/window_plan.h"

namespace th::sums {

// The peaks that a window's records and edges have shown, by the role of their rows.
struct SeenPeaks {
  PeakCells& of(Role role) { return role == Role::live ? sure : role == Role::counted ? claimed : gone; }
  void grow_to(std::size_t cells);
  // Takes those of the plans' spans, from the crown down. It passes over the span of a member that beats no claim.
  Result<> read(std::span<const WindowPlan> plans, const Cells& cells, SeriesReader& reader);
  void take(const WindowPlan::Span& span, const PeakTable& table);

  PeakCells sure;
  PeakCells claimed;
  PeakCells gone;
};

// Settles the minimums and maximums of a window. A claimed peak stands if it beats every row that was subtracted, or if
// a sure one equals it. For the other cells it takes the members whose rows are all live and in the window, and opens
// only those of the rest that could beat them. One thread.
class PeakSearch {
 public:
  // Raises the peaks by the live rows of an edge. One without a block is of the memory table.
  using Scan = absl::FunctionRef<Result<>(const WindowPlan::Edge& edge, PeakCells& peaks)>;

  // Whether what was seen has the live rows of the blocks that are scanned, and of the memory tables.
  enum class Scanned : std::uint8_t { seen, unseen };

  PeakSearch(const Cells& cells, SeenPeaks seen, Scanned scanned);

  bool is_settled() const;
  // Until it is settled, for each partition of the window. The reader may be null if the cover has no block.
  Result<> search(const Cover& cover, std::uint64_t family, rows::Range window, SeriesReader* reader, Locate locate,
                  Scan scan);
  PeakCells finish() &&;

 private:
  struct Walk;

  Result<> open(const Part& part, const Walk& walk);
  Result<> open_block(const Part& part, const Walk& walk);
  // Cells that appear meanwhile have no row in the window.
  PeakCells& best();

  const Cells& cells_;
  const Scanned scanned_;
  PeakCells claimed_;
  PeakCells best_;  // Above all values in a cell that is not in doubt.
};

}  // namespace th::sums
