#include "cluster/restarts.h"

#include "base/limits.h"
#include "base/log.h"
#include "cluster/notes.h"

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
  count_tick();
  if (looping()) log::warn("this node keeps restarting, so it counts as dead until it has run for a while");
  steady_.start(env.limits.replace_absent_after / kSteadyRunsPerPatience, [this] {
    tick_.cancel();
    write_note(env_.boot_memory, kPath, streak_ = {});
  });
}

// Only time that the node has run counts, since the time of day may step between its runs.
void Restarts::count_tick() {
  ++streak_.ticks;
  write_note(env_.boot_memory, kPath, streak_);
  tick_.start(kTick, [this] { count_tick(); });
}

bool Restarts::looping() const {
  return streak_.starts >= kLeastStarts && kTick * streak_.ticks >= env_.limits.replace_absent_after;
}

}  // namespace th::cluster
