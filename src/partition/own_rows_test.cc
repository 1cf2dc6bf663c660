// A scan, and a delete, get the rows of their own table and keys, and nothing else.

#include "partition/test_node.h"

namespace th::rig {
namespace {

using OwnRows = OnePartition;
constexpr ColumnId kFirst(1), kSecond(2), kThird(3);

TEST_F(OwnRows, ATableNeverAdoptsTheKeyFileOfAnotherWithEqualBlocks) {
  world.limits().block_rows = world.limits().memory_table_rows = 64;
  boot();
  const TableId senders(1);
  const TableId receivers(2);
  const Schema by_sender{.columns = {{kFirst, "sender"}, {kSecond, "receiver"}, {kThird, "number"}},
                         .partition_by = kFirst,
                         .order_by = kThird,
                         .primary_key = {kFirst, kSecond, kThird}};
  Schema by_receiver = by_sender;
  by_receiver.partition_by = kSecond;
  Rows rows;
  for (std::int64_t number = 0; number < 6400; ++number) rows.push_back({number % 20, number % 23, number});
  for (const auto& [table, schema] : {std::pair(senders, by_sender), std::pair(receivers, by_receiver)}) {
    ASSERT_TRUE(replica->apply(PutTable{table, 1, schema}));
    ASSERT_TRUE(write(table, schema, rows));
  }
  const abi::Values seven = std::vector<std::int64_t>{7};
  read(receivers, by_receiver, &seven);
  world.run_for(2s);
  const auto key_files = files_ending(kDerivedSuffix);
  ASSERT_FALSE(key_files.empty());

  boot();
  EXPECT_EQ(files_ending(kDerivedSuffix), key_files);
  const auto is_from_seven = [](const Row& row) { return row[0] == Cell(std::int64_t{7}); };
  const Rows found = read(senders, by_sender, &seven);
  EXPECT_EQ(found.size(), 320);
  EXPECT_TRUE(std::ranges::all_of(found, is_from_seven));
  ASSERT_TRUE(replica->apply(DeleteRows{{}, senders, seven, batch_of(by_sender, {})}));
  std::erase_if(rows, is_from_seven);
  std::ranges::sort(rows);
  EXPECT_TRUE(read(senders, by_sender) == rows);
}

TEST_F(OwnRows, AWriteAmongManyTablesRenewsOnlyThoseNearItsOwn) {
  boot();
  const Schema schema{.columns = {{kFirst, "key"}}, .partition_by = kFirst, .primary_key = {kFirst}};
  constexpr std::uint32_t kTables = 60;
  constexpr std::uint32_t kInAGroup = 16;
  const auto id_of = [](std::uint32_t number) { return TableId(number * (TableGroup::kIds / kInAGroup)); };
  for (std::uint32_t id = 1; id <= kTables; ++id) {
    ASSERT_TRUE(replica->apply(PutTable{id_of(id), 1, schema}));
    ASSERT_TRUE(write(id_of(id), schema, {{std::int64_t{id}}}));
  }
  const auto before = replica->partition().version();
  ASSERT_TRUE(write(id_of(40), schema, {{std::int64_t{0}}}));
  ASSERT_TRUE(replica->apply(DropTable{id_of(41)}));
  const auto after = replica->partition().version();
  std::uint32_t renewed = 0;
  for (std::uint32_t id = 1; id <= kTables; ++id) {
    const rows::TableVersion* const table = after->find(id_of(id));
    EXPECT_EQ(before->find(id_of(id))->live_rows(), 1);
    EXPECT_EQ(table != nullptr ? table->live_rows() : 0, id == 40 ? 2 : id == 41 ? 0 : 1);
    renewed += table != before->find(id_of(id)) ? 1 : 0;
  }
  EXPECT_EQ(renewed, kInAGroup);
  EXPECT_EQ(after->table_versions().size(), kTables - 1);
}

TEST_F(OwnRows, AChunksBufferHasNoByteOfARowThatIsDeletedOrNotSelected) {
  boot();
  const TableId table(1);
  const Schema schema{.columns = {{kFirst, "key"}, {kSecond, "amount"}, {kThird, "name", ColumnType::string}},
                      .partition_by = kFirst,
                      .primary_key = {kFirst}};
  ASSERT_TRUE(replica->apply(PutTable{table, 1, schema}));
  const auto secret = std::bit_cast<std::int64_t>(std::array{'s', 'e', 'c', 'r', 'e', 't', 's', '!'});
  ASSERT_TRUE(write(table, schema,
                    {{std::int64_t{0}, secret, "secret of the first"},
                     {std::int64_t{1}, std::int64_t{5}, "kept"},
                     {std::int64_t{2}, secret, "secret of the last"}}));
  const abi::Values one = std::vector<std::int64_t>{1};
  const auto expect_only_the_kept_row = [&](const abi::Values* keys) {
    const ScanSpec spec{table, {kSecond, kThird}};
    const auto version = replica->partition().version();
    Scanner scanner(spec);
    ChunkBuffer buffer(2);
    ASSERT_TRUE(scanner.open(*version, keys));
    ASSERT_EQ(scanner.next(buffer.bytes()), 1);
    EXPECT_EQ(buffer.cell(1, ColumnType::string, 0), Cell("kept"));
    const std::string_view bytes(reinterpret_cast<const char*>(buffer.bytes().data()), buffer.bytes().size());
    EXPECT_FALSE(bytes.contains("secret"));
  };
  expect_only_the_kept_row(&one);
  ASSERT_TRUE(replica->checkpoint());
  expect_only_the_kept_row(&one);
  ASSERT_TRUE(replica->apply(DeleteRows{{}, table, std::vector<std::int64_t>{0, 2}, batch_of(schema, {})}));
  expect_only_the_kept_row(nullptr);
}

}  // namespace
}  // namespace th::rig
