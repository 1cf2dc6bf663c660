#pragma once

#include <optional>
#include <vector>

#include "partial/merged.h"
#include "partial/protocol.h"

namespace th {

// Each source has other partitions, so a key of a local top that comes again is not a value of the partition column.
Result<> check_keys_are_new(MergedTally& known, const abi::TallyView& told);

// Of a local top: the score of the last known winner, or kBelowAll if there are too few keys.
Int128 bar_of(const MergedTally& known);

// The sources whose best keys of one local top were too large for a first reply, each with the most that a missing key
// can score. A gap matters only if that reaches the bar, and one answer closes it.
class Gaps {
 public:
  // `known` holds what the sources told, and outlives this object.
  Gaps(MergedTally& known, std::size_t sources) : known_(known), ceilings_(sources), has_told_(sources) {}

  void note(std::size_t source, Int128 ceiling, bool has_told) {
    ceilings_[source] = ceiling;
    has_told_[source] = has_told;
  }
  Result<> learn(std::size_t source, const disclosure::Ask& asked, const abi::TallyView& told,
                 const disclosure::Rest& rest);

  Int128 bar() const { return bar_of(known_); }
  // Of all the gaps that matter. It has no keys if none does.
  disclosure::Rest rest() const;
  // Adds a question for each source whose gap reaches `threshold`.
  void ask(std::uint32_t position, Int128 threshold, std::span<std::vector<disclosure::Ask>> by_source) const;

 private:
  MergedTally& known_;
  std::vector<std::optional<Int128>> ceilings_;
  std::vector<bool> has_told_;
};

}  // namespace th
