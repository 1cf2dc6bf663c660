#include "shard/reuse_audit.h"

#include "shard/audit_window.h"
#include "shard/test_host.h"
#include "shard/whole_check.h"

namespace th {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

constexpr std::uint32_t kRoutes = 5;
constexpr std::int64_t kRows = 6000;

// A host with a pretended cache, which claims every order that it may and can be told to lose rows.
class AuditedHost {
 public:
  explicit AuditedHost(std::uint64_t seed) : world(seed) {
    world.limits().memory_table_rows = 256;
    for (std::uint32_t i = 0; i < kPartitions; ++i) {
      TH_CHECK(replicas_.emplace_back(env_, store_, std::to_string(i)).apply(PutTable{kTable, 1, schema()}));
    }
  }

  void insert(std::int64_t count) {
    for (; count > 0; --count, ++rows_) {
      const auto account = static_cast<std::int64_t>(world.random().below(900));
      const auto amount = static_cast<std::int64_t>(world.random().below(2000)) - 500;
      rig::Row row{account, rows_, rows_, amount, std::to_string(amount % 300), {}, rig::Real::of(0.25)};
      if (rows_ % 3 != 0) row[5] = amount % 100;
      TH_CHECK(replicas_[account % kPartitions].apply(
          WriteRows{{}, kTable, OnConflict::replace, rig::batch_of(schema(), {row})}));
    }
  }

  OrderRun::Setup setup_for(const Job& job) {
    OrderRun::Setup setup{.job = job, .program = program(), .deadline = env_.loop.now() + 1min, .worth_a_worker = 1ms};
    const auto versions = std::make_shared<Versions>();
    for (std::uint32_t i = 0; i < kPartitions; ++i) {
      setup.order.targets.partitions.emplace_back(i);
      setup.shards.push_back({i, versions->emplace_back(replicas_[i].partition().version()).get()});
    }
    setup.pinned = versions;
    return setup;
  }

  Bytes ask(const Job& job) {
    const auto outcome = world.await<OrderRun::Outcome>([&](auto done) { audit.run(setup_for(job), done); });
    world.run_for(10ms);
    return settle({&outcome.disclosure.value(), 1}, job.budget).value().partial;
  }
  // Wishes for all these checks at once, as plain runs that were late do, and gives the number that were made.
  std::uint64_t checks_for(const std::vector<Job>& jobs) {
    const std::uint64_t before = probe_counts()["whole_audit.window_checked"];
    for (const Job& job : jobs) whole->prove({.setup = setup_for(job), .even_if_proved = true});
    world.run_for(1s);
    return probe_counts()["whole_audit.window_checked"] - before;
  }
  double audits() { return env_.metrics.counter("reuse_audits_total", "").Value(); }

  fake::World world;
  bool loses_rows = false;
  bool newer = false;
  int shortcuts = 0;

 private:
  void run(OrderRun::Setup setup, Fn<void(OrderRun::Outcome)> done) {
    const bool reused = !setup.plain;
    shortcuts += reused ? 1 : 0;
    if (reused && loses_rows) setup.job.inputs[0].filters.push_back({ColumnId(6), abi::Compare::not_null});
    OrderRun::start(env_, scheduler_, std::move(setup),
                    [this, reused, done = std::move(done)](OrderRun::Outcome outcome) mutable {
                      outcome.reused = reused;
                      outcome.newer = newer;
                      done(std::move(outcome));
                    });
  }

  Env& env_ = world.boot(NodeId(1));
  PartitionStore store_{env_};
  Scheduler scheduler_{env_, Pool::scan};
  std::deque<rig::Replica> replicas_;
  std::int64_t rows_ = 0;

