// Loads months of one partition into a store on the real disk, restarts it, and times what long windows ask of old
// blocks: short edges anywhere, and the passes that make slices. The files are in the page cache, and no guest runs.
//
//   edge_bench NEW_FOLDER [days=180] [stragglers in 1,000 rows=0]

#include "os/disk/posix_files.h"
#include "partition/test_ledger.h"
#include "partition/test_rig.h"
#include "rows/column/column_codec.h"

namespace th::rig {
namespace {

using Ledger = LedgerPartition;

constexpr TableId kTable(1);
constexpr std::int64_t kMinuteUs = Ledger::kHourUs / 60;
constexpr std::int64_t kDayUs = 24 * Ledger::kHourUs;
constexpr std::uint32_t kBatchRows = 1000;

struct Family {
  std::vector<ColumnId> columns;
  std::optional<BoundFilter> filter;
};

// Three stages, each with no filter and with those of the benchmark's menu.
std::vector<Family> families() {
  std::vector<std::optional<BoundFilter>> filters(1);
  for (const std::int64_t amount : {500, 2000, 5000, 10'000, 25'000, 60'000})
    filters.emplace_back(BoundFilter{Ledger::kAmount, abi::Compare::ge, std::vector{amount}});
  for (const std::int64_t risk : {300, 700, 950})
    filters.emplace_back(BoundFilter{Ledger::kRisk, abi::Compare::ge, std::vector{risk}});
  for (const std::string country : {"AA", "AC", "AH", "BC", "CA", "DA", "ED"})
    filters.emplace_back(BoundFilter{Ledger::kCountry, abi::Compare::eq, std::vector{country}});
  std::vector<Family> all;
  for (const ColumnId by : {Ledger::kKind, Ledger::kAccount, Ledger::kMerchant}) {
    for (const auto& filter : filters) all.push_back({{by, Ledger::kAmount}, filter});
  }
  return all;
}

class Bench {
 public:
  Bench(const std::string& folder, std::int64_t days) : end_us_(Ledger::kStartUs + days * kDayUs), files_(folder) {
    // As small beside the table as the default is beside a host's year.
    world_.limits().row_cache_bytes = 128_MiB;
    boot();
  }

  void run(std::uint32_t stragglers) {
    load(stragglers);
    const Checkpoint stored = replica_->stored();
    boot();
    TH_CHECK(replica_->restore(stored).has_value());
    const std::int64_t short_us = 200 * (end_us_ - Ledger::kStartUs) / rows_;
    time_edges("edges, first after a restart", 20, short_us, 1);
    time_passes();
    time_edges("edges anywhere", 1000, short_us, 2);
    time_edges("the same edges again", 1000, short_us, 2);
    time_edges("long edges anywhere", 100, 500 * short_us, 3);
    time_single_rows();
    time_decoding();
  }

 private:
  void boot() {
    replica_.reset();
    replica_.emplace(env_, store_.emplace(env_), "0");
    // The fake loop takes no posts from other threads. It never runs, so this first wake-up is also the last.
    TH_CHECK(replica_->checkpoint().has_value());
  }

  void write(Bytes rows) {
    const WriteId id{std::bit_cast<decltype(WriteId::id)>(std::array{random_.next(), random_.next()})};
    rows_ += replica_->apply(WriteRows{id, kTable, OnConflict::reject, std::move(rows)}).value().inserted;
    while (const std::uint32_t merged = replica_->partition().compact(rows::Effort::tidy)) merged_rows_ += merged;
    if (replica_->host().wants_checkpoint) TH_CHECK(replica_->checkpoint().has_value());
  }

  // Their ages are those of the benchmark's replaces: log-uniform from a minute to 120 days.
  Bytes straggling_rows(std::uint32_t rows, std::int64_t now_us) {
    RowBatchBuilder builder(Ledger::schema());
    for (; rows > 0; --rows) {
      const double share = static_cast<double>(random_.next() >> 11) * 0x1p-53;
      const auto age_us = static_cast<std::int64_t>(kMinuteUs * std::pow(120 * kDayUs / kMinuteUs, share));
      builder.append(std::array<Value, 8>{
          --straggler_id_, ledger_.any_account(random_), std::max(now_us - age_us, Ledger::kStartUs), std::int64_t{1},
          Ledger::draw_amount(random_), std::string_view("refund"), std::string_view("AA"), std::int64_t{0}});
    }
    return std::move(builder).finish();
  }

  void load(std::uint32_t stragglers) {
    TH_CHECK(replica_->apply(PutTable{kTable, 1, Ledger::schema()}).has_value());
    for (std::int64_t now_us = Ledger::kStartUs; now_us < end_us_; now_us += Ledger::kHourUs) {
      const std::int64_t before = rows_;
      while (ledger_.before(now_us + Ledger::kHourUs)) write(ledger_.next_batch(kBatchRows, now_us + Ledger::kHourUs));
      if (stragglers > 0) write(straggling_rows((rows_ - before) * stragglers / 1000 + 1, now_us + Ledger::kHourUs));
    }
    TH_CHECK(replica_->checkpoint().has_value());
    const auto version = replica_->partition().version();
    fmt::print("{} rows in {} blocks, {:.2f} bytes a row, each merged {:.1f} times\n", rows_,
               version->find(kTable)->layout->segments.size(), ratio(version->stored_bytes(), rows_),
               ratio(merged_rows_, rows_));
  }

  static double ratio(auto over, auto under) { return static_cast<double>(over) / static_cast<double>(under); }
  static double cpu_ns() { return ratio(std::clock(), CLOCKS_PER_SEC) * 1e9; }

  std::uint64_t scan(const Family& family, std::int64_t from_us, std::int64_t to_us) {
    ScanSpec spec{kTable,
                  family.columns,
                  {{Ledger::kTime, abi::Compare::ge, std::vector{from_us}},
                   {Ledger::kTime, abi::Compare::lt, std::vector{to_us}}}};
    if (family.filter) spec.filters.push_back(*family.filter);
    const auto version = replica_->partition().version();
    Scanner scanner(spec);
    TH_CHECK(scanner.open(*version, nullptr).has_value());
    std::uint64_t rows = 0;
    while (const std::uint32_t count = scanner.next(buffer_.bytes()).value()) rows += count;
    return rows;
  }

  void time_edges(std::string_view name, int edges, std::int64_t length_us, std::uint64_t seed) {
    const Family family{{Ledger::kAccount, Ledger::kAmount}};
    fake::Random random(seed);
    std::uint64_t rows = 0;
    const double start_ns = cpu_ns();
    for (int edge = 0; edge < edges; ++edge) {
      const auto from_us = static_cast<std::int64_t>(random.between(Ledger::kStartUs, end_us_ - length_us));
      rows += scan(family, from_us, from_us + length_us);
    }
    fmt::print("{:30} {:8.1f} us for {} rows\n", name, (cpu_ns() - start_ns) / edges / 1e3, rows / edges);
  }

  // As a replace does.
  void time_single_rows() {
    constexpr int kRows = 2000;
    const auto layout = replica_->partition().version()->find(kTable)->layout;
    const double start_ns = cpu_ns();
    for (int done = 0; done < kRows; ++done) {
      const rows::Segment segment = random_.pick(layout->segments);
      const std::array row{static_cast<std::uint32_t>(random_.below(segment.rows))};
      for (std::uint32_t position = 1; position < layout->shape->columns(); ++position)
        TH_CHECK(segment.block->read_column(position, layout->shape->type(position), row).has_value());
    }
    fmt::print("{:30} {:8.1f} us\n", "seven columns of any row", (cpu_ns() - start_ns) / kRows / 1e3);
  }

  // Of one block, within the CPU's caches.
  void time_decoding() {
    constexpr int kTimes = 500;
    const auto layout = replica_->partition().version()->find(kTable)->layout;
    const rows::Shape& shape = *layout->shape;
    const rows::Segment& segment = *std::ranges::max_element(layout->segments, {}, &rows::Segment::rows);
    for (std::uint32_t position = 0; position < shape.columns(); ++position) {
      const ColumnType type = shape.type(position);
      Bytes bytes;
      rows::encode_column(segment.block->read_column(position, type).value(), type, bytes);
      const double start_ns = cpu_ns();
      for (int done = 0; done < kTimes; ++done)
        TH_CHECK(rows::decode_whole(bytes, segment.rows, type, shape.dictionaries[position].get()).has_value());
      fmt::print("decoding {:21} {:8.2f} ns a value\n", shape.schema.columns[position].name,
                 (cpu_ns() - start_ns) / kTimes / segment.rows);
    }
  }

  // Each family reads ten leaves of a day in its turn.
  void time_passes() {
    constexpr std::int64_t kTurnUs = 10 * kDayUs;
    const std::vector<Family> all = families();
    const double start_ns = cpu_ns();
    for (std::int64_t turn_us = end_us_; turn_us > Ledger::kStartUs; turn_us -= kTurnUs) {
      for (const Family& family : all) {
        for (std::int64_t to_us = turn_us; to_us > turn_us - kTurnUs; to_us -= kDayUs)
          scan(family, to_us - kDayUs, to_us);
      }
    }
    fmt::print("{:30} {:8.2f} ns a row for each of {}\n", "families side by side",
               ratio(cpu_ns() - start_ns, rows_ * all.size()), all.size());
  }

  std::int64_t end_us_;
  std::int64_t rows_ = 0;
  std::int64_t merged_rows_ = 0;
  std::int64_t straggler_id_ = 0;
  fake::Random random_{1};
  fake::World world_;
  Env& fake_ = world_.boot(NodeId(1));
  PosixFiles files_;
  Env env_ = on_other_disk(fake_, files_);
  Ledger ledger_{Ledger::kPartitions / 4};
  ChunkBuffer buffer_{2};
  std::optional<PartitionStore> store_;
  std::optional<Replica> replica_;
};

}  // namespace
}  // namespace th::rig

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.empty() || !std::filesystem::create_directories(words[0])) {
    fmt::print(stderr, "usage: edge_bench NEW_FOLDER [days] [stragglers in 1,000 rows]\n");
    return 2;
  }
  th::rig::Bench(words[0], words.size() > 1 ? std::stol(words[1]) : 180)
      .run(words.size() > 2 ? std::stoul(words[2]) : 0);
  std::filesystem::remove_all(words[0]);
}
