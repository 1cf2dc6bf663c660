#include "shard/sums/changes.h"

#include <gtest/gtest.h>

#include <map>

#include "fake/world.h"
#include "rows/block/block_cache.h"
#include "rows/table/table.h"
#include "rows/version/merge_policy.h"
#include "sandbox/chunk_source.h"
#include "shard/sums/edges.h"

namespace th::sums {
namespace {

using rows::Range;

constexpr ColumnId kKey{1};
constexpr ColumnId kTime{2};
constexpr ColumnId kAmount{3};
constexpr ColumnId kName{4};
constexpr Edges::Tag kAdded = 0;
constexpr Edges::Tag kRemoved = 1;

struct Row {
  std::int64_t time = 0;
  std::optional<std::int64_t> amount;
  std::string name;
};
// How often each pair of an amount and a name is there.
using Counts = std::map<std::pair<std::int64_t, std::string>, std::int64_t>;

// A table beside a plain map of its rows. Its blocks are in files of the fake disk, whose reads often miss.
class Ledger {
 public:
  Ledger(std::uint64_t seed, std::uint32_t block_rows, std::uint64_t cache_bytes)
      : random_(seed),
        home_(std::make_shared<rows::BlockHome>(env_, "t",
                                                std::make_shared<rows::BlockCache>(cache_bytes, env_.metrics))) {
    world_.limits().block_rows = block_rows;
    EXPECT_TRUE(env_.disk.make_folder("t"));
  }

  const rows::TableVersion& version() const { return table_.version(); }
  fake::Random& random() { return random_; }
  std::int64_t below(std::int64_t bound) { return static_cast<std::int64_t>(random_.below(bound)); }
  std::int64_t now() const { return next_key_ / 2; }
  const std::map<std::int64_t, Row>& model() const { return model_; }

  void append(std::int64_t count) {
    for (; count > 0; --count) put(next_key_++, random_.chance(0.02) ? below(now() + 1) : now());
  }
  void correct(std::int64_t count) {
    std::map<std::int64_t, std::int64_t> times;
    for (; count > 0; --count) {
      if (const auto old = model_.lower_bound(below(next_key_)); old != model_.end())
        times[old->first] = old->second.time;
    }
    std::vector<std::int64_t> keys;
    for (const auto [key, time] : times) keys.push_back(key);
    EXPECT_EQ(table_.erase(keys, {}), keys.size());
    for (const auto [key, time] : times) put(key, time);
  }
  void expire(std::int64_t before) {
    EXPECT_EQ(table_.expire(before), std::erase_if(model_, [&](const auto& row) { return row.second.time < before; }));
  }
  void compact(rows::Effort effort) {
    table_.seal();
    while (const auto plan = choose_merge(*version().layout, effort, env_.limits.block_rows))
      EXPECT_TRUE(table_.install(merge_segments(*plan, home_).value()));
    for (const rows::Segment& segment : version().layout->segments) {
      const auto image = segment.block->image();
      if (!image) continue;
      EXPECT_TRUE(write_file(env_.disk, fmt::format("t/{}", ++files_), *image));
      segment.block->moved_to_file(std::to_string(files_));
    }
  }

 private:
  void put(std::int64_t key, std::int64_t time) {
    Row& row = model_[key] = {time, below(1000), fmt::format("name {}", below(names_))};
    if (random_.chance(0.1)) row.amount.reset();
    table_.add_new(std::array<Value, 4>{key, time, row.amount ? Value(*row.amount) : Value(), row.name});
  }

