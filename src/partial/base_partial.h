#pragma once

#include "partial/partial.h"
#include "partial/tallies.h"

namespace th {

// A host's partial over some rows, to which the partial of further rows can be added, cheaply and many times over.
// Immutable and safe from any thread.
//
// A local top is cut off, so a base holds only its leaders. That is enough when no other key can have caught up.
class BasePartial {
 public:
  // The depths (see Partial) at which to make a base, and what is added to it.
  static constexpr std::uint32_t kDepth = 32;
  static constexpr std::uint32_t kFurtherDepth = abi::kKeepAll;

  // Leaves `partial` with the same outcome.
  static Result<BasePartial> of(Partial& partial);

  // The partial of all the rows, or nothing if a local top cannot be proved.
  Result<std::optional<Partial>> plus(Partial further, const abi::Budget& budget) const;
  std::uint64_t size_bytes() const { return tallies_->bytes().capacity(); }

 private:
  explicit BasePartial(std::shared_ptr<const Tallies> tallies) : tallies_(std::move(tallies)) {}

  std::shared_ptr<const Tallies> tallies_;  // Local tops are in order of rank.
};

}  // namespace th
