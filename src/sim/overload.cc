#include "sim/overload.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/contains.h"
#include "fake/cpu.h"
#include "sandbox/meter.h"
#include "sim/requests.h"
#include "sim/shared_machines.h"
#include "sim/stage.h"
#include "sim/theft.h"

namespace th::sim {
namespace {

constexpr std::uint32_t kPartitionsAHost = 2;
constexpr std::uint32_t kPartitionsOnAFleetsHost = 4;
constexpr Duration kDeadline = 800ms;
constexpr Duration kHedgeAfter = 250ms;  // As the benchmark's client, when a node is paused.
constexpr Duration kStormsHedgeAfter = 400ms;
constexpr Duration kCalm = 3s;
constexpr Duration kFaultLasts = 2s;
constexpr Duration kRestartTakes = 1s;
constexpr Duration kStallLasts = 1400ms;  // Just short of Limits::peer_silence, which replaces the connection.
constexpr Duration kFleetsWaveGap = 80ms;
constexpr Duration kWriteGap = 20ms;
constexpr std::size_t kRowsPerWrite = 8;

// The work for a call costs about six times what it does on real one-core machines, so that a sixth of the calls
// fill the cluster and a run takes seconds. A socket's write costs what it does there.
constexpr Duration kHandlerCost = 100us;
constexpr Duration kPartitionCost = 400us;
constexpr Duration kDearPartitionCost = 125ms;
constexpr std::size_t kDearMark = 99;  // The `k` of a dear call, which is the last byte of its function's arguments.
constexpr std::string_view kOtherTable = "written";

fake::Pace pace_of(bool gateway, Bottleneck bottleneck) {
  const bool slow_loop = bottleneck == (gateway ? Bottleneck::gateways : Bottleneck::relays);
  return {.socket_write = gateway ? 10us : 80us,  // A gateway has IO threads.
          .cores = gateway ? 4U : 1U,
          .loop_task = gateway ? 15us : 5us,
          .loop_kibibyte = slow_loop ? (gateway ? 1500us : 1000us) : 50us,
          .background_task = gateway ? 2us : 30us};
}

Duration percentile(std::vector<Duration>& times, std::size_t percent) {
  std::ranges::sort(times);
  return times.empty() ? Duration{} : times[(times.size() - 1) * percent / 100];
}

std::string reason_of(const Reply& reply) {
  constexpr std::string_view kField = R"("reason":")";
  const std::size_t at = reply ? reply->body.find(kField) : std::string::npos;
  if (at == std::string::npos) return "silence";
  const std::string rest = reply->body.substr(at + kField.size());
  return rest.substr(0, rest.find('"'));
}

class Trial {
 public:
  Trial(const LoadShape& shape, Load load)
      : load_(std::move(load)),
        gateways_(shape.gateways),
        seed_(shape.seed),
        subrequest_(shape.subrequest),
        cold_partition_(shape.cold_partition),
        stage_(shape.seed, {.nodes = shape.hosts + gateways_,
                            .gateways = gateways_,
                            .partitions = (shape.is_fleet ? kPartitionsOnAFleetsHost : kPartitionsAHost) * shape.hosts,
                            .zones = 3}) {
    if (!shape.is_fleet) {
      world_.limits().relay_from_hosts = 9;
      // Leaders stay where they are, so that every change of term is an election.
      world_.limits().balance_above_percent = world_.limits().balance_from_rows = 1'000'000;
    }
    for (const NodeId id : bed_.nodes()) bed_.host(id).pace = pace_of(id.value <= gateways_, shape.bottleneck);
    guest_meter = [](std::string_view input, bool reads_rows) {
      const bool dear = input.ends_with(static_cast<char>(kDearMark));
      if (reads_rows && !dear && partition_meter != nullptr) return;
      fake::Cpu::spend(!reads_rows ? kHandlerCost : dear ? kDearPartitionCost : kPartitionCost);
    };
    if (!shape.is_fleet) return;
    // A fifth of an order's cost is the same for any number of partitions. None of it is booked to just one of them.
    partition_meter = [](NodeId, std::size_t count) { fake::Cpu::spend(kPartitionCost * static_cast<int>(count + 1)); };
    if (shape.subrequest > 0us) {
      world_.limits().wave_gap = std::chrono::round<Duration>(Limits().wave_gap * std::sqrt(300.0 / shape.hosts));
    }
    if (load_.fault != LoadFault::long_tail) return;
    partition_meter = [](NodeId, std::size_t count) {
      fake::Cpu::spend(kPartitionCost / 4 * static_cast<int>(count + 1));
    };
    world_.limits().wave_gap = std::chrono::duration_cast<Duration>(kFleetsWaveGap / std::sqrt(shape.hosts));
  }
  Trial(const Trial&) = delete;
  ~Trial() {
    guest_meter = nullptr;
    partition_meter = nullptr;
  }

