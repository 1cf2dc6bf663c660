#pragma once

#include "archive/place.h"
#include "archive/standby/marks.h"
#include "archive/standby/primary_calls.h"

namespace th::archive {

// Finds out whether a promotion may ask the primary to hand over, and stops nothing meanwhile. It fails if the archive
// is stopped or another's, or if the primary runs but would not see the mark. Loop thread only.
//
// A primary that answers a call must also have an answer from the archive. One that does not may be dead, or may have
// moved and paused its archive, so it gets a moment to say that there.
void sound_primary(Env& env, const HeaderFetcher& fetch, Place place, Catalog primary, Successor own, Done<> done);

// The first part alone, for a promotion that may have stopped the primary already.
void check_archive(Env& env, const Place& place, Successor own, Done<> done);

}  // namespace th::archive
