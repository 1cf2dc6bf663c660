#pragma once

#include <gmock/gmock.h>

#include <algorithm>

#include "call/protocol.h"
#include "cluster/routing/protocol.h"
#include "shard/run/protocol.h"
#include "sim/requests.h"
#include "sim/stage.h"
#include "wire/test_packets.h"

namespace th::sim {

using fake::is;
using fake::read;

// For cases that need exact timing, run with a few seeds each. Gateways coordinate and other nodes hold the rows, so
// that a fault can hit one side alone. The checkers see every answer, and a violation fails the test.
class Script : public testing::TestWithParam<std::uint64_t> {
 protected:
  using Match = std::function<bool(const fake::Packet&)>;
  using CallNumber = Callers::CallNumber;

  static constexpr Shape kShape{.nodes = 9, .gateways = 3, .partitions = 12};
  static constexpr NodeId kGateway{1};
  static constexpr PartitionId kPartition{0};
  static constexpr GroupId kGroup = group_of(kPartition);

  // A reply that may not have come yet.
  using Expected = std::shared_ptr<std::optional<Reply>>;

  Script() {
    if (std::getenv("TALLYSIM_VERBOSE") != nullptr) world.print_log();  // NOLINT(concurrency-mt-unsafe)
    net.intercept([this](const fake::Packet& packet) {
      auto verdict = fake::Verdict::deliver;
      for (const auto& [name, rule] : rules_) {
        if (rule.first(packet)) verdict = rule.second;
      }
      return verdict;
    });
  }
  void SetUp() override {
    ASSERT_TRUE(stage.set_up());
    drop("reclaim", is<cluster::Reclaim>);  // Leaders stay where a case puts them.
  }
  void TearDown() override { EXPECT_EQ(bed.verdict().violation(), ""); }

  void hold(const std::string& name, Match match) { rules_[name] = {std::move(match), fake::Verdict::hold}; }
  void drop(const std::string& name, Match match) { rules_[name] = {std::move(match), fake::Verdict::drop}; }
  void lift(const std::string& name) { rules_.erase(name); }
  bool run_until_held(const Match& match) {
    return world.run_until([&] { return std::ranges::any_of(net.held(), match); }, 10s);
  }

  static bool is_gateway(NodeId node) { return node.value <= kShape.gateways; }

  static std::int64_t account_in(PartitionId partition) {
    std::int64_t account = 0;
    while (partition_for(account, kShape.partitions) != partition) ++account;
    return account;
  }

  Expected send(CallNumber call, NodeId via = kGateway, Duration deadline = 10s) {
    auto expected = std::make_shared<std::optional<Reply>>();
    stage.callers.send(call, via, deadline, [expected](const Reply& reply) { *expected = reply; });
    return expected;
  }

  Expected send(HttpRequest request, NodeId via, Duration deadline) {
    request.headers.emplace_back("tallyhost-deadline-ms", std::to_string(deadline / 1ms));
    auto expected = std::make_shared<std::optional<Reply>>();
    bed.send(via, std::move(request), deadline + 10s, [expected](const Reply& reply) { *expected = reply; });
    return expected;
  }

  // Status 0 stands for a broken connection.
  HttpResponse await(const Expected& expected) {
    EXPECT_TRUE(world.run_until([&] { return expected->has_value(); }));
    return expected->value_or(std::nullopt).value_or(HttpResponse{.status = 0});
  }

  HttpResponse call(Question question = {}, Duration deadline = 10s) {
    return await(send(stage.callers.prepare(std::move(question)), kGateway, deadline));
  }

  void write(NodeId via = {}) {
    stage.writers.insert({account_in(kPartition)}, via);
    EXPECT_TRUE(stage.finish_writes());
  }

  void move_leader(GroupId group, NodeId to) {
    for (int attempt = 0; attempt < 10 && bed.leader(group) != to; ++attempt) {
      if (const NodeId from = bed.leader(group)) bed.node(from)->replicas().transfer(group, to);
      world.run_until([&] { return bed.leader(group) == to; }, 500ms);
    }
    EXPECT_EQ(bed.leader(group), to);
  }

  void restart(NodeId node) {
    bed.host(node).crash();
    EXPECT_TRUE(bed.start(node));
  }

  Stage stage{GetParam(), kShape};
  Testbed& bed = stage.bed;
  fake::World& world = bed.world();
  fake::Net& net = bed.net();

 private:
  std::map<std::string, std::pair<Match, fake::Verdict>> rules_;
};

inline const auto kScriptSeeds = testing::Range<std::uint64_t>(1, 9);

MATCHER_P(HasStatus, status, "") {
  *result_listener << "status " << arg.status << ": " << arg.body;
  return arg.status == static_cast<unsigned>(status);
}

}  // namespace th::sim
