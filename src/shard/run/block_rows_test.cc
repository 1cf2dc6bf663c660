#include "shard/run/block_rows.h"

#include "shard/host/test_host.h"

namespace th {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

// With few labels they have shared codes, with more the block's, and with the most each chunk has its own.
TEST(BlockRows, PortionsHaveTheCellsOfTheirRows) {
  constexpr std::int64_t kRows = 70'000;
  for (const std::int64_t labels : {5L, 3000L, kRows}) {
    fake::World world(1);
    world.limits().memory_table_rows = 2 * kRows;
    Env& env = world.boot(NodeId(1));
    PartitionStore store(env);
    rig::Replica replica(env, store, "0");
    ASSERT_TRUE(replica.apply(PutTable{kTable, 1, schema()}));
    const auto label_of = [labels](std::int64_t id) { return fmt::format("label {}", id % labels); };
    std::vector<rig::Row> rows;
    for (std::int64_t id = 0; id < kRows; ++id) {
      rig::Row& row = rows.emplace_back(
          rig::Row{id % 3, id, id, id * 37 % 100, label_of(id), {}, rig::Real::of(-0.5 * double(id))});
      if (id % 7 != 0) row[5] = id % 1000;
    }
    ASSERT_TRUE(replica.apply(WriteRows{{}, kTable, OnConflict::replace, rig::batch_of(schema(), rows)}));
    ASSERT_TRUE(replica.checkpoint());
    const auto layout = replica.partition().version()->find(kTable)->layout;
    ASSERT_EQ(layout->segments.size(), 1);

    BlockRows block(layout->segments[0], *layout->shape, 1);
    const std::array<rows::Run, 3> runs{{{0, 1001}, {1001, 40'003}, {40'003, kRows}}};
    const std::array<rows::Range, 3> amounts{{{98, 99}, {30, 97}, {0, 29}}};
    std::array<std::vector<std::uint32_t>, 3> lists;
    for (std::size_t at = 0; at < lists.size(); ++at) {
      lists[at] = block.list(block
                                 .mask_of({{ColumnId(4), abi::Compare::ge, std::vector{amounts[at].min}},
                                           {ColumnId(4), abi::Compare::le, std::vector{amounts[at].max}}})
                                 .value());
      std::erase_if(lists[at], [&](std::uint32_t row) { return row < runs[at].begin || row >= runs[at].end; });
    }
    const std::array<Portions::Portion, 3> portions{lists[0], lists[1], lists[2]};
    std::vector<std::int64_t> got;
    std::size_t ended = 0;
    const auto check = [&](std::uint32_t count) {
      const std::size_t at = ended++;
      std::vector<std::int64_t> expected;
      for (std::int64_t id = runs[at].begin; id < runs[at].end; ++id) {
        if (amounts[at].contains(id * 37 % 100)) expected.push_back(id);
      }
      EXPECT_EQ(count, expected.size());
      EXPECT_EQ(std::exchange(got, {}), expected);
      return Result<>();
    };
    Portions source(portions, check);
    ASSERT_TRUE(source.open(block, {.columns = {ColumnId(2), ColumnId(5), ColumnId(6), ColumnId(7)}}));
    std::array<CellColumn, 4> cells;
    while (const std::uint32_t count = source.next_columns(0, cells).value()) {
      const auto& [ids, texts, grades, weights] = cells;
      ASSERT_EQ(texts.edition == 0, labels == kRows);
      for (std::uint32_t row = 0; row < count; ++row) {
        const std::int64_t id = got.emplace_back(static_cast<const std::int64_t*>(ids.values)[row]);
        const std::uint16_t code = static_cast<const std::uint16_t*>(texts.values)[row];
        ASSERT_LT(code, texts.codes);
        ASSERT_EQ(std::string_view(texts.text + texts.bounds[code], texts.text + texts.bounds[code + 1]), label_of(id));
        ASSERT_EQ(grades.nulls[row], id % 7 == 0 ? 1 : 0);
        ASSERT_EQ(static_cast<const std::int32_t*>(grades.values)[row], id % 7 == 0 ? 0 : id % 1000);
        ASSERT_EQ(static_cast<const double*>(weights.values)[row], -0.5 * double(id));
      }
    }
    EXPECT_EQ(ended, portions.size());
  }
}

}  // namespace
}  // namespace th
