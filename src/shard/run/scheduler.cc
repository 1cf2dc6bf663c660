#include "shard/run/scheduler.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/check.h"
#include "base/disk_waits.h"

namespace th {
namespace {

constexpr unsigned kSpareWorkers = 2;        // As many as os/loop/threads.cc adds to a pool.
constexpr unsigned kMostWaitingWorkers = 4;  // It adds these too, on a lone core.
// After this many stopped tasks in a row, only one in as many still tries its place. Second starts then cost an eighth.
constexpr unsigned kUsuallyLong = 8;
constexpr std::size_t kRememberedQueues = 64;  // Each choice looks at all of them, so idle ones beyond this go.
// Calls that cost more would hold up those that they pass, and gain little.
constexpr Duration kMostCostInABatch = 2ms;
// Of the time that a call has left when it is due. That is 70 to 100 ms with the default deadline.
constexpr int kSlackOneIn = 8;
constexpr Duration kMostSlack = 100ms;

}  // namespace

Scheduler::Turn::Turn(const Order& order, Instant deadline, std::uint64_t likeness)
    : cost(order.priority->cost_us), likeness(likeness) {
  const Duration lead(order.priority->lead_us);
  if (lead != 0us) due = deadline - lead;
  slack = std::clamp(lead / kSlackOneIn, 0us, kMostSlack);
}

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
  enqueue(id, place, {std::move(task), expected}, weight);
}

void Scheduler::submit(FlowId id, Turn turn, Duration expected, Place place, Task task) {
  const bool is_long = turn.due && std::max(expected, turn.cost) > kLongTask;
  const bool suits_a_batch = place == Place::back && std::max(expected, turn.cost) <= kMostCostInABatch;
  enqueue(id, place, {std::move(task), expected, turn.due, is_long, suits_a_batch ? turn.slack : 0us, turn.likeness},
          1);
}

void Scheduler::enqueue(FlowId id, Place place, Queued queued, unsigned weight) {
  const bool dear = place == Place::dear || place == Place::dear_front;
  if (dear && dear_) return dear_->enqueue(id, place, std::move(queued), weight);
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
    auto at = first && !queued.due ? queue.tasks.begin() : queue.tasks.end();
    while (queued.due && at != queue.tasks.begin() && std::prev(at)->due > queued.due) --at;
    queued.since = now;
    of_calls_ += queued.due ? 1 : 0;
    queue.tasks.insert(at, std::move(queued));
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
  unsigned own = 0;
  unsigned own_short = 0;
  for (const Running& one : running_) {
    if (one.has_waited) continue;
    const bool is_long = one.is_long || one.queue->has_long_tasks() || now - one.since > kLongTask;
    running_long += is_long ? 1 : 0;
    own += one.queue == &queue ? 1 : 0;
    own_short += !is_long && one.queue == &queue ? 1 : 0;
  }
  if (queue.next_is_long()) return running_long < width_;
  return (running_.size() - waited_ - running_long < width_ || own_short == 0) && own <= width_;
}

Scheduler::Queue* Scheduler::next_queue(Instant now) {
  Queue* first_due = nullptr;
  Queue* least_served = nullptr;
  Queue* batch = nullptr;
  for (auto& [key, queue] : queues_) {
    if (queue.tasks.empty()) continue;
    const std::optional<Instant> due = queue.tasks.front().due;
    Queue*& best = due ? first_due : least_served;
    const bool is_better = best == nullptr || (due ? due < best->tasks.front().due : queue.served < best->served);
    if (is_better && has_room(queue, now)) best = &queue;
    if (queue.tasks.front().is_batched && (batch == nullptr || due < batch->tasks.front().due)) batch = &queue;
  }
  if (batch != nullptr && batch != first_due && has_room(*batch, now) && may_go_on(*batch, now)) first_due = batch;
  if (first_due == nullptr || least_served == nullptr) return first_due != nullptr ? first_due : least_served;
  return least_served->served < first_due->served ? least_served : first_due;
}

// Whether to wake a worker. It wakes the next in turn, if tasks are left by then.
bool Scheduler::hire(Instant now) {
  if (workers_ > running_.size() || workers_ >= width_ + kSpareWorkers + waited_ || next_queue(now) == nullptr)
    return false;
  ++workers_;
  return true;
}

// One that is long overdue gives away no more than a quarter of the time that it has left.
Instant Scheduler::Queued::passable_until(Instant now) const {
  const Duration left = *due + kSlackOneIn * slack - now;
  return *due + std::clamp(left / 4, 0us, slack);
}

