#pragma once

#include "base/types.h"

namespace th {

// Spaces the large writes that enter through a node, so that a load takes what the calls leave of the hosts. A pure
// state machine.
//
// Hosts store rows at a higher priority than they scan, since every write waits for that. So a load at full speed would
// starve the calls, while its own delay showed nothing. The sign is therefore the calls' wait in the hosts' queues.
// While that is long, the load goes at its slowest. A bad spell also lengthens the usual pause, which otherwise
// shrinks to none, so that the bodies which have waited do not all come at once.
class BulkPace {
 public:
  explicit BulkPace(Duration long_wait) : long_wait_(long_wait) {}

  // A call has waited so long on some host.
  void note_wait(Duration wait, Instant now);
  bool may_start(Instant now) const;
  void start(std::size_t size_bytes, Instant now);

 private:
  bool calls_wait(Instant now) const;
  Duration usual_pause(Instant now) const;

  const Duration long_wait_;
  Instant waited_at_ = Instant::min();
  bool spell_has_slowed_ = false;
  Duration pause_{};  // For a mebibyte, as of `slowed_at_`.
  Instant slowed_at_;
  Instant started_at_ = Instant::min();  // These two are the last body's.
  std::size_t size_bytes_ = 0;
};

}  // namespace th
