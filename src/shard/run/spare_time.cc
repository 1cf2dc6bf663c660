#include "shard/run/spare_time.h"

#include "base/background.h"

namespace th {
namespace {

// Short beside a block's pass, and long beside a turn of the loop.
constexpr Duration kBetweenLooks = 1ms;

}  // namespace

SpareTime::SpareTime(Env& env, const Scheduler& scheduler)
    : env_(env),
      scheduler_(scheduler),
      timer_(env.loop),
      worked_s_(env.metrics.counter("spare_work_seconds_total", "Time with work under way that no call waits for")) {}

void SpareTime::run(Task work, Task done) {
  tasks_.emplace_back(std::move(work), std::move(done));
  if (tasks_.size() > 1) return;
  waits_since_ = env_.loop.now();
  look();
}

void SpareTime::look() {
  const Instant began = env_.loop.now();
  const bool has_turn = scheduler_.idle_workers() > 0 || began >= waits_since_ + kLongestWait;
  if (!has_turn || !BackgroundWork::may_start()) return timer_.start(kBetweenLooks, [this] { look(); });
  offload(env_, Pool::spare, in_the_background(std::move(tasks_.front().first)), [this, began] {
    worked_s_.Increment(std::chrono::duration<double>(env_.loop.now() - began).count());
    tasks_.front().second();
    tasks_.pop_front();
    waits_since_ = env_.loop.now();
    if (!tasks_.empty()) look();
  });
}

}  // namespace th
