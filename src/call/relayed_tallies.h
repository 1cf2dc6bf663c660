#pragma once

#include "call/waves.h"
#include "partial/merger.h"
#include "shard/host/kept_store.h"

namespace th {

// Lets a relay answer top-K questions as if it kept its hosts' tallies itself: it puts each question to them and merges
// their answers. `sources` are in the order of the replies that `merger` took. Loop thread only.
KeptStore::Holding hold_relayed_tallies(Env& env, Waves& waves, Merger merger, std::vector<KeptSource> sources,
                                        Instant deadline);

}  // namespace th
