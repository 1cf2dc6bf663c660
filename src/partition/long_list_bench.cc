// What one account's rows cost over long windows, in one partition of the benchmark's ledger: without key files, from
// them after a restart, and from their cached pages. The disk is in memory, so the times are CPU alone.
//   long_list_bench [days] [account skew] [integer|string]

#include <ctime>

#include "base/metrics.h"
#include "partition/test_ledger.h"
#include "partition/test_rig.h"

namespace th {
namespace {

using Ledger = rig::LedgerPartition;

constexpr TableId kTable{1};
constexpr std::int64_t kDayUs = 24 * Ledger::kHourUs;

double thread_us() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) * 1e6 + static_cast<double>(now.tv_nsec) / 1e3;
}

template <class Work>
double time_us(Work work) {
  const double start_us = thread_us();
  work();
  return thread_us() - start_us;
}

class Bench {
 public:
  Bench(std::int64_t days, double account_skew, bool text_keys)
      : days_(days), end_us_(Ledger::kStartUs + days * kDayUs), text_keys_(text_keys), ledger_(366, account_skew) {
    if (text_keys) schema_.columns[1].type = ColumnType::string;
    world_.limits().scrub_bytes_per_s = 1;
    restart();
    TH_CHECK(replica_->apply(PutTable{kTable, 1, schema_}));
    while (ledger_.before(end_us_)) {
      TH_CHECK(replica_->apply(WriteRows{.table = kTable, .rows = keyed(ledger_.next_batch(30'000, end_us_))}));
      while (replica_->partition().compact(rows::Effort::thrifty) > 0) {
      }
    }
    TH_CHECK(replica_->checkpoint());
  }

  void run() {
    const auto rows = static_cast<double>(replica_->partition().version()->stored_rows());
    const auto block_bytes = static_cast<double>(host_.disk().used_bytes());
    fmt::print("{:.1f} M rows, {:.1f} bytes each\n", rows / 1e6, block_bytes / rows);
    fmt::print("{:18} {:>5} {:>10} {:>10} {:>10} {:>10} {:>9}\n", "", "days", "first, us", "mean, us", "again, us",
               "rows", "cache, MB");
    measure("blocks");
    // Nothing runs in the background until the world does.
    const double making_us = time_us([&] {
      ask(draw_key(), days_, 1);
      ask(draw_key(), days_, 2);
      world_.run_for(1min);
    });
    fmt::print("key files: {:.1f} bytes and {:.0f} ns a row\n",
               (static_cast<double>(host_.disk().used_bytes()) - block_bytes) / rows, making_us * 1e3 / rows);
    measure("key files");
  }

 private:
  static constexpr int kKeys = 200;

  void restart() {
    const Checkpoint stored = replica_ ? replica_->stored() : Checkpoint();
    if (host_.up()) host_.power_loss();
    env_ = &host_.boot();
    store_.emplace(*env_);
    replica_.emplace(*env_, *store_, "p");
    TH_CHECK(replica_->restore(stored));
  }

  static std::string name_of(std::int64_t account) { return fmt::format("acct_{:016x}", account); }

  Bytes keyed(Bytes batch) const {
    if (!text_keys_) return batch;
    RowBatchBuilder builder(schema_);
    const EncodedRows rows = EncodedRows::open(Ledger::schema(), batch, batch.size()).value();
    std::vector<Value> scratch;
    for (std::uint32_t at = 0; at < rows.rows(); ++at) {
      const std::span<const Value> given = rows.row(at, scratch);
      std::vector<Value> row(given.begin(), given.end());
      const std::string name = name_of(std::get<std::int64_t>(row[1]));
      row[1] = std::string_view(name);
      builder.append(row);
    }
    return std::move(builder).finish();
  }

  abi::Values draw_key() {
    const std::int64_t account = ledger_.any_account(random_);
    return text_keys_ ? abi::Values(std::vector{name_of(account)}) : abi::Values(std::vector{account});
  }

  // Returns the rows. Filter 1 is on the risk, 2 on the country, and any other none.
  std::uint64_t ask(const abi::Values& key, std::int64_t days, std::uint64_t filter) {
    ScanSpec spec{kTable, {Ledger::kKind, Ledger::kAmount}};
    spec.filters.push_back({Ledger::kTime, abi::Compare::ge, std::vector{end_us_ - days * kDayUs + Ledger::kHourUs}});
    if (filter == 1) spec.filters.push_back({Ledger::kRisk, abi::Compare::ge, std::vector<std::int64_t>{500}});
    if (filter == 2) spec.filters.push_back({Ledger::kCountry, abi::Compare::eq, std::vector<std::string>{"AA"}});
    const auto version = replica_->partition().version();
    Scanner scanner(spec);
    TH_CHECK(scanner.open(*version, &key));
    std::uint64_t rows = 0;
    while (const std::uint32_t more = scanner.next(buffer_.bytes()).value()) rows += more;
    return rows;
  }

  // The first account after a restart, the mean of those that follow, and the same accounts again.
  void measure(std::string_view name) {
    for (const std::int64_t days : {std::int64_t{30}, std::int64_t{90}, days_}) {
      restart();
      random_ = fake::Random(1);
      std::vector<abi::Values> keys(kKeys);
      for (abi::Values& key : keys) key = draw_key();
      const double first_us = time_us([&] { ask(draw_key(), days, 0); });
      std::uint64_t rows = 0;
      const auto ask_all = [&] {
        for (std::size_t at = 0; at < keys.size(); ++at) rows += ask(keys[at], days, at % 4);
      };
      const double mean_us = time_us(ask_all) / kKeys;
      const double again_us = time_us(ask_all) / kKeys;
      fmt::print("{:18} {:5} {:10.0f} {:10.0f} {:10.1f} {:10} {:9.0f}\n", name, days, first_us, mean_us, again_us,
                 rows / 2 / kKeys, env_->metrics.gauge("row_cache_bytes", "").Value() / 1e6);
    }
    const DeleteRows erase{{}, kTable, draw_key(), rig::batch_of(schema_, {})};
    restart();
    std::uint64_t deleted = 0;
    const double erase_us = time_us([&] { deleted = replica_->apply(erase).value().deleted; });
    fmt::print("{:18} erases {} rows in {:.0f} us\n", name, deleted, erase_us);
    std::fflush(stdout);
    restart();
  }

  const std::int64_t days_;
  const std::int64_t end_us_;
  const bool text_keys_;
  Ledger ledger_;
  Schema schema_ = Ledger::schema();
  fake::Random random_{1};
  fake::World world_;
  fake::Host& host_ = world_.host(NodeId(1));
  Env* env_ = nullptr;
  std::optional<PartitionStore> store_;
  std::optional<rig::Replica> replica_;
  rig::ChunkBuffer buffer_{2};
};

}  // namespace
}  // namespace th

int main(int count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  th::Bench(count > 1 ? std::stoi(arguments[1]) : 395, count > 2 ? std::stod(arguments[2]) : 0.8,
            count > 3 && std::string_view(arguments[3]) == "string")
      .run();
}
