#include "shard/tree/sheet_sum.h"

#include "shard/host/test_host.h"

namespace th::slices {
namespace {

using namespace rig::shard;  // NOLINT(google-build-using-namespace)

// After a start, a string gets its code only when a block with it is decoded. Among several workers, one order may both
// cause that and find the sheet sorted by that column. Here that order sorts it, in place of an outdated block.
TEST(SheetSum, FindsAStringThatGetsItsCodeWhileTheSheetIsMade) {
  constexpr std::uint64_t kLabelled = 9;
  Host host(1);
  host.world().limits().slice_rows = 16384;
  host.expire(kSpan);
  for (std::uint64_t row = 0; row < kSpan; ++row)
    host.insert_labelled(host.clock(), row / kLabelled == 100 ? "rare" : "usual");
  const Job job = Host::job_for(0, R"("k":2,"label":"rare")");
  const Instant now = host.env().loop.now();
  Shelf shelf(host.env());
  const rows::Shape& shape = *host.versions()[0]->find(kTable)->layout->shape;
  const std::shared_ptr<Family> family = shelf.families.question_of(*program(), job, shape, now, 1min).value().family;

  for (int start = 0; start < 2; ++start) {
    PartitionStore store(host.env());
    std::deque<rig::Replica> replicas = host.reopen_in(store);
    std::vector<Moment::Member> members;
    for (rig::Replica& replica : replicas) {
      const auto version = replica.partition().version();
      members.push_back({PartitionId(members.size()), version, version->find(kTable)});
    }
    const auto timeline = std::make_shared<Timeline>(1, members);
    const Scope scope{timeline, timeline->catch_up(members, family->columns(), now)};
    shelf.store.drop_if([](const SliceStore::Key& key) { return key.kind == SliceStore::Kind::stack; });
    std::vector<double> read_rows;
    for (int order = 0; order < 16; ++order) {
      Work work(shelf, *program(), job, now + 1min, rows::Caching::on);
      Terms terms;
      if (!SheetSum(work, *family, scope).add({kSpan, 2 * kSpan}, Using::none, {}, terms).value().empty()) continue;
      Total total(family->form(), job.budget);
      ASSERT_TRUE(work.add_up(terms, total).value());
      EXPECT_EQ(total.rows(), kLabelled) << start << ", " << order;
      read_rows.push_back(terms.unsliced_rows);
    }
    ASSERT_FALSE(read_rows.empty());
    EXPECT_EQ(start == 0 ? read_rows.back() : read_rows.front(), kLabelled);
  }
}

}  // namespace
}  // namespace th::slices
