#pragma once

#include <gtest/gtest.h>

#include <algorithm>

#include "base/contains.h"
#include "cluster/cluster.h"
#include "cluster/status/diagnosis.h"
#include "fake/world.h"
#include "partition/partition.h"

namespace th::cluster {

// Stands in for partitions and result groups: it keeps its commands, and echoes each.
class EchoMachine final : public StateMachine {
 public:
  Result<> restore(const Checkpoint& checkpoint) override {
    commands = checkpoint.meta.empty() ? std::vector<Bytes>() : TH_TRY(decode<std::vector<Bytes>>(checkpoint.meta));
    applied_ = checkpoint.index;
    return {};
  }
  Result<std::vector<Bytes>> apply(std::span<const Command> entries) override {
    std::vector<Bytes> outcomes;
    for (const Command& entry : entries) {
      if (!entry.bytes.empty()) commands.emplace_back(entry.bytes);
      outcomes.emplace_back(entry.bytes);
      applied_ = entry.index;
    }
    return outcomes;
  }
  Fn<Result<Checkpoint>()> freeze(Purpose /*purpose*/) override {
    return [checkpoint = Checkpoint{.index = applied_, .meta = encode(commands)}] { return checkpoint; };
  }
  Bytes heat() const override { return hot; }
  void warm(std::string_view heat) override { hot = heat; }

  std::vector<Bytes> commands;
  Bytes hot = "a little";

 private:
  LogIndex applied_;
};

// Simulated nodes with real Replicas and Cluster. The first three are the seeds.
class TestBed {
 public:
  explicit TestBed(std::uint64_t seed = 1) : world(seed) {
    world.net().needs_addresses = true;
    if (std::getenv("TH_LOG") != nullptr) world.print_log();  // NOLINT(concurrency-mt-unsafe)
  }

  fake::World world;
  std::uint32_t zones = 1;
  bool real_partitions = false;
  std::vector<std::uint32_t> gateways;
  std::vector<std::uint32_t> seeds{1, 2, 3};

  fake::Host& host(std::uint32_t id) { return world.host(NodeId(id)); }
  Loop& loop(std::uint32_t id) { return *nodes_.at(id).loop; }
  Cluster& cluster(std::uint32_t id) { return *nodes_.at(id).cluster; }
  Replicas& replicas(std::uint32_t id) { return *nodes_.at(id).replicas; }
  const Catalog& catalog(std::uint32_t id = 0) { return *cluster(id != 0 ? id : running().front()).catalog(); }

  void boot(std::uint32_t id) {
    Env& env = host(id).boot();
    Bus& bus = host(id).make<Bus>(env);
    PartitionStore* store = real_partitions ? &host(id).make<PartitionStore>(env) : nullptr;
    auto make = [&env, store](GroupId group, const std::string& folder,
                              const auto& owner) -> std::shared_ptr<StateMachine> {
      if (store != nullptr && kind_of(group) == GroupKind::partition) return store->make(folder, owner);
      return group == kCatalogGroup ? make_catalog_machine(env, folder) : std::make_shared<EchoMachine>();
    };
    Replicas& replicas = host(id).keep(Replicas::open(env, bus, make).value());
    ClusterOptions options{.profile = {.address = fake::Net::address_of(NodeId(id)),
                                       .zone = std::to_string(id % zones),
                                       .role = contains(gateways, id) ? NodeRole::gateway : NodeRole::data}};
    for (const std::uint32_t seed : seeds) options.seeds.push_back(fake::Net::address_of(NodeId(seed)));
    nodes_[id] = {&env.loop, &replicas, &host(id).keep(Cluster::open(env, bus, replicas, options).value())};
  }
  void boot(std::uint32_t first, std::uint32_t last) {
    for (std::uint32_t id = first; id <= last; ++id) boot(id);
  }

  std::vector<std::uint32_t> running() {
    std::vector<std::uint32_t> ids;
    for (const auto& [id, node] : nodes_) {
      if (host(id).up() && !host(id).paused()) ids.push_back(id);
    }
    return ids;
  }

  Result<> form(std::uint32_t at, const Formation& formation) {
    return world.await<Result<>>([&](auto done) { cluster(at).form(formation, done); });
  }
  // Boots, forms and waits until all is in place.
  testing::AssertionResult start(std::uint32_t nodes, std::uint32_t partitions, std::uint32_t replicas = 3) {
    boot(1, nodes);
    if (const Result<> formed = form(nodes, {nodes, partitions, replicas}); !formed) {
      return testing::AssertionFailure() << formed.error().detail;
    }
    return settle();
  }

