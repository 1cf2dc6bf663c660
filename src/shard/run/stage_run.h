#pragma once

#include "sandbox/program.h"
#include "shard/run/adder.h"
#include "shard/run/protocol.h"
#include "shard/run/span_sums.h"

namespace th {

// Runs a job's function over all that `rows` has, on this thread, and returns its partial, which is untrusted. A
// `partition` stage is to get one whole partition, and makes its own partial.
Result<Bytes> run_stage(const Program& program, const Job& job, RowSource& rows, const Allowance& allowance);
// The same for the other shapes, into an adder of the job. `sums` are those of the Feed that `rows` reads.
Result<> add_stage(const Program& program, const Job& job, RowSource& rows, const Allowance& allowance, Adder& adder,
                   SpanSums* sums = nullptr);

// Whether the partials of any parts of a stage's rows add up to that of all, so that a host may keep them.
bool can_reuse(const abi::Stage& stage);
bool can_reuse(const Program& program, const Job& job);

}  // namespace th
