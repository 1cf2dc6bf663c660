#include "partition/disk_relief.h"

#include "rows/index/derived_room.h"

namespace th {
namespace {

constexpr Duration kInterval = 500ms;
// To list the folders of a node's open files takes some milliseconds.
constexpr std::uint64_t kLooksBetweenClosings = 10s / kInterval;
// A block is written anew before its old file goes, so only a few are rewritten at a time.
constexpr std::uint64_t kRowsAtATime = 250'000;

}  // namespace

void DiskRelief::start() { on_storage_after(upkeep_->env(), kInterval, weak_from_this(), &DiskRelief::look); }

void DiskRelief::look() {
  Env& env = upkeep_->env();
  if (++looks_ % kLooksBetweenClosings == 0) upkeep_->cache()->open_files().close_removed(env.disk);
  const std::uint64_t free_bytes = env.disk.free_bytes().value_or(UINT64_MAX);
  if (free_bytes >= rows::least_free_for_derived(env.limits)) return start();
  const auto partitions = upkeep_->partitions();
  const bool may_rewrite = free_bytes < env.limits.disk_reserve_bytes && upkeep_->has_spare_memory();
  const std::size_t first = next_partition_;
  std::uint64_t rewritten = 0;
  for (std::size_t at = first; at < first + partitions.size(); ++at) {
    const auto partition = partitions[at % partitions.size()].lock();
    if (!partition) continue;
    partition->remove_derived_files();
    if (may_rewrite && rewritten < kRowsAtATime) {
      rewritten += partition->compact(rows::Effort::purge);
      next_partition_ = (at + 1) % partitions.size();
    }
    if (partition->has_stale_files()) partition->request_checkpoint();
  }
  start();
}

}  // namespace th
