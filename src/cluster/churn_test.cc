#include <gmock/gmock.h>

#include "base/log.h"
#include "cluster/testing/test_bed.h"

namespace th::cluster {
namespace {

constexpr std::uint32_t kPartitions = 12;
constexpr std::uint32_t kMostNodes = 9;

// Joins, drains, crashes, cuts and changes of disk in random order, with moves under way. A disk is lost only when the
// cluster is whole, and nothing else happens until it is whole again, since more than that may lose data.
class Churn {
 public:
  explicit Churn(std::uint64_t seed) : bed_(seed) {
    bed_.zones = 1 + seed % 3;
    bed_.gateways = {7};
    bed_.world.limits().absent_after = 3s;
    bed_.world.limits().replace_absent_after = 6s;
    bed_.world.limits().steady_after = 1s;
    bed_.world.limits().moves_per_node = 1 + seed % 4;
  }

  void run() {
    ASSERT_TRUE(bed_.start(nodes_, kPartitions));
    for (int step = 0; step < 25; ++step) {
      ASSERT_NO_FATAL_FAILURE(disturb());
      write(std::to_string(step));
      bed_.world.run_for(bed_.world.random().between(0ms, 5000ms));
    }
    ASSERT_NO_FATAL_FAILURE(heal());
    for (const auto& [group, command] : acknowledged_) {
      for (const NodeId id : bed_.catalog(live_node()).placement[group.value]) {
        const auto machine = std::static_pointer_cast<EchoMachine>(bed_.replicas(id.value).machine(group));
        ASSERT_TRUE(contains(machine->commands, command));
      }
    }
    EXPECT_THAT(bed_.problems(live_node()), testing::IsEmpty());
  }

 private:
  std::uint32_t pick(std::uint32_t count) { return static_cast<std::uint32_t>(bed_.world.random().below(count)); }
  std::uint32_t live_node() { return bed_.leader_of(kCatalogGroup); }

  void disturb() {
    const std::uint32_t id = 1 + pick(nodes_);
    fake::Host& host = bed_.host(id);
    const std::uint32_t kind = pick(10);
    log::info("disturbance {} of node {}", kind, id);
    switch (kind) {
      case 0:
        if (nodes_ < kMostNodes) bed_.boot(++nodes_);
        break;
      case 1:
        if (host.up()) bed_.cluster(id).change(DrainNode{NodeId(1 + pick(nodes_))}, [](const Result<Unheard>&) {});
        break;
      case 2:
        return host.crash();
      case 3:
        return host.power_loss();
      case 4:
        return bed_.world.net().isolate(NodeId(id));
      case 5:
        return bed_.world.net().cut_one_way(NodeId(id), NodeId(1 + id % nodes_));
      case 6:
        return change_disk(id);
      default:
        return revive();
    }
  }

  void change_disk(std::uint32_t id) {
    ASSERT_NO_FATAL_FAILURE(heal());
    bed_.host(id).crash();
    fake::Disk& disk = bed_.host(id).disk();
    disk.restore(std::exchange(old_disks_[id], disk.copy()));
    heal();
  }

  void revive() {
    bed_.world.net().heal();
    for (std::uint32_t id = 1; id <= nodes_; ++id) {
      if (!bed_.host(id).up()) bed_.boot(id);
    }
  }

  void heal() {
    revive();
    ASSERT_TRUE(bed_.settle());
  }

  void write(const Bytes& command) {
    const std::uint32_t id = 1 + pick(nodes_);
    if (!bed_.host(id).up()) return;
    for (PartitionId partition; partition.value < kPartitions; partition = partition.next()) {
      const GroupId group = group_of(partition);
      bed_.cluster(id).proposer().submit({{group, command}}, 2s, [=, this](const auto& outcomes) {
        if (outcomes[0]) acknowledged_.emplace_back(group, command);
      });
    }
  }

  TestBed bed_;
  std::uint32_t nodes_ = 5;
  std::map<std::uint32_t, fake::Disk::Image> old_disks_;  // The first is empty.
  std::vector<std::pair<GroupId, Bytes>> acknowledged_;
};

std::uint64_t setting(const char* name, std::uint64_t otherwise) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? std::stoull(value) : otherwise;
}

TEST(Churn, AlwaysSettlesWithEveryAcknowledgedWrite) {
  const std::uint64_t first = setting("TH_FIRST_SEED", 0);
  for (std::uint64_t seed = first; seed < first + setting("TH_SEEDS", 30); ++seed) {
    SCOPED_TRACE(fmt::format("TH_FIRST_SEED={} TH_SEEDS=1", seed));
    Churn(seed).run();
  }
}

}  // namespace
}  // namespace th::cluster
