#pragma once

#include "sandbox/program.h"
#include "shard/run/adder.h"
#include "shard/run/protocol.h"
#include "shard/run/span_sums.h"

namespace th {

// Runs a job's function over all that `rows` has, on this thread, and returns its partial, which is untrusted. A
// `partition` stage is to get one whole partition, and makes its own partial. `sums` are those of
// the Feed that `rows` reads.
Result<Bytes> run_stage(const Program& program, const Job& job, RowSource& rows, const Allowance& allowance,
                        SpanSums* sums = nullptr, bool counted = false);

// Whether the partials of any parts of a stage's rows add up to that of all, so that a host may keep them.
bool can_reuse(const abi::Stage& stage);
bool can_reuse(const Program& program, const Job& job);

}  // namespace th
