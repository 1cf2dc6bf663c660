#pragma once

#include "shard/sums/edges.h"
#include "shard/sums/kept_windows.h"
#include "shard/sums/menu.h"
#include "shard/sums/peak_search.h"
#include "shard/sums/placed_edges.h"
#include "shard/sums/top_sum.h"

namespace th::sums {

// About half of Scheduler::kLongTask.
inline constexpr std::uint64_t kDearRows = 2'000'000;

// One try at one order. It adds up the window by move() from a kept one, or by plan() and add_up() from records and
// edges, and then concludes. If the kept one lacks some partitions, the latter two add those. One thread.
class Reading final : RowSource, EmitSink {
 public:
  struct Cost {
    std::uint64_t summed_rows = 0;
    std::uint64_t scanned_rows = 0;
    std::uint64_t unmade_rows = 0;  // See WindowPlan.
  };

  enum class Moved : std::uint8_t { yes, not_now, never };

  // All outlive it. The tables and covers are by shard, and the layout may be null.
  Reading(Env& env, const OrderRun::Setup& setup, const Subject& subject, std::uint64_t family, const TopLayout* layout,
          std::span<const rows::TableVersion* const> tables, std::span<const std::shared_ptr<const Cover>> covers,
          rows::Misses& misses);

  bool has_tops() const { return tops_.has_value(); }
  Result<Cost> plan();
  // After plan(), by shard. That of a moved one is empty.
  std::span<const WindowPlan> plans() const { return plans_; }
  // After plan(): whether it has tallies with so many keys that it takes milliseconds.
  bool is_large() const { return large_.has_value(); }
  // After plan(). False if a read has missed. All that the plans need have then been asked of the disk.
  Result<bool> add_up();
  // The window has this layout. It is untouched if it is `not_now` moved, as after a miss or with too many rows
  // between. After `never` or an error it is of no more use.
  Result<Moved> move(KeptWindow& from, const KeptWindows::Place& place);
  // Once it is added up. Nothing if a read has missed.
  Result<std::optional<OrderRun::Outcome>> conclude();
  // Once it is added up, whether or not it could conclude. False if it is too large to keep.
  bool keep(KeptWindow& into, const KeptWindows::Place& place) &&;

 private:
  // Of one shard.
  struct Tallied {
    std::uint64_t& counter_of(Role role) { return role == Role::subtracted ? subtracted_rows : added_rows; }
    std::int64_t rows() const { return summed_rows + static_cast<std::int64_t>(added_rows - subtracted_rows); }

    bool is_moved = false;
    std::int64_t summed_rows = 0;
    std::uint64_t added_rows = 0;  // These three are those of edges that passed the filters.
    std::uint64_t subtracted_rows = 0;
    std::uint64_t reread_rows = 0;
    std::uint64_t listed_rows = 0;  // Since the last run of the function.
    std::chrono::nanoseconds worked{};
  };

  Edges::Tag tag_of(std::size_t shard, Role role) const;
  Result<WindowPlan> plan_shard(std::size_t shard, decltype(&WindowPlan::with_sums) planner);
  Result<> read_spans(std::size_t shard);
  Result<> read_plans(std::size_t first_shard, std::size_t shards);
  Result<> add_edges(std::size_t shard, const WindowPlan& plan);
  void add_edge(std::size_t shard, const WindowPlan::Edge& edge);
  void add_stretch(std::size_t shard, rows::Stretch stretch, Role role);
  Result<> add_live_rows(std::size_t shard, rows::Range orders, Role role);
  Result<bool> list_moves(const KeptWindow& from, const KeptWindows::Place& place);
  Result<> start_from(KeptWindow& kept);
  Result<> read_edges();
  Result<> read_open_buckets();
  Result<> run_function();
  // Of the shards that are moved, or of the others.
  Result<> settle_peaks(bool of_moved, std::uint64_t most_rows);
  std::span<const abi::Rank> ranks() const;
  Result<Bytes> large_partial();
  Result<OrderRun::Outcome> outcome();
  // The time since the last charge, evenly.
  void charge(std::size_t first_shard, std::size_t shards = 1);
  void end_tag();

  Result<bool> next_partition() override;
  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override;
  Result<> add(const Emitted& emitted) override;
  bool takes_pairs() const override { return true; }

  Env& env_;
  const OrderRun::Setup& setup_;
  const Subject& subject_;
  const rows::Range window_;
  const TopLayout* const layout_;
  const std::uint64_t family_;
  const std::span<const rows::TableVersion* const> tables_;
  const std::span<const std::shared_ptr<const Cover>> covers_;
  rows::Misses& misses_;
  Edges edges_;
  Cells cells_;
  std::optional<SeriesReader> reader_;  // Unless no partition has a block.
  std::optional<TopSum> tops_;
  std::optional<PlacedEdges> placed_;
  std::optional<LargeSums> large_;  // If set, it gets all rows, and the cells only records.
  std::vector<WindowPlan> plans_;
  std::vector<Tallied> tallied_;
  Instant charged_until_;
  std::optional<Edges::Tag> fed_;  // That of the rows which the cells hold.
  PeakCells* searched_ = nullptr;  // If set, only the peaks of rows count, and go here.
  bool is_opening_ = false;        // If so, rows count only for the open buckets of tops.
  SumCells sums_;
  SumCells removed_;  // Beside large sums, the records of dead rows.
  SeenPeaks peaks_;
  PeakCells settled_peaks_;
  absl::InlinedVector<rows::Stretch, 16> stretches_;  // The edges point into them.
  std::uint64_t reach_ = 0;                           // See KeptWindow.
  bool is_unchanged_ = false;                         // It has moved, and no row with it.
};

}  // namespace th::sums
