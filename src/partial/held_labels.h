#pragma once

#include <map>

#include "partial/labels.h"
#include "partial/protocol.h"

namespace th {

// A host's answers about one tally that is to be added up by labels. Safe from any thread.
class HeldLabels {
 public:
  explicit HeldLabels(Labelling labelling) : labelling_(std::move(labelling)) {}

  // Each writes the tallies of its answer, but for the roll.
  Result<> write_answer(TallyWriter& out, const abi::TallyView& tally, const disclosure::Relabel& question);
  void write_answer(TallyWriter& out, const disclosure::Lend& question) const;

 private:
  // Null if `lacking` has been filled.
  Result<std::shared_ptr<const Labels>> labels_for(const disclosure::Relabel& question, abi::KeyKind kind,
                                                   std::vector<Digest>& lacking);

  const Labelling labelling_;
  std::mutex mutex_;
  // The pieces that it has not asked for stay, whatever becomes of the cache before it is given the others.
  std::map<Digest, LabelPiece::Shared> pinned_;
};

}  // namespace th
