// Finding primary keys in a partition of many blocks: the outcomes, and how many blocks a write opens.

#include <gtest/gtest.h>

#include <numeric>

#include "base/metrics.h"
#include "partition/test_rig.h"
#include "rows/index/locator.h"

namespace th::rig {
namespace {

constexpr TableId kTable(3);

// Remembers the files of locators that are made.
struct WatchedDisk final : FileSystem {
  explicit WatchedDisk(FileSystem& real) : disk(real) {}

  Result<std::shared_ptr<File>> open(const std::string& path, Mode mode) override {
    auto file = disk.open(path, mode);
    if (file && mode == Mode::create && path.ends_with(rows::Locator::kSuffix)) locators.emplace_back(*file);
    return file;
  }
  Result<> make_folder(const std::string& path) override { return disk.make_folder(path); }
  Result<std::vector<std::string>> list(const std::string& folder) override { return disk.list(folder); }
  Result<> rename(const std::string& from, const std::string& to) override { return disk.rename(from, to); }
  Result<> remove(const std::string& path) override { return disk.remove(path); }
  Result<> sync_folder(const std::string& folder) override { return disk.sync_folder(folder); }
  Result<std::uint64_t> free_bytes() override { return disk.free_bytes(); }

  FileSystem& disk;
  std::vector<std::weak_ptr<File>> locators;
};

enum class Ids : std::uint8_t { ascending, random, text, few };

// A table of (account, id, time, amount), and a model of it that knows each row by its number.
class Trial {
 public:
  Trial(std::uint64_t seed, Ids ids, std::uint32_t block_rows, std::uint64_t cache_bytes)
      : world(seed), random(seed), ids_(ids) {
    world.limits().block_rows = block_rows;
    world.limits().memory_table_rows = block_rows / 8;
    world.limits().row_cache_bytes = cache_bytes;
    replica.emplace(env_, store_.emplace(env_), "p");
    EXPECT_TRUE(replica->apply(PutTable{kTable, 1, schema_}));
  }

  double gauge(const std::string& name) const { return env_.metrics.gauge(name, "").Value(); }
  std::int64_t rows() const { return rows_; }

  void add(std::int64_t count, WriteId id = {}) {
    std::vector<std::int64_t> numbers;
    while (std::ssize(numbers) < count) numbers.push_back(rows_++);
    write(numbers, OnConflict::reject, id);
  }

  // Some that are near each other, or anywhere.
  std::vector<std::int64_t> old_rows(std::uint64_t count) {
    const std::uint64_t span = random.chance(0.5) ? rows_ : std::min<std::uint64_t>(rows_, 2 * count);
    const std::uint64_t first = random.below(rows_ - span + 1);
    std::vector<std::int64_t> numbers(count);
    for (std::int64_t& number : numbers) number = static_cast<std::int64_t>(first + random.below(span));
    return numbers;
  }

  void write(const std::vector<std::int64_t>& numbers, OnConflict on_conflict, WriteId id = {}) {
    Rows rows;
    WriteOutcome expected;
    for (const std::int64_t number : numbers) {
      const auto amount = static_cast<std::int64_t>(random.below(2));
      rows.push_back(row(number, amount));
      const auto [stored, fresh] = amounts_.emplace(number, amount);
      const bool replaces = on_conflict == OnConflict::replace;
      ++(fresh                      ? expected.inserted
         : stored->second == amount ? expected.duplicates
         : replaces                 ? expected.replaced
                                    : expected.skipped);
      if (replaces) stored->second = amount;
    }
    EXPECT_EQ(replica->apply(WriteRows{id, kTable, on_conflict, batch_of(schema_, rows)}), expected);
  }

  void erase(const std::vector<std::int64_t>& numbers) {
    Rows rows;
    WriteOutcome expected;
    for (const std::int64_t number : numbers) {
      rows.push_back(row(number, 0));
      expected.deleted += amounts_.erase(number);
    }
    EXPECT_EQ(replica->apply(DeleteRows{{}, kTable, std::vector<std::int64_t>(), batch_of(schema_, rows)}), expected);
  }

