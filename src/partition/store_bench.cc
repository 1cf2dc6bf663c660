// Loads a ledger into one store on the real disk, restarts it, and times scans that visit its partitions in turn, so
// that the CPU's caches are as cold as on a busy node. No log, network or guest is involved.
//
//   store_bench FOLDER [partitions=1200] [hours=24] [threads=4] [seconds a scan=1] [only scans with this in their name]

#include <thread>

#include "base/metrics.h"
#include "os/disk/posix_files.h"
#include "partition/test_ledger.h"
#include "partition/test_rig.h"

namespace th::rig {
namespace {

using Ledger = LedgerPartition;
using Clock = std::chrono::steady_clock;

constexpr TableId kTable(1);
constexpr std::int64_t kMinuteUs = Ledger::kHourUs / 60;

double seconds_since(Clock::time_point start) { return std::chrono::duration<double>(Clock::now() - start).count(); }

struct Options {
  std::string folder;
  std::uint32_t partitions = 1200;
  std::uint32_t hours = 24;
  std::uint32_t threads = 4;
  std::uint32_t seconds = 1;
  std::string only;
};

struct Query {
  std::string name;
  std::vector<ColumnId> columns;
  std::optional<BoundFilter> filter;
  bool keyed = false;
  bool grouped = false;
};

std::vector<Query> queries() {
  const BoundFilter amount{Ledger::kAmount, abi::Compare::ge, std::vector<std::int64_t>{3000}};
  const BoundFilter risk{Ledger::kRisk, abi::Compare::ge, std::vector<std::int64_t>{500}};
  const BoundFilter country{Ledger::kCountry, abi::Compare::eq, std::vector<std::string>{"AC"}};
  const std::vector summary{Ledger::kAmount, Ledger::kKind};
  return {{"all: amount, kind", summary},
          {"all: amount, kind by amount", summary, amount},
          {"all: amount, kind by risk", summary, risk},
          {"all: amount, kind by country", summary, country},
          {"all: account, amount", {Ledger::kAccount, Ledger::kAmount}},
          {"all: merchant, amount", {Ledger::kMerchant, Ledger::kAmount}},
          {"all: account, ts, grouped", {Ledger::kAccount, Ledger::kTime}, std::nullopt, false, true},
          {"key: amount, kind", summary, std::nullopt, true},
          {"key: amount, kind by risk", summary, risk, true}};
}

class Bench {
 public:
  explicit Bench(Options options) : options_(std::move(options)), files_(options_.folder) {
    world_.limits().row_cache_bytes = std::max<std::uint64_t>(1_GiB, options_.partitions * 10_MiB);
    for (std::uint32_t at = 0; at < options_.partitions; ++at) {
      ledgers_.emplace_back(1 + (2 * at + 1) * Ledger::kPartitions / 2 / options_.partitions);
    }
    boot();
  }

  void run() {
    load();
    restart();
    trickle();
    time_history();
    fmt::print("{:30} {:>14} {:>10} {:>10} {:>10} {:>10}\n", "CPU a partition", "50 from cold", "no hint", "hinted",
               "rows", "a row");
    for (const Query& query : queries()) {
      if (query.name.contains(options_.only)) time(query);
    }
    fmt::print("row cache: {:.0f} MiB\n", fake_.metrics.gauge("row_cache_bytes", "").Value() / 1_MiB);
  }

 private:
  void boot() {
    replicas_.clear();
    store_.emplace(env_);
    for (std::uint32_t at = 0; at < options_.partitions; ++at)
      replicas_.emplace_back(env_, *store_, fmt::format("{}", at));
    // The fake loop takes no posts from other threads. It never runs, so this first wake-up is also the last.
    TH_CHECK(replicas_[0].checkpoint().has_value());
  }

  // Returns the sum of what the threads return.
  template <class Work>
  double on_threads(Work work) {
    std::atomic<double> total = 0;
    std::vector<std::jthread> threads;
    for (std::uint32_t thread = 0; thread < options_.threads; ++thread)
      threads.emplace_back([&, thread] { total += work(thread); });
    threads.clear();
    return total;
  }

