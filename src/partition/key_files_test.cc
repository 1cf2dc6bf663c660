// Scans and deletes by key, on a table with many old blocks. TH_SEEDS=n runs more seeds.

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/background_testing.h"
#include "base/metrics.h"
#include "partition/test_model.h"
#include "rows/index/table_keys.h"

namespace th::rig {
namespace {

constexpr TableId kTable(7);
constexpr ColumnId kKey(1), kTime(2), kNote(3), kAmount(4);

class Store {
 public:
  Store(std::uint64_t seed, std::uint32_t block_rows) : world(seed) {
    world.limits().block_rows = block_rows;
    world.limits().memory_table_rows = block_rows;
    world.limits().scrub_interval = 5s;
  }

  // Starts again from a new checkpoint.
  void boot() {
    if (replica) {
      ASSERT_TRUE(replica->checkpoint());
      host.power_loss();
    }
    const Checkpoint stored = replica ? replica->stored() : Checkpoint();
    env = &host.boot();
    ASSERT_TRUE(env->disk.make_folder("p"));
    store.emplace(*env);
    replica.emplace(*env, *store, "p");
    ASSERT_TRUE(replica->restore(stored));
  }

  std::vector<std::string> key_files() {
    std::vector<std::string> paths = host.disk().paths("p/");
    std::erase_if(paths, [](const std::string& path) { return !path.ends_with(kDerivedSuffix); });
    return paths;
  }

  Rows select(const ScanSpec& spec, const abi::Values* keys) {
    Rows rows = scan(*replica->partition().version(), spec, model.schema, keys).value();
    std::ranges::sort(rows);
    return rows;
  }

  void expect_scan(const ScanSpec& spec, const abi::Values& keys) { expect_scan(spec, &keys); }
  void expect_scan(const ScanSpec& spec, const abi::Values* keys = nullptr) {
    Rows expected = model.select(spec, keys);
    for (Row& row : expected) row = ModelTable::project(row, spec.columns);
    std::ranges::sort(expected);
    const Rows rows = select(spec, keys);
    ASSERT_EQ(rows.size(), expected.size());
    ASSERT_TRUE(rows == expected);
  }

  void write(const Rows& rows) {
    const WriteRows command{{}, kTable, OnConflict::replace, batch_of(model.schema, rows)};
    ASSERT_EQ(replica->apply(command), model.write(rows, OnConflict::replace));
  }

  void erase(const abi::Values& keys) {
    const auto is_listed = [&](const Row& row) { return ModelTable::passes(row[0], abi::Compare::in, keys); };
    ASSERT_EQ(replica->apply(DeleteRows{{}, kTable, keys, batch_of(model.schema, {})}), model.erase(is_listed));
  }

