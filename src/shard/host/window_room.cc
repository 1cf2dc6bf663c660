#include "shard/host/window_room.h"

#include <algorithm>

namespace th {

WindowRoom::WindowRoom(Turns& turns, Instant deadline, std::shared_ptr<MemoryAccount::Holder> call,
                       MemoryAccount& account)
    : turns_(turns),
      account_(account),
      deadline_(deadline),
      call_(call.get()),
      holder_(std::make_shared<MemoryAccount::Holder>(std::move(call))),
      lease_(account) {}

void WindowRoom::hold(std::uint64_t size_bytes) {
  const MemoryAccount::Scope scope(holder_);
  lease_.count(held_bytes_ = size_bytes);
}

Result<> WindowRoom::reserve(std::size_t finished, std::size_t all) {
  if (finished > 0) expected_bytes_ = held_bytes_ * all / finished;
  if (expected_bytes_ <= MemoryAccount::kUnleasedBytes && wanted_bytes_ == 0) return {};
  const bool was_refused = wanted_bytes_ > 0 && finished == 0;
  std::uint64_t taken_bytes = 0;
  for (auto turn = turns_.begin(); turn != turns_.end(); ++turn) {
    if (turn != turn_ && (!turn->waits || turn->deadline < deadline_)) taken_bytes += turn->size_bytes;
  }
  // One part is for the windows and one for their join. The third stays free for the scans.
  const std::uint64_t size_bytes = std::max(2 * expected_bytes_, wanted_bytes_);
  Result<> room = was_refused ? account_.check_room(*holder_, wanted_bytes_) : Result<>();
  // The estimate may be too high, so an order that has no other to wait for goes on.
  if (room && taken_bytes > 0 && taken_bytes + std::max(3 * expected_bytes_, size_bytes) > account_.work_bytes())
    room = fail(Code::unavailable, kNoMemory, "the windows of other calls hold the node's memory");
  const std::uint64_t with_its_call = size_bytes + holder_->held_bytes() - std::min(held_bytes_, holder_->held_bytes());
  take_turn(room || wanted_bytes_ > 0 ? with_its_call : 0, /*waits=*/!room);
  return room;
}

void WindowRoom::take_turn(std::uint64_t size_bytes, bool waits) {
  if (!turn_) turn_ = turns_.emplace(turns_.end());
  **turn_ = {call_, deadline_, size_bytes, waits};
}

bool WindowRoom::must_give_way() const {
  return holder_->held_bytes() > MemoryAccount::kSmallBytes && std::ranges::any_of(turns_, [this](const Turn& turn) {
           return turn.waits && turn.size_bytes > 0 && turn.call != call_ && turn.deadline < deadline_;
         });
}

void WindowRoom::release() {
  hold(0);
  if (turn_) turns_.erase(*std::exchange(turn_, std::nullopt));
}

}  // namespace th