  // Returns the seconds spent in the store, outside checkpoints.
  double write(std::uint32_t at, std::uint32_t batch_rows, std::int64_t end_us, rows::Effort effort) {
    Replica& replica = replicas_[at];
    fake::Random random(at + end_us);
    double spent_s = 0;
    while (ledgers_[at].before(end_us)) {
      const WriteId id{std::bit_cast<decltype(WriteId::id)>(std::array{random.next(), random.next()})};
      const WriteRows write{id, kTable, OnConflict::reject, ledgers_[at].next_batch(batch_rows, end_us)};
      const auto start = Clock::now();
      TH_CHECK(replica.apply(write).value().inserted > 0);
      while (replica.partition().untidy() && replica.partition().compact(effort) > 0) {
      }
      spent_s += seconds_since(start);
      if (replica.host().wants_checkpoint) TH_CHECK(replica.checkpoint().has_value());
    }
    return spent_s;
  }

  double write_all(std::uint32_t batch_rows, std::int64_t end_us, rows::Effort effort) {
    std::atomic<std::uint32_t> next = 0;
    return on_threads([&](std::uint32_t) {
      double spent_s = 0;
      for (std::uint32_t at = next++; at < options_.partitions; at = next++)
        spent_s += write(at, batch_rows, end_us, effort);
      return spent_s;
    });
  }

  double total(std::uint64_t (PartitionVersion::*measure)() const) {
    double sum = 0;
    for (Replica& replica : replicas_) sum += static_cast<double>((*replica.partition().version().*measure)());
    return sum;
  }

  void load() {
    for (Replica& replica : replicas_) TH_CHECK(replica.apply(PutTable{kTable, 1, Ledger::schema()}).has_value());
    const double spent_s = write_all(500, end_us_ - 20 * kMinuteUs, rows::Effort::thrifty);
    on_threads([&](std::uint32_t thread) {
      for (std::uint32_t at = thread; at < options_.partitions; at += options_.threads) {
        while (replicas_[at].partition().compact(rows::Effort::tidy) > 0) {
        }
        TH_CHECK(replicas_[at].checkpoint().has_value());
      }
      return 0.0;
    });
    const double rows = total(&PartitionVersion::stored_rows);
    fmt::print("load: {:.1f} M rows, {:.0f} ns a row with compaction, {:.2f} bytes a row\n", rows / 1e6,
               spent_s * 1e9 / rows, total(&PartitionVersion::stored_bytes) / rows);
  }

  void restart() {
    std::vector<Checkpoint> stored;
    for (const Replica& replica : replicas_) stored.push_back(replica.stored());
    boot();
    const auto start = Clock::now();
    for (std::uint32_t at = 0; at < options_.partitions; ++at) TH_CHECK(replicas_[at].restore(stored[at]).has_value());
    fmt::print("restore: {:.1f} ms\n", seconds_since(start) * 1e3);
  }

  void trickle() {
    const double rows_before = total(&PartitionVersion::stored_rows);
    const double spent_s = write_all(1, end_us_, rows::Effort::tidy);
    fmt::print("single-row writes: {:.0f} ns each with compaction\n",
               spent_s * 1e9 / (total(&PartitionVersion::stored_rows) - rows_before));
  }

  // One key's rows of all time, with nothing in the row cache.
  void time_history() {
    const ScanSpec spec{kTable, {Ledger::kTime, Ledger::kAmount, Ledger::kKind}};
    const std::uint32_t at = options_.partitions / 2;
    fake::Random random(1);
    const abi::Values keys = std::vector{ledgers_[at].ordinary_account(random).value_or(0)};
    const double start_s = thread_seconds();
    const std::size_t rows = scan(*replicas_[at].partition().version(), spec, Ledger::schema(), &keys).value().size();
    fmt::print("one key's history: {} rows in {:.1f} ms\n", rows, (thread_seconds() - start_s) * 1e3);
  }

  struct Work {
    std::atomic<std::uint64_t> partitions = 0;
    std::atomic<std::uint64_t> rows = 0;
    std::atomic<double> spent_s = 0;

    double partition_us() const { return spent_s * 1e6 / static_cast<double>(partitions); }
  };

