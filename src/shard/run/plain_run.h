#pragma once

#include "shard/run/feed.h"

namespace th {

struct PlainOutput {
  Bytes partial;
  std::uint64_t rows = 0;
};

// Runs a job's function over one partition, in a fresh instance and with no shortcut of any kind, on this thread.
Result<PlainOutput> run_plainly(const Program& program, const Job& job, const Targets& targets, Feed::Shard shard,
                                Duration time_left);

}  // namespace th
