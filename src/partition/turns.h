#pragma once

#include "partition/write_memory.h"

namespace th {

// See DrawTurn. `place` is as below.
Result<std::uint64_t> draw_turn(WriteMemory& writes, const DrawTurn& draw, std::int64_t place);

// False if a piece of a later turn has been here, from any of these counters. Otherwise it notes the turns, so that
// earlier ones are refused from now on. `place` is as in WriteMemory::remember(), and errors are local faults.
Result<bool> admit_turns(WriteMemory& writes, TableId table, std::span<const SourceTicket> turns, std::int64_t place);

}  // namespace th
