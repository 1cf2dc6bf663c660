#pragma once

#include "partial/tallies.h"
#include "partial/text_index.h"

// Ranks the keys of one encoded tally by an abi::Ordering.
namespace th {

// An ordering that keeps no key asks for a census: one row for each group, whose key is the group's name. Its first
// column counts the group's keys. Each further one adds up their means, which are that column divided by the first.
// Only queries ask for one, from level 3 on, for their distinct values.
inline bool is_census(const abi::Ordering& ordering) { return ordering.keep == 0; }

// Whether an ordering, which is untrusted, can rank this tally. The rest of this file relies on it.
Result<> check_ordering(const abi::Ordering& ordering, const abi::TallyView& tally);

// The groups of a tally's keys, numbered in order of first appearance. Without parts, all keys are of group 0.
class Groups {
 public:
  Groups(std::span<const abi::KeyPart> parts, const abi::TallyView& tally);

  std::uint32_t size() const { return names_.size(); }
  std::uint32_t of(std::size_t row) const { return by_row_.empty() ? 0 : by_row_[row]; }
  std::string_view name(std::uint32_t group) const { return names_.key(group); }
  std::optional<std::uint32_t> find(std::string_view name) const { return names_.find(name); }
  std::uint64_t size_bytes() const;

 private:
  TextIndex names_;
  TallyRows by_row_;
};

struct Contender {
  abi::Score score;
  std::uint32_t row;
};

// For each group, its `count` best keys that pass the conditions. The worst of them comes first. The hidden rows,
// which ascend, take no part.
std::vector<std::vector<Contender>> best_of_groups(const abi::TallyView& tally, const abi::Ordering& ordering,
                                                   const Groups& groups, std::uint32_t count,
                                                   std::span<const std::uint32_t> hidden = {});
TallyRows rows_of(std::span<const std::vector<Contender>> groups);

// The rows that the ordering keeps, in no order.
TallyRows winners_of(const abi::TallyView& tally, const abi::Ordering& ordering);
// A partial with one tally, which is laid out like this one.
Bytes census_of(const abi::TallyView& tally, const abi::Ordering& ordering);

}  // namespace th
