#include "cli/load/delta_plan.h"

namespace th::load {
namespace {

std::unexpected<Error> stop(const char* reason, std::string_view why) {
  return fail(Code::conflict, reason,
              "{}. To put its present rows in the place of all the table's, give --copy-again once. Nothing was stored",
              why);
}

bool has_gone_back(const DeltaFacts& facts, const DeltaPosition& held) {
  const bool has_both_hashes = held.commit_hash != 0 && facts.held_commit_hash != 0;
  return facts.version < held.version || (has_both_hashes && held.commit_hash != facts.held_commit_hash);
}

// A load that has not ended may still be sending files that have no record yet. So another joins it only if it sends
// the very same ones.
bool may_load_live(const DeltaFacts& facts, const DeltaPosition& held) {
  return facts.loaded_are_live && (held.is_whole() || (!held.base && facts.version == held.version));
}

}  // namespace

std::unexpected<Error> may_have_been_restored() {
  return stop("source_gap", "it has fewer rows than the table, and its log no longer shows whether it was restored");
}

Result<DeltaStep> plan_delta(const DeltaFacts& facts) {
  if (facts.copy_again) return DeltaStep::copy;
  if (facts.is_closed) return stop("source_gap", "nodes have been declared lost, so the table may lack rows of it");
  if (!facts.held) {
    if (facts.has_rows) return stop("not_a_mirror", "the table has rows, and is not its mirror yet");
    return DeltaStep::copy;
  }
  const DeltaPosition& held = *facts.held;
  if (facts.table_id != held.table_id)
    return stop("source_gap", "it is another Delta table than the one that was loaded");
  if (has_gone_back(facts, held))
    return stop("source_gap", fmt::format("its history has gone back to before the loaded version {}", held.version));
  if (facts.reads_alike && held.base && facts.only_appended) return DeltaStep::load_appended;
  if (facts.reads_alike && may_load_live(facts, held)) return DeltaStep::load_live;
  if (facts.was_restored) return stop("source_gap", "it has been restored to an earlier version");
  if (facts.lacks_numbered_rows)
    return stop("erased_rows",
                "it needs a new copy, and that would bring back rows without a key that were deleted here");
  return DeltaStep::copy;
}

}  // namespace th::load
