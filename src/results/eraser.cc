#include "results/eraser.h"

#include "base/limits.h"
#include "base/log.h"
#include "results/erasures.h"

namespace th {
namespace {

constexpr Duration kLeastRest = 10s;
constexpr int kRestForWork = 4;

}  // namespace

ResultEraser::ResultEraser(Env& env) : env_(env), timer_(env.loop) {
  timer_.start(kLeastRest, [this] { run(); });
}

void ResultEraser::run() {
  offload(
      env_, Pool::storage, [&store = env_.key_values] { return results::finish_erasures(store); },
      [this, began = env_.loop.now()](const Result<>& finished) {
        if (!finished) log::warn("erased results stay on the disk for now: {}", finished.error().detail);
        const Duration rest = std::min(kRestForWork * (env_.loop.now() - began), env_.limits.scrub_interval);
        timer_.start(std::max(rest, kLeastRest), [this] { run(); });
      });
}

}  // namespace th
