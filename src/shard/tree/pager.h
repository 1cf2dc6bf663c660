#pragma once

#include "shard/tree/grid.h"
#include "shard/tree/shelf.h"
#include "shard/tree/stage_runner.h"

namespace th::slices {

// Finds rows in pages where that saves visiting every partition, and makes the pages that keep being wanted. One
// thread, for one turn.
class Pager {
 public:
  explicit Pager(Shelf& shelf) : shelf_(shelf) {}

  // Each adds to the reading, which is of the scope's members. This one adds all the rows with these orders.
  void add_edge(const Scope& scope, Range orders, Reading& reading);
  // This one adds at least those of them that have these values in the column at `axis`.
  void add_band(const Scope& scope, Range orders, std::uint32_t axis, Range values, Reading& reading);

 private:
  std::shared_ptr<const Page> current_page(const Scope& scope, Range orders, std::uint32_t axis, Stretches& newer);

  Shelf& shelf_;
  double made_rows_ = 0;
};

}  // namespace th::slices
