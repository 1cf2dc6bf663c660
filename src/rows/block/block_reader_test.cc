#include "rows/block/block_reader.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <numeric>
#include <set>

#include "base/metrics.h"
#include "env/files.h"
#include "fake/world.h"
#include "rows/block/block_cache.h"
#include "rows/block/cached_block.h"
#include "rows/scan/row_selector.h"

namespace th::rows {
namespace {

constexpr std::uint32_t kKey = 0, kTime = 1, kText = 2, kSmall = 3, kNumber = 4, kColumns = 5;

// A block in a file, and the columns that it was made of.
struct Sample {
  Value at(std::uint32_t position, std::uint32_t row) const {
    return model[position].view().value_at(row, type(position));
  }
  ColumnType type(std::uint32_t position) const { return block->shape().type(position); }

  std::shared_ptr<const Block> block;
  std::vector<OwnedColumn> model;
};

class PagedBlock : public testing::Test {
 protected:
  // Of any width, about any base, and from few distinct values or many.
  std::vector<std::int64_t> draw_numbers(std::uint32_t rows, std::uint64_t most_bits) {
    const std::uint64_t bits = random.below(most_bits + 1);
    const auto base = most_bits < 64 ? 0 : random.one_of<std::uint64_t>({0, -100ULL, 1ULL << 63, (1ULL << 63) - 200});
    std::vector<std::int64_t> distinct(random.one_of<std::uint32_t>({1, 3, 300, rows}));
    for (std::int64_t& value : distinct)
      value = static_cast<std::int64_t>(base + (bits == 0 ? 0 : random.next() >> (64 - bits)));
    std::vector<std::int64_t> numbers(rows);
    for (std::int64_t& value : numbers) value = random.pick(distinct);
    return numbers;
  }

  std::vector<ColumnValues> draw_columns(std::uint32_t rows) {
    std::vector<ColumnValues> columns(kColumns);
    for (const std::uint32_t position : {kKey, kTime, kNumber}) columns[position].numbers = draw_numbers(rows, 64);
    std::ranges::sort(columns[kTime].numbers);
    columns[kSmall].numbers = draw_numbers(rows, 32);
    for (std::int64_t& value : columns[kSmall].numbers) value += INT32_MIN;
    columns[kText].numbers = draw_numbers(rows, 12);
    columns[kText].texts.assign(texts.begin(), texts.end());
    for (const std::uint32_t position : {kText, kNumber}) {
      const double share = random.one_of({0.0, 0.001, 0.5, 1.0});
      for (std::int64_t& value : columns[position].numbers) {
        if (columns[position].nulls.emplace_back(random.chance(share)) != 0) value = 0;
      }
    }
    return columns;
  }

  // The time and the small column count the rows, and the number is random.
  std::vector<ColumnValues> plain_columns(std::uint32_t rows) {
    std::vector<ColumnValues> columns(kColumns, {.numbers = std::vector<std::int64_t>(rows)});
    std::iota(columns[kTime].numbers.begin(), columns[kTime].numbers.end(), 0);
    columns[kSmall].numbers = columns[kTime].numbers;
    for (std::int64_t& value : columns[kNumber].numbers) value = static_cast<std::int64_t>(random.below(1 << 30));
    columns[kText].texts = {""};
    return columns;
  }

  Sample store(std::vector<ColumnValues> columns) {
    Sample sample;
    BlockWriter writer(*shape, static_cast<std::uint32_t>(columns[0].numbers.size()));
    for (std::uint32_t position = 0; position < kColumns; ++position) {
      writer.add(columns[position]);
      sample.model.emplace_back(std::move(columns[position]), position == kText ? &model_texts : nullptr);
    }
    const BlockImage image = std::move(writer).finish();
    const std::string name = fmt::format("{}", ++files);
    EXPECT_TRUE(env.disk.make_folder("t") && write_file(env.disk, "t/" + name, image.bytes));
    sample.block = std::make_shared<const Block>(home, shape, image.summary, name);
    return sample;
  }

  // Calls `visit` with each row of the run and a view of it.
  static Result<> walk(const Block& block, std::uint32_t position, rows::Run rows, Caching caching = Caching::on,
                       const std::function<void(std::uint32_t, const Value&)>& visit = {}) {
    PageWalk pages;
    TH_TRY(pages.open(block, rows, Range::all(), caching));
    while (pages.has_more()) {
      const rows::Run run = pages.next();
      const ColumnView* view = TH_TRY(pages.column(position, rows.end % 2 == 0));
      for (std::uint32_t row = run.begin; visit && row < run.end; ++row)
        visit(pages.first_row() + row, view->value_at(row, block.shape().type(position)));
    }
    return {};
  }
  static void all_pages(const Block& block, std::uint32_t position) {
    EXPECT_TRUE(walk(block, position, {0, block.summary().rows}));
  }

