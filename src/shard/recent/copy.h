#pragma once

#include "shard/recent/layer.h"
#include "shard/timeline/timelines.h"

namespace th::recent {

// Some columns of all rows from one order on, in all partitions of a timeline, at one position on it. A value.
//
//   live rows = the layers of fresh rows + those of late rows - those of removed rows
//
// Each of the three is merged as in a log-structured tree. Late rows stay apart so that most layers lie wholly inside a
// window that ends at the present.
struct Copy {
  enum Kind : std::uint8_t { kFresh, kLate, kRemoved, kKinds };
  struct Held {
    std::shared_ptr<Layer> layer;
    std::int64_t first = INT64_MIN;  // Its rows before this order have been let go.
  };

  bool has(std::span<const std::uint32_t> positions) const { return std::ranges::includes(columns, positions); }
  bool covers(rows::Range window) const { return from && window.min >= *from; }
  double rows_of(Kind kind) const;
  std::uint64_t size_bytes() const;

  // These are false if the copy is of no more use.

  // Brings it to the moment, which is not earlier.
  bool fold(const timeline::Scope& scope, const Sizes& sizes, Instant now);
  // Takes in about a layer of earlier rows, down to `wanted` at most. It is at the moment.
  bool extend(const timeline::Moment& moment, std::int64_t wanted, const Sizes& sizes, Instant now);
  // Lets go of the earliest rows if no order has wanted them lately, or there are too many.
  void trim(const Sizes& sizes, Instant now);

  std::vector<std::uint32_t> columns;
  std::optional<std::int64_t> from;  // Nothing while it has no rows.
  std::uint64_t position = 0;
  std::array<std::vector<Held>, kKinds> layers;  // Each with its latest last.
  std::int64_t late_below = INT64_MIN;

 private:
  bool add(Kind kind, const Sheet::ShapePtr& shape, timeline::Stretches stretches, const Sizes& sizes, Instant now);
};

// Keeps one timeline's Copy. It makes it once orders keep wanting it, a layer for each order, and brings it up to date
// as they come. Safe from any thread.
class CopyKeeper {
 public:
  // The rows of a window at one moment.
  struct View {
    std::shared_ptr<const Copy> copy;
    timeline::ChangeLog::Patch patch;  // What leads from the copy to the moment.
  };

  // Nothing if the copy lacks some of the rows or columns. The window starts within Sizes::most_rows of the present.
  std::optional<View> find(const timeline::Scope& scope, rows::Range window, std::span<const std::uint32_t> columns,
                           const Sizes& sizes, Instant now);
  // Once a second or so, it tells the first who asks.
  std::optional<std::uint64_t> size_bytes_if_due(Instant now);

 private:
  std::shared_ptr<const Copy> copy() const;
  std::optional<View> view(const timeline::Scope& scope, rows::Range window, std::span<const std::uint32_t> columns);
  void update(const timeline::Scope& scope, rows::Range window, std::span<const std::uint32_t> columns,
              const Sizes& sizes, Instant now);

  mutable std::mutex mutex_;  // Held only to copy the pointer.
  std::shared_ptr<const Copy> copy_ = std::make_shared<const Copy>();
  std::atomic<Instant> sized_at_ = Instant::min();

  std::mutex updating_;  // Guards the rest, and changes of the copy.
  std::vector<std::uint32_t> wanted_columns_;
  std::uint32_t wishes_ = 0;  // Of the orders that it has failed since it last began afresh.
};

}  // namespace th::recent
