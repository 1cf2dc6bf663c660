#include "shard/sums/sum_runner.h"

#include <future>

#include "base/codec.h"
#include "rows/block/retired.h"
#include "sandbox/meter.h"
#include "shard/host/test_host.h"
#include "shard/sums/top_audit.h"

namespace th::sums {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

// Between them: scalars, strings and tuples, sums beyond 64 bits, doubles, extremes by key, sketches and lists.
constexpr std::array kRoutes{"/totals", "/sums", "/highs", "/mixed", "/seldom-graded", "/by-row", "/spellings"};
constexpr std::array kFilters{"", R"(,"least":5)", R"(,"least":15)", R"(,"label":"1")",
                              R"(,"lowest_grade":50,"most":9)"};

Job job_for(std::string_view path, const std::string& arguments) {
  const std::vector<abi::Route>& routes = program()->manifest().routes;
  return Host::job_for(std::ranges::find(routes, path, &abi::Route::path) - routes.begin(), R"("k":3)" + arguments);
}

std::string window(std::int64_t from, std::int64_t to) { return fmt::format(R"(,"from":{},"to":{})", from, to); }

// A host whose menu and keeper are the test's. A top that it does not watch is summed whole.
class SummingHost : public Host {
 public:
  SummingHost(std::uint64_t seed, std::uint32_t block_rows) : Host(seed) {
    world().limits().block_rows = block_rows;
    world().limits().memory_table_rows = 16;
    restart();
  }

  void restart() {
    runners_.emplace_back(env(), scheduler()).attach(demand_, [this] { return menu_; });
  }

  void list(const Job& job, bool is_coarse = false) {
    const Subject subject = subject_of(*program(), job, *versions()[0]->find(kTable)->layout->shape, 1min).value();
    std::vector<Menu::Item> items = menu_->items();
    std::vector<Menu::Keys> watched = menu_->watched();
    items.push_back(std::make_shared<const MenuItem>(item_for(job, subject)));
    if (!menu_->watched_by(subject.key.function))
      watched.push_back(std::make_shared<const Watched>(
          subject.key.function, encode(std::vector{WatchedList{.editions = {audit(items.back())}}})));
    menu_ = std::make_shared<const Menu>(items.size(), items, watched);
    families_.push_back({items.back(), program(), menu_->layouts_of(subject.key), is_coarse});
  }
  // Of the functions that are listed from now on.
  void watch_tops() { watches_ = true; }
  void make_coarse(bool is_coarse) {
    for (Family& family : families_) family.is_coarse = is_coarse;
  }
  void want_large(bool wants) {
    for (Family& family : families_) family.wants_large = wants;
  }
  void allow_running_tallies() { may_run_on_ = true; }
  void keep_windows() { keeps_windows_ = true; }
  void date_orders(std::optional<Instant> arrived) { arrived_ = arrived; }
  std::span<const Family> families() const { return families_; }
  void unlist_all() { families_.clear(); }

  // Returns how many steps it took. It stops short of slow functions.
  int keep(int most_steps = INT_MAX, bool is_led = true, bool purges = false) {
    int steps = 0;
    for (std::uint32_t partition = 0; partition < kPartitions; ++partition) {
      const auto sums = shelf().open({PartitionId(partition), kTable});
      const auto version = versions()[partition];
      for (int own = 0; own < most_steps; ++own, ++steps) {
        const Result<TableSums::Progress> progress = sums->advance(*version->find(kTable), {families_, is_led, purges});
        // The making of a stretch has met a damaged file.
        if (!progress) EXPECT_EQ(progress.error().reason, kDamagedSums);
        if (progress && (progress->is_done || (progress->is_slow && sums->index()->large.empty()))) break;
      }
    }
    return steps;
  }

  void load(std::int64_t rows, double late_share = 0.05) {
    for (std::int64_t row = 0; row < rows; ++row) {
      insert(random().chance(late_share) ? below(300) : 0);
      if (row % 64 == 0) merge_blocks();
    }
    merge_blocks();
  }

  // Returns the rows that the function got, or nothing if the order was a scan.
  std::optional<std::uint64_t> expect_same(const Job& job, const Versions& fenced, bool counted = false) {
    const auto scan = std::bind_front(&SummingHost::scan, this);
    OrderRun::Setup setup = setup_for(job, fenced);
    setup.counted = counted;
    setup.may_run_on = may_run_on_;
    if (arrived_) setup.order.time_left_us = (setup.deadline - *arrived_).count();
    const auto run = [&] {
      if (!keeps_windows_) shelf().windows().purge();
      return world().await<OrderRun::Outcome>([&](auto done) { runners_.back().run(setup, done, scan); });
    };
    const auto outcome = run();
    // The third puts the rows and records at its cuts into the cache, and the fourth finds them there.
    for (int again = 0; again < 3 && outcome.details[0].served == Served::sums; ++again)
      EXPECT_EQ(seen(run(), job), seen(outcome, job)) << "stage " << job.stage << " again at " << clock();
    setup.plain = true;
    const auto scan_plainly = [&] { return world().await<OrderRun::Outcome>([&](auto done) { scan(setup, done); }); };
    auto plain = scan_plainly();
    // Sums can answer for an older version without a file that its scan needs, and must still be right.
    if (outcome.disclosure && seen(plain, job).partial == rows::kBlockRetired) {
      const std::vector<std::string> put_back = put_blocks_back();
      plain = scan_plainly();
      for (const std::string& path : put_back) TH_CHECK(disk().files().remove(path));
    }
    EXPECT_EQ(seen(outcome, job), seen(plain, job)) << "stage " << job.stage << " at " << clock();
    if (outcome.details[0].served != Served::sums) return std::nullopt;
    std::uint64_t read_rows = 0;
    for (const CoveredDetail& detail : outcome.details) read_rows += detail.read_rows;
    return read_rows;
  }
  std::optional<std::uint64_t> expect_same(const Job& job) { return expect_same(job, versions()); }

