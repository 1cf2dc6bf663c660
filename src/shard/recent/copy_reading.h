#pragma once

#include "shard/recent/copy.h"
#include "shard/sums/menu.h"
#include "shard/sums/top_sum.h"
#include "shard/timeline/row_feed.h"

namespace th::recent {

// One order's way through a copy of recent rows. One thread.
//
// In each layer the window is a run of rows. If the order filters by a bound or a value, that column is its *axis*.
// The run is then cut into aligned parts of a few sizes, each of which the layer has sorted by the axis. So any window
// with any threshold is a few runs of sheets, and each run is two records of a series and two short edges.
class CopyReading final : EmitSink {
 public:
  // All outlive it.
  CopyReading(Env& env, const OrderRun::Setup& setup, const sums::Subject& subject, const timeline::Scope& scope,
              const CopyKeeper::View& view);

  // At most how many rows match.
  std::uint64_t rows() const { return rows_; }
  // With a null layout, tops are summed whole. Nothing if a removed row may have held a minimum or a maximum.
  Result<std::optional<OrderRun::Outcome>> run(const sums::TopLayout* layout);

 private:
  // Rows that are in the window, and on the right side of the axis if their part is sorted by it.
  struct Piece {
    Layer* layer;
    const Sheet::Shared* sheet;
    rows::Run run;
    int sign;
    std::optional<Layer::Part> part;  // If it may have a series.
  };

  const abi::Stage& stage() const { return setup_.program->manifest().stages[setup_.job.stage]; }
  void choose_axis();
  void plan(const Copy::Held& held, int sign);
  void plan_part(Layer& layer, rows::Run part, rows::Run within, int sign);
  bool may_make() const { return allowed_rows_ > 0; }
  Result<> add_piece(const Piece& piece, std::uint64_t family, const sums::TopLayout* layout);
  void add_edge(const Piece& piece, rows::Run run, int sign);
  Result<> read_edges();
  Result<> read_open_buckets();
  Result<Disclosure> disclose();
  Result<> add(const Emitted& emitted) override;
  bool takes_pairs() const override { return true; }

  Env& env_;
  const OrderRun::Setup& setup_;
  const sums::Subject& subject_;
  const timeline::Moment& moment_;
  const CopyKeeper::View& view_;
  const Sheet::ShapePtr& shape_;
  const Sizes sizes_;
  const Instant now_;
  const ScanSpec input_;   // Without the window.
  ScanSpec summed_input_;  // And without the filters on the axis.
  std::optional<std::uint32_t> axis_;
  rows::Range values_ = rows::Range::all();  // That pass on the axis.
  std::int64_t allowed_rows_;                // That it may yet sort or sum for later orders.
  absl::InlinedVector<Piece, 32> pieces_;
  std::uint64_t rows_ = 0;

  std::optional<sums::Cells> cells_;
  std::optional<sums::SeriesReader> reader_;
  std::optional<sums::TopSum> tops_;
  // Those of parts, and those that all filters have yet to see. Each has the ones to add, and the ones to subtract.
  std::array<std::array<timeline::Stretches, 2>, 2> edges_;
  sums::SumCells sums_;
  std::array<sums::PeakCells, 2> peaks_;  // Of added rows, and of subtracted ones.
  std::int64_t matched_rows_ = 0;
  std::uint64_t read_rows_ = 0;
  int sign_ = 1;  // Of the rows that the function is getting.
  bool is_opening_ = false;
};

}  // namespace th::recent
