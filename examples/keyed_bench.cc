// The CPU that hosts spend on a summary of a list of accounts, from the start of an order to its encoded partial. One
// thread plays the hosts of a quarter of the partitions in turn, and the times are scaled up from those. A host gets a
// wave of calls at a time, and finds the core's own caches filled by other work.
//   keyed_bench [calls] [account skew] [compiled service]

#include <ctime>
#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "partition/test_ledger.h"
#include "partition/test_rig.h"
#include "shard/run/order_run.h"

namespace th {
namespace {

using Ledger = rig::LedgerPartition;

constexpr TableId kTable{1};
constexpr std::uint32_t kPlayedOneIn = 4;
constexpr std::uint32_t kPlayed = Ledger::kPartitions / kPlayedOneIn;
constexpr std::int64_t kEndUs = Ledger::kStartUs + 24 * Ledger::kHourUs;

double thread_us() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) * 1e6 + static_cast<double>(now.tv_nsec) / 1e3;
}

struct Case {
  std::string_view name;
  std::uint32_t hosts = 12;
  std::uint32_t calls_a_wave = 8;
  bool whales = false;
};

struct Spent {
  double us = 0;
  double orders = 0;
  double rows = 0;
};

class Bench {
 public:
  Bench(double account_skew, const std::string& native) {
    std::ostringstream bytes;
    bytes << std::ifstream(native, std::ios::binary).rdbuf();
    program_ = Program::load(bytes.str()).value();
    world_.limits().row_cache_bytes = 4_GiB;
    for (std::uint32_t i = 0; i < kPlayed; ++i) {
      ledgers_.emplace_back(i * kPlayedOneIn + 2, account_skew);
      TH_CHECK(replicas_.emplace_back(env_, store_, std::to_string(i)).apply(PutTable{kTable, 1, Ledger::schema()}));
      write(i, 2000, kEndUs - Ledger::kHourUs, rows::Effort::thrifty);
    }
    for (std::uint32_t i = 0; i < kPlayed; ++i) {
      write(i, 1 + random().below(64), kEndUs, rows::Effort::tidy);
      versions_.push_back(replicas_[i].partition().version());
    }
  }

  Spent measure(const Case& given, int calls) {
    Spent spent;
    for (; calls > 0; calls -= static_cast<int>(given.calls_a_wave)) {
      std::vector<std::vector<OrderRun::Setup>> waves(given.hosts / kPlayedOneIn);
      for (std::uint32_t call = 0; call < given.calls_a_wave; ++call) add_call(given, waves);
      for (auto& wave : waves) run(std::move(wave), spent);
    }
    return spent;
  }

 private:
  fake::Random& random() { return world_.random(); }
  std::int64_t below(std::uint64_t bound) { return static_cast<std::int64_t>(random().below(bound)); }

  void write(std::uint32_t at, std::uint32_t batch_rows, std::int64_t end_us, rows::Effort effort) {
    while (ledgers_[at].before(end_us)) {
      TH_CHECK(replicas_[at].apply(WriteRows{.table = kTable, .rows = ledgers_[at].next_batch(batch_rows, end_us)}));
      while (replicas_[at].partition().compact(effort) > 0) {
      }
    }
  }

  Job draw_job() {
    using enum abi::Compare;
    const std::int64_t from = kEndUs - 12 * Ledger::kHourUs - below(12 * Ledger::kHourUs);
    std::vector<abi::Filter> filters{{"ts", ge, std::vector{from}}, {"ts", lt, std::vector{kEndUs + Ledger::kHourUs}}};
    const std::int64_t filter = below(6);
    if (filter == 0) filters.push_back({"amount", ge, std::vector{Ledger::draw_amount(random())}});
    if (filter == 1) filters.push_back({"risk_score", ge, std::vector{below(1000)}});
    if (filter == 2)
      filters.push_back({"country", eq, std::vector{std::string{'A', static_cast<char>('A' + below(8))}}});
    return {.inputs = {bind_scan(kTable, Ledger::schema(), program_->manifest().stages[0].inputs[0], filters).value()},
            .budget = Limits().default_budget};
  }

