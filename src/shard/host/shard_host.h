#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "deploy/deployer.h"
#include "shard/host/composite_run.h"
#include "shard/host/kept_store.h"
#include "shard/host/order_runner.h"
#include "shard/host/pins.h"
#include "shard/host/reply_box.h"
#include "shard/run/reuse_comparison.h"

namespace prometheus {
class Counter;
}

namespace th {

// The host's side of a wave: one fence for all its partitions, then each order's function over those that passed.
// The fence starts after the wave arrived, and so after each of its calls was accepted. Loop thread only.
class ShardHost {
 public:
  ShardHost(Env& env, Bus& bus, Replicas& replicas, Artifacts& artifacts, Cluster& cluster);

  bool idle() const { return open_orders_ == 0; }

  // Takes what a wave holds for other hosts.
  class Forwarder {
   public:
    virtual ~Forwarder() = default;
    // Owes the box one report.
    virtual void forward(Order order, ReplyBox& box) = 0;
    virtual void forward(const Poll& poll, ReplyBox& box) = 0;
    virtual void withdraw(NodeId coordinator, AskId order) = 0;
    // Those whose deadlines are later.
    virtual void withdraw_all(NodeId coordinator, Instant beyond) = 0;
  };
  void set_forwarder(Forwarder& forwarder) { forwarder_ = &forwarder; }
  ReplyBox& box(NodeId coordinator);
  KeptStore& kept() { return kept_; }
  OrderRunner& runner() { return runner_; }
  Scheduler& scheduler() { return scheduler_; }

 private:
  // What a wave's fence found, and the versions taken after it.
  struct FencedWave;
  struct Accepted {
    NodeId coordinator;
    Instant arrived;
    Order order;
    Job job;
    std::shared_ptr<const FencedWave> wave;
    std::shared_ptr<MemoryAccount::Holder> call;
  };

  struct Open {
    Instant deadline;
    std::shared_ptr<std::atomic<bool>> withdrawn = std::make_shared<std::atomic<bool>>();
    bool is_orphaned = false;
  };

  void on_wave(NodeId from, Wave wave);
  void orphan_orders(NodeId coordinator);
  void fence(NodeId from, std::vector<Order> orders);
  void load_program(Accepted accepted);
  void run(Accepted accepted, std::shared_ptr<const Program> program);
  void record_load(const Report& report, const OrderRun::Outcome& outcome);
  void complete(Report& report, OrderRun::Outcome outcome, NodeId coordinator, Instant deadline, bool wants_details,
                std::uint64_t job, const std::shared_ptr<MemoryAccount::Holder>& call);
  Error explain_outgrown(Error error, const Report& report) const;
  bool stands_in(const Report& report) const;
  KeptStore::Origin origin_of(const Report& report, std::uint64_t job) const;
  void reply(NodeId coordinator, Report report, Instant deadline = Instant::max());

  Env& env_;
  Bus& bus_;
  Replicas& replicas_;
  Artifacts& artifacts_;
  Cluster& cluster_;
  LoadMeter& meter_;
  Scheduler scheduler_;
  KeptStore kept_;
  OrderRunner runner_;
  ReuseComparison comparison_;
  CompositeRunner composites_{env_, scheduler_, runner_, comparison_};
  Pins pins_{env_.loop};
  std::map<NodeId, ReplyBox> boxes_;
  Forwarder* forwarder_ = nullptr;
  std::size_t open_orders_ = 0;
  absl::flat_hash_map<std::pair<NodeId, AskId>, Open> open_;
  prometheus::Counter& waves_;
  prometheus::Counter& invocations_;
  prometheus::Counter& rows_;
  prometheus::Counter& worked_s_;
};

}  // namespace th
