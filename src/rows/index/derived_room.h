#pragma once

#include "base/limits.h"
#include "env/env.h"

// Key files and locators only save time, so they never take the room that writes need.
namespace th::rows {

// With less free than this they are removed, which is before any write is refused.
inline std::uint64_t least_free_for_derived(const Limits& limits) { return limits.disk_reserve_bytes / 2 * 3; }

// Whether a file of at most this size may be made. The gap keeps it from being removed at once.
inline Result<> check_room_for_derived(Env& env, std::uint64_t size_bytes) {
  const std::uint64_t free_bytes = TH_TRY(env.disk.free_bytes());
  if (free_bytes >= size_bytes && (free_bytes - size_bytes) / 2 >= env.limits.disk_reserve_bytes) return {};
  return fail(Code::disk_full, "disk_full", "the disk is nearly full");
}

}  // namespace th::rows
