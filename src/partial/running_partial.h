#pragma once

#include "partial/partial.h"
#include "partial/running_tally.h"

namespace th {

// A host's partial of some windows, joined as in windows.h, which follows them as they move. Immutable.
//
// It takes *counted* partials, one for each window: each of their tallies that has keys ends in a further column, which
// counts the entries of the key.
class RunningPartial {
 public:
  using Counted = std::span<const std::shared_ptr<const Tallies>>;

  // `partials` may also be just one, the join of all the windows.
  static Result<RunningPartial> of(std::span<const abi::TallyLayout> layouts, Counted partials, std::size_t windows,
                                   const abi::Budget& budget);

  // Fails as RunningTally::moved() does.
  Result<RunningPartial> moved(Counted added, Counted removed, const abi::Budget& budget) const;
  std::uint64_t size_bytes() const;

  Result<Disclosure> disclose(Declared declared, std::uint32_t sources, const abi::Budget& budget) const;
  // That of its only window, under a header for each tally. Of a local top it may leave out the losers, and of a
  // spanning one too if the host is alone.
  Result<Partial> ranked(std::span<const abi::TallyHeader> headers, bool is_alone, const abi::Budget& budget) const;
  // The counted partial of one window.
  Result<Partial> window(std::size_t number) const;

 private:
  std::vector<RunningTally> tallies_;
  std::size_t windows_ = 1;
};

}  // namespace th
