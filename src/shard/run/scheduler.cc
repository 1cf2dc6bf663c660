#include "shard/run/scheduler.h"

#include <algorithm>

namespace th {
namespace {

constexpr unsigned kSpareWorkers = 2;  // As many as os/loop/threads.cc adds to a pool.
// After this many stopped tasks in a row, only one in as many still tries its place. Second starts then cost an eighth.
constexpr unsigned kUsuallyLong = 8;
constexpr std::size_t kRememberedQueues = 64;  // Each choice looks at all of them, so idle ones beyond this go.
constexpr PrincipalId kUpkeepPrincipal{UINT32_MAX};

}  // namespace

Scheduler::Scheduler(Env& env, Pool pool)
    : Scheduler(env, pool, env.executor.width(pool),
                std::unique_ptr<Scheduler>(new Scheduler(env, Pool::spare, env.executor.width(pool), nullptr))) {}

Scheduler::Scheduler(Env& env, Pool pool, unsigned width, std::unique_ptr<Scheduler> dear)
    : env_(env), pool_(pool), width_(width), dear_(std::move(dear)) {}

Scheduler::Place Scheduler::likely_place(FlowId id, Place place) {
  const std::lock_guard lock(mutex_);
  const auto found = queues_.find({id, place});
  if (found == queues_.end() || found->second.stopped < kUsuallyLong) return place;
  return ++found->second.diverted % kUsuallyLong == 0 ? place : Place::dear;
}

void Scheduler::note_stopped(FlowId id, Place place) {
  const std::lock_guard lock(mutex_);
  if (const auto found = queues_.find({id, place}); found != queues_.end()) ++found->second.stopped;
}

void Scheduler::submit(FlowId id, Duration expected, Place place, Task task, unsigned weight) {
  const bool dear = place == Place::dear || place == Place::dear_front;
  if (dear && dear_) return dear_->submit(id, expected, place, std::move(task), weight);
  {
    const std::lock_guard lock(mutex_);
    const std::pair key(id, dear ? Place::dear : place);
    if (queues_.size() >= kRememberedQueues && !queues_.contains(key)) {
      std::erase_if(queues_, [](const auto& entry) { return entry.second.idle(); });
    }
    Queue& queue = queues_[key];
    queue.principal = principal_of(id);
    queue.weight = weight;
    queue.served = std::max(queue.served, served_floor_);
    const Instant now = env_.loop.now();
    count_busy(now);
    const bool first = place == Place::front || place == Place::dear_front;
    queue.tasks.insert(first ? queue.tasks.begin() : queue.tasks.end(), {std::move(task), expected});
    ++queued_;
    if (!hire(now)) return;
  }
  env_.executor.post(pool_, [this] { work(); });
}

void Scheduler::check_waiting() {
  std::unique_lock lock(mutex_);
  if (queued_ == 0 || !hire(env_.loop.now())) return;
  lock.unlock();
  env_.executor.post(pool_, [this] { work(); });
}

bool Scheduler::has_room(const Queue& queue, Instant now) const {
  // One more for a flow that has none, so that it does not wait for the loops of another.
  if (!dear_) return running_.size() < width_ + (queue.running == 0 ? 1 : 0);
  unsigned running_long = 0;
  unsigned own_short = 0;
  for (const Running& one : running_) {
    const bool is_long = one.queue->has_long_tasks() || now - one.since > kLongTask;
    running_long += is_long ? 1 : 0;
    own_short += !is_long && one.queue == &queue ? 1 : 0;
  }
  if (queue.has_long_tasks()) return running_long < width_;
  return (running_.size() - running_long < width_ || own_short == 0) && queue.running <= width_;
}

Scheduler::Queue* Scheduler::next_queue(Instant now) {
  Queue* next = nullptr;
  for (auto& [key, queue] : queues_) {
    if (!queue.tasks.empty() && (next == nullptr || queue.served < next->served) && has_room(queue, now)) next = &queue;
  }
  return next;
}

// Whether to wake a worker. It wakes the next in turn, if tasks are left by then.
bool Scheduler::hire(Instant now) {
  if (workers_ > running_.size() || workers_ >= width_ + kSpareWorkers || next_queue(now) == nullptr) return false;
  ++workers_;
  return true;
}

std::int64_t Scheduler::busy_weight_of(PrincipalId principal) const {
  std::int64_t weight = 0;
  for (const auto& [key, queue] : queues_) weight += queue.principal == principal && !queue.idle() ? queue.weight : 0;
  return weight;
}

void Scheduler::work() {
  std::unique_lock lock(mutex_);
  for (Instant now = env_.loop.now(); Queue* const queue = next_queue(now);) {
    Queued queued = std::move(queue->tasks.front());
    queue->tasks.pop_front();
    served_floor_ = std::max(served_floor_, queue->served);
    queue->served += queued.expected;
    --queued_;
    ++queue->running;
    const auto running = running_.insert(running_.end(), {queue, now});
    // The next task must not wait for this one, which may run long.
    const bool relay = hire(now);
    lock.unlock();
    if (relay) env_.executor.post(pool_, [this] { work(); });
    std::exchange(queued.task, nullptr)();

    lock.lock();
    now = env_.loop.now();
    count_busy(now);
    const Duration took = now - running->since;
    // A principal with three busy queues pays three times for each, and so gets what one with a single queue does.
    queue->served += took * busy_weight_of(queue->principal) / queue->weight - queued.expected;
    queue->long_in_a_row = took > kLongTask ? queue->long_in_a_row + 1 : 0;
    if (took <= kLongTask) queue->stopped = 0;
    --queue->running;
    running_.erase(running);
  }
  --workers_;
}

void Scheduler::count_busy(Instant now) {
  if (now <= counted_at_) return;
  const auto occupied = static_cast<std::int64_t>(std::min<std::size_t>(width_, running_.size() + queued_));
  const Duration more = occupied * (now - std::exchange(counted_at_, now));
  busy_ += more;
  for (const Running& one : running_) {
    if (one.queue->principal == kUpkeepPrincipal) upkeep_ += more / std::ssize(running_);
  }
}

Duration Scheduler::upkeep() {
  const std::lock_guard lock(mutex_);
  count_busy(env_.loop.now());
  return upkeep_ + (dear_ ? dear_->upkeep() : 0us);
}

Duration Scheduler::busy() {
  const std::lock_guard lock(mutex_);
  count_busy(env_.loop.now());
  return busy_ + (dear_ ? dear_->busy() : 0us);
}

bool Scheduler::has_dear_backlog(FlowId id) const {
  if (dear_) return dear_->has_dear_backlog(id);
  const std::lock_guard lock(mutex_);
  const auto found = queues_.find({id, Place::dear});
  return found != queues_.end() && !found->second.tasks.empty();
}

unsigned Scheduler::idle_workers() const {
  const unsigned free = dear_ ? dear_->idle_workers() : width_;
  const std::lock_guard lock(mutex_);
  return free - static_cast<unsigned>(std::min<std::size_t>(free, running_.size() + queued_));
}

}  // namespace th
