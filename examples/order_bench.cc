// The CPU that hosts spend on the wide calls of examples/risk, with and without their caches. One thread plays all the
// hosts of 1,200 partitions in turn, so rows come from memory, and writes go on at the benchmark's pace. Some 400
// calls also run without the caches, and must give the same answer.
//   order_bench [calls] [wide calls a second] [hosts] [hosts to play] [account skew] [merchant skew] [seed]
//               [replaced rows a second on each host]
// With fewer hosts played, the times are scaled up from all but the hottest, and the later rounds mean nothing.

#include <ctime>
#include <fstream>
#include <sstream>

#include "partial/settle.h"
#include "partition/test_ledger.h"
#include "partition/test_rig.h"
#include "shard/host/order_runner.h"
#include "shard/sums/test_menu.h"

namespace th {
namespace {

using Ledger = rig::LedgerPartition;
using Versions = std::vector<std::shared_ptr<const PartitionVersion>>;

constexpr TableId kTable{1};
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
  double calls = 0;
  double ms = 0;
  double hottest_ms = 0;  // Of the host with the busiest account.
  double later_ms = 0;    // The coordinator's merge, with the hosts' part in any further rounds.
  double rows = 0;        // That the function got.
  double rounds = 0;
};

struct Options {
  std::uint32_t hosts;
  std::uint32_t played;
  double account_skew;
  double merchant_skew;
  std::uint64_t seed;
  double replaces_a_second;
};

class Bench {
 public:
  explicit Bench(const Options& options)
      : hosts_(options.hosts), replaces_a_second_(options.replaces_a_second * options.played), world_(options.seed) {
    env_.level = kStagingLevel;
    const auto [hosts, played] = std::pair(options.hosts, options.played);
    for (std::uint32_t host = 0; host < played; ++host) {
      runners_.emplace_back(env_, scheduler_, [this](PartitionId id) { return (*versions_)[id.value]; });
      runners_.back().sums().attach(menu_.demand(), [this] { return menu_.menu(); });
    }
    for (std::uint32_t i = 0; i < Ledger::kPartitions; ++i) {
      if (i % hosts % (hosts / played) != 0 || i % hosts / (hosts / played) >= played) continue;
      ledgers_.emplace_back(i + 1, options.account_skew, options.merchant_skew, options.seed);
      TH_CHECK(replicas_.emplace_back(env_, store_, std::to_string(i)).apply(PutTable{kTable, 1, Ledger::schema()}));
    }
    write(4 * Ledger::kHourUs);
    world_.run_for(30s);
    for (const std::uint32_t route : {0, 1, 2}) menu_.list(draw(route, 0), *versions_);
  }

  void pass(Duration time) {
    for (replaces_due_ += replaces_a_second_ * time / 1s; replaces_due_ >= 1; --replaces_due_) {
      const std::size_t i = random().below(ledgers_.size());
      TH_CHECK(replicas_[i].apply(WriteRows{{}, kTable, OnConflict::replace, ledgers_[i].correction()}));
    }
    write(kLedgerUsASecond * time / 1s);
    world_.run_for(time);
  }

  Job draw(std::uint32_t route, std::size_t filter) {
    fake::Random& random = world_.random();
    const abi::Stage& stage = program_->manifest().stages[route];
    const std::int64_t to = now_us_ - (random.chance(0.05) ? 2 * Ledger::kHourUs : 0);
    const auto from = to - Ledger::kHourUs / 2 - static_cast<std::int64_t>(random.below(Ledger::kHourUs));
    std::vector<abi::Filter> filters{{"ts", abi::Compare::ge, std::vector{from}},
                                     {"ts", abi::Compare::lt, std::vector{to}}};
    const auto below = [&](std::uint64_t bound) { return static_cast<std::int64_t>(random.below(bound)); };
    if (filter == 1) filters.push_back({"amount", abi::Compare::ge, std::vector{Ledger::draw_amount(random)}});
    if (filter == 2) filters.push_back({"risk_score", abi::Compare::ge, std::vector{below(1000)}});
    if (filter == 3)
      filters.push_back(
          {"country", abi::Compare::eq,
           std::vector{std::string{static_cast<char>('A' + below(5)), static_cast<char>('A' + below(8))}}});
    const abi::Request request{.method = "POST",
                               .body = R"({"from":"2026-01-01T00:00:00Z","to":"2026-01-02T00:00:00Z"})"};
    const auto plan = std::get<abi::Plan>(program_->handle(route, request, {kBudget, 1min}).value());
    topic_ = {route, filter == 3 ? encode(filters.back().values) : ""};
    return {.stage = plan.stage,
            .args = plan.args,
            .inputs = {bind_scan(kTable, Ledger::schema(), stage.inputs[0], filters).value()},
            .budget = kBudget,
            .ranks = plan.ranks,
            .partitions = Ledger::kPartitions,
            .forecast = forecasts_[topic_]};
  }

  Bytes call(Job job, bool cached, Spent& spent) {
    while (true) {
      const std::vector<Disclosure> replies = scatter(job, cached, spent);
      const double start_ms = thread_ms();
      std::optional<Bytes> next_forecast;
      Result<Settled> settled = settle(replies, job.budget, job.forecast, &next_forecast);
      spent.later_ms += thread_ms() - start_ms;
      spent.rounds += settled ? settled->rounds : 1;
      if (next_forecast) {
        job.forecast = *std::move(next_forecast);
        continue;
      }
      if (cached) forecasts_[topic_] = std::move(settled.value().forecast);
      ++spent.calls;
      return std::move(settled.value().partial);
    }
  }