  // It leads the partitions whose bits are set, and another host the rest. Returns the rows that the first has read.
  std::uint64_t expect_same_as_two_hosts(Job job, const Versions& fenced, unsigned led) {
    const Seen plain = seen(run_plainly(job, fenced), job);
    if (plain.partial == rows::kBlockRetired) return 0;
    for (std::uint64_t read_rows = 0;;) {
      std::vector<Disclosure> disclosures;
      Seen got{.rows = std::vector<std::uint64_t>(kPartitions)};
      for (const bool is_own : {true, false}) {
        OrderRun::Setup setup = setup_for(job, fenced);
        std::erase_if(setup.shards, [&](const auto& shard) { return ((led >> shard.position & 1) != 0) != is_own; });
        if (setup.shards.empty()) continue;
        setup.order.sources = std::popcount(led) == kPartitions ? 1 : 2;
        auto outcome = world().await<OrderRun::Outcome>(
            [&](auto done) { runner().run(setup, done, std::bind_front(&SummingHost::scan, this)); });
        disclosures.push_back(std::move(outcome.disclosure).value());
        for (std::size_t shard = 0; shard < setup.shards.size(); ++shard) {
          got.rows[setup.shards[shard].position] = outcome.details[shard].rows;
          read_rows += is_own ? outcome.details[shard].read_rows : 0;
        }
      }
      std::optional<Bytes> next_forecast;
      const auto settled = settle(disclosures, job.budget, job.forecast, &next_forecast);
      if (next_forecast) {
        job.forecast = *std::move(next_forecast);
        continue;
      }
      got.partial = settled.value().partial;
      EXPECT_EQ(got, plain) << "stage " << job.stage << " at " << clock() << " with " << led;
      return read_rows;
    }
  }

  void copy_blocks() {
    for (const std::string& path : disk().paths()) {
      if (path.ends_with(".block")) copies_[path] = read_file(disk().files(), path).value();
    }
  }

  SumRunner& runner() { return runners_.back(); }
  Demand& demand() { return demand_; }
  Shelf& shelf() { return runners_.back().shelf(); }
  fake::Disk& disk() { return world().host(NodeId(1)).disk(); }
  std::vector<std::string> files() {
    std::vector<std::string> paths = disk().paths("sums/");
    std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".sums"); });
    return paths;
  }

 private:
  void scan(OrderRun::Setup setup, SumRunner::Done done) {
    OrderRun::start(env(), scheduler(), std::move(setup), std::move(done));
  }

  std::vector<std::string> put_blocks_back() {
    std::vector<std::string> paths;
    for (const auto& [path, bytes] : copies_) {
      if (disk().paths(path).empty()) TH_CHECK(write_file(disk().files(), paths.emplace_back(path), bytes));
    }
    return paths;
  }

  TopLayout::Edition audit(const Menu::Item& item) {
    if (!watches_) return {};
    TopAudit audit({item->job}, env().limits);
    for (; !audit.is_done(); audit.end_survey()) {
      TakeSurvey request = audit.request(kPartitions);
      request.partitions = setup_for(item->job, versions()).order.targets.partitions;
      audit.take(take_survey(request, *program(), versions(), env().limits), TopAudit::Host::counted);
    }
    return audit.verdict().value();
  }

  std::map<std::string, Bytes> copies_;
  bool watches_ = false;
  bool may_run_on_ = false;
  bool keeps_windows_ = false;
  std::optional<Instant> arrived_;
  Demand demand_{env()};
  std::shared_ptr<const Menu> menu_ = std::make_shared<const Menu>();
  std::vector<Family> families_;
  std::deque<SumRunner> runners_;
};

void change_something(SummingHost& host) {
  switch (host.below(12)) {
    case 0:
      return host.load(host.below(400));
    case 1:
      return host.erase_account_of(host.below(host.clock()));
    case 2:
      return host.expire(host.below(host.clock() / 3));
    case 3:
      return host.merge_blocks();
    case 4:
      return host.restart();
    case 5:
      return host.disturb();
    case 6:
      if (const auto files = host.files(); !files.empty())
        host.disk().flip_bit(host.random().pick(files), host.below(16));
      return;
    default:
      for (std::int64_t left = host.below(30); left > 0; --left)
        host.replace(host.below(host.clock()), host.below(host.clock()));
  }
}

TEST(SumRunner, AgreesWithAScanThroughEveryChange) {
  int orders = 0;
  int summed = 0;
  // In the last two, a restore and a merge take a file from the older version.
  for (const std::uint64_t seed : {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 2173, 2184}) {
    SCOPED_TRACE(seed);
    SummingHost host(seed, seed % 3 == 0 ? 64 : 256);
    const std::array routes{kRoutes[seed % kRoutes.size()], host.random().pick(kRoutes)};
    for (const char* route : std::set(routes.begin(), routes.end())) {
      for (const char* filter : kFilters) host.list(job_for(route, filter), host.random().chance(0.1));
    }
    host.load(3000);
    Versions earlier = host.versions();
    for (int round = 0; round < 12; ++round) {
      host.keep(host.random().chance(0.7) ? INT_MAX : static_cast<int>(host.below(6)), /*is_led=*/round % 4 != 3);
      if (host.random().chance(0.3)) earlier = host.versions();
      host.copy_blocks();
      change_something(host);
      for (int call = 0; call < 4; ++call, ++orders) {
        const std::int64_t from = host.below(host.clock()) - 400;
        const std::string cuts = window(from, from + host.below(host.clock() >> host.below(3)));
        const Job job = job_for(host.random().pick(routes), cuts + host.random().pick(kFilters));
        summed += host.expect_same(job, call == 0 ? earlier : host.versions(), /*counted=*/call == 1) ? 1 : 0;
      }
    }
  }
  EXPECT_GT(summed, orders * 2 / 3);
  for (const char* probe : {"sums.step_searched_for_a_peak", "sums.order_parked", "sums.index_loaded"})
    EXPECT_GT(probe_counts()[probe], 0U) << probe;
}

