#pragma once

#include "shard/tree/shelf.h"

namespace th::slices {

// One family's wish for the slices of a window. Immutable.
struct Errand {
  std::shared_ptr<Family> family;
  std::shared_ptr<const Program> program;
  Job job;
  Range window;
  Wanted wanted;
  bool adds_leaves = false;  // It makes the blocks again that have none.
};

struct Progress {
  enum class State : std::uint8_t { starting, going, done, failed };

  State state = State::starting;
  std::int64_t reached = INT64_MAX;  // No slice of later orders is missing.
  std::size_t made_slices = 0;
};

// One turn of the Builder in one partition, on a worker. It makes a block's slices for all the errands that lack them,
// and a short turn goes on to the next block. That is the newest that any errand lacks, so that they fall into step,
// unless the first is to `lead`.
void make_pass(Shelf& shelf, const Moment::Member& member, std::span<const std::shared_ptr<const Errand>> errands,
               std::span<Progress> progress, bool lead);

}  // namespace th::slices
