#pragma once

#include "partial/protocol.h"
#include "partial/running_tally.h"

namespace th {

// A host's side of a Contest: one tally with the groups of its ordering. Each method writes one tally. Immutable.
class Contestant {
 public:
  Contestant(RunningTally tally, std::span<const abi::KeyPart> parts);

  const RunningTally& tally() const { return tally_; }
  const Groups& groups(RunningTally::Layer layer) const { return *groups_[layer]; }
  // It may count a group whose keys have all gone.
  std::uint64_t group_count() const;

  // The best keys of each group, by an ordering that fits the tally.
  Result<> write_best(TallyWriter& out, const abi::Ordering& ordering, std::uint32_t depth) const;
  // See disclosure::Probe.
  Result<> write_answer(TallyWriter& out, std::string_view named) const;
  Result<> write_answer(TallyWriter& out, const disclosure::Sieves& sieves) const;

 private:
  RunningTally tally_;
  std::array<std::shared_ptr<const Groups>, RunningTally::kLayers.size()> groups_;
};

}  // namespace th
