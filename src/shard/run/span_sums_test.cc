// Orders by key and by index that reuse the sums of spans, against plain runs over all rows.

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "partial/settle.h"
#include "partition/test_rig.h"
#include "shard/run/order_run.h"

namespace th {
namespace {

constexpr TableId kTable{1};
constexpr ColumnId kAccount{1}, kOrder{3}, kAmount{4}, kLabel{5}, kGrade{6};
constexpr std::int64_t kBlockRows = 128;

const std::shared_ptr<const Program>& sales() {
  static const auto kProgram = [] {
    std::ostringstream bytes;
    bytes << std::ifstream(TH_SALES_NATIVE, std::ios::binary).rdbuf();
    return Program::load(bytes.str()).value();
  }();
  return kProgram;
}

// One partition with indexes, and one without that gets the same writes.
class Trial {
 public:
  explicit Trial(std::uint64_t seed) : world_(seed) {
    world_.limits().block_rows = kBlockRows;
    world_.limits().memory_table_rows = 16;
    world_.limits().scrub_interval = 5s;
    TH_CHECK(plain_.apply(PutTable{kTable, 1, schema_}));
    schema_.indexes = {kLabel, kGrade};
    TH_CHECK(indexed_.apply(PutTable{kTable, 1, schema_}) && env_.disk.make_folder("indexed"));
    while (std::ssize(accounts_) < 20 * kBlockRows) insert();
  }

  void change() {
    const std::int64_t kind = below(100);
    if (kind < 40) return insert();
    if (kind < 80) return put(below(std::ssize(accounts_)));
    if (kind < 82) return apply(DeleteRows{.table = kTable, .partition_keys = std::vector{1 + below(12)}});
    if (kind < 84) return apply(ExpireRows{kTable, below(4 * kBlockRows)});
    if (kind < 85) return TH_CHECK(indexed_.checkpoint() && indexed_.restore(indexed_.stored()));
    if (kind < 90) return void(indexed_.partition().compact(rows::Effort::purge));
    world_.run_for(world_.random().between(1ms, 2s));
  }

  void wait() { world_.run_for(2s); }

  // A few questions, so that each comes again.
  void ask(std::string_view path) {
    using enum abi::Compare;
    const abi::Manifest& manifest = sales()->manifest();
    const auto route = std::ranges::find(manifest.routes, path, &abi::Route::path) - manifest.routes.begin();
    const abi::Request request{.method = "POST", .path = std::string(path), .body = R"({"k": 3})"};
    const abi::Budget budget = Limits().budget_ceiling;
    const auto plan = std::get<abi::Plan>(sales()->handle(route, request, {budget, 1min}).value());
    ScanSpec input = bind_scan(kTable, schema_, manifest.stages[plan.stage].inputs[0], {}).value();
    input.filters = {{kOrder, ge, std::vector{std::ssize(accounts_) - (below(2) == 0 ? 3 : 17) * kBlockRows}},
                     {kAmount, ge, std::vector{below(2) * 10 - 5}}};
    if (below(4) == 0) input.filters.push_back({kOrder, lt, std::vector{15 * kBlockRows + below(20)}});
    const BoundFilter chosen =
        world_.random().one_of<BoundFilter>({{kAccount, in, std::vector<std::int64_t>{0, 1 + below(2) * 8}},
                                             {kLabel, eq, std::vector{std::string(below(2), 'x')}},
                                             {kGrade, in, std::vector<std::int64_t>{3, 0, 3}}});
    Job job{.stage = plan.stage, .args = plan.args, .inputs = {input}, .budget = budget, .ranks = plan.ranks};
    const Job by_key = job;
    job.inputs[0].filters.push_back(chosen);
    const auto got =
        chosen.column == kAccount ? run(indexed_, by_key, chosen.values) : run(indexed_, job, std::nullopt);
    matched_rows += got.second;
    ASSERT_TRUE(got == run(plain_, job, std::nullopt)) << path << " by column " << chosen.column.value;
  }

  bool counted = false;
  std::uint64_t matched_rows = 0;
  std::uint64_t spared_rows = 0;

