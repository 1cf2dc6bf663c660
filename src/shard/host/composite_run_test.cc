#include "shard/host/composite_run.h"

#include "base/check.h"
#include "shard/host/test_host.h"

namespace th {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

constexpr std::uint32_t kHighs = 2;
constexpr std::uint32_t kMixed = 4;
constexpr std::uint32_t kNames = 10;
constexpr std::uint32_t kViaItself = 11;

struct Composites {
  struct Answer {
    Bytes partial;
    std::uint64_t rows = 0;
    bool reused = false;
    bool newer = false;
  };

  void start(const Job& job, const Versions& versions, bool plain, Fn<void(Answer)> done) {
    OrderRun::Setup setup = host.setup_for(job, versions);
    setup.plain = plain;
    if (partial_bytes_on_host) setup.job.budget.partial_bytes = *partial_bytes_on_host;
    // Then few keys are told at once, and the contest asks for the others.
    setup.order.sources = host.random().one_of({1, 1000});
    runner.run(setup, [budget = job.budget, done = std::move(done)](OrderRun::Outcome outcome) mutable {
      const auto settled =
          outcome.disclosure ? settle({&*outcome.disclosure, 1}, budget) : std::unexpected(outcome.disclosure.error());
      if (!settled) ADD_FAILURE() << settled.error().detail;
      Answer answer{settled ? settled->partial : Bytes(), 0, outcome.reused, outcome.newer};
      for (const CoveredDetail& detail : outcome.details) answer.rows += detail.rows;
      done(std::move(answer));
    });
  }
  Answer answer(const Job& job, const Versions& versions, bool plain) {
    return host.world().await<Answer>([&](auto done) { start(job, versions, plain, done); });
  }

  Host& host;
  std::optional<std::uint64_t> partial_bytes_on_host;
  OrderRunner simple{host.env(), host.scheduler(), [this](PartitionId id) { return host.versions()[id.value]; }};
  ReuseComparison comparison{host.env(), host.scheduler()};
  CompositeRunner runner{host.env(), host.scheduler(), simple, comparison};
};

Job job_with_labels() {
  Job job = Host::job_for(kViaItself, R"("k":1)");
  const std::vector<abi::Stage>& stages = program()->manifest().stages;
  const auto reader = std::ranges::find(stages, "TallyVia", &abi::Stage::name);
  TH_CHECK(reader != stages.end());
  job.references = {{0, static_cast<std::uint32_t>(reader - stages.begin()),
                     bind_scan(kTable, schema(), reader->inputs[0], {}).value()}};
  return job;
}

// The lowest or the highest of the route's first tally, and all keys of the others.
Job job_with_ordering(std::uint32_t route, std::uint32_t keep, bool ascending) {
  Job job = Host::job_for(route, R"("k":1)");
  job.ranks.clear();
  job.orderings = {{.keep = keep, .ascending = ascending}};
  return job;
}

Job::Window window_of(std::int64_t from, std::int64_t to) {
  return {{{ColumnId(3), abi::Compare::ge, std::vector{from}}, {ColumnId(3), abi::Compare::lt, std::vector{to}}}};
}

TEST(CompositeRun, ATallyAndItsLabelsAreOfOneSnapshotThoughALaterOrderRanFirst) {
  for (const bool wants_receipt : {false, true}) {
    Host host(1);
    Composites composites{host};
    Job job = job_with_labels();
    job.wants_receipt = wants_receipt;
    const Versions earlier = host.versions();
    host.insert(0);
    for (int order = 0; order < 3; ++order) composites.answer(job, host.versions(), /*plain=*/false);

    const Composites::Answer got = composites.answer(job, earlier, /*plain=*/false);
    EXPECT_EQ(got.reused, !wants_receipt);
    EXPECT_EQ(got.newer, !wants_receipt);
    EXPECT_EQ(got.partial, composites.answer(job, got.newer ? host.versions() : earlier, /*plain=*/true).partial);
  }
}

TEST(CompositeRun, WindowsThatAreFollowedGiveWhatTheirRowsDo) {
  const auto before = probe_counts();
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    Host host(seed);
    Composites composites{host};
    const std::uint32_t route = std::array{kMixed, kNames, kViaItself, kHighs}[seed % 4];
    const bool may_share_orders = route != kViaItself;  // An order has only one label.
    const std::int64_t windows = 1 + host.below(3);
    const std::int64_t length = 1 + host.below(kSpan / windows);
    for (int step = 0; step < 40; ++step) {
      for (std::int64_t rows = host.below(8); rows > 0; --rows)
        host.insert(may_share_orders && host.below(4) == 0 ? host.below(kSpan) : 0);
      if (host.below(2) == 0) host.erase(host.below(host.clock()));
      if (may_share_orders && host.below(6) == 0) host.disturb();
      Job job = route == kViaItself
                    ? job_with_labels()
                    : job_with_ordering(route, host.random().one_of({1U, 7U, 5000U}), host.below(2) == 0);
      for (std::int64_t end = host.clock() - host.below(host.random().one_of({3, 3, 300}));
           std::ssize(job.windows) < windows; end -= length) {
        job.windows.push_back(window_of(end - length, end));
      }
      const Composites::Answer got = composites.answer(job, host.versions(), /*plain=*/false);
      const Composites::Answer expected = composites.answer(job, host.versions(), /*plain=*/true);
      ASSERT_TRUE(got.partial == expected.partial) << "seed " << seed << ", step " << step;
      ASSERT_EQ(got.rows, expected.rows) << "seed " << seed << ", step " << step;
    }
  }
  for (const char* probe : {"running.moved", "running_tally.patched", "running_tally.rebased"})
    EXPECT_GT(probe_counts()[probe], (before.contains(probe) ? before.at(probe) : 0) + 20) << probe;
}

