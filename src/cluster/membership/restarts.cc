#include "cluster/membership/restarts.h"

#include <algorithm>

#include "base/limits.h"
#include "base/log.h"
#include "cluster/routing/notes.h"

namespace th::cluster {
namespace {

constexpr const char* kPath = "restarts";
constexpr std::uint32_t kLeastStarts = 4;  // An operator who mends a node may need a few.
constexpr int kSteadyRunsPerPatience = 5;
constexpr Duration kTick = 1s;

}  // namespace

Restarts::Restarts(Env& env)
    : env_(env), streak_(read_note<Streak>(env.boot_memory, kPath)), tick_(env.loop), steady_(env.loop) {
  ++streak_.starts;
  const Duration steady_run = env.limits.replace_absent_after / kSteadyRunsPerPatience;
  // A pause counts for no more than a steady run, since the time of day may have stepped in it.
  if (!std::exchange(streak_.was_stopped, false) && streak_.starts > 1)
    streak_.spent_us += std::clamp(env.loop.wall_us() - streak_.until_wall_us, std::int64_t{0}, steady_run.count());
  count_tick();
  if (looping()) log::warn("this node keeps restarting, so it counts as dead until it has run for a while");
  steady_.start(steady_run, [this] {
    tick_.cancel();
    write_note(env_.boot_memory, kPath, streak_ = {});
  });
}

void Restarts::note_stop() {
  streak_.was_stopped = true;
  write_note(env_.boot_memory, kPath, streak_);
}

void Restarts::count_tick() {
  streak_.spent_us += kTick.count();
  streak_.until_wall_us = env_.loop.wall_us() + kTick.count();
  write_note(env_.boot_memory, kPath, streak_);
  tick_.start(kTick, [this] { count_tick(); });
}

bool Restarts::looping() const {
  return streak_.starts >= kLeastStarts && Duration(streak_.spent_us) >= env_.limits.replace_absent_after;
}

}  // namespace th::cluster
