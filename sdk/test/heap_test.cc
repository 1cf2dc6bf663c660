#include "tallyhost/detail/heap.h"

#include <gtest/gtest.h>

#include <random>
#include <span>
#include <vector>

namespace tallyhost::detail {
namespace {

TEST(Heap, GivesAlignedRoomOfItsOwnInTheFirstBlockAndBeyond) {
  std::mt19937 random(1);
  std::vector<std::span<char>> rooms;
  for (int i = 0; i < 1000; ++i) {
    const std::size_t size_bytes = random() % 500;
    const std::size_t alignment = std::size_t{1} << random() % 8;
    rooms.emplace_back(static_cast<char*>(allocate(size_bytes, alignment)), size_bytes);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(rooms.back().data()) % alignment, 0);
    std::ranges::fill(rooms.back(), static_cast<char>(i));
  }
  EXPECT_GT(first_block.used_bytes, first_block.bytes.size() - 500);
  for (std::size_t i = 0; i < rooms.size(); ++i) {
    EXPECT_EQ(std::ranges::count(rooms[i], static_cast<char>(i)), rooms[i].size());
    release(rooms[i].data());
  }
}

}  // namespace
}  // namespace tallyhost::detail