 public:
  ReuseAudit audit{env_, scheduler_, std::bind_front(&AuditedHost::run, this)};
  std::shared_ptr<WholeAudit> whole =
      std::make_shared<WholeAudit>(env_, scheduler_, [](const StageFinding&, Duration) {});
};

TEST(ReuseAudit, S1_ACacheThatLosesRowsIsCaughtBeforeItsFirstAnswer) {
  for (const std::uint32_t audited_rows : {100'000, 500}) {
    AuditedHost host(audited_rows);
    host.world.limits().audited_rows = audited_rows;
    host.insert(kRows);
    host.loses_rows = true;
    const Job job = Host::job_for(0, R"("k":3)");
    AuditedHost twin(audited_rows);
    twin.insert(kRows);
    const Bytes plain = twin.ask(job);
    EXPECT_EQ(twin.shortcuts, 0);
    for (int i = 0; i < 6; ++i) EXPECT_EQ(host.ask(job), plain);
    EXPECT_EQ(host.shortcuts, audited_rows < kRows ? 2 : 1);
    ASSERT_EQ(host.audit.demoted().size(), 1);
    EXPECT_TRUE(host.audit.demoted()[0].why.starts_with("Totals gives another partial from cached results"));
  }
}

TEST(ReuseAudit, ACacheThatGoesWrongLaterIsCaughtBySample) {
  AuditedHost host(1);
  host.insert(400);
  const Job job = Host::job_for(0, R"("k":3)");
  constexpr int kOrders = 3000;
  for (int i = 0; i < kOrders; ++i) host.ask(job);
  EXPECT_LT(host.audits(), kOrders / 10);
  EXPECT_TRUE(host.audit.demoted().empty());
  host.loses_rows = true;
  for (int i = 0; i < kOrders && host.audit.demoted().empty(); ++i) host.ask(job);
  EXPECT_EQ(host.audit.demoted().size(), 1);
}

TEST(ReuseAudit, AnOutcomeOfNewerVersionsIsNoDifference) {
  AuditedHost host(1);
  host.insert(kRows);
  host.loses_rows = host.newer = true;
  for (int i = 0; i < 5; ++i) host.ask(Host::job_for(0, R"("k":3)"));
  EXPECT_EQ(host.shortcuts, 4);
  EXPECT_TRUE(host.audit.demoted().empty());
}

TEST(ReuseAudit, TheSameFewRowsNeverEarnTrust) {
  AuditedHost host(1);
  const Job job = Host::job_for(0, R"("k":3)");
  for (const std::int64_t more : {0, 20}) {
    host.insert(more);
    for (int i = 0; i < 40; ++i) host.ask(job);
    EXPECT_EQ(host.shortcuts, 0);
  }
  host.insert(host.world.limits().trial_rows);
  for (int i = 0; i < 2; ++i) host.ask(job);
  EXPECT_EQ(host.shortcuts, 1);
}

TEST(ReuseAudit, SoundStagesAreNeverDemoted) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    AuditedHost host(seed);
    fake::Random& random = host.world.random();
    host.world.limits().audited_rows = random.one_of<std::uint32_t>({10, 1000, 100'000});
    for (int step = 0; step < 12; ++step) {
      host.insert(random.one_of({0, 1, 40, 700}));
      host.ask(Host::job_for(seed % kRoutes, fmt::format(R"("k":{},"from":{},"least":{})", 1 + random.below(50),
                                                         random.below(300), random.one_of({-500, 0, 1400}))));
    }
    EXPECT_GT(host.audits(), 0);
    for (const DemotedStage& stage : host.audit.demoted()) ADD_FAILURE() << seed << ": " << stage.why;
  }
}

Job job_from(std::int64_t least) { return Host::job_for(0, fmt::format(R"("k":3,"least":{})", least)); }

TEST(WholeAudit, AHostGetsThroughItsAllowanceWithoutFurtherOrders) {
  for (const std::uint32_t questions : {3, 200}) {
    AuditedHost host(1);
    host.insert(400);
    std::vector<Job> jobs;
    while (jobs.size() < questions) jobs.push_back(job_from(std::ssize(jobs)));
    EXPECT_EQ(host.checks_for(jobs), std::min(questions, Proofs::kMostChecks));
    EXPECT_EQ(host.whole->standing_of(host.setup_for(job_from(-1))),
              questions < Proofs::kMostChecks ? Proofs::Standing::unproved : Proofs::Standing::proved);
  }
}

TEST(WholeAudit, AWishThatWaitedDoesNotRepeatTheCheckBeforeIt) {
  AuditedHost host(1);
  host.insert(400);
  EXPECT_EQ(host.checks_for({job_from(1), job_from(1)}), 1);
}

TEST(WholeAudit, NoCheckFollowsAFailedOneByItself) {
  AuditedHost host(1);
  host.insert(400);
  Job failing = job_from(1);
  failing.budget.memory_bytes = 1;
  EXPECT_EQ(host.checks_for({failing, job_from(2)}), 1);
}

TEST(WholeCheck, ARightMarkPassesWithoutASortOfItsKeys) {
  AuditedHost host(1);
  host.insert(2 * kPartitions * abi::kChunkRows);
  const std::uint64_t sorts = probe_counts()["difference.keys_sorted"];
  for (std::uint32_t route = 0; route < kRoutes - 1; ++route) {
    const OrderRun::Setup setup = host.setup_for(Host::job_for(route, R"("k":3)"));
    WholeCheck check(*setup.program, setup.job, setup.order.targets, setup.shards[0]);
    EXPECT_EQ(check.step([] { return Duration(1min); }).value().value().slip, std::nullopt);
    EXPECT_EQ(probe_counts()["difference.keys_sorted"], sorts) << route;
  }
}

TEST(AuditWindow, APartHasAboutTheRowsAskedForAndMayLieAnywhere) {
  AuditedHost host(1);
  host.insert(kRows);
  std::set<std::int64_t> thirds;
  for (int i = 0; i < 50; ++i) {
    OrderRun::Setup setup = host.setup_for(Host::job_for(0, R"("k":1)"));
    ScanSpec& spec = setup.job.inputs[0];
    EXPECT_NEAR(rows_in_window(spec, setup.shards), kRows, 1);
    ASSERT_TRUE(narrow_window(spec, setup.shards, 400, host.world.random().below(UINT64_MAX)));
    const auto bound = [&](std::size_t at) {
      return std::clamp<std::int64_t>(std::get<0>(spec.filters[at].values)[0], 0, kRows);
    };
    EXPECT_NEAR(bound(1) - bound(0), 400, 100);  // Each order has one row.
    thirds.insert(bound(0) * 3 / kRows);
  }
  EXPECT_EQ(thirds.size(), 3);
}

}  // namespace
}  // namespace th
