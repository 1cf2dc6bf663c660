#include "cli/missing_claims.h"

#include "ingest/write.h"
#include "partition/restore.h"

namespace th::backup {

Result<MissingClaims> find_missing_claims(FileSystem& disk, const Index& index) {
  if (!is_before_format_4(disk)) return {};
  const auto visit_all = [&](const auto& visit) -> Result<> {
    for (GroupId group = group_of(PartitionId(0)); group.value < index.groups.size(); group = group.next()) {
      TH_TRY(visit_saved_writes(disk, group_folder(group), index.groups[group.value],
                                [&](const WriteMemory::Saved& saved) { visit(group, saved); }));
    }
    return {};
  };
  std::map<decltype(WriteId::id), std::uint64_t> fingerprints;
  TH_TRY(visit_all([&](GroupId group, const WriteMemory::Saved& saved) {
    // A claim is a write of no rows in the home of its id, so anything else is a share of rows. To take a claim for a
    // share would add the id of its rows, which a repeat would then pass over.
    const Result<WriteOutcome> outcome = decode_outcome(saved.outcome);
    if (outcome && (*outcome != WriteOutcome() || group != home_of(saved.write, index.catalog.partitions)))
      fingerprints[claim_of(saved.write).id] = saved.write.fingerprint;
  }));
  TH_TRY(visit_all([&](GroupId /*group*/, const WriteMemory::Saved& saved) { fingerprints.erase(saved.write.id); }));
  MissingClaims missing;
  for (const auto& [id, fingerprint] : fingerprints) {
    const WriteId claim{id, true, fingerprint};
    missing[home_of(claim, index.catalog.partitions)].push_back(claim);
  }
  return missing;
}

}  // namespace th::backup