  static bool is_cached(const Block& block, std::uint32_t position, std::uint32_t page) {
    return block.find<OwnedColumn>({PartKind::page, position, page}) != nullptr;
  }

  void check_columns(const Sample& sample) {
    const std::uint32_t rows = sample.block->summary().rows;
    for (std::uint32_t position = 0; position < kColumns; ++position) {
      const ColumnType type = sample.type(position);
      std::vector<std::uint32_t> some;
      const double share = random.one_of({0.001, 0.3});
      for (std::uint32_t row = 0; row < rows; ++row) {
        if (random.chance(share)) some.push_back(row);
      }
      const OwnedColumn picked(sample.block->read_column(position, type, some).value(),
                               position == kText ? &model_texts : nullptr);
      for (std::uint32_t at = 0; at < some.size(); ++at)
        ASSERT_EQ(picked.view().value_at(at, type), sample.at(position, some[at]));

      const OwnedColumn whole = BlockReader(*sample.block).read_whole(position).value();
      for (std::uint32_t row = 0; row < rows; ++row)
        ASSERT_EQ(whole.view().value_at(row, type), sample.at(position, row));

      // The first walk through the cache leaves a gap between the pages that are still to be read.
      const auto begin = static_cast<std::uint32_t>(random.below(rows));
      const rows::Run part{begin, begin + 1 + static_cast<std::uint32_t>(random.below(rows - begin))};
      for (const rows::Run run : {part, rows::Run{0, rows}}) {
        for (const Caching caching : {Caching::off, Caching::on}) {
          std::set<std::uint32_t> right;
          ASSERT_TRUE(walk(*sample.block, position, run, caching, [&](std::uint32_t row, const Value& value) {
            if (value == sample.at(position, row)) right.insert(row);
          }));
          ASSERT_TRUE(right.size() == run.size() && *right.begin() == run.begin && *right.rbegin() == run.end - 1);
        }
      }
    }
  }

  static constexpr std::uint64_t kCacheBytes = 2_MiB;
  fake::World world;
  fake::Random random{1};
  Env& env = world.boot(NodeId(1));
  int damages = 0;
  int files = 0;
  std::shared_ptr<BlockCache> cache = std::make_shared<BlockCache>(kCacheBytes, env.metrics);
  std::shared_ptr<const BlockHome> home =
      std::make_shared<BlockHome>(BlockHome{env, "t", cache, [this](const Error&) { ++damages; }});
  Shapes shapes;
  std::shared_ptr<const Shape> shape =
      shapes.get(TableId(1), {.columns = {{ColumnId(1), "key"},
                                          {ColumnId(2), "time"},
                                          {ColumnId(3), "text", ColumnType::string, true},
                                          {ColumnId(4), "small", ColumnType::int32},
                                          {ColumnId(5), "number", ColumnType::int64, true}},
                              .partition_by = ColumnId(1),
                              .order_by = ColumnId(2),
                              .primary_key = {ColumnId(1)}});
  SharedDictionary model_texts;
  std::vector<std::string> texts = [] {
    std::vector<std::string> all{""};
    while (all.size() < 4096) all.push_back(fmt::format("text {}", all.size()));
    return all;
  }();
};

TEST_F(PagedBlock, PagesRowsAndWholeColumnsHoldWhatWasWrittenOnEveryInstructionSet) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    for (int round = 0; round < 100 && !HasFailure(); ++round) {
      const auto rows = static_cast<std::uint32_t>(1 + random.below(random.one_of({10, 600, 9000})));
      // A new table now and then, so that the shared dictionary has room.
      if (round % 10 == 0) shape = shapes.get(TableId(1 + files), shape->schema);
      check_columns(store(draw_columns(rows)));
    }
  }
  hwy::SetSupportedTargetsForTest(0);
  EXPECT_EQ(cache->used_bytes(), 0);
}

TEST_F(PagedBlock, AWindowsRowsAreThoseThatBisectionFinds) {
  for (int round = 0; round < 100; ++round) {
    std::vector<ColumnValues> columns = draw_columns(static_cast<std::uint32_t>(1 + random.below(9000)));
    const std::vector<std::int64_t> times = columns[kTime].numbers;
    const Sample sample = store(std::move(columns));
    const auto near_a_row = [&] {
      return static_cast<std::int64_t>(static_cast<std::uint64_t>(random.pick(times)) + random.below(3) - 1);
    };
    for (int windows = 0; windows < 50; ++windows) {
      const Range window{near_a_row(), near_a_row()};
      const auto run = BlockReader(*sample.block).rows_within(window).value();
      ASSERT_EQ(run.size(), std::ranges::count_if(times, [&](std::int64_t time) { return window.contains(time); }));
      if (run.size() > 0) {
        ASSERT_EQ(run.begin, std::ranges::lower_bound(times, window.min) - times.begin());
      }
    }
  }
}