  Result<LoadOutcome> run() {
    if (!set_up()) return fail(Code::failed, "violation", "{}", bed_.verdict().violation());
    if (subrequest_ > 0us) machines_.emplace(bed_, hosts(), subrequest_, cold_partition_, seed_);
    bed_.net().conditions = {.least_delay = 500us, .most_delay = load_.fault == LoadFault::long_tail ? 15ms : 1500us};
    begin_ = end_ = world_.elapsed() + kCalm;
    arrive(load_.calm, world_.elapsed(), begin_, Kind::measured);
    for (const Load::Phase& phase : load_.phases) {
      arrive(phase.rate, end_, end_ + phase.length, Kind::measured);
      end_ += phase.length;
    }
    arrive(load_.calm, end_, end_ + kCalm, Kind::measured);
    arrive(load_.neighbour.rate, begin_, end_, Kind::neighbour);
    for (Duration at = kCalm; at < end_ - world_.elapsed(); at += kWriteGap) world_.after(at, [this] { write(); });
    outcome_.on_time.resize(std::chrono::ceil<std::chrono::seconds>(end_ - begin_ - load_.uncounted).count());

    world_.run_for(kCalm);
    const std::uint64_t terms = sum_of_terms();
    strike();
    world_.run_for(end_ - begin_ + kCalm + 2 * kDeadline);
    outcome_.elections = static_cast<unsigned>(sum_of_terms() - terms);
    outcome_.median = percentile(answers_, 50);
    outcome_.p99 = percentile(answers_, 99);
    outcome_.refusal_p99 = percentile(refusals_, 99);
    outcome_.write_p99 = percentile(writes_, 99);
    if (!bed_.verdict().clean()) return fail(Code::failed, "violation", "{}", bed_.verdict().violation());
    return outcome_;
  }

 private:
  enum class Kind : std::uint8_t { measured, neighbour };
  struct Call {
    HttpRequest request;
    Duration due;
    Kind kind;
    NodeId gateway;  // Of the last try.
    unsigned open_tries = 0;
    bool refused = false;
    bool ended = false;
  };
  using CallPtr = std::shared_ptr<Call>;

  // The wide guest shares no work between calls. Writes go to another table, so that calls keep their cost.
  bool set_up() {
    const HttpRequest principal{"PUT", "/v1/principals/other", {}, R"({"call": ["*"]})"};
    if (!stage_.set_up() || !stage_.insist(deploy(guests().back().wasm)) || !stage_.insist(create_table(kOtherTable)) ||
        !stage_.insist(principal) || !stage_.insist(ask({}))) {
      return false;
    }
    const Reply token = bed_.fetch(NodeId(1), {"POST", "/v1/principals/other/tokens"});
    TH_CHECK(token && token->status == 200);
    other_token_ = nlohmann::json::parse(token->body).at("token");
    world_.run_for((subrequest_ > 0us ? 1 : 4) * world_.limits().steady_after);
    // The deploy's large messages can make a slow loop lag for so long that its node leads nothing for half a minute.
    if (subrequest_ == 0us) return world_.run_until([this] { return has_preferred_leaders(); }, 1min);
    // A look after every event would take minutes with hundreds of hosts.
    for (int look = 0; look < 240 && !has_preferred_leaders(); ++look) world_.run_for(250ms);
    return has_preferred_leaders();
  }

  std::vector<NodeId> hosts() const { return {bed_.nodes().begin() + gateways_, bed_.nodes().end()}; }

  void rob() {
    std::vector<NodeId> robbed;
    for (const NodeId id : hosts()) {
      const bool dies = load_.fault == LoadFault::theft_and_zone && id.value % 3 == 0;
      dies ? bed_.host(id).crash() : robbed.push_back(id);
    }
    theft_.emplace(bed_, robbed, end_, dice(spell_dice_), dice(stop_dice_),
                   load_.fault == LoadFault::clumped_theft ? 0.5 : 0);
    if (load_.fault == LoadFault::long_tail) theft_->add_long_stops();
  }

  // On shared machines, every build and setting meets the same calls and spells.
  fake::Random& dice(fake::Random& own) { return machines_ ? own : bed_.random(); }

  bool has_preferred_leaders() {
    const Catalog& catalog = *bed_.node(NodeId(1))->cluster().catalog();
    for (GroupId group; group.value < bed_.group_count(); group = group.next()) {
      if (!catalog.prefers(group, bed_.leader(group))) return false;
    }
    return true;
  }

