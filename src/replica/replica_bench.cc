// What the fence costs, on simulated nodes: messages, latency and failover in simulated time, and this process's CPU.
//
//   replica_bench NODES GROUPS FENCES_PER_SECOND_AND_NODE WRITES_PER_SECOND
//   replica_bench faults    How long each kind of fault leaves some group without a leader that passes a fence.

#include <absl/strings/numbers.h>

#include <cmath>
#include <ctime>

#include "fake/world.h"
#include "replica/replicas.h"

namespace th {
namespace {

constexpr Duration kMeasured = 5s;

struct Shape {
  std::uint32_t nodes = 0;
  std::uint32_t groups = 0;
  std::uint32_t fences_per_second = 0;
  std::uint32_t writes_per_second = 0;
};

class EmptyMachine final : public StateMachine {
 public:
  Result<> restore(const Checkpoint& /*checkpoint*/) override { return {}; }
  Result<std::vector<Bytes>> apply(std::span<const Command> commands) override {
    return std::vector<Bytes>(commands.size());
  }
  Fn<Result<Checkpoint>()> freeze(Purpose /*purpose*/) override {
    return [] { return Checkpoint(); };
  }
};

double milliseconds(Duration span) { return std::chrono::duration<double, std::milli>(span).count(); }

class Bench {
 public:
  using Fault = void (*)(fake::World&);

  explicit Bench(Shape shape, std::uint64_t seed = 1) : world_(seed), shape_(shape), led_(shape.nodes) {
    for (std::uint32_t which = 0; which < shape.nodes; ++which) {
      Env& env = world_.boot(NodeId(which + 1));
      fake::Host& host = world_.host(env.self);
      const auto make = [](auto&&...) { return std::make_shared<EmptyMachine>(); };
      nodes_.push_back(&host.keep(Replicas::open(env, host.make<Bus>(env), make).value()));
    }
    found_groups();
    world_.run_for(3s);
  }

  void measure_load() {
    const std::uint64_t messages = world_.net().messages_sent();
    const std::clock_t cpu = std::clock();
    const Duration end = world_.elapsed() + kMeasured;
    repeat(shape_.fences_per_second * shape_.nodes, end, &Bench::fence);
    repeat(shape_.writes_per_second, end, &Bench::write);
    world_.run_for(kMeasured);
    const double node_seconds = shape_.nodes * milliseconds(kMeasured) / 1000;
    fmt::print("messages/s a node {:.0f}, CPU ms/s a node {:.2f}",
               static_cast<double>(world_.net().messages_sent() - messages) / node_seconds,
               1000.0 * static_cast<double>(std::clock() - cpu) / CLOCKS_PER_SEC / node_seconds);
    std::ranges::sort(latencies_);
    if (latencies_.empty()) return;
    fmt::print(", fence p50 {:.2f} ms, p99 {:.2f} ms, failed {}", milliseconds(latencies_[latencies_.size() / 2]),
               milliseconds(latencies_[latencies_.size() * 99 / 100]), failed_);
  }

  // Until every group that the node led has a new leader that can serve.
  void measure_failover(const char* name, std::uint32_t victim, void (fake::Host::*fault)()) {
    std::vector<GroupId> orphans = led_[victim];
    const Duration start = world_.elapsed();
    (world_.host(NodeId(victim + 1)).*fault)();
    nodes_[victim] = nullptr;
    while (!orphans.empty() && world_.elapsed() < start + 5s) {
      world_.run_for(1ms);
      std::erase_if(orphans, [&](GroupId group) {
        return std::ranges::any_of(
            nodes_, [&](Replicas* node) { return node && node->leads(group) && node->status(group)->caught_up; });
      });
    }
    fmt::print(", {} {:.0f} ms\n", name, milliseconds(world_.elapsed() - start));
  }

  // Under writes, on machines whose messages and syncs take milliseconds.
  Duration measure_outage(Fault fault) {
    world_.net().conditions = {.least_delay = 1ms, .most_delay = 4ms};
    for (const NodeId node : world_.nodes()) world_.host(node).pace.most_task = 3ms;
    const Duration end = world_.elapsed() + kMeasured;
    repeat(shape_.writes_per_second, end, &Bench::write);
    world_.run_for(world_.random().between(500ms, 600ms));
    std::map<GroupId, Duration> passed_at;
    for (const auto& groups : led_) {
      for (const GroupId group : groups) passed_at[group] = world_.elapsed();
    }
    fault(world_);
    Duration longest{};
    for (; world_.elapsed() < end; world_.run_for(10ms)) {
      for (std::uint32_t node = 0; node < shape_.nodes; ++node) {
        if (!running(node)) continue;
        const std::vector<GroupId> groups = nodes_[node]->groups();
        nodes_[node]->fence(groups, 200ms, [&, groups](const std::vector<Fenced>& outcomes) {
          for (std::size_t at = 0; at < groups.size(); ++at) {
            if (outcomes[at].passed) passed_at[groups[at]] = world_.elapsed();
          }
        });
      }
      for (const auto& [group, at] : passed_at) longest = std::max(longest, world_.elapsed() - at);
    }
    return longest;
  }

 private:
  bool running(std::uint64_t node) {
    const fake::Host& host = world_.host(NodeId(node + 1));
    return host.up() && !host.paused();
  }

  // On three neighbours in a ring, such that all of a leader's groups share one follower.
  void found_groups() {
    for (std::uint32_t ordinal = 0; ordinal < shape_.groups; ++ordinal) {
      std::vector copyset{ordinal % shape_.nodes, (ordinal + 1) % shape_.nodes, (ordinal + 2) % shape_.nodes};
      std::ranges::rotate(copyset, copyset.begin() + ordinal / shape_.nodes % 2);
      const GroupId group = group_of(PartitionId(ordinal));
      std::vector<Member> voters;
      voters.reserve(copyset.size());
      for (const std::uint32_t node : copyset) voters.push_back(nodes_[node]->self());
      for (const std::uint32_t node : copyset) nodes_[node]->found(group, voters);
      led_[copyset.front()].push_back(group);
    }
  }