  fake::World world;
  fake::Host& host = world.host(NodeId(1));
  Env* env = nullptr;
  std::optional<PartitionStore> store;
  std::optional<Replica> replica;
  ModelTable model;
};

std::vector<ColumnId> draw_indexes(fake::Random& random, const Schema& schema) {
  std::vector<ColumnId> indexes;
  for (const Column& column : std::span(schema.columns).subspan(1)) {
    const bool fits = column.type != ColumnType::float64 && column.id != schema.order_by && indexes.size() < 3;
    if (fits && random.chance(column.nullable ? 0.8 : 0.4)) indexes.push_back(column.id);
  }
  return indexes;
}

void run_trial(std::uint64_t seed, bool with_indexes = false) {
  fake::Random random(seed);
  Draws draws(random);
  Store node(seed, random.one_of<std::uint32_t>({4, 16, 64, 1024}));
  node.world.limits().row_cache_bytes = random.one_of<std::uint64_t>({0, 64_KiB, 1_GiB});
  ModelTable& model = node.model;
  model.schema = draws.schema();
  std::uint64_t schema_version = 1;
  node.boot();
  ASSERT_TRUE(node.replica->apply(PutTable{kTable, schema_version, model.schema}));
  const auto draw_keys = [&](std::uint64_t count) { return draws.values(model, model.schema.columns[0], count); };

  for (int step = 0; step < 120 && !testing::Test::HasFailure(); ++step) {
    const std::uint64_t kind = step == 0 ? 0 : random.below(100);
    if (kind < 12) {
      Rows rows(node.world.limits().block_rows * (step == 0 ? 6 : 1) + random.below(200));
      for (Row& row : rows) row = draws.row(model.schema);
      node.write(rows);
    } else if (kind < 25 && !model.rows.empty()) {
      Row row = draws.stored_row(model);
      if (model.schema.columns.size() > 3) row.back() = draws.row(model.schema).back();
      node.write({row});
    } else if (kind < 29) {
      node.erase(draw_keys(1 + random.below(2)));
    } else if (kind < 31) {
      draws.add_column(model.schema, draws.type(), true);
      for (auto& [key, row] : model.rows) row.emplace_back();
      ASSERT_TRUE(node.replica->apply(PutTable{kTable, ++schema_version, model.schema}));
    } else if (kind < 35) {
      node.boot();
    } else if (const auto files = node.key_files(); kind < 42 && !files.empty()) {
      const std::string& path = random.pick(files);
      node.host.disk().flip_bit(path, random.below(read_file(node.host.disk().files(), path)->size()));
      if (random.chance(0.3)) ASSERT_TRUE(node.host.disk().files().remove(path));
    } else if (kind < 65) {
      node.world.run_for(random.between(1ms, 2s));
    }
    ScanSpec spec = draws.spec(kTable, model);
    spec.grouped = spec.grouped && random.chance(0.5);
    if (with_indexes && (step == 0 || random.chance(0.03))) {
      model.schema.indexes = draw_indexes(random, model.schema);
      ASSERT_TRUE(node.replica->apply(PutTable{kTable, ++schema_version, model.schema}));
    }
    if (!model.schema.indexes.empty()) {
      const Column& column = *model.schema.find(random.pick(model.schema.indexes));
      spec.filters.push_back({column.id, abi::Compare::in, draws.values(model, column, draws.list_length())});
      node.expect_scan(spec);
    }
    node.expect_scan(spec, draw_keys(draws.list_length()));
  }
  EXPECT_TRUE(node.replica->host().damage.empty());
}

TEST(KeyFilesModel, ScansAndDeletesMatchANaiveTableWhateverHappensToTheFiles) {
  const char* wanted = std::getenv("TH_SEEDS");  // NOLINT(concurrency-mt-unsafe): no other thread runs.
  const std::uint64_t seeds = wanted != nullptr ? std::stoull(wanted) : 40;
  auto before = probe_counts();
  for (std::uint64_t seed = 1; seed <= seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_trial(seed);
  }
  for (const char* probe : {"rows_key_page", "rows_key_file_unreadable"})
    EXPECT_GT(probe_counts()[probe], before[probe]);
}

TEST(KeyFilesModel, ScansByIndexMatchItTooWhileIndexesComeAndGo) {
  for (std::uint64_t seed = 1; seed <= 25 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    run_trial(seed, true);
  }
}

TEST(KeyFilesModel, JustTheDeadRowsAreLeftOutAtAnyDensity) {
  fake::Random random(1);
  for (const double listed_share : {0.01, 0.3, 1.0}) {
    Store node(1, 4096);
    node.world.limits().scrub_interval = 1h;
    node.model.schema = {.columns = {{kKey, "key"}, {kTime, "time"}, {kNote, "note"}},
                         .partition_by = kKey,
                         .primary_key = {kKey, kTime}};
    node.boot();
    ASSERT_TRUE(node.replica->apply(PutTable{kTable, 1, node.model.schema}));
    Rows rows;
    while (rows.size() < 7 * 4096UZ)
      rows.push_back({std::int64_t{random.chance(listed_share) ? 7 : 8}, std::ssize(rows), std::int64_t{0}});
    node.write(rows);
    const auto check = [&] { node.expect_scan({kTable, {kTime, kNote}}, std::vector<std::int64_t>{7}); };
    check();
    node.world.run_for(1s);
    ASSERT_FALSE(node.key_files().empty());
    for (std::int64_t note = 1; const double dead_share : {0.001, 0.01, 0.3}) {
      Rows replaced;
      for (const Row& row : rows) {
        if (random.chance(dead_share)) replaced.push_back({row[0], row[1], ++note});
      }
      node.write(replaced);
      // The first scan has yet to learn the keys of some blocks' dead rows.
      check();
      check();
    }
  }
}

// 100 blocks of 20 string keys in turn, whose notes name the key.
class KeyFilesTest : public testing::Test, protected Store {
 protected:
  static constexpr std::int64_t kBlockRows = 64;

