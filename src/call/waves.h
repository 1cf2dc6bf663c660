#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <vector>

#include "call/admission.h"
#include "cluster/router.h"
#include "shard/protocol.h"

namespace prometheus {
class Counter;
}

namespace th {

// Carries orders and questions to hosts and their replies back, in one message a host for all calls. A lone call
// leaves at once; under load waves are paced, so that messages do not grow with the call rate. Loop thread only.
class Waves {
 public:
  // Hears of its asks. `tag` is whatever it gave with the ask.
  class Asker {
   public:
    virtual ~Asker() = default;
    virtual void on_report(std::uint32_t /*tag*/, Report /*report*/) {}
    virtual void on_answer(std::uint32_t /*tag*/, Result<Bytes> /*answer*/) {}
    // The partitions that the host is needed for. If it is silent and one of them has a new leader, the ask is lost.
    virtual std::span<const PartitionId> partitions_of(std::uint32_t tag) const = 0;
    // No reply will be passed on.
    virtual void on_lost(std::uint32_t tag) = 0;
  };

  Waves(Env& env, Bus& bus, Router& router, Admission& admission);

  // These set the id. The asker hears once, unless it cancels, which it must do before it is destroyed.
  AskId order(NodeId node, Order order, Asker& asker, std::uint32_t tag);
  AskId question(NodeId node, Question question, Asker& asker, std::uint32_t tag);
  void cancel(AskId id);
  // Rides with a later wave.
  void release(KeptSource source);

  // Whether other calls are running, and so whether a wave is worth waiting for.
  void set_busy(bool busy) { busy_ = busy; }

 private:
  struct Host {
    Wave outbox;
    bool listed = false;  // In outgoing_.
    std::size_t open_asks = 0;
    Instant heard;  // Or when it came to owe a reply.

    // A cancelled ask may still be in the outbox, which only delays a suspicion until the next wave.
    bool owes_reply() const { return open_asks > outbox.orders.size() + outbox.questions.size(); }
  };
  struct Ask {
    NodeId host;
    Asker* asker;
    std::uint32_t tag;
  };

  AskId open_ask(NodeId node, Host& host, Asker& asker, std::uint32_t tag);
  std::optional<Ask> close_ask(AskId id, NodeId from);
  void list(NodeId node, Host& host);
  void schedule_wave();
  void send_wave();
  void on_replies(NodeId from, Replies replies);
  void watch();
  bool has_new_leader(const Ask& ask);
  void lose(const absl::flat_hash_set<NodeId>& hosts, Fn<bool(const Ask&)> lost);

  Env& env_;
  Bus& bus_;
  Router& router_;
  Admission& admission_;
  AskId last_id_;  // Starts at random, so that a reply to an earlier run of this node matches nothing.
  absl::flat_hash_map<AskId, Ask> asks_;
  std::unordered_map<NodeId, Host> hosts_;
  std::vector<NodeId> outgoing_;
  bool busy_ = false;
  bool wave_scheduled_ = false;
  Instant next_wave_;
  Timer wave_timer_;
  Timer watch_timer_;
  prometheus::Counter& waves_;
  prometheus::Counter& lost_;
};

}  // namespace th
