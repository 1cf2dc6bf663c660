// Random faults under a stream of writes and fences. TH_FIRST_SEED and TH_SEEDS choose the runs; TH_LOG prints a log.

#include <absl/strings/numbers.h>

#include <cstdlib>
#include <set>

#include "base/planted.h"
#include "replica/fixture_test.h"

namespace th::replica::test {
namespace {

constexpr std::uint32_t kNodes = 6;
constexpr Duration kFaultyTime = 30s;

std::uint64_t setting(const char* name, std::uint64_t usual) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): the test has one thread.
  std::uint64_t value = 0;
  return text && absl::SimpleAtoi(text, &value) ? value : usual;
}

class FaultyRun {
 public:
  explicit FaultyRun(std::uint64_t seed) : nodes_(seed) {
    if (setting("TH_LOG", 0) != 0) world_.print_log();
    vary_limits();
    for (std::uint32_t number = 1; number <= kNodes; ++number) all_.emplace_back(number);
    for (const NodeId node : all_) nodes_.boot(node);
    for (const GroupId group : groups_) nodes_.found(group, wanted_[group] = random_voters());
    world_.run_for(1s);
  }

  // One node then stays below its reserve, and partitions grow too fast for it to take a copy.
  FaultyRun& with_overdue_replicas() {
    world_.limits().scrub_interval = 0s;
    world_.limits().disk_reserve_bytes = 64_MiB;
    large_bytes_ = 12'000;
    short_node_ = random_.pick(all_);
    return *this;
  }

  void run() {
    const Duration mean_gap = random_.one_of({100ms, 400ms, 1500ms});
    Duration next_fault = world_.elapsed();
    for (const Duration end = world_.elapsed() + kFaultyTime; world_.elapsed() < end && !testing::Test::HasFailure();) {
      if (world_.elapsed() >= next_fault) {
        inject_fault();
        next_fault = world_.elapsed() + random_.between(0us, 2 * mean_gap);
      }
      if (short_node_) world_.host(short_node_).disk().set_free_bytes(56_MiB);
      write();
      read();
      if (random_.chance(0.1)) steer();
      world_.run_for(random_.between(0us, 20ms));
    }
    end_faults();
    for (const GroupId group : groups_) check_recovery(group);
  }

 private:
  void vary_limits() {
    Limits& limits = world_.limits();
    limits.log_segment_bytes = random_.one_of({16_KiB, 64_KiB});
    limits.log_keep_bytes = random_.one_of({32_KiB, 128_KiB, 8_MiB});
    limits.cached_entry_bytes = random_.one_of({0_KiB, 128_MiB});
    limits.light_append_bytes = random_.one_of({std::uint64_t{300}, 64_KiB});
    limits.transfer_chunk_bytes = random_.one_of({4_KiB, 1_MiB});
    limits.disk_reserve_bytes = 1_MiB;
  }

  std::vector<NodeId> random_voters() {
    std::vector<NodeId> voters = all_;
    random_.shuffle(voters);
    voters.resize(random_.one_of({3, 3, 3, 5}));
    return voters;
  }

  bool running(NodeId node) { return nodes_.up(node) && !world_.host(node).paused(); }

  void write() {
    const GroupId group = random_.pick(groups_);
    Bytes command = fmt::format("{}:{}", ++commands_, Bytes(random_.chance(0.05) ? large_bytes_ : 0, 'x'));
    for (const NodeId node : all_) {
      if (!running(node) || !nodes_[node].leads(group)) continue;
      command += '+';
      nodes_[node].propose(group, command, [this, group, command](const Result<Bytes>& outcome) {
        if (outcome) {
          const auto place = decode<std::size_t>(*outcome).value();
          EXPECT_TRUE(acknowledged_[group].emplace(place, command).second) << "two writes got place " << place;
        } else if (outcome.error().reason != "leader_changed") {
          refused_.insert(command);
        }
      });
    }
  }

  // Every node that believes that it leads is asked, so a deposed one is too.
  void read() {
    for (const NodeId node : all_) {
      if (!running(node)) continue;
      auto check = [this, node, due = latest_places()](const std::vector<Fenced>& outcomes) {
        for (std::size_t which = 0; which < groups_.size(); ++which) {
          const auto machine = nodes_.machine(node, groups_[which]);
          if (!outcomes[which].passed || !machine) continue;
          EXPECT_GE(machine->commands().size(), due[which]) << "a stale read on node " << node.value;
        }
      };
      for (const Reach reach : {Reach::committed, Reach::acknowledged})
        nodes_[node].fence(groups_, 300ms, check, Majority::asked_here, reach);
    }
  }

  std::vector<std::size_t> latest_places() {
    std::vector<std::size_t> places;
    for (const GroupId group : groups_) {
      places.push_back(acknowledged_[group].empty() ? 0 : acknowledged_[group].rbegin()->first);
    }
    return places;
  }

