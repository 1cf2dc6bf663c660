#pragma once

#include <map>
#include <mutex>

#include "partial/contestant.h"
#include "partial/held_labels.h"

namespace th {

// The tallies of one partial that a host has held back, wholly or in part, and its answers to probes and slices of
// them. Answers are safe from any thread.
class HeldTallies {
 public:
  void hold(std::uint32_t position) { held_.try_emplace(position); }
  void hold(std::uint32_t position, Contestant contestant) { held_[position].contestant = std::move(contestant); }
  void hold(const Labelling& labelling, RunningTally tally) {
    held_[labelling.tally].labels = std::make_unique<HeldLabels>(labelling, std::move(tally));
  }
  void keep(std::shared_ptr<const void> lease) {
    if (lease) leases_.push_back(std::move(lease));
  }
  bool empty() const { return held_.empty(); }
  std::uint64_t size_bytes() const;

  Result<Bytes> answer(const disclosure::Probe& probe) const;
  Result<Bytes> answer(std::span<const abi::TallyView> tallies, const disclosure::Slice& slice) const;

 private:
  // The rows of each slice, which are found together because all of them will be asked for.
  struct Split {
    std::uint32_t spread;
    std::vector<RunningTally::Rows> slices;
  };
  struct Held {
    std::optional<Contestant> contestant;  // If it has an ordering.
    std::unique_ptr<HeldLabels> labels;
    mutable std::shared_ptr<const Split> split;
  };

  std::shared_ptr<const Split> split(const Held& held, const abi::TallyView& tally, std::uint32_t count,
                                     std::uint32_t spread) const;

  std::vector<std::shared_ptr<const void>> leases_;
  std::map<std::uint32_t, Held> held_;  // By position.
  mutable std::mutex mutex_;            // Guards each `split`.
};

}  // namespace th
