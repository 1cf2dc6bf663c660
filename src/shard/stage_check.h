#pragma once

#include <absl/functional/function_ref.h>

#include "partial/members.h"
#include "shard/row_sample.h"

namespace th {

struct StageFinding {
  // A sentence that says how the stage's result depends on the way in which it gets its rows, if it does.
  std::optional<std::string> slip;
  // The rows on which it held up. Zero if that proves nothing, because the function added nothing for them or because
  // one of the ways ran into a cap.
  std::uint64_t rows = 0;
  std::uint64_t fingerprint = 0;  // Of their result, to tell a repeat from new evidence.
  // The failure that the slip speaks of, after a colon. It may quote rows, so it is only for those who can read them.
  std::string quote;
  Members members;  // Of the partial, and which of them those rows added to.
};

// Tests what a stage promises with `combine` and `additive`. It runs the function plainly, with a fresh instance for
// each partition of the sample, and then in each way that those promises allow, and compares the results.
//
// Cutting the rows in two shows a count of distinct accounts only if some account has rows on both sides. So the check
// also gives the function every row twice. An additive stage must then add twice as much, and one row is enough to show
// that the count does not.
//
// An error is that of the plain run, or says that the time is up.
Result<StageFinding> check_stage(const RowSample& sample, absl::FunctionRef<Duration()> time_left);

}  // namespace th
