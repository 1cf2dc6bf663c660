#include "node/node.h"

#include "api/backup_protocol.h"
#include "archive/archiver.h"
#include "archive/standby/keeper.h"
#include "base/log.h"
#include "call/coordinator.h"
#include "call/relay.h"
#include "cluster/membership/level_keeper.h"
#include "ingest/sources/feeds.h"
#include "node/caretaker.h"
#include "node/door.h"
#include "node/result_scrubber.h"
#include "node/table_keeper.h"
#include "partition/write_ager.h"
#include "results/earlier_ranges.h"
#include "results/eraser.h"
#include "results/result_clock.h"
#include "shard/host/files_of_0_8.h"
#include "shard/host/shard_host.h"
#include "shard/sums/keeper_protocol.h"
#include "shard/sums/keeper_succession.h"
#include "shard/sums/top_auditor.h"

namespace th {
namespace {

constexpr Duration kDrainPoll = 20ms;
constexpr unsigned kDrainPolls = 100;
constexpr Duration kLongestWaitForAnswers = 17s;  // With the drain, within the 20 s that a stop may take.

// The replicated store: what must be recovered from the disk before anything is served.
struct Store {
  explicit Store(Env& env) : bus(env), partitions(env) {}

  Bus bus;
  sums::Ahead sums_ahead;
  PartitionStore partitions;
  std::unique_ptr<Replicas> replicas;
  std::unique_ptr<Cluster> cluster;
};

Result<std::unique_ptr<Store>> open_store(Env& env, ClusterOptions options) {
  TH_TRY(cluster::load_level(env));
  auto store = std::make_unique<Store>(env);
  auto make_machine = [&env, &partitions = store->partitions, &ahead = store->sums_ahead](
                          GroupId group, const std::string& folder,
                          std::shared_ptr<StateMachine::Host> host) -> std::shared_ptr<StateMachine> {
    switch (kind_of(group)) {
      case GroupKind::catalog:
        return make_catalog_machine(env, folder);
      case GroupKind::results:
        return std::make_shared<ResultStore>(env, group, folder, std::move(host));
      case GroupKind::partition:
        return partitions.make(folder, std::move(host),
                               std::bind_front(&sums::Ahead::make, &ahead, partition_of(group)));
    }
    std::unreachable();
  };
  if (const Result<> marked = results::mark_earlier_ranges(env.key_values); !marked)
    log::warn("results that left under an earlier release may stay on the disk: {}", marked.error().detail);
  TH_TRY(remove_caches_of_0_8(env.disk));
  store->replicas = TH_TRY(Replicas::open(env, store->bus, make_machine));
  store->cluster = TH_TRY(Cluster::open(env, store->bus, *store->replicas, std::move(options)));
  return store;
}

}  // namespace

struct Node::Parts {
  Env& env;
  std::unique_ptr<Store> store;
  ApiOptions api_options;
  std::function<void(NodeReport&)> inspect_machine;
  StoreOpener open_archive;
  archive::HeaderFetcher fetch_headers;

  Bus& bus = store->bus;
  Replicas& replicas = *store->replicas;
  Cluster& cluster = *store->cluster;
  ResultClock result_clock{env, replicas, [this](GroupId group) { return coordinator.oldest_running(group); }};
  ResultEraser result_eraser{env};
  ResultScrubber result_scrubber{env, cluster};
  WriteAger write_ager{env, replicas};
  TableKeeper table_keeper{env, replicas, cluster};
  Caretaker caretaker{env, bus, replicas, cluster};
  Artifacts artifacts{env, bus, cluster};
  Deployer deployer{env, bus, cluster, artifacts};
  sums::Demand demand{env};
  sums::MenuCopy menus{env, bus, replicas, cluster, demand};
  sums::Succession succession{env, artifacts, menus, sums_keeper};
  ShardHost shard_host{env, bus, replicas, artifacts, cluster};
  timeline::Cache& kept_partials = shard_host.runner().timelines().cache();
  MemoryAccount::Cache kept_partials_account{[this] { return kept_partials.size_bytes(); },
                                             [this](std::uint64_t size_bytes) { kept_partials.shrink_to(size_bytes); }};
  sums::Keeper sums_keeper{{env, replicas, cluster, artifacts, shard_host.scheduler(),
                            shard_host.runner().sums().shelf(), demand, menus, store->sums_ahead}};
  sums::TopAuditor auditor{env,
                           bus,
                           cluster,
                           artifacts,
                           shard_host.scheduler(),
                           menus,
                           std::bind_front(&sums::Keeper::version_of, &sums_keeper)};
  Waves waves{env, bus, cluster};
  Relay relay{env, waves, shard_host};
  Coordinator coordinator{env, bus, replicas, cluster, artifacts, waves};
  Calls calls{env, bus, cluster, artifacts, coordinator};
  archive::Archiver archiver{{env, bus, replicas, cluster}, deployer.blobs(), open_archive};
  archive::StandbyKeeper standby{{env, bus, replicas, cluster},
                                 deployer,
                                 std::bind_front(&archive::Archiver::open, &archiver),
                                 fetch_headers,
                                 [this](Done<Unheard> done) { api.purge(std::move(done)); }};
  Api api{env, bus, replicas, cluster, calls, deployer, archiver, standby, api_options};
  Door door{api};

