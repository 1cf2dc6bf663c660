#pragma once

#include "query/plan/block.h"

namespace th::query {

// ROLLUP, CUBE and GROUPING SETS. The block is joined to the numbers of its sets, and a key is null in the sets that
// lack it. So hosts group once, by all keys, and the coordinator adds up each set from those groups.
class GroupingSets {
 public:
  // `written` are the terms of Select::groups, and the block has them as its keys.
  static Result<GroupingSets> apply(Context& context, Block& block, std::span<const TermId> written,
                                    std::span<const std::vector<std::size_t>> sets);

  // What a key has become, if the term is one.
  std::optional<TermId> find(TermId written) const;
  // A bit for each of the keys, which is set where the set lacks it.
  Result<TermId> grouping(Terms& terms, std::span<const TermId> written) const;

 private:
  struct Key {
    TermId is_in_set = 0;
    TermId term = 0;
  };

  std::map<TermId, Key> keys_;
};

}  // namespace th::query
