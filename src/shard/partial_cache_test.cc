#include "shard/partial_cache.h"

#include <gtest/gtest.h>

#include <fstream>
#include <numeric>
#include <sstream>

#include "partial/settle.h"
#include "partition/test_rig.h"
#include "shard/order_run.h"

namespace th {
namespace {

using Versions = std::vector<std::shared_ptr<const PartitionVersion>>;

constexpr TableId kTable{1};
constexpr std::uint32_t kPartitions = 3;
constexpr std::uint32_t kRoutes = 4;
constexpr std::int64_t kSpan = 2000;  // Of the order column: about a window, and how late a row may be.

const Schema& schema() {
  using enum ColumnType;
  static const Schema kSchema{.columns = {{ColumnId(1), "account", int64},
                                          {ColumnId(2), "id", int64},
                                          {ColumnId(3), "order", int64},
                                          {ColumnId(4), "amount", int64},
                                          {ColumnId(5), "label", string}},
                              .partition_by = ColumnId(1),
                              .order_by = ColumnId(3),
                              .primary_key = {ColumnId(1), ColumnId(2)}};
  return kSchema;
}

const std::shared_ptr<const Program>& program() {
  static const auto kProgram = [] {
    std::ostringstream bytes;
    bytes << std::ifstream(TH_ADDITIVE_NATIVE, std::ios::binary).rdbuf();
    return Program::load(bytes.str()).value();
  }();
  return kProgram;
}

struct Seen {
  Bytes partial;  // Or the reason of the error.
  std::vector<std::uint64_t> rows;
  bool operator==(const Seen&) const = default;
};

// One host's partitions, whose orders run with and without the cache.
class Host {
 public:
  explicit Host(std::uint64_t seed)
      : world_(seed), skewed_(random().chance(0.7)), refunds_(random().one_of({0.0, 0.1, 0.9})) {
    world_.limits().memory_table_rows = random().one_of<std::uint32_t>({16, 256, 2048});
    world_.limits().block_rows = random().one_of<std::uint32_t>({256, 131072});
    if (random().chance(0.3)) world_.limits().scan_slice = 0ms;
    for (std::uint32_t i = 0; i < kPartitions; ++i) {
      replicas_.emplace_back(env_, store_, std::to_string(i));
      TH_CHECK(replicas_.back().apply(PutTable{kTable, 1, schema()}));
    }
    for (std::int64_t i = 0; i < kSpan; ++i) insert(0);
  }

  fake::Random& random() { return world_.random(); }
  fake::World& world() { return world_; }
  std::int64_t below(std::int64_t bound) { return static_cast<std::int64_t>(random().below(bound)); }
  std::int64_t clock() const { return std::ssize(accounts_); }

  void insert(std::int64_t late_by) {
    accounts_.push_back(below(skewed_ ? 1 + below(1 + below(900)) : 900));
    put(clock() - 1, clock() - late_by);
  }

  // Anything but an insert.
  void disturb() {
    const std::int64_t id = below(clock());
    rig::Replica& replica = owner(id);
    switch (below(5)) {
      case 0:
        return put(id, clock() - below(kSpan));
      case 1:
        return TH_CHECK(replica.apply(DeleteRows{.table = kTable, .partition_keys = std::vector{accounts_[id]}}));
      case 2:
        return TH_CHECK(replica.apply(ExpireRows{kTable, clock() - kSpan + below(kSpan / 4)}));
      case 3:
        return TH_CHECK(replica.checkpoint() && replica.restore(replica.stored()));
      default:
        return void(replica.partition().compact(rows::Effort::purge));
    }
  }

  Versions versions() {
    Versions all;
    for (rig::Replica& replica : replicas_) all.push_back(replica.partition().version());
    return all;
  }

  static Job job_for(std::uint32_t route, const std::string& arguments) {
    const abi::Budget budget = Limits().default_budget;
    const abi::Manifest& manifest = program()->manifest();
    const abi::Request request{.method = "POST", .path = manifest.routes[route].path, .body = "{" + arguments + "}"};
    const auto plan = std::get<abi::Plan>(program()->handle(route, request, {budget, 1min}).value());
    const abi::Stage& stage = manifest.stages[plan.stage];
    TH_CHECK(stage.additive);
    return {.stage = plan.stage,
            .args = plan.args,
            .inputs = {bind_scan(kTable, schema(), stage.inputs[0], plan.filters[0]).value()},
            .budget = budget};
  }

  // Returns whether the order built on a cached partial.
  bool expect_same_with_cache(const Job& job, const Versions& versions) {
    OrderRun::Setup setup{.job = job, .program = program(), .deadline = env_.loop.now() + 1min, .worth_a_worker = 1ms};
    setup.expected = random().one_of<Duration>({1ms, 5ms});
    for (std::uint32_t i = 0; i < versions.size(); ++i) {
      setup.order.targets.partitions.emplace_back(i);
      setup.shards.push_back({i, versions[i].get()});
    }
    const Seen plain = seen(run(setup), job);
    setup.reuse = cache_.plan(job, setup.order.targets, setup.shards);
    const OrderRun::Outcome outcome = run(setup);
    const Seen cached = seen(outcome, job);
    EXPECT_EQ(cached, plain) << "stage " << job.stage << " at " << clock();
    if (outcome.disclosure && (setup.reuse.base || setup.reuse.keep)) {
      cache_.learn(setup.reuse, outcome.fell_back, std::accumulate(cached.rows.begin(), cached.rows.end(), 0UL),
                   outcome.made);
    }
    fall_backs += outcome.fell_back ? 1 : 0;
    return setup.reuse.base && !outcome.fell_back;
  }
  // Enough times for the cache to take it.
  void warm(const Job& job) {
    for (int i = 0; i < 4; ++i) expect_same_with_cache(job, versions());
  }

