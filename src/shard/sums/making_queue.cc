#include "shard/sums/making_queue.h"

#include "base/check.h"

namespace th::sums {
namespace {

// A scan of more rows, which takes about a millisecond, takes turns with the making of their sums.
constexpr std::uint64_t kMostUnmadeRows = 500'000;
// Of a scan that shares its core with calls and with the making.
constexpr std::uint64_t kScannedRowsInAMicrosecond = 100;
constexpr Duration kMakingGoesOnFor = 1s;
constexpr Duration kLongestPause = 200ms;
constexpr Duration kBetweenLooks = 20ms;
constexpr int kRestForEachScan = 4;

}  // namespace

bool MakingQueue::must_wait(std::uint64_t rows, bool is_coming, Instant deadline, Wait& wait) const {
  const Instant now = env_.loop.now();
  if (rows <= kMostUnmadeRows || (!is_coming && now >= shelf_.made_at() + kMakingGoesOnFor)) return false;
  const Duration scan(rows / kScannedRowsInAMicrosecond / env_.executor.width(Pool::scan));
  // A scan that cannot end in time would only hold up the making.
  if (!wait.scans_from) wait.scans_from = now + scan > deadline ? deadline : std::min(now + 2 * scan, deadline - scan);
  wait.deadline = deadline;
  wait.since_step = shelf_.led_steps();
  wait.since_completion = shelf_.completions();
  wait.lacked_blocks = rows / env_.limits.block_rows;
  return true;
}

void MakingQueue::add(const Wait& wait, Fn<void(Place)> go_on) {
  TH_PROBE("sums.order_waited");
  waiting_.push_back({wait, std::move(go_on)});
  if (!next_look_.pending()) next_look_.start(kBetweenLooks, [this] { look(); });
}

void MakingQueue::end_scan(Place place, Duration worked) {
  place.reset();
  if (!waiting_.empty())
    scans_rest_until_ = env_.loop.now() + kRestForEachScan * worked / env_.executor.width(Pool::scan);
}

bool MakingQueue::may_scan(const Wait& wait) const {
  const Instant now = env_.loop.now();
  return now >= wait.scans_from && now >= scans_rest_until_ &&
         2 * (place_.use_count() - 1) < env_.executor.width(Pool::scan);
}

void MakingQueue::look() {
  const Instant now = env_.loop.now();
  const Duration paused = now - shelf_.made_at();
  for (Waiting& each : std::exchange(waiting_, {})) {
    const std::uint64_t steps = shelf_.led_steps() - each.wait.since_step;
    const bool may_have_sums = steps >= each.wait.lacked_blocks || shelf_.completions() != each.wait.since_completion ||
                               (steps > 0 && paused > kLongestPause);
    if (may_have_sums || paused >= kMakingGoesOnFor || now >= each.wait.deadline) {
      each.go_on(nullptr);
    } else if (may_scan(each.wait)) {
      each.go_on(place_);
    } else {
      waiting_.push_back(std::move(each));
    }
  }
  if (!waiting_.empty()) next_look_.start(kBetweenLooks, [this] { look(); });
}

}  // namespace th::sums
