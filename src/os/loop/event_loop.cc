#include "os/loop/event_loop.h"

#include <openssl/rand.h>

#include <algorithm>

#include "base/check.h"

namespace th {
namespace {

thread_local Duration nap_of_thread{};  // Zero unless it is patient.
thread_local std::atomic<Instant>* thread_posted_at = nullptr;
thread_local const EventLoop* current_loop = nullptr;

void run_all(std::deque<Task>& tasks) {
  while (!tasks.empty()) {
    Task task = std::move(tasks.front());
    tasks.pop_front();
    task();
  }
}

}  // namespace

EventLoop::~EventLoop() { drop_tasks(); }

// Unlike the steady clock, this one runs on while the machine is suspended, as leases and deadlines must.
Instant EventLoop::now() const {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000));
}

std::int64_t EventLoop::wall_us() const { return std::chrono::system_clock::now().time_since_epoch() / 1us; }

std::uint64_t EventLoop::random() {
  if (random_pool_.empty()) {
    random_pool_.resize(512);
    const auto bytes = std::as_writable_bytes(std::span(random_pool_));
    TH_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(bytes.size())) == 1);
  }
  const std::uint64_t number = random_pool_.back();
  random_pool_.pop_back();
  return number;
}

bool EventLoop::is_current() const { return current_loop == this; }

void EventLoop::post(Task task) {
  inbox_.push(std::move(task));
  const bool is_patient = nap_of_thread != 0us;
  if (is_patient) {
    const Instant at = now();
    thread_posted_at->store(at, std::memory_order_relaxed);
    nap_until_.store(at + nap_of_thread, std::memory_order_relaxed);
  }
  if (!is_patient || rest_.load() == Rest::asleep) wake();
}

void EventLoop::post_patiently(Duration nap, std::atomic<Instant>& posted_at) {
  nap_of_thread = nap;
  thread_posted_at = &posted_at;
}

void EventLoop::hurry_patient_posts() {
  nap_until_.store({}, std::memory_order_relaxed);
  if (!inbox_.empty()) wake();
}

void EventLoop::wake() {
  if (rest_.load() != Rest::awake && rest_.exchange(Rest::awake) != Rest::awake) poller_.wake();
}

void EventLoop::hand_to(EventLoop& other, Task task) {
  if (&other == this) return task();
  auto handover = std::ranges::find(handovers_, &other, &Handover::to);
  if (handover == handovers_.end()) handover = handovers_.insert(handover, {.to = &other});
  handover->tasks.push_back(std::move(task));
}

void EventLoop::hand_over() {
  for (Handover& handover : handovers_) {
    if (handover.tasks.empty()) continue;
    handover.to->post([tasks = std::exchange(handover.tasks, {})]() mutable {
      for (Task& task : tasks) task();
    });
  }
}

void EventLoop::stop() {
  post([this] { stopped_ = true; });
}

void EventLoop::run() {
  const EventLoop* const outer = std::exchange(current_loop, this);
  last_look_ = now();
  finish_turn();
  for (stopped_ = false; !stopped_;) {
    const Instant heard_until = wait();
    poller_.dispatch();
    inbox_.move_to(posted_);
    run_all(posted_);
    while (timers_.next_due().value_or(Instant::max()) <= heard_until) timers_.pop()();
    finish_turn();
    last_look_ = std::max(last_look_, heard_until);
  }
  current_loop = outer;
}

// Returns a time by which whatever had arrived is among the ready descriptors.
Instant EventLoop::wait() {
  const Instant before = now();
  const Instant nap_until = nap_until_.load(std::memory_order_relaxed);
  const bool nap = nap_until > before || !reviews_.empty();
  const Instant due = std::min({nap_until > before ? nap_until : before + kLongestWait,
                                timers_.next_due().value_or(Instant::max()), review_by_});
  Duration timeout = std::max(due - before, 0us);
  // Set before the inbox is checked: a post() either is seen here or sees that the loop rests.
  if (timeout != 0us) rest_.store(nap ? Rest::napping : Rest::asleep);
  if (!inbox_.empty()) timeout = 0us;
  const Poller::Outcome outcome = poller_.wait(timeout);
  rest_.store(Rest::awake);
  if (timeout != 0us) rested_ += now() - before;
  if (outcome == Poller::Outcome::interrupted) return Instant::min();  // As after SIGCONT: nothing was looked at.
  return outcome == Poller::Outcome::timed_out ? before + timeout : before;
}

void EventLoop::finish_turn() {
  while (!end_of_turn_.empty() || !flushes_.empty()) {
    run_all(end_of_turn_);
    run_all(flushes_);
  }
  hand_over();
  review_by_ = Instant::max();
  std::erase_if(reviews_, [this](Review& review) {
    const std::optional<Instant> next = review(now());
    review_by_ = std::min(review_by_, next.value_or(Instant::max()));
    return !next;
  });
}

void EventLoop::drop_tasks() {
  reviews_.clear();
  // Destroying a task may add others.
  while (timers_.next_due() || !inbox_.empty() || !end_of_turn_.empty() || !flushes_.empty() || !handovers_.empty()) {
    while (timers_.next_due()) timers_.pop();
    inbox_.move_to(posted_);
    posted_.clear();
    std::exchange(end_of_turn_, {});
    std::exchange(flushes_, {});
    std::exchange(handovers_, {});
  }
}

}  // namespace th