  fake::Random random_;
  const std::int64_t names_ = random_.chance(0.5) ? 5 : 600;
  fake::World world_;
  Env& env_ = world_.boot(NodeId(1));
  std::shared_ptr<const rows::BlockHome> home_;
  rows::Table table_{home_,
                     rows::Shapes().get(TableId(1), {.columns = {{kKey, "key"},
                                                                 {kTime, "time"},
                                                                 {.id = kAmount, .name = "amount", .nullable = true},
                                                                 {kName, "name", ColumnType::string}},
                                                     .partition_by = kKey,
                                                     .order_by = kTime,
                                                     .primary_key = {kKey}})};
  std::map<std::int64_t, Row> model_;
  std::int64_t next_key_ = 0;
  int files_ = 0;
};

Counts expected(const std::map<std::int64_t, Row>& model, Range window, std::int64_t least_amount) {
  Counts counts;
  for (const auto& [key, row] : model) {
    if (window.contains(row.time) && row.amount >= least_amount) ++counts[{*row.amount, row.name}];
  }
  return counts;
}

Counts drain(Edges& edges) {
  Counts counts;
  ChunkSource source(edges);
  std::array<CellColumn, 2> cells;
  while (source.next_partition().value()) {
    while (const std::uint32_t count = source.next_columns(0, cells).value()) {
      for (std::uint32_t row = 0; row < count; ++row) {
        const std::uint32_t* bounds = cells[1].bounds + static_cast<const std::uint16_t*>(cells[1].values)[row];
        const std::string name(cells[1].text + bounds[0], bounds[1] - bounds[0]);
        counts[{static_cast<const std::int64_t*>(cells[0].values)[row], name}] += edges.tag() == kAdded ? 1 : -1;
      }
    }
  }
  std::erase_if(counts, [](const auto& count) { return count.second == 0; });
  return counts;
}

// As a reader of sums does: the inner rows count whatever their times are.
void add_window(Edges& edges, Edges::Tag tag, const rows::Block& block, const Delta::Term& term, Range window) {
  const auto [inner, outer] = edges.locate(block, window).value();
  edges.add(tag, block, term.rows & rows::Run{outer.begin, inner.begin}, window, term.dead);
  edges.add(tag, block, term.rows & inner, Range::all(), term.dead);
  edges.add(tag, block, term.rows & rows::Run{inner.end, outer.end}, window, term.dead);
}

constexpr std::array kColumns{kAmount, kName};

Counts ask(Changes& changes, const rows::TableVersion& version, Range window, std::int64_t least_amount) {
  const ScanSpec input{TableId(1), {kAmount, kName}, {{kAmount, abi::Compare::ge, std::vector{least_amount}}}};
  constexpr int kLastAttempt = 4;
  for (int attempt = 0; attempt <= kLastAttempt; ++attempt) {
    rows::Misses misses;
    if (attempt == kLastAttempt) misses.be_patient();
    const auto delta = changes.at(version, kColumns, &misses).value();
    if (!delta) continue;
    Edges edges(input, misses);
    EXPECT_TRUE(edges.enter(version));
    for (std::size_t at = 0; const rows::Segment& segment : version.layout->segments)
      add_window(edges, kAdded, *segment.block, delta->term(*version.layout, at++), window);
    for (const auto& block : delta->removed())
      add_window(edges, kRemoved, *block, {.rows = {0, block->summary().rows}}, window);
    edges.add_memory(kAdded, version, window);
    EXPECT_TRUE(edges.fetch());
    if (misses.empty()) return drain(edges);
  }
  ADD_FAILURE() << "the reads keep missing";
  return {};
}

TEST(Changes, TermsLessTheRemovedRowsAreTheLiveRowsOfAnyVersion) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    const std::int64_t block_rows = std::array{16, 256, 2048, 2048, 256, 12288}[seed % 6];
    Ledger ledger(seed, block_rows, seed < 6 ? 64_MiB : 16_KiB);
    Changes changes;
    std::pair earlier(ledger.version(), ledger.model());
    for (int step = 0; step < (block_rows > 2048 ? 15 : 50); ++step) {
      const auto chance = [&](double share) { return ledger.random().chance(share); };
      ledger.append(1 + ledger.below(block_rows / 4));
      if (chance(0.6)) ledger.compact(chance(0.1) ? rows::Effort::purge : rows::Effort::thrifty);
      if (chance(0.8)) ledger.correct(1 + ledger.below(chance(0.1) ? block_rows : 4));
      if (chance(0.15)) ledger.expire(ledger.below(ledger.now() / 3 + 1));
      if (chance(0.3)) ASSERT_TRUE(changes.at(ledger.version(), std::span(kColumns).first(1 + step % 2), nullptr));
      const std::int64_t from = ledger.below(ledger.now() + 1) - 10;
      const Range window = chance(0.2) ? Range::all() : Range{from, from + ledger.below(ledger.now() + 1)};
      const std::int64_t least = chance(0.5) ? 0 : ledger.below(1000);
      ASSERT_EQ(ask(changes, ledger.version(), window, least), expected(ledger.model(), window, least)) << step;
      ASSERT_EQ(ask(changes, earlier.first, window, least), expected(earlier.second, window, least)) << step;
      if (chance(0.4)) earlier = {ledger.version(), ledger.model()};
    }
  }
}

class ChangesTest : public testing::Test {
 protected:
  ChangesTest() {
    for (int batch = 0; batch < 40; ++batch) {
      ledger.append(1024);
      ledger.compact(rows::Effort::tidy);
    }
  }
  std::shared_ptr<const Delta> delta() { return changes.at(ledger.version(), kColumns, nullptr).value(); }

  Ledger ledger{1, 4096, 64_MiB};
  Changes changes;
};

TEST_F(ChangesTest, NewRowsCostNothingAndACorrectionLeavesTheLargeBlockAlone) {
  ledger.correct(200);
  const auto before = delta();
  ledger.append(10);
  EXPECT_EQ(delta(), before);
  ledger.correct(3);
  const auto after = delta();
  ASSERT_EQ(after->removed().size(), 2);
  EXPECT_EQ(after->removed()[0], before->removed()[0]);
  EXPECT_LE(after->removed()[1]->summary().rows, 3);
}

TEST_F(ChangesTest, ExpiredRowsAreCutOffAndNotCopied) {
  ledger.expire(3000);
  const auto cut = delta();
  EXPECT_TRUE(std::ranges::any_of(cut->odd_terms(), [](const Delta::Term& term) { return term.rows.begin > 0; }));
  for (const auto& block : cut->removed()) EXPECT_LT(block->summary().rows, 64);
}

TEST_F(ChangesTest, APurgeLeavesNoCopy) {
  ledger.correct(200);
  const std::weak_ptr<const rows::Block> copies = delta()->removed()[0];
  ledger.compact(rows::Effort::purge);
  EXPECT_TRUE(delta()->removed().empty());
  EXPECT_TRUE(copies.expired());
}

}  // namespace
}  // namespace th::sums
