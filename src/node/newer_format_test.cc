// What a later release wrote stops the node with a clear error, and is never set aside or replaced as damage.
// The header of the log has its own test in wal/.

#include <gmock/gmock.h>

#include "base/stored.h"
#include "fake/world.h"
#include "node/node.h"
#include "partition/write_memory.h"
#include "replica/records.h"
#include "results/records.h"
#include "rows/block/block_cache.h"
#include "wal/wal.h"

namespace th {
namespace {

using testing::HasSubstr;

// It has more fields than any struct of this release, so it does not decode as one.
struct Newer {
  std::uint32_t format = 2;
  Bytes second = "a", third = "b", fourth = "c", fifth = "d";
};

constexpr Member kSelf{NodeId(1), Incarnation(1)};
constexpr GroupId kPartition = group_of(PartitionId(0));

class NewerFormat : public testing::Test {
 protected:
  void log(const Bytes& record) {
    if (wal_ == nullptr) {
      wal_ = &host_.keep(Wal::open(env_, [](WalPosition, std::string_view) {}).value());
      wal_->append(encode(replica::Record(replica::NodeRecord{.incarnation = kSelf.incarnation})));
    }
    wal_->append(record);
    world_.await<bool>([&](auto done) { wal_->sync([done]() mutable { done(true); }); });
  }

  // Gives the node a group, whose checkpoint has one file.
  void store(GroupId group, const Bytes& meta, const Bytes& content = "kept") {
    const std::string folder = fmt::format("groups/{}", group);
    ASSERT_TRUE(env_.disk.make_folder(folder));
    keep(folder + "/file", content);
    const replica::Base base{{Term(1), LogIndex(1)},
                             {LogIndex(1), {.voters = {kSelf}}},
                             {LogIndex(1), {{"file", content.size(), checksum(content)}}, meta}};
    log(encode(replica::Record(replica::BaseRecord{group, {.term = Term(1)}, base})));
  }

  void store_empty(GroupId group) {
    const replica::Base base{{Term(1), LogIndex(1)}, {LogIndex(1), {.voters = {kSelf}}}, {LogIndex(1)}};
    log(encode(replica::Record(replica::BaseRecord{group, {.term = Term(1)}, base})));
  }

  void keep(const std::string& path, const Bytes& content) {
    ASSERT_TRUE(write_file(env_.disk, path, content));
    kept_[path] = content;
  }

  // Twice, since a first start that had moved anything away would let the second through.
  void expect_refusal(std::string_view words) {
    for (int start = 0; start < 2; ++start) {
      host_.crash();
      auto node = Node::open(host_.boot(), {});
      if (node) host_.keep(std::exchange(*node, nullptr));
      ASSERT_TRUE(!node || world_.run_until([&] { return host_.halted().has_value(); }));
      const Error error = node ? host_.halted().value_or(Error()) : node.error();
      EXPECT_EQ(error.reason, kNewerFormat);
      EXPECT_THAT(error.detail, HasSubstr(words));
    }
    host_.crash();
    FileSystem& disk = host_.boot().disk;
    for (const auto& [path, content] : kept_) EXPECT_EQ(read_file(disk, path).value_or("gone"), content);
    EXPECT_THAT(disk.list("").value(), testing::Each(testing::AnyOf("cluster", "groups", "log")));
  }

  fake::World world_;
  fake::Host& host_ = world_.host(kSelf.node);
  Env& env_ = host_.boot();
  Wal* wal_ = nullptr;
  std::map<std::string, Bytes> kept_;
};

TEST_F(NewerFormat, OfTheRecordsInTheLog) {
  log(encode(replica::Record(replica::NodeRecord{replica::kRecordFormat + 1, kSelf.incarnation})));
  expect_refusal("newer release");
}

TEST_F(NewerFormat, AnUnknownKindOfRecord) {
  log(encode(std::pair(99U, Newer())));
  expect_refusal("newer release");
}

TEST_F(NewerFormat, OfTheCatalogsCheckpoint) {
  store(kCatalogGroup, "", encode(Newer{9}));
  expect_refusal("the catalog has format 9, and this release reads up to 8");
}

TEST_F(NewerFormat, OfAManifest) {
  store(kPartition, encode(Newer{6}));
  expect_refusal("has format 6");
}

TEST_F(NewerFormat, OfACheckpointOfResults) {
  store(result_group(0), encode(Newer{6}));
  expect_refusal("has format 6");
}

TEST_F(NewerFormat, OfTheResultStore) {
  store_empty(result_group(0));
  ASSERT_TRUE(env_.key_values.write({{results::Keys(result_group(0)).origin(), encode(6U)}}));
  ASSERT_TRUE(env_.key_values.flush());
  expect_refusal("has format 6");
}

class NewerEntry : public NewerFormat, public testing::WithParamInterface<std::uint32_t> {};

TEST_P(NewerEntry, StopsTheNode) {
  const GroupId group(GetParam());
  store_empty(group);
  const Bytes command = encode(std::pair(99U, Newer()));
  log(encode(replica::Record(replica::EntryRecord{group, LogIndex(2), 0, {Term(1), false, command}})));
  expect_refusal("newer release");
}

INSTANTIATE_TEST_SUITE_P(EachKindOfGroup, NewerEntry,
                         testing::Values(kCatalogGroup.value, result_group(0).value, kPartition.value));

class NewerCopy : public NewerFormat, public testing::WithParamInterface<const char*> {};

TEST_P(NewerCopy, IsRefused) {
  ASSERT_TRUE(env_.disk.make_folder("cluster"));
  ASSERT_TRUE(write_sealed(env_.disk, GetParam(), 99, encode(Newer())));
  kept_[GetParam()] = read_file(env_.disk, GetParam()).value();
  expect_refusal("has format 99");
}

INSTANTIATE_TEST_SUITE_P(OfTheCatalog, NewerCopy, testing::Values("cluster/catalog", "cluster/genesis"));

TEST_F(NewerFormat, ABlockFailsItsReaderAndIsNotReportedAsDamage) {
  const Bytes bytes = "THBK" + encode(Newer());
  ASSERT_TRUE(env_.disk.make_folder("groups"));
  keep("groups/block", bytes);
  const auto home = std::make_shared<const rows::BlockHome>(
      rows::BlockHome{env_, "groups", std::make_shared<rows::BlockCache>(1_MiB, env_.metrics),
                      [](const Error& cause) { ADD_FAILURE() << cause.detail; }});
  rows::Shapes shapes;
  const rows::BlockSummary summary{.rows = 1,
                                   .columns = 5,
                                   .size_bytes = bytes.size(),
                                   .sum = checksum(bytes),
                                   .head_bytes = static_cast<std::uint32_t>(bytes.size()),
                                   .head_sum = checksum(bytes)};
  const auto block = std::make_shared<const rows::Block>(home, WriteMemory::shape(shapes), summary, "block");
  const Error error = block->read_column(0, ColumnType::int64).error();
  EXPECT_EQ(error.reason, kNewerFormat);
  EXPECT_THAT(error.detail, HasSubstr("has format 2"));
}

}  // namespace
}  // namespace th