TEST_F(PagedBlock, R4_DamageAfterTheMapWasMadeIsFoundInThePageThatHasIt) {
  const Sample sample = store(plain_columns(8000));
  const std::array<std::uint32_t, 1> first{0};
  const std::array<std::uint32_t, 1> last{7999};
  ASSERT_TRUE(sample.block->read_column(kNumber, ColumnType::int64, first));
  world.host(NodeId(1)).disk().flip_bit("t/1", sample.block->summary().size_bytes - 5);
  EXPECT_TRUE(sample.block->read_column(kNumber, ColumnType::int64, first));
  EXPECT_EQ(sample.block->read_column(kNumber, ColumnType::int64, last).error().code, Code::corrupt);
  EXPECT_EQ(walk(*sample.block, kNumber, {7999, 8000}).error().code, Code::corrupt);
  EXPECT_EQ(damages, 2);
}

TEST_F(PagedBlock, ALargeBlockIsReadByItsStoredMapsWhichAreChecked) {
  constexpr std::uint32_t kRows = 33'000;
  for (int round = 0; round < 4; ++round) check_columns(store(draw_columns(kRows)));

  // The first row is read beside a damaged last one, so the column was not read whole.
  const std::array<std::uint32_t, 1> first{0};
  for (const int beyond_the_column : {-5, 50}) {
    const Sample sample = store(plain_columns(kRows));
    const BlockSummary& summary = sample.block->summary();
    const std::string path = fmt::format("t/{}", files);
    const Bytes head = read_file(env.disk, path).value().substr(0, summary.head_bytes);
    const Section column = parse_head(head, summary).value()[kNumber];
    world.host(NodeId(1)).disk().flip_bit(path, column.offset + column.size_bytes + beyond_the_column);
    EXPECT_EQ(sample.block->read_column(kNumber, ColumnType::int64, first).has_value(), beyond_the_column < 0);
  }
  EXPECT_EQ(damages, 1);
}

TEST_F(PagedBlock, FewFilesStayOpenAndTheScrubMissesOneThatHasGone) {
  world.limits().http_connections = 4;
  const std::array<std::uint32_t, 1> row{0};
  std::vector<Sample> all;
  for (int i = 0; i < 3; ++i)
    ASSERT_TRUE(all.emplace_back(store(plain_columns(10))).block->read_column(kNumber, ColumnType::int64, row));
  ASSERT_TRUE(env.disk.remove("t"));
  EXPECT_FALSE(all[0].block->read_column(kNumber, ColumnType::int64, row));
  EXPECT_TRUE(all[2].block->read_column(kNumber, ColumnType::int64, row));
  EXPECT_EQ(all[2].block->verify().error().reason, "block_missing");
}

TEST_F(PagedBlock, AnOpenFileIsLetGoOnceItHasBeenRemoved) {
  const std::array<std::uint32_t, 1> row{0};
  const Sample sample = store(plain_columns(10));
  ASSERT_TRUE(sample.block->read_column(kNumber, ColumnType::int64, row));
  sample.block->cache().open_files().close_removed(env.disk);
  ASSERT_TRUE(sample.block->read_column(kNumber, ColumnType::int64, row));
  ASSERT_TRUE(env.disk.remove("t"));
  sample.block->cache().open_files().close_removed(env.disk);
  EXPECT_FALSE(sample.block->read_column(kNumber, ColumnType::int64, row));
}