TEST(SumRunner, WatchedTopsAgreeWithAScanThroughEveryChange) {
  constexpr std::array kTops{"/totals", "/sums",   "/mixed",  "/by-row",  "/spellings",
                             "/names",  "/uneven", "/labels", "/spenders"};
  int orders = 0;
  int summed = 0;
  for (std::uint64_t seed = 0; seed < 2 * kTops.size(); ++seed) {
    SCOPED_TRACE(seed);
    SummingHost host(seed, seed % 3 == 0 ? 64 : 256);
    const char* const route = kTops[seed % kTops.size()];
    host.load(2000);
    host.watch_tops();
    for (const char* filter : kFilters) host.list(job_for(route, filter), host.random().chance(0.1));
    for (int round = 0; round < 8; ++round) {
      host.keep(host.random().chance(0.7) ? INT_MAX : static_cast<int>(host.below(6)), /*is_led=*/round % 4 != 3);
      change_something(host);
      for (int call = 0; call < 5; ++call, ++orders) {
        const std::int64_t from = host.below(host.clock()) - 400;
        const std::string cuts = window(from, from + host.below(host.clock() >> host.below(3)));
        summed += host.expect_same(job_for(route, cuts + host.random().pick(kFilters))) ? 1 : 0;
      }
    }
  }
  EXPECT_GT(summed, orders * 2 / 3);
  for (const char* probe : {"sums.top_opened", "sums.top_opened_wholly", "sums.extract_read", "sums.edge_placed"})
    EXPECT_GT(probe_counts()[probe], 20U) << probe;
}

// Mostly what leaves a trail. A change near a window's end may also carry a row across it.
void change_a_little(SummingHost& host, std::int64_t near) {
  const std::int64_t id = std::clamp<std::int64_t>(near + host.below(40) - 20, 0, host.clock() - 1);
  switch (host.below(10)) {
    case 0:
      return host.replace(host.below(host.clock()), host.below(host.clock()));
    case 1:
      return host.replace(id, near + host.below(40) - 20);
    case 2:
      return host.erase(host.random().chance(0.5) ? id : host.clock() - 1 - host.below(30));
    case 3:
      return host.insert_with(id, host.random().one_of<std::int64_t>({-5000, 5000}));
    case 4:
      return host.random().chance(0.2) ? change_something(host) : host.merge_blocks();
    default:
      for (std::int64_t left = host.below(12); left > 0; --left)
        host.insert(host.random().chance(0.1) ? host.below(kSpan) : 0);
  }
}

TEST(SumRunner, MovedWindowsAgreeWithAScanThroughEveryChange) {
  constexpr std::array kAll{"/totals",    "/sums",  "/highs",  "/mixed",  "/seldom-graded", "/by-row",
                            "/spellings", "/names", "/uneven", "/labels", "/spenders"};
  const std::uint64_t lost_peaks = probe_counter("sums.moved_window_lost_a_peak");
  double orders = 0;
  double moved = 0;
  for (std::uint64_t seed = 0; seed < 2 * kAll.size(); ++seed) {
    SCOPED_TRACE(seed);
    SummingHost host(seed, seed % 3 == 0 ? 64 : 256);
    host.keep_windows();
    const char* const route = kAll[seed % kAll.size()];
    host.load(1500);
    if (seed >= kAll.size()) host.watch_tops();
    const std::array filters{"", host.random().pick(std::span(kFilters).subspan(1))};
    for (const char* filter : filters) host.list(job_for(route, filter));
    const std::array lengths{20 + host.below(200), 500 + host.below(2500)};
    std::deque<Versions> earlier{host.versions()};
    for (int round = 0; round < 60; ++round) {
      if (round % 10 == 0) host.keep();
      const std::int64_t length = host.random().pick(lengths);
      host.world().run_for(host.random().one_of<Duration>({0ms, 300ms}));
      host.copy_blocks();
      change_a_little(host, host.clock() - length);
      earlier.push_front(host.versions());
      earlier.resize(std::min<std::size_t>(earlier.size(), 4));
      const std::int64_t to = host.random().chance(0.7) ? host.clock() + 3 - host.below(8) : 3200 + host.below(3);
      const Job job = job_for(route, window(to - length, to) + host.random().pick(filters));
      const double before = host.count("sums_moved_windows_total");
      const Versions& fenced = host.random().chance(0.7) ? earlier[0] : earlier[host.below(std::ssize(earlier))];
      if (!host.expect_same(job, fenced)) continue;
      ++orders;
      moved += host.count("sums_moved_windows_total") - before == 4 ? 1 : 0;
    }
  }
  EXPECT_GT(moved, orders / 3);
  EXPECT_GT(moved, 300);
  EXPECT_GT(probe_counter("sums.moved_window_lost_a_peak"), lost_peaks + 10);
  EXPECT_GT(probe_counter("sums.copy_read"), 300U);
  EXPECT_GT(probe_counter("sums.copy_outdated"), 20U);
}

TEST(SumRunner, WidenedWindowsAgreeWithAScanThroughChangesOfRowsAndLeaders) {
  constexpr std::array kAll{"/totals",    "/sums",  "/highs",  "/mixed",  "/seldom-graded", "/by-row",
                            "/spellings", "/names", "/uneven", "/labels", "/spenders"};
  double widened = 0;
  for (std::uint64_t seed = 0; seed < 3 * kAll.size(); ++seed) {
    SCOPED_TRACE(seed);
    SummingHost host(seed, seed % 3 == 0 ? 64 : 256);
    const char* const route = kAll[seed % kAll.size()];
    host.load(1500);
    if (seed >= kAll.size()) host.watch_tops();
    const std::array filters{"", host.random().pick(std::span(kFilters).subspan(1))};
    for (const char* filter : filters) host.list(job_for(route, filter));
    std::deque<Versions> earlier{host.versions()};
    for (int round = 0; round < 15; ++round) {
      if (round % 3 == 0) host.keep();
      const std::int64_t length = host.random().one_of({20 + host.below(200), 500 + host.below(2500)});
      const char* const filter = host.random().pick(filters);
      const bool slides = host.random().chance(0.7);
      unsigned led = 1U << host.below(kPartitions);
      for (int call = 0; call < 5; ++call) {
        host.world().run_for(host.random().one_of<Duration>({0ms, 300ms}));
        change_a_little(host, (slides ? host.clock() : 3200) - length);
        earlier.push_front(host.versions());
        earlier.resize(std::min<std::size_t>(earlier.size(), 4));
        const std::int64_t to = slides ? host.clock() + 3 - host.below(8) : 3200 + host.below(3);
        const Versions& fenced = host.random().chance(0.7) ? earlier[0] : earlier[host.below(std::ssize(earlier))];
        host.expect_same_as_two_hosts(job_for(route, window(to - length, to) + filter), fenced, led);
        const unsigned other = 1U << host.below(kPartitions);
        led = led == other || host.random().chance(0.7) ? led | other : led ^ other;
      }
    }
    widened += host.count("sums_widened_windows_total");
  }
  EXPECT_GT(widened, 300);
}

