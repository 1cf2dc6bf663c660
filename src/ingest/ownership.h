#pragma once

#include "ingest/lineage.h"

namespace th {

// What a check allows a body to do.
struct SourceFinding {
  std::uint64_t last_shared_row = 0;  // A deletion leaves the rows up to this one to another file.
  bool leaves_all = false;            // And also the later ones, which that file may be storing just now.
  std::optional<SourceSwap> swap;     // An insert makes this with its first row, before it stores any other.
};

// Judges a body by the claim on its first row, and by the stored rows. It does no I/O.
//
// The rule: a first row belongs to one file, and only a file that contains all of that one may add rows after it. Say
// that `coffee, coffee, tea` has claimed `coffee`. Then `coffee, coffee, tea, bun` has grown from it, and takes the
// claim over. `coffee, coffee, cake` is refused, even if tea has since been updated, or has yet to be stored.
//
// Earlier releases made no claims, so the stored rows are still searched for forks; see Lineage.
class Ownership {
 public:
  // The lineage has its stored rows, and outlives the result.
  static Result<Ownership> of(const Lineage& lineage, std::optional<SourceClaim> claim, bool deleting);

  // Where another file's row would matter. Sorted by row.
  std::vector<Link> places_to_check() const;
  // Where no claim vouches for a file, another file may go on from its stored rows with a row that has been changed.
  // This is the place of that row, or nothing.
  std::optional<Link> place_in_doubt() const;
  // `shared` is the row before the last fork at those places, or zero.
  Result<SourceFinding> judge(std::uint64_t shared) const;
  // Asks the sender of a first piece that has stored rows to show the later ones, if one of them could get the file
  // refused after it has taken the claim. `rejects` is whether a changed row would.
  Result<> check_later_pieces(bool rejects) const;
  // The claim of a file that is deleted while its first row stays for another.
  std::optional<SourceClaim> claim_to_release(const SourceFinding& finding) const;

 private:
  enum class Kinship : std::uint8_t {
    none,      // There is no claim, or the file leaves the claimed one before the claim's base.
    contains,  // It is the claimed file, or has grown from it.
    shorter,   // Only the stored rows can show whether it is that file's start.
    differs,
  };

  Ownership(const Lineage& lineage, std::optional<SourceClaim> claim, bool deleting)
      : lineage_(&lineage), claim_(claim), deleting_(deleting) {}
  Result<Kinship> find_kinship(const SourceClaim& claim) const;
  // The claim, if it is that of another file with the same start.
  std::optional<SourceClaim> rival() const;
  bool is_vouched_for() const;
  Result<> check_adds_nothing() const;
  std::optional<SourceSwap> swap() const;

  const Lineage* lineage_;
  std::optional<SourceClaim> claim_;
  bool deleting_;
  Kinship kinship_ = Kinship::none;
};

// For a stored row at Ownership::place_in_doubt() that comes after no stored row.
std::unexpected<Error> may_be_another_file(const Link& place);

}  // namespace th
