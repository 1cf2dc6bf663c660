#include "os/loop/paced_poller.h"

namespace th {

void PacedPoller::pause_until(Instant end) {
  if (pause_.pending()) return;
  const Duration pause = std::min(end, looked_at_ + kLongestPause) - loop_.now();
  if (pause <= 0us) return;
  pause_.start(pause, [this] { on_ready(true, false); });
  watch(false);
}

void PacedPoller::on_ready(bool /*readable*/, bool /*writable*/) {
  looked_at_ = loop_.now();
  poller_.wait(0us);
  poller_.dispatch();
  watch(!pause_.pending());
}

}  // namespace th
