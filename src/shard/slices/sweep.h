#pragma once

#include "shard/slices/window_sum.h"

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

// One turn of the Builder, on a worker. It makes the leaf, if there is one, for all the errands together: the rows are
// decoded once, and each family reads them while they are in the CPU's cache.
//
// Returns the leaf that each errand lacks next, or nothing if it is done or cannot be done.
std::vector<std::optional<WindowSum::Stall>> sweep(Shelf& shelf, const std::optional<WindowSum::Stall>& leaf,
                                                   std::span<const Errand> errands);

}  // namespace th::slices
