#include "sim/zone_loss.h"

#include <algorithm>
#include <cmath>

#include "sim/requests.h"
#include "sim/stage.h"

namespace th::sim {
namespace {

constexpr std::uint32_t kGateways = 4;
constexpr std::uint32_t kZones = 3;
constexpr Duration kDeadline = 800ms;
constexpr Duration kHedgeAfter = 400ms;
constexpr Duration kShunned = 1s;
constexpr Duration kWarmUp = 3s;
constexpr Duration kFleetsWaveGap = 60ms;
constexpr Duration kWatchedAfter = 14s;  // Long enough for the zone to take its groups back.
constexpr Duration kWriteGap = 50ms;
constexpr std::size_t kRowsPerWrite = 100;

class Trial {
 public:
  explicit Trial(const ZoneTrial& trial)
      : trial_(trial),
        stage_(
            trial.seed,
            {.nodes = trial.hosts + kGateways, .gateways = kGateways, .partitions = 4 * trial.hosts, .zones = kZones}) {
    if (trial.is_fleet) {
      world_.limits().wave_gap = std::chrono::duration_cast<Duration>(kFleetsWaveGap / std::sqrt(trial.hosts));
    } else if (trial.forces_relays) {
      world_.limits().relay_from_hosts = 48;
    }
  }

  Result<ZoneLoss> run() {
    if (!stage_.set_up() || !stage_.insist(ask({}))) {
      return fail(Code::failed, "violation", "{}", bed_.verdict().violation());
    }
    bed_.net().conditions = {.least_delay = 500us, .most_delay = 2ms};
    for (const NodeId id : bed_.nodes()) {
      bed_.host(id).pace.most_task = 8ms;
      bed_.host(id).pace.slow_share = 0.002;
      bed_.host(id).pace.most_slow_task = 100ms;
      bed_.host(id).pace.socket_write = id.value <= kGateways ? 30us : 150us;  // A gateway has IO threads.
    }
    fault_at_ = world_.elapsed() + kWarmUp;
    const Duration watched = trial_.cut_lasts + trial_.spread + kWatchedAfter;
    const Duration call_gap = Duration(1s) / trial_.calls_per_s;
    for (Duration at{}; at < kWarmUp + watched; at += call_gap) world_.after(at, [this] { call(); });
    for (Duration at{}; at < kWarmUp + watched; at += kWriteGap) world_.after(at, [this] { write(); });
    world_.run_for(kWarmUp);
    strike();
    for (Duration at{}; at < trial_.cut_lasts; at += 10ms) {
      world_.after(at, [this, at] {
        if (!all_groups_led()) loss_.until_led = at + 10ms;
      });
    }
    world_.run_for(watched + kDeadline);
    for (auto& [second, times] : took_) {
      std::ranges::sort(times);
      loss_.seconds[second].median = times[times.size() / 2];
      loss_.seconds[second].slowest = times.back();
    }
    return loss_;
  }

 private:
  struct Call {
    HttpRequest request;
    Duration sent_at;
    NodeId gateway;  // Of the last try.
    bool sound_entry = false;
    unsigned open_tries = 0;
    bool ended = false;
  };
  using CallPtr = std::shared_ptr<Call>;
  struct Cut {
    Duration from;
    Duration until;
  };

  bool is_lost(NodeId id) const { return id.value % kZones == (trial_.lost_gateways == 2 ? 1 : 0); }

  void for_each_crossing_link(const std::function<void(NodeId, NodeId)>& act) {
    for (const NodeId inside : bed_.nodes()) {
      for (const NodeId outside : bed_.nodes()) {
        if (is_lost(inside) && !is_lost(outside)) act(inside, outside);
      }
    }
  }

