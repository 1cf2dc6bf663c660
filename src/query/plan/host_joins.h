#pragma once

#include "query/plan/block.h"

namespace th::query {

// Rows with equal partition keys lie in one partition. So if the block joins two tables by those, and they have too
// many keys to send, it makes one source of both, whose hosts join them partition by partition.
//
// That is a scan each time, where groups by the key may come from stored sums. So the rows are counted first.
Result<> move_join_to_hosts(Context& context, Block& block);

}  // namespace th::query
