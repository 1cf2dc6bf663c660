#pragma once

// The runtime's side of abi/shapes.h, as plainly as it can be written. It has no barrier against stores.

#include <string>

#include "fake_host.h"

namespace tallyhost::test {

// Runs the turns of a stage that has been prepared, and returns the partial that they add up to.
std::string run_turns(const detail::StageEntry& stage, const detail::StageCall& call, const Partition& partition);

// The most heap that a turn of the last run has reserved.
std::size_t most_reserved_bytes();

}  // namespace tallyhost::test
