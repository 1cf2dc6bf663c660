#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <fstream>
#include <numeric>
#include <sstream>

#include "base/metrics.h"
#include "partial/settle.h"
#include "partition/test_rig.h"
#include "replica/groups.h"
#include "shard/host/composite_run.h"
#include "shard/sums/test_menu.h"

namespace th::rig::shard {

using Versions = std::vector<std::shared_ptr<const PartitionVersion>>;

inline constexpr TableId kTable{1};
inline constexpr std::uint32_t kPartitions = 3;
inline constexpr std::int64_t kSpan = 2000;  // Of the order column: about a window, and how late a row may be.
inline constexpr std::array<std::int64_t, 6> kTiedSizes{0, 1, 1L << 38, 1L << 49, 1L << 52, INT64_MAX - 1};

inline const Schema& schema() {
  using enum ColumnType;
  static const Schema kSchema{.columns = {{ColumnId(1), "account", int64},
                                          {ColumnId(2), "id", int64},
                                          {ColumnId(3), "order", int64},
                                          {ColumnId(4), "amount", int64},
                                          {ColumnId(5), "label", string},
                                          {.id = ColumnId(6), .name = "grade", .type = int32, .nullable = true},
                                          {ColumnId(7), "weight", float64}},
                              .partition_by = ColumnId(1),
                              .order_by = ColumnId(3),
                              .primary_key = {ColumnId(1), ColumnId(2)}};
  return kSchema;
}

inline const std::shared_ptr<const Program>& program() {
  static const auto kProgram = [] {
    std::ostringstream bytes;
    bytes << std::ifstream(TH_SALES_NATIVE, std::ios::binary).rdbuf();
    return Program::load(bytes.str()).value();
  }();
  return kProgram;
}

struct Seen {
  Bytes partial;  // Or the reason of the error.
  std::vector<std::uint64_t> rows;
  bool operator==(const Seen&) const = default;
};

// Only a `partition` function can tell which partition an account belongs to.
enum class Placement : std::uint8_t { by_remainder, as_in_a_cluster };

// One host's partitions, whose orders run with and without the cache.
class Host {
 public:
  // With `cores`, tasks take simulated time.
  explicit Host(std::uint64_t seed, unsigned cores = 0, std::uint64_t row_cache_bytes = Limits().row_cache_bytes,
                Placement placement = Placement::by_remainder)
      : placement_(placement),
        world_(seed),
        env_(boot(world_, cores, row_cache_bytes)),
        skewed_(random().chance(0.7)),
        refunds_(random().one_of({0.0, 0.1, 0.9})) {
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

  void insert_with(std::int64_t order, std::int64_t amount) {
    accounts_.push_back(below(900));
    put(clock() - 1, order, amount);
  }

  // Most amounts tie, just above `size` or below its negative.
  void insert_ties(std::int64_t rows, std::int64_t size, double losses) {
    for (; rows > 0; --rows) {
      const std::int64_t amount = (random().chance(0.2) ? 0 : size) + below(2);
      insert_with(clock() - (random().chance(0.05) ? below(kSpan) : 0),
                  random().chance(losses) ? -amount - below(2) : amount);
    }
  }

  void insert_for(std::int64_t account, std::int64_t amount) {
    accounts_.push_back(account);
    put(clock() - 1, clock(), amount);
  }

  void insert_labelled(std::int64_t order, const std::string& label) {
    accounts_.push_back(below(900));
    put(clock() - 1, order, 1, label);
  }

  // One partition gets a column that no stage reads.
  void widen(std::uint32_t partition) {
    Schema wider = schema();
    wider.columns.push_back({.id = ColumnId(8), .name = "note", .type = ColumnType::int64, .nullable = true});
    TH_CHECK(replicas_[partition].apply(PutTable{kTable, 2, wider}));
  }

  void add_index(ColumnId column) {
    Schema indexed = schema();
    indexed.indexes = {column};
    for (rig::Replica& replica : replicas_) TH_CHECK(replica.apply(PutTable{kTable, 2, indexed}));
  }

  // To the first partition.
  void apply(const PartitionCommand& command) {
    const Bytes bytes = encode(command);
    const Command entry{versions()[0]->index().next(), bytes};
    TH_CHECK(replicas_[0].partition().apply({&entry, 1}));
  }

  void expire(std::int64_t before) {
    for (rig::Replica& replica : replicas_) TH_CHECK(replica.apply(ExpireRows{kTable, before}));
  }

  void replace(std::int64_t id, std::int64_t order) { put(id, order); }
  void erase(std::int64_t id) {
    const rig::Row row{accounts_[id], id, std::int64_t{0}, std::int64_t{0}, std::string(), {}, Real::of(0)};
    TH_CHECK(owner(id).apply(DeleteRows{.table = kTable, .primary_keys = rig::batch_of(schema(), {row})}));
  }
  void erase_account_of(std::int64_t id) { erase_account(accounts_[id]); }
  void erase_account(std::int64_t account) {
    TH_CHECK(replicas_[home(account)].apply(DeleteRows{.table = kTable, .partition_keys = std::vector{account}}));
  }

  // Anything but an insert.
  void disturb() {
    const std::int64_t id = below(clock());
    rig::Replica& replica = owner(id);
    switch (below(5)) {
      case 0:
        return put(id, clock() - below(kSpan));
      case 1:
        return erase_account_of(id);
      case 2:
        return TH_CHECK(replica.apply(ExpireRows{kTable, clock() - kSpan + below(kSpan / 4)}));
      case 3:
        return TH_CHECK(replica.checkpoint() && replica.restore(replica.stored()));
      default:
        return void(replica.partition().compact(rows::Effort::purge));
    }
  }

  // That of the partition `absent` is null, as if another host led it.
  Versions versions(std::optional<std::uint32_t> absent) {
    Versions all = versions();
    if (absent) all[*absent] = nullptr;
    return all;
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
    return {.stage = plan.stage,
            .args = plan.args,
            .inputs = {bind_scan(kTable, schema(), stage.inputs[0], plan.filters[0]).value()},
            .budget = budget,
            .ranks = plan.ranks,
            .partitions = kPartitions};
  }

  // Orders with keys, whose partitions may be joined for the function, against a filter on all rows.
  void expect_same_with_keys(const Job& job, const std::set<std::int64_t>& accounts) {
    OrderRun::Setup keyed = setup_for(job, versions());
    OrderRun::Setup filtering = keyed;
    std::vector<std::int64_t> keys;
    for (std::uint32_t i = 0; i < kPartitions; ++i) {
      std::ranges::copy_if(accounts, std::back_inserter(keys), [this, i](std::int64_t key) { return home(key) == i; });
      keyed.order.targets.key_ends.push_back(static_cast<std::uint32_t>(keys.size()));
    }
    keyed.order.targets.keys = keys;
    filtering.plain = true;
    filtering.job.inputs[0].filters.push_back({ColumnId(1), abi::Compare::in, keys});
    const Seen filtered = seen(run(filtering), job);
    for (const Duration expected : {0ms, 5ms, 0ms}) {
      keyed.expected = expected;
      EXPECT_EQ(seen(run(keyed), job), filtered) << "stage " << job.stage << " at " << clock();
    }
  }

  // The way that a host would choose. It may answer from any versions that it was given since these were taken.
  OrderRun::Outcome expect_same_with_runner(const Job& job, const Versions& versions,
                                            std::span<const Versions> newer = {}) {
    auto outcome = world_.await<OrderRun::Outcome>([&](auto done) { runner().run(setup_for(job, versions), done); });
    std::optional<Bytes> next_forecast;
    if (outcome.disclosure) std::ignore = settle({&*outcome.disclosure, 1}, job.budget, job.forecast, &next_forecast);
    if (next_forecast) {
      Job again = job;
      again.forecast = *std::move(next_forecast);
      return expect_same_with_runner(again, versions, newer);
    }
    const auto in_all = [&job](Seen one) {
      if (!job.wants_receipt) one.rows = {std::accumulate(one.rows.begin(), one.rows.end(), 0UL)};
      return one;
    };
    const Seen got = in_all(seen(outcome, job));
    const auto gives_it = [&](const Versions& some) { return in_all(seen(run_plainly(job, some), job)) == got; };
    EXPECT_TRUE(gives_it(versions) || (outcome.newer && std::ranges::any_of(newer, gives_it)))
        << "stage " << job.stage << " at " << clock() << ": " << got.rows[0] << " rows, "
        << testing::PrintToString(got.partial.substr(0, 400));
    return outcome;
  }
  // All arrive before any has run.
  std::vector<OrderRun::Outcome> expect_same_in_a_burst(std::span<const Job> jobs) {
    const Versions all = versions();
    std::vector<OrderRun::Outcome> outcomes(jobs.size());
    std::size_t left = jobs.size();
    for (std::size_t at = 0; at < jobs.size(); ++at) {
      runner().run(setup_for(jobs[at], all), [&, at](OrderRun::Outcome outcome) {
        outcomes[at] = std::move(outcome);
        --left;
      });
    }
    TH_CHECK(world_.run_until([&] { return left == 0; }));
    for (std::size_t at = 0; at < jobs.size(); ++at)
      EXPECT_EQ(seen(outcomes[at], jobs[at]).partial, seen(run_plainly(jobs[at], all), jobs[at]).partial) << at;
    return outcomes;
  }
  Bytes plain_partial(const Job& job) { return seen(run_plainly(job, versions()), job).partial; }
  // As a scan with so many rows that it is dear from the start.
  void run_dear(const Job& job, Duration time_allowed, Fn<void(OrderRun::Outcome)> done) {
    OrderRun::Setup setup = setup_for(job, versions());
    setup.dear = setup.plain = true;
    setup.deadline = env_.loop.now() + time_allowed;
    runner().run(std::move(setup), std::move(done));
  }
  // Does not wait for the outcome.
  void order(const Job& job, Duration time_allowed, bool plain, Fn<void(OrderRun::Outcome)> done,
             Duration queued = {}) {
    OrderRun::Setup setup = setup_for(job, versions());
    setup.order.time_left_us = (queued + time_allowed).count();
    setup.plain = plain;
    setup.deadline = env_.loop.now() + time_allowed;
    runner().run(std::move(setup), std::move(done));
  }
  void merge_blocks() {
    for (rig::Replica& replica : replicas_) {
      while (replica.partition().compact(rows::Effort::tidy) > 0) TH_CHECK(replica.checkpoint());
    }
  }
  // The next scan has to read its blocks from the disk.
  void make_cold() {
    for (rig::Replica& replica : replicas_) TH_CHECK(replica.checkpoint() && replica.restore(replica.stored()));
  }
  // The partitions without their dead rows, as a node has them that has just started.
  std::deque<rig::Replica> reopen_in(PartitionStore& store) {
    std::deque<rig::Replica> reopened;
    for (std::uint32_t i = 0; i < kPartitions; ++i) {
      TH_CHECK(replicas_[i].checkpoint());
      while (replicas_[i].partition().compact(rows::Effort::purge) > 0) TH_CHECK(replicas_[i].checkpoint());
      TH_CHECK(reopened.emplace_back(env_, store, std::to_string(i)).restore(replicas_[i].stored()));
    }
    return reopened;
  }
  // Lists the job, and makes all listed sums.
  void keep_sums(const Job& job) {
    const Versions all = versions();
    menu_.list(job, all);
    for (std::uint32_t i = 0; i < kPartitions; ++i)
      menu_.keep(runners().simple.sums().shelf(), PartitionId(i), *all[i]->find(kTable));
  }

  double count(const std::string& name) { return env_.metrics.counter(name, "").Value(); }
  double metric(const std::string& name) { return env_.metrics.gauge(name, "").Value(); }

  Env& env() { return env_; }
  Scheduler& scheduler() { return scheduler_; }
  OrderRun::Setup setup_for(const Job& job, const Versions& versions) {
    OrderRun::Setup setup{.job = job, .program = program(), .deadline = env_.loop.now() + 1min, .worth_a_worker = 1ms};
    setup.expected = random().one_of<Duration>({1ms, 5ms});
    setup.order.sources = clock() % 2 == 0 ? 1 : 3;
    for (std::uint32_t i = 0; i < versions.size(); ++i) {
      setup.order.targets.partitions.emplace_back(i);
      if (versions[i]) setup.shards.push_back({i, versions[i].get()});
    }
    setup.pinned = std::make_shared<Versions>(versions);
    return setup;
  }

  OrderRun::Outcome run_plainly(const Job& job, const Versions& versions) {
    OrderRun::Setup setup = setup_for(job, versions);
    setup.plain = true;
    return run(setup);
  }

  static Seen seen(const OrderRun::Outcome& outcome, const Job& job) {
    if (!outcome.disclosure) return {outcome.disclosure.error().reason};
    const auto settled = settle({&*outcome.disclosure, 1}, job.budget, job.forecast);
    if (!settled) return {settled.error().reason};
    Seen result{settled->partial};
    for (const CoveredDetail& detail : outcome.details) result.rows.push_back(detail.rows);
    return result;
  }

 private:
  static Env& boot(fake::World& world, unsigned cores, std::uint64_t row_cache_bytes) {
    world.limits().row_cache_bytes = row_cache_bytes;
    if (cores != 0) world.host(NodeId(1)).pace.cores = cores;
    Env& env = world.boot(NodeId(1));
    env.level = kStagingLevel;
    return env;
  }

  struct Runners {
    explicit Runners(Host& host)
        : simple(host.env_, host.scheduler_, [&host](PartitionId id) { return host.versions()[id.value]; }),
          comparison(host.env_, host.scheduler_),
          all(host.env_, host.scheduler_, simple, comparison) {
      simple.sums().attach(host.menu_.demand(), [&host] { return host.menu_.menu(); });
    }

    OrderRunner simple;
    ReuseComparison comparison;
    CompositeRunner all;
  };

  // Made when they are first needed, so that a test can set the limits before.
  Runners& runners() { return runners_ ? *runners_ : runners_.emplace(*this); }
  CompositeRunner& runner() { return runners().all; }

  std::uint32_t home(std::int64_t account) const {
    return placement_ == Placement::as_in_a_cluster ? partition_for(account, kPartitions).value : account % kPartitions;
  }
  rig::Replica& owner(std::int64_t id) { return replicas_[home(accounts_[id])]; }

  void put(std::int64_t id, std::int64_t order) {
    const std::int64_t amount = below(random().chance(0.01) ? 2000 : 20) * (random().chance(refunds_) ? -1 : 1);
    put(id, order, amount);
  }
  void put(std::int64_t id, std::int64_t order, std::int64_t amount) {
    put(id, order, amount, std::to_string(below(skewed_ ? 5 : 400)));
  }
  void put(std::int64_t id, std::int64_t order, std::int64_t amount, const std::string& label) {
    rig::Row row{accounts_[id], id, order, amount, label};
    row.emplace_back();
    if (id % 7 != 0) row.back() = (id * 37 + amount % 10'000) % 100;
    row.emplace_back(Real::of(id % 53 == 0 ? std::nan("") : static_cast<double>(amount % 9) / (id % 2 == 0 ? 4 : -4)));
    TH_CHECK(owner(id).apply(WriteRows{{}, kTable, OnConflict::replace, rig::batch_of(schema(), {row})}));
  }

  OrderRun::Outcome run(const OrderRun::Setup& setup) {
    std::optional<OrderRun::Outcome> outcome;
    OrderRun::start(env_, scheduler_, setup, [&](OrderRun::Outcome done) { outcome = std::move(done); });
    TH_CHECK(world_.run_until([&] { return outcome.has_value(); }));
    return *std::move(outcome);
  }

  const Placement placement_;
  fake::World world_;
  Env& env_;
  PartitionStore store_{env_};
  Scheduler scheduler_{env_, Pool::scan};
  sums::TestMenu menu_{env_, program()};
  std::optional<Runners> runners_;
  std::deque<rig::Replica> replicas_;
  bool skewed_;
  double refunds_;
  std::vector<std::int64_t> accounts_;  // By id.
};

}  // namespace th::rig::shard