  std::uint64_t sum_of_terms() {
    std::uint64_t sum = 0;
    for (GroupId group; group.value < bed_.group_count(); group = group.next()) {
      if (const NodeId leader = bed_.leader(group)) sum += bed_.node(leader)->replicas().hint(group).term.value;
    }
    return sum;
  }

  void strike() {
    const NodeId host = bed_.leader(group_of(PartitionId(0)));
    const NodeId gateway(1);
    if (load_.fault == LoadFault::host_killed) bed_.host(host).crash();
    if (const GroupId group = group_of(PartitionId(0)); load_.fault == LoadFault::hand_over)
      bed_.node(host)->replicas().transfer(group, bed_.voters(group).back());
    if (load_.fault == LoadFault::rolling_restart) restart_from(hosts().front());
    for (Duration at = 1s; load_.fault == LoadFault::host_erratic && begin_ + at < end_; at += 2s) {
      world_.after(at, [this, host] { bed_.host(host).set_cpu_share(1.0 / 3); });
      world_.after(at + 1s, [this, host] { bed_.host(host).set_cpu_share(1); });
    }
    if (contains(
            std::array{LoadFault::theft, LoadFault::long_tail, LoadFault::clumped_theft, LoadFault::theft_and_zone},
            load_.fault))
      rob();
    if (load_.fault == LoadFault::relay_link_cut) bed_.net().cut(gateway, host);
    if (load_.fault == LoadFault::gateway_link_cut) bed_.net().cut(gateway, gateway.next());
    if (load_.fault == LoadFault::relay_connection_stalled) stall_connection(gateway, host);
    if (load_.fault == LoadFault::gateway_connection_stalled) stall_connection(gateway, gateway.next());
    if (load_.fault != LoadFault::host_paused && load_.fault != LoadFault::gateway_paused) return;
    fake::Host& paused = bed_.host(load_.fault == LoadFault::host_paused ? host : gateway);
    paused.pause();
    world_.after(kFaultLasts, [&paused] { paused.resume(); });
  }

  void restart_from(NodeId host) {
    if (host > bed_.nodes().back() || world_.elapsed() >= end_) return;
    bed_.node(host)->prepare_to_stop([this, host] {
      bed_.host(host).crash();
      world_.after(kRestartTakes, [this, host] {
        TH_CHECK(bed_.start(host));
        restart_next_once_ready(host);
      });
    });
  }

  void restart_next_once_ready(NodeId host) {
    if (bed_.node(host)->cluster().ready()) return restart_from(host.next());
    world_.after(100ms, [this, host] { restart_next_once_ready(host); });
  }

  void stall_connection(NodeId one, NodeId other) {
    bed_.net().intercept([one, other](const fake::Packet& packet) {
      const bool stalled = packet.lane == Lane::calls && std::minmax(packet.from, packet.to) == std::minmax(one, other);
      return stalled ? fake::Verdict::hold : fake::Verdict::deliver;
    });
    world_.after(kStallLasts, [&net = bed_.net()] {
      net.intercept(nullptr);
      net.release();
    });
  }

  // A Poisson process.
  void arrive(double rate, Duration from, Duration until, Kind kind) {
    if (rate == 0) return;
    const double uniform = static_cast<double>(dice(call_dice_).between(1, 1'000'000)) / 1e6;
    const Duration due = from + Duration(std::llround(-std::log(uniform) * 1e6 / rate));
    if (due >= until) return;
    world_.after(due - world_.elapsed(), [=, this] {
      call(kind);
      arrive(rate, due, until, kind);
    });
  }

  void write() {
    std::vector<Ledger::Version> rows(kRowsPerWrite);
    for (Ledger::Version& row : rows) row.account = static_cast<std::int64_t>(bed_.random().next() >> 1);
    bed_.send(next_gateway({}), put_rows(rows, false, kOtherTable), 2 * kDeadline,
              [this, sent = world_.elapsed()](const Reply& reply) {
                writes_.push_back(reply && reply->status == 200 ? world_.elapsed() - sent : 2 * kDeadline);
              });
  }

  NodeId next_gateway(NodeId except) {
    for (;;) {
      if (const NodeId gateway(++turn_ % gateways_ + 1); gateway != except) return gateway;
    }
  }