  // Poisson arrivals.
  void repeat(std::uint32_t per_second, Duration end, void (Bench::*action)()) {
    if (per_second == 0 || world_.elapsed() >= end) return;
    const double uniform = static_cast<double>(world_.random().between(1, 1'000'000)) / 1e6;
    world_.after(Duration(std::lround(-1e6 * std::log(uniform) / per_second)), [=, this] {
      (this->*action)();
      repeat(per_second, end, action);
    });
  }

  void fence() {
    const std::uint64_t node = world_.random().below(nodes_.size());
    if (!running(node)) return;
    nodes_[node]->fence(led_[node], 1s, [this, start = world_.elapsed()](const std::vector<Fenced>& outcomes) {
      latencies_.push_back(world_.elapsed() - start);
      if (!std::ranges::all_of(outcomes, &Fenced::passed)) ++failed_;
    });
  }

  void write() {
    const std::uint64_t node = world_.random().below(nodes_.size());
    if (led_[node].empty()) return;
    const GroupId group = world_.random().pick(led_[node]);
    for (std::uint32_t step = 0; step < 4; ++step) {
      const std::uint64_t holder = (node + shape_.nodes - 1 + step) % shape_.nodes;
      if (!running(holder) || !nodes_[holder]->leads(group)) continue;
      nodes_[holder]->propose(group, Bytes(80, 'x'), [](const Result<Bytes>&) {});
    }
  }

  fake::World world_;
  Shape shape_;
  std::vector<Replicas*> nodes_;
  std::vector<std::vector<GroupId>> led_;
  std::vector<Duration> latencies_;
  std::uint64_t failed_ = 0;
};

constexpr NodeId kVictim{3};

void pause_briefly(fake::World& world) {
  world.host(kVictim).pause();
  world.after(world.random().between(230ms, 300ms), [&] { world.host(kVictim).resume(); });
}

void stall_log(fake::World& world, NodeId node) {
  world.host(node).stall(Pool::log);
  world.after(1500ms, [&world, node] { world.host(node).stall(Pool::log, false); });
}

void strike_zone(fake::World& world, void (fake::Host::*fault)()) {
  for (const NodeId node : world.nodes()) {
    if (node.value % 3 == 0) (world.host(node).*fault)();
  }
}

void report_outages() {
  using fake::World;
  const std::initializer_list<std::pair<const char*, Bench::Fault>> faults{
      {"kill", [](World& world) { world.host(kVictim).crash(); }},
      {"pause", [](World& world) { world.host(kVictim).pause(); }},
      {"zone killed", [](World& world) { strike_zone(world, &fake::Host::crash); }},
      {"zone without power", [](World& world) { strike_zone(world, &fake::Host::power_loss); }},
      {"pause of 230-300 ms", pause_briefly},
      {"log stalled for 1.5 s", [](World& world) { stall_log(world, kVictim); }},
      {"brief pause, and its log stalled", [](World& world) { pause_briefly(world), stall_log(world, kVictim); }},
      {"brief pause, and a peer's log stalled",
       [](World& world) {
         pause_briefly(world);
         world.after(world.random().between(0ms, 300ms),
                     [&] { stall_log(world, NodeId(world.random().one_of({2, 4, 5}))); });
       }},
      {"connection reset, and a peer's log stalled",
       [](World& world) {
         for (const NodeId node : world.nodes()) world.net().reset(kVictim, node);
         stall_log(world, NodeId(world.random().one_of({2, 3, 4, 5})));
       }},
      {"kill, and tasks of up to 150 ms",
       [](World& world) {
         for (const NodeId node : world.nodes()) world.host(node).pace.most_task = 150ms;
         world.host(kVictim).crash();
       }},
  };
  constexpr std::uint64_t kSeeds = 30;
  for (const auto& [name, fault] : faults) {
    std::vector<Duration> outages;
    for (std::uint64_t seed = 1; seed <= kSeeds; ++seed) {
      outages.push_back(Bench({.nodes = 12, .groups = 48, .writes_per_second = 720}, seed).measure_outage(fault));
    }
    std::ranges::sort(outages);
    fmt::print("{:<44} median {:4.0f} ms, worst {:4.0f} ms\n", name, milliseconds(outages[kSeeds / 2]),
               milliseconds(outages.back()));
  }
}

}  // namespace
}  // namespace th

int main(int argc, char** argv) {
  if (argc == 2 && std::string_view(argv[1]) == "faults") {
    th::report_outages();
    return 0;
  }
  th::Shape shape;
  const std::array fields{&shape.nodes, &shape.groups, &shape.fences_per_second, &shape.writes_per_second};
  bool valid = static_cast<std::size_t>(argc) == fields.size() + 1;
  for (std::size_t which = 0; valid && which < fields.size(); ++which) {
    valid = absl::SimpleAtoi(argv[which + 1], fields[which]);
  }
  if (!valid || shape.nodes < 3) {
    fmt::print(stderr,
               "usage: replica_bench NODES GROUPS FENCES_PER_SECOND WRITES_PER_SECOND, or replica_bench faults\n");
    return 2;
  }
  th::Bench loaded(shape);
  loaded.measure_load();
  loaded.measure_failover("failover after a pause", 0, &th::fake::Host::pause);
  th::Bench killed(shape);
  fmt::print("idle");
  killed.measure_failover("failover after a kill", 0, &th::fake::Host::crash);
  return 0;
}
