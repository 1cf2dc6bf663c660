#include "shard/tree/chain.h"

#include "shard/host/test_host.h"

namespace th::slices {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

std::vector<Chain> chains_of(std::span<const Chain::Filters> lists, const rows::Shape& shape) {
  std::vector<const Chain::Filters*> all;
  for (const Chain::Filters& list : lists) all.push_back(&list);
  return Chain::of(all, shape);
}

BoundFilter random_filter(Host& host) {
  using enum abi::Compare;
  const abi::Compare compare = host.random().one_of({ge, ge, ge, gt, le, lt, eq, ne});
  const auto number = [&](std::int64_t usual) {
    return std::vector{host.random().chance(0.1) ? host.random().one_of({INT64_MIN, INT64_MAX, 1L << 40}) : usual};
  };
  switch (host.below(4)) {
    case 0:
      return {ColumnId(4), compare, number(host.below(44) - 22)};
    case 1:
      return {ColumnId(6), compare, number(host.below(120) - 20)};
    case 2:
      return {ColumnId(7), compare, std::vector{host.random().chance(0.05) ? NAN : double(host.below(40) - 20) / 8}};
    default:
      return {ColumnId(5), compare, std::vector<std::string>{"1"}};
  }
}

TEST(Chain, TheBandsUpToALinkHaveTheRowsThatItPasses) {
  Host host(1);
  host.make_cold();
  const auto layout = host.versions()[0]->find(kTable)->layout;
  BlockRows block(*std::ranges::max_element(layout->segments, {}, &rows::Segment::rows), *layout->shape, 1);
  const std::array<rows::Run, 2> runs{{{0, block.rows() / 3}, {block.rows() / 3, block.rows()}}};
  for (int round = 0; round < 200; ++round) {
    std::vector<Chain::Filters> lists(1 + host.below(100));
    for (Chain::Filters& list : lists) {
      for (std::int64_t count = host.below(4); count > 0; --count) list.push_back(random_filter(host));
    }
    std::set<std::uint32_t> linked;
    for (const Chain& chain : chains_of(lists, *layout->shape)) {
      const Chain::Sorted sorted = chain.sort(block, runs).value();
      for (std::uint32_t bands = 0; const std::uint32_t link : chain.links()) {
        ASSERT_TRUE(linked.insert(link).second);
        ++bands;
        std::vector<std::uint32_t> got;
        for (std::size_t run = 0; run < runs.size(); ++run) {
          const std::span some = sorted.of(run, {0, bands});
          const auto start = got.insert(got.end(), some.begin(), some.end());
          std::sort(start, got.end());
        }
        std::vector<std::uint64_t> none;
        ASSERT_EQ(got, block.select(lists[link], none).value()) << round;
      }
    }
    ASSERT_EQ(linked.size(), lists.size());
  }
}

TEST(Chain, FiltersOnTwoColumnsLeaveTheThresholdsOfEitherTogether) {
  const auto from = [](std::uint32_t column, std::int64_t least) {
    return BoundFilter{ColumnId(column), abi::Compare::ge, std::vector{least}};
  };
  std::vector<Chain::Filters> lists{{}, {from(4, 30), from(6, 30)}, {from(4, 60), from(6, 50)}};
  for (std::int64_t least = 0; least < 100; ++least) lists.insert(lists.end(), {{from(4, least)}, {from(6, least)}});
  std::multiset<std::size_t> lengths;
  for (const Chain& chain : chains_of(lists, *rows::Shapes().get(kTable, schema())))
    lengths.insert(chain.links().size());
  EXPECT_EQ(lengths, (std::multiset<std::size_t>{2, 100, 101}));
}

}  // namespace
}  // namespace th::slices
