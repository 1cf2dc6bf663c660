// The menu and the keeper of stored sums, on whole nodes.

#include <numeric>
#include <set>

#include "replica/groups.h"
#include "shard/sums/menu_protocol.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

class StoredSums : public Script {
 protected:
  static constexpr std::int64_t kPersonal = -0x4142434445464748;  // A filter's value.
  static constexpr int kRowsOfAnAccount = 24;

  void SetUp() override {
    world.limits().block_rows = 8;
    world.limits().memory_table_rows = 4;
    world.limits().compare_reuse_one_in = 1;
    Script::SetUp();
    std::vector<std::int64_t> accounts(Stage::kAccounts);
    std::iota(accounts.begin(), accounts.end(), 0);
    for (int row = 0; row < kRowsOfAnAccount; ++row) {
      stage.writers.insert(accounts);
      ASSERT_TRUE(stage.finish_writes());
    }
    world.run_for(30s);
  }

  double total(std::string_view metric, const std::vector<NodeId>& nodes) {
    const std::string label = fmt::format("\ntallyhost_{} ", metric);
    double sum = 0;
    for (const NodeId node : nodes) {
      const Reply reply = bed.node(node) != nullptr ? bed.fetch(node, get("/metrics")) : std::nullopt;
      if (reply) sum += std::stod(reply->body.substr(reply->body.find(label) + label.size()));
    }
    return sum;
  }
  double total(std::string_view metric) { return total(metric, bed.nodes()); }

  // The answer is checked either way.
  bool is_served_from_sums(std::int64_t least_amount = kPersonal) {
    const double before = total("shard_rows_total");
    EXPECT_THAT(call({.least_amount = least_amount}), HasStatus(200));
    return total("shard_rows_total") - before < Stage::kAccounts * kRowsOfAnAccount / 3.0;
  }

  void ask_until_all_have_sums(std::int64_t least_amount = kPersonal) {
    for (int times = 0; times < 3; ++times) std::ignore = is_served_from_sums(least_amount);
    world.run_for(15s);
    ASSERT_TRUE(is_served_from_sums(least_amount));
    ASSERT_EQ(total("sums_cold_replicas"), 0);
  }

  std::vector<NodeId> holders_of_the_value() {
    std::vector<NodeId> holders = bed.nodes();
    std::erase_if(holders, [&](NodeId node) {
      fake::Disk& disk = bed.host(node).disk();
      return std::ranges::none_of(disk.paths(), [&](const std::string& path) {
        return read_file(disk.files(), path).value_or("").contains(encode(kPersonal));
      });
    });
    return holders;
  }

  std::vector<NodeId> hosts() {
    std::set<NodeId> nodes;
    for (std::uint32_t partition = 0; partition < kShape.partitions; ++partition) {
      for (const NodeId node : bed.voters(group_of(PartitionId(partition)))) nodes.insert(node);
    }
    EXPECT_GE(nodes.size(), kShape.nodes - kShape.gateways);
    return {nodes.begin(), nodes.end()};
  }

  void restart_all() {
    for (const NodeId node : bed.nodes()) bed.host(node).crash();
    for (const NodeId node : bed.nodes()) ASSERT_TRUE(bed.start(node));
    ASSERT_TRUE(bed.run_until_healthy(1min));
  }
};

TEST_P(StoredSums, AQuestionGetsThemOnlyOnceItRepeats) {
  EXPECT_FALSE(is_served_from_sums());
  world.run_for(1min);
  EXPECT_EQ(total("sums_menu_items"), 0);
  EXPECT_FALSE(is_served_from_sums());
  world.run_for(2s);
  EXPECT_EQ(total("sums_menu_items"), kShape.nodes);
  EXPECT_TRUE(is_served_from_sums());
}

TEST_P(StoredSums, ARestartOfAllNodesMakesNoneAgain) {
  ask_until_all_have_sums();
  const double bytes = total("sums_file_bytes");
  restart_all();
  world.run_for(15s);
  EXPECT_TRUE(is_served_from_sums());
  EXPECT_NEAR(total("sums_file_bytes"), bytes, bytes / 100);
  EXPECT_LT(total("sums_blocks_made_total"), 3 * kShape.partitions);  // Leaders make those of small blocks in memory.
}

TEST_P(StoredSums, AFullNodeDeletesThemThoughItsReplicasHaveNotCaughtUp) {
  ask_until_all_have_sums();
  const NodeId node = bed.leader(kGroup);
  fake::Disk& disk = bed.host(node).disk();
  const auto has_sums = [&] {
    return std::ranges::any_of(disk.paths(), [](const std::string& path) { return path.starts_with("sums/"); });
  };
  ASSERT_TRUE(has_sums());
  bed.host(node).crash();
  disk.set_free_bytes(world.limits().disk_reserve_bytes / 2);
  net.isolate(node);
  ASSERT_TRUE(bed.start(node));
  EXPECT_TRUE(world.run_until([&] { return !has_sums(); }, 30s));
}

