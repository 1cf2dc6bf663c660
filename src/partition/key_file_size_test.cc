// A key file stays near the size of its blocks, and a search holds only a part of it.

#include "base/metrics.h"
#include "partition/test_node.h"

namespace th::rig {
namespace {

constexpr TableId kTable(1);
constexpr ColumnId kKey(1), kTime(2), kText(3);

using KeyFileSize = OnePartition;

TEST_F(KeyFileSize, TextsThatRepeatOnlyAcrossPagesAreLeftOutOnce) {
  const Schema schema{
      .columns = {{kKey, "key"}, {kTime, "time", ColumnType::timestamp}, {kText, "text", ColumnType::string}},
      .partition_by = kKey,
      .order_by = kTime,
      .primary_key = {kKey, kTime}};
  world.limits().block_rows = world.limits().memory_table_rows = 1024;
  boot();
  ASSERT_TRUE(replica->apply(PutTable{kTable, 1, schema}));
  std::vector<std::string> texts(16);
  for (std::string& text : texts) {
    while (text.size() < 500) text += fmt::format("{:016x}", env->loop.random());
  }
  Rows rows;
  for (std::int64_t time = 0; time < 40'960; ++time)
    rows.push_back({time % 20'480, time, texts[env->loop.random() % texts.size()]});
  ASSERT_TRUE(write(kTable, schema, rows));
  ASSERT_TRUE(replica->checkpoint());

  const abi::Values keys = std::vector<std::int64_t>{7};
  const auto read_and_wait = [&] {
    EXPECT_EQ(read(kTable, schema, &keys), (Rows{rows[7], rows[20'487]}));
    world.run_for(30s);
    return files_ending(kDerivedSuffix);
  };
  const std::vector<std::string> files = read_and_wait();
  ASSERT_FALSE(files.empty());
  std::uint64_t size_bytes = 0;
  for (const std::string& path : files) size_bytes += read_file(env->disk, path)->size();
  EXPECT_LT(size_bytes, 4 * replica->partition().version()->stored_bytes());
  EXPECT_EQ(read_and_wait(), files);
}

TEST_F(KeyFileSize, AKeyWithMorePagesThanTheCacheWouldHoldIsReadPageByPage) {
  Schema schema{.columns = {{kKey, "key"}, {kTime, "time", ColumnType::timestamp}},
                .partition_by = kKey,
                .order_by = kTime,
                .primary_key = {kKey, kTime}};
  for (std::uint32_t id = 3; id < 23; ++id)
    schema.columns.push_back({ColumnId(id), fmt::format("c{}", id), ColumnType::int64});
  world.limits().block_rows = world.limits().memory_table_rows = 1024;
  world.limits().row_cache_bytes = 16_MiB;
  boot();
  ASSERT_TRUE(replica->apply(PutTable{kTable, 1, schema}));
  Rows rows;
  for (std::int64_t time = 0; time < 40'960; ++time) {
    Row& row = rows.emplace_back(Row{std::int64_t{time == 0 ? 8 : 7}, time});
    while (row.size() < schema.columns.size()) row.emplace_back(static_cast<std::int64_t>(env->loop.random()));
  }
  ASSERT_TRUE(write(kTable, schema, rows));
  ASSERT_TRUE(replica->checkpoint());
  const abi::Values rare = std::vector<std::int64_t>{8};
  const abi::Values busy = std::vector<std::int64_t>{7};
  EXPECT_EQ(read(kTable, schema, &rare).size(), 1);
  world.run_for(30s);
  const std::vector<std::string> files = files_ending(kDerivedSuffix);
  ASSERT_FALSE(files.empty());

  // Up to eight blocks are not in the largest file.
  const std::uint64_t before = rows::Block::reads_by_this_thread();
  EXPECT_EQ(read(kTable, schema, &busy), Rows(rows.begin() + 1, rows.end()));
  EXPECT_LE(rows::Block::reads_by_this_thread(), before + 8 * schema.columns.size());
  EXPECT_LT(env->metrics.gauge("row_cache_bytes", "").Value(), 4_MiB);
  EXPECT_EQ(files_ending(kDerivedSuffix), files);
  EXPECT_EQ(replica->apply(DeleteRows{{}, kTable, busy, batch_of(schema, {})})->deleted, rows.size() - 1);
}

}  // namespace
}  // namespace th::rig
