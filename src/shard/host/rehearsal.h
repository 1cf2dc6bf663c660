#pragma once

#include <deque>
#include <list>

#include "deploy/artifacts.h"
#include "shard/host/order_runner.h"
#include "shard/tree/keeper.h"

namespace th {

// Asks a host for a sample of its next orders, which favours the cheap ones. It gives none if it has little to do.
struct AskOrders {
  static constexpr MessageKind kKind{320, Lane::bulk};
  struct Sample {
    Job job;
    Targets targets;  // Empty if the order has no keys.
    std::uint32_t sources = 0;
    std::int64_t worked_us = 0;
  };
  struct Reply {
    std::vector<Sample> samples;
    std::int64_t span_us = 0;  // In which they came.
  };
  std::vector<PartitionId> partitions;  // Ascending. Keys of other partitions are left out.
};

// Keeps this node ready to lead what it does not, by running a sample of the leaders' orders on its own replicas and
// dropping the outcomes. Whatever those orders need in memory is then there, of whichever cache. Loop thread only.
//
// Some caches belong to the exact set of partitions that an order names. So each *role* is such a set: what this node
// would inherit from one leader, which coordinators keep apart from its own, or all that it is about to lead. Before a
// deploy goes live, it also runs its own orders with the new artifact.
class Rehearsal {
 public:
  using Done = Fn<void(OrderRun::Outcome)>;

  Rehearsal(Env& env, Bus& bus, Replicas& replicas, Artifacts& artifacts, Cluster& cluster, Scheduler& scheduler,
            OrderRunner& runner, slices::Keeper& keeper);

  // For each real order. Returns what to call with its outcome.
  Done watch(const OrderRun::Setup& setup, Done done);

  // Call it again and again with all that this node is about to lead, ascending. Returns whether to wait.
  bool prepare_to_lead(std::span<const PartitionId> partitions);
  // False while a role with this partition has yet to be learnt.
  bool is_warm(PartitionId partition) const;

 private:
  struct Deploy {
    Digest live;
    Digest next;
    Artifacts::Prepared done;  // Null once it was called.
  };
  struct Role {
    std::vector<PartitionId> partitions;
    Instant began;
    std::vector<AskOrders::Sample> samples;  // Yet to be run, from the back.
    Duration span_of_each{};                 // Of the leader's time.
    Instant ask_at;                          // Instant::max() while it asks.
    std::size_t asks = 0;
    bool is_quiet = false;   // The last leader that was asked had none to give.
    Duration span{};         // That its orders so far stand for.
    std::size_t visits = 0;  // Of a partition, by those.
    Duration excess{};       // By how much they have lately taken longer than on the leader, fading over kSpanToLearn.
    bool has_caught_up = false;
    std::unique_ptr<Deploy> deploy;  // May be null.
  };
  using RolePtr = std::shared_ptr<Role>;

  struct Request {
    AskOrders ask;
    th::Done<AskOrders::Reply> reply;
    Instant came;
    std::vector<AskOrders::Sample> samples;
    std::size_t order_bytes = 0;
    Loop::TimerId timer = 0;
  };

  void serve(AskOrders ask, th::Done<AskOrders::Reply> reply);
  bool gets_many_orders() const;
  bool is_drawn(Duration worked);
  void offer(const AskOrders::Sample& sample, std::size_t order_bytes);

  void follow(const Catalog& catalog);
  void prepare_deploy(const Digest& live, const Digest& next, Artifacts::Prepared done);
  void review_deploys();
  bool is_learnt(const Role& role) const;
  bool is_learnt_on_the_spot(const Role& role) const;
  bool leads_any(std::span<const PartitionId> partitions) const;
  bool has_time_to_spare();
  std::vector<RolePtr> open_roles() const;
  void step();
  void ask(const RolePtr& role);
  void run_next(const RolePtr& role);
  std::optional<OrderRun::Setup> set_up(const Role& role, AskOrders::Sample sample) const;
  int percent_for(const Role& role) const;

  Env& env_;
  Bus& bus_;
  Replicas& replicas_;
  Artifacts& artifacts_;
  Scheduler& scheduler_;
  OrderRunner& runner_;
  slices::Keeper& keeper_;

  // As a leader.
  std::deque<Instant> arrivals_;  // Of the last orders.
  std::list<Request> requests_;
  Duration summed_work_{};  // Of the last orders, fading.

  // As a follower.
  std::vector<PartitionId> held_;
  std::vector<RolePtr> inherited_;
  RolePtr coming_;  // May be null.
  std::vector<RolePtr> deploys_;
  bool in_turn_ = false;
  Instant turn_began_;
  Duration turn_cost_{};
  Instant rests_until_;
  Timer timer_;
  Instant looked_at_;
  Duration busy_then_{};
  Duration rested_then_{};  // By the loop.
  bool has_time_ = true;
  prometheus::Counter& rehearsed_;
};

}  // namespace th
