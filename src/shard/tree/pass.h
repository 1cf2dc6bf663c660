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
  bool is_ahead = false;   // No call waits for it.
  bool completes = false;  // It also makes the blocks that are incomplete. See TreeSum.
  // Until its family repeats. One new filter is often followed by another, which reads the same columns.
  rows::Caching caching = rows::Caching::off;
};

struct Progress {
  enum class State : std::uint8_t { starting, going, done, failed };

  State state = State::starting;
  std::int64_t reached = INT64_MAX;  // No slice of later orders is missing.
  std::size_t made_slices = 0;
  // The place and the name of the part at which it stood, and its window then.
  std::tuple<std::size_t, std::uint64_t, Range> stop;
  std::size_t looked_at = 0;  // The last parts of the outline, which were found complete.
};

enum class First : std::uint8_t { commonest, newest };

// One turn of the Builder in one partition, on a worker. Each errand goes from its newest block to its oldest. The turn
// takes the `first` of their next blocks, and makes its slices for all the errands that lack them. If it is short, it
// goes on. Returns the names of those blocks.
std::vector<std::uint64_t> make_pass(Shelf& shelf, const Moment::Member& member,
                                     std::span<const std::shared_ptr<const Errand>> errands,
                                     std::span<Progress> progress, First first);

}  // namespace th::slices
