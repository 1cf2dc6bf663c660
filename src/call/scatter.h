#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <deque>
#include <memory>
#include <set>

#include "base/memory_account.h"
#include "call/bound_plan.h"
#include "call/call.h"
#include "call/gate.h"
#include "call/pinning.h"
#include "call/prefetch.h"
#include "call/waves.h"

namespace th {

// Fills a plan's gate: asks each partition's leader, and asks again for only those that are still missing.
// Loop thread only.
class Scatter final : Waves::Asker {
 public:
  // One order and, once the gate has taken it, its reply.
  struct Part {
    NodeId host;                       // Or relay.
    std::uint32_t first_position = 0;  // In positions_.
    absl::InlinedVector<PartitionId, 6> partitions;
    std::vector<Leg> legs;
    AskId ask;  // While it is out.
    Instant asked;
    std::shared_ptr<const Report> report;

    std::span<const PartitionId> led_partitions() const {
      return legs.empty() ? std::span(partitions) : std::span<const PartitionId>();
    }
  };

  // Which partitions share an order, and so a merge on their host. They are tried in this order.
  enum class Grouping : std::uint8_t {
    stand_ins_apart,  // Those of one leader, but what it has inherited goes apart if that keeps its caches of use.
    by_leader,
    as_planned,  // Those that also have the same preferred leader. No merge is then larger than in a healthy cluster.
    in_small_shares,   // A few of one leader, for when the preferred leaders have changed for a node that is away.
    as_on_more_hosts,  // Fewer still, for a ranking whose merge on one host passes a cap.
  };

  // Hosts size a first reply by estimates. A brief one has next to no rows, which all come in later steps.
  enum class Replies : std::uint8_t { usual, brief };

  // Calls `done` when the gate is full or the plan has failed, and again after each evict(). Never from a method that
  // the owner called, and as the last thing that it does. The scope, the plan and the pinning, which may
  // be null, outlive it.
  Scatter(Env& env, Router& router, Waves& waves, const CallScope& scope, const BoundPlan& plan, Pinning* pinning,
          Instant deadline, Grouping grouping, Replies replies, Done<> done);
  ~Scatter() override;

  // The listener hears once if some partition has been asked for in vain for longer than a failover takes.
  void on_leaderless(Task listener) { on_leaderless_ = std::move(listener); }

  const std::deque<Part>& parts() const { return parts_; }
  const std::vector<PartitionId>& partitions() const { return plan_.targets.partitions; }
  // Drops a taken reply whose kept tallies are gone, and asks for its partitions again.
  void evict(std::uint32_t number);
  // Once the replies have been merged. Freeing hundreds of them is then left to a worker.
  void discard_replies();

  // Whether any partition was asked for twice. There may then be more replies than hosts, with the same keys in each.
  bool asked_again() const { return !refused_.empty(); }
  // Whether any partition was asked for from another node than its preferred leader.
  bool has_stand_ins() const { return !stood_in_for_.empty(); }
  // Whether a data node is absent, dead or being drained.
  bool lacks_a_host() const;
  // Whether that holds, or a node is to lead more than an even share, as just after another has come back.
  bool has_large_shares() const;
  // Whether there are stand-ins, a host is lacking, or hosts were asked directly for want of a relay.
  bool is_disturbed() const { return has_stand_ins() || lacks_a_host() || lacked_a_relay_; }
  // The replies so far would take at least this much in a healthy cluster.
  std::uint64_t least_bytes_as_planned() const;
  // Whether the plan failed with the error of a host or relay.
  bool failed_on_host() const { return failed_on_host_; }
  // Whether that error came through a relay, whose own merge may be the cause.
  bool failed_through_relay() const { return failed_through_relay_; }

  // Why the gate is not full, for the caller whose deadline has come.
  Error explain_wait() const;
  const FanOutTiming& timing() const { return timing_; }
  NodeId last_host() const { return last_host_; }
  std::uint64_t network_bytes() const { return other_bytes_ + received_bytes_; }

 private:
  void ask(std::span<const std::uint32_t> positions, Paths::Prefer prefer);
  void ask_in_small_shares(std::span<const std::uint32_t> positions, Paths::Prefer prefer);
  void ask_together(std::span<const std::uint32_t> positions, Paths::Prefer prefer);
  std::size_t data_nodes() const;
  NodeId preferred_leader(PartitionId partition) const;
  bool awaits_new_leaders() const;
  std::uint32_t position_of(PartitionId partition) const;
  void note_loss(const Part& part);
  Result<bool> may_ask_again();
  void ask_waiting();
  void ask_for_rest(const Part& part);
  void ask_again_later(std::span<const PartitionId> partitions, NodeId failed_host, Paths::Prefer prefer);
  Result<> take(Part& part, std::shared_ptr<Report> offered);
  void time(const Report& taken);

  Order order_of(std::uint32_t tag) override;
  void on_report(std::uint32_t tag, std::shared_ptr<Report> report) override;
  void prefetch(std::uint32_t tag) const override { prefetch_all(parts_[tag]); }
  void on_lost(std::uint32_t tag) override;
  std::span<const PartitionId> partitions_of(std::uint32_t tag) const override { return parts_[tag].led_partitions(); }
  bool takes_witnesses() const override { return retries_ == 0; }
  bool has_moved(std::uint32_t tag) const override;

  Env& env_;
  Router& router_;
  Waves& waves_;
  const CallScope& scope_;
  const BoundPlan& plan_;
  Pinning* const pinning_;
  const Instant deadline_;
  const Grouping grouping_;
  Done<> done_;
  Task on_leaderless_;  // May be null.
  Gate gate_;
  std::deque<Part> parts_;
  std::vector<std::uint32_t> positions_;  // In the targets, part by part. Only if there are keys.
  std::uint32_t sources_;
  std::array<std::vector<std::uint32_t>, 2> waiting_;  // By Paths::Prefer: positions in the targets, to ask again.
  std::vector<bool> refused_;                          // By position: whether it ever had to wait. Sized on first use.
  std::vector<Trail> trails_;  // By position, of the leaders that have not answered. Sized on first use.
  Timer retry_timer_;
  unsigned retries_ = 0;
  NodeId last_host_;
  const Instant began_;
  const std::shared_ptr<Instant> departed_;  // Of the wave with its first orders.
  std::size_t first_orders_ = 0;
  std::size_t taken_ = 0;
  std::uint64_t worked_us_ = 0;
  FanOutTiming timing_;
  std::uint64_t other_bytes_ = 0;  // Sent, or passed between relays and their hosts.
  std::uint64_t received_bytes_ = 0;
  MemoryAccount::Lease lease_;  // For those.
  bool failed_on_host_ = false;
  bool failed_through_relay_ = false;
  bool lacked_a_relay_ = false;
  std::set<NodeId> stood_in_for_;  // Preferred leaders.
};

}  // namespace th
