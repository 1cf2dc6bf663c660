#pragma once

#include "catalog/changes.h"

// The catalog's part in a standby, and in the primary that hands over to it. See docs/internals/formats/standby.md.
namespace th {

inline constexpr const char* kStandbyRefusal = "standby";

// The refusal of a write, a change or a call with a key, unless this cluster is a primary.
Result<> check_primary(const Catalog& catalog);
// That of a call or a read. A standby's state is of `state_us`, and it may have missed a revocation since.
Result<> check_readable(const Catalog& catalog, std::int64_t state_us, std::int64_t now_us);

// The primary's catalog at the standby's cursor.
Result<Catalog> primary_catalog(const Standby& standby);
bool is_being_promoted(const Standby& standby);
// Whether this cluster's files may hold what its primary has purged, also after a promotion.
bool owes_purge(const Catalog& catalog);
// Closes a standby until it has been filled again.
void demand_fill(Catalog& catalog);

Result<> run(Catalog& catalog, const BeginStandby& begin);
Result<> run(Catalog& catalog, const AdvanceStandby& advance);
Result<> run(Catalog& catalog, const AskPromotion& ask);
Result<> run(Catalog& catalog, const HandOver& hand_over);

}  // namespace th
