#pragma once

// Refuses a stage that joins its tables by another key than the partition's, whatever container it uses for that.
//
// The stage runs on made-up rows, in which no two tables share a partition key but all other values often match. It
// runs once with all of them in one partition, and once with each table in a partition of its own. A cluster might
// place them in either way, so a right stage gives one answer. A stage that looks up each payment's shop in a std::map
// finds it only in the first run.
//
// A table that two inputs read is tried likewise, with its rows together and in two halves. If its reducer returns a
// plan, the later rounds run on those rows too.
//
// A trial can miss a join that needs other values than those of trial_values.h.

#include "call/bound_plan.h"

namespace th {

// Blocks while the guest runs. `budget` is the plan's, and `allowance` is that of the function which returned the plan.
Result<> try_joins(const CallScope& scope, const abi::Plan& plan, const abi::Budget& budget,
                   const Allowance& allowance);

}  // namespace th
