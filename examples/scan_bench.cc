// What one host's share of the ledger costs to read when no stored partial helps: short edges, single accounts and
// merchants over long windows, and scans with a new filter. Each figure is the CPU time of whole orders of
// examples/risk over four partitions, whose files are in the page cache. The folder is filled by the first run, and
// serves the next.
//   scan_bench FOLDER [days=120] [edges,accounts,merchants,scans,steps,blocks,changes] [the service compiled with ids
//   of strings]

#include <fstream>
#include <sstream>

#include "base/metrics.h"
#include "os/disk/posix_files.h"
#include "partition/test_ledger.h"
#include "partition/test_rig.h"
#include "shard/run/adder.h"
#include "shard/run/order_run.h"
#include "shard/sums/changes.h"
#include "shard/sums/edges.h"

namespace th {
namespace {

using Ledger = rig::LedgerPartition;
using Filters = std::vector<abi::Filter>;
using enum abi::Compare;

constexpr TableId kTable{1};
constexpr std::uint32_t kPartitions = 4;
constexpr std::int64_t kDayUs = 24 * Ledger::kHourUs;
constexpr std::array kStages{"summary", "top accounts", "top merchants"};
// At 10,000 calls a second, of which 4,000 are of one class, and 3.3 replaced rows.
constexpr int kOrdersForACorrection = 1200;

struct Question {
  std::uint32_t stage = 0;
  rows::Range window;
  Filters filters;
  std::optional<std::pair<std::uint32_t, std::int64_t>> account;  // With its partition.
};

class Bench {
 public:
  Bench(const std::string& folder, std::int64_t days, const std::string& native_with_strings)
      : end_us_(Ledger::kStartUs + days * kDayUs), strings_(!native_with_strings.empty()), files_(folder) {
    std::ostringstream bytes;
    bytes << std::ifstream(strings_ ? native_with_strings : TH_RISK_NATIVE, std::ios::binary).rdbuf();
    program_ = Program::load(bytes.str()).value();
    if (strings_) schema_.columns[1].type = schema_.columns[3].type = ColumnType::string;
    world_.limits().scrub_bytes_per_s = 1;
    for (std::uint32_t at = 0; at < kPartitions; ++at) open(at);
  }

