#pragma once

#include "shard/stage_check.h"

namespace th {

// Tests the mark `additive` on all the rows that a job selects in one partition, where check_stage() has only a sample.
// It gives them to one instance, then in pieces to several, and then to one instance twice over, and compares the
// results. That takes as long as four scans. The caps on rows and CPU do not apply, and an error proves nothing.
Result<StageFinding> check_whole(const Program& program, Job job, const Targets& targets, Feed::Shard shard,
                                 absl::FunctionRef<Duration()> time_left);

}  // namespace th
