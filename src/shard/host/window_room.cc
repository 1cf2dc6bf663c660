#include "shard/host/window_room.h"

namespace th {
namespace {

constexpr std::uint64_t kUnleasedBytes = 1_MiB;
// Work gets about half of the memory, and a scan takes up to four times what it yields.
constexpr std::uint64_t kCrowdingFromOneIn = 10;

}  // namespace

Result<> WindowRoom::reserve(std::uint64_t held_bytes, std::size_t finished, std::size_t all) {
  held_bytes_ = held_bytes;
  if (finished > 0) expected_bytes_ = held_bytes * all / finished;
  if (expected_bytes_ <= kUnleasedBytes) return {};
  // One part is for the windows and one for their join. The third stays free for the scans, which lease their own.
  Result<> room = lease_.adopt(3 * expected_bytes_);
  lease_.shrink_to(2 * expected_bytes_);
  held_.reset();
  // The estimate may be too high, so an order that has no other to wait for needs only what it holds.
  if (!room && holders_.use_count() == 1) {
    lease_.shrink_to(held_bytes);
    room = lease_.adopt(held_bytes);
    // To drop them would only bring it here again. What it cannot lease shrinks the account's share instead.
    if (!room && room.error().reason == kNoMemory) room = {};
  } else if (!room) {
    room = fail(Code::unavailable, kNoMemory, "the windows of other calls hold the node's memory");
  }
  room ? void(held_ = holders_) : release();
  return room;
}

bool WindowRoom::may_crowd_out_scan() const { return held_bytes_ > account_.bound_bytes() / kCrowdingFromOneIn; }

Error WindowRoom::explain(Error refusal) {
  if (refusal.reason != kNoMemory || !may_crowd_out_scan()) return refusal;
  lease_.shrink_to(0);
  if (account_.leased_bytes() > MemoryAccount::kSmallBytes) return refusal;
  return {Code::budget, "memory",
          fmt::format("a node with {} MiB of memory has no room to scan a window beside the {} MiB of the earlier ones",
                      account_.bound_bytes() / 1_MiB, held_bytes_ / 1_MiB)};
}

void WindowRoom::release() {
  held_bytes_ = 0;
  lease_.shrink_to(0);
  held_.reset();
}

}  // namespace th
