#pragma once

#include "shard/stage_check.h"

namespace th {

// Tests the mark `additive` on all the rows that a job selects in one partition, where check_stage() has only a sample.
// It gives them to one instance, then in pieces to several, and then to one instance twice over, and compares the
// results. That takes as long as four scans. The caps on rows and CPU do not apply.
//
// If the rows are too many for another cap or for the time of a step, it starts again and takes them in shorter
// stretches, one a step. So every row is tried, beside as many others as fit. One thread at a time.
class WholeCheck {
 public:
  // The program, the targets and the shard's version outlive it.
  WholeCheck(const Program& program, Job job, const Targets& targets, Feed::Shard shard);
  ~WholeCheck();

  // Gives nothing while more steps are needed. An error ends the check, and proves nothing.
  Result<std::optional<StageFinding>> step(absl::FunctionRef<Duration()> time_left);

 private:
  struct Readers;

  Result<StageFinding> check_stretch(absl::FunctionRef<Duration()> time_left);

  const Program& program_;
  Job job_;
  const Targets& targets_;
  const Feed::Shard shard_;
  std::unique_ptr<Readers> readers_;
  std::uint64_t most_chunks_ = UINT64_MAX;  // Of a stretch.
  std::uint64_t chunks_ = 0;                // Of the current one.
  Members members_;
};

}  // namespace th
