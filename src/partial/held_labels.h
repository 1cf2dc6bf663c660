#pragma once

#include <map>

#include "base/memory_account.h"
#include "partial/labels.h"
#include "partial/protocol.h"
#include "partial/running_tally.h"

namespace th {

// A host's answers about one tally that is to be added up by labels. Safe from any thread.
class HeldLabels {
 public:
  HeldLabels(Labelling labelling, RunningTally tally) : labelling_(std::move(labelling)), tally_(std::move(tally)) {}

  // Each writes the tallies of its answer, but for the roll.
  Result<> write_answer(TallyWriter& out, const disclosure::Relabel& question);
  void write_answer(TallyWriter& out, const disclosure::Lend& question) const;

 private:
  Result<> write_relabelled(TallyWriter& out, const std::shared_ptr<const Labels>& labels) const;
  // Null if `lacking` has been filled.
  Result<std::shared_ptr<const Labels>> labels_for(const disclosure::Relabel& question, abi::KeyKind kind,
                                                   std::vector<Digest>& lacking);

  const Labelling labelling_;
  const RunningTally tally_;
  std::mutex mutex_;
  // The pieces that it has not asked for stay, whatever becomes of the cache before it is given the others.
  std::map<Digest, LabelPiece::Shared> pinned_;
  std::uint64_t given_bytes_ = 0;
  MemoryAccount::Lease lease_;  // For those.
};

}  // namespace th
