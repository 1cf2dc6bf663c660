#include "shard/run/versions.h"

#include <algorithm>

#include "shard/run/changed_columns.h"

namespace th {
namespace {

bool has_same_rows(const PartitionVersion& one, const PartitionVersion& other, TableId table) {
  const rows::TableVersion* const first = one.find(table);
  const rows::TableVersion* const second = other.find(table);
  return first == second || (first != nullptr && second != nullptr && first->journal == second->journal &&
                             first->position == second->position);
}

}  // namespace

Result<> check_versions(const Job& job, const Program& program, std::span<const OrderRun::Shard> shards) {
  for (const OrderRun::Shard& shard : shards) {
    for (const ScanSpec& input : job.inputs) TH_TRY(shard.version->check_whole(input.table));
    for (const Job::Reference& labels : job.references) TH_TRY(shard.version->check_whole(labels.input.table));
  }
  return check_changed_columns(job, program, shards);
}

// All plans of a call must be true of one version. That is the pinned one if this plan's tables have not changed since.
// For the last plan it may also be the later one, if the tables of the others have not.
bool may_move_to(const OrderRun::Setup& setup, const OrderRun::Shard& shard, const PartitionVersion& later) {
  const OrderRun::Shard moved{shard.position, &later};
  if (!check_versions(setup.job, *setup.program, {&moved, 1})) return false;
  if (!setup.follows_a_plan) return true;
  const auto is_same = [&](TableId table) { return has_same_rows(*shard.version, later, table); };
  if (setup.order.pin->is_last && std::ranges::all_of(setup.order.pin->earlier, is_same)) return true;
  return std::ranges::all_of(setup.job.inputs, is_same, &ScanSpec::table) &&
         std::ranges::all_of(setup.job.references, [&](const auto& labels) { return is_same(labels.input.table); });
}

OrderRun::Versions versions_of(std::span<const OrderRun::Shard> shards) {
  OrderRun::Versions versions;
  versions.reserve(shards.size());
  for (const OrderRun::Shard& shard : shards) versions.push_back(shard.version->shared_from_this());
  return versions;
}

}  // namespace th
