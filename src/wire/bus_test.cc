#include "wire/bus.h"

#include <gtest/gtest.h>

#include "fake/world.h"

namespace th {
namespace {

struct Double {
  static constexpr MessageKind kKind{999, Lane::calls};
  using Reply = std::int64_t;
  std::int64_t number = 0;
};

struct Note {
  static constexpr MessageKind kKind{998, Lane::bulk};
  int number = 0;
};

class BusTest : public testing::Test {
 protected:
  BusTest() {
    server_.serve<Double>([](NodeId, Double request, Done<std::int64_t> done) {
      request.number < 0 ? done(fail(Code::bad_request, "negative", "no")) : done(2 * request.number);
    });
  }

  Bus& boot(NodeId node) { return world_.host(node).make<Bus>(world_.boot(node)); }
  Result<std::int64_t> ask(std::int64_t number) {
    return world_.await<Result<std::int64_t>>([&](auto done) { client_.ask(NodeId(2), Double{number}, 1s, done); });
  }

  fake::World world_;
  Bus& client_ = boot(NodeId(1));
  Bus& server_ = boot(NodeId(2));
};

TEST_F(BusTest, CarriesRepliesAndErrors) {
  EXPECT_EQ(ask(21).value(), 42);
  EXPECT_EQ(ask(-1).error().reason, "negative");
}

TEST_F(BusTest, CarriesTheEpochBothWaysWhateverTheTimeOfDay) {
  for (Bus* ahead : {&client_, &server_}) {
    const Epoch later(ahead->epochs().now().value + Duration(24h).count());
    ahead->epochs().witness(later);
    for (const NodeId node : {NodeId(1), NodeId(2)}) world_.host(node).step_wall_clock(-1h);
    ASSERT_TRUE(ask(1));
    EXPECT_GT(std::min(client_.epochs().now(), server_.epochs().now()), later);
  }
}

TEST_F(BusTest, ARiderLeavesWithTheNextMessageOfCallsOrAfterItsPatience) {
  std::vector<int> notes;
  server_.on<Note>([&](NodeId, Note note) { notes.push_back(note.number); });
  client_.send_along(NodeId(2), Note{1}, 1h);
  client_.send(NodeId(2), Note{2});
  world_.run_for(1s);
  EXPECT_EQ(notes, std::vector({2}));
  ASSERT_TRUE(ask(1));
  EXPECT_EQ(notes, std::vector({2, 1}));

  client_.send_along(NodeId(2), Note{3}, 1h);
  client_.send_along(NodeId(2), Note{4}, 100ms);
  world_.run_for(1s);
  EXPECT_EQ(notes, std::vector({2, 1, 3, 4}));
}

TEST_F(BusTest, TellsSilenceFromABrokenConnection) {
  world_.net().cut(NodeId(1), NodeId(2));
  EXPECT_EQ(ask(1).error().reason, "timeout");
  world_.net().heal();
  world_.after(1us, [this] { world_.net().reset(NodeId(1), NodeId(2)); });
  EXPECT_EQ(ask(1).error().reason, "unreachable");
}

TEST_F(BusTest, AnswersOnceDespiteDuplicatesAndNeverAfterAbandon) {
  world_.net().conditions.duplication = 1;
  int answers = 0;
  client_.ask(NodeId(2), Double{1}, 1s, [&](const auto&) { ++answers; });
  client_.abandon(client_.ask(NodeId(2), Double{1}, 1s, [&](const auto&) { answers += 100; }));
  world_.run_for(2s);
  EXPECT_EQ(answers, 1);
}

// A dropped request may break a client's connection, so a seed of the simulator repeats only if their order does.
TEST_F(BusTest, AStoppingNodeDropsItsRequestsInTheOrderOfTheirAsking) {
  std::vector<int> dropped;
  for (int number = 0; number < 100; ++number) {
    std::shared_ptr<void> watch(nullptr, [&dropped, number](void*) { dropped.push_back(number); });
    client_.ask(NodeId(2), Double{1}, 1s, [watch = std::move(watch)](const auto&) {});
  }
  world_.host(NodeId(1)).crash();
  EXPECT_EQ(dropped.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(dropped));
}

}  // namespace
}  // namespace th
