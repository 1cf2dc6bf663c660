#pragma once

#include "raft/types.h"

// Terms tell two histories apart only while both logs still reach back to where they parted, and only if they differ.
// An only voter needs nobody's vote, so an old copy of its disk can begin a second history in the same terms. When it
// is elected after a start without proof, it therefore adds a Reign to the membership, which no cut of the log removes.
//
// A has the reigns [x], and its folder is copied. It reboots, and grows a group with [x, y]. The copy's [x] agrees
// with that until the copy is elected too, and has [x, z].
namespace th::raft {

void add_reign(Reigns& reigns, Reign reign);

enum class Kinship : std::uint8_t { same, forked, unknown };
// Compares two histories up to an entry that is final in both. It is unknown if either has dropped all its reigns up to
// there.
Kinship compare_reigns(const Reigns& one, const Reigns& other, LogIndex through);

}  // namespace th::raft
