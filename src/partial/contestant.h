#pragma once

#include "partial/protocol.h"
#include "partial/running_tally.h"

namespace th {

// A host's side of a Contest: one tally with the groups of its ordering. Each method writes one tally. Immutable.
//
// A large base keeps a *shortlist* of the best few hundred keys of each group. The nominees come from it, and so do the
// keys that pass a sieve, unless some group's threshold is below the last on its list.
class Contestant {
 public:
  // The ordering fits the tally.
  Contestant(RunningTally tally, const abi::Ordering& ordering);

  const RunningTally& tally() const { return tally_; }
  const Groups& groups(RunningTally::Layer layer) const { return *groups_[layer]; }
  // It may count a group whose keys have all gone.
  std::uint64_t group_count() const;

  // The best keys of each group. If they are only to be likely ones, it takes less time.
  enum class Best : std::uint8_t { likely, certain };
  Result<> write_best(TallyWriter& out, const abi::Ordering& ordering, std::uint32_t depth, Best best) const;
  // See disclosure::Probe.
  Result<> write_answer(TallyWriter& out, std::string_view named) const;
  Result<> write_answer(TallyWriter& out, const disclosure::Sieves& sieves) const;

 private:
  struct Shortlist;
  // What is searched of one layer.
  struct Part {
    const abi::TallyView& tally;
    const Groups& groups;
    std::span<const std::uint32_t> hidden;
  };

  Part part(RunningTally::Layer layer, bool shortlisted) const;

  RunningTally tally_;
  std::array<std::shared_ptr<const Groups>, RunningTally::kLayers.size()> groups_;
  std::shared_ptr<const Shortlist> shortlist_;  // May be null.
  TallyRows hidden_in_shortlist_;
};

}  // namespace th
