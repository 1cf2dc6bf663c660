#pragma once

#include "partial/focus.h"
#include "partial/intake.h"

namespace th {

// The coordinator's verdict on the sketches of all first replies. It gives nothing if the proof can go on, and else the
// focus under which to run the plan again.
//
// A local top stands if its last winner is above every ceiling. The sketches of a spanning one become
// one more source of its Evidence, after the replies: that tells the watched keys, and its `next` is the highest
// bucket.
//
// With k = 1, let two hosts watch X, and have {X: 6, buckets 4 and 0} and {X: 1, buckets 0 and 5}. X has 7 and no other
// key more than 5, so X wins. One ceiling for each host would have come to 9.
Result<std::optional<disclosure::Focus>> weigh_sketches(Intake& intake, std::string_view forecast);

}  // namespace th