  void steer() {
    for (const GroupId group : groups_) {
      for (const NodeId node : all_) {
        if (running(node)) nodes_[node].reconfigure(group, nodes_.members(wanted_[group]));
      }
    }
  }

  // Whether a node may lose data. The promises assume that one does so at a time, until its groups are whole again.
  bool all_whole() {
    if (!harmed_) return true;
    return std::ranges::all_of(groups_, [&](GroupId group) {
      const NodeId leader = nodes_.leader(group);
      if (!leader || !leader_has_everyone(leader, group)) return false;
      return std::ranges::all_of(wanted_[group], [&](NodeId node) {
        const auto status = running(node) ? nodes_[node].status(group) : std::nullopt;
        return status && status->caught_up && status->applied > applied_when_harmed_[group];
      });
    });
  }

  bool leader_has_everyone(NodeId leader, GroupId group) {
    const GroupStatus status = *nodes_[leader].status(group);
    return status.lagging.empty() && status.members == Membership{.voters = nodes_.members(wanted_[group])};
  }

  void harm(NodeId node) {
    if (!all_whole()) return;
    harmed_ = true;
    for (const GroupId group : groups_) {
      for (const NodeId other : all_) {
        const auto status = nodes_.up(other) ? nodes_[other].status(group) : std::nullopt;
        if (status)
          applied_when_harmed_[group] = std::max(applied_when_harmed_[group], LogIndex(status->applied.value + 20));
      }
    }
    if (random_.chance(0.2)) {
      lost_.push_back(nodes_.member(node));
      copies_.erase(node);
      nodes_.roll_back(node, {});
      if (!nodes_.up(node)) boot(node);
    } else if (random_.chance(0.7) && copies_.contains(node)) {
      nodes_.roll_back(node, copies_[node]);
    } else if (const GroupId group = random_.pick(groups_); nodes_.up(node) && nodes_.machine(node, group)) {
      nodes_.machine(node, group)->host().report_damage({Code::corrupt, "checksum", "a planted report"});
    }
  }

  void boot(NodeId node) {
    const Member before = nodes_.member(node);
    nodes_.boot(node);
    if (nodes_.member(node) != before) lost_.push_back(before);
  }

  void mend(NodeId node) {
    fake::Host& host = world_.host(node);
    host.defuse();
    host.disk().set_free_bytes(std::nullopt);
    for (const Pool pool : {Pool::log, Pool::apply, Pool::storage}) host.stall(pool, false);
    if (host.paused()) host.resume();
    if (!host.up()) boot(node);
    if (host.up()) nodes_[node].set_willing_to_lead(true);
  }

  void inject_fault() {
    const NodeId node = random_.pick(all_);
    const NodeId other = random_.pick(all_);
    fake::Host& host = world_.host(node);
    const GroupId group = random_.pick(groups_);
    const auto when_up = [&](auto fault) { return [&host, fault] { host.up() ? fault() : void(); }; };
    const std::vector<std::function<void()>> faults = {
        when_up([&] { host.crash(); }),
        when_up([&] { host.power_loss(); }),
        when_up([&] { host.power_loss_at_change(static_cast<unsigned>(random_.between(1, 30))); }),
        when_up([&] { host.crash_at_change(static_cast<unsigned>(random_.between(1, 30))); }),
        when_up([&] { host.pause(); }),
        when_up([&] { host.stall(random_.one_of({Pool::log, Pool::apply, Pool::storage})); }),
        when_up([&] { host.disk().set_free_bytes(random_.below(2_MiB)); }),
        when_up([&] { nodes_[node].transfer(group, other); }),
        when_up([&] { nodes_[node].set_willing_to_lead(false); }),
        when_up([&] { copies_[node] = host.disk().copy(); }),
        [&] { net_.isolate(node); },
        [&] { node == other ? void() : net_.cut(node, other); },
        [&] { node == other ? void() : net_.cut_one_way(node, other); },
        [&] { node == other ? void() : net_.reset(node, other); },
        [&] {
          net_.conditions = {
              .most_delay = 5ms, .loss = 0.05, .duplication = 0.05, .reordering = 0.05, .most_lateness = 2s};
        },
        [&] { wanted_[group] = random_voters(); },
        [&] { harm(node); },
        [&] { harm(node); },
        [&] { cut_all_power(); },
    };
    random_.pick(faults)();
    world_.after(random_.between(0us, random_.one_of({50ms, 500ms, 3000ms})), [this, node] { mend(node); });
    if (random_.chance(0.3)) world_.after(random_.between(0us, 2s), [this] { mend_network(); });
  }

  void cut_all_power() {
    if (!random_.chance(0.3)) return;
    for (const NodeId node : all_) {
      if (nodes_.up(node)) world_.host(node).power_loss();
      world_.after(random_.between(0us, 500ms), [this, node] { mend(node); });
    }
  }

  void mend_network() {
    net_.heal();
    net_.conditions = {};
  }