  KeyFilesTest() : Store(1, kBlockRows) {}

  void SetUp() override {
    model.schema = {.columns = {{kKey, "key", ColumnType::string},
                                {kTime, "time", ColumnType::timestamp},
                                {kNote, "note", ColumnType::string},
                                {kAmount, "amount", ColumnType::int64}},
                    .partition_by = kKey,
                    .order_by = kTime,
                    .primary_key = {kKey, kTime}};
    boot();
    ASSERT_TRUE(replica->apply(PutTable{kTable, 1, model.schema}));
    for (int block = 0; block < 100; ++block) add_block();
    expect_scan(notes, key(0));
    world.run_for(2s);
  }

  static abi::Values key(int number) { return std::vector{fmt::format("key-{:02}", number)}; }

  void add_block() {
    Rows rows;
    for (; std::ssize(rows) < kBlockRows; ++now)
      rows.push_back({fmt::format("key-{:02}", now % 20), now, fmt::format("note-{:02}", now % 20), now * 3});
    write(rows);
  }

  template <class Act>
  static std::uint64_t block_reads(Act act) {
    const std::uint64_t before = rows::Block::reads_by_this_thread();
    act();
    return rows::Block::reads_by_this_thread() - before;
  }

  void expect_only_new_blocks_read(Replica& other) {
    const abi::Values keys = key(7);
    EXPECT_LE(block_reads([&] { EXPECT_TRUE(scan(*other.partition().version(), notes, model.schema, &keys)); }),
              kReadsOfNewBlocks);
  }

  bool key_files_hold(std::string_view text) {
    return std::ranges::any_of(
        key_files(), [&](const std::string& path) { return read_file(host.disk().files(), path)->contains(text); });
  }