  // One call in five is a top.
  void call(Kind kind) {
    const bool dear = kind == Kind::neighbour && load_.neighbour.dear;
    const std::size_t k = dear ? kDearMark : bed_.random().chance(0.2) ? 3 : 0;
    const auto call = std::make_shared<Call>(ask({.k = k}), world_.elapsed(), kind);
    call->request.headers.emplace_back("idempotency-key", std::to_string(++keys_));
    if (kind == Kind::neighbour && load_.neighbour.other_principal) {
      call->request.headers.emplace_back("authorization", "Bearer " + other_token_);
    }
    attempt(call);
    if (load_.fault == LoadFault::gateway_paused) hedge(call, kHedgeAfter);
    if (!load_.hedges) return;
    hedge(call, kStormsHedgeAfter);
    hedge(call, 2 * kStormsHedgeAfter);
  }

  void hedge(const CallPtr& call, Duration after) {
    world_.after(after, [this, call] {
      if (!call->ended) attempt(call);
    });
  }

  bool counts(const Call& call) const {
    return call.kind == Kind::measured && call.due >= begin_ + load_.uncounted && call.due < end_;
  }

  void attempt(const CallPtr& call) {
    call->gateway = next_gateway(call->gateway);
    ++call->open_tries;
    outcome_.attempts += counts(*call) ? 1 : 0;
    bed_.send(call->gateway, call->request, 2 * kDeadline, [this, call](const Reply& reply) {
      --call->open_tries;
      if (call->ended) return;
      const Duration age = world_.elapsed() - call->due;
      if (reply && reply->status == 200) return end(*call, age > kDeadline ? "late" : "");
      if (!std::exchange(call->refused, true) && counts(*call)) refusals_.push_back(age);
      if (load_.retries && age < kDeadline) return attempt(call);
      if (call->open_tries == 0) end(*call, reason_of(reply));
    });
  }

  void end(Call& call, const std::string& miss) {
    call.ended = true;
    if (call.kind == Kind::measured && !miss.empty()) outcome_.recovery = std::max(outcome_.recovery, call.due - end_);
    if (!counts(call)) return;
    ++outcome_.offered;
    if (!miss.empty()) return void(++outcome_.misses[miss]);
    ++outcome_.on_time[(call.due - begin_ - load_.uncounted) / 1s];
    outcome_.slow += world_.elapsed() - call.due > kDeadline / 2 ? 1 : 0;
    answers_.push_back(world_.elapsed() - call.due);
  }

  const Load load_;
  const std::uint32_t gateways_;
  const std::uint64_t seed_;
  const Duration subrequest_;
  const Duration cold_partition_;
  fake::Random call_dice_{3 * seed_};
  fake::Random spell_dice_{3 * seed_ + 1};
  fake::Random stop_dice_{3 * seed_ + 2};
  LoadOutcome outcome_;
  Duration begin_{};  // Of the phases.
  Duration end_{};
  std::uint32_t turn_ = 0;
  unsigned keys_ = 0;
  std::string other_token_;
  std::vector<Duration> answers_;
  std::vector<Duration> refusals_;
  std::vector<Duration> writes_;
  std::optional<Theft> theft_;
  std::optional<SharedMachines> machines_;
  Stage stage_;  // After what its pending requests use.
  Testbed& bed_ = stage_.bed;
  fake::World& world_ = bed_.world();
};

}  // namespace

unsigned LoadOutcome::missed() const { return offered - std::reduce(on_time.begin(), on_time.end()); }

double LoadOutcome::mean_on_time() const { return (offered - missed()) / static_cast<double>(on_time.size()); }

Result<LoadOutcome> offer(const LoadShape& shape, const Load& load) { return Trial(shape, load).run(); }

double find_goodput(const LoadShape& shape) {
  double holds = 200;
  double fails = 3200;
  while (fails > 1.05 * holds) {
    const double rate = std::sqrt(holds * fails);
    const Result<LoadOutcome> outcome = offer(shape, {.calm = rate / 2, .phases = {{rate, 10s}}});
    (outcome && outcome->missed() * 1000 <= outcome->offered ? holds : fails) = rate;
  }
  return holds;
}

