#pragma once

#include <optional>
#include <vector>

#include "partial/merged.h"
#include "partial/protocol.h"

namespace th {

// The sources whose best keys of one local top may be incomplete (see Abridgement), each with the most that a missing
// key can score. A gap matters only if that reaches the bar, and one round closes all that do.
class Gaps {
 public:
  // `known` holds what the sources told, and outlives this object.
  Gaps(MergedTally& known, std::size_t sources) : known_(known), ceilings_(sources) {}

  void note(std::size_t source, Int128 ceiling) { ceilings_[source] = ceiling; }
  Result<> learn(std::size_t source, const disclosure::Ask& asked, const abi::TallyView& told,
                 const disclosure::Rest& rest);

  // The score of the last known winner, or kBelowAll if there are too few keys.
  Int128 bar() const;
  // Of all the gaps that matter. It has no keys if none does.
  disclosure::Rest rest() const;
  // Adds a question for each source whose gap reaches `threshold`.
  void ask(std::uint32_t position, Int128 threshold, std::span<std::vector<disclosure::Ask>> by_source) const;

 private:
  MergedTally& known_;
  std::vector<std::optional<Int128>> ceilings_;
};

}  // namespace th
