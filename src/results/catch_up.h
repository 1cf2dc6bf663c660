#pragma once

#include "results/records.h"

// Finds what has changed in a group's store since a peer fell behind, without reading what has not.
//
// Results lie in the order of their calls and hold their keys. So a peer whose newest call is 900,000 lacks mostly the
// results from about there on, and the keys that those name. The rest are *late changes*, which each replica notes as
// it makes them: erasures, and the publication of a call that lies far below the newest.
namespace th::results {

// A change of a call up to this one is late.
CallOrder settled_through(CallOrder newest);

// Whether the store still knows all that such a peer lacks. It no longer does once a result that it lacks has expired.
bool can_extend(const Holding& peer, const Progress& progress, const Retention& retention);

// Gives `add` all that the peer lacks and a little more, from one snapshot. Blocks.
Result<> read_changes(KeyValueStore& store, const Keys& keys, const Holding& peer,
                      Fn<Result<>(std::string_view key, std::string_view value)> add);

}  // namespace th::results
