#include "cluster/restarts.h"

#include "base/limits.h"
#include "base/log.h"
#include "cluster/notes.h"

namespace th::cluster {
namespace {

constexpr const char* kPath = "restarts";
constexpr std::uint32_t kLeastStarts = 4;  // An operator who mends a node may need a few.
constexpr int kSteadyRunsPerPatience = 5;

}  // namespace

Restarts::Restarts(Env& env) : env_(env), timer_(env.loop) {
  const auto earlier = read_note<Streak>(env.boot_memory, kPath);
  keep({earlier.starts != 0 ? earlier.since_us : env.loop.wall_us(), earlier.starts + 1});
  if (looping()) log::warn("this node keeps restarting, so it counts as dead until it has run for a while");
  timer_.start(env.limits.replace_absent_after / kSteadyRunsPerPatience, [this] { keep({}); });
}

void Restarts::keep(Streak streak) { write_note(env_.boot_memory, kPath, streak_ = streak); }

bool Restarts::looping() const {
  const Duration span(env_.loop.wall_us() - streak_.since_us);
  return streak_.starts >= kLeastStarts && span >= env_.limits.replace_absent_after;
}

}  // namespace th::cluster