  void time_edges() {
    const std::int64_t length_us = Ledger::kHourUs / 16;
    for (std::uint32_t stage = 0; stage < kStages.size(); ++stage) {
      const auto edge = [&](std::int64_t from) { return Question{stage, {from, from + length_us}}; };
      const auto anywhere = [&] { return edge(Ledger::kStartUs + below(end_us_ - Ledger::kStartUs)); };
      time(fmt::format("{}, no row", kStages[stage]), 20'000, [&] { return edge(0); });
      time(fmt::format("{}, first edges", kStages[stage]), 200, anywhere);
      time(fmt::format("{}, edges anywhere", kStages[stage]), 300, anywhere);
      time(fmt::format("{}, a usual edge", kStages[stage]), 20'000, [&] { return edge(end_us_ - 30 * kDayUs); });
    }
  }

  // As class E: 2,000 accounts by activity, which are asked for with Zipf 1.0 popularity.
  void time_accounts() {
    std::vector<std::pair<std::uint32_t, std::int64_t>> accounts;
    while (accounts.size() < 2000) {
      const auto at = static_cast<std::uint32_t>(below(kPartitions));
      if (const auto account = ledgers_[at].ordinary_account(random_)) accounts.emplace_back(at, *account);
    }
    time_by_key("an account", [&] {
      return Question{0, last_days({1, 7, 30, 90}), from_menu(0.5), accounts[zipf(accounts.size())]};
    });
  }

  // As class J.
  void time_merchants() {
    const auto draw = [&] {
      const std::uint64_t rank = 1 + (random_.chance(0.5) ? zipf(200'000) : random_.below(200'000));
      Question question{0, last_days({1, 7, 30, 90, 365}), from_menu(0.25)};
      question.filters.push_back({"merchant_id", eq, id_of(static_cast<std::int64_t>(rank * 7919 % 200'000))});
      return question;
    };
    time("a merchant, no index", 50, draw);
    schema_.indexes = {Ledger::kMerchant};
    for (rig::Replica& replica : replicas_) TH_CHECK(replica.apply(PutTable{kTable, 2, schema_}));
    time_by_key("a merchant", draw);
  }

  void time_scans() {
    for (std::uint32_t stage = 0; stage < kStages.size(); ++stage) {
      for (const char* when : {"cold", "again"}) {
        time(fmt::format("{}, half of 30 days, {}", kStages[stage], when), 1, [&] {
          const std::int64_t to = end_us_ - kDayUs * 30 * stage;
          return Question{stage, {to - 30 * kDayUs, to}, {{"risk_score", ge, std::vector<std::int64_t>{500}}}};
        });
      }
    }
  }

  // As a reader of stored sums reads rows: eight edges of about 500, or whole blocks for a filter without sums.
  void time_portions(bool are_whole) {
    for (std::uint32_t stage = 0; stage < kStages.size(); ++stage) {
      fmt::print("{:14}", kStages[stage]);
      for (const std::int64_t risk : {0, 500, 970}) {
        const Question question{stage, {}, risk > 0 ? Filters{{"risk_score", ge, std::vector{risk}}} : Filters()};
        double rows = 0;
        const double seconds = least_seconds(are_whole ? 1 : 300, [&] { rows = feed(question, are_whole); });
        fmt::print(" {:7.2f}", are_whole ? seconds * 1e9 / rows : seconds * 1e6);
      }
      fmt::print(" {}, if all, half and 3% pass\n", are_whole ? "ns a row" : "us");
    }
  }

  // An hour's corrections of one host.
  void time_changes() {
    constexpr int kCorrections = 12'000;
    const std::array columns{Ledger::kAccount, Ledger::kMerchant, Ledger::kAmount, Ledger::kKind, Ledger::kRisk};
    const auto look = [&](std::array<sums::Changes, kPartitions>& changes) {
      for (std::uint32_t at = 0; at < kPartitions; ++at)
        TH_CHECK(changes[at].at(*replicas_[at].partition().version()->find(kTable), columns, nullptr));
    };
    std::array<sums::Changes, kPartitions> changes;
    double following_s = 0;
    for (int done = 0; done < kCorrections; ++done) {
      correct();
      following_s -= rig::thread_seconds();
      look(changes);
      following_s += rig::thread_seconds();
    }
    const double anew_s = least_seconds(1, [&] {
      std::array<sums::Changes, kPartitions> fresh;
      look(fresh);
    });
    fmt::print("deltas: {:.1f} us for a correction, {:.2f} us without one, {:.1f} ms from nothing\n",
               following_s / kCorrections * 1e6, least_seconds(10'000, [&] { look(changes); }) * 1e6, anew_s * 1e3);
  }

 private:
  // The mean of so many runs, in the best of several rounds.
  static double least_seconds(int runs, absl::FunctionRef<void()> run) {
    double least = INFINITY;
    for (int round = 0; round < 9; ++round) {
      const double start_s = rig::thread_seconds();
      for (int done = 0; done < runs; ++done) run();
      least = std::min(least, (rig::thread_seconds() - start_s) / runs);
    }
    return least;
  }

  void add_edges(sums::Edges& edges, std::uint32_t partition, const rows::Layout& layout) {
    for (int edge = 0; edge < 2; ++edge) {
      const rows::Segment& segment = layout.segments[random_.below(layout.segments.size())];
      const rows::Range window{segment.order.min + below(segment.order.max - segment.order.min + 1), INT64_MAX};
      const rows::Located located = edges.locate(*segment.block, window).value();
      const std::uint32_t step_end = std::min(segment.rows, (located.outer.begin / 1024 + 1) * 1024);
      edges.add(partition, *segment.block, {located.outer.begin, step_end}, window);
    }
  }

  static void add_blocks(sums::Edges& edges, std::uint32_t partition, const rows::Layout& layout) {
    for (const rows::Segment& segment : std::span(layout.segments).first(layout.segments.size() / 4))
      edges.add(partition, *segment.block, {0, segment.rows}, rows::Range::all());
  }

  // Returns the rows before the filter.
  double feed(const Question& question, bool are_whole, bool is_patient = false) {
    const abi::Stage& stage = program_->manifest().stages[question.stage];
    const ScanSpec input = bind_scan(kTable, schema_, stage.inputs[0], question.filters).value();
    rows::Misses misses;
    if (is_patient) misses.be_patient();
    sums::Edges edges(input, misses);
    for (std::uint32_t at = 0; at < kPartitions; ++at) {
      const rows::TableVersion& table = *replicas_[at].partition().version()->find(kTable);
      TH_CHECK(edges.enter(table));
      are_whole ? add_blocks(edges, at, *table.layout) : add_edges(edges, at, *table.layout);
    }
    TH_CHECK(edges.fetch());
    if (!misses.empty()) return feed(question, are_whole, /*is_patient=*/true);
    const Allowance allowance{env_.limits.budget_ceiling, 1h};
    Adder adder(stage, {}, allowance.budget);
    TH_CHECK(program_->run_shaped(question.stage, "", edges, adder, allowance));
    return static_cast<double>(edges.listed_rows());
  }

  std::int64_t below(std::int64_t bound) { return static_cast<std::int64_t>(random_.below(bound)); }
  std::size_t zipf(std::size_t count) {
    return static_cast<std::size_t>(std::pow(count + 1, static_cast<double>(below(1'000'000)) / 1e6)) - 1;
  }
  rows::Range last_days(const std::vector<std::int64_t>& lengths) {
    return {end_us_ + (clock_us_ += 4000) - random_.pick(lengths) * kDayUs, end_us_ + kDayUs};
  }
  Filters from_menu(double share) {
    if (!random_.chance(share)) return {};
    const auto item = static_cast<std::int64_t>(zipf(16));
    if (item % 3 == 0) return {{"amount", ge, std::vector{500 * (item + 1)}}};
    if (item % 3 == 1) return {{"risk_score", ge, std::vector{60 * item}}};
    return {{"country", eq, std::vector{std::string{'A', static_cast<char>('A' + item / 3)}}}};
  }

  static std::string name_of(std::int64_t id) { return fmt::format("id_{:017x}", fake::Random(id).next()); }
  abi::Values id_of(std::int64_t id) const {
    return strings_ ? abi::Values(std::vector{name_of(id)}) : abi::Values(std::vector{id});
  }

  void write(std::uint32_t at, Bytes batch) {
    if (strings_) {
      RowBatchBuilder builder(schema_);
      const EncodedRows rows = EncodedRows::open(Ledger::schema(), batch, batch.size()).value();
      std::vector<Value> scratch;
      for (std::uint32_t number = 0; number < rows.rows(); ++number) {
        const std::span<const Value> given = rows.row(number, scratch);
        std::vector<Value> row(given.begin(), given.end());
        const std::array names{name_of(std::get<std::int64_t>(row[1])), name_of(std::get<std::int64_t>(row[3]))};
        std::tie(row[1], row[3]) = std::pair<std::string_view, std::string_view>(names[0], names[1]);
        builder.append(row);
      }
      batch = std::move(builder).finish();
    }
    TH_CHECK(replicas_[at].apply(WriteRows{{}, kTable, OnConflict::replace, std::move(batch)}));
  }

  void open(std::uint32_t at) {
    Ledger& ledger = ledgers_.emplace_back(150 + 300 * at);
    const std::string folder = std::to_string(at);
    TH_CHECK(files_.make_folder(folder));
    rig::Replica& replica = replicas_.emplace_back(env_, store_, folder);
    if (const auto stored = read_file(files_, folder + ".checkpoint")) {
      TH_CHECK(replica.restore(decode<Checkpoint>(*stored).value()));
      return;
    }
    TH_CHECK(replica.apply(PutTable{kTable, 1, schema_}));
    while (ledger.before(end_us_)) {
      write(at, ledger.next_batch(30'000, end_us_));
      while (replica.partition().compact(ledger.before(end_us_) ? rows::Effort::thrifty : rows::Effort::tidy) > 0) {
      }
      if (replica.host().wants_checkpoint) TH_CHECK(replica.checkpoint());
    }
    TH_CHECK(replica.checkpoint() && write_file(files_, folder + ".checkpoint", encode(replica.stored())));
  }

  // Gives a row another amount. Its age is log-uniform from a minute to all of the ledger.
  void correct() {
    const auto at = static_cast<std::uint32_t>(below(kPartitions));
    const std::int64_t from =
        end_us_ - 60'000'000 * static_cast<std::int64_t>(1 + zipf((end_us_ - Ledger::kStartUs) / 60'000'000));
    ScanSpec spec{
        kTable, {}, {{Ledger::kTime, ge, std::vector{from}}, {Ledger::kTime, lt, std::vector{from + 30'000'000}}}};
    for (const Column& column : schema_.columns) spec.columns.push_back(column.id);
    rig::Row row = random_.pick(rig::scan(*replicas_[at].partition().version(), spec, schema_).value());
    row[4] = Ledger::draw_amount(random_);
    TH_CHECK(replicas_[at].apply(WriteRows{{}, kTable, OnConflict::replace, rig::batch_of(schema_, {row})}));
  }

  // Returns the rows that match.
  std::uint64_t ask(Question question) {
    question.filters.push_back({"ts", ge, std::vector{question.window.min}});
    question.filters.push_back({"ts", lt, std::vector{question.window.max}});
    const abi::Input& input = program_->manifest().stages[question.stage].inputs[0];
    OrderRun::Setup setup{.program = program_, .deadline = env_.loop.now() + 1h, .worth_a_worker = 1h};
    setup.job.stage = question.stage;
    setup.job.inputs = {bind_scan(kTable, schema_, input, question.filters).value()};
    setup.job.budget = Limits().budget_ceiling;
    if (question.stage > 0) setup.job.ranks = {{20}};
    setup.order.sources = 300;
    Targets& targets = setup.order.targets;
    for (std::uint32_t at = 0; at < kPartitions; ++at) {
      if (question.account && question.account->first != at) continue;
      setup.shards.push_back({targets.partitions.size(), replicas_[at].partition().version().get()});
      targets.partitions.emplace_back(at);
    }
    if (question.account)
      std::tie(targets.keys, targets.key_ends) = std::pair(id_of(question.account->second), std::vector{1U});
    std::optional<std::uint64_t> rows;
    OrderRun::start(env_, scheduler_, std::move(setup), [&](const OrderRun::Outcome& outcome) {
      TH_CHECK(outcome.disclosure);
      rows = 0;
      for (const CoveredDetail& detail : outcome.details) *rows += detail.rows;
    });
    TH_CHECK(world_.run_until([&] { return rows.has_value(); }));
    return rows.value_or(0);
  }

  void time(std::string_view name, int orders, absl::FunctionRef<Question()> draw, bool corrects = false) {
    double rows = 0;
    const double start_s = rig::thread_seconds();
    for (int order = 1; order <= orders; ++order) {
      rows += static_cast<double>(ask(draw()));
      if (corrects && order % kOrdersForACorrection == 0) correct();
    }
    fmt::print("{:42} {:10.1f} us {:10.0f} rows\n", name, (rig::thread_seconds() - start_s) * 1e6 / orders,
               rows / orders);
    std::fflush(stdout);
  }

  void time_by_key(std::string_view name, absl::FunctionRef<Question()> draw) {
    time(fmt::format("{}, at first", name), 40, draw);
    const double start_s = rig::thread_seconds();
    world_.run_for(1min);
    fmt::print("{:42} {:10.1f} s {:11.0f} MB in all\n", "making key files", rig::thread_seconds() - start_s,
               env_.metrics.gauge("key_file_bytes", "").Value() / 1e6);
    time(fmt::format("{}, the next second", name), 4000, draw, true);
    time(fmt::format("{}, the next ten", name), 40'000, draw, true);
    time(fmt::format("{}, and twenty more", name), 80'000, draw, true);
  }

  const std::int64_t end_us_;
  const bool strings_;
  std::int64_t clock_us_ = 0;
  Schema schema_ = Ledger::schema();
  fake::Random random_{1};
  fake::World world_;
  PosixFiles files_;
  Env env_ = rig::on_other_disk(world_.boot(NodeId(1)), files_);
  PartitionStore store_{env_};
  Scheduler scheduler_{env_, Pool::scan};
  std::shared_ptr<const Program> program_;
  std::deque<rig::Replica> replicas_;
  std::deque<Ledger> ledgers_;
};

}  // namespace
}  // namespace th

int main(int count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  const std::vector<std::string> words(arguments + 1, arguments + count);
  if (words.empty()) {
    fmt::print(stderr,
               "usage: scan_bench FOLDER [days] [edges,accounts,merchants,scans,steps,blocks,changes] [service with "
               "string ids]\n");
    return 2;
  }
  std::filesystem::create_directories(words[0]);
  th::Bench bench(words[0], words.size() > 1 ? std::stol(words[1]) : 120, words.size() > 3 ? words[3] : "");
  const auto wants = [&](std::string_view part) { return words.size() < 3 || words[2].contains(part); };
  if (wants("edges")) bench.time_edges();
  if (wants("accounts")) bench.time_accounts();
  if (wants("scans")) bench.time_scans();
  if (wants("steps")) bench.time_portions(false);
  if (wants("blocks")) bench.time_portions(true);
  if (wants("changes")) bench.time_changes();
  if (wants("merchants")) bench.time_merchants();
}
