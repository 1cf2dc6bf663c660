// Small entries that take much memory.

#include "partition/test_node.h"

namespace th::rig {
namespace {

using UnsavedRows = OnePartition;
constexpr ColumnId kKey(1), kFlag(2), kText(3);

TEST_F(UnsavedRows, ABatchOfSmallUpdatesOfWideRowsStopsForACheckpoint) {
  world.limits().new_rows_bytes = 1_MiB;
  boot();
  const TableId table(1);
  const Schema schema{.columns = {{kKey, "key"}, {kFlag, "flag"}, {kText, "text", ColumnType::string}},
                      .partition_by = kKey,
                      .primary_key = {kKey}};
  ASSERT_TRUE(replica->apply(PutTable{table, 1, schema}));
  fake::Random random(1);
  std::vector<Bytes> entries;
  for (std::int64_t key = 0; key < 4000;) {
    Rows whole;
    Rows changes;
    GivenColumns given;
    for (; whole.size() < 100; ++key) {
      Bytes text(4000, '\0');
      std::ranges::generate(text, [&] { return static_cast<char>('!' + random.below(90)); });
      whole.push_back({key, std::int64_t{0}, text});
      changes.push_back({key, std::int64_t{1}, {}});
      given.append(std::array<std::uint8_t, 3>{1, 1, 0});
    }
    ASSERT_TRUE(write(table, schema, whole));
    entries.push_back(encode(PartitionCommand(UpdateRows{{}, table, batch_of(schema, changes), given, 1_MiB})));
  }
  ASSERT_TRUE(replica->checkpoint());

  Partition& partition = replica->partition();
  std::vector<Command> commands;
  for (const Bytes& entry : entries)
    commands.push_back({LogIndex(partition.version()->index().value + 1 + commands.size()), entry});
  for (std::span<const Command> rest = commands; !rest.empty();) {
    rest = rest.subspan(partition.apply(rest).value().size());
    ASSERT_LT(partition.unsaved_bytes(), 6_MiB);
    ASSERT_TRUE(rest.empty() || replica->host().wants_checkpoint);
    ASSERT_TRUE(replica->checkpoint());
  }
  EXPECT_TRUE(std::ranges::all_of(read(table, schema), [](const Row& row) { return row[1] == Cell(std::int64_t{1}); }));
}

TEST_F(UnsavedRows, ManyTablesWithARowEachAreHeldToTheBudget) {
  world.limits().new_rows_bytes = 256_KiB;
  boot();
  Schema schema{.partition_by = kKey, .primary_key = {kKey}};
  for (std::uint32_t column = 1; column <= 20; ++column)
    schema.columns.push_back({ColumnId(column), fmt::format("c{}", column)});
  for (std::uint32_t table = 1; table <= 100; ++table) {
    ASSERT_TRUE(replica->apply(PutTable{TableId(table), 1, schema}));
    ASSERT_TRUE(write(TableId(table), schema, {Row(20, std::int64_t{1})}));
  }
  world.run_for(1s);
  EXPECT_TRUE(replica->host().wants_checkpoint);
}

}  // namespace
}  // namespace th::rig
