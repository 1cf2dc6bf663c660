#pragma once

#include "api/endpoints.h"

namespace th {

// As change_catalog(), for a DefineTable, RenameColumn, DropColumn or SwapStage. If it changes columns, it is refused
// where it would break a live service, a follower or a file's record. See catalog/columns.h.
Result<> change_columns(ApiParts& parts, Exchange& exchange, CatalogChange change);
// Likewise for a BeginStage, so that nobody fills a stage whose swap would be refused.
void begin_checked_stage(ApiParts& parts, BeginStage begin, ChangeOrigin origin, Done<Unheard> done);

}  // namespace th
