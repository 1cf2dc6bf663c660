// A copy of a cluster leaves the archive of its original alone.

#include "archive/adoption.h"
#include "archive/format.h"
#include "fake/seeds.h"
#include "sim/test_script.h"

namespace th::sim {
namespace {

constexpr std::uint16_t kAskDoubt = 904;

class ArchivedCluster {
 public:
  explicit ArchivedCluster(std::uint64_t seed) : stage_(seed, {.nodes = 3}) {
    EXPECT_TRUE(stage_.set_up());
    start_archive();
    EXPECT_TRUE(archives_a_write());
  }

  void start_archive() { EXPECT_TRUE(stage_.insist({"PUT", "/v1/archive", {}, R"({"destination": "/archive"})"})); }

  void adopt_every_folder() {
    for (const NodeId id : bed_.nodes()) bed_.host(id).crash();
    for (const NodeId id : bed_.nodes()) {
      ASSERT_TRUE(write_sealed(bed_.host(id).disk().files(), archive::kAdoptionMark, 1, ""));
      ASSERT_TRUE(bed_.start(id));
    }
    ASSERT_TRUE(bed_.run_until_healthy(60s));
  }

  // Without `hears_old_disks`, no word on the doubt passes between the new disks and the old.
  void replace_every_disk(bool hears_old_disks) {
    old_disks_ = {bed_.nodes().begin(), bed_.nodes().end()};
    bed_.net().intercept([this, hears_old_disks](const fake::Packet& packet) {
      const bool is_of_old_disk = old_disks_.contains(packet.from) || old_disks_.contains(packet.to);
      return packet.kind() == kAskDoubt && is_of_old_disk && !hears_old_disks ? fake::Verdict::drop
                                                                              : fake::Verdict::deliver;
    });
    for (const NodeId id : bed_.nodes()) {
      bed_.host(id).crash();
      bed_.host(id).disk().wipe();
      old_disks_.erase(id);
      ASSERT_TRUE(bed_.start(id));
      ASSERT_TRUE(bed_.run_until_healthy(120s));
    }
  }

  bool archives_a_write() {
    const Epoch before = archived_until();
    EXPECT_TRUE(stage_.insist(create_table(fmt::format("t{}", ++tables_))));
    bed_.world().run_for(20s);
    return archived_until() != before;
  }

 private:
  Epoch archived_until() {
    FolderStore store(bed_.archive().files());
    const Result<archive::Head> head = archive::read_head(store);
    return head && !head->spans.empty() ? head->spans.back().until.epoch : Epoch();
  }

  Stage stage_;
  Testbed& bed_ = stage_.bed;
  std::set<NodeId> old_disks_;
  int tables_ = 0;
};

TEST(Adoption, NewDisksThatNeverHeardOfItLeaveTheArchiveAlone) {
  for_each_seed(3, [](std::uint64_t seed) {
    ArchivedCluster copy(seed);
    ASSERT_NO_FATAL_FAILURE(copy.adopt_every_folder());
    ASSERT_NO_FATAL_FAILURE(copy.replace_every_disk(/*hears_old_disks=*/false));
    EXPECT_FALSE(copy.archives_a_write());
    copy.start_archive();
    EXPECT_TRUE(copy.archives_a_write());
  });
}

TEST(Adoption, NewDisksOfTheOriginalGoOnWithItsArchive) {
  for_each_seed(3, [](std::uint64_t seed) {
    ArchivedCluster original(seed);
    ASSERT_NO_FATAL_FAILURE(original.replace_every_disk(/*hears_old_disks=*/true));
    EXPECT_TRUE(original.archives_a_write());
  });
}

}  // namespace
}  // namespace th::sim