  void expire(std::int64_t before) {
    const auto deleted = std::erase_if(amounts_, [&](const auto& entry) { return time_of(entry.first) < before; });
    EXPECT_EQ(replica->apply(ExpireRows{kTable, before}), WriteOutcome{.deleted = deleted});
  }

  void compact(rows::Effort effort) {
    while (replica->partition().compact(effort) > 0) {
    }
  }

  // Starts again from the last checkpoint, whose rows are those of the model.
  void restart() {
    const Checkpoint stored = replica->stored();
    replica.emplace(env_, *store_, "p");
    ASSERT_TRUE(replica->restore(stored));
  }
  // Deletes rows behind the model's back.
  void erase_unsaved(std::int64_t first, std::int64_t count) {
    Rows rows;
    for (std::int64_t number = first; number < first + count; ++number) rows.push_back(row(number, 0));
    ASSERT_TRUE(replica->apply(DeleteRows{.table = kTable, .primary_keys = batch_of(schema_, rows)}));
  }

  void damage_locators() {
    for (const auto& weak : disk_.locators) {
      const auto file = weak.lock();
      if (file) EXPECT_TRUE(file->write(random.below(*file->size()), "damage"));
    }
  }

  // How many times it opened a block.
  template <class Work>
  static std::uint64_t opens(Work work) {
    const std::uint64_t before = rows::Block::reads_by_this_thread();
    work();
    return rows::Block::reads_by_this_thread() - before;
  }

  fake::World world;
  fake::Random random;

 private:
  static std::int64_t time_of(std::int64_t number) { return number - (number % 50 == 0 ? number % 3000 : 0); }

  Row row(std::int64_t number, std::int64_t amount) const {
    const auto scattered = static_cast<std::int64_t>(fake::Random(number).next());
    const Cell id = ids_ == Ids::ascending ? Cell(number)
                    : ids_ == Ids::random  ? Cell(scattered)
                    : ids_ == Ids::text    ? Cell(fmt::format("payment-{:x}", scattered))
                                           : Cell(number % 7);
    return {ids_ == Ids::few ? number / 7 : scattered % 100, id, time_of(number), amount};
  }

  Ids ids_;
  Schema schema_{.columns = {{ColumnId(1), "account", ColumnType::int64},
                             {ColumnId(2), "id", ids_ == Ids::text ? ColumnType::string : ColumnType::int64},
                             {ColumnId(3), "time", ColumnType::timestamp},
                             {ColumnId(4), "amount", ColumnType::int64}},
                 .partition_by = ColumnId(1),
                 .order_by = ColumnId(3),
                 .primary_key = {ColumnId(1), ColumnId(2)}};
  std::map<std::int64_t, std::int64_t> amounts_;
  std::int64_t rows_ = 0;
  Env& fake_ = world.boot(NodeId(1));
  WatchedDisk disk_{fake_.disk};
  Env env_ = on_other_disk(fake_, disk_);
  std::optional<PartitionStore> store_;

