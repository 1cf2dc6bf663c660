#include "results/result_clock.h"

#include <gtest/gtest.h>

#include "fake/world.h"
#include "results/result_store.h"

namespace th {
namespace {

constexpr GroupId kGroup = result_group(0);
constexpr Duration kKept = 20s;
const std::array kNodes{NodeId(1), NodeId(2), NodeId(3)};

// One result group on three nodes, holding one result.
class ResultGroup : public testing::Test {
 protected:
  ResultGroup() {
    world.limits().result_retention = kKept;
    std::vector<Member> voters;
    for (const NodeId node : kNodes) voters.push_back(boot(node).self());
    for (const NodeId node : kNodes) replicas_[node]->found(kGroup, voters);
    const Publish command{.key = key_, .result = {.id = {kGroup, Term(1), 1}}};
    const NodeId node = await_leader();
    EXPECT_TRUE(world.await<Result<Bytes>>(
        [&](auto done) { replicas_[node]->propose(kGroup, encode(ResultCommand(command)), done); }));
    published_at = world.elapsed();
  }

  Replicas& boot(NodeId node) {
    fake::Host& host = world.host(node);
    Env& env = host.boot();
    for (const NodeId peer : kNodes) env.network.set_address(peer, "");
    const auto make = [&env](GroupId group, const std::string& folder, std::shared_ptr<StateMachine::Host> owner) {
      return std::make_shared<ResultStore>(env, group, folder, std::move(owner));
    };
    Replicas& replicas = host.keep(Replicas::open(env, host.make<Bus>(env), make).value());
    host.make<ResultClock>(env, replicas, [](GroupId) { return std::optional<CallId>(); });
    return *(replicas_[node] = &replicas);
  }

  NodeId await_leader() {
    const auto leads = [this](NodeId node) { return world.host(node).up() && replicas_[node]->leads(kGroup); };
    EXPECT_TRUE(world.run_until([&] { return std::ranges::count_if(kNodes, leads) == 1; }));
    return *std::ranges::find_if(kNodes, leads);
  }

  int count_where(bool (*holds)(const PublishOutcome&)) {
    return std::ranges::count_if(kNodes, [&](NodeId node) {
      const auto store = std::static_pointer_cast<ResultStore>(replicas_[node]->machine(kGroup));
      return store && holds(store->find(key_));
    });
  }
  int stored() {
    return count_where([](const PublishOutcome& found) { return found && *found; });
  }
  int expired() {
    return count_where([](const PublishOutcome& found) { return !found && found.error().code == Code::expired; });
  }

  // Disturbs the leader every few seconds until the result has expired everywhere.
  void expect_no_early_expiry(Fn<void(NodeId leader)> disturb) {
    while (expired() == 0 && world.elapsed() < 20 * kKept) {
      disturb(await_leader());
      world.run_until([this] { return expired() > 0; }, 4s);
    }
    EXPECT_GE(world.elapsed() - published_at, kKept);
    EXPECT_TRUE(world.run_until([this] { return expired() == 3; }));
  }

  fake::World world;
  Duration published_at{};

 private:
  const CallKey key_{sha256("key"), sha256("request")};
  std::map<NodeId, Replicas*> replicas_;
};

TEST_F(ResultGroup, AResultExpiresSoonAfterItsRetention) {
  expect_no_early_expiry([](NodeId /*leader*/) {});
  EXPECT_LT(world.elapsed() - published_at, kKept * 5 / 4);
}

TEST_F(ResultGroup, G9_StepsOfTheWallClockDoNotShortenTheRetention) {
  expect_no_early_expiry([this](NodeId leader) { world.host(leader).step_wall_clock(1000h); });
}

TEST_F(ResultGroup, TimeThatAPausedLeaderAndItsSuccessorBothSawCountsOnce) {
  expect_no_early_expiry([this](NodeId leader) {
    world.host(leader).pause();
    world.after(3s, [this, leader] { world.host(leader).resume(); });
  });
}

TEST_F(ResultGroup, K4_LeadersThatLosePowerAgreeOnTheExpiry) {
  expect_no_early_expiry([this](NodeId leader) {
    world.host(leader).power_loss();
    boot(leader);
  });
}

TEST_F(ResultGroup, R4_AStoreThatIsLostIsRefilled) {
  ASSERT_TRUE(world.run_until([this] { return stored() == 3; }));
  const NodeId victim = await_leader();
  world.host(victim).crash();
  fake::Disk::Image image = world.host(victim).disk().copy();
  image.pairs.clear();
  world.host(victim).disk().restore(image);
  boot(victim);
  EXPECT_TRUE(world.run_until([this] { return stored() == 3; }, kKept / 2));
}

}  // namespace
}  // namespace th
