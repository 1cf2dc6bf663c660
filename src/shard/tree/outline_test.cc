#include "shard/tree/outline.h"

#include "shard/host/test_host.h"

namespace th::slices {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

void list_blocks(const Outline& outline, const Outline::Part& part, std::vector<std::uint32_t>& blocks) {
  if (part.is_block()) blocks.push_back(part.segment);
  for (const std::uint32_t child : part.children) list_blocks(outline, outline.parts()[child], blocks);
}

TEST(Outline, CoversEachBlockOfAWindowOnceWithFewPartsThatOutliveWrites) {
  Host host(1);
  Limits& limits = host.world().limits();
  limits.slice_rows = limits.block_rows = limits.memory_table_rows = 32;
  for (int i = 0; i < 5 * kSpan; ++i) host.insert(0);
  const auto layout_now = [&] { return host.versions()[0]->find(kTable)->layout; };
  const auto layout = layout_now();
  const Outline outline(layout, Sizes(limits), nullptr);
  std::size_t parts = 0;
  std::size_t all_blocks = 0;
  for (int step = 0; step < 200; ++step) {
    const Range window{host.below(host.clock() / 2), host.clock() - host.below(host.clock() / 2)};
    const Outline::Cover cover = outline.cover(window);
    std::vector<std::uint32_t> blocks;
    for (const Outline::Part* part : cover.inside) {
      EXPECT_TRUE(window.contains(part->orders));
      list_blocks(outline, *part, blocks);
    }
    for (const Outline::Part* part : cover.cut) blocks.push_back(part->segment);
    std::vector<std::uint32_t> expected;
    for (std::uint32_t at = 0; at < layout->segments.size(); ++at) {
      if (layout->segments[at].order.overlaps(window)) expected.push_back(at);
    }
    std::ranges::sort(blocks);
    ASSERT_EQ(blocks, expected);
    parts += cover.inside.size() + cover.cut.size();
    all_blocks += blocks.size();
  }
  EXPECT_LT(parts, all_blocks / 2);

  for (int i = 0; i < 200; ++i) host.insert(0);
  for (int id = 3 * kSpan; id < 3 * kSpan + 20; ++id) host.erase(id);
  const Outline later(layout_now(), Sizes(limits), &outline);
  const auto changed = std::ranges::count_if(outline.parts(), [&](const Outline::Part& old) {
    return std::ranges::none_of(later.parts(),
                                [&](const auto& part) { return part.name == old.name && part.stamp == old.stamp; });
  });
  EXPECT_GT(changed, 0);
  EXPECT_LT(changed, 15);
}

TEST(Outline, GroupsBlocksThatCameInAnyOrderOfTime) {
  Host host(1);
  Limits& limits = host.world().limits();
  limits.slice_rows = limits.block_rows = limits.memory_table_rows = 32;
  for (int i = 0; i < 10 * kSpan; ++i) host.insert(0);
  const auto usual = host.versions()[0]->find(kTable)->layout;
  std::vector<rows::Segment> segments = usual->segments;
  for (std::size_t at = 1; at < segments.size(); ++at) std::swap(segments[at], segments[host.random().below(at + 1)]);
  segments[0].order.min = 0;
  segments[0].order.max = host.clock();
  const Outline outline(std::make_shared<const rows::Layout>(usual->shape, segments), Sizes(limits), nullptr);
  const Outline::Cover cover = outline.cover({kSpan, host.clock() - kSpan});
  EXPECT_LT(cover.inside.size() + cover.cut.size(), segments.size() / 5);
}

TEST(Outline, GroupsTheSmallBlocksThatLieBetweenFullOnes) {
  Host host(1);
  Limits& limits = host.world().limits();
  limits.block_rows = limits.memory_table_rows = 32;
  for (int i = 0; i < 5 * kSpan; ++i) host.insert(0);
  const auto usual = host.versions()[0]->find(kTable)->layout;
  const auto layout = std::make_shared<rows::Layout>(usual->shape, usual->segments);
  for (std::int64_t order = 0; rows::Segment & segment : layout->segments) {
    segment.rows = order % 64 == 0 ? 32 : 1;
    segment.order = {order, order + segment.rows - 1};
    order += 32;
  }
  layout->segments.resize(layout->segments.size() / 2 * 2);
  const Outline outline(layout, Sizes(limits), nullptr);
  const Outline::Cover cover = outline.cover(Range::all());
  EXPECT_EQ(cover.cut.size(), 1);
  EXPECT_LT(cover.inside.size(), layout->segments.size() / 5);
}

TEST(Outline, IsMadeOnceThoughOrdersOfTwoLayoutsTakeTurns) {
  Host host(1);
  const auto first = host.versions()[0]->find(kTable)->layout;
  const auto second = std::make_shared<const rows::Layout>(first->shape, first->segments);
  const Sizes sizes(host.world().limits());
  Outlines outlines;
  const auto outline = outlines.of(PartitionId(0), first, sizes);
  EXPECT_NE(outlines.of(PartitionId(0), second, sizes), outline);
  EXPECT_EQ(outlines.of(PartitionId(0), first, sizes), outline);
}

TEST(Outline, AVeryLargePartitionHasNoLeaves) {
  Host host(1);
  Limits& limits = host.world().limits();
  limits.slice_rows = limits.block_rows = limits.memory_table_rows = 32;
  for (int i = 0; i < kSpan; ++i) host.insert(0);
  const auto layout = host.versions()[0]->find(kTable)->layout;
  Sizes sizes(limits);
  for (const bool is_large : {false, true}) {
    sizes.leafless = static_cast<double>(layout->live_rows) - (is_large ? 1 : 0);
    const Outline outline(layout, sizes, nullptr);
    const Outline::Part& block = outline.parts()[0];
    EXPECT_EQ(outline.leaves(block).empty(), is_large);
    EXPECT_EQ(outline.leaf_rows(block) == block.rows, is_large);
  }
}

}  // namespace
}  // namespace th::slices
