#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <vector>

#include "call/ask_table.h"
#include "call/paths.h"
#include "call/trail.h"
#include "call/witnesses.h"
#include "cluster/cluster.h"
#include "shard/host/reply_stream.h"

namespace prometheus {
class Counter;
}

namespace th {

// Carries orders and questions to hosts and their replies back, in one message a host for all calls. Loop thread only.
//
// A lone call leaves at once. Under load one wave is in flight: the next leaves when four nodes in five have answered
// half of their asks. So the fuller the hosts are, the fewer messages take their time, and neither a slow host nor a
// dear call among cheap ones delays the next wave.
class Waves {
 public:
  // Hears of its asks. `tag` is whatever it gave with the ask.
  class Asker {
   public:
    virtual ~Asker() = default;
    // As the order leaves. It must not call the waves.
    virtual Order order_of(std::uint32_t /*tag*/) { return {}; }
    // It has to release the report's kept tallies.
    virtual void on_report(std::uint32_t /*tag*/, std::shared_ptr<Report> /*report*/) {}
    // The order is about to leave, or its report to come.
    virtual void prefetch(std::uint32_t /*tag*/) const {}
    virtual void on_answer(std::uint32_t /*tag*/, Result<Bytes> /*answer*/) {}
    // The partitions that a host was asked for directly. If it is silent and one of them has a new leader, the ask is
    // lost. An ask without any, to or from a relay, is lost after the hold and Limits::suspect_after of silence, and
    // tried another way.
    virtual std::span<const PartitionId> partitions_of(std::uint32_t /*tag*/) const { return {}; }
    // Whether a partition of an ask to or by a relay has a new leader. A silent node is then given up sooner.
    virtual bool has_moved(std::uint32_t /*tag*/) const { return false; }
    // Whether its orders may do without a round, if their wave gets a poll.
    virtual bool takes_witnesses() const { return false; }
    // At each look, while the node of such an ask is silent.
    virtual void on_silence(std::uint32_t /*tag*/) {}
    // No reply will be passed on.
    virtual void on_lost(std::uint32_t tag) = 0;
  };

  Waves(Env& env, Bus& bus, Cluster& cluster);

  Paths& paths() { return paths_; }
  Router& router() { return router_; }
  Breaks& breaks() { return breaks_; }
  // For other coordinators.
  void on_testimony(Fn<void(Testimony)> listener) { testimony_listener_ = std::move(listener); }

  // These give the id. The asker hears once, unless it cancels, which it must do before it is destroyed.
  // An order is made only as it leaves, so that it is encoded and freed while it is in the cache. It becomes
  // `witnessed` if its wave gets a poll and its asker takes witnesses. Its report then waits for them.
  AskId order(NodeId node, std::size_t legs, Asker& asker, std::uint32_t tag);
  AskId question(NodeId node, Question question, Asker& asker, std::uint32_t tag);
  // Has `when` set as the next wave leaves, unless it is gone by then.
  void tell_departure(std::weak_ptr<Instant> when) { departures_.push_back(std::move(when)); }
  // Until the next wave may leave, however quick the hosts are.
  Duration rest_of_gap() const { return in_flight_.next_earliest - env_.loop.now(); }
  void cancel(AskId id);
  // Cancels an order, and spares its host the rest of the work unless the deadline will.
  void withdraw(AskId id, Instant deadline);
  // The next wave has a call that has lost time already, and so does not wait for the last one.
  void hurry();
  void poll(NodeId node, Poll poll);
  // Leaves with the next wave.
  void release(KeptSource source);
  // Waits a while for a wave that goes to its host anyway, as in a relay's next turn, unless that host is crowded.
  void release_in_passing(KeptSource source);
  void unpin_in_passing(NodeId node, PinId id);

  // Whether other calls are running, and so whether a wave is worth waiting for.
  void set_busy(bool busy) { busy_ = busy; }
  // Lets the hosts of the next wave hold their replies for this long, as the node that it is relayed for does.
  void hold_replies(Duration hold) { least_hold_ = std::max(least_hold_, hold); }

