// The CPU that hosts spend on the wide calls of examples/risk, with and without cached partials. One thread plays 12
// hosts of 100 partitions in turn, so rows come from memory, and writes go on at the benchmark's pace.
//   order_bench [calls] [wide calls a second]

#include <ctime>
#include <fstream>
#include <sstream>

#include "partition/test_ledger.h"
#include "partition/test_rig.h"
#include "shard/order_run.h"

namespace th {
namespace {

using Ledger = rig::LedgerPartition;

constexpr TableId kTable{1};
constexpr std::uint32_t kHosts = 12;
constexpr std::int64_t kLedgerUsASecond = Ledger::kHourUs / 228;
constexpr std::array kFilters{"none", "amount", "risk", "country"};

double thread_ms() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) * 1e3 + static_cast<double>(now.tv_nsec) / 1e6;
}

std::shared_ptr<const Program> load_risk() {
  std::ostringstream bytes;
  bytes << std::ifstream(TH_RISK_NATIVE, std::ios::binary).rdbuf();
  return Program::load(bytes.str()).value();
}

struct Spent {
  double plain_ms = 0;
  double cached_ms = 0;
  double calls = 0;
  double hits = 0;
  double fall_backs = 0;
};

class Bench {
 public:
  Bench() {
    for (std::uint32_t host = 0; host < kHosts; ++host) caches_.emplace_back(env_);
    for (std::uint32_t i = 0; i < Ledger::kPartitions; ++i) {
      ledgers_.emplace_back(i + 1);
      TH_CHECK(replicas_.emplace_back(env_, store_, std::to_string(i)).apply(PutTable{kTable, 1, Ledger::schema()}));
    }
    write(2 * Ledger::kHourUs);
    world_.run_for(30s);
  }

  void pass(Duration time) {
    write(kLedgerUsASecond * time / 1s);
    world_.run_for(time);
  }

  Job draw(std::uint32_t route, std::size_t filter) {
    fake::Random& random = world_.random();
    const abi::Stage& stage = program_->manifest().stages[route];
    const auto from = now_us_ - Ledger::kHourUs / 2 - static_cast<std::int64_t>(random.below(Ledger::kHourUs));
    std::vector<abi::Filter> filters{{"ts", abi::Compare::ge, std::vector{from}},
                                     {"ts", abi::Compare::lt, std::vector{now_us_}}};
    const auto below = [&](std::uint64_t bound) { return static_cast<std::int64_t>(random.below(bound)); };
    if (filter == 1) filters.push_back({"amount", abi::Compare::ge, std::vector{below(3000) << below(3)}});
    if (filter == 2) filters.push_back({"risk_score", abi::Compare::ge, std::vector{below(1000)}});
    if (filter == 3)
      filters.push_back(
          {"country", abi::Compare::eq,
           std::vector{std::string{static_cast<char>('A' + below(5)), static_cast<char>('A' + below(8))}}});
    const abi::Request request{.method = "POST",
                               .body = R"({"from":"2026-01-01T00:00:00Z","to":"2026-01-02T00:00:00Z"})"};
    const auto plan = std::get<abi::Plan>(program_->handle(route, request, {kBudget, 1min}).value());
    return {.stage = plan.stage,
            .args = plan.args,
            .inputs = {bind_scan(kTable, Ledger::schema(), stage.inputs[0], filters).value()},
            .budget = kBudget};
  }