TEST(CompositeRun, ASimpleOrderThatIsTooCostlyForSumsKeepsARunningTallyWithinItsCaps) {
  const std::uint64_t moves_before = probe_counter("running.moved");
  for (std::uint32_t seed = 0; seed < 10; ++seed) {
    Host host(seed);
    Composites composites{host};
    for (int step = 0; step < 30; ++step) {
      for (std::int64_t rows = host.below(8); rows > 0; --rows) host.insert(host.below(100));
      host.erase(host.below(host.clock()));
      Job job = Host::job_for(seed % 5, fmt::format(R"("k":{},"from":{})", 1 + host.below(50), 3 * step));
      if (step % 10 == 9) job.budget.keys = 100;
      OrderRun::Setup setup = host.setup_for(job, host.versions());
      setup.served = Served::too_costly;
      const auto outcome = host.world().await<OrderRun::Outcome>(
          [&](auto done) { composites.runner.run_without_sums(std::move(setup), done); });
      ASSERT_TRUE(Host::seen(outcome, job).partial == host.plain_partial(job)) << "seed " << seed << ", step " << step;
    }
  }
  EXPECT_GT(probe_counter("running.moved"), moves_before + 100);
}

TEST(CompositeRun, ARunningTallyStartsFromLargeSums) {
  const std::vector<abi::Route>& routes = program()->manifest().routes;
  for (const char* const path : {"/sums", "/uneven"}) {
    Host host(1);
    host.world().limits().block_rows = 256;
    host.world().limits().memory_table_rows = 16;
    for (int row = 0; row < 6000; ++row) {
      host.insert(0);
      if (row % 64 == 0) host.merge_blocks();
    }
    const auto job_from = [&](int from) {
      return Host::job_for(std::ranges::find(routes, path, &abi::Route::path) - routes.begin(),
                           fmt::format(R"("k":3,"from":{})", from));
    };
    sums::TestMenu menu(host.env(), program());
    Composites composites{host};
    composites.simple.sums().attach(menu.demand(), [&menu] { return menu.menu(); });
    const Versions versions = host.versions();
    menu.list(job_from(0), versions, /*watches=*/false);
    for (std::uint32_t partition = 0; partition < versions.size(); ++partition)
      menu.keep(composites.simple.sums().shelf(), PartitionId(partition), *versions[partition]->find(kTable));

    const std::uint64_t moves = probe_counter("running.moved");
    for (int from = 700; from < 706; ++from) {
      const std::uint64_t reads = probe_counter("sums.large_read");
      const Job job = job_from(from);
      EXPECT_EQ(composites.answer(job, host.versions(), false).partial,
                composites.answer(job, host.versions(), true).partial);
      EXPECT_EQ(probe_counter("sums.large_read") > reads, from == 700);
      host.insert(0);
    }
    EXPECT_EQ(probe_counter("running.moved"), moves + 5);
  }
}