 private:
  struct Host {
    std::vector<AskId> orders;  // For the next wave.
    bool listed = false;        // In outgoing_.
    std::int64_t legs = 0;      // The most of any order in the outbox.
    std::size_t open_asks = 0;
    std::size_t unsent_asks = 0;
    std::size_t awaited = 0;                         // Answers to the last wave, before the next may leave.
    Instant heard;                                   // Or when it came to owe a reply.
    Instant mistrusted_until = Instant::min();       // For having been silent, or having a queue.
    Instant lacks_witnesses_until = Instant::min();  // Since a report has failed for want of them.
    Wave outbox;                                     // But for its orders.
    std::vector<PinId> unpins;
    Instant releases_since;
    bool crowded = false;
    ReplyAssembly arriving;

    bool has_releases() const { return !outbox.releases.empty() || !unpins.empty(); }
    bool owes_reply() const { return open_asks > unsent_asks; }
  };
  struct Ask {
    NodeId host;
    std::uint32_t tag = 0;
    Host* owed_by = nullptr;  // Null while its report waits for the witnesses.
    Asker* asker = nullptr;   // Null if it has been cancelled during that wait.
    Witnesses::Opened poll;
  };
  // Of one wave.
  struct Polls {
    Witnesses::Opened direct;
    Witnesses::Opened relayed;
  };

  // The last wave.
  struct InFlight {
    AskId after;              // Its asks are those above this,
    AskId last;               // up to this.
    std::size_t awaited = 0;  // Hosts.
    Instant sent;
    Instant next_earliest;
    Instant next_latest;

    Instant next_wave() const { return awaited > 0 ? next_latest : next_earliest; }
  };

  AskId open_ask(NodeId node, Host& host, Asker& asker, std::uint32_t tag);
  std::optional<Ask> close_ask(AskId id, NodeId from);
  void list(NodeId node, Host& host);
  void schedule_wave();
  void note_closed(AskId id, Host& host);
  Witnesses::Opened add_relayed_poll(std::int64_t reached);
  Witnesses::Opened add_direct_poll(std::int64_t reached);
  bool has_witnesses(const Host& host, const Order& order) const;
  void send(NodeId node, Host& host, const Polls& polls);
  void send_wave();
  void await_a_wave(Host& host);
  void send_old_releases();
  void on_report(NodeId from, Report& report, Instant now);
  void review_witnessed();
  void on_witnessed(std::shared_ptr<Report> report, bool passed);
  void on_replies(NodeId from, Replies replies);
  void watch();
  bool has_moved(const Ask& ask) const;
  bool is_hopeless(const Ask& ask, Duration silence);
  std::vector<AskId> asks_of(const absl::flat_hash_set<NodeId>& hosts) const;
  void take_back_moved(const absl::flat_hash_set<NodeId>& hosts);
  void lose(const absl::flat_hash_set<NodeId>& hosts, Fn<bool(const Ask&)> lost);

  Env& env_;
  Bus& bus_;
  Router& router_;
  Proposer& proposer_;
  Breaks breaks_;  // It hears of a reset before any asker does.
  Paths paths_;
  Witnesses witnesses_;
  Fn<void(Testimony)> testimony_listener_;
  AskTable<Ask> asks_;  // Ids start at random, so that a reply to an earlier run of this node matches nothing.
  std::vector<std::pair<std::shared_ptr<Report>, bool>> judged_;  // By the witnesses: whether each has passed.
  std::vector<Order> leaving_;                                    // Only its room is kept.
  std::unordered_map<NodeId, Host> hosts_;
  std::vector<NodeId> outgoing_;
  std::vector<std::weak_ptr<Instant>> departures_;
  bool busy_ = false;
  bool wave_scheduled_ = false;
  InFlight in_flight_;
  Duration hold_{};  // Of the last wave.
  Duration least_hold_{};
  Timer wave_timer_;
  Timer watch_timer_;
  Instant found_silence_at_;  // A new leader is then acted on at once.
  Instant leader_changed_at_;
  Timer release_timer_;
  prometheus::Counter& waves_;
  prometheus::Counter& lost_;
};

}  // namespace th