  void call(const Job& job, bool cached, Spent& spent) {
    for (std::uint32_t host = 0; host < kHosts; ++host) {
      OrderRun::Setup setup{.order = {.sources = kHosts},
                            .job = job,
                            .program = program_,
                            .deadline = env_.loop.now() + 1min,
                            .worth_a_worker = 1min};
      for (std::uint32_t i = host; i < Ledger::kPartitions; i += kHosts) {
        setup.shards.push_back({setup.shards.size(), versions_[i].get()});
        setup.order.targets.partitions.emplace_back(i);
      }
      const double start_ms = thread_ms();
      if (cached) setup.reuse = caches_[host].plan(job, setup.order.targets, setup.shards);
      bool done = false;
      OrderRun::start(env_, scheduler_, setup, [&](OrderRun::Outcome outcome) {
        TH_CHECK(outcome.disclosure);
        std::uint64_t rows = 0;
        for (const CoveredDetail& detail : outcome.details) rows += detail.rows;
        if (setup.reuse.base || setup.reuse.keep)
          caches_[host].learn(setup.reuse, outcome.fell_back, rows, outcome.made);
        if (setup.reuse.base) (outcome.fell_back ? spent.fall_backs : spent.hits) += 1.0 / kHosts;
        done = true;
      });
      TH_CHECK(world_.run_until([&] { return done; }));
      (cached ? spent.cached_ms : spent.plain_ms) += thread_ms() - start_ms;
    }
  }

  fake::Random& random() { return world_.random(); }

 private:
  void write(std::int64_t ledger_us) {
    now_us_ += ledger_us;
    versions_.clear();
    for (std::uint32_t i = 0; i < Ledger::kPartitions; ++i) {
      while (ledgers_[i].before(now_us_))
        TH_CHECK(replicas_[i].apply(WriteRows{.table = kTable, .rows = ledgers_[i].next_batch(2000, now_us_)}));
      versions_.push_back(replicas_[i].partition().version());
    }
  }

  static inline const abi::Budget kBudget = Limits().default_budget;
  fake::World world_;
  Env& env_ = world_.boot(NodeId(1));
  PartitionStore store_{env_};
  Scheduler scheduler_{env_, Pool::scan};
  std::shared_ptr<const Program> program_ = load_risk();
  std::deque<PartialCache> caches_;
  std::deque<rig::Replica> replicas_;
  std::vector<Ledger> ledgers_;
  std::vector<std::shared_ptr<const PartitionVersion>> versions_;
  std::int64_t now_us_ = Ledger::kStartUs;
};

void measure(int calls, int rate) {
  constexpr int kCallsAStep = 20;
  Bench bench;
  std::array<std::array<Spent, kFilters.size()>, 3> spent;
  for (int call = -3 * calls; call < calls; ++call) {
    if (call == 0) spent = {};
    if (call % kCallsAStep == 0) bench.pass(Duration(1s) * kCallsAStep / rate);
    const auto route = bench.random().one_of<std::uint32_t>({0, 0, 1, 2});
    const auto filter = bench.random().one_of<std::size_t>({0, 0, 0, 1, 2, 3});
    const Job job = bench.draw(route, filter);
    const bool cached_first = call % 2 == 0 || call < 0;
    bench.call(job, cached_first, spent[route][filter]);
    if (call >= 0) bench.call(job, !cached_first, spent[route][filter]);
    ++spent[route][filter].calls;
  }
  Spent all;
  fmt::print("class filter   plain ms  cached ms  hits  fell back\n");
  for (std::size_t route = 0; route < spent.size(); ++route) {
    for (std::size_t filter = 0; filter < kFilters.size(); ++filter) {
      const Spent& one = spent[route][filter];
      fmt::print("{}     {:8} {:8.2f} {:10.2f} {:4.0f}% {:9.1f}%\n", "BCD"[route], kFilters[filter],
                 one.plain_ms / one.calls, one.cached_ms / one.calls, 100 * one.hits / one.calls,
                 100 * one.fall_backs / one.calls);
      all.plain_ms += one.plain_ms / calls;
      all.cached_ms += one.cached_ms / calls;
    }
  }
  fmt::print("all            {:8.2f} {:10.2f}\n", all.plain_ms, all.cached_ms);
}

}  // namespace
}  // namespace th

int main(int count, char** arguments) {
  th::measure(count > 1 ? std::stoi(arguments[1]) : 800, count > 2 ? std::stoi(arguments[2]) : 800);
}