 public:
  std::optional<Replica> replica;
};

void take_a_step(Trial& trial, std::uint32_t block_rows) {
  fake::Random& random = trial.random;
  const auto count = random.one_of<std::uint64_t>({1, 1, 5, 60});
  const std::uint64_t kind = random.below(100);
  if (kind < 30) return trial.add(static_cast<std::int64_t>(random.one_of<std::uint64_t>({1, 20, block_rows / 2})));
  if (kind < 55) return trial.write(trial.old_rows(count), random.one_of({OnConflict::skip, OnConflict::replace}));
  if (kind < 65) return trial.erase(trial.old_rows(count));
  if (kind < 67) return trial.expire(static_cast<std::int64_t>(random.below(trial.rows() / 3)));
  if (kind < 69) return trial.damage_locators();
  if (kind < 71) return trial.compact(rows::Effort::purge);
  if (kind < 90) return trial.compact(random.one_of({rows::Effort::thrifty, rows::Effort::tidy}));
  if (kind < 93) {
    fake::Disk& disk = trial.world.host(NodeId(1)).disk();
    disk.set_free_bytes(0);
    trial.compact(rows::Effort::tidy);
    disk.set_free_bytes(std::nullopt);
    return trial.world.run_for(11s);
  }
  ASSERT_TRUE(trial.replica->checkpoint());
  if (kind < 94) ASSERT_TRUE(trial.replica->restore(trial.replica->stored()));
}

TEST(FindingKeys, OutcomesMatchAModelWhileLocatorsAreMadeMergedAndLost) {
  for (std::uint64_t seed = 0; seed < 24 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const auto ids = static_cast<Ids>(seed % 4);
    // Only the largest have filters.
    const std::uint32_t block_rows = std::array{64U, 1000U, 16'384U}[seed % 3];
    Trial trial(seed, ids, block_rows, seed < 12 ? 256_KiB : 1_GiB);
    while (trial.rows() < 8 * block_rows) trial.add(block_rows / 4);
    bool located = false;
    for (int step = 0; step < 150 && !HasFailure(); ++step) {
      take_a_step(trial, block_rows);
      located = located || trial.gauge("locator_bytes") > 0;
    }
    if (ids == Ids::random || ids == Ids::text) EXPECT_TRUE(located);
    EXPECT_TRUE(trial.replica->host().damage.empty());
  }
}

// The largest locator is written in several stripes. The blocks' filters do not fit the cache.
TEST(FindingKeys, ARandomKeyOpensFewBlocksOfALargeTable) {
  Trial trial(1, Ids::random, 16'384, 1_MiB);
  while (trial.rows() < 700'000) {
    trial.add(4000);
    trial.compact(rows::Effort::thrifty);
  }
  trial.compact(rows::Effort::tidy);
  ASSERT_TRUE(trial.replica->checkpoint());
  EXPECT_NEAR(trial.gauge("locator_bytes") / static_cast<double>(trial.rows()), 3.9, 0.2);
  for (int write = 0; write < 100; ++write) {
    EXPECT_LE(Trial::opens([&] { trial.add(1); }), 10);
    EXPECT_LE(Trial::opens([&] { trial.write(trial.old_rows(1), OnConflict::replace); }), 12);
  }

  trial.world.run_for(3 * trial.world.limits().scrub_interval);
  EXPECT_EQ(trial.gauge("locator_bytes"), 0);
}

TEST(FindingKeys, LocatorsOutlastARestartThatBringsDeadRowsBack) {
  Trial trial(1, Ids::text, 16'384, 1_MiB);
  trial.world.limits().memory_table_rows = 16'384;
  while (trial.rows() < 20 * 16'384L) trial.add(16'384);
  ASSERT_TRUE(trial.replica->checkpoint());
  ASSERT_EQ(trial.gauge("locator_bytes"), 0);
  trial.erase_unsaved(1000, 3);
  trial.compact(rows::Effort::thrifty);
  const double size_bytes = trial.gauge("locator_bytes");
  ASSERT_GT(size_bytes, 3 * trial.rows());

  trial.restart();
  EXPECT_EQ(trial.gauge("locator_bytes"), size_bytes);
  EXPECT_LE(Trial::opens([&] { trial.add(1); }), 5);
  trial.write({1000, 1001, 1002}, OnConflict::skip);
}

TEST(FindingKeys, SmallBlocksDoNotPileUpWhileCompactionGetsNoTime) {
  Trial trial(1, Ids::random, 1000, 1_GiB);
  while (trial.rows() < 50'000) trial.add(700);
  // Each has 125 rows, and a full block more than 500.
  EXPECT_LE(trial.replica->partition().blocks().size(), 64 + trial.rows() / 500);
}

TEST(FindingKeys, WritesThatAreLargerThanBlocksMatchTheModel) {
  for (std::uint64_t seed = 0; seed < 8 && !HasFailure(); ++seed) {
    Trial trial(seed, static_cast<Ids>(seed % 4), 16'384, 1_MiB);
    for (int step = 0; step < 20; ++step) {
      trial.add(static_cast<std::int64_t>(1 + trial.random.below(8000)));
      trial.erase(trial.old_rows(50));
      trial.write(trial.old_rows(trial.random.below(12'000) + 1), OnConflict::replace);
      if (trial.random.chance(0.3)) trial.compact(rows::Effort::thrifty);
    }
  }
}

TEST(FindingKeys, AReplaceOpensItsBlockOnceAndCachesNoRows) {
  Trial trial(1, Ids::ascending, 16'384, 1_GiB);
  while (trial.rows() < 100'000) {
    trial.add(2048);
    trial.compact(rows::Effort::thrifty);
  }
  ASSERT_TRUE(trial.replica->checkpoint());
  trial.write(std::vector<std::int64_t>{1001}, OnConflict::replace);
  const double cached_bytes = trial.gauge("row_cache_bytes");
  for (std::int64_t number = 2001; number < 5000; number += 100)
    EXPECT_EQ(Trial::opens([&] { trial.write({number}, OnConflict::replace); }), 1);
  EXPECT_EQ(trial.gauge("row_cache_bytes"), cached_bytes);
}

TEST(FindingKeys, AscendingKeysNeedNoLocator) {
  Trial trial(1, Ids::ascending, 16'384, 1_MiB);
  while (trial.rows() < 300'000) {
    trial.add(4000);
    trial.write(trial.old_rows(10), OnConflict::replace);
    trial.compact(rows::Effort::tidy);
  }
  EXPECT_EQ(trial.gauge("locator_bytes"), 0);
}

// A locator that is read after its damage is dropped, so its size shows whether it was.
TEST(FindingKeys, AKeyBeyondTheRangeOfALocatorIsNotSoughtInIt) {
  constexpr std::int64_t kParts = 20;
  constexpr std::int64_t kRows = kParts * 1000;
  Trial trial(1, Ids::ascending, 1000, 1);
  for (std::int64_t part = 0; part < kParts; ++part) {
    std::vector<std::int64_t> numbers;
    for (std::int64_t number = part; number < kRows; number += kParts) numbers.push_back(number);
    trial.write(numbers, OnConflict::reject);
    trial.compact(rows::Effort::thrifty);
  }
  trial.write({2 * kRows}, OnConflict::reject);
  ASSERT_TRUE(trial.replica->checkpoint());
  const double size_bytes = trial.gauge("locator_bytes");
  ASSERT_GT(size_bytes, 0);

  for (int times = 0; times < 100; ++times) trial.damage_locators();
  std::vector<std::int64_t> numbers(kRows / 2);
  std::iota(numbers.begin(), numbers.end(), kRows);
  trial.write(numbers, OnConflict::reject);
  EXPECT_EQ(trial.gauge("locator_bytes"), size_bytes);
  std::iota(numbers.begin(), numbers.end(), 0);
  trial.write(numbers, OnConflict::skip);
  EXPECT_LT(trial.gauge("locator_bytes"), size_bytes);
}

TEST(FindingKeys, N6AKeyedWriteCostsNoMoreAfterManyAndTheirBytesAreShown) {
  Trial trial(1, Ids::ascending, 64, 0);
  const auto opens_of_writes = [&](int writes) {
    std::uint64_t total = 0;
    for (; writes > 0; --writes) {
      const WriteId id{std::bit_cast<decltype(WriteId::id)>(std::array{trial.random.next(), trial.random.next()}),
                       true};
      total += Trial::opens([&] { trial.add(0, id); });
      trial.compact(rows::Effort::tidy);
    }
    return total;
  };
  opens_of_writes(500);
  const std::uint64_t early = opens_of_writes(1000);
  opens_of_writes(4000);
  EXPECT_LE(opens_of_writes(1000), early * 5 / 4);

  trial.world.run_for(1s);
  const std::uint64_t stored_bytes = trial.replica->partition().version()->stored_bytes();
  EXPECT_GT(stored_bytes, 6400 * sizeof(WriteId::id));
  EXPECT_EQ(trial.gauge("write_id_bytes"), stored_bytes);
}

}  // namespace
}  // namespace th::rig
