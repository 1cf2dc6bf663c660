#include "os/loop/timer_queue.h"

namespace th {

Loop::TimerId TimerQueue::add(Instant due, Task task) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot].task = std::move(task);
  heap_.emplace_back();
  settle(heap_.size() - 1, {due, ++started_, slot});
  return Loop::TimerId{slots_[slot].generation} << 32 | slot;
}

void TimerQueue::cancel(Loop::TimerId id) {
  const auto slot = static_cast<std::uint32_t>(id);
  if (slot < slots_.size() && slots_[slot].generation == id >> 32) remove(slots_[slot].position);
}

std::optional<Instant> TimerQueue::next_due() const {
  if (heap_.empty()) return std::nullopt;
  return heap_.front().due;
}

Task TimerQueue::pop() { return remove(0); }

// The caller destroys the task, whose captures may cancel other timers.
Task TimerQueue::remove(std::size_t position) {
  const std::uint32_t slot = heap_[position].slot;
  const Entry last = heap_.back();
  heap_.pop_back();
  if (position < heap_.size()) settle(position, last);
  // A slot is retired when its generations run out, so that no id comes twice.
  if (++slots_[slot].generation != 0) free_slots_.push_back(slot);
  return std::exchange(slots_[slot].task, nullptr);
}

void TimerQueue::settle(std::size_t position, Entry entry) {
  while (position > 0 && entry < heap_[(position - 1) / 2]) {
    place(position, heap_[(position - 1) / 2]);
    position = (position - 1) / 2;
  }
  for (std::size_t child = 2 * position + 1; child < heap_.size(); child = 2 * position + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) ++child;
    if (entry < heap_[child]) break;
    place(position, heap_[child]);
    position = child;
  }
  place(position, entry);
}

void TimerQueue::place(std::size_t position, Entry entry) {
  heap_[position] = entry;
  slots_[entry.slot].position = position;
}

}  // namespace th
