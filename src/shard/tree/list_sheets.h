#pragma once

#include "shard/run/order_run.h"
#include "shard/tree/shelf.h"

namespace th::slices {

// For an order with a list of keys that keeps coming: the keys' rows in the rows::Bulk of its partitions, from one
// sheet by order. That spares it most of its cache misses, and lets it reuse sums of the whole list
// (journal/list-sheets.md). A sheet names its blocks and their dead rows, and serves only those. Safe from any thread.
std::optional<Feed::Copy> find_list_sheet(Shelf& shelf, const OrderRun::Setup& setup);

}  // namespace th::slices
