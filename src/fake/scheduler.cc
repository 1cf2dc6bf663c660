#include "fake/scheduler.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace th::fake {

Scheduler::EventId Scheduler::add(Duration time, Task task, Owner* owner, std::int64_t tag) {
  if (free_slots_.empty()) {
    TH_CHECK(slots_.size() < (1U << kSlotBits));
    free_slots_.push_back(static_cast<std::uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const EventId id = ++last_serial_ << kSlotBits | free_slots_.back();
  slots_[free_slots_.back()] = {id, owner, tag, std::move(task)};
  free_slots_.pop_back();
  queue_.push({std::max(time, now_), id});
  return id;
}

void Scheduler::move(EventId id, Duration time) {
  if (find(id) != nullptr) queue_.push({std::max(time, now_), id});
}

void Scheduler::cancel(EventId id) {
  if (Slot* slot = find(id)) release(*slot);
}

void Scheduler::cancel_all(const Owner* owner) {
  // A task's destructor may add events, so the vector may grow meanwhile.
  for (std::size_t index = 0; index < slots_.size(); ++index) {  // NOLINT(modernize-loop-convert)
    if (slots_[index].id != 0 && slots_[index].owner == owner) release(slots_[index]);
  }
}

bool Scheduler::step(Duration limit) {
  TH_CHECK(!inside_event_);
  while (!queue_.empty() && queue_.top().time <= limit) {
    const Due due = queue_.top();
    queue_.pop();
    Slot* slot = find(due.id);
    if (slot == nullptr) continue;
    now_ = due.time;
    if (slot->owner != nullptr && !slot->owner->admit(due.id, slot->tag)) continue;
    ++events_run_;
    inside_event_ = true;
    release (*slot)();
    inside_event_ = false;
    return true;
  }
  now_ = std::max(now_, limit);
  return false;
}

Scheduler::Slot* Scheduler::find(EventId id) {
  const std::size_t index = id & ((1U << kSlotBits) - 1);
  return id != 0 && index < slots_.size() && slots_[index].id == id ? &slots_[index] : nullptr;
}

Task Scheduler::release(Slot& slot) {
  slot.id = 0;
  free_slots_.push_back(static_cast<std::uint32_t>(&slot - slots_.data()));
  return std::exchange(slot.task, nullptr);
}

}  // namespace th::fake
