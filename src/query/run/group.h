#pragma once

#include "query/run/plans.h"
#include "query/run/relation.h"

namespace th::query {

// Gives the keys and then the aggregates, in order of the keys. Without keys there is one group, also of no rows.
struct GroupPlan {
  struct Aggregate {
    Fold fold = Fold::count;
    std::uint32_t column = 0;
    bool distinct = false;
    std::optional<std::uint32_t> weights;
    Pick pick;
    std::string separator;  // Of a list, as is the next.
    Type type;
  };

  std::vector<std::uint32_t> keys;
  std::vector<Aggregate> aggregates;
};

Result<Relation> group(const GroupPlan& plan, const Relation& input, Work& work);

// Gives the first row of each key, in their order.
struct DistinctPlan {
  std::vector<std::uint32_t> keys;
  std::uint64_t most = UINT64_MAX;
};

Result<Relation> distinct(const DistinctPlan& plan, const Relation& input, Work& work);

}  // namespace th::query
