#pragma once

#include <span>

#include "call/bound_plan.h"
#include "cli/develop/sample_tables.h"
#include "shard/run/feed.h"

namespace th::develop {

// Runs one call of a service over sample tables, with the cluster's own planning, scans, sandbox and merges, and
// describes each step on standard error. The service must have been built by build_for_test().
class Rehearsal {
 public:
  // The tables outlive this object. `granted` is what the deploy check returned.
  Rehearsal(const SampleTables& tables, std::shared_ptr<const Program> program, std::vector<std::string> granted);

  Result<abi::Response> call(const abi::Request& request);

 private:
  Result<abi::Decision> follow(abi::Plan plan);
  Result<Bytes> run_apart(const BoundPlan& plan, const Job& job, std::span<const Feed::Shard> shards) const;
  Result<std::string> show(std::uint32_t stage, Bytes partial) const;
  Allowance allowance() const { return {scope_.budget, limits_.longest_deadline}; }

  const Limits limits_;
  const SampleTables& tables_;
  ServiceVersion version_;
  CallScope scope_;
};

}  // namespace th::develop
