#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/check.h"
#include "base/limits.h"
#include "fake/host.h"
#include "fake/net.h"
#include "fake/scheduler.h"

namespace th::fake {

// Many nodes on one thread and one simulated clock. The same seed and the same calls give the same run.
//
//   fake::World world(/*seed=*/1);
//   Env& env = world.boot(NodeId(1));
//   Bus& bus = world.host(NodeId(1)).make<Bus>(env);  // Destroyed when the process ends.
//   ...
//   world.net().cut(NodeId(1), NodeId(2));
//   world.run_for(1s);
//   EXPECT_TRUE(world.run_until([&] { return answered; }));
//
// Declare the world before the objects that use it.
class World final : public Compiler {
 public:
  explicit World(std::uint64_t seed = 1);
  ~World() override;

  // Shared by all nodes.
  Limits& limits() { return limits_; }
  Random& random() { return random_; }
  Net& net() { return net_; }
  // A host appears when it is first named.
  Host& host(NodeId node);
  std::vector<NodeId> nodes() const;
  Env& boot(NodeId node) { return host(node).boot(); }

  Duration elapsed() const { return scheduler_.now(); }
  void run_for(Duration span);
  // Asks `done` after each event. False if it was still false after `patience`.
  bool run_until(Fn<bool()> done, Duration patience = 60s);
  // Hands `start` a callback and runs until that is called, which must happen within `patience`:
  //   Result<Bytes> outcome = world.await<Result<Bytes>>([&](auto done) { replicas.propose(group, "x", done); });
  template <class T, class Start>
  T await(Start start, Duration patience = 120s) {
    std::optional<T> outcome;
    start([&outcome](T value) { outcome.emplace(std::move(value)); });
    TH_CHECK(run_until([&outcome] { return outcome.has_value(); }, patience));
    return *std::move(outcome);
  }
  // A task of the test itself, which no fault touches.
  void after(Duration delay, Task task) { scheduler_.add(elapsed() + delay, std::move(task)); }

  // What Env::compiler does on every node. Until it is set, compiling fails.
  void set_compiler(Fn<Result<Bytes>(std::string_view wasm)> compiler) { compiler_ = std::move(compiler); }
  Result<Bytes> compile(std::string_view wasm) override;

  // Sends the log to standard error, each line with the simulated time and the node, while this world lives.
  void print_log();

  Scheduler& scheduler() { return scheduler_; }
  // Names the node whose code runs next, for the log.
  void set_running(NodeId node) { running_ = node; }

 private:
  Limits limits_;
  Random random_;
  Scheduler scheduler_;
  Net net_;
  std::map<NodeId, Host> hosts_;
  Fn<Result<Bytes>(std::string_view)> compiler_;
  NodeId running_;
  bool printing_ = false;
};

}  // namespace th::fake