// The tasks only trade places, so other queues see the same turns as before.
void Scheduler::Queue::make_batch(Instant now) {
  Instant until = Instant::max();
  absl::InlinedVector<std::pair<std::uint64_t, std::size_t>, 64> order;
  for (Queued& next : tasks) {
    if (next.slack == 0us || next.is_batched || *next.due > until) break;
    until = std::min(until, next.passable_until(now));
    next.is_batched = true;
    order.emplace_back(next.likeness, order.size());
  }
  if (order.size() < 2) return;
  TH_PROBE("scheduler.batched");
  std::ranges::sort(order);
  absl::InlinedVector<std::pair<Task, Duration>, 16> batch;
  batch.reserve(order.size());
  for (const auto& [likeness, at] : order) batch.emplace_back(std::move(tasks[at].task), tasks[at].expected);
  for (std::size_t at = 0; at < batch.size(); ++at) std::tie(tasks[at].task, tasks[at].expected) = std::move(batch[at]);
}

bool Scheduler::may_go_on(const Queue& batch, Instant now) const {
  return std::ranges::all_of(queues_ | std::views::values, [&](const Queue& other) {
    if (other.tasks.empty() || !other.tasks.front().due) return true;
    const Queued& next = other.tasks.front();
    return batch.tasks.front().due <= (other.principal == batch.principal ? next.passable_until(now) : *next.due);
  });
}

std::int64_t Scheduler::busy_weight_of(PrincipalId principal) const {
  std::int64_t weight = 0;
  for (const auto& [key, queue] : queues_) weight += queue.principal == principal && !queue.idle() ? queue.weight : 0;
  return weight;
}

void Scheduler::on_disk_wait(Running& running) {
  {
    const std::lock_guard lock(mutex_);
    if (running.has_waited || waited_ == kMostWaitingWorkers) return;
    running.has_waited = true;
    ++waited_;
  }
  check_waiting();
}

void Scheduler::work() {
  std::list<Running>::iterator running;
  std::optional<DiskWaitListener> listener;
  if (pool_ == Pool::scan) listener.emplace([&] { on_disk_wait(*running); });
  std::unique_lock lock(mutex_);
  for (Instant now = env_.loop.now(); Queue* const queue = next_queue(now);) {
    queue->make_batch(now);
    Queued queued = std::move(queue->tasks.front());
    queue->tasks.pop_front();
    served_floor_ = std::max(served_floor_, queue->served);
    queue->served += queued.expected;
    --queued_;
    ++queue->running;
    running = running_.insert(running_.end(), {queue, now, queued.is_long});
    // The next task must not wait for this one, which may run long.
    const bool relay = hire(now);
    lock.unlock();
    if (relay) env_.executor.post(pool_, [this] { work(); });
    std::exchange(queued.task, nullptr)();

    lock.lock();
    now = env_.loop.now();
    count_busy(now);
    of_calls_ -= queued.due ? 1 : 0;
    const Duration took = now - running->since;
    // A principal with three busy queues pays three times for each, and so gets what one with a single queue does.
    queue->served += took * busy_weight_of(queue->principal) / queue->weight - queued.expected;
    queue->long_in_a_row = took > kLongTask ? queue->long_in_a_row + 1 : 0;
    if (took <= kLongTask) queue->stopped = 0;
    --queue->running;
    waited_ -= running->has_waited ? 1 : 0;
    running_.erase(running);
  }
  --workers_;
}

void Scheduler::count_busy(Instant now) {
  if (now <= counted_at_) return;
  const Duration passed = now - std::exchange(counted_at_, now);
  const auto occupied = [this](std::size_t tasks) { return static_cast<int>(std::min<std::size_t>(width_, tasks)); };
  busy_ += occupied(running_.size() + queued_) * passed;
  busy_with_calls_ += occupied(of_calls_) * passed;
}

Duration Scheduler::busy() {
  const std::lock_guard lock(mutex_);
  count_busy(env_.loop.now());
  return busy_ + (dear_ ? dear_->busy() : 0us);
}

Duration Scheduler::busy_with_calls() {
  const std::lock_guard lock(mutex_);
  count_busy(env_.loop.now());
  return busy_with_calls_;
}

bool Scheduler::has_backlog() const {
  if (dear_ && dear_->has_backlog()) return true;
  const std::lock_guard lock(mutex_);
  return queued_ > 0;
}

Duration Scheduler::queueing_delay() const {
  const std::lock_guard lock(mutex_);
  const Instant now = env_.loop.now();
  Instant oldest = now;
  for (const auto& [key, queue] : queues_) {
    if (queue.tasks.empty() || !queue.tasks.front().due || queue.next_is_long()) continue;
    oldest = std::min(oldest, queue.tasks.front().since);
  }
  return now - oldest;
}

unsigned Scheduler::idle_workers() const {
  const unsigned free = dear_ ? dear_->idle_workers() : width_;
  const std::lock_guard lock(mutex_);
  return free - static_cast<unsigned>(std::min<std::size_t>(free, running_.size() + queued_));
}

}  // namespace th