  std::map<std::uint32_t, std::set<std::int64_t>> draw_keys(bool whales) {
    const double all_rows =
        static_cast<double>(std::ranges::max(versions_, {}, &PartitionVersion::stored_rows)->stored_rows());
    std::map<std::uint32_t, std::set<std::int64_t>> keys;
    for (auto left = static_cast<int>(50 * std::pow(20, below(1000) / 1e3) / kPlayedOneIn); left > 0;) {
      const auto at = static_cast<std::uint32_t>(below(kPlayed));
      if (!random().chance(static_cast<double>(versions_[at]->stored_rows()) / all_rows)) continue;
      const auto key = whales ? ledgers_[at].any_account(random()) : ledgers_[at].ordinary_account(random());
      if (key && keys[at].insert(*key).second) --left;
    }
    return keys;
  }

  void add_call(const Case& given, std::vector<std::vector<OrderRun::Setup>>& waves) {
    const Job job = draw_job();
    std::map<std::size_t, OrderRun::Setup> orders;
    for (const auto& [at, keys] : draw_keys(given.whales)) {
      OrderRun::Setup& setup = orders[at % waves.size()];
      Targets& targets = setup.order.targets;
      if (!targets.keys) targets.keys = std::vector<std::int64_t>();
      auto& listed = std::get<std::vector<std::int64_t>>(*targets.keys);
      listed.insert(listed.end(), keys.begin(), keys.end());
      setup.shards.push_back({targets.partitions.size(), versions_[at].get()});
      targets.partitions.emplace_back(at);
      targets.key_ends.push_back(static_cast<std::uint32_t>(listed.size()));
    }
    for (auto& [host, setup] : orders) {
      setup.order.sources = given.hosts;
      setup.job = job;
      setup.program = program_;
      setup.deadline = env_.loop.now() + 1min;
      setup.worth_a_worker = 1min;
      waves[host].push_back(std::move(setup));
    }
  }

  void run(std::vector<OrderRun::Setup> wave, Spent& spent) {
    if (wave.empty()) return;
    for (std::size_t at = 0; at < other_work_.size(); at += 64) ++other_work_[at];
    std::size_t left = wave.size();
    const double start_us = thread_us();
    for (OrderRun::Setup& setup : wave) {
      OrderRun::start(env_, scheduler_, std::move(setup), [&](const OrderRun::Outcome& outcome) {
        TH_CHECK(outcome.disclosure.has_value());
        for (const CoveredDetail& detail : outcome.details) spent.rows += static_cast<double>(detail.rows);
        --left;
      });
    }
    TH_CHECK(world_.run_until([&] { return left == 0; }));
    spent.us += thread_us() - start_us;
    spent.orders += static_cast<double>(wave.size());
  }

  fake::World world_;
  Env& env_ = world_.boot(NodeId(1));
  PartitionStore store_{env_};
  Scheduler scheduler_{env_, Pool::scan};
  std::shared_ptr<const Program> program_;
  std::deque<rig::Replica> replicas_;
  std::vector<Ledger> ledgers_;
  std::vector<std::shared_ptr<const PartitionVersion>> versions_;
  std::vector<std::uint8_t> other_work_ = std::vector<std::uint8_t>(2_MiB);
};

}  // namespace
}  // namespace th

int main(int count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using namespace th;
  const int calls = count > 1 ? std::stoi(arguments[1]) : 4000;
  Bench bench(count > 2 ? std::stod(arguments[2]) : 0.8, count > 3 ? arguments[3] : TH_RISK_NATIVE);
  bench.measure({.whales = true}, 1000);
  fmt::print("{:24} {:>10} {:>12} {:>12}\n", "", "us a call", "us an order", "rows a call");
  for (const Case& given : {Case{"12 hosts"}, Case{"12 hosts, whales", 12, 8, true}, Case{"300 hosts", 300, 40}}) {
    const Spent spent = bench.measure(given, calls);
    fmt::print("{:24} {:10.0f} {:12.2f} {:12.0f}\n", given.name, spent.us * kPlayedOneIn / calls,
               spent.us / spent.orders, spent.rows * kPlayedOneIn / calls);
    std::fflush(stdout);
  }
}
