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
  Withholding(const std::shared_ptr<const Tallies>& partial, Declared declared, std::uint32_t sources,
              const abi::Budget& budget);

  // Whether every tally is told whole.
  bool tells_all() const { return whole_tallies_ == partial_->views().size() && whole_bytes_ <= share_bytes_; }
  // What the tallies without an ordering or labels take, which must reach the coordinator one way or the other.
  std::uint64_t whole_bytes() const { return whole_bytes_; }
  // What the best keys of one tally with an abi::Rank may take.
  std::uint64_t bytes_for_a_top() const {
    return std::min(share_bytes_, budget_.call_bytes / 2) / partial_->views().size();
  }

  // Writes what is told of one such tally. If any rows are held back, it says so in `reply` and `held`.
  Result<> tell(std::uint32_t position, TallyWriter& out, disclosure::Reply& reply, HeldTallies& held) const;

 private:
  RunningTally running(std::uint32_t position) const;
  Result<> nominate(const abi::Ordering& ordering, TallyWriter& out, disclosure::Reply& reply, HeldTallies& held) const;
  std::uint64_t affordable_keys(const abi::TallyView& tally) const;

  const std::shared_ptr<const Tallies>& partial_;
  Declared declared_;
  std::uint32_t sources_;
  const abi::Budget& budget_;
  std::uint64_t share_bytes_;
  std::uint64_t whole_bytes_ = 0;
  std::uint64_t whole_tallies_ = 0;
};

}  // namespace th
