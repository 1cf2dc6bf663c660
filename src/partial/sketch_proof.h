#pragma once

#include "partial/focus.h"
#include "partial/intake.h"

namespace th {

struct SketchVerdict {
  std::optional<disclosure::Focus> again;  // Under which to run the plan again, unless the proof can go on.
  disclosure::Focus guess = {};            // See Combiner::Finished.
};

// The coordinator's verdict on the sketches of all first replies.
//
// A local top stands if its last winner is above every ceiling. The sketches of a spanning one become
// one more source of its Evidence, after the replies: that tells the watched keys, and its `next` is the highest
// bucket.
//
// With k = 1, let two hosts watch X, and have {X: 6, buckets 4 and 0} and {X: 1, buckets 0 and 5}. X has 7 and no other
// key more than 5, so X wins. One ceiling for each host would have come to 9.
Result<SketchVerdict> weigh_sketches(Intake& intake, std::string_view forecast, Combiner::Context context);

}  // namespace th
