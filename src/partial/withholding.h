#pragma once

#include "partial/held_tallies.h"
#include "partial/partial.h"

namespace th {

// Decides what a host's first reply says of the tallies that no abi::Rank cuts, so that the first replies of any number
// of hosts fit the call.
//
// A tally with an ordering is told as a few nominees (see Contest), and one with labels later (see Relabelling). Any
// other is told whole if that is within the host's share of the call's bytes, and else not at all: the hosts then merge
// it by key in a shuffle.
class Withholding {
 public:
  // All outlive it. About `sources` hosts share the plan.
  Withholding(std::span<const abi::TallyView> tallies, Declared declared, std::uint32_t sources,
              const abi::Budget& budget);

  // Whether every such tally is told whole.
  bool tells_all() const { return orderings_.empty() && labellings_.empty() && whole_bytes_ <= share_bytes_; }
  // What the tallies without an ordering or labels take, which must reach the coordinator one way or the other.
  std::uint64_t whole_bytes() const { return whole_bytes_; }

  // The rows to tell of one such tally. If any are held back, it says so in `reply` and `held`.
  Result<TallyRows> tell(std::uint32_t position, disclosure::Reply& reply, HeldTallies& held) const;

 private:
  const abi::Ordering* ordering_of(std::uint32_t position) const;
  const Labelling* labelling_of(std::uint32_t position) const;
  std::uint64_t affordable_keys(const abi::TallyView& tally) const;

  std::span<const abi::TallyView> tallies_;
  std::span<const abi::Ordering> orderings_;
  std::span<const Labelling> labellings_;
  std::uint32_t sources_;
  const abi::Budget& budget_;
  std::uint64_t share_bytes_;
  std::uint64_t whole_bytes_ = 0;
  std::uint64_t whole_tallies_ = 0;
};

}  // namespace th