  std::vector<Disclosure> scatter(const Job& job, bool cached, Spent& spent) {
    std::vector<Disclosure> replies;
    for (std::uint32_t host = 0; host < runners_.size(); ++host) {
      OrderRun::Setup setup{.order = {.sources = hosts_},
                            .job = job,
                            .program = program_,
                            .pinned = versions_,
                            .deadline = env_.loop.now() + 1min,
                            .worth_a_worker = 1min};
      for (std::uint32_t i = host; i < ledgers_.size(); i += runners_.size()) {
        setup.shards.push_back({setup.shards.size(), (*versions_)[i].get()});
        setup.order.targets.partitions.emplace_back(i);
      }
      const double start_ms = thread_ms();
      auto outcome = world_.await<OrderRun::Outcome>([&](auto done) {
        if (cached) return runners_[host].run(std::move(setup), done);
        OrderRun::start(env_, scheduler_, std::move(setup), done);
      });
      const double took_ms = thread_ms() - start_ms;
      const double weight = host == 0 ? 1 : (hosts_ - 1.0) / static_cast<double>(runners_.size() - 1);
      spent.ms += weight * took_ms;
      if (host == 0) spent.hottest_ms += took_ms;
      for (const CoveredDetail& detail : outcome.details) spent.rows += weight * static_cast<double>(detail.read_rows);
      replies.push_back(std::move(outcome.disclosure).value());
    }
    return replies;
  }

  fake::Random& random() { return world_.random(); }

 private:
  void write(std::int64_t ledger_us) {
    now_us_ += ledger_us;
    versions_ = std::make_shared<Versions>();
    for (std::uint32_t i = 0; i < ledgers_.size(); ++i) {
      while (ledgers_[i].before(now_us_))
        TH_CHECK(replicas_[i].apply(WriteRows{.table = kTable, .rows = ledgers_[i].next_batch(2000, now_us_)}));
      versions_->push_back(replicas_[i].partition().version());
    }
  }

  static inline const abi::Budget kBudget = Limits().default_budget;
  const std::uint32_t hosts_;
  const double replaces_a_second_;
  double replaces_due_ = 0;
  fake::World world_;
  Env& env_ = world_.boot(NodeId(1));
  PartitionStore store_{env_};
  Scheduler scheduler_{env_, Pool::scan};
  std::shared_ptr<const Program> program_ = load_risk();
  sums::TestMenu menu_{env_, program_};
  std::deque<OrderRunner> runners_;
  std::deque<rig::Replica> replicas_;
  std::vector<Ledger> ledgers_;
  std::shared_ptr<Versions> versions_;
  std::int64_t now_us_ = Ledger::kStartUs;
  using Topic = std::pair<std::uint32_t, Bytes>;  // The route, and the country if any.
  std::map<Topic, Bytes> forecasts_;
  Topic topic_;  // Of the last draw().
};

void measure(Bench& bench, int calls, int rate) {
  const int plain_one_in = 1 + calls / 400;
  const int calls_a_step = rate / 40;
  struct Both {
    Spent plain;
    Spent cached;
  };
  std::array<std::array<Both, kFilters.size()>, 3> spent;
  for (int call = -calls; call < calls; ++call) {
    if (call == 0) spent = {};
    if (call % calls_a_step == 0) bench.pass(Duration(1s) * calls_a_step / rate);
    const auto route = bench.random().one_of<std::uint32_t>({0, 0, 1, 2});
    const auto filter = bench.random().one_of<std::size_t>({0, 0, 0, 1, 2, 3});
    const Job job = bench.draw(route, filter);
    const Bytes answer = bench.call(job, true, spent[route][filter].cached);
    if (call >= 0 && call % plain_one_in == 0) TH_CHECK(bench.call(job, false, spent[route][filter].plain) == answer);
  }
  double plain_ms = 0;
  double cached_ms = 0;
  double hottest_us = 0;
  fmt::print("{:14} {:>29} {:>38}\n", "", "without caches", "with");
  fmt::print("class filter         ms  hottest us  later ms         ms  hottest us  later ms     rows  rounds\n");
  for (std::size_t route = 0; route < spent.size(); ++route) {
    for (std::size_t filter = 0; filter < kFilters.size(); ++filter) {
      const auto& [plain, cached] = spent[route][filter];
      fmt::print("{}     {:8}", "BCD"[route], kFilters[filter]);
      for (const Spent& one : {plain, cached}) {
        fmt::print("{:9.2f} {:11.0f} {:9.2f}  ", one.ms / one.calls, 1e3 * one.hottest_ms / one.calls,
                   one.later_ms / one.calls);
      }
      fmt::print("{:7.0f} {:7.2f}\n", cached.rows / cached.calls, cached.rounds / cached.calls);
      plain_ms += plain.ms / plain.calls * cached.calls / calls;
      cached_ms += cached.ms / calls;
      hottest_us += 1e3 * cached.hottest_ms / calls;
    }
  }
  fmt::print("all           {:9.2f} {:32.2f} {:11.0f}\n", plain_ms, cached_ms, hottest_us);
}

}  // namespace
}  // namespace th

int main(int count, char** arguments) {
  const auto real = [&](int at, double usual) { return at < count ? std::stod(arguments[at]) : usual; };
  const auto whole = [&](int at, std::uint32_t usual) { return static_cast<std::uint32_t>(real(at, usual)); };
  const std::uint32_t hosts = whole(3, 12);
  th::Bench bench({hosts, whole(4, hosts), real(5, 0.8), real(6, 1), whole(7, 1), real(8, 0)});
  th::measure(bench, static_cast<int>(whole(1, 4000)), static_cast<int>(whole(2, 800)));
}