TEST_P(StoredSums, ADeciderWithoutAMenuGoesOnFromThatOfTheOthers) {
  ask_until_all_have_sums();
  const NodeId next = bed.voters(kCatalogGroup)[1];
  drop("fetches", [next](const fake::Packet& it) { return it.from == next && is<sums::FetchMenu>(it); });
  bed.host(next).crash();
  ASSERT_TRUE(bed.host(next).disk().files().remove("menu"));
  ASSERT_TRUE(bed.start(next));
  ASSERT_TRUE(bed.run_until_healthy(2min));
  move_leader(kCatalogGroup, next);
  world.run_for(15s);
  ASSERT_EQ(total("sums_menu_items"), kShape.nodes - 1);
  lift("fetches");
  world.run_for(15s);
  EXPECT_EQ(total("sums_menu_items"), kShape.nodes);
  EXPECT_TRUE(is_served_from_sums());
}

TEST_P(StoredSums, AHostThatIsCutOffFromTheDeciderGetsTheMenu) {
  const NodeId decider = bed.leader(kCatalogGroup);
  const std::vector<NodeId> voters = bed.voters(kCatalogGroup);
  const NodeId host = *std::ranges::find_if(
      bed.nodes(), [&](NodeId node) { return !is_gateway(node) && !std::ranges::count(voters, node); });
  net.cut(decider, host);
  for (int times = 0; times < 3; ++times) ASSERT_THAT(call({.least_amount = kPersonal}), HasStatus(200));
  world.run_for(15s);
  EXPECT_EQ(total("sums_menu_items", {host}), 1);
}

TEST_P(StoredSums, APurgeTakesAFiltersValueOffAllDisksForGoodAndKeepsTheSums) {
  ask_until_all_have_sums();
  ASSERT_EQ(holders_of_the_value(), hosts());

  // The menu changes while only one node has purged.
  constexpr std::uint16_t kPurgeFiles = 811;
  const NodeId first = bed.leader(kGroup);
  hold("purges", [first](const fake::Packet& it) { return it.kind() == kPurgeFiles && it.to != first; });
  auto purged = std::make_shared<std::optional<Reply>>();
  bed.send(kGateway, purge_table(), 10min, [purged](const Reply& reply) { *purged = reply; });
  world.run_for(20s);
  ask_until_all_have_sums(1);
  lift("purges");
  net.release();
  ASSERT_THAT(await(purged), HasStatus(200));
  EXPECT_THAT(holders_of_the_value(), testing::IsEmpty());

  ASSERT_TRUE(bed.start(bed.add_node()));
  ASSERT_TRUE(bed.run_until_healthy(5min));
  ask_until_all_have_sums(2);
  EXPECT_THAT(holders_of_the_value(), testing::IsEmpty());

  // A caller brings it back.
  EXPECT_TRUE(is_served_from_sums());
  world.run_for(15s);
  EXPECT_EQ(holders_of_the_value(), hosts());
}

TEST_P(StoredSums, AFiltersValueStaysOnTheDisksOnlyWhileItIsAskedFor) {
  constexpr Duration kInterval = 1min;
  world.limits().scrub_interval = kInterval;
  ask_until_all_have_sums();
  for (int step = 0; step < 8; ++step) {
    ASSERT_THAT(holders_of_the_value(), testing::AllOf(testing::Not(testing::IsEmpty()), hosts()));
    EXPECT_TRUE(is_served_from_sums());
    world.run_for(kInterval / 2);
  }
  world.run_for(kInterval * 5 / 2);
  EXPECT_THAT(holders_of_the_value(), testing::IsEmpty());
  EXPECT_TRUE(is_served_from_sums());
}

TEST_P(StoredSums, TheyGiveWayOnAFullDiskAndComeBack) {
  ask_until_all_have_sums();
  const NodeId host = bed.leader(kGroup);
  bed.host(host).disk().set_free_bytes(world.limits().disk_reserve_bytes / 4 * 5);
  world.run_for(15s);
  EXPECT_THAT(bed.host(host).disk().paths("sums/"), testing::IsEmpty());
  EXPECT_THAT(call({.least_amount = kPersonal}), HasStatus(200));
  bed.host(host).disk().set_free_bytes(std::nullopt);
  ask_until_all_have_sums();
}

TEST_P(StoredSums, TheyGoWhenTheLimitIsZero) {
  const auto has_files = [&](NodeId node) { return !bed.host(node).disk().paths("sums/").empty(); };
  ask_until_all_have_sums();
  ASSERT_TRUE(std::ranges::any_of(bed.nodes(), has_files));
  world.limits().partial_cache_bytes = 0;
  restart_all();
  world.run_for(15s);
  EXPECT_TRUE(std::ranges::none_of(bed.nodes(), has_files));
}

TEST_P(StoredSums, TheCachesOf080GoAtTheStart) {
  const NodeId host = bed.leader(kGroup);
  bed.host(host).crash();
  FileSystem& disk = bed.host(host).disk().files();
  const std::string slices = replica::folder_of(kGroup) + "/1.slices.derived";
  ASSERT_TRUE(write_file(disk, slices, "keys") && write_file(disk, "cluster/habits", "filters"));
  ASSERT_TRUE(bed.start(host) && bed.run_until_healthy(2min));
  EXPECT_FALSE(read_file(disk, slices) || read_file(disk, "cluster/habits"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoredSums, testing::Values(1, 2));

}  // namespace
}  // namespace th::sim
