#pragma once

#include "rows/column/predicate.h"
#include "shard/run/order_run.h"
#include "shard/sums/menu.h"
#include "shard/sums/window_plan.h"

namespace th::sums {

// Adds up the edges of one order's tops without running the function. Where cuts keep falling, the row cache holds the
// cell and the value of each row of a group, which are the same under every filter and for every window. One thread.
class PlacedEdges {
 public:
  // Whether the function has nothing but these tops.
  static bool suits(const abi::Stage& stage, const TopLayout& layout);

  // All outlive it. The shape has the subject's columns.
  PlacedEdges(Env& env, const OrderRun::Setup& setup, const Subject& subject, const TopLayout& layout,
              const rows::Shape& shape, rows::Misses& misses);
  PlacedEdges(const PlacedEdges&) = delete;
  ~PlacedEdges();

  // Ahead of take(), with PartHints::prefetch() between them.
  void foresee(const WindowPlan::Edge& edge, rows::PartHints& hints) const;
  // False if the function has to read the edge. Otherwise add_taken() adds its rows to the cells, and counts those that
  // pass. All outlive that.
  Result<bool> take(const rows::TableVersion& table, const WindowPlan::Edge& edge, TopCells& cells,
                    std::uint64_t& passed);
  Result<> add_taken();

 private:
  struct Group;
  using Parts = std::span<std::shared_ptr<const void>>;
  using PartIds = absl::InlinedVector<rows::PartId, 8>;
  // The rows of an edge in one group.
  struct Taken {
    const WindowPlan::Edge* edge;
    std::uint32_t group;
    TopCells* cells;
    std::uint64_t* passed;
  };

  PartIds ids_of(const WindowPlan::Edge& edge) const;
  Result<bool> load(const rows::TableVersion& table, const rows::Block& block, std::span<const rows::PartId> ids,
                    Parts parts);
  Result<std::optional<Group>> place(const rows::TableVersion& table, const rows::Block& block, std::uint32_t group);
  Result<> add_group(const Taken& taken, Parts parts);

  Env& env_;
  const OrderRun::Setup& setup_;
  const TopLayout& layout_;
  rows::Misses& misses_;
  const std::uint64_t function_;  // With the layout.
  absl::InlinedVector<rows::Predicate, 1> predicates_;
  rows::BlockCache* cache_ = nullptr;
  absl::InlinedVector<std::uint64_t, 16> uncached_;  // As in Edges.
  absl::InlinedVector<Taken, 32> taken_;
  absl::InlinedVector<std::shared_ptr<const void>, 64>
      parts_;  // For each of those, its Group and its filters' columns.
};

}  // namespace th::sums
