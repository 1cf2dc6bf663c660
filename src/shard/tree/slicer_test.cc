#include "shard/tree/slicer.h"

#include "partial/protocol.h"
#include "replica/groups.h"
#include "shard/host/test_host.h"

namespace th::slices {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

constexpr std::uint32_t kRoutes = 6;
constexpr std::uint32_t kTotals = 0;
constexpr std::uint32_t kSums = 1;

void slice_by(Host& host, std::uint32_t slice_rows) { host.world().limits().slice_rows = slice_rows; }

std::uint64_t seeds_or(std::uint64_t usual) {
  const char* const seeds = std::getenv("TH_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return seeds != nullptr ? std::stoull(seeds) : usual;
}

// Sliding, aligned, anywhere or open.
std::string random_window(Host& host, std::int64_t length) {
  const std::int64_t now = host.clock();
  const auto between = [](std::int64_t from, std::int64_t to) {
    return fmt::format(R"(,"from":{},"to":{})", from, to);
  };
  switch (host.below(6)) {
    case 0:
      return between(host.below(now) / 500 * 500, now / 500 * 500 - 1);
    case 1:
      return between(host.below(now + 100) - 100, host.below(now + 100));
    case 2:
      return host.random().chance(0.5) ? "" : fmt::format(R"(,"from":{})", now - length);
    default:
      return between(now - length, now - host.below(3));
  }
}

void change_rows(Host& host, double unrest) {
  for (std::int64_t i = host.below(host.random().chance(0.01) ? 1500 : 8); i > 0; --i) {
    host.insert(host.random().chance(0.1) ? host.below(kSpan) : 0);
  }
  while (host.random().chance(unrest)) {
    const std::int64_t id = host.below(host.clock());
    host.random().chance(0.7) ? host.replace(id, host.random().chance(0.8) ? id : host.below(host.clock()))
                              : host.erase(id);
  }
  if (host.random().chance(unrest / 20)) host.disturb();
  if (host.random().chance(unrest / 100)) host.insert_with(host.random().one_of({INT64_MIN, INT64_MAX, 1L << 40}), 5);
  if (host.random().chance(0.002)) host.widen(static_cast<std::uint32_t>(host.below(kPartitions)));
}

TEST(Slices, GiveWhatAScanGivesWhileRowsChange) {
  std::array<int, kRoutes> reused{};
  for (std::uint64_t seed = 1; seed <= seeds_or(60) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    slice_by(host, host.random().one_of<std::uint32_t>({8, 64, 256, 1024, 8192}));
    if (host.random().chance(0.15)) host.world().limits().partial_cache_bytes = 512_KiB;
    const auto route = static_cast<std::uint32_t>(seed % kRoutes);
    const double unrest = host.random().one_of({0.0, 0.2, 0.6});
    const std::int64_t length = 1 + host.below(2 * kSpan);
    const std::string k = fmt::format(R"("k":{})", host.random().one_of({1, 2, 2, 40}));
    const std::array<std::string, 2> filters{
        "", host.random().one_of<std::string>({R"(,"least":5)", R"(,"label":"1")", R"(,"lowest_grade":90)"})};
    std::optional<std::uint32_t> absent;
    for (int step = 0; step < 200 && !HasFailure(); ++step) {
      const Versions older = host.versions();
      change_rows(host, unrest);
      host.world().run_for(host.random().one_of<Duration>({1ms, 1ms, 1ms, 1ms, 2s, step % 50 == 0 ? 400s : 1s}));
      if (host.random().chance(0.03)) absent = absent ? std::nullopt : std::optional(host.below(kPartitions));
      Job job = Host::job_for(route, k + random_window(host, length) + host.random().pick(filters));
      job.wants_receipt = host.random().chance(0.1);
      reused[route] += host.expect_same_with_runner(job, host.versions(absent)).cached_rows > 0 ? 1 : 0;
      // An order that was slow to reach a worker has the rows of its own versions, or of the newest.
      if (!absent && host.random().chance(0.1)) host.expect_same_with_runner(job, older, std::array{host.versions()});
    }
  }
  for (const int count : reused) EXPECT_GT(count, 500);
  for (const char* probe :
       {"slices.abridged", "slices.patched", "slices.subtracted", "slices.cannot_subtract", "slices.made_whole",
        "slices.bounds_too_loose", "slices.contenders_looked_up", "slices.evicted", "slices.order_waited",
        "slices.changes_forgotten", "slices.history_replaced", "slices.window_moved", "slices.edge_subtracted",
        "slices.spilt", "slices.shortlisted", "slices.recorded", "slices.by_ladder"}) {
    EXPECT_GT(probe_counter(probe), 0) << probe;
  }
}

// Scores tie, cancel out, or lie at the bounds of spills, of floors and of 64 bits.
TEST(Slices, GiveWhatAScanGivesForTiesAndExtremes) {
  constexpr std::array<std::uint32_t, 6> kTestedRoutes{kTotals, kSums, 2, 4, 7, 10};
  for (std::uint64_t seed = 1; seed <= seeds_or(12) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    slice_by(host, host.random().one_of<std::uint32_t>({64, 1024, 8192}));
    const auto size = host.random().one_of<std::int64_t>({0, 1, 1L << 38, 1L << 49, 1L << 52, INT64_MAX - 1});
    const double losses = host.random().one_of({0.0, 0.1, 0.5, 1.0});
    const auto add = [&](std::int64_t late_by) {
      const std::int64_t amount = host.random().chance(0.2) ? host.below(2) : size + host.below(2);
      host.insert_with(host.clock() - late_by, host.random().chance(losses) ? -amount - host.below(2) : amount);
    };
    for (int i = 0; i < 2 * kSpan; ++i) add(0);
    const std::string k = fmt::format(R"("k":{})", host.random().one_of({1, 2, 9}));
    const std::int64_t length = 1 + host.below(2 * kSpan);
    for (int step = 0; step < 60 && !HasFailure(); ++step) {
      for (std::int64_t i = host.below(20); i > 0; --i) add(host.random().chance(0.2) ? host.below(kSpan) : 0);
      while (host.random().chance(0.5)) host.erase(host.below(host.clock()));
      if (host.random().chance(0.1)) host.expire(step * kSpan / 30);
      if (host.random().chance(0.03)) host.disturb();
      host.expect_same_with_runner(Host::job_for(kTestedRoutes[seed % 6], k + random_window(host, length)),
                                   host.versions());
    }
  }
}

// The slices of their blocks are made side by side.
// Up to `repeats` orders of each burst may have to be ordered once more.
void start_families_together(std::uint64_t seed, int repeats) {
  SCOPED_TRACE(seed);
  Host host(seed);
  slice_by(host, host.random().one_of<std::uint32_t>({16, 64, 256}));
  if (host.random().chance(0.5)) host.world().limits().row_cache_bytes = 16_KiB;
  const std::array<std::string, 4> filters{"", R"(,"least":5)", R"(,"label":"1")", R"(,"lowest_grade":90)"};
  const auto job = [&](std::uint32_t route, const std::string& filter) {
    return Host::job_for(route, R"("k":2)" + random_window(host, 1 + host.below(kSpan)) + filter);
  };
  for (int burst = 0; burst < 4; ++burst) {
    std::vector<Job> jobs;
    for (int i = 0; i < 8; ++i) jobs.push_back(job(seed % kRoutes, ""));
    for (int i = 0; i < 16; ++i) jobs.push_back(job(host.below(kRoutes), host.random().pick(filters)));
    host.expect_same_in_a_burst(jobs, repeats);
    for (int i = 0; i < 20; ++i) change_rows(host, 0.5);
  }
}

TEST(Slices, OneRepeatOfAnOrderIsEnough) {
  for (std::uint64_t seed = 1; seed <= seeds_or(1); ++seed) start_families_together(seed, INT_MAX);
  for (const std::uint64_t seed : {381, 692}) start_families_together(seed, INT_MAX);

  // A shuffle asks for every key, which a host cannot tally at once in a long window.
  const Bytes shuffle = encode(disclosure::Question(disclosure::Slice{.tallies = {{.position = 2}}}));
  int repeats = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Host host(seed);
    slice_by(host, 64);
    host.make_cold();
    const auto order_and_ask = [&] {
      const OrderRun::Outcome outcome =
          host.expect_same_with_runner(Host::job_for(kTotals, R"("k":1)"), host.versions());
      return outcome.disclosure.value().kept->answer(shuffle);
    };
    const Result<Bytes> first = order_and_ask();
    if (first) continue;
    ++repeats;
    EXPECT_EQ(first.error().reason, "tallies_gone");
    EXPECT_TRUE(order_and_ask()) << seed;
  }
  EXPECT_GT(repeats, 0);
}

TEST(Slices, AWholeTallyThatIsAskedForAgainIsMoved) {
  const Bytes shuffle = encode(disclosure::Question(disclosure::Slice{.tallies = {{.position = 2}}}));
  const std::uint64_t moves = probe_counter("slices.whole_moved");
  for (std::uint64_t seed = 1; seed <= seeds_or(6) && !HasFailure(); ++seed) {
    Host host(seed);
    slice_by(host, 4096);
    for (int step = 0; step < 50; ++step) {
      change_rows(host, 0.5);
      const Job job = Host::job_for(kTotals, fmt::format(R"("k":1,"from":{})", host.clock() - kSpan));
      const auto whole = [&](const OrderRun::Outcome& outcome) {
        const Bytes answer = outcome.disclosure.value().kept->answer(shuffle).value();
        const abi::TallyView tally = read_tallies(answer).value()[0];
        std::map<std::int64_t, std::int64_t> sums;
        for (std::size_t row = 0; row < tally.size(); ++row)
          sums[tally.keys.narrow(row)] = tally.columns[0].values.narrow(row);
        return sums;
      };
      EXPECT_EQ(whole(host.expect_same_with_runner(job, host.versions())),
                whole(host.run_plainly(job, host.versions())));
    }
  }
  EXPECT_GT(probe_counter("slices.whole_moved"), moves + 20);
}

TEST(Slices, AKeyThatWinsByOneHostsRowSoonNeedsNoFurtherRound) {
  int calls = 0;
  int with_rounds = 0;
  for (std::uint64_t seed = 1; seed <= seeds_or(8) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    slice_by(host, 4096);
    const std::int64_t from = host.clock() + 1;
    for (int i = 0; i < kSpan; ++i) host.insert_for(i % 2 == 0 ? 97 * (i % 3) : 1 + host.below(60), 1);
    // The other host has a few rows of that key, or none.
    host.insert_for(seed % 2 == 0 ? 30 : 90, kSpan);
    // These hold the minimums, so that the kept sums can lose other rows.
    for (const std::int64_t account : {0, 1}) host.insert_for(account, 0);
    Job job = Host::job_for(kTotals, fmt::format(R"("k":1,"from":{})", from));
    for (int step = -5; step < 30; ++step) {
      host.erase(from + host.below(kSpan / 2));
      for (int i = 0; i < 10; ++i) host.insert_for(host.below(60), 1);
      const std::array hosts{host.expect_same_with_runner(job, {host.versions()[0]}).disclosure.value(),
                             host.expect_same_with_runner(job, host.versions(0)).disclosure.value()};
      const Settled settled = settle(hosts, job.budget, job.forecast).value();
      job.forecast = {};
      EXPECT_EQ(settled.partial, host.plain_partial(job));
      job.forecast = settled.forecast;
      calls += step >= 0 ? 1 : 0;
      with_rounds += step >= 0 && settled.rounds > 0 ? 1 : 0;
    }
  }
  EXPECT_LT(with_rounds, calls / 10);
}

TEST(Slices, FamiliesThatStartTogetherGiveWhatAScanGives) {
  for (std::uint64_t seed = 1; seed <= seeds_or(30) && !HasFailure(); ++seed) start_families_together(seed, 1);
  for (const char* probe : {"slices.recorded_by_row", "slices.block_shared"})
    EXPECT_GT(probe_counter(probe), 0) << probe;
}

// The rows that the function got.
std::uint64_t rows_read(Host& host, const Job& job) {
  const OrderRun::Outcome outcome = host.expect_same_with_runner(job, host.versions());
  std::uint64_t rows = 0;
  for (const CoveredDetail& detail : outcome.details) rows += detail.rows;
  return rows - outcome.cached_rows;
}

Job last_rows(const Host& host, std::uint32_t route, std::int64_t rows) {
  return Host::job_for(route, fmt::format(R"("k":2,"from":{},"to":{})", host.clock() - rows, host.clock()));
}

// A bound on one side of a number, of any type and with any compare, beside another filter or alone.
std::string random_threshold(Host& host, std::uint64_t kind) {
  switch (kind % 5) {
    case 0:
      return fmt::format(R"(,"least":{})", host.random().chance(0.02) ? INT64_MIN : host.below(44) - 22);
    case 1:
      return fmt::format(R"(,"most":{})", host.random().chance(0.02) ? INT64_MAX : host.below(44) - 22);
    case 2:
      return fmt::format(R"(,"lowest_grade":{})", host.below(120) - 20);
    case 3:
      return fmt::format(R"(,"lightest":{})", static_cast<double>(host.below(40) - 20) / 8);
    default:
      return fmt::format(R"(,"label":"1","least":{},"most":15)", host.below(44) - 22);
  }
}

TEST(Slices, SheetsGiveWhatAScanGivesWhileRowsChange) {
  int orders = 0;
  int reused = 0;
  for (std::uint64_t seed = 1; seed <= seeds_or(50) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    slice_by(host, host.random().one_of<std::uint32_t>({1024, 4096, 16384}));
    if (host.random().chance(0.15)) host.world().limits().partial_cache_bytes = 512_KiB;
    const double unrest = host.random().one_of({0.0, 0.02, 0.2});
    std::optional<std::uint32_t> absent;
    for (int step = 0; step < 300 && !HasFailure(); ++step, ++orders) {
      const Versions older = host.versions();
      change_rows(host, unrest);
      host.world().run_for(host.random().chance(0.9) ? 1ms : step % 10 == 0 ? 200s : 2s);
      if (host.random().chance(0.01)) absent = absent ? std::nullopt : std::optional(host.below(kPartitions));
      const std::string window = random_window(host, kSpan / 2 + host.below(kSpan));
      Job job = Host::job_for(seed % kRoutes, R"("k":2)" + window + random_threshold(host, seed / kRoutes));
      job.wants_receipt = host.random().chance(0.05);
      reused += host.expect_same_with_runner(job, host.versions(absent)).cached_rows > 0 ? 1 : 0;
      if (!absent && host.random().chance(0.1)) host.expect_same_with_runner(job, older, std::array{host.versions()});
    }
  }
  EXPECT_GT(reused, orders / 4);
  for (const char* probe : {"slices.sheet_sliced", "slices.sheet_read"}) {
    EXPECT_GT(probe_counter(probe), 100) << probe;
  }
}

// Many orders between changes, so that blocks, rosters and step sums are made and outlive them.
TEST(Slices, StepSumsGiveWhatAScanGivesWhileRowsChange) {
  constexpr std::array<std::uint32_t, 8> kRowRoutes{0, 1, 2, 3, 4, 5, 7, 10};
  for (std::uint64_t seed = 1; seed <= seeds_or(24) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    slice_by(host, host.random().one_of<std::uint32_t>({1024, 4096, 16384}));
    const auto size = host.random().one_of<std::int64_t>({5, 1L << 31, 1L << 44, INT64_MAX});
    const std::uint64_t kind = host.below(7);
    for (int step = 0; step < 300 && !HasFailure(); ++step) {
      const Versions older = host.versions();
      if (host.random().chance(0.3)) change_rows(host, seed % 3 == 0 ? 0 : 0.3);
      if (host.random().chance(0.005))
        host.insert_with(host.clock() - host.below(kSpan), size * host.random().one_of({-1, 1}));
      const std::string filter = kind < 5 ? random_threshold(host, kind) : kind == 5 ? R"(,"label":"1")" : "";
      const Job job =
          Host::job_for(kRowRoutes[seed % 8], R"("k":2)" + random_window(host, kSpan / 2 + host.below(kSpan)) + filter);
      host.expect_same_with_runner(job, host.versions());
      if (host.random().chance(0.1)) host.expect_same_with_runner(job, older, std::array{host.versions()});
    }
  }
  for (const char* probe :
       {"slices.steps_summed", "slices.changes_stacked", "slices.unfit_for_roster", "slices.roster_replaced"}) {
    EXPECT_GT(probe_counter(probe), 0) << probe;
  }
}

TEST(Slices, AThresholdThatNeverRepeatsCostsAStepOfEachSheet) {
  Host host(1);
  slice_by(host, 4096);
  std::uint64_t rows = 0;
  for (int step = -600; step < 100; ++step) {
    host.insert(0);
    const std::string bound =
        fmt::format(R"("k":2,"from":{},"lowest_grade":{})", host.clock() - kSpan, host.below(100));
    const std::uint64_t read = rows_read(host, Host::job_for(kSums, bound));
    if (step >= 0) rows += read;
  }
  // Half of the rows match.
  EXPECT_LT(rows / 100, kSpan / 7);
}

TEST(Slices, AWindowCostsItsEdgesAndACorrectionWhatItTouches) {
  Host host(1);
  slice_by(host, 2048);
  for (int i = 0; i < 9 * kSpan; ++i) host.insert(0);
  for (int i = 0; i < 3; ++i) rows_read(host, last_rows(host, kTotals, 8 * kSpan));
  std::uint64_t rows = 0;
  for (int step = 0; step < 100; ++step) {
    host.insert(step % 10 == 0 ? host.below(kSpan) : 0);
    if (step % 10 == 5) host.replace(step * 150, step * 150);
    if (step == 50) host.insert_with(INT64_MAX / 2, 1);
    // Asked once a minute.
    host.world().run_for(1min);
    rows += rows_read(host, last_rows(host, kTotals, 8 * kSpan));
  }
  EXPECT_LT(rows / 100, kSpan / 4);
}

TEST(Slices, OnlyWindowsThatAreLongInEachPartitionTakeTheLaddersOfATop) {
  constexpr std::uint32_t kNames = 10;
  Host host(1);
  slice_by(host, 1024);
  host.world().limits().block_rows = host.world().limits().memory_table_rows = 256;
  host.world().limits().row_cache_bytes = 16_KiB;  // So that no sheets are made.
  for (int i = 0; i < 3 * kSpan; ++i) host.insert_for(host.below(2) * host.below(200), 1);
  const auto cuts_by_ladders = [&](std::int64_t length) {
    const std::uint64_t before = probe_counter("slices.by_ladder");
    for (int i = 0; i < 100; ++i) {
      const std::int64_t from = 2 * kSpan + host.below(kSpan / 2);
      rows_read(host, Host::job_for(kNames, fmt::format(R"("k":1,"from":{},"to":{})", from, from + length)));
    }
    return probe_counter("slices.by_ladder") - before;
  };
  EXPECT_GT(cuts_by_ladders(kSpan), 50);
  EXPECT_EQ(cuts_by_ladders(600), 0);
}

TEST(Slices, ThoseOfAPartitionOutliveAChangeOfTheHostsPartitions) {
  Host host(1);
  slice_by(host, 256);
  host.make_cold();
  const Job job = last_rows(host, kTotals, kSpan);
  for (int i = 0; i < 3; ++i) rows_read(host, job);
  const double waits = host.count("slice_waits_total");
  EXPECT_GT(host.expect_same_with_runner(job, host.versions(1)).cached_rows, kSpan / 2);
  EXPECT_EQ(host.count("slice_waits_total"), waits);
}

TEST(Slices, AFamilyWhoseSlicesDoNotFitIsScanned) {
  Host host(1);
  slice_by(host, 4);
  host.world().limits().partial_cache_bytes = 16_KiB;
  host.world().limits().block_rows = host.world().limits().memory_table_rows = 4;
  for (int i = 0; i < kSpan; ++i) host.insert(0);
  const Job job = last_rows(host, kTotals, kSpan - 1);
  for (int i = 0; i < 3; ++i) EXPECT_EQ(rows_read(host, job), kSpan);
  const double waits = host.count("slice_waits_total");
  EXPECT_EQ(rows_read(host, job), kSpan);
  EXPECT_TRUE(waits > 0 && host.count("slice_waits_total") == waits);
}

TEST(Slices, ALoweredCapCountsTheRowsThatMatch) {
  Host host(1);
  slice_by(host, 256);
  Job job = Host::job_for(kTotals, R"("k":5)");
  job.budget.rows = std::ranges::max(host.versions(), {}, &PartitionVersion::stored_rows)->stored_rows() + 3;
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(host.expect_same_with_runner(job, host.versions()).disclosure);
  for (int i = 0; i < 60; ++i) host.insert(0);
  EXPECT_FALSE(host.expect_same_with_runner(job, host.versions()).disclosure);
}

// The sum of a host's slices has more keys than any partition's top, and so may a slice.
TEST(Slices, ACallThatAScanKeepsWithinItsCapOnKeysSucceeds) {
  for (const std::uint32_t slice_rows : {8, 256, 8192}) {
    Host host(slice_rows);
    slice_by(host, slice_rows);
    Job job = Host::job_for(kSums, R"("k":5)");
    job.budget.keys = 20;
    for (int i = 0; i < 5; ++i) EXPECT_TRUE(host.expect_same_with_runner(job, host.versions()).disclosure);
  }
}

TEST(Slices, OfTopsByStringsGiveWhatAScanGives) {
  constexpr std::uint32_t kNames = 10;
  const std::uint64_t abridged_before = probe_counter("slices.abridged");
  for (std::uint64_t seed = 1; seed <= seeds_or(12) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    slice_by(host, host.random().one_of<std::uint32_t>({256, 1024, 4096}));
    for (int step = 0; step < 80 && !HasFailure(); ++step) {
      change_rows(host, seed % 2 == 0 ? 0 : 0.3);
      host.expect_same_with_runner(Host::job_for(kNames, R"("k":1)" + random_window(host, kSpan)), host.versions());
    }
  }
  EXPECT_GT(probe_counter("slices.abridged"), abridged_before);
}

TEST(Slices, ServeTopsOfLikeSizes) {
  for (std::uint32_t route = 0; route < kRoutes; ++route) {
    Host host(1);
    slice_by(host, 64);
    const auto job_with = [route](int k) { return Host::job_for(route, fmt::format(R"("k":{})", k)); };
    for (int i = 0; i < 4; ++i) rows_read(host, job_with(7));
    for (const int k : {5, 8})
      EXPECT_GT(host.expect_same_with_runner(job_with(k), host.versions()).cached_rows, 0) << route;
    host.expect_same_with_runner(job_with(9), host.versions());
  }
}

TEST(Slices, ThresholdsThatStartTogetherShareOnePass) {
  const std::uint64_t before = probe_counter("slices.made_from_a_stricter");
  for (std::uint64_t seed = 1; seed <= seeds_or(30) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    slice_by(host, 64);
    host.make_cold();
    std::vector<Job> jobs(24);
    for (Job& job : jobs)
      job = Host::job_for(seed % kRoutes, R"("k":2)" + random_threshold(host, seed / kRoutes + host.below(2)));
    jobs[host.below(24)] = Host::job_for(seed % kRoutes, R"("k":2)");
    host.expect_same_in_a_burst(jobs, INT_MAX);
  }
  EXPECT_GT(probe_counter("slices.made_from_a_stricter"), before + 100);
}

TEST(Slices, NeitherARepeatedOrderNorAShortWindowPutsAFilterOnAMenu) {
  Host host(1);
  slice_by(host, 64);
  for (int i = 0; i < 20'000; ++i) host.insert(0);
  const auto ask_thrice = [&host](int grade, std::int64_t from) {
    const Job job = Host::job_for(kTotals, fmt::format(R"("k":2,"lowest_grade":{},"from":{})", grade, from));
    for (int i = 0; i < 3; ++i) host.expect_same_with_runner(job, host.versions());
  };
  for (int grade = 0; grade < 30; ++grade) ask_thrice(grade, 0);
  host.world().run_for(2s);
  const std::uint64_t before = probe_counter("slices.kin_made");
  for (const int one_in : {80, 90}) ask_thrice(40, host.clock() - host.clock() / one_in);
  ask_thrice(50, 0);
  EXPECT_EQ(probe_counter("slices.kin_made"), before);
  ask_thrice(50, 1);
  EXPECT_EQ(probe_counter("slices.kin_made"), before + 1);
}

TEST(Slices, MoreFiltersThanFitGiveWhatAScanGives) {
  constexpr std::array<std::uint32_t, 6> kTestedRoutes{kTotals, kSums, 2, 4, 7, 10};
  const std::array probes{"slices.known_to_be_flat", "slices.crowded",       "slices.group_shared",
                          "slices.atom_read",        "slices.group_patched", "slices.atom_subtracted",
                          "slices.kin_made"};
  std::map<std::string, std::uint64_t> before;
  for (const char* probe : probes) before[probe] = probe_counter(probe);
  for (std::uint64_t seed = 1; seed <= seeds_or(6) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    Limits& limits = host.world().limits();
    limits.slice_rows = host.random().one_of<std::uint32_t>({64, 512});
    limits.block_rows = limits.memory_table_rows = host.random().one_of<std::uint32_t>({32, 128});
    limits.partial_cache_bytes = host.random().one_of<std::uint64_t>({1_MiB, 4_MiB});
    for (int i = 0; i < 2 * kSpan; ++i) host.insert(0);
    std::vector<std::string> menu(60);
    for (std::uint64_t kind = 0; std::string & filter : menu) {
      filter = random_threshold(host, ++kind);
      if (kind % 10 < 2) filter += random_threshold(host, 2 + host.below(2));
    }
    const auto job = [&](const std::string& window) {
      return Host::job_for(kTestedRoutes[(seed + host.below(2)) % 6], R"("k":2)" + window + host.random().pick(menu));
    };
    for (int step = 0; step < 10 && !HasFailure(); ++step) {
      std::vector<Job> jobs(48);
      for (Job& each : jobs) each = job(fmt::format(R"(,"from":{})", host.below(kSpan)));
      host.expect_same_in_a_burst(jobs, INT_MAX);
      host.world().run_for(2s);
      for (int i = 0; i < 10; ++i) {
        change_rows(host, 0.5);
        host.expect_same_with_runner(job(random_window(host, 1 + host.below(3 * kSpan))), host.versions());
      }
      if (step == 8) host.keep_slices(), host.lose_memory();
    }
  }
  for (const char* probe : probes) EXPECT_GT(probe_counter(probe), before[probe]) << probe;
}

std::map<std::string, Bytes> slice_files(Host& host) {
  std::map<std::string, Bytes> files;
  for (const std::string& path : host.world().host(NodeId(1)).disk().paths("groups/"))
    files[path] = read_file(host.env().disk, path).value();
  return files;
}

TEST(Slices, FilesOfAnyAgeOrDamageGiveWhatAScanGives) {
  constexpr std::array<std::uint32_t, 8> kRowRoutes{0, 1, 2, 3, 4, 5, 7, 10};
  const std::uint64_t read_before = probe_counter("slices.file_read");
  for (std::uint64_t seed = 1; seed <= seeds_or(16) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Host host(seed);
    slice_by(host, host.random().one_of<std::uint32_t>({16, 128}));
    std::map<std::string, std::vector<Bytes>> earlier;
    for (int step = 0; step < 8 && !HasFailure(); ++step) {
      host.make_cold();
      for (int i = 0; i < 5; ++i)
        host.expect_same_with_runner(Host::job_for(kRowRoutes[seed % 8], R"("k":2)" + random_window(host, kSpan)),
                                     host.versions());
      host.world().run_for(11min);
      host.keep_slices();
      host.lose_memory();
      for (auto [path, bytes] : slice_files(host)) {
        earlier[path].push_back(bytes);
        const std::int64_t fault = bytes.empty() ? -1 : host.below(6);
        if (fault == 0) bytes.resize(host.below(std::ssize(bytes)));
        if (fault == 1) bytes[host.below(std::ssize(bytes))] ^= 4;
        if (fault == 2) bytes = earlier.begin()->second.back();
        if (fault == 3) bytes = host.random().pick(earlier[path]);
        ASSERT_TRUE(write_file(host.env().disk, path, bytes));
      }
      for (int i = 0; i < 10; ++i) change_rows(host, 0.6);
    }
  }
  EXPECT_GT(probe_counter("slices.file_read"), read_before + 50);
  for (const char* probe : {"slices.file_refused", "slices.record_read", "slices.record_refused"})
    EXPECT_GT(probe_counter(probe), 10) << probe;
}

TEST(Slices, TheOrdersOfOneCallOnAStandInMakeNoFamilyStanding) {
  Host host(1);
  slice_by(host, 64);
  host.make_cold();
  const Job totals = Host::job_for(kTotals, R"("k":40)");
  const auto all = host.versions();
  for (int calls = 1; calls <= 3; ++calls) {
    for (std::size_t at = 0; at < all.size(); ++at) {
      std::remove_const_t<decltype(all)> one(all.size());
      one[at] = all[at];
      host.expect_same_with_runner(totals, one);
    }
    host.keep_slices();
    EXPECT_EQ(slice_files(host).empty(), calls < 3);
  }
}

TEST(Slices, ThePassingSetsOfAHandOverLeaveTheTimelinesInUse) {
  Host host(1);
  host.insert(0);
  const auto version = host.versions()[0];
  const TableId table = Host::job_for(kTotals, R"("k":40)").inputs[0].table;
  slices::Timelines timelines;
  Instant now;
  const auto reach = [&](std::uint32_t partition) {
    const slices::Moment::Member member{PartitionId(partition), version, version->find(table)};
    const auto found = timelines.find({table, {member.partition}}, now += 1ms);
    return found ? found : timelines.reach(table, {&member, 1}, {}, now).timeline;
  };
  const auto rehearsed = reach(0);
  for (int order = 0; order < 100; ++order) reach(0);
  const auto passing = reach(1);
  for (std::uint32_t set = 2; set < 20; ++set) EXPECT_EQ(reach(set), reach(set));
  EXPECT_EQ(reach(0), rehearsed);
  EXPECT_NE(reach(1), passing);
}

TEST(Slices, APartOfASetInUseIsPassingAtFirst) {
  Host host(1);
  host.insert(0);
  const auto version = host.versions()[0];
  const TableId table = Host::job_for(kTotals, R"("k":40)").inputs[0].table;
  slices::Timelines timelines;
  Instant now;
  const auto is_passing = [&](const std::vector<PartitionId>& set) {
    std::vector<slices::Moment::Member> members;
    for (const PartitionId partition : set) members.emplace_back(partition, version, version->find(table));
    const auto found = timelines.find({table, set}, now);
    return (found ? found : timelines.reach(table, members, {}, now).timeline)->is_passing();
  };
  for (int order = 0; order < 100; ++order) ASSERT_FALSE(is_passing({PartitionId(0), PartitionId(1)}));
  EXPECT_FALSE(is_passing({PartitionId(2)}));
  EXPECT_TRUE(is_passing({PartitionId(1)}));
  now += 1s;
  EXPECT_FALSE(is_passing({PartitionId(1)}));
}

TEST(Slices, AreFoundAgainAfterARestartAndNameNoDeletedKey) {
  constexpr std::uint32_t kNames = 10;
  Host host(1);
  slice_by(host, 64);
  host.make_cold();
  const Job totals = Host::job_for(kTotals, R"("k":40)");
  const Job names = Host::job_for(kNames, R"("k":2)");
  for (int i = 0; i < 3; ++i) rows_read(host, totals), rows_read(host, names);
  host.keep_slices();
  host.lose_memory();
  EXPECT_EQ(rows_read(host, totals), 0);

  for (int i = 0; i < 3; ++i) rows_read(host, names);
  const auto named_accounts = [&] {
    host.keep_slices();
    std::set<std::int64_t> accounts;
    const auto files = slice_files(host);
    for (std::int64_t account = 100; account < 900; ++account) {
      const std::string name = std::string(account % 23, '#') + std::to_string(account);
      const auto has_it = [&](const auto& file) { return file.second.contains(name); };
      // No shorter name starts like it.
      if (account % 23 > std::max(account / 10 % 23, account / 100) && std::ranges::any_of(files, has_it))
        accounts.insert(account);
    }
    return accounts;
  };
  const std::set<std::int64_t> erased = named_accounts();
  ASSERT_FALSE(erased.empty());
  for (const std::int64_t account : erased) host.erase_account(account);
  host.world().run_for(11min);
  for (const std::int64_t account : named_accounts()) EXPECT_FALSE(erased.contains(account)) << account;
}

TEST(Slices, ThoseThatMemoryCannotHoldAreReadFromTheDisk) {
  Host host(1);
  slice_by(host, 256);
  host.world().limits().block_rows = host.world().limits().memory_table_rows = 128;
  for (int i = 0; i < 10 * kSpan; ++i) host.insert(0);
  host.make_cold();
  const auto ask = [&](std::int64_t from) {
    return rows_read(host, Host::job_for(kSums, fmt::format(R"("k":200,"from":{},"to":{})", from, from + 4 * kSpan)));
  };
  for (int i = 0; i < 3; ++i) ask(0);
  host.keep_slices();
  host.world().run_for(2s);
  host.world().limits().partial_cache_bytes = static_cast<std::uint64_t>(host.metric("slice_cache_bytes") / 3);
  host.lose_memory();
  const double passes = host.count("slice_passes_total");
  const std::uint64_t read_before = probe_counter("slices.record_read");
  const std::uint64_t made_before = probe_counter("slices.block_made");
  for (int i = 0; i < 3; ++i) ask(0);
  host.keep_slices();
  for (int i = 0; i < 100; ++i) ask(kSpan + host.below(5 * kSpan));
  EXPECT_EQ(host.count("slice_passes_total"), passes);
  EXPECT_EQ(probe_counter("slices.block_made"), made_before);
  EXPECT_GT(probe_counter("slices.record_read"), read_before + 100);
}

TEST(Slices, NewRecordsAreNotWrittenAgainForACorrectionBeforeTheirFirstCrown) {
  Host host(1);
  slice_by(host, 256);
  host.world().limits().block_rows = host.world().limits().memory_table_rows = 128;
  for (int i = 0; i < 2 * kSpan; ++i) host.insert(0);
  host.make_cold();
  host.world().run_for(1min);
  host.keep_slices();
  for (int i = 0; i < 3; ++i)
    rows_read(host, Host::job_for(kTotals, fmt::format(R"("k":40,"from":{})", host.clock() - 300)));
  rows_read(host, Host::job_for(kTotals, R"("k":40)"));
  host.world().run_for(1s);
  const auto records = slice_files(host);
  ASSERT_EQ(records.size(), kPartitions);
  host.erase(kSpan);
  host.keep_slices();
  for (const auto& [path, bytes] : records) EXPECT_TRUE(slice_files(host)[path].starts_with(bytes)) << path;
}

TEST(Slices, LeavesThatStaleRecordsLoseAreMadeAndSavedAgain) {
  Host host(1);
  slice_by(host, 256);
  host.world().limits().block_rows = host.world().limits().memory_table_rows = 128;
  for (int i = 0; i < 2 * kSpan; ++i) host.insert(0);
  host.make_cold();
  host.world().run_for(1min);
  for (int i = 0; i < 3; ++i) rows_read(host, Host::job_for(kTotals, R"("k":40)"));
  const auto blocks_made_in_a_round = [&] {
    const std::uint64_t before = probe_counter("slices.block_made");
    host.keep_slices();
    host.world().run_for(1s);
    host.slicer().shelf()->store.drop_if([](const auto& key) { return key.kind == SliceStore::Kind::leaf; });
    return probe_counter("slices.block_made") - before;
  };
  blocks_made_in_a_round();
  host.erase(2 * kSpan);
  host.world().run_for(11min);
  EXPECT_EQ(blocks_made_in_a_round(), 0);
  EXPECT_EQ(blocks_made_in_a_round(), 1);
  EXPECT_EQ(blocks_made_in_a_round(), 0);
}

TEST(Slices, ARehearsedOrderLeavesThoseOfLargePartitionsToTheKeeper) {
  Host host(1);
  slice_by(host, 16);
  host.world().limits().block_rows = host.world().limits().memory_table_rows = 16;
  for (int i = 0; i < kSpan; ++i) host.insert(0);
  Job job = Host::job_for(kTotals, R"("k":40)");
  job.flow = kUpkeepFlow;
  const auto is_answered = [&] {
    const auto order = [&](auto done) { host.order(job, 1min, /*plain=*/false, done); };
    return host.world().await<OrderRun::Outcome>(order).disclosure.has_value();
  };
  for (int i = 0; i < 3; ++i) EXPECT_FALSE(is_answered());
  EXPECT_EQ(host.count("slice_passes_total"), 0);
  host.keep_slices();
  EXPECT_TRUE(is_answered());
}

TEST(Slices, EdgesThatAreReadAheadGiveWhatAScanGives) {
  for (std::uint64_t seed = 1; seed <= seeds_or(kRoutes) && !HasFailure(); ++seed) {
    Host host(seed, 0, /*row_cache_bytes=*/64_KiB);
    slice_by(host, 1024);
    host.world().limits().block_rows = host.world().limits().memory_table_rows = 2500;
    for (int i = 0; i < 5 * kSpan; ++i) host.insert(0);
    host.make_cold();
    const std::string filter = random_threshold(host, seed);
    for (int step = 0; step < 30; ++step) {
      change_rows(host, 0.3);
      Job job = Host::job_for(seed % kRoutes, R"("k":2)" + random_window(host, kSpan) + filter);
      job.wants_receipt = true;
      host.expect_same_with_runner(job, host.versions());
      if (step == 15) host.keep_slices(), host.lose_memory();
    }
  }
}

TEST(Slices, TheSumOfACalendarWindowIsNotOnTrial) {
  for (const int from : {0, 1}) {
    Host host(1);
    slice_by(host, 64);
    const auto ask = [&host](std::int64_t first, std::int64_t last) {
      rows_read(host, Host::job_for(kTotals, fmt::format(R"("k":2,"from":{},"to":{})", first, last)));
    };
    for (int i = 0; i < 3; ++i) ask(kSpan / 2, kSpan);
    SliceStore& store = host.slicer().shelf()->store;
    const auto sums = [&store] {
      std::vector<SliceStore::Key> keys;
      store.drop_if([&keys](const SliceStore::Key& key) {
        if (key.kind == SliceStore::Kind::window) keys.push_back(key);
        return false;
      });
      return keys;
    };
    for (const SliceStore::Key& key : sums()) store.drop(key);
    ask(from, Duration(1h).count());
    store.drop_on_trial(sums());
    EXPECT_EQ(sums().size(), from == 0 ? 1 : 0);
  }
}

TEST(Slices, ThoseThatWereUnloadedAreReadAgainAndNotMade) {
  Host host(1);
  slice_by(host, 256);
  host.world().limits().block_rows = host.world().limits().memory_table_rows = 128;
  for (int i = 0; i < 5 * kSpan; ++i) host.insert(0);
  host.make_cold();
  const auto ask = [&](int from) {
    Job job = Host::job_for(kSums, fmt::format(R"("k":200,"from":{})", from));
    job.wants_receipt = true;
    rows_read(host, job);
  };
  for (int i = 0; i < 3; ++i) ask(0);
  host.world().run_for(11s);
  host.keep_slices();
  const std::uint64_t loaded_bytes = host.slicer().shelf()->store.size_bytes();
  for (std::uint32_t i = 0; i < kPartitions; ++i) {
    const auto due = host.world().await<Instant>([&](auto done) { host.slicer().unload(PartitionId(i), done); });
    EXPECT_NEAR((due - host.env().loop.now()) / 1s, 600, 5);
  }
  EXPECT_LT(host.slicer().shelf()->store.size_bytes(), loaded_bytes);
  host.world().run_for(11s);
  const std::uint64_t made_before = probe_counter("slices.block_made");
  const double reads = host.count("slice_files_read_total");
  ask(kSpan);
  EXPECT_EQ(probe_counter("slices.block_made"), made_before);
  EXPECT_EQ(host.count("slice_files_read_total"), reads + kPartitions);
}

TEST(Slices, AnOrderThatMakesThoseOfANewBlockTellsOfIt) {
  Host host(1);
  slice_by(host, 256);
  host.world().limits().block_rows = host.world().limits().memory_table_rows = 128;
  for (int i = 0; i < 2 * kSpan; ++i) host.insert(0);
  host.make_cold();
  Job job = Host::job_for(kTotals, R"("k":40)");
  job.wants_receipt = true;
  for (int i = 0; i < 3; ++i) rows_read(host, job);
  host.keep_slices();
  int heard = 0;
  host.slicer().on_new_block([&](PartitionId /*partition*/) { ++heard; });
  rows_read(host, job);
  EXPECT_EQ(heard, 0);
  for (std::uint32_t i = 0; i < 150 * kPartitions; ++i) host.insert(0);
  rows_read(host, job);
  EXPECT_EQ(heard, 1);
}

TEST(Slices, ACrownIsNotReadAgainForBlocksThatCameLater) {
  Host host(1);
  slice_by(host, 64);
  host.make_cold();
  const Job job = Host::job_for(kTotals, R"("k":40)");
  for (int i = 0; i < 3; ++i) rows_read(host, job);
  host.keep_slices();
  const double reads = host.count("slice_files_read_total");
  for (int i = 0; i < kSpan; ++i) host.insert(0);
  host.make_cold();
  host.world().run_for(11s);
  host.keep_slices();
  EXPECT_EQ(host.count("slice_files_read_total"), reads);
}

TEST(Slices, TheirFilesTakeAboutAsMuchRoomAsTheirTableAndTheFirstFamiliesGetIt) {
  constexpr std::uint64_t kTableBytes = 4_MiB;
  constexpr std::uint64_t kRoomBytes = kTableBytes + 16_MiB;
  Host host(1);
  slice_by(host, 64);
  host.make_cold();
  Shelf shelf(host.env());
  const auto layout = host.versions()[0]->find(kTable)->layout;
  const auto outline = shelf.outlines.of(PartitionId(0), layout, shelf.sizes);
  const Outline::Part& block = outline->parts()[0];
  std::deque<SliceFiles::Tree> trees;
  const auto save = [&] {
    for (SliceFiles::Saving saving{.partition = PartitionId(0), .trees = trees}; !saving.has_ended;)
      shelf.files.save_some(saving);
  };
  for (int most = 0; most < 30; ++most) {
    const Job job = Host::job_for(kSums, fmt::format(R"("k":2,"most":{})", most));
    const auto family = shelf.families.question_of(*program(), job, *layout->shape, {}, 1min).value().family;
    shelf.store.put(SliceStore::Key::in_tree(family->id(), PartitionId(0), block.name),
                    {{Bytes(1_MiB, 'x')}, block.stamp, block.dead}, 1, SliceStore::Use::lasting);
    trees.push_back({family, outline, kTableBytes});
  }
  const std::string folder = replica::folder_of(group_of(PartitionId(0)));
  ASSERT_TRUE(host.env().disk.make_folder(folder));
  const auto has_files = [&](const SliceFiles::Tree& tree) {
    return slice_files(host).contains(fmt::format("{}/{}.records.derived", folder, to_hex(tree.family->digest())));
  };
  for (int round = 0; round < 2; ++round, std::ranges::reverse(trees)) {
    save();
    std::uint64_t size_bytes = 0;
    for (const auto& [path, bytes] : slice_files(host)) size_bytes += bytes.size();
    EXPECT_EQ(shelf.files.size_bytes(), size_bytes);
    EXPECT_NEAR(size_bytes, kRoomBytes, 2_MiB);
    EXPECT_TRUE(has_files(trees.front()) && !has_files(trees.back()));
  }
  host.world().limits().disk_reserve_bytes = host.env().disk.free_bytes().value();
  save();
  EXPECT_TRUE(slice_files(host).empty());
}

// Each question is asked twice and then given up.
TEST(Slices, AStormOfNewQuestionsLeavesNoBacklog) {
  Host host(1, /*cores=*/1);
  slice_by(host, 16);
  host.world().limits().block_rows = host.world().limits().memory_table_rows = 16;
  for (int i = 0; i < 4 * kSpan; ++i) host.insert(0);
  const auto question = [](int number) {
    return Host::job_for(kSums, fmt::format(R"("k":2,"most":{})", 5000 + number));
  };
  int open = 0;
  for (int order = 0; order < 200; ++order) {
    ++open;
    host.order(question(order / 2), 10ms, /*plain=*/false, [&](const auto& /*outcome*/) { --open; });
    host.world().run_for(200us);
  }
  ASSERT_TRUE(host.world().run_until([&] { return open == 0; }));
  ASSERT_GT(host.count("slice_waits_total"), 100);
  const double in_the_storm = host.count("slice_passes_total");
  host.world().run_for(1min);
  const double after_it = host.count("slice_passes_total") - in_the_storm;
  EXPECT_TRUE(host.expect_same_with_runner(question(100), host.versions()).reused);
  const double for_one_question = host.count("slice_passes_total") - in_the_storm - after_it;
  EXPECT_LT(after_it, for_one_question / 10);
}

TEST(Slices, ADamagedFileGoesEvenIfNoSliceTakesItsPlace) {
  Host host(1);
  slice_by(host, 64);
  host.make_cold();
  const Job job = Host::job_for(kTotals, R"("k":2)");
  for (int i = 0; i < 3; ++i) rows_read(host, job);
  host.keep_slices();
  const auto files = slice_files(host);
  ASSERT_FALSE(files.empty());
  for (const auto& [path, bytes] : files) ASSERT_TRUE(write_file(host.env().disk, path, bytes.substr(1)));
  host.lose_memory();
  for (int i = 0; i < 3; ++i) rows_read(host, job);
  host.expire(INT64_MAX);
  host.keep_slices();
  EXPECT_TRUE(slice_files(host).empty());
}

TEST(Slices, AreNotMadeForACallerWhoHasGoneUnlessTheQuestionRepeats) {
  Host host(1);
  slice_by(host, 4);
  host.world().limits().block_rows = host.world().limits().memory_table_rows = 16;
  for (int i = 0; i < kSpan; ++i) host.insert(0);
  slices::Builder builder(std::make_shared<Shelf>(host.env()), host.scheduler(), [](auto&&...) {});
  Families families{Sizes(host.world().limits())};
  const auto version = host.versions()[0];
  const Moment::Member member{PartitionId(0), version, version->find(kTable)};
  const Job job = Host::job_for(kSums, R"("k":2)");
  const auto [family, window] = families.question_of(*program(), job, *member.table->layout->shape, {}, 1min).value();
  const auto build = [&] {
    const std::uint64_t before = probe_counter("slices.building_abandoned");
    builder.build({{{family, program(), job, window}, member}}, Builder::Pace::urgent, host.env().loop.now() - 1us,
                  [] {});
    host.world().run_for(1min);
    return probe_counter("slices.building_abandoned") - before;
  };
  EXPECT_EQ(build(), 1);
  family->count_orders(Family::kOrdersToRepeat);
  EXPECT_EQ(build(), 0);
}

TEST(Slices, AFamilyIsMadeForTheWindowOfAnotherOnlyIfItRepeatsAndItsOwnIsNotFarShorter) {
  Host host(1);
  slice_by(host, 4);
  host.world().limits().block_rows = host.world().limits().memory_table_rows = 16;
  for (int i = 0; i < kSpan; ++i) host.insert(0);
  const auto shelf = std::make_shared<Shelf>(host.env());
  const auto version = host.versions()[0];
  const Moment::Member member{PartitionId(0), version, version->find(kTable)};
  std::vector<Builder::Wish> wishes;
  const auto wish = [&](std::int64_t one_in, std::uint32_t orders, bool is_whole = false) {
    const Job job = Host::job_for(kSums, fmt::format(R"("k":2,"most":{})", 5000 + wishes.size()));
    auto family = shelf->families.question_of(*program(), job, *member.table->layout->shape, {}, 1min).value().family;
    if (is_whole) family = family->whole();
    family->count_orders(orders);
    wishes.push_back({{family, program(), job, {host.clock() - host.clock() / one_in, host.clock()}}, member});
    return family->id();
  };
  const std::map<std::uint64_t, bool> reaches_back{{wish(1, Family::kOrdersToRepeat), true},
                                                   {wish(Family::kMostWidening / 2, Family::kOrdersToRepeat), true},
                                                   {wish(Family::kMostWidening + 8, Family::kOrdersToRepeat), false},
                                                   {wish(2, Family::kOrdersToRepeat - 1), false},
                                                   {wish(2, Family::kOrdersToRepeat, /*is_whole=*/true), false}};
  Builder builder(shelf, host.scheduler(), [](auto&&...) {});
  builder.build(wishes, Builder::Pace::urgent, Instant::max(), [] {});
  host.world().run_for(1min);
  const Outline outline(member.table->layout, shelf->sizes, nullptr);
  for (const auto& [family, is_expected] : reaches_back) {
    const auto key = SliceStore::Key::in_tree(family, PartitionId(0), outline.parts()[0].name);
    EXPECT_EQ(shelf->store.find(key, SliceStore::Use::in_passing) != nullptr, is_expected) << family;
  }
}

TEST(Slices, CorrectionsDuringTheirMakingDoNotSendAFamilyToScans) {
  Host host(1);
  slice_by(host, 4);
  host.world().limits().block_rows = host.world().limits().memory_table_rows = 16;
  for (int i = 0; i < 4 * kSpan; ++i) host.insert(0);
  Families families{Sizes(host.world().limits())};
  const Job job = Host::job_for(kSums, R"("k":2)");
  const auto shape = host.versions()[0]->find(kTable)->layout->shape;
  const auto [family, window] = families.question_of(*program(), job, *shape, {}, 1min).value();
  family->count_orders(Family::kOrdersToRepeat);
  int turns = 0;
  std::function<void()> correct_and_ask;
  slices::Builder builder(std::make_shared<Shelf>(host.env()), host.scheduler(), [&](auto&&...) { correct_and_ask(); });
  correct_and_ask = [&] {
    // The turns take a block each, from the newest.
    const std::int64_t made_rows = std::min<std::int64_t>(++turns * 8 * kPartitions, host.clock());
    for (std::uint32_t i = 0; i < 2 * kPartitions; ++i) host.erase(host.clock() - 1 - host.below(made_rows));
    const auto version = host.versions()[0];
    builder.build({{{family, program(), job, window}, {PartitionId(0), version, version->find(kTable)}}},
                  Builder::Pace::urgent, Instant::max(), [] {});
  };
  correct_and_ask();
  host.world().run_for(1min);
  EXPECT_GT(turns, 20);
  EXPECT_FALSE(family->rests(Instant() + 1us));
}

TEST(Slices, ThoseThatAreMadeAheadFollowTheLatestVersion) {
  Host host(1);
  slice_by(host, 4);
  host.world().limits().block_rows = host.world().limits().memory_table_rows = 16;
  for (int i = 0; i < 8 * kSpan; ++i) host.insert(0);
  const auto shelf = std::make_shared<Shelf>(host.env());
  const auto latest = [&](PartitionId partition, TableId table) {
    const auto version = host.versions()[0];
    return Moment::Member{partition, version, version->find(table)};
  };
  const Moment::Member first = latest(PartitionId(0), kTable);
  const Job job = Host::job_for(kSums, R"("k":2)");
  const auto [family, window] =
      shelf->families.question_of(*program(), job, *first.table->layout->shape, {}, 1min).value();
  Builder builder(shelf, host.scheduler(), [](auto&&...) {}, latest);
  fake::Pace& pace = host.world().host(NodeId(1)).pace;
  pace.least_task = pace.most_task = 10ms;
  bool done = false;
  builder.build({{{family, program(), job, window}, first}}, Builder::Pace::gentle, Instant::max(),
                [&] { done = true; });
  for (int id = 0; id < 20; ++id) host.erase(id);
  ASSERT_TRUE(host.world().run_until([&] { return done; }));
  const Outline outline(latest(PartitionId(0), kTable).table->layout, shelf->sizes, nullptr);
  const Outline::Part& oldest = outline.parts()[0];
  const auto key = SliceStore::Key::in_tree(family->id(), PartitionId(0), oldest.name);
  const Shared kept = shelf->store.find(key, SliceStore::Use::in_passing);
  EXPECT_TRUE(kept && oldest.stamp != 0 && kept->stamp == oldest.stamp);
}

TEST(Slices, StayWithinTheirBudget) {
  constexpr std::uint64_t kBudgetBytes = 512_KiB;
  Host host(1);
  slice_by(host, 64);
  host.world().limits().partial_cache_bytes = kBudgetBytes;
  double most_bytes = 0;
  for (int k = 1; k <= 100; ++k) {
    const Job job = Host::job_for(k % kRoutes, fmt::format(R"("k":{},"most":{})", k, 1'000'000 + k));
    for (int i = 0; i < 3; ++i) rows_read(host, job);
    host.world().run_for(2s);
    most_bytes = std::max(most_bytes, host.metric("slice_cache_bytes"));
  }
  EXPECT_GT(most_bytes, kBudgetBytes / 2);
  EXPECT_LE(most_bytes, kBudgetBytes);
}

TEST(Slices, NoneAreHeldWhenIdleOrTurnedOff) {
  Host host(1);
  slice_by(host, 256);
  const Job job = Host::job_for(kSums, R"("k":5)");
  for (int i = 0; i < 3; ++i) rows_read(host, job);
  host.world().run_for(2s);
  EXPECT_GT(host.metric("slice_cache_bytes"), 0);
  host.world().run_for(3h);
  EXPECT_EQ(host.metric("slice_cache_bytes"), 0);
  host.world().limits().partial_cache_bytes = 0;
  for (int i = 0; i < 3; ++i) EXPECT_EQ(rows_read(host, job), kSpan);
}

}  // namespace
}  // namespace th::slices