  // The index and two columns of each block that is too new for a key file.
  static constexpr std::uint64_t kReadsOfNewBlocks = 3 * rows::kRecentSegments;
  const ScanSpec notes{kTable, {kNote}};
  std::int64_t now = 0;
};

TEST_F(KeyFilesTest, AKeysHistoryReadsNoOldBlockEvenAfterARestart) {
  const auto files = key_files();
  EXPECT_EQ(files.size(), 3);
  boot();
  EXPECT_LE(block_reads([&] { expect_scan(notes, key(7)); }), kReadsOfNewBlocks);
  world.run_for(2s);
  EXPECT_EQ(key_files(), files);
}

TEST_F(KeyFilesTest, ErasingAKeyReadsNoOldBlock) {
  EXPECT_LE(block_reads([&] { erase(key(7)); }), kReadsOfNewBlocks);
  expect_scan(notes, key(7));
}

TEST_F(KeyFilesTest, ALargeTableThatNobodyReadsByKeyIsIndexedForDeletes) {
  for (const std::string& path : key_files()) ASSERT_TRUE(host.disk().files().remove(path));
  boot();
  world.run_for(15s);
  EXPECT_LE(block_reads([&] { erase(key(7)); }), kReadsOfNewBlocks);
  EXPECT_FALSE(key_files_hold("note-08"));
}

TEST_F(KeyFilesTest, OnlyFilesThatCallsNeedPassTheBudget) {
  for (const std::string& path : key_files()) ASSERT_TRUE(host.disk().files().remove(path));
  boot();
  FakeBudget budget;
  budget.room = false;
  world.run_for(15s);
  EXPECT_TRUE(key_files().empty());
  expect_scan(notes, key(7));
  world.run_for(2s);
  EXPECT_EQ(key_files().size(), 3);
  EXPECT_EQ(budget.waits, 0);
}

TEST_F(KeyFilesTest, AColumnJoinsTheFilesOnceItIsRead) {
  const ScanSpec amounts{kTable, {kAmount}};
  expect_scan(amounts, key(1));
  world.run_for(2s);
  boot();
  EXPECT_LE(block_reads([&] { expect_scan(amounts, key(2)); }), kReadsOfNewBlocks);
}

TEST_F(KeyFilesTest, OlderBlocksAreCopiedOnlyOnceAScanReachesThem) {
  for (const std::string& path : key_files()) ASSERT_TRUE(host.disk().files().remove(path));
  world.limits().scrub_bytes_per_s = 1;
  boot();
  const ScanSpec recent{kTable, {kNote}, {{kTime, abi::Compare::ge, std::vector{now - 20 * kBlockRows}}}};
  for (int start = 0; start < 3; ++start, boot()) {
    expect_scan(recent, key(1));
    world.run_for(2s);
    EXPECT_EQ(key_files().size(), 1);
    EXPECT_LE(block_reads([&] { expect_scan(recent, key(2)); }), kReadsOfNewBlocks + 2);
  }
  expect_scan(notes, key(1));
  world.run_for(2s);
  EXPECT_LE(block_reads([&] { expect_scan(notes, key(2)); }), kReadsOfNewBlocks);
}

TEST_F(KeyFilesTest, ANarrowColumnIsInTheFilesBeforeAScanFiltersByIt) {
  for (const std::string& path : key_files()) ASSERT_TRUE(host.disk().files().remove(path));
  boot();
  expect_scan(notes, key(1));
  world.run_for(2s);
  const auto files = key_files();
  expect_scan({kTable, {kNote}, {{kAmount, abi::Compare::ge, std::vector<std::int64_t>{100}}}}, key(1));
  world.run_for(2s);
  EXPECT_EQ(key_files(), files);
}

TEST_F(KeyFilesTest, DeletedRowsLeaveTheFilesWithTheScrub) {
  write({{"lonely", now++, "secret", std::int64_t{0}}});
  for (int block = 0; block < 40; ++block) add_block();
  world.run_for(2s);
  ASSERT_TRUE(key_files_hold("secret"));
  erase(std::vector<std::string>{"lonely"});
  world.run_for(15s);
  EXPECT_FALSE(key_files_hold("secret") || key_files_hold("lonely"));
  EXPECT_TRUE(key_files_hold("note-07"));
}

TEST_F(KeyFilesTest, DeletedRowsLeaveTheFilesEvenIfThereIsNoRoomForNewOnes) {
  erase(key(7));
  host.disk().set_free_bytes(0);
  world.run_for(15s);
  EXPECT_FALSE(key_files_hold("note-07"));
  expect_scan(notes, key(8));
}

TEST_F(KeyFilesTest, ABlockThatOnlyLostItsDeadRowsStaysInItsFile) {
  const auto files = key_files();
  erase(key(3));
  while (replica->partition().compact(rows::Effort::purge) > 0) {
  }
  world.run_for(2s);
  EXPECT_EQ(key_files(), files);
  EXPECT_LE(block_reads([&] { expect_scan(notes, key(7)); }), kReadsOfNewBlocks);
  expect_scan(notes, key(3));
  erase(key(7));
  expect_scan({kTable, {kNote}, {{kTime, abi::Compare::ge, std::vector<std::int64_t>{1000}}}}, key(0));
}

TEST_F(KeyFilesTest, AnIndexSparesTheOldBlocksAndLosesWhatIsPurged) {
  const auto by_note = [](std::string note) {
    return ScanSpec{kTable, {kAmount}, {{kNote, abi::Compare::eq, std::vector{std::move(note)}}}};
  };
  const auto without_index = key_files().size();
  model.schema.indexes = {kNote};
  ASSERT_TRUE(replica->apply(PutTable{kTable, 2, model.schema}));
  expect_scan(by_note("note-01"));
  world.run_for(2s);
  boot();
  EXPECT_LE(block_reads([&] { expect_scan(by_note("note-07")); }), kReadsOfNewBlocks);

  erase(key(7));
  for (auto step = replica->partition().shed(); !step().value();) {
  }
  EXPECT_FALSE(key_files_hold("note-07"));
  world.run_for(5s);
  EXPECT_EQ(key_files().size(), without_index + (without_index + 1) / 2);  // Those of an index are twice as large.
  model.schema.indexes = {};
  ASSERT_TRUE(replica->apply(PutTable{kTable, 3, model.schema}));
  EXPECT_EQ(key_files().size(), without_index);
}

TEST_F(KeyFilesTest, ADroppedTableLeavesNoFile) {
  ASSERT_TRUE(replica->apply(DropTable{kTable}));
  EXPECT_TRUE(key_files().empty());
}

TEST_F(KeyFilesTest, FilesStayFewAsTheTableGrows) {
  for (int block = 0; block < 200; ++block) {
    add_block();
    world.run_for(300ms);
    ASSERT_LE(key_files().size(), now / kBlockRows / 16 + 6);
  }
  expect_scan(notes, key(3));
}

TEST_F(KeyFilesTest, DeletedRowsStayHiddenAfterACrashHasLeftAFileBesideItsSuccessor) {
  world.limits().scrub_interval = 1h;
  std::map<std::string, Bytes> seen;
  const auto is_replaced = [&](const auto& file) { return std::ranges::count(key_files(), file.first) == 0; };
  // Up to the join that leaves a fourth large file.
  for (int block = 0; block < 12 || key_files().size() > 4; ++block) {
    seen.clear();
    for (const std::string& path : key_files()) seen[path] = read_file(host.disk().files(), path).value();
    add_block();
    world.run_for(300ms);
  }
  const auto& [path, bytes] = *std::ranges::find_if(seen, is_replaced);
  const auto left = env->disk.open(path, FileSystem::Mode::create).value();
  ASSERT_TRUE(left->write(0, bytes) && left->sync());
  erase(key(7));
  boot();
  // Each scan learns the dead rows of a few blocks.
  for (int scans = 0; scans < 20; ++scans) expect_scan(notes, key(7));
  // A further column has the files made again, one by one.
  expect_scan({kTable, {kAmount}}, key(1));
  ASSERT_TRUE(world.run_until([&] { return std::ranges::count(key_files(), path) == 0; }));
  expect_scan(notes, key(7));
}

TEST_F(KeyFilesTest, TheScansOfABacklogShareTheCoverOfTheirEarlierLayout) {
  const auto earlier = replica->partition().version();
  const rows::TableVersion& table = *earlier->find(kTable);
  add_block();
  world.run_for(2s);
  expect_scan(notes, key(0));
  ASSERT_NE(replica->partition().version()->find(kTable)->layout->blocks_hash, table.layout->blocks_hash);
  const auto cover = table.keys->by(0)->cover_of(*table.layout);
  ASSERT_TRUE(cover);
  EXPECT_EQ(cover->blocks_hash, table.layout->blocks_hash);
  EXPECT_EQ(table.keys->by(0)->cover_of(*table.layout), cover);
}

TEST_F(KeyFilesTest, TheNextLeaderMakesItsFilesFromTheHeat) {
  ASSERT_TRUE(replica->checkpoint());
  PartitionStore other_store(*env);
  Replica peer(*env, other_store, "q");
  ASSERT_TRUE(peer.install(*replica));
  peer.partition().warm(replica->partition().heat());
  world.run_for(2s);
  expect_only_new_blocks_read(peer);
}

TEST_F(KeyFilesTest, AFollowerOnTheSameNodeMakesThemToo) {
  ASSERT_TRUE(replica->checkpoint());
  Replica follower(*env, *store, "q");
  ASSERT_TRUE(follower.install(*replica));
  world.run_for(15s);
  expect_only_new_blocks_read(follower);
}

}  // namespace
}  // namespace th::rig
