#pragma once

#include "archive/repartition/moved_keys.h"

namespace th::archive {

// Cuts the old partitions into the steps that fill another number of new ones (docs/internals/formats/backup.md). The
// same image always gives the same steps. Blocks.
class Repartition {
 public:
  // All that can be refused is refused here. `old` has had all its steps, and outlives the result.
  static Result<Repartition> plan(OldPartitions& old, const Catalog& catalog, std::uint32_t partitions);

  // Of one step.
  static constexpr std::size_t kMostStepBytes = 2_MiB;

  // Cuts one in every `lanes` runs of new partitions. Safe from any thread.
  Result<> cut(const GroupSink& sink, unsigned lane, unsigned lanes) const;

 private:
  class Run;

  Repartition(OldPartitions& old, std::vector<std::vector<MovedKey>> keys) : old_(&old), keys_(std::move(keys)) {}
  std::uint32_t partitions() const { return static_cast<std::uint32_t>(keys_.size()); }

  OldPartitions* old_;
  std::vector<std::vector<MovedKey>> keys_;
};

}  // namespace th::archive
