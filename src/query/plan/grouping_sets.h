#pragma once

#include "query/plan/block.h"

namespace th::query {

// ROLLUP, CUBE and GROUPING SETS. The block is joined to the numbers of its sets, and a key is null in the sets that
// lack it. So hosts group once, by all keys, and the coordinator adds up each set from those groups.
class GroupingSets {
 public:
  // Keys are told apart by their spelling, since two that are one term for a row, such as `a` and `coalesce(a, 0)`,
  // differ in the sets that lack `a`. An expression that is spelled like none of them is found by its meaning: its term
  // if each column has a stand-in that may be null.
  struct Name {
    std::string spelling;
    std::optional<TermId> meaning;
  };
  // One of Select::groups.
  struct Written {
    Name name;
    TermId term = 0;
  };

  // It sets the block's keys.
  static Result<GroupingSets> apply(Context& context, Block& block, std::span<const Written> written,
                                    std::span<const std::vector<std::size_t>> sets);

  // What a key has become, if this is the name of one.
  std::optional<TermId> find(const Name& name) const;
  // A bit for each of the keys, which is set where the set lacks it.
  Result<TermId> grouping(Terms& terms, std::span<const Name> names) const;

 private:
  struct Key {
    TermId is_in_set = 0;
    TermId term = 0;
    std::optional<TermId> meaning;
  };

  const Key* key_of(const Name& name) const;

  std::map<std::string, Key> keys_;
};

// The spelling of a plain column.
std::string spell_column(TermId term, std::string_view name);

}  // namespace th::query
