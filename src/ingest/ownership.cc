#include "ingest/ownership.h"

namespace th {
namespace {

constexpr std::string_view kWaysOn =
    "If it is another file, set source=NAME, with a name of its own; if it corrects that one, first delete that one's "
    "rows";

}  // namespace

Result<Ownership> Ownership::of(const Lineage& lineage, std::optional<SourceClaim> claim, bool deleting) {
  Ownership ownership(lineage, claim, deleting);
  if (claim) ownership.kinship_ = TH_TRY(ownership.find_kinship(*claim));
  return ownership;
}

Result<Ownership::Kinship> Ownership::find_kinship(const SourceClaim& claim) const {
  if (TH_TRY(lineage_->starts_with(claim.end))) return Kinship::contains;
  if (!TH_TRY(lineage_->starts_with(claim.base))) return Kinship::none;
  return lineage_->end_of_file().rows < claim.end.rows ? Kinship::shorter : Kinship::differs;
}

std::optional<SourceClaim> Ownership::rival() const {
  return kinship_ == Kinship::shorter || kinship_ == Kinship::differs ? claim_ : std::nullopt;
}

std::vector<Link> Ownership::places_to_check() const {
  const std::optional<SourceClaim> other = rival();
  return other && !deleting_ ? lineage_->places_after(other->base.rows) : lineage_->places_to_check(deleting_);
}

// A claim of no rows was made on stored ones, and does not say that nothing comes after them.
bool Ownership::is_vouched_for() const {
  if (lineage_->same_file()) return true;
  if (!claim_ || kinship_ != Kinship::contains) return false;
  return claim_->base != claim_->end || claim_->end.rows == 1 || claim_->end == lineage_->end_of_file();
}

std::optional<Link> Ownership::place_in_doubt() const {
  // A later piece does not see the claim, so its sender has it looked at beforehand.
  const bool judged = lineage_->opens_file() || lineage_->look() == Look::checks;
  return judged && !rival() && !is_vouched_for() ? lineage_->first_after_stored() : std::nullopt;
}

Result<> Ownership::check_later_pieces(bool rejects) const {
  if (lineage_->look() != Look::offered || lineage_->last_stored().rows == 0) return {};
  if (!is_vouched_for()) return fail(Code::conflict, kLookNeeded, "its later pieces need look=checks first");
  if (!rejects || !swap()) return {};
  return fail(Code::conflict, kLookForConflicts, "its later pieces need look=checks and same_file=true first");
}

std::unexpected<Error> may_be_another_file(const Link& place) {
  return fail(Code::conflict, "same_start",
              "its first {} rows are stored, and a stored row {} that has been changed, or has lost the row before it, "
              "may go on from them. If those rows are this file's own, set same_file=true. {}",
              place.row - 1, place.row, kWaysOn);
}

Result<SourceFinding> Ownership::judge(std::uint64_t shared) const {
  if (deleting_) {
    // Unless a fork shows otherwise, what is stored of this file is the claimed one's.
    const std::optional<SourceClaim> other = rival();
    if (other && shared < other->base.rows) return SourceFinding{lineage_->last_stored().rows, true};
    return SourceFinding{shared};
  }
  if (shared > 0) {
    return fail(Code::conflict, "same_start",
                "its first {} rows are those that a stored file starts with, and then it differs. {}", shared, kWaysOn);
  }
  if (!rival() && !lineage_->only_stored()) return SourceFinding{.swap = swap()};
  TH_TRY(check_adds_nothing());
  return SourceFinding();
}

Result<> Ownership::check_adds_nothing() const {
  const bool whole = lineage_->end_of_file().rows == lineage_->last_row();
  if (!lineage_->all_stored() || (kinship_ == Kinship::differs && whole)) {
    return fail(Code::conflict, "same_start",
                "it starts like a file that was loaded, in whole or in part, and is neither that file nor grown from "
                "it. {}",
                kWaysOn);
  }
  if (whole) return {};
  return fail(Code::conflict, kOtherFile, "it starts like another file, so all its pieces need only_stored=true");
}

std::optional<SourceSwap> Ownership::swap() const {
  if (!lineage_->opens_file()) return std::nullopt;
  const FileMark end = lineage_->end_of_file();
  const FileMark stored = lineage_->last_stored();
  const bool claims_rows = claim_ && claim_->base != claim_->end;
  if (claim_ && kinship_ == Kinship::contains) {
    if (claim_->end == end) return std::nullopt;
    const bool keeps_base = claims_rows || stored.rows <= claim_->base.rows;
    return SourceSwap{claim_, SourceClaim{keeps_base ? claim_->base : stored, end}};
  }
  if (claims_rows) return std::nullopt;  // That file and this one parted under an earlier release.
  if (stored.rows == 0) return SourceSwap{claim_, SourceClaim{lineage_->first_mark(), end}};
  // If the piece ends in stored rows, so may the later ones.
  return SourceSwap{claim_, SourceClaim{stored.rows == lineage_->last_row() ? end : stored, end}};
}

std::optional<SourceClaim> Ownership::claim_to_release(const SourceFinding& finding) const {
  return deleting_ && kinship_ == Kinship::contains && finding.last_shared_row > 0 ? claim_ : std::nullopt;
}

}  // namespace th
