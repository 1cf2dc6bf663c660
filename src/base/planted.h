#pragma once

#include <cstdint>
#include <optional>

namespace th {

// Bugs that can be switched on, in a build with TH_PLANTED only, to show that the checkers catch them.
enum class PlantedFault : std::uint8_t {
  no_fence,
  ack_before_sync,
  slot_filled_twice,
  missing_slot,
  vote_from_old_disk,
  second_result,
  no_floor,
  missed_change,
  outdated_leader,
  wrong_sum,
  wrong_bound,
};

#ifdef TH_PLANTED
inline std::optional<PlantedFault> planted_fault;
inline bool planted(PlantedFault fault) { return planted_fault == fault; }
#else
constexpr bool planted(PlantedFault /*fault*/) { return false; }
#endif

}  // namespace th
