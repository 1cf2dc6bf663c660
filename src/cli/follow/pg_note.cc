#include "cli/follow/pg_note.h"

#include "base/codec.h"
#include "cli/cluster_view.h"

namespace th::follow {
namespace {

// These go before the publication's name. Release 0.7.0 finds no such publication, and prints them as it stops.
constexpr std::string_view kRowsAhead =
    "(a later release has read rows ahead of the log: let its follower catch up, or give --copy-again) ";
constexpr std::string_view kSuspectsTwins = "(a later release has yet to check some keys: give --copy-again) ";

bool take_remark(std::string& publication, std::string_view remark) {
  const bool has_it = publication.starts_with(remark);
  if (has_it) publication.erase(0, remark.size());
  return has_it;
}

}  // namespace

Result<PgNote> PgNote::of(const FeedState& state) { return state.note.empty() ? PgNote() : decode<PgNote>(state.note); }

Result<> PgNotebook::read() {
  note = TH_TRY(PgNote::of(follower_.state()));
  rows_ahead_to = take_remark(note.publication, kRowsAhead) ? kUnknown : 0;
  suspects_twins = take_remark(note.publication, kSuspectsTwins);
  if (note.system.empty()) proof = {};
  if (note.proof->empty()) return learn_level();
  proof = TH_TRY(decode<PgNote::Proof>(*note.proof));
  level_ = 2;
  return {};
}

Result<> PgNotebook::learn_level() {
  level_due_ = Clock::now() + 10s;  // The question goes to every node.
  level_ = TH_TRY(view_cluster(follower_.client(), load::kPatience)).level;
  return {};
}

Bytes PgNotebook::encoded() const {
  PgNote whole = note;
  whole.proof.set(level_, encode(proof));
  if (suspects_twins) whole.publication.insert(0, kSuspectsTwins);
  const std::vector<FeedPosition>& stored = follower_.state().positions;
  if (level_ == kFirstLevel && !stored.empty() && stored.front().major < rows_ahead_to)
    whole.publication.insert(0, kRowsAhead);
  return encode(whole);
}

Result<> PgNotebook::keep_break(const Result<>& outcome) {
  if (outcome || outcome.error().reason != kSourceGap || note.table == 0) return outcome;
  proof.table = std::exchange(note.table, 0);
  proof.broken = outcome.error().detail;
  FeedState state = follower_.state();
  state.note = encoded();
  TH_TRY(follower_.save(std::move(state)));
  return outcome;
}

}  // namespace th::follow
