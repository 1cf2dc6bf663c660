#include "results/dump.h"

#include <gtest/gtest.h>

#include "base/contains.h"
#include "fake/world.h"
#include "results/erasures.h"

namespace th::results {
namespace {

TEST(Dump, TheKeysOfPastDaysAreInTheSameFilesAsBefore) {
  constexpr std::uint64_t kKeysADay = 2000;
  fake::World world;
  Env& env = world.boot(NodeId(1));
  const Keys keys(result_group(0));
  const auto dump_after = [&](std::uint64_t day) {
    for (std::uint64_t serial = day * kKeysADay; serial < (day + 1) * kKeysADay; ++serial) {
      const KeyRecord record{{Term(1), serial}, Epoch((20'000 + day) * Duration(24h).count() + serial)};
      EXPECT_TRUE(env.key_values.write({{keys.key_record(sha256(encode(serial))), encode(record)}}));
    }
    return write_dump(env, keys, "dumps", std::to_string(day), std::nullopt).value().files;
  };
  dump_after(0);
  std::vector<std::uint64_t> earlier;
  for (const CheckpointFile& file : dump_after(1)) earlier.push_back(file.sum);

  FolderStore store(env.disk);
  std::uint64_t all = 0;
  std::uint64_t stored_anew = 0;
  for (const CheckpointFile& file : dump_after(2)) {
    const std::size_t records = read_dump_file(store, keys, "dumps", file).value().size();
    all += records;
    if (!contains(earlier, file.sum)) stored_anew += records;
  }
  EXPECT_EQ(all, 3 * kKeysADay);
  EXPECT_EQ(stored_anew, kKeysADay);
}

TEST(Dump, AnEraserThatRunsWithinALoadLeavesTheMarksOfTombstonesYetToCome) {
  fake::World world;
  Env& env = world.boot(NodeId(1));
  const Keys keys(result_group(0));
  const Bytes result = keys.result({Term(1), 1});
  const Bytes mark = keys.erasures_begin() + result;
  ASSERT_TRUE(env.disk.make_folder("dumps"));
  const auto file_of = [&](const std::string& name, const Bytes& key) {
    const Bytes bytes = encode(std::pair(key, Bytes()));
    EXPECT_TRUE(env.disk.open("dumps/" + name, FileSystem::Mode::create).value()->write(0, bytes));
    return CheckpointFile{name, bytes.size(), checksum(bytes)};
  };
  const std::vector files{file_of("mark", mark), file_of("tombstone", result)};
  // The load stops between the two, which shows the store as an eraser would find it then.
  ASSERT_TRUE(env.disk.rename("dumps/tombstone", "dumps/later"));
  ASSERT_FALSE(load_dump(env, keys, "dumps", files));
  EXPECT_FALSE(env.key_values.get(mark).value().has_value());
  ASSERT_TRUE(finish_erasures(env.key_values));

  ASSERT_TRUE(env.disk.rename("dumps/later", "dumps/tombstone"));
  ASSERT_TRUE(load_dump(env, keys, "dumps", files));
  EXPECT_TRUE(env.key_values.get(mark).value().has_value());
}

TEST(Dump, APageLooksUpTheOwnersOfPiecesOutsideItsScan) {
  fake::World world;
  Env& env = world.boot(NodeId(1));
  const Keys keys(result_group(0));
  ASSERT_TRUE(env.key_values.write({{keys.result({Term(1), 1}), encode(StoredResult())},
                                    {keys.piece({Term(1), 1}, 0), "owned"},
                                    {keys.piece({Term(1), 2}, 0), "loose"}}));
  const Bytes page = read_dump_page(env, keys, "", Epoch(1)).value().bytes;
  EXPECT_TRUE(page.contains("owned"));
  EXPECT_FALSE(page.contains("loose"));
}

TEST(Dump, ALaterOneHasLittleMoreInNewFilesThanTheNewResults) {
  constexpr std::uint64_t kResultBytes = 500;
  constexpr std::uint64_t kOld = 6000;
  constexpr std::uint64_t kNew = 100;
  constexpr std::uint32_t kGroups = 8;
  fake::World world;
  Env& env = world.boot(NodeId(1));
  std::uint64_t stored_anew_bytes = 0;
  for (std::uint32_t group = 0; group < kGroups; ++group) {
    const Keys keys(result_group(group));
    const auto dump_with = [&](std::uint64_t first, std::uint64_t end) {
      std::vector<KeyValueStore::Change> batch{{keys.progress(), encode(Progress{.index = LogIndex(end)})}};
      for (std::uint64_t serial = first; serial < end; ++serial)
        batch.push_back({keys.result({Term(1), serial}), Bytes(kResultBytes, 'x')});
      EXPECT_TRUE(env.key_values.write(batch));
      return write_dump(env, keys, "dumps", fmt::format("{}-{}", group, end), std::nullopt).value().files;
    };
    std::vector<std::uint64_t> earlier;
    for (const CheckpointFile& file : dump_with(0, kOld)) earlier.push_back(file.sum);
    for (const CheckpointFile& file : dump_with(kOld, kOld + kNew))
      stored_anew_bytes += contains(earlier, file.sum) ? 0 : file.size_bytes;
  }
  EXPECT_GT(stored_anew_bytes, kGroups * kNew * kResultBytes);
  EXPECT_LT(stored_anew_bytes, kGroups * (kNew * kResultBytes + 512_KiB));
}

}  // namespace
}  // namespace th::results