  void end_faults() {
    world_.run_for(4s);
    mend_network();
    for (const NodeId node : all_) mend(node);
    for (const NodeId node : all_) {
      nodes_[node].set_lost(lost_);
      nodes_[node].set_given_up(lost_, {lost_}, {});
    }
  }

  void check_recovery(GroupId group) {
    SCOPED_TRACE(fmt::format("group {}", group));
    ASSERT_TRUE(nodes_.write("last", group)) << describe(group);
    ASSERT_TRUE(nodes_.await_voters(wanted_[group], group)) << describe(group);
    for (const NodeId node : wanted_[group]) {
      ASSERT_TRUE(nodes_.await_command(node, "last", group)) << describe(group);
      const std::vector<Bytes>& commands = nodes_.machine(node, group)->commands();
      for (const auto& [place, command] : acknowledged_[group]) {
        ASSERT_TRUE(place <= commands.size() && commands[place - 1] == command) << "write " << place << " is lost";
      }
      for (const Bytes& command : commands) ASSERT_FALSE(refused_.contains(command));
    }
    EXPECT_TRUE(world_.run_until([&] {
      return std::ranges::all_of(all_, [&](NodeId node) {
        return nodes_[node].status(group).has_value() == (std::ranges::count(wanted_[group], node) != 0);
      });
    })) << "a removed replica stays\n"
        << describe(group);
  }

  std::string describe(GroupId group) {
    std::string text;
    for (const NodeId node : all_) {
      const auto status = nodes_[node].status(group);
      if (!status) continue;
      text += fmt::format("node {}: leader {} term {} applied {} machine {}", node, status->hint.leader,
                          status->hint.term, status->applied, nodes_.machine(node, group) != nullptr);
      for (const Member voter : status->members.voters) text += fmt::format(" voter {}", voter.node);
      for (const Member learner : status->members.learners) text += fmt::format(" learner {}", learner.node);
      for (const NodeId awaited : status->awaited) text += fmt::format(" awaits {}", awaited);
      text += '\n';
    }
    return text;
  }

  std::vector<NodeId> all_;
  const std::vector<GroupId> groups_{kCatalogGroup, kGroup, kGroup.next()};
  std::map<GroupId, std::vector<NodeId>> wanted_;
  std::map<GroupId, std::map<std::size_t, Bytes>> acknowledged_;  // By place in the list.
  std::set<Bytes> refused_;
  std::uint64_t commands_ = 0;
  std::map<NodeId, fake::Disk::Image> copies_;
  std::vector<Member> lost_;
  std::size_t large_bytes_ = 3000;
  NodeId short_node_;
  bool harmed_ = false;
  std::map<GroupId, LogIndex> applied_when_harmed_;

  Nodes nodes_;
  fake::World& world_ = nodes_.world;
  fake::Random& random_ = world_.random();
  fake::Net& net_ = world_.net();
};

TEST(Faults, NothingAcknowledgedIsLostOrReadStaleAndEveryGroupRecovers) {
  const std::uint64_t first = setting("TH_FIRST_SEED", 1);
  for (std::uint64_t seed = first; seed < first + setting("TH_SEEDS", 200); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FaultyRun(seed).run();
    if (HasFailure()) return;
  }
  for (const char* probe :
       {"raft.doubt_ended", "raft.truncated", "replica.cargo", "replica.checkpoint", "replica.damaged",
        "replica.disk_full", "replica.entries_carried", "replica.entry_read_back", "replica.hand_over",
        "replica.removed", "replica.resigned", "replica.snapshot_installed"}) {
    EXPECT_TRUE(probe_counts()[probe] > 0 || setting("TH_SEEDS", 200) < 200) << probe;
  }
}

TEST(Faults, ReplicasThatGiveUpTheirFilesLoseNothing) {
  const std::uint64_t first = setting("TH_FIRST_SEED", 1);
  const std::uint64_t before = probe_counts()["replica.files_given_up"];
  for (std::uint64_t seed = first; seed < first + setting("TH_SEEDS", 40); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FaultyRun(seed).with_overdue_replicas().run();
    if (HasFailure()) return;
  }
  const std::uint64_t given_up = probe_counts()["replica.files_given_up"] - before;
  EXPECT_TRUE(given_up > 0 || setting("TH_SEEDS", 40) < 40);
}

#ifdef TH_PLANTED
TEST(Faults, PlantedOnesAreCaught) {
  const auto run_with = [](PlantedFault fault) {
    planted_fault = fault;
    for (std::uint64_t seed = 1; seed <= 2000 && !HasFailure(); ++seed) FaultyRun(seed).run();
    if (HasFailure()) std::abort();
  };
  EXPECT_DEATH(run_with(PlantedFault::no_fence), "");
  EXPECT_DEATH(run_with(PlantedFault::ack_before_sync), "");
  EXPECT_DEATH(run_with(PlantedFault::vote_from_old_disk), "");
}
#endif

}  // namespace
}  // namespace th::replica::test
