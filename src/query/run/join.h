#pragma once

#include "query/run/plans.h"
#include "query/run/relation.h"

namespace th::query {

enum class JoinKind : std::uint8_t {
  inner,
  left,
  first,  // A left join with only the first match of each row.
  sole,   // A left join in which a second match is an error.
};

// Gives the columns of the left and then of the right, in the order of the left's rows and then of the right's.
struct JoinPlan {
  JoinKind kind = JoinKind::inner;
  // Rows match if these are equal and not null, and the condition is true.
  std::vector<std::uint32_t> left_keys;
  std::vector<std::uint32_t> right_keys;
  std::vector<Term> terms;  // Their inputs are the columns of both.
  std::optional<TermId> condition;
};

Result<Relation> join(const JoinPlan& plan, const Relation& left, const Relation& right, Work& work);

std::unexpected<Error> several_rows();

}  // namespace th::query
