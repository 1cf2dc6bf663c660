#pragma once

#include "shard/tree/window_sum.h"

namespace th::slices {

// One family's wish for the slices of a window on one timeline.
struct Errand {
  std::shared_ptr<Family> family;
  std::shared_ptr<const Program> program;
  std::shared_ptr<Timeline> timeline;
  Range window;
  bool abridges = false;
  bool stands_by = false;  // See WindowSum::Setup.
};

struct Swept {
  // By errand: the leaf that it lacks next, or nothing if it is done or cannot be done.
  std::vector<std::optional<WindowSum::Stall>> next;
  double rows = 0;  // About how many the leaves had.
};

// One turn of the Builder, on a worker. It makes the leaf, if there is one, for all the errands together: the rows are
// decoded once, and each family reads them while they are in the CPU's cache. A short turn goes on to the next leaf.
Swept sweep(Shelf& shelf, std::optional<WindowSum::Stall> leaf, std::span<const Errand> errands);

}  // namespace th::slices
