#pragma once

#include <map>

#include "base/ids.h"

namespace th::replica {

// Tells apart the copies of one disk. A member takes a higher one whenever it puts its replicas in doubt, and its peers
// ignore any lower than the highest that they know.
//
// Copy B's folder to another machine and run it there. It has no proof, so it takes a new generation, which A and C
// store before they answer its questions. The original still has its proof, but any majority with it includes A or C.
using Generation = Id<struct GenerationTag, std::uint64_t>;

// The highest known of each member. One that is absent has generation zero.
using Generations = std::map<Member, Generation>;

// That of a disk which was declared lost, and without which a group has gone on. None is higher, so it stays out.
inline constexpr Generation kOusted{UINT64_MAX};

// A count, and random low bits, so that two copies never take the same.
constexpr Generation generation_after(Generation known, std::uint64_t random) {
  constexpr std::uint64_t kRandomBits = 0xffff'ffff;
  return Generation((known.value | kRandomBits) + 1 + (random & kRandomBits));
}

}  // namespace th::replica
