// Rewrites a partition's blocks without their dead rows and dropped columns, for a purge.

#include "partition/contents.h"
#include "partition/partition.h"
#include "rows/index/key_shelf.h"
#include "rows/index/table_keys.h"

namespace th {
namespace {

using Blocks = std::vector<std::weak_ptr<const rows::Block>>;

// Sealing leaves out the dead rows of a memory table.
Blocks blocks_to_rewrite(Contents& contents) {
  Blocks blocks;
  contents.for_each_erasable_table([&blocks](rows::Table& table) {
    if (table.version().memory_dead) table.seal();
    for (const rows::Segment& segment : table.version().layout->segments) {
      if (segment.dead || rows::has_dropped_values(segment.block->summary(), table.shape()))
        blocks.emplace_back(segment.block);
    }
  });
  return blocks;
}

// Nothing if the block has been merged or dropped meanwhile.
std::optional<rows::MergePlan> plan_rewrite(Contents& contents, const std::shared_ptr<const rows::Block>& block) {
  std::optional<rows::MergePlan> plan;
  contents.for_each_erasable_table([&](const rows::Table& table) {
    const rows::Layout& layout = *table.version().layout;
    const auto segment = std::ranges::find(layout.segments, block, &rows::Segment::block);
    if (segment != layout.segments.end()) plan = rows::MergePlan{layout.shape, {*segment}};
  });
  return plan;
}

}  // namespace

// The blocks are listed once, so that it ends even if deletes never do. No merge is under way at that moment, since one
// would hand its sources' newly dead rows to a block that is not on the list. Any later merge leaves them out.
Fn<Result<bool>()> Partition::shed() {
  return [this, left = std::optional<Blocks>()]() mutable -> Result<bool> {
    const std::lock_guard merging(merge_mutex_);
    std::unique_lock lock(mutex_);
    if (!left) {
      left = blocks_to_rewrite(*contents_);
      publish();
    }
    std::optional<rows::MergePlan> plan;
    for (; !plan && !left->empty(); left->pop_back()) plan = plan_rewrite(*contents_, left->back().lock());
    if (!plan) {
      contents_->for_each_table([](rows::Table& table) {
        if (table.locators() != nullptr) table.locators()->remove_outdated(*table.version().layout);
      });
    }
    lock.unlock();
    if (plan) {
      std::ignore = TH_TRY(run_merge(*std::move(plan)));
      return false;
    }
    const auto current = version();
    for (const auto& [id, table] : current->used_tables())
      std::ranges::for_each(table.keys->all(), &rows::KeyFiles::remove_outdated);
    TH_TRY(home_->keys->remove_leftovers());
    return true;
  };
}

}  // namespace th
