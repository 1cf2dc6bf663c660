#include "cli/missing_claims.h"

#include "ingest/write.h"
#include "partition/restore.h"

namespace th::backup {

Result<MissingClaims> find_missing_claims(FileSystem& disk, const Index& index) {
  const auto is_numbered = [](const auto& named) { return numbering_columns(named.second.schema).has_value(); };
  if (!is_before_format_4(disk) || std::ranges::none_of(index.catalog.tables, is_numbered)) return {};
  const auto visit_all = [&](const auto& visit) -> Result<> {
    for (GroupId group = group_of(PartitionId(0)); group.value < index.groups.size(); group = group.next())
      TH_TRY(visit_saved_writes(disk, group_folder(group), index.groups[group.value], visit));
    return {};
  };
  std::map<decltype(WriteId::id), std::uint64_t> fingerprints;
  TH_TRY(visit_all([&](const WriteMemory::Saved& saved) {
    // A claim is a write of no rows, so any other outcome is that of a share of rows.
    const Result<WriteOutcome> outcome = decode_outcome(saved.outcome);
    if (outcome && *outcome != WriteOutcome()) fingerprints[claim_of(saved.write).id] = saved.write.fingerprint;
  }));
  TH_TRY(visit_all([&](const WriteMemory::Saved& saved) { fingerprints.erase(saved.write.id); }));
  MissingClaims missing;
  for (const auto& [id, fingerprint] : fingerprints) {
    const WriteId claim{id, true, fingerprint};
    missing[home_of(claim, index.catalog.partitions)].push_back(claim);
  }
  return missing;
}

}  // namespace th::backup