  // One call's share on a node: up to 100 partitions.
  void call(const Query& query, bool hinted, fake::Random& random, ChunkBuffer& buffer, Work& work) {
    const auto window_us =
        static_cast<std::int64_t>(query.keyed ? random.between(720, 1440) : random.between(30, 90)) * kMinuteUs;
    ScanSpec spec{kTable,
                  query.columns,
                  {{Ledger::kTime, abi::Compare::ge, std::vector{end_us_ - window_us}},
                   {Ledger::kTime, abi::Compare::lt, std::vector{end_us_}}},
                  query.grouped};
    if (query.filter) spec.filters.push_back(*query.filter);
    std::vector<std::pair<std::uint32_t, abi::Values>> targets;
    for (std::uint32_t left = std::min(options_.partitions, query.keyed ? 25U : 100U); left > 0; --left) {
      const auto at = static_cast<std::uint32_t>(random.below(options_.partitions));
      const auto key = query.keyed ? ledgers_[at].ordinary_account(random) : 0;
      if (key) targets.emplace_back(at, std::vector{*key});
    }

    std::vector<std::shared_ptr<const PartitionVersion>> versions;
    std::vector<Scanner::Upcoming> upcoming;
    for (const auto& [at, keys] : targets) {
      upcoming.push_back({versions.emplace_back(replicas_[at].partition().version()).get()});
      if (query.keyed) upcoming.back().keys = std::get<0>(keys);
    }

    const double start_s = thread_seconds();
    Scanner scanner(spec);
    std::uint64_t rows = 0;
    for (std::size_t at = 0, prefetched = 0; at < targets.size(); ++at) {
      if (hinted && at == prefetched) prefetched += scanner.prefetch(std::span(upcoming).subspan(at));
      TH_CHECK(scanner.open(*versions[at], query.keyed ? &targets[at].second : nullptr).has_value());
      while (const std::uint32_t count = scanner.next(buffer.bytes()).value()) rows += count;
    }
    work.spent_s += thread_seconds() - start_s;
    work.partitions += targets.size();
    work.rows += rows;
  }

  void time(const Query& query) {
    Work cold;
    Work plain;
    Work hinted;
    on_threads([&](std::uint32_t thread) {
      fake::Random random(thread);
      ChunkBuffer buffer(query.columns.size());
      while (cold.partitions < options_.partitions * 50ULL) call(query, true, random, buffer, cold);
      for (const auto start = Clock::now(); seconds_since(start) < options_.seconds;) {
        call(query, false, random, buffer, plain);
        call(query, true, random, buffer, hinted);
      }
      return 0.0;
    });
    const double rows = static_cast<double>(hinted.rows) / static_cast<double>(hinted.partitions);
    fmt::print("{:30} {:11.0f} us {:7.2f} us {:7.2f} us {:10.0f} {:7.2f} ns\n", query.name, cold.partition_us() * 50,
               plain.partition_us(), hinted.partition_us(), rows, hinted.partition_us() * 1e3 / rows);
  }

  Options options_;
  std::int64_t end_us_ = Ledger::kStartUs + options_.hours * Ledger::kHourUs;
  fake::World world_;
  Env& fake_ = world_.boot(NodeId(1));
  PosixFiles files_;
  Env env_ = on_other_disk(fake_, files_);
  std::vector<Ledger> ledgers_;
  std::optional<PartitionStore> store_;
  std::deque<Replica> replicas_;
};

}  // namespace
}  // namespace th::rig

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.empty() || !std::filesystem::create_directories(words[0])) {
    fmt::print(stderr, "usage: store_bench NEW_FOLDER [partitions] [hours] [threads] [seconds] [scan]\n");
    return 2;
  }
  th::rig::Options options{.folder = words[0], .only = words.size() > 5 ? words[5] : ""};
  const std::array numbers{&options.partitions, &options.hours, &options.threads, &options.seconds};
  for (std::size_t at = 0; at < numbers.size() && at + 1 < words.size(); ++at) *numbers[at] = std::stoul(words[at + 1]);
  th::rig::Bench(options).run();
  std::filesystem::remove_all(options.folder);
}