  int fall_backs = 0;

 private:
  rig::Replica& owner(std::int64_t id) { return replicas_[accounts_[id] % kPartitions]; }

  void put(std::int64_t id, std::int64_t order) {
    const std::int64_t amount = below(random().chance(0.01) ? 2000 : 20) * (random().chance(refunds_) ? -1 : 1);
    const rig::Row row{accounts_[id], id, order, amount, std::to_string(below(skewed_ ? 5 : 400))};
    TH_CHECK(owner(id).apply(WriteRows{{}, kTable, OnConflict::replace, rig::batch_of(schema(), {row})}));
  }

  OrderRun::Outcome run(const OrderRun::Setup& setup) {
    std::optional<OrderRun::Outcome> outcome;
    OrderRun::start(env_, scheduler_, setup, [&](OrderRun::Outcome done) { outcome = std::move(done); });
    TH_CHECK(world_.run_until([&] { return outcome.has_value(); }));
    return *std::move(outcome);
  }

  static Seen seen(const OrderRun::Outcome& outcome, const Job& job) {
    if (!outcome.disclosure) return {outcome.disclosure.error().reason};
    Seen result{settle({&*outcome.disclosure, 1}, job.budget).value().partial};
    for (const CoveredDetail& detail : outcome.details) result.rows.push_back(detail.rows);
    return result;
  }

  fake::World world_;
  Env& env_ = world_.boot(NodeId(1));
  PartitionStore store_{env_};
  Scheduler scheduler_{env_, Pool::scan};
  PartialCache cache_{env_};
  std::deque<rig::Replica> replicas_;
  bool skewed_;
  double refunds_;
  std::vector<std::int64_t> accounts_;  // By id.
};

std::string random_arguments(Host& host) {
  std::string text = fmt::format(R"("k":{})", host.random().chance(0.8) ? 2 : 40);
  if (host.random().chance(0.9))
    text += fmt::format(R"(,"from":{})", host.clock() / 100 * 100 - kSpan + host.below(150));
  if (host.random().chance(0.7)) text += fmt::format(R"(,"to":{})", host.clock() + 10 - host.below(30));
  if (host.random().chance(0.1)) text += R"(,"least":5)";
  return text;
}

TEST(PartialCache, GivesWhatAScanGivesWhileRowsChange) {
  std::array<int, kRoutes> hits{};
  int fall_backs = 0;
  for (std::uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    const double lateness = host.random().one_of({0.05, 0.5});
    const auto route = static_cast<std::uint32_t>(seed % kRoutes);
    Versions older = host.versions();
    for (int step = 0; step < 200; ++step) {
      for (std::int64_t i = host.below(6); i > 0; --i)
        host.insert(host.random().chance(lateness) ? host.below(kSpan) : 0);
      const Job job = Host::job_for(route, random_arguments(host));
      if (host.random().chance(0.1)) host.expect_same_with_cache(job, older);
      if (host.random().chance(0.3)) older = host.versions();
      if (host.random().chance(0.05)) {
        host.disturb();
        older = host.versions();
      }
      hits[route] += host.expect_same_with_cache(job, host.versions()) ? 1 : 0;
    }
    fall_backs += host.fall_backs;
  }
  for (const int count : hits) EXPECT_GT(count, 200);
  EXPECT_GT(fall_backs, 20);
}

TEST(PartialCache, CachedRowsCountAgainstTheCap) {
  Host host(1);
  Job job = Host::job_for(0, R"("k":5)");
  job.budget.rows = std::ranges::max(host.versions(), {}, &PartitionVersion::stored_rows)->stored_rows() + 3;
  host.warm(job);
  EXPECT_TRUE(host.expect_same_with_cache(job, host.versions()));
  for (int i = 0; i < 60; ++i) host.insert(0);
  EXPECT_TRUE(host.expect_same_with_cache(job, host.versions()));
}

TEST(PartialCache, ADeepTopDoesNotBreakTheCapOnKeys) {
  Host host(1);
  Job job = Host::job_for(1, R"("k":5)");
  job.budget.keys = 20;
  host.warm(job);
  EXPECT_GT(host.fall_backs, 0);
}

TEST(PartialCache, HoldsNothingWhenIdleOrTurnedOff) {
  Host host(1);
  const Job job = Host::job_for(0, R"("k":5)");
  host.warm(job);
  EXPECT_TRUE(host.expect_same_with_cache(job, host.versions()));
  host.world().run_for(21s);
  EXPECT_FALSE(host.expect_same_with_cache(job, host.versions()));
  for (const std::uint64_t bytes : {0, 1000}) {
    host.world().limits().partial_cache_bytes = bytes;
    host.warm(job);
    EXPECT_FALSE(host.expect_same_with_cache(job, host.versions()));
  }
}

}  // namespace
}  // namespace th
