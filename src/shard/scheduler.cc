#include "shard/scheduler.h"

#include <algorithm>

#include "base/limits.h"

namespace th {
namespace {

constexpr unsigned kSpareWorkers = 2;
constexpr Duration kNoticeableWait = 5ms;
constexpr std::size_t kRememberedFlows = 256;

}  // namespace

Scheduler::Scheduler(Env& env, Pool pool) : env_(env), pool_(pool), width_(env.executor.width(pool)) {}

void Scheduler::submit(FlowId id, Duration expected, Place place, Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (flows_.size() > kRememberedFlows) {
      std::erase_if(flows_, [](const auto& entry) { return entry.second.queue.empty() && entry.second.running == 0; });
    }
    Flow& flow = flows_[id];
    flow.served = std::max(flow.served, served_floor_);
    const Instant now = env_.loop.now();
    count_busy(now);
    if (flow.queue.empty()) flow.queued_since = now;
    flow.queue.insert(place == Place::front ? flow.queue.begin() : flow.queue.end(), {std::move(task), expected});
    flow.queued += expected;
    ++queued_;
    if (!hire()) return;
  }
  env_.executor.post(pool_, [this] { work(); });
}

Scheduler::Flow* Scheduler::next_flow() {
  unsigned running_long = 0;
  for (const auto& [id, flow] : flows_) running_long += flow.long_tasks ? flow.running : 0;
  Flow* next = nullptr;
  for (auto& [id, flow] : flows_) {
    const bool room = flow.long_tasks ? running_long < width_ : running_ - running_long < width_ || flow.running == 0;
    if (flow.queue.empty() || !room) continue;
    if (next == nullptr || flow.served < next->served) next = &flow;
  }
  return next;
}

// Whether to wake a worker. It wakes the next in turn, if tasks are left by then.
bool Scheduler::hire() {
  if (workers_ > running_ || workers_ >= width_ + kSpareWorkers || next_flow() == nullptr) return false;
  ++workers_;
  return true;
}

void Scheduler::work() {
  std::unique_lock lock(mutex_);
  while (Flow* const flow = next_flow()) {
    Queued queued = std::move(flow->queue.front());
    flow->queue.pop_front();
    flow->queued -= queued.expected;
    served_floor_ = std::max(served_floor_, flow->served);
    flow->served += queued.expected;
    --queued_;
    ++flow->running;
    ++running_;
    // The next task must not wait for this one, which may run long.
    const bool relay = hire();
    lock.unlock();
    if (relay) env_.executor.post(pool_, [this] { work(); });

    const Instant start = env_.loop.now();
    std::exchange(queued.task, nullptr)();
    const Duration took = env_.loop.now() - start;

    lock.lock();
    count_busy(start + took);
    flow->served += took - queued.expected;
    flow->long_tasks = took > 2 * env_.limits.scan_slice;
    --flow->running;
    --running_;
  }
  --workers_;
}

void Scheduler::count_busy(Instant now) {
  if (now <= counted_at_) return;
  const auto occupied = static_cast<std::int64_t>(std::min<std::size_t>(width_, running_ + queued_));
  busy_ += occupied * (now - std::exchange(counted_at_, now));
}

Duration Scheduler::busy() {
  const std::lock_guard lock(mutex_);
  count_busy(env_.loop.now());
  return busy_;
}

unsigned Scheduler::idle_workers() const {
  const std::lock_guard lock(mutex_);
  return width_ - static_cast<unsigned>(std::min<std::size_t>(width_, running_ + queued_));
}

// While this flow's queue drains, each other flow gets as much time, or all that it needs.
Duration Scheduler::work_ahead(const Flow& flow) const {
  Duration total{};
  for (const auto& [id, other] : flows_) total += std::min(other.queued, flow.queued);
  return total / std::max(width_, running_);
}

// A queue counts for no more than it has lasted, since the burst after a failover drains by itself.
Duration Scheduler::wait_of(const Flow& flow) const {
  return std::min(work_ahead(flow), env_.loop.now() - flow.queued_since);
}

std::vector<Backlog> Scheduler::backlogs() const {
  const std::lock_guard lock(mutex_);
  std::vector<Backlog> all;
  for (const auto& [id, flow] : flows_) {
    if (flow.queue.empty()) continue;
    if (const Duration wait = wait_of(flow); wait >= kNoticeableWait)
      all.push_back({id, wait.count(), work_ahead(flow).count(), flow.queue.size()});
  }
  return all;
}

Duration Scheduler::backlog(FlowId id) const {
  const std::lock_guard lock(mutex_);
  const auto flow = flows_.find(id);
  return flow == flows_.end() ? Duration{} : wait_of(flow->second);
}

}  // namespace th