std::vector<std::pair<std::string, Load>> load_cases(double goodput) {
  const double peak = goodput / 3;  // As 2,000 calls/s are of what 60 real hosts hold.
  const double high_peak = 0.7 * goodput;
  std::vector<std::pair<std::string, Load>> cases{{"peak", {peak, {{peak, 5s}}}}};
  for (const double times : {1.5, 3.0, 10.0}) {
    cases.push_back({fmt::format("{}x", times), {peak, {{times * goodput, 10s}}}});
    cases.push_back({fmt::format("{}x-retries", times), {peak, {{times * goodput, 10s}}, /*retries=*/true}});
    cases.push_back(
        {fmt::format("{}x-hedges", times), {.calm = peak, .phases = {{times * goodput, 10s}}, .hedges = true}});
  }
  cases.push_back({"3x-erratic", {.calm = peak, .phases = {{3 * goodput, 10s}}, .fault = LoadFault::host_erratic}});
  for (const auto& [name, rate] : {std::pair("spikes", peak), std::pair("high-spikes", high_peak)}) {
    cases.push_back({name, {rate, {{3 * rate, 500ms}, {rate, 4500ms}, {3 * rate, 500ms}, {rate, 4500ms}}}});
  }
  cases.push_back({"burst", {1, {{50 * goodput, 10ms}, {1, 990ms}}}});
  for (const auto& [name, fault] :
       {std::pair("host-killed", LoadFault::host_killed), std::pair("host-paused", LoadFault::host_paused),
        std::pair("gateway-paused", LoadFault::gateway_paused), std::pair("relay-link", LoadFault::relay_link_cut),
        std::pair("gateway-link", LoadFault::gateway_link_cut),
        std::pair("relay-stall", LoadFault::relay_connection_stalled),
        std::pair("gateway-stall", LoadFault::gateway_connection_stalled)}) {
    cases.push_back({name, {.calm = peak, .phases = {{peak, 6s}}, .fault = fault}});
  }
  for (const auto& [name, neighbour] :
       {std::pair("dear", Neighbour{1, /*dear=*/true}), std::pair("many-dear", Neighbour{10, /*dear=*/true}),
        std::pair("greedy", Neighbour{.rate = 3 * goodput, .other_principal = true}),
        std::pair("greedy-dear", Neighbour{50, /*dear=*/true, /*other_principal=*/true})}) {
    cases.push_back({name, {.calm = peak, .phases = {{peak, 8s}}, .neighbour = neighbour}});
  }
  return cases;
}

std::vector<std::pair<std::string, Load>> fleet_cases(double goodput) {
  const double peak = goodput / 2;
  const auto robbed_at = [peak](double rate) {
    return Load{.calm = peak, .phases = {{rate, 30s}}, .hedges = true, .fault = LoadFault::theft};
  };
  const auto main_job = [peak](LoadFault fault, Duration uncounted) {
    return Load{
        .calm = peak, .phases = {{peak, uncounted + 30s}}, .hedges = true, .fault = fault, .uncounted = uncounted};
  };
  return {{"peak", {peak, {{peak, 5s}}}},
          {"spells", main_job(LoadFault::theft, 0s)},
          {"clumps", main_job(LoadFault::clumped_theft, 0s)},
          {"zone-lost", main_job(LoadFault::theft_and_zone, 3s)},
          {"theft-low", robbed_at(0.2 * goodput)},
          {"theft", robbed_at(peak)},
          {"theft-high", robbed_at(0.65 * goodput)},
          {"long-tail",
           {.calm = 1.2 * goodput, .phases = {{1.2 * goodput, 20s}}, .hedges = true, .fault = LoadFault::long_tail}},
          {"long-tail-storm",
           {.calm = 1.2 * goodput, .phases = {{8 * goodput, 8s}}, .hedges = true, .fault = LoadFault::long_tail}},
          {"storm", {peak, {{3 * goodput, 10s}}, /*retries=*/true}},
          {"theft-storm", {peak, {{3 * goodput, 20s}}, /*retries=*/true, /*hedges=*/false, LoadFault::theft}},
          {"host-killed", {.calm = peak, .phases = {{0.7 * goodput, 8s}}, .fault = LoadFault::host_killed}},
          {"rolling", {.calm = peak, .phases = {{0.7 * goodput, 15s}}, .fault = LoadFault::rolling_restart}},
          {"dear", {.calm = peak, .phases = {{peak, 8s}}, .neighbour = {1, /*dear=*/true}}}};
}

std::string describe(const LoadOutcome& outcome, double goodput) {
  return fmt::format(
      "on time {:3.0f}% of goodput, worst second {:3.0f}%; ms: p50 {:3} p99 {:3} refusal p99 {:3} write p99 {:3} "
      "recovery {:4}; {:.1f} attempts a call, {} elections, of {} were {} slow and {} missed {}",
      100 * outcome.mean_on_time() / goodput, 100 * std::ranges::min(outcome.on_time) / goodput, outcome.median / 1ms,
      outcome.p99 / 1ms, outcome.refusal_p99 / 1ms, outcome.write_p99 / 1ms, outcome.recovery / 1ms,
      static_cast<double>(outcome.attempts) / outcome.offered, outcome.elections, outcome.offered, outcome.slow,
      outcome.missed(), outcome.misses);
}

}  // namespace th::sim