  // Stored sums are made ahead of a change of leader and of a swap, and obey a purge.
  void keep_sums() {
    shard_host.runner().sums().attach(demand, [this] { return menus.menu(); });
    cluster.on_warmth([this](PartitionId each) { return sums_keeper.is_warm(each); });
    cluster.on_coming_partitions(
        [this](std::span<const PartitionId> partitions) { return sums_keeper.prepare_to_lead(partitions); });
    cluster.on_catalog([this, seen = cluster.catalog()]() mutable {
      const std::shared_ptr<const Catalog> before = std::exchange(seen, cluster.catalog());
      for (const auto& [name, table] : before->tables_and_stages()) {
        if (seen->find_table(name, table->id) == nullptr) succession.forget_stage(table->id);
      }
    });
    bus.serve<sums::PrepareSwap>([this](NodeId /*from*/, sums::PrepareSwap swap, Done<bool> reply) {
      const TableInfo* const stage = cluster.catalog()->find_table(swap.stage).second;
      reply(stage != nullptr && succession.prepare_swap(swap.table, *stage));
    });
    bus.serve<sums::PurgeSums>([this](NodeId /*from*/, sums::PurgeSums /*order*/, Done<bool> done) {
      sums_keeper.purge([done = std::move(done)](const Result<>& purged) mutable {
        purged ? done(true) : done(std::unexpected(purged.error()));
      });
    });
  }

  void await_answers(Instant deadline, Task done) {
    if (!door.owes_answers() || env.loop.now() >= deadline) return drain(kDrainPolls, std::move(done));
    env.loop.start_timer(
        kDrainPoll, [this, deadline, done = std::move(done)]() mutable { await_answers(deadline, std::move(done)); });
  }

  // Waits a little even when idle, for requests that were sent before the peers heard of the new leaders.
  void drain(unsigned polls_left, Task done) {
    env.loop.start_timer(kDrainPoll, [this, polls_left, done = std::move(done)]() mutable {
      if (polls_left == 0 || (shard_host.idle() && relay.idle() && coordinator.idle() && calls.idle())) return done();
      drain(polls_left - 1, std::move(done));
    });
  }
};

Result<std::unique_ptr<Node>> Node::open(Env& env, NodeOptions options) {
  auto store = TH_TRY(open_store(env, std::move(options.cluster)));
  return std::unique_ptr<Node>(new Node(std::unique_ptr<Parts>(new Parts{
      env, std::move(store), options.api, options.inspect_machine, options.open_store, options.fetch_headers})));
}

Node::Node(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {
  parts_->keep_sums();
  parts_->coordinator.on_host_queue(std::bind_front(&Api::note_host_queue, &parts_->api));
  parts_->cluster.on_inspection([this](NodeReport& report) {
    report.archive = parts_->archiver.report().or_else([this] { return parts_->standby.report(); });
    report.feeds = report_feeds(parts_->env, parts_->replicas, *parts_->cluster.catalog());
    report.calls = parts_->api.recent_calls();
    report.unloadable = parts_->artifacts.unloadable();
    report.doubts_results = parts_->caretaker.doubts_results();
    if (parts_->inspect_machine) parts_->inspect_machine(report);
  });
}
Node::~Node() = default;

HttpHandler& Node::http() { return parts_->door; }
Replicas& Node::replicas() { return parts_->replicas; }
Cluster& Node::cluster() { return parts_->cluster; }

void Node::prepare_to_stop(Task done) {
  parts_->door.stop_counting();
  const Instant deadline = parts_->env.loop.now() + kLongestWaitForAnswers;
  parts_->cluster.step_aside(
      [this, deadline, done = std::move(done)]() mutable { parts_->await_answers(deadline, std::move(done)); });
}

}  // namespace th
