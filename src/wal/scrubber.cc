#include "wal/scrubber.h"

#include "base/background.h"
#include "base/check.h"
#include "base/limits.h"
#include "base/log.h"
#include "wal/segment_files.h"

namespace th::wal {

Scrubber::Scrubber(Env& env, const SegmentFiles& files, Fn<void(std::uint64_t)> on_damage)
    : env_(env), files_(files), on_damage_(std::move(on_damage)), timer_(env.loop) {
  timer_.start(env.limits.scrub_interval, [this] { begin_pass(); });
}

void Scrubber::begin_pass() {
  pass_began_ = env_.loop.now();
  const auto [first, last] = files_.live_segments();
  check(first, last);
}

void Scrubber::check(std::uint64_t segment, std::uint64_t last) {
  if (segment > last) {
    const Duration rest = std::max(pass_began_ + env_.limits.scrub_interval - env_.loop.now(), 0us);
    return timer_.start(rest, [this] { begin_pass(); });
  }
  if (!BackgroundWork::may_start())
    return timer_.start(BackgroundWork::kRetryDelay, [this, segment, last] { check(segment, last); });
  offload(env_, Pool::storage, in_the_background([&files = files_, segment] { return files.verify(segment); }),
          [this, segment, last](const Result<std::uint64_t>& size_bytes) {
            if (!size_bytes) {
              TH_PROBE("wal.scrub_found_damage");
              log::error("{}; the node makes checkpoints to do without that part of its log",
                         size_bytes.error().detail);
              on_damage_(segment);
            }
            const Duration pause(size_bytes.value_or(0) * 1'000'000 / env_.limits.scrub_bytes_per_s);
            timer_.start(pause, [this, segment, last] { check(segment + 1, last); });
          });
}

}  // namespace th::wal