  Result<> change(std::uint32_t at, const CatalogChange& asked) {
    const auto changed = world.await<Result<Unheard>>([&](auto done) { cluster(at).change(asked, done); });
    return changed ? Result<>() : std::unexpected(changed.error());
  }
  std::vector<Result<Bytes>> submit(std::uint32_t at, std::vector<Proposal> proposals, Duration timeout = 5s) {
    return world.await<std::vector<Result<Bytes>>>(
        [&](auto done) { cluster(at).proposer().submit(std::move(proposals), timeout, done); });
  }
  // True if every partition applied the command.
  bool write_everywhere(std::uint32_t at, const Bytes& command) {
    std::vector<Proposal> proposals;
    for (PartitionId id; id.value < catalog(at).partitions; id = id.next())
      proposals.push_back({group_of(id), command});
    return std::ranges::all_of(submit(at, proposals),
                               [&](const auto& outcome) { return outcome && *outcome == command; });
  }
  // Of the running replicas of all partitions, how many have applied the command.
  std::size_t copies_of(const Bytes& command) {
    std::size_t copies = 0;
    for (const std::uint32_t id : running()) {
      for (const GroupId group : replicas(id).groups()) {
        const auto machine = std::dynamic_pointer_cast<EchoMachine>(replicas(id).machine(group));
        copies += machine && contains(machine->commands, command) ? 1 : 0;
      }
    }
    return copies;
  }

  // Zero if there is none.
  std::uint32_t leader_of(GroupId group) {
    for (const std::uint32_t id : running()) {
      if (replicas(id).leads(group)) return id;
    }
    return 0;
  }
  std::size_t led_by(std::uint32_t id) {
    return std::ranges::count_if(replicas(id).groups(), [&](GroupId group) { return replicas(id).leads(group); });
  }
  std::vector<Problem> problems(std::uint32_t at) {
    const auto report = world.await<ClusterReport>([&](auto done) { cluster(at).report(done); });
    return diagnose(catalog(at), report, world.limits());
  }

  // Like World::run_until(), for conditions too costly to test after every event.
  bool eventually(Fn<bool()> done, Duration patience = 120s) {
    for (const Duration end = world.elapsed() + patience; !done(); world.run_for(100ms)) {
      if (world.elapsed() >= end) return false;
    }
    return true;
  }

  // Waits until every group has been where the catalog says, under its preferred leader, for long enough that a new
  // plan would have started.
  testing::AssertionResult settle(Duration patience = 180s) {
    std::string why;
    Duration since = world.elapsed();
    const bool settled = eventually(
        [&] {
          if (std::string now = unsettled(); !now.empty()) std::tie(why, since) = std::pair(now, world.elapsed());
          return world.elapsed() - since > 5 * world.limits().sweep_interval;
        },
        patience);
    return settled ? testing::AssertionSuccess() : testing::AssertionFailure() << why;
  }

 private:
  struct Node {
    Loop* loop;
    Replicas* replicas;
    Cluster* cluster;
  };

  std::string describe(GroupId group) {
    const auto names = [](const std::vector<Member>& members) {
      std::string text;
      for (const Member& one : members) text += fmt::format(" {}/{:x}", one.node, one.incarnation.value % 256);
      return text;
    };
    std::string text;
    for (const std::uint32_t id : running()) {
      const std::optional<GroupStatus> status = replicas(id).status(group);
      if (!status) continue;
      text += fmt::format("\ngroup {} on{}: term {}, leader {}, voters{}, learners{}, awaits {} voters", group,
                          names({replicas(id).self()}), status->hint.term, status->hint.leader,
                          names(status->members.voters), names(status->members.learners), status->awaited.size());
    }
    return text;
  }

  std::string unsettled() {
    if (leader_of(kCatalogGroup) == 0) return "the catalog has no leader" + describe(kCatalogGroup);
    const Catalog& latest = catalog(leader_of(kCatalogGroup));
    for (const std::uint32_t id : running()) {
      const NodeInfo* node = latest.find(NodeId(id));
      if (node != nullptr && node->state == NodeState::removed) continue;
      if (catalog(id).version != latest.version) return fmt::format("node {} has another catalog", id);
    }
    if (!latest.moving.empty()) return "a group is moving" + describe(latest.moving.begin()->first);
    // A drain has several stages, and no group moves between two of them.
    for (const auto& [id, node] : latest.nodes) {
      if (node.state == NodeState::draining) return fmt::format("node {} is draining", id);
    }
    const std::vector<std::uint32_t> up = running();
    for (GroupId group; group.value < latest.placement.size(); group = group.next()) {
      const std::uint32_t leader = latest.placement[group.value].front().value;
      if (!contains(up, leader) || !replicas(leader).leads(group)) {
        return fmt::format("a group is not led by node {}{}", leader, describe(group));
      }
      const GroupStatus status = replicas(leader).status(group).value();
      if (!std::ranges::is_permutation(status.members.voters, latest.voters(group)) || !status.lagging.empty()) {
        return "a group lacks a member" + describe(group);
      }
    }
    for (const std::uint32_t id : up) {
      const NodeInfo* node = latest.find(NodeId(id));
      if (node != nullptr && node->state == NodeState::removed) continue;
      if (!cluster(id).ready()) return fmt::format("node {} is not ready", id);
    }
    return "";
  }

  std::map<std::uint32_t, Node> nodes_;
};

}  // namespace th::cluster

namespace th {
inline void PrintTo(const Problem& problem, std::ostream* out) { *out << problem.what; }  // NOLINT: GoogleTest's name.
}  // namespace th
