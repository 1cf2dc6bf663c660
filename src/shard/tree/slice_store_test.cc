#include "shard/tree/slice_store.h"

#include <gtest/gtest.h>

namespace th::slices {
namespace {

using enum SliceStore::Use;

constexpr std::uint64_t kRoom = 100;  // For about this many entries.
constexpr std::uint64_t kSliceBytes = 100'000;

SliceStore::Key key_of(Family::Account account, std::uint64_t name) {
  return SliceStore::Key::in_tree(Family::id_of(1, account), PartitionId(0), name);
}

void put(SliceStore& store, Family::Account account, std::uint64_t count, SliceStore::Use use) {
  for (std::uint64_t name = 0; name < count; ++name)
    store.put(key_of(account, name), {{Bytes(kSliceBytes, 0)}}, 0, use);
}

std::uint64_t held(SliceStore& store, Family::Account account, std::uint64_t count) {
  std::uint64_t found = 0;
  for (std::uint64_t name = 0; name < count; ++name) found += store.find(key_of(account, name), in_passing) ? 1 : 0;
  return found;
}

TEST(SliceStore, NewQuestionsPushOutNothingThatIsInUse) {
  SliceStore store(kRoom * kSliceBytes);
  put(store, 3, 80, in_passing);
  for (std::uint64_t name = 0; name < 80; ++name) store.find(key_of(3, name), lasting);
  put(store, 1, 100 * kRoom, in_passing);
  EXPECT_EQ(held(store, 3, 80), 80);
  EXPECT_GT(held(store, 1, 100 * kRoom), 15);
}

TEST(SliceStore, APrincipalThatRepeatsItsQuestionsTakesAtMostItsShare) {
  SliceStore store(kRoom * kSliceBytes);
  put(store, 1, 20, lasting);
  put(store, 2, 70, lasting);
  put(store, 3, 100 * kRoom, lasting);
  EXPECT_EQ(held(store, 1, 20), 20);
  EXPECT_NEAR(held(store, 2, 70), 40, 1);
  EXPECT_NEAR(held(store, 3, 100 * kRoom), 40, 1);
}

TEST(SliceStore, ProvenLeavesTakeASixthAtMostThoughThereIsRoom) {
  SliceStore store(kRoom * kSliceBytes);
  put(store, 1, 20, in_passing);
  for (std::uint64_t name = 0; name < 10 * kRoom; ++name) {
    const auto key = SliceStore::Key::in_tree(Family::id_of(1, 1), PartitionId(0), name, {0, 1});
    store.put(key, {{Bytes(kSliceBytes, 0)}}, 0, name % 2 == 1 ? lasting : in_passing);
    store.find(key, lasting);
  }
  EXPECT_EQ(held(store, 1, 20), 20);
  EXPECT_EQ(store.size_bytes() / kSliceBytes, 20 + kRoom / 6);
}

TEST(SliceStore, MostOfWhatHasLongBeenOnTrialGoesThoughThereIsRoom) {
  SliceStore store(kRoom * kSliceBytes);
  put(store, 1, 40, lasting);
  put(store, 2, 40, in_passing);
  for (std::uint64_t age = 0; age < SliceStore::kFleetingAges; ++age) {
    ASSERT_EQ(held(store, 2, 40), 40);
    store.age(0, 0);
  }
  EXPECT_EQ(held(store, 1, 40), 40);
  EXPECT_EQ(held(store, 2, 40), kRoom / 16);
}

TEST(SliceStore, SheetsGoOnceUnusedThoughThereIsRoom) {
  SliceStore store(kRoom * kSliceBytes);
  put(store, 1, 1, lasting);
  const SliceStore::Key used{SliceStore::Kind::stack, 0, 1};
  const SliceStore::Key unused{SliceStore::Kind::stack, 0, 2};
  for (const SliceStore::Key& key : {used, unused}) store.put(key, {{Bytes(kSliceBytes, 0)}}, 0, lasting);
  for (std::uint64_t age = 0; age < 2 * SliceStore::kFleetingAges; ++age) {
    store.age(0, 0);
    ASSERT_TRUE(store.find(used, lasting));
  }
  EXPECT_FALSE(store.find(unused, lasting));
  EXPECT_EQ(held(store, 1, 1), 1);
  EXPECT_LT(store.size_bytes(), 3 * kSliceBytes);
}

}  // namespace
}  // namespace th::slices
