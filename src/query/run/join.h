#pragma once

#include "query/run/key_index.h"
#include "query/run/plans.h"

namespace th::query {

// The right side of a hash join. One thread.
class JoinTable {
 public:
  // The plan outlives it.
  static Result<JoinTable> make(const JoinPlan& plan, Relation right, Work& work);

  Result<Relation> join(const Relation& left, Work& work) const;

 private:
  class Probe;

  JoinTable(const JoinPlan& plan, Relation right, KeyIndex index)
      : plan_(&plan), right_(std::move(right)), index_(std::move(index)), next_(right_.rows, kNoRow) {}

  const JoinPlan* plan_;
  Relation right_;
  KeyIndex index_;
  std::vector<Row> next_;       // For each row, the next with its key.
  bool has_estimates_ = false;  // Among its keys.
};

// Whether it suits columns of these types, as it may come from a peer.
bool is_sound(const JoinPlan& plan, std::span<const Type> left, std::span<const Type> right);

std::unexpected<Error> several_rows();

}  // namespace th::query