TEST_F(PagedBlock, AScanOfAnOldBlockDecodesOnlyThePagesThatItNeeds) {
  constexpr std::uint32_t kRows = 70'000;
  const Sample old = store(plain_columns(kRows));
  std::vector<ColumnValues> later = plain_columns(kRows);
  for (std::int64_t& time : later[kTime].numbers) time += kRows;
  const TableVersion version{
      .layout = std::make_shared<Layout>(shape, std::vector<Segment>{{old.block}, {store(later).block}})};
  const std::array filter{BoundFilter{ColumnId(4), abi::Compare::eq, std::vector<std::int64_t>{20'000}}};
  RowSelector selector(shape, std::array{kNumber}, filter);
  selector.open(version, nullptr, {10'000, 30'000});
  EXPECT_EQ(selector.next(kMaskRows).value().selected, 1);
  EXPECT_EQ(selector.next(kMaskRows).value().selected, 0);

  const std::uint32_t page_rows = page_rows_of(kRows);
  const Range pages{10'000 / page_rows, 30'000 / page_rows};
  for (std::uint32_t page = 0; page * page_rows < kRows; ++page) {
    EXPECT_FALSE(is_cached(*old.block, kTime, page));
    EXPECT_EQ(is_cached(*old.block, kSmall, page), pages.contains(page));
    EXPECT_EQ(is_cached(*old.block, kNumber, page), page == 20'000 / page_rows);
  }
  EXPECT_EQ(old.block->cached(), nullptr);
}

TEST_F(PagedBlock, AnEdgeHasTheRowsThatItsFilterPassesHoweverFew) {
  for (int round = 0; round < 60 && !HasFailure(); ++round) {
    const auto rows = static_cast<std::uint32_t>(1 + random.below(3000) + (round % 4 != 0 ? 17'000 : 0));
    std::vector<ColumnValues> columns = draw_columns(rows);
    for (std::int64_t& value : columns[kSmall].numbers) value = static_cast<std::int64_t>(random.below(1000));
    const Sample sample = store(std::move(columns));
    const auto below = random.one_of<std::int64_t>({1, 30, 100, 500});
    const std::array filter{BoundFilter{ColumnId(4), abi::Compare::lt, std::vector{below}}};
    const std::array positions{kKey, kText, kSmall, kNumber};
    RowSelector selector(shape, positions, filter);
    selector.set_caching(Caching::off);
    const Layout layout(shape, {{sample.block}});
    const rows::Run edge = rows::Run{static_cast<std::uint32_t>(random.below(rows)), rows}.first(9000);
    ASSERT_TRUE(selector.open(layout.segments[0], edge));

    std::multiset<std::array<Value, 4>> expected;
    for (std::uint32_t row = edge.begin; row < edge.end; ++row) {
      if (sample.at(kSmall, row) < Value(below))
        expected.insert({sample.at(kKey, row), sample.at(kText, row), sample.at(kSmall, row), sample.at(kNumber, row)});
    }
    for (Piece piece; (piece = selector.next(1 + random.below(kMaskRows)).value()).selected > 0;) {
      for (std::uint32_t at = 0; at < piece.run.size(); ++at) {
        if (piece.mask != nullptr && (piece.mask[at / 64] >> (at % 64) & 1) == 0) continue;
        std::array<Value, 4> row;
        for (std::size_t column = 0; column < row.size(); ++column)
          row[column] = selector.columns()[column]->value_at(piece.run.begin + at, sample.type(positions[column]));
        ASSERT_TRUE(expected.extract(row));
      }
    }
    EXPECT_TRUE(expected.empty());
  }
}

TEST_F(PagedBlock, LongScansSideBySideShareOneDecodingAndPushOutNothingInUse) {
  constexpr std::uint32_t kRows = 20'000;
  const Sample edge = store(plain_columns(kRows));
  const Sample keyed = store(plain_columns(kRows));
  ASSERT_TRUE(keyed.block->pin()->column(kNumber, RowOrder::stored));
  std::vector<Sample> table;
  int edge_reads = 0;
  while (table.size() * kRows * sizeof(std::uint32_t) < 5 * kCacheBytes) {
    const Block& block = *table.emplace_back(store(plain_columns(kRows))).block;
    all_pages(block, kNumber);
    const std::uint64_t reads = Block::reads_by_this_thread();
    for (int scans = 0; scans < 5; ++scans) all_pages(block, kNumber);
    ASSERT_EQ(Block::reads_by_this_thread(), reads);
    ASSERT_TRUE(walk(*edge.block, kNumber, {4000, 4001}));
    edge_reads += static_cast<int>(Block::reads_by_this_thread() - reads);
    ASSERT_LE(cache->used_bytes(), kCacheBytes);
  }
  EXPECT_EQ(edge_reads, 1);
  EXPECT_NE(table.front().block->find<StripMap>({PartKind::map, kNumber}), nullptr);
  EXPECT_NE(keyed.block->cached(), nullptr);
  EXPECT_TRUE(cache->roomy());
}

TEST_F(PagedBlock, ATableThatIsScannedAgainAndAgainTakesTheRoomOfIdleBlocks) {
  constexpr std::uint32_t kRows = 20'000;
  std::vector<Sample> idle;
  while (cache->used_bytes() < kCacheBytes * 3 / 4)
    ASSERT_TRUE(idle.emplace_back(store(plain_columns(kRows))).block->pin()->column(kNumber, RowOrder::stored));
  std::vector<Sample> table;
  while (table.size() * kRows * sizeof(std::uint32_t) < kCacheBytes / 3) table.push_back(store(plain_columns(kRows)));
  std::uint64_t reads = 0;
  for (int scans = 0; scans < 200; ++scans) {
    reads = Block::reads_by_this_thread();
    for (const Sample& sample : table) all_pages(*sample.block, kNumber);
  }
  EXPECT_EQ(Block::reads_by_this_thread(), reads);
}

}  // namespace
}  // namespace th::rows