  void strike() {
    for (const NodeId id : bed_.nodes()) {
      if (is_lost(id) && trial_.fault == ZoneFault::killed) bed_.host(id).crash();
      if (is_lost(id) && trial_.fault == ZoneFault::without_power) bed_.host(id).power_loss();
    }
    if (trial_.fault != ZoneFault::cut_off) return;
    const auto draw = [this] { return trial_.spread > 0us ? bed_.random().between(0us, trial_.spread) : 0us; };
    for (const NodeId id : bed_.nodes()) cuts_[id] = {draw(), trial_.cut_lasts + draw()};
    fake::Net& net = bed_.net();
    const Limits& limits = world_.limits();
    for_each_crossing_link([&](NodeId a, NodeId b) {
      const Duration from = cut_of(a, b).from;
      from == 0us ? net.cut(a, b) : void(world_.after(from, [&net, a, b] { net.cut(a, b); }));
    });
    // Real nodes give up on their silent connections, and then on each attempt to connect.
    for (Duration at = limits.peer_silence; at < trial_.cut_lasts + trial_.spread; at += limits.peer_connect_timeout) {
      world_.after(at, [this, &net, &limits, at] {
        for_each_crossing_link([&](NodeId a, NodeId b) {
          if (const Cut cut = cut_of(a, b); at >= cut.from + limits.peer_silence && at < cut.until) net.reset(a, b);
        });
      });
    }
    // An attempt that began just before the end still fails, so the links come back one by one.
    for_each_crossing_link([&](NodeId a, NodeId b) {
      world_.after(cut_of(a, b).until + bed_.random().between(0us, limits.peer_connect_timeout), [&net, a, b] {
        net.heal(a, b);
        net.reset(a, b);
      });
    });
  }

  Cut cut_of(NodeId a, NodeId b) const {
    return {std::min(cuts_.at(a).from, cuts_.at(b).from), std::max(cuts_.at(a).until, cuts_.at(b).until)};
  }

  bool all_groups_led() {
    std::uint32_t led = 0;
    for (const NodeId id : bed_.nodes()) {
      if (is_lost(id)) continue;
      const Replicas& replicas = bed_.node(id)->replicas();
      led += std::ranges::count_if(replicas.groups(), [&](GroupId group) {
        return replicas.leads(group) && replicas.status(group).value_or(GroupStatus()).caught_up;
      });
    }
    return led >= bed_.group_count();
  }

  NodeId next_gateway(NodeId except) {
    for (std::uint32_t tried = 0;; ++tried) {
      const NodeId gateway(++turn_ % kGateways + 1);
      if (gateway != except && (tried >= kGateways || shunned_until_[gateway] <= world_.elapsed())) return gateway;
    }
  }

  void write() {
    std::vector<Ledger::Version> rows(kRowsPerWrite);
    for (Ledger::Version& row : rows) row.account = static_cast<std::int64_t>(bed_.random().next() >> 1);
    bed_.send(next_gateway({}), put_rows(rows, false), kDeadline, [](const Reply& /*reply*/) {});
  }

  void call() {
    const auto call = std::make_shared<Call>(ask({}), world_.elapsed());
    call->request.headers.emplace_back("idempotency-key", std::to_string(++calls_));
    attempt(call);
    call->sound_entry = !is_lost(call->gateway);
    world_.after(kHedgeAfter, [this, call] {
      if (!call->ended) move_on(call);
    });
    world_.after(kDeadline, [this, call] { end(*call, /*answered=*/false); });
  }

  void move_on(const CallPtr& call) {
    shunned_until_[call->gateway] = world_.elapsed() + kShunned;
    attempt(call);
  }

  void attempt(const CallPtr& call) {
    call->gateway = next_gateway(call->gateway);
    if (!bed_.host(call->gateway).powered()) return;
    ++call->open_tries;
    bed_.send(call->gateway, call->request, 2 * kDeadline, [this, call](const Reply& reply) {
      --call->open_tries;
      if (call->ended) return;
      if (!reply) return move_on(call);
      if (reply->status == 200 || call->open_tries == 0) end(*call, reply->status == 200);
    });
  }

  void end(Call& call, bool answered) {
    if (std::exchange(call.ended, true)) return;
    const std::int64_t second = std::chrono::floor<std::chrono::seconds>(call.sent_at - fault_at_).count();
    loss_.seconds[second].missed += answered ? 0 : 1;
    if (call.sound_entry) took_[second].push_back(answered ? world_.elapsed() - call.sent_at : kDeadline);
  }

  const ZoneTrial trial_;
  ZoneLoss loss_;
  Duration fault_at_{};
  std::uint32_t turn_ = 0;
  unsigned calls_ = 0;
  std::map<std::int64_t, std::vector<Duration>> took_;  // By second.
  std::map<NodeId, Duration> shunned_until_;
  std::map<NodeId, Cut> cuts_;
  Stage stage_;  // After what its pending requests use.
  Testbed& bed_ = stage_.bed;
  fake::World& world_ = bed_.world();
};

}  // namespace

Result<ZoneLoss> measure_zone_loss(const ZoneTrial& trial) { return Trial(trial).run(); }

}  // namespace th::sim