TEST(CompositeRun, WindowsThatAreJoinedEarlyGiveTheSameAnswer) {
  const auto before = probe_counts()["windows.joined_early"];
  for (std::uint64_t seed = 0; seed < 32; ++seed) {
    Host host(seed);
    Composites composites{host};
    const std::uint32_t route = std::array{kMixed, kNames, kViaItself, kHighs}[seed % 4];
    Job job = route == kViaItself ? job_with_labels() : job_with_ordering(route, 20, host.below(2) == 0);
    for (std::int64_t windows = 3 + host.below(8); windows > 0; --windows) {
      const std::int64_t end = host.clock() - host.below(kSpan / 2);
      job.windows.push_back(window_of(host.below(4) == 0 ? end : end - host.below(kSpan), end));
    }
    const Composites::Answer expected = composites.answer(job, host.versions(), /*plain=*/true);
    composites.partial_bytes_on_host = host.random().one_of<std::uint64_t>({1_KiB, 16_KiB, 64_KiB});
    const bool meets_the_cap = route == kMixed || route == kNames;  // If followed, with their unordered tallies.
    for (const bool plain : {true, meets_the_cap, meets_the_cap}) {
      const Composites::Answer got = composites.answer(job, host.versions(), plain);
      ASSERT_TRUE(got.partial == expected.partial) << "seed " << seed;
      ASSERT_EQ(got.rows, expected.rows) << "seed " << seed;
    }
  }
  EXPECT_GT(probe_counts()["windows.joined_early"], before + 50);
}

TEST(CompositeRun, AWindowOnAnIndexedColumnCountsEachRowOnce) {
  Host host(1);
  host.add_index(ColumnId(5));
  for (int rows = 0; rows < 20; ++rows) host.insert(0);
  Composites composites{host};
  Job job = job_with_ordering(kMixed, 5000, /*ascending=*/true);
  job.windows = {{{{ColumnId(5), abi::Compare::eq, std::vector<std::string>{"1"}}}}};
  const Composites::Answer got = composites.answer(job, host.versions(), /*plain=*/false);
  const Composites::Answer expected = composites.answer(job, host.versions(), /*plain=*/true);
  EXPECT_EQ(got.rows, expected.rows);
  EXPECT_TRUE(got.partial == expected.partial);
}

TEST(CompositeRun, OrdersThatComeTogetherShareOneScan) {
  Host host(1, /*cores=*/4);
  Composites composites{host};
  std::vector<bool> reused;
  for (int order = 0; order < 4; ++order) {
    composites.start(job_with_ordering(kNames, 3, /*ascending=*/true), host.versions(), /*plain=*/false,
                     [&](const Composites::Answer& answer) { reused.push_back(answer.reused); });
  }
  ASSERT_TRUE(host.world().run_until([&] { return reused.size() == 4; }));
  EXPECT_EQ(std::ranges::count(reused, false), 1);
}

TEST(CompositeRun, OnlyMemoryBoundsATallyThatStaysOnItsHost) {
  Host host(1);
  Composites composites{host};
  Job job = job_with_ordering(kHighs, 3, /*ascending=*/true);
  const Bytes expected = composites.answer(job, host.versions(), /*plain=*/true).partial;
  job.budget.keys = 200;
  EXPECT_EQ(composites.answer(job, host.versions(), /*plain=*/false).partial, expected);
}

}  // namespace
}  // namespace th
