// Times writes to one partition on the real disk as it grows: of new primary keys, and of other values for rows of any
// age. The figures are CPU time with compaction and checkpoints. No log or network is involved.
//
//   find_bench NEW_FOLDER ascending|random|write-ids [millions of rows=32] [MiB of row cache=1024]

#include "base/metrics.h"
#include "os/disk/posix_files.h"
#include "partition/test_ledger.h"
#include "partition/test_rig.h"

namespace th::rig {
namespace {

constexpr TableId kTable(1);
constexpr std::int64_t kMillion = 1'000'000;
constexpr std::int64_t kBulkRows = 500;
constexpr std::int64_t kTimedRows = 20'000;
// Of the mean partition of the benchmark's ledger.
constexpr std::int64_t kAccounts = 8333;
constexpr std::int64_t kRowGapUs = 947'000;

enum class Ids : std::uint8_t { ascending, random, keyed_writes };

class Bench {
 public:
  Bench(const std::string& folder, Ids ids, std::uint64_t cache_bytes) : ids_(ids), files_(folder) {
    world_.limits().row_cache_bytes = cache_bytes;
    replica_.emplace(env_, store_.emplace(env_), "0");
    TH_CHECK(replica_->apply(PutTable{kTable, 1, LedgerPartition::schema()}).has_value());
  }

  void run(std::int64_t most_rows) {
    fmt::print("{:>8} {:>10} {:>10} {:>10} {:>12} {:>12} {:>8} {:>10}\n", "M rows", "bulk, us", "new x100", "new x1",
               "replace x100", "replace x1", "B a row", "cache, MiB");
    for (std::int64_t rows = kMillion; rows <= most_rows; rows *= 2) {
      const std::int64_t bulk_rows = ids_ == Ids::keyed_writes ? 1 : kBulkRows;
      const double bulk_us = time(rows - rows_, bulk_rows, OnConflict::reject, rows::Effort::thrifty);
      settle(rows::Effort::tidy);
      std::vector<double> row_us;
      for (const OnConflict kind : {OnConflict::reject, OnConflict::replace}) {
        for (const std::int64_t batch_rows : {100, 1}) row_us.push_back(time(kTimedRows, batch_rows, kind));
      }
      const double disk_bytes = static_cast<double>(replica_->partition().version()->stored_bytes()) +
                                fake_.metrics.gauge("locator_bytes", "").Value();
      fmt::print("{:8} {:10.2f} {:10.2f} {:10.2f} {:12.2f} {:12.2f} {:8.1f} {:10.0f}\n", rows / kMillion, bulk_us,
                 row_us[0], row_us[1], row_us[2], row_us[3], disk_bytes / static_cast<double>(rows_),
                 fake_.metrics.gauge("row_cache_bytes", "").Value() / 1_MiB);
      TH_CHECK(std::fflush(stdout) == 0);
    }
  }

 private:
  // A row is a function of its number, but for its amount.
  void append(std::int64_t number, RowBatchBuilder& builder) {
    fake::Random random(number);
    const auto below = [&](std::int64_t bound) { return static_cast<std::int64_t>(random.below(bound)); };
    const std::int64_t id = ids_ == Ids::random ? below(INT64_MAX) : number * LedgerPartition::kPartitions;
    const auto account = static_cast<std::int64_t>(fake::Random(~below(1 + below(kAccounts))).next() >> 1);
    const std::int64_t late_us = random.chance(0.02) ? below(LedgerPartition::kHourUs) : 0;
    const std::array country{'A', static_cast<char>('A' + below(26))};
    builder.append(std::array<Value, 8>{id, account, LedgerPartition::kStartUs + number * kRowGapUs - late_us,
                                        below(200'000), LedgerPartition::draw_amount(random_),
                                        std::string_view(random.chance(0.8) ? "purchase" : "refund"),
                                        std::string_view(country.data(), country.size()), below(1000)});
  }

  void settle(rows::Effort effort) {
    while (replica_->partition().untidy() && replica_->partition().compact(effort) > 0) {
    }
    if (replica_->host().wants_checkpoint) TH_CHECK(replica_->checkpoint().has_value());
  }

  // Returns the microseconds for each row.
  double time(std::int64_t rows, std::int64_t batch_rows, OnConflict kind, rows::Effort effort = rows::Effort::tidy) {
    double spent_s = 0;
    for (std::int64_t done = 0; done < rows;) {
      std::vector<WriteRows> writes;
      for (const std::int64_t end = std::min(rows, done + kBulkRows); done < end; done += batch_rows) {
        RowBatchBuilder builder(LedgerPartition::schema());
        while (builder.rows() < batch_rows)
          append(kind == OnConflict::replace ? static_cast<std::int64_t>(random_.below(rows_)) : rows_++, builder);
        const WriteId id{std::bit_cast<decltype(WriteId::id)>(std::array{random_.next(), random_.next()}),
                         ids_ == Ids::keyed_writes, random_.next()};
        writes.push_back({id, kTable, kind, std::move(builder).finish()});
      }
      const double start_s = thread_seconds();
      for (const WriteRows& write : writes)
        TH_CHECK(replica_->apply(write).value().inserted == (kind == OnConflict::replace ? 0 : batch_rows));
      settle(effort);
      spent_s += thread_seconds() - start_s;
    }
    return spent_s * 1e6 / static_cast<double>(rows);
  }

  Ids ids_;
  std::int64_t rows_ = 0;
  fake::Random random_{1};
  fake::World world_;
  Env& fake_ = world_.boot(NodeId(1));
  PosixFiles files_;
  Env env_ = on_other_disk(fake_, files_);
  std::optional<PartitionStore> store_;
  std::optional<Replica> replica_;
};

}  // namespace
}  // namespace th::rig

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  using th::rig::Ids;
  const std::vector<std::string> words(argv + 1, argv + argc);
  const std::map<std::string, Ids> kinds{
      {"ascending", Ids::ascending}, {"random", Ids::random}, {"write-ids", Ids::keyed_writes}};
  if (words.size() < 2 || !kinds.contains(words[1]) || !std::filesystem::create_directories(words[0])) {
    fmt::print(stderr, "usage: find_bench NEW_FOLDER ascending|random|write-ids [M rows] [MiB of cache]\n");
    return 2;
  }
  const auto number = [&](std::size_t at, std::int64_t usual) {
    return at < words.size() ? std::stol(words[at]) : usual;
  };
  th::rig::Bench(words[0], kinds.at(words[1]), number(3, 1024) << 20).run(number(2, 32) * th::rig::kMillion);
  std::filesystem::remove_all(words[0]);
}
