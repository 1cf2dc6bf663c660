#pragma once

#include <absl/container/flat_hash_map.h>

#include "shard/run/protocol.h"

namespace th {

// Shares a room between the bodies of the flows' open calls. A flow may hold as much as it leaves free. So one flow
// gets half of the room, two get a third each, and a new flow finds some left. Loop thread only.
class BodyRoom {
 public:
  explicit BodyRoom(std::uint64_t room_bytes) : room_bytes_(room_bytes) {}

  // A flow's only body is always taken.
  bool take(FlowId flow, std::uint64_t size_bytes) {
    std::uint64_t& held_bytes = held_bytes_[flow];
    if (held_bytes > 0 && held_bytes + total_bytes_ + 2 * size_bytes > room_bytes_) return false;
    held_bytes += size_bytes;
    total_bytes_ += size_bytes;
    return true;
  }

  void give_back(FlowId flow, std::uint64_t size_bytes) {
    total_bytes_ -= size_bytes;
    if ((held_bytes_.at(flow) -= size_bytes) == 0) held_bytes_.erase(flow);
  }

 private:
  std::uint64_t room_bytes_;
  std::uint64_t total_bytes_ = 0;
  absl::flat_hash_map<FlowId, std::uint64_t> held_bytes_;
};

}  // namespace th
