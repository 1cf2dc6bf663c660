#pragma once

#include <optional>
#include <set>

#include "base/metrics.h"
#include "env/env.h"
#include "fake/cpu.h"
#include "fake/net.h"
#include "fake/scheduler.h"

namespace th::fake {

class Host;

// One run of a node's program: the Env behind Host::boot(). It stays valid, and does nothing, after it has ended.
class Process final : public Loop, public Executor, public Network, Scheduler::Owner {
 public:
  Process(World& world, Host& host);

  Env& env() { return env_; }

  Instant now() const override;
  std::int64_t wall_us() const override;
  Duration rested() const override;
  std::uint64_t random() override { return random_.next(); }
  void post(Task task) override;
  void at_end_of_turn(Task task) override;
  TimerId start_timer(Duration delay, Task task) override;
  void cancel_timer(TimerId id) override { scheduler_.cancel(id); }

  void post(Pool pool, Task task) override;
  unsigned width(Pool pool) const override;

  void listen(Receiver& receiver) override { receiver_ = &receiver; }
  void send(NodeId to, Lane lane, Bytes message) override;
  void set_address(NodeId node, const std::string& /*address*/) override { known_peers_.insert(node); }
  void identify(const std::string& address, Fn<void(NodeId)> done) override;
  void set_cluster(ClusterId cluster) override { cluster_ = cluster; }

  // For the network.
  bool lets_in(const Process& peer) const { return !cluster_ || !peer.cluster_ || cluster_ == peer.cluster_; }
  void receive(Packet packet);
  void report_reset(Duration delay, NodeId peer, Lane lane);
  // Runs the task on the loop after this much of the world's time.
  void after(Duration delay, Task task);

  // For the host.
  Cpu& cpu() { return cpu_.value(); }
  void keep(std::shared_ptr<void> object) { kept_.push_back(std::move(object)); }
  // Looks again at the events that a pause, a frozen clock or a stalled pool held back.
  void wake();
  // From now on nothing of this process runs or leaves it.
  void end() { ended_ = true; }
  // Destroys its pending tasks, then the kept objects, newest first.
  void clean_up();

 private:
  // An event's tag is one of these, or for a timer its deadline on the host's clock.
  static constexpr std::int64_t kLoopTag = -1;
  static constexpr std::int64_t kFirstPoolTag = -2;

  bool admit(Scheduler::EventId id, std::int64_t tag) override;
  void deliver(const Packet& packet);
  void spend(Duration time);
  void spend_on_message(std::size_t size_bytes);
  void ask_for_turn();
  void run_turn();

  World& world_;
  Host& host_;
  Scheduler& scheduler_;
  Random random_;
  Duration clock_origin_;
  bool ended_ = false;

  bool turn_due_ = false;
  std::vector<Task> posted_;
  std::vector<Task> end_of_turn_;
  std::vector<Task> running_;
  Duration busy_since_{0};
  Duration loop_busy_until_{0};
  Duration loop_spent_{0};
  std::optional<Cpu> cpu_;
  std::map<std::pair<NodeId, Lane>, Duration> written_at_;
  Duration log_busy_until_{0};
  std::vector<Scheduler::EventId> held_events_;
  std::vector<Scheduler::EventId> held_timers_;

  Receiver* receiver_ = nullptr;
  ClusterId cluster_;
  std::set<NodeId> known_peers_;

  std::unique_ptr<FileSystem> disk_;
  std::unique_ptr<FileSystem> boot_memory_;
  std::unique_ptr<KeyValueStore> key_values_;
  Metrics metrics_;
  std::shared_ptr<const Limits> own_limits_;
  Env env_;
  std::vector<std::shared_ptr<void>> kept_;
};

}  // namespace th::fake