TEST(SumRunner, AHostThatBorrowsAPartitionAddsUpOnlyThatOne) {
  for (const char* route : {"/totals", "/spenders", "/labels"}) {
    SCOPED_TRACE(route);
    SummingHost host(1, 4096);
    host.load(20'000, 0);
    host.watch_tops();
    host.list(job_for(route, ""));
    host.keep();
    const auto read = [&](unsigned led) {
      return host.expect_same_as_two_hosts(job_for(route, window(3000, 17'000)), host.versions(), led);
    };
    const std::uint64_t fresh_rows = read(0b011);
    host.shelf().windows().purge();
    const std::uint64_t own_rows = read(0b001);
    EXPECT_LT(read(0b011), fresh_rows);
    EXPECT_LT(read(0b001), own_rows);
  }
}

TEST(SumRunner, AnOrderFromBeforeAPurgeLeavesNoWindow) {
  SummingHost host(1, 256);
  host.keep_windows();
  host.load(1000, 0);
  const Job job = job_for("/totals", "");
  host.list(job);
  host.insert_labelled(host.clock(), "a secret");
  host.keep();
  const Versions fenced = host.versions();
  host.date_orders(host.env().loop.now());
  host.erase(host.clock() - 1);
  host.world().run_for(1ms);
  host.shelf().windows().purge();
  ASSERT_TRUE(host.expect_same(job, fenced));
  EXPECT_EQ(host.shelf().windows().size_bytes(), 0U);
  host.world().run_for(1ms);
  host.date_orders(host.env().loop.now());
  ASSERT_TRUE(host.expect_same(job));
  EXPECT_GT(host.shelf().windows().size_bytes(), 0U);
}

TEST(SumRunner, AKeptWindowReadsOnlyTheRowsThatDifferAndKeepsToItsMemory) {
  SummingHost host(1, 4096);
  host.keep_windows();
  host.world().limits().partial_cache_bytes = 16_MiB;
  host.load(20'000, 0);
  host.watch_tops();
  host.list(job_for("/spenders", ""));
  host.keep();
  const auto read = [&](std::int64_t from, std::int64_t to) {
    return host.expect_same(job_for("/spenders", window(from, to))).value();
  };
  EXPECT_GT(read(3000, 30'000), 20U);
  EXPECT_EQ(read(3000, 30'000), 0U);
  host.insert(0);
  host.replace(9000, 9000);
  EXPECT_EQ(read(3002, 30'000), 5U);
  // Its ends pass each other.
  for (std::int64_t half = 60; half > -20; half -= 7) read(7000 - half, 7000 + half);
  for (std::int64_t from = 0; from < 20'000; from += 400) {
    for (std::int64_t to = from + 50; to < from + 4000; to += 400) read(from, to);
  }
  EXPECT_GT(probe_counter("sums.windows_evicted"), 0U);
  EXPECT_LT(host.shelf().windows().size_bytes(), 1_MiB + 16_KiB);
  host.world().run_for(11min);
  EXPECT_EQ(host.shelf().windows().size_bytes(), 0U);
}

TEST(SumRunner, ATrailThatNobodyFollowsHoldsFewWrittenRows) {
  SummingHost host(1, 256);
  host.keep_windows();
  host.load(1000, 0);
  const Job job = job_for("/spenders", window(500, 9000));
  host.watch_tops();
  host.list(job);
  host.keep();
  ASSERT_TRUE(host.expect_same(job));
  std::map<std::weak_ptr<const rows::MemoryTable>, std::size_t, std::owner_less<>> sizes;
  for (int row = 0; row < 2000; ++row) {
    host.insert_labelled(host.clock(), std::to_string(row) + std::string(4000, 'x'));
    for (const auto& version : host.versions()) {
      if (const auto& memory = version->find(kTable)->memory) sizes[memory] = memory->size_bytes();
    }
  }
  std::size_t held_bytes = 0;
  for (const auto& [memory, size_bytes] : sizes) held_bytes += memory.expired() ? 0 : size_bytes;
  EXPECT_LT(held_bytes, kPartitions * 1_MiB);
  EXPECT_GT(host.shelf().windows().size_bytes(), held_bytes / 2);
  EXPECT_TRUE(host.expect_same(job));
}

TEST(SumRunner, ATrailOfLongStringsKeepsToItsMemory) {
  SummingHost host(1, 256);
  host.keep_windows();
  host.load(1000, 0);
  const Job job = job_for("/spenders", window(500, 9000) + kFilters[3]);
  host.watch_tops();
  host.list(job);
  host.keep();
  for (int row = 0; row < 2000; ++row) {
    host.insert_labelled(host.clock(), std::to_string(row) + std::string(4000, 'x'));
    if (row % 20 != 0) continue;
    ASSERT_TRUE(host.expect_same(job));
    host.world().run_for(100ms);
    ASSERT_LT(host.shelf().windows().size_bytes(), kPartitions * 2_MiB);
  }
  EXPECT_GT(host.count("sums_moved_windows_total"), 350);
}

TEST(SumRunner, WatchedTopsAgreeWithAScanForTiesAndExtremes) {
  int summed = 0;
  for (std::uint64_t seed = 0; seed < 2 * kTiedSizes.size(); ++seed) {
    SCOPED_TRACE(seed);
    SummingHost host(seed, seed % 3 == 0 ? 64 : 256);
    const std::int64_t size = kTiedSizes[seed / 2];
    const double losses = host.random().one_of({0.0, 0.1, 0.5, 1.0});
    const char* const route = seed % 2 == 0 ? "/sums" : host.random().one_of({"/totals", "/mixed", "/by-row"});
    host.insert_ties(kSpan, size, losses);
    host.merge_blocks();
    host.watch_tops();
    host.list(job_for(route, ""));
    for (int round = 0; round < 10; ++round) {
      host.keep();
      host.insert_ties(host.below(100), size, losses);
      host.erase(host.below(host.clock()));
      const std::int64_t from = host.below(host.clock());
      summed += host.expect_same(job_for(route, window(from, from + host.below(2 * kSpan)))) ? 1 : 0;
    }
  }
  EXPECT_GT(summed, 80);
}

// Without watched keys, the tops are large tallies too.
TEST(SumRunner, LargeTalliesAgreeWithAScanThroughEveryChange) {
  constexpr std::array kLarge{"/sums", "/mixed", "/spellings", "/names", "/uneven", "/labels"};
  for (std::uint64_t seed = 0; seed < 2 * kLarge.size(); ++seed) {
    SCOPED_TRACE(seed);
    SummingHost host(seed, seed < kLarge.size() ? 64 : 256);
    const char* const route = kLarge[seed % kLarge.size()];
    for (const char* filter : kFilters) host.list(job_for(route, filter));
    host.load(4000);
    Versions earlier = host.versions();
    for (int round = 0; round < 8; ++round) {
      host.keep(host.random().chance(0.7) ? INT_MAX : static_cast<int>(host.below(6)));
      if (host.random().chance(0.3)) earlier = host.versions();
      host.copy_blocks();
      change_something(host);
      for (int call = 0; call < 5; ++call) {
        const std::int64_t from = host.below(host.clock()) - 400;
        const std::string cuts = window(from, from + host.below(host.clock()));
        host.expect_same(job_for(route, cuts + host.random().pick(kFilters)), call == 0 ? earlier : host.versions(),
                         /*counted=*/call == 1);
      }
    }
  }
  EXPECT_GT(probe_counts()["sums.large_read"], 500U);
}

TEST(SumRunner, LargeSeriesAreMadeOnlyWhileWantedAndNoOrderWaitsForThem) {
  SummingHost host(1, 256);
  host.load(6000, 0);
  const Job job = job_for("/uneven", window(500, 7700));
  host.list(job);
  host.want_large(false);
  const std::uint64_t made = probe_counter("sums.large_made");
  const int first_steps = host.keep();
  EXPECT_EQ(probe_counter("sums.large_made"), made);
  EXPECT_EQ(host.expect_same(job), std::nullopt);
  EXPECT_TRUE(host.demand().take_lacked().empty());
  // It remembers that the blocks are not worth a try.
  host.restart();
  EXPECT_LT(host.keep(), first_steps);
  host.want_large(true);
  host.keep();
  host.want_large(false);
  host.keep();
  EXPECT_LT(host.expect_same(job).value(), 3000U);
}

// A plan whose reads have missed has more rows than the next attempt's.
TEST(SumRunner, AnOrderThatWasNearlyLeftToARunningTallyKeepsItsRanks) {
  SummingHost host(1, 4096);
  host.load(60'000, 0);
  host.list(job_for("/uneven", ""));
  host.want_large(false);
  host.keep();
  host.allow_running_tallies();
  int summed = 0;
  for (int call = 0; call < 200; ++call) {
    const std::int64_t from = host.below(host.clock());
    summed += host.expect_same(job_for("/uneven", window(from, from + 1000 + host.below(700)))) ? 1 : 0;
  }
  EXPECT_GT(summed, 0);
}

// Each new threshold starts from an earlier one, which may itself have done so, and is refined where windows cut.
TEST(SumRunner, EditedThresholdsAgreeWithAScanThroughEveryChange) {
  constexpr std::array kEdited{"/totals", "/sums", "/highs", "/mixed", "/by-row", "/names", "/labels", "/spenders"};
  int orders = 0;
  int summed = 0;
  for (std::uint64_t seed = 0; seed < 2 * kEdited.size(); ++seed) {
    SCOPED_TRACE(seed);
    SummingHost host(seed, seed % 3 == 0 ? 64 : 256);
    const char* const route = kEdited[seed % kEdited.size()];
    host.load(2000);
    if (seed >= kEdited.size() || seed % kEdited.size() > 2) host.watch_tops();
    host.list(job_for(route, ""));
    host.keep();
    std::vector<std::string> filters;
    for (int round = 0; round < 8; ++round) {
      const std::string edited = fmt::format(R"(,"{}":{})", seed % 2 == 0 ? "least" : "most", host.below(25) - 3);
      if (!contains(filters, edited)) host.list(job_for(route, filters.emplace_back(edited)), /*is_coarse=*/true);
      if (round == 6) host.make_coarse(false);
      const std::int64_t usual_from = host.below(host.clock());
      for (int call = 0; call < 4; ++call, ++orders) {
        host.keep(host.random().chance(0.7) ? INT_MAX : static_cast<int>(host.below(6)));
        if (call == 1) change_something(host);
        const std::int64_t from = call < 3 ? usual_from : host.below(host.clock()) - 400;
        const std::string cuts = window(from, from + host.below(host.clock()));
        summed += host.expect_same(job_for(route, cuts + (call < 3 ? edited : host.random().pick(filters)))) ? 1 : 0;
      }
    }
  }
  EXPECT_GT(summed, orders / 2);
  for (const char* probe : {"sums.started_from_stored", "sums.rows_picked", "sums.block_refined"})
    EXPECT_GT(probe_counts()[probe], 100U) << probe;
}

TEST(SumRunner, ACoarseFamilyGetsStepsWhereWindowsKeepEnding) {
  SummingHost host(1, 4096);
  host.load(60'000, 0);
  const Job job = job_for("/totals", window(10'000, 45'000) + R"(,"least":5)");
  host.list(job, /*is_coarse=*/true);
  host.keep();
  const std::size_t files = host.files().size();
  const std::uint64_t first_rows = host.expect_same(job).value();
  for (int call = 0; call < 30; ++call) host.expect_same(job);
  host.keep();
  EXPECT_LT(host.expect_same(job).value(), first_rows / 4);
  EXPECT_LE(host.files().size(), files + 2 * kPartitions);
}

TEST(SumRunner, ANewFilterIsMadeBeforeTheStepsOfAnEarlierOne) {
  SummingHost host(1, 256);
  host.load(12'000, 0);
  host.list(job_for("/totals", R"(,"least":5)"), /*is_coarse=*/true);
  host.keep();
  host.make_coarse(false);
  const Job job = job_for("/totals", R"(,"least":7)");
  host.list(job, /*is_coarse=*/true);
  const auto index = [&] { return host.shelf().open({PartitionId(0), kTable})->index(); };
  const std::size_t blocks = index()->at(Index::Level::block).size();
  while (index()->complete.size() < 2) host.keep(1);
  EXPECT_EQ(index()->at(Index::Level::block).size(), blocks);
  host.keep();
  EXPECT_GT(index()->at(Index::Level::block).size(), blocks);
}

TEST(SumRunner, AFilterThatJoinsAPassHasItsRecentSumsFirst) {
  SummingHost host(1, 256);
  host.load(24'000, 0);
  host.list(job_for("/totals", R"(,"least":9)"), /*is_coarse=*/true);
  const int steps_of_a_pass = host.keep() / kPartitions;
  host.list(job_for("/totals", R"(,"least":7)"), /*is_coarse=*/true);
  host.keep(steps_of_a_pass / 2);
  host.list(job_for("/totals", R"(,"least":5)"), /*is_coarse=*/true);
  host.keep(steps_of_a_pass / 3);
  EXPECT_TRUE(host.expect_same(job_for("/totals", window(host.clock() * 7 / 8, host.clock()) + R"(,"least":5)")));
}

TEST(SumRunner, ATopInACompositeOrderIsSummedWhole) {
  SummingHost host(1, 256);
  host.load(6000, 0);
  host.watch_tops();
  const Job job = job_for("/uneven", window(500, 7700));
  host.list(job);
  host.keep();
  EXPECT_EQ(host.expect_same(job, host.versions(), /*counted=*/true), std::nullopt);
  Job unranked = job;
  unranked.ranks.clear();
  host.list(unranked);
  host.keep();
  EXPECT_LT(host.expect_same(job, host.versions(), /*counted=*/true).value(), 3000U);
}

TEST(SumRunner, CoarseFamiliesAgreeWithAScanThroughEveryChange) {
  constexpr std::array kSome{"/totals", "/highs", "/by-row", "/uneven", "/labels", "/names"};
  for (std::uint64_t seed = 0; seed < 2 * kSome.size(); ++seed) {
    SCOPED_TRACE(seed);
    SummingHost host(seed, seed < kSome.size() ? 64 : 256);
    const char* const route = kSome[seed % kSome.size()];
    host.load(4000);
    if (seed % 4 != 0) host.watch_tops();
    for (const char* filter : kFilters) host.list(job_for(route, filter));
    for (int round = 0; round < 8; ++round) {
      host.make_coarse(host.random().chance(0.8));
      host.keep(host.random().chance(0.7) ? INT_MAX : static_cast<int>(host.below(20)));
      change_something(host);
      for (int call = 0; call < 5; ++call) {
        const std::int64_t from = host.below(host.clock()) - 400;
        host.expect_same(job_for(route, window(from, from + host.below(host.clock())) + host.random().pick(kFilters)));
      }
    }
  }
  for (const char* probe : {"sums.passing_block_made", "sums.block_cut_from_above"})
    EXPECT_GT(probe_counts()[probe], 200U) << probe;
}

TEST(SumRunner, ACoarseFamilyKeepsOnlyItsStretchesAndRemakesThemFromOneBlock) {
  SummingHost host(1, 256);
  const Job job = job_for("/totals", window(1500, 9700));
  host.load(9000, 0);
  host.list(job);
  const int all_steps = host.keep();
  const std::size_t fine_files = host.files().size();
  host.make_coarse(true);
  host.keep();
  host.world().run_for(1min);
  host.keep();
  EXPECT_LT(host.files().size(), fine_files / 2);
  EXPECT_LT(host.expect_same(job).value(), 1500U);
  host.erase(4000);
  PartitionStore store(host.env());
  host.reopen_in(store);
  EXPECT_LT(host.keep(), all_steps / 4);
}

// Here a cut is known only to a strip while its reads miss.
TEST(SumRunner, AgreesWithAScanInLargeBlocks) {
  SummingHost host(2, 16384);
  host.world().limits().memory_table_rows = 2048;
  for (const char* route : {"/totals", "/sums"}) {
    for (const char* filter : {"", kFilters[1]}) host.list(job_for(route, filter));
  }
  for (int row = 0; row < 90'000; ++row) host.insert(row % 50 == 0 ? host.below(2000) : 0);
  host.merge_blocks();
  for (int row = 0; row < 1500; ++row) host.replace(host.below(host.clock()), host.below(host.clock()));
  host.expire(7000);
  host.keep();
  for (int call = 0; call < 60; ++call) {
    const std::int64_t from = host.below(host.clock());
    const std::string cuts = window(from - 5000, from - 5000 + host.below(host.clock() >> host.below(6)));
    EXPECT_TRUE(host.expect_same(job_for(call % 2 == 0 ? "/totals" : "/sums", cuts + kFilters[call / 2 % 2])));
  }
}

// Edges span several groups, and windows that start close together share them.
TEST(SumRunner, NeitherStragglersNorADeadRowHaveABlockScanned) {
  SummingHost host(4, 16384);
  host.world().limits().memory_table_rows = 2048;
  const Job whole = job_for("/sums", "");
  host.list(whole);
  for (int row = 0; row < 120'000; ++row) host.insert(row % 250 == 0 ? 40'000 : 0);
  host.merge_blocks();
  for (int row = 0; row < 1000; ++row) host.insert(0);
  host.merge_blocks();
  for (int back = 1; back < 20; ++back) host.erase(host.clock() - back);
  host.keep();
  EXPECT_LT(host.expect_same(whole).value(), 100U);
  for (int call = 0; call < 20; ++call) {
    const std::int64_t from = host.below(host.clock());
    EXPECT_TRUE(host.expect_same(job_for("/sums", window(from - 20'000, from + host.below(host.clock())))));
  }
}

TEST(SumRunner, WatchedTopsAgreeWithAScanInLargeBlocks) {
  SummingHost host(3, 16384);
  host.world().limits().memory_table_rows = 2048;
  for (int row = 0; row < 150'000; ++row) host.insert(row % 50 == 0 ? host.below(2000) : 0);
  host.merge_blocks();
  host.watch_tops();
  constexpr std::array kSome{"", kFilters[1], kFilters[3], kFilters[4]};
  const auto before = probe_counts();
  // Each gets files of its own, whose records lie at the same places.
  for (const char* filter : kSome) {
    host.list(job_for("/spenders", filter));
    host.keep();
  }
  for (const char* filter : kSome) EXPECT_TRUE(host.expect_same(job_for("/spenders", window(1500, 80'000) + filter)));
  const std::int64_t from = host.below(host.clock() / 2);
  for (int call = 0; call < 24; ++call) {
    for (int row = 0; call % 8 == 0 && row < 300; ++row)
      host.replace(host.below(host.clock()), host.below(host.clock()));
    if (call == 12) host.expire(from / 2);
    if (call == 16) {
      host.make_coarse(true);
      host.keep();
      host.world().run_for(1min);
    }
    if (call % 8 == 0) host.keep();
    const std::string cuts = window(call % 3 == 0 ? host.below(from) : from + 700 * call, host.clock() - 2250 * call);
    EXPECT_TRUE(host.expect_same(job_for("/spenders", cuts + kSome[call % kSome.size()])));
  }
  for (const char* probe : {"sums.rows_placed_once", "sums.edge_placed", "sums.record_cached", "rows_group_loaded"})
    EXPECT_GT(probe_counts()[probe], before.contains(probe) ? before.at(probe) : 0) << probe;
}

TEST(SumRunner, OnlyALeaderHoldsImagesAndADamagedOneIsMadeAgain) {
  SummingHost host(8, 256);
  const Job job = job_for("/totals", window(2500, 5700));
  host.list(job);
  host.load(5000, 0);
  const auto crown = [&] {
    return host.shelf()
        .open({PartitionId(0), kTable})
        ->index()
        ->at(Index::Level::crown)
        .begin()
        ->second->series[0]
        .file;
  };
  for (const bool is_led : {false, true, false}) {
    host.keep(INT_MAX, is_led);
    EXPECT_EQ(crown()->has_image(), is_led);
  }
  const std::uint64_t number = crown()->number();
  const std::string path = fmt::format("sums/0/{}/{}.sums", kTable, number);
  ASSERT_TRUE(write_file(host.disk().files(), path, Bytes(crown()->size_bytes(), '\0')));
  host.keep();
  ASSERT_TRUE(crown()->has_image());
  host.expect_same(job_for("/totals", ""));
  host.keep();
  EXPECT_GT(crown()->number(), number);
  EXPECT_LT(host.expect_same(job).value(), 100U);
}

TEST(SumRunner, ALargeCrownRestsUnlessAPurgeWaits) {
  SummingHost host(9, 64);
  for (const char* filter : kFilters) host.list(job_for("/by-row", filter));
  host.load(6000, 0);
  host.keep();
  const auto crowns = [&] {
    std::set<std::uint64_t> names;
    for (std::uint32_t partition = 0; partition < kPartitions; ++partition)
      names.insert(
          host.shelf().open({PartitionId(partition), kTable})->index()->at(Index::Level::crown).begin()->first);
    return names;
  };
  for (const bool purges : {false, true}) {
    const auto before = crowns();
    host.load(400, 0);
    host.keep();
    EXPECT_EQ(crowns(), before);
    EXPECT_TRUE(host.expect_same(job_for("/by-row", window(1500, host.clock()))));
    if (!purges) host.world().run_for(1min);
    host.keep(INT_MAX, /*is_led=*/true, purges);
    EXPECT_NE(crowns(), before);
  }
}

TEST(SumRunner, AMergeDoesNotWaitForAStepAndItsBlockHasSumsAtOnce) {
  SummingHost host(1, 256);
  host.load(1000, 0);
  const Job job = job_for("/totals", "");
  host.list(job);
  host.keep();
  host.load(1500, 0);
  const auto earlier = host.versions()[0];
  host.load(3000, 0);
  const auto later = host.versions()[0];
  const rows::Layout& layout = *later->find(kTable)->layout;
  const auto sums = host.shelf().open({PartitionId(0), kTable});
  const auto newest_first = layout.segments | std::views::reverse;
  const std::array blocks{std::ranges::find_if(newest_first, [](auto& it) { return it.rows > 128; })->block};
  const auto series = [&]() -> const Series* {
    const Node* const node = sums->index()->find(Index::Level::block, blocks[0]->summary().sum);
    return node != nullptr ? node->series.data() : nullptr;
  };
  std::future<Result<>> merge;
  static Task during_a_step;
  during_a_step = [&] {
    merge = std::async(std::launch::async, [&] { return sums->make_ahead(*layout.shape, blocks, host.families()); });
    EXPECT_EQ(merge.wait_for(1min), std::future_status::ready);
  };
  guest_meter = [](std::string_view /*input*/, bool /*reads_rows*/) {
    guest_meter = nullptr;
    std::exchange(during_a_step, nullptr)();
  };
  const auto step = [&] { return sums->advance(*earlier->find(kTable), {host.families()}).value(); };
  while (!merge.valid()) ASSERT_FALSE(step().is_done);
  ASSERT_TRUE(merge.get());
  ASSERT_NE(series(), nullptr);
  EXPECT_FALSE(series()->file->is_on_disk());
  host.expect_same(job);
  while (!step().is_done) continue;
  ASSERT_NE(series(), nullptr);
  EXPECT_TRUE(series()->file->is_on_disk());
  host.keep();
  EXPECT_TRUE(host.expect_same(job));
}

TEST(SumRunner, ALongWindowReadsOnlyItsEdges) {
  SummingHost host(1, 256);
  const Job job = job_for("/totals", window(2500, 7700));
  host.load(6000, 0);
  EXPECT_EQ(host.expect_same(job), std::nullopt);
  host.list(job);
  EXPECT_EQ(host.expect_same(job), std::nullopt);
  host.keep();
  EXPECT_LT(host.expect_same(job).value(), 100U);
  host.restart();
  EXPECT_LT(host.expect_same(job).value(), 100U);
}

TEST(SumRunner, AnExtremeGoesWithItsLastRow) {
  SummingHost host(3, 256);
  host.load(1000, 0);
  const std::int64_t first = host.clock();
  for (int times = 0; times < 3; ++times) {
    host.insert_with(host.clock(), INT64_MIN + times / 2);
    host.load(700, 0);
  }
  const Job job = job_for("/totals", "");
  host.list(job);
  host.keep();
  for (int times = 0; times < 3; ++times) {
    host.erase(first + 701 * times);
    EXPECT_LT(host.expect_same(job).value(), 600U);
  }
}

TEST(SumRunner, DamagedAndMissingFilesAreMadeAgain) {
  SummingHost host(4, 256);
  const Job job = job_for("/totals", window(2500, 5700));
  host.list(job);
  host.load(4000, 0);
  host.keep();
  const std::uint64_t read_rows = host.expect_same(job).value();
  for (const bool removes : {false, true}) {
    for (const std::string& path : host.files()) {
      const Bytes zeros(read_file(host.disk().files(), path).value().size(), '\0');
      ASSERT_TRUE(removes ? host.disk().files().remove(path) : write_file(host.disk().files(), path, zeros));
    }
    host.restart();
    for (int round = 0; round < 4; ++round) {
      host.expect_same(job);
      host.keep();
    }
    EXPECT_EQ(host.expect_same(job), read_rows);
  }
  EXPECT_GT(host.count("sums_damage_total"), 0);
}

TEST(SumRunner, AnErasedKeyLeavesEveryFileAndFewAreMadeAgain) {
  SummingHost host(5, 256);
  host.list(job_for("/totals", ""));
  host.load(3000, 0);
  const std::int64_t id = host.clock();
  host.insert_labelled(id, "a secret");
  host.load(3000, 0);
  const int all_steps = host.keep();
  const auto holders = [&] {
    return std::ranges::count_if(host.disk().paths("sums/"), [&](const std::string& path) {
      return read_file(host.disk().files(), path).value().contains("a secret");
    });
  };
  EXPECT_EQ(holders(), 3);
  host.erase(id);
  PartitionStore store(host.env());
  host.reopen_in(store);
  EXPECT_LT(host.keep(), all_steps / 5);
  EXPECT_EQ(holders(), 0);
  host.unlist_all();
  host.keep();
  EXPECT_TRUE(host.files().empty());
  EXPECT_EQ(host.shelf().size_bytes(), 0U);
}

TEST(SumRunner, MostLongScansWaitWhileTheirSumsAreMade) {
  SummingHost host(7, 16384);
  host.world().limits().memory_table_rows = 2048;
  for (int row = 0; row < 540'000; ++row) host.insert(0);
  host.merge_blocks();
  const Job job = job_for("/seldom-graded", "");
  host.list(job);
  host.keep(1);
  const Seen expected = Host::seen(host.run_plainly(job, host.versions()), job);
  constexpr int kOrders = 16;
  int scanned = 0;
  int answered = 0;
  for (int order = 0; order < kOrders; ++order) {
    const auto done = [&](const OrderRun::Outcome& outcome) {
      EXPECT_EQ(Host::seen(outcome, job), expected);
      ++answered;
    };
    host.runner().run(host.setup_for(job, host.versions()), done, [&](OrderRun::Setup setup, SumRunner::Done then) {
      ++scanned;
      OrderRun::start(host.env(), host.scheduler(), std::move(setup), std::move(then));
    });
  }
  host.world().run_for(100ms);
  host.keep();
  ASSERT_TRUE(host.world().run_until([&] { return answered == kOrders; }));
  EXPECT_GT(scanned, 0);
  EXPECT_LE(scanned, kOrders / 4);
}

TEST(SumRunner, ALoweredCapOnRowsHoldsForAllThatMatch) {
  SummingHost host(6, 256);
  Job job = job_for("/totals", "");
  host.list(job);
  host.load(2000);
  host.keep();
  job.budget.rows = 500;
  EXPECT_EQ(host.expect_same(job), std::nullopt);
}

TEST(SumRunner, ASlowFunctionHoldsUpNoOther) {
  SummingHost host(1, 64);
  host.load(2000);
  const Job quick = job_for("/totals", "");
  host.list(quick);
  for (const char* filter : kFilters) host.list(job_for("/endless", filter));
  const std::uint64_t before = probe_counter("sums.function_proved_slow");
  host.keep();
  EXPECT_EQ(probe_counter("sums.function_proved_slow"), before + 1);
  EXPECT_LT(host.expect_same(quick).value_or(UINT64_MAX), host.clock() / 4);
}

}  // namespace
}  // namespace th::sums
