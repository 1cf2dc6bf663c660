#pragma once

#include <deque>

#include "shard/kept_store.h"
#include "shard/protocol.h"
#include "shard/scheduler.h"

namespace th {

// What this host owes one coordinator. Finished replies leave together: once they are as many as the oldest wave asked
// for, or else after the wave's hold, so that a slow call does not keep back the rest. Loop thread only.
class ReplyBox {
 public:
  ReplyBox(Env& env, Bus& bus, Scheduler& scheduler, const KeptStore& kept, NodeId coordinator);

  void owe(std::size_t replies, Duration hold);
  void add(Report report);
  void add(Answer answer);
  // Rides with the replies, if any are owed.
  void add(Testimony testimony);

  Duration hold() const { return hold_; }

 private:
  Duration longest_silence() const;
  void paid_one();
  void flush_within(Duration delay);
  void flush();

  Env& env_;
  Bus& bus_;
  Scheduler& scheduler_;
  const KeptStore& kept_;
  const NodeId coordinator_;
  Replies ready_;
  std::deque<std::size_t> owed_;  // By wave.
  Duration hold_{};
  Timer timer_;
  Instant due_;
  bool flush_queued_ = false;
};

}  // namespace th