 private:
  std::int64_t below(std::int64_t bound) { return static_cast<std::int64_t>(world_.random().below(bound)); }
  void apply(const PartitionCommand& command) { TH_CHECK(indexed_.apply(command) && plain_.apply(command)); }

  void insert() {
    accounts_.push_back(below(1 + below(13)));
    put(std::ssize(accounts_) - 1);
  }
  void put(std::int64_t id) {
    const rig::Cell grade = below(5) == 0 ? rig::Cell() : below(4);
    const rig::Row row{accounts_[id], id, id, below(30) - 10, std::string(below(3), 'x'), grade, rig::Real::of(0.5)};
    apply(WriteRows{{}, kTable, OnConflict::replace, rig::batch_of(schema_, {row})});
  }

  // The partial, and the number of its rows.
  std::pair<Bytes, std::uint64_t> run(rig::Replica& replica, const Job& job, const std::optional<abi::Values>& keys) {
    const auto version = replica.partition().version();
    OrderRun::Setup setup{.job = job,
                          .program = sales(),
                          .shards = {{0, version.get()}},
                          .deadline = env_.loop.now() + 1min,
                          .worth_a_worker = 1min,
                          .counted = counted};
    setup.order.targets = {{PartitionId(0)}, keys, {2}};
    const auto outcome =
        world_.await<OrderRun::Outcome>([&](auto done) { OrderRun::start(env_, scheduler_, setup, done); });
    spared_rows += outcome.details[0].rows - outcome.details[0].read_rows;
    return {settle({&outcome.disclosure.value(), 1}, job.budget).value().partial, outcome.details[0].rows};
  }

  Schema schema_{.columns = {{kAccount, "account"},
                             {ColumnId(2), "id"},
                             {kOrder, "order"},
                             {kAmount, "amount"},
                             {kLabel, "label", ColumnType::string},
                             {.id = kGrade, .name = "grade", .type = ColumnType::int32, .nullable = true},
                             {ColumnId(7), "weight", ColumnType::float64}},
                 .partition_by = kAccount,
                 .order_by = kOrder,
                 .primary_key = {kAccount, ColumnId(2)}};
  fake::World world_;
  Env& env_ = world_.boot(NodeId(1));
  PartitionStore store_{env_};
  Scheduler scheduler_{env_, Pool::scan};
  rig::Replica indexed_{env_, store_, "indexed"};
  rig::Replica plain_{env_, store_, "plain"};
  std::vector<std::int64_t> accounts_;  // By id.
};

TEST(SpanSums, AnswerAsPlainRunsDoWhateverHappensToTheRows) {
  auto before = probe_counts();
  // Their sums pass 64 bits, and their tallies are of every kind and of any size.
  for (std::uint64_t seed = 0;
       const char* path : {"/totals", "/sums", "/lows", "/mixed", "/seldom-graded", "/by-row", "/names"}) {
    Trial trial(++seed);
    for (int step = 0; step < 600 && !HasFailure(); ++step) {
      if (step % 3 == 0) trial.change();
      trial.ask(path);
    }
    EXPECT_GT(trial.spared_rows, 0) << path;
  }
  for (const char* probe : {"rows_key_page", "rows_key_page_recalled", "rows_dead_keys_read"})
    EXPECT_GT(probe_counts()[probe], before[probe]) << probe;
}

TEST(SpanSums, LeaveTheCountsOfEntriesTrue) {
  Trial trial(1);
  for (int step = 0; step < 20; ++step) trial.ask("/sums");
  trial.wait();
  for (int step = 0; step < 200 && !HasFailure(); ++step) {
    trial.counted = step >= 150;
    trial.ask("/sums");
  }
  EXPECT_GT(trial.spared_rows, 0);
}

TEST(SpanSums, ARepeatedQuestionReadsLittleButItsEdges) {
  Trial trial(1);
  for (int step = 0; step < 20; ++step) trial.ask("/sums");
  trial.wait();
  for (int step = 0; step < 1000; ++step) {
    if (step == 800) trial.spared_rows = trial.matched_rows = 0;
    trial.ask("/sums");
  }
  EXPECT_GT(trial.spared_rows, trial.matched_rows * 3 / 4);
}

}  // namespace
}  // namespace th
