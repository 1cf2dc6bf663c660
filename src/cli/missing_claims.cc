#include "cli/missing_claims.h"

#include "ingest/write/write.h"

namespace th::backup {

Result<MissingClaims> find_missing_claims(ObjectStore& store, const Index& index) {
  if (!is_before_format_4(store)) return {};
  const auto visit_all = [&](const auto& visit) -> Result<> {
    for (GroupId group = group_of(PartitionId(0)); group.value < index.groups.size(); group = group.next()) {
      TH_TRY(visit_saved_writes(store, group_folder(group), index.groups[group.value],
                                [&](const WriteMemory::Saved& saved) { visit(group, saved); }));
    }
    return {};
  };
  struct Wanted {
    std::uint64_t fingerprint = 0;
    bool is_claim = false;  // Or else it may be the id of rows.
  };
  std::map<decltype(WriteId::id), Wanted> wanted;
  TH_TRY(visit_all([&](GroupId group, const WriteMemory::Saved& saved) {
    const Result<WriteOutcome> outcome = decode_outcome(saved.outcome);
    if (!outcome) return;
    // A claim is a write of no rows in the home of its id, so anything else is a share of rows. A deletion that found
    // no row there looks like a claim too. The other id of such a pair is only reserved, since it may be that of rows
    // which the backup lacks, and a repeat must not pass over them.
    Wanted& other = wanted[claim_of(saved.write).id];
    other.fingerprint = saved.write.fingerprint;
    other.is_claim |= *outcome != WriteOutcome() || group != home_of(saved.write, index.catalog.partitions);
  }));
  TH_TRY(visit_all([&](GroupId /*group*/, const WriteMemory::Saved& saved) { wanted.erase(saved.write.id); }));
  MissingClaims missing;
  for (const auto& [id, other] : wanted) {
    const WriteId claim{id, true, other.fingerprint};
    MissingIds& ids = missing[home_of(claim, index.catalog.partitions)];
    (other.is_claim ? ids.empty_writes : ids.reserved).push_back(claim);
  }
  return missing;
}

}  // namespace th::backup
