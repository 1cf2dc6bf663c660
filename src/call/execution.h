#pragma once

#include <memory>

#include "base/memory_account.h"
#include "base/metrics.h"
#include "call/forecasts.h"
#include "call/gather.h"
#include "call/protocol.h"
#include "deploy/deployer.h"
#include "query/step.h"
#include "shard/run/scheduler.h"

namespace th {

// The parts of a node that calls run on.
struct CallParts {
  Env& env;
  Replicas& replicas;
  Cluster& cluster;
  Artifacts& artifacts;
  Waves& waves;
  Scheduler& guests;  // For handlers and reducers.
  Forecasts& forecasts;
  RoutesWithRounds& routes_with_rounds;
  prometheus::Counter& broken_assertions;
};

// One attempt at a call, on its coordinator:
//
//   resolve the route -> look the key up -> handler -> (scatter -> gather -> reducer)* -> publish
//
// A leader that keeps its term knows every floor raised before it accepted the call, so a later one does not disturb
// the call. One that is new or deposed cannot tell, and the call ends as kSuperseded if the floor is above its catalog.
//
// All its plans read the tables of one catalog, and one version of each partition. If a swap drops one of those tables
// meanwhile, or a version is lost, it starts again from the route.
// Only the partitions tell it of a swap, so an outcome that rests on a table which it has not read needs a fresh
// catalog.
//
// It keeps itself alive until its deadline at the latest. Loop thread only.
class Execution : public std::enable_shared_from_this<Execution> {
 public:
  // The result group's RaiseFloor when the call was accepted.
  struct Floor {
    std::uint64_t catalog_version = 0;
    Term known_in;  // This node's term as leader, or none if it may not have applied the latest floor yet.
  };
  struct Setup {
    CallId id;
    StartCall call;
    Instant deadline;
    Floor floor;
    Task on_leaderless;  // May be null. See Scatter::on_leaderless().
  };

  // The memory of a body that cannot be read again. Rows of a table are stored only under a key, as no purge would
  // reach them.
  using Unstored = std::optional<MemoryAccount::Lease>;

  Execution(CallParts& parts, Setup setup, Fn<void(CallOutcome, Unstored)> done);

  // `done` may be called from inside.
  void start();
  void cancel() {
    if (done_) finish(std::unexpected(cancelled_call()));
  }
  // Whether the key turned out to be free, so that it now belongs to this request.
  bool owns_key() const { return key_free_at_.has_value(); }

 private:
  // What a handler or reducer led to.
  struct Unkept {
    abi::Response response;
    bool has_id = true;  // Its caller is told the call's id, and so may ask for the receipt.
  };
  using Next = std::variant<abi::Response, Unkept, BoundPlan>;
  struct Handled {
    PublishOutcome stored;  // What a look-up before the handler found.
    LogIndex looked_at;     // It saw at least the entries up to this one.
    Result<Next> next;
    Duration took{};
    bool names_tables = true;  // Otherwise it is a query whose answer no table can change.
  };

  void resolve(bool catalog_is_fresh);
  void resolve_afresh();
  // Whether a query's answer or refusal may rest on what no partition has checked of this node's catalog.
  bool is_unchecked_query() const;
  // Goes on if a fresh catalog has the same tables, and otherwise starts again from the route.
  void confirm_tables(Task then);
  Result<> check_role();
  void match(std::shared_ptr<const Program> program);
  void begin(std::string route, std::uint32_t number, const abi::Budget& asked);
  void run_handler();
  Result<Next> start_query(const Allowance& allowed, bool& names_tables) const;
  Result<Next> bind_step(query::Step step, const Allowance& allowed) const;
  Result<Next> run_reducer(std::uint32_t stage, const query::Round* round, const abi::Reduction& input,
                           const Allowance& allowed) const;
  Result<abi::Decision> ask_handler(const Allowance& allowed) const;
  void replay();
  Allowance allowance() const;
  Result<Next> bind(const CallScope& scope, Result<abi::Decision> decided) const;
  void follow(Result<Next> next);
  // False if the call has to start over.
  bool pin_plan();
  Result<bool> has_read_pinned_versions();
  void unpin();
  void start_over(bool catalog_is_fresh);
  void await_swaps();
  void scatter(Scatter::Grouping grouping = Scatter::Grouping::stand_ins_apart);
  void gather();
  void on_plan_failed(Error error);
  void start_over_if_swapped(Error error);
  void merge(Fn<Result<Combiner::Step>()> compute, Done<Combiner::Step> then);
  void reduce(Bytes partial);
  void account_for_plan(Duration reducing);
  void answer(abi::Response response);
  void store_piece(abi::Response response, Pieces stored);
  Digest artifact() const;
  void publish(abi::Response response, std::optional<Pieces> pieces);
  void hand_over(Publish publication);
  void on_published(const Bytes& outcome, StoredResult proposed);
  // Ends the call if the result store had something to say.
  bool settle_from_store(PublishOutcome stored);
  void take_other_plan(const Error& error);
  void refuse(Error error);
  // Goes on if this node still leads the result group, and the call's catalog was not outdated when it began.
  void confirm(Fn<void(std::shared_ptr<const ResultStore>)> then);
  // Ends the call if the store has anything under its key.
  void look_up(std::shared_ptr<const ResultStore> results, Error if_none);
  void finish(Result<StoredResult> result);
  void on_deadline();
  std::shared_ptr<const ResultStore> store() const;
  std::uint32_t lap();

  // Wraps a callback so that it keeps this alive, and does nothing once the call has ended.
  template <class Then>
  auto guarded(Then then) {
    return [self = shared_from_this(), then = std::move(then)](auto&&... args) mutable {
      if (self->done_) then(std::forward<decltype(args)>(args)...);
    };
  }

  // Like offload(), within the route's share of the workers. Work that proves dear runs a second time.
  void run_guest(Scheduler::Place place, Fn<Handled(const Allowance&)> work, Fn<void(Handled)> then);

  CallParts& parts_;
  Env& env_;
  Setup setup_;
  Fn<void(CallOutcome, Unstored)> done_;  // Null once the call has ended.
  std::atomic<bool> has_ended_ = false;   // The same for workers.
  CallScope scope_;
  CallScope query_scope_;  // For workers: it has no version or program, which the loop changes between stages.
  std::optional<abi::Response> unkept_;  // What the caller gets in the place of the published response.
  CallOutcome outcome_;
  std::optional<LogIndex> key_free_at_;
  const char* doing_ = "loading the service";
  Instant lap_start_;
  Loop::TimerId deadline_timer_ = 0;

  bool trusts_catalog_ = false;              // Its tables have been current since the call came, or do not matter.
  std::vector<std::string> visited_tables_;  // Those that a query's stages have read in some partition.
  std::uint32_t plans_ = 0;
  BoundPlan plan_;
  Scatter::Grouping grouping_ = Scatter::Grouping::stand_ins_apart;
  Scatter::Replies replies_ = Scatter::Replies::usual;
  bool is_guess_ = true;              // The plan has not run again for its sketches.
  std::unique_ptr<Pinning> pinning_;  // Null for a call of one plan.
  std::unique_ptr<Scatter> scatter_;
  std::unique_ptr<Gather> gather_;
  std::optional<Handled> reduced_;  // By the task of the last merge.
  std::vector<PartitionReceipt> receipt_;
  MemoryAccount::Lease body_lease_;
};

}  // namespace th
