#pragma once

#include <deque>

#include "shard/host/kept_store.h"
#include "shard/host/reply_stream.h"
#include "shard/run/protocol.h"
#include "shard/run/scheduler.h"

namespace th {

// What this host owes one coordinator. Finished replies leave together: once they are as many as the oldest wave asked
// for, or else after the wave's hold, so that a slow call does not keep back the rest. A large reply leaves by itself,
// in pieces, or becomes a refusal if there is no room for it. Loop thread only.
class ReplyBox {
 public:
  ReplyBox(Env& env, Bus& bus, Scheduler& scheduler, const KeptStore& kept, NodeId coordinator);

  void owe(std::size_t replies, Duration hold);
  // Nobody waits for the reply after `deadline`.
  void add(Report report, Instant deadline);
  void add(Answer answer, Instant deadline);
  // Rides with the replies, if any are owed.
  void add(Testimony testimony);
  NodeId coordinator() const { return coordinator_; }

  Duration hold() const { return hold_; }

 private:
  Duration longest_silence() const;
  void paid_one(std::size_t ready_bytes);
  void flush_within(Duration delay);
  void flush();

  Env& env_;
  Bus& bus_;
  Scheduler& scheduler_;
  const KeptStore& kept_;
  const NodeId coordinator_;
  ReplyStream stream_;
  Replies ready_;
  std::vector<Instant> ready_since_;  // By report.
  std::size_t ready_bytes_ = 0;
  std::deque<std::size_t> owed_;  // By wave.
  Duration hold_{};
  Timer timer_;
  Instant due_;
  bool flush_queued_ = false;
};

}  // namespace th
